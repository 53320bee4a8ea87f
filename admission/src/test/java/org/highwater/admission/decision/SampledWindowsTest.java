package org.highwater.admission.decision;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import org.highwater.admission.AdmissionSettings;
import org.highwater.core.budget.Budget;
import org.highwater.core.budget.Verdict;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.Query;
import org.junit.jupiter.api.Test;

class SampledWindowsTest {
  private final TestNetwork network = new TestNetwork(AdmissionSettings.withHeadroom(2));

  private Verdict assess(double share, int seconds, int samplingRate) {
    network.carry(device -> network.stats(device, 20_000_000, 0, samplingRate));
    String json =
        """
        {"key": ["dst_ip"], "measure": "packets", "threshold": {"share": %s}, "epsilon": 0.2,
         "window_seconds": %d}"""
            .formatted(share, seconds);
    Query query = QueryJson.parse(json.getBytes(StandardCharsets.UTF_8));
    return network.assess(query);
  }

  @Test
  void aShareWithTooFewSamplesForOneEpochIsAdmittedForItsFullWindow() {
    assertThat(((Verdict.Refused) assess(0.01, 5, 4_096)).budget()).isEqualTo(Budget.ACCURACY);

    Verdict overMinutes = assess(0.01, 300, 4_096);

    assertThat(overMinutes).isInstanceOf(Verdict.Admitted.class);
    assertThat(overMinutes.envelope().needsFullWindow()).isTrue();
  }

  @Test
  void aShareWithTooFewSamplesForItsWindowIsOfferedOneThatHasEnough() {
    Verdict.Refused refused = (Verdict.Refused) assess(0.0002, 300, 4_096);

    assertThat(refused.budget()).isEqualTo(Budget.ACCURACY);
    double offered = refused.offers().threshold().orElseThrow();
    assertThat(offered).isLessThanOrEqualTo(0.01);
    assertThat(assess(offered, 300, 4_096)).isInstanceOf(Verdict.Admitted.class);
  }

  @Test
  void aShareWithEnoughSamplesOrNoSamplingIsPromisedFromItsFirstEpoch() {
    assertThat(assess(0.5, 300, 1).envelope().needsFullWindow()).isFalse();
    assertThat(assess(0.5, 300, 4_096).envelope().needsFullWindow()).isFalse();
  }
}
