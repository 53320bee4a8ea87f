package org.highwater.lab.accuracy;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.highwater.lab.policy.Study;
import org.highwater.lab.traffic.Workload;
import org.highwater.lab.windows.WindowStudy;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class SampledWindowsTest {
  /** The study throws if the exact counts show an answer to be wrong. */
  @Test
  void sharesThatAreAdmittedForTheirFullWindowAreThenOkAndRight() {
    StringWriter out = new StringWriter();
    Workload routers = Workload.parse("sampled,seed=3,switches=20");

    WindowStudy.Result result =
        WindowStudy.run(new Study(routers, 200, 12, 2, true, new PrintWriter(out)));

    assertThat(result.forFullWindow()).as("%s", out).isGreaterThan(5);
    assertThat(result.notOk()).as("%s", out).isZero();
    assertThat(result.listedKeys()).isGreaterThan(result.admitted());
  }
}
