package org.highwater.admission.decision;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import org.highwater.admission.AdmissionSettings;
import org.highwater.core.budget.Budget;
import org.highwater.core.budget.Verdict;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.Query;
import org.highwater.language.QueryText;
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

  /** A tenth of the records go to the rare port, so the flood has 4 Gbps. */
  @Test
  void anAlarmThatIsAdmittedBeforeAFloodIsAccurateEnoughInOneInsideItsEnvelope() {
    Query alarm =
        QueryText.parse("SELECT dst_ip WHERE dst_port = 123 HAVING SUM(bytes) > 4 Gbps WITHIN 25%");
    TestNetwork router = new TestNetwork(AdmissionSettings.withHeadroom(2), 1);
    TrafficStats.Input input =
        new TrafficStats.Input(new InputSampling(4_096, 1_500, 0, 0), 0, 0, 0);
    Verdict before =
        router.carry(device -> router.stats(device, 8_000_000, 0, input)).assess(alarm);
    router.rarePort = 123;
    Verdict during =
        router.carry(device -> router.stats(device, 25_000_000, 0, input)).assess(alarm);

    if (during instanceof Verdict.Refused refused && refused.budget() == Budget.ACCURACY) {
      assertThat(before instanceof Verdict.Admitted admitted ? admitted.envelope().total() : 0)
          .as("the envelope that is promised, in bytes")
          .isLessThan(2.5e9);
    } else {
      assertThat(during).isInstanceOf(Verdict.Admitted.class);
    }
  }

  /** More traffic has more keys that could be wrong, which costs accuracy too. */
  @Test
  void anEnvelopeGrowsOnlyAsFarAsSamplesServe() {
    assertThat(growsWithItsTraffic(1)).isFalse();
    assertThat(growsWithItsTraffic(2)).isTrue();
  }

  private static boolean growsWithItsTraffic(int timesTheLowestThreshold) {
    TestNetwork router = new TestNetwork(AdmissionSettings.withHeadroom(2), 1);
    router.carry(device -> router.stats(device, 8_000, 0, 16));
    Query lowest = QueryText.parse("SELECT dst_ip HAVING SUM(packets) > 1 kpps WITHIN 15%");
    while (router.assess(lowest) instanceof Verdict.Refused) {
      lowest = lowest.withThreshold(1.05 * lowest.threshold().value());
    }
    router.submit(lowest.withThreshold(timesTheLowestThreshold * lowest.threshold().value()));

    router.carry(device -> router.stats(device, 8_000_000, 0, 16));
    router.answer(8e6, 8e6);
    return router.raise();
  }

  @Test
  void aShareWithEnoughSamplesOrNoSamplingIsPromisedFromItsFirstEpoch() {
    assertThat(assess(0.5, 300, 1).envelope().needsFullWindow()).isFalse();
    assertThat(assess(0.5, 300, 4_096).envelope().needsFullWindow()).isFalse();
  }
}
