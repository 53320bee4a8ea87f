package org.highwater.lab.micro;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.highwater.lab.mix.StandardMix;
import org.highwater.lab.traffic.Workload;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

@Tag("slow")
class LinkPlansTest {
  @Test
  @ExpectedToFail(
      value = "K-49: full links do not have the budgets for the whole standard mix",
      withExceptions = AssertionError.class)
  void fullLinksCarryTheWholeMix(@TempDir Path cache) throws IOException {
    LinkPlans plans = new LinkPlans(Workload.parse("dense,seed=77,switches=2"), cache);

    assertThat(plans.admitted().queries().size()).isEqualTo(StandardMix.QUERIES);
  }
}
