package org.highwater.admission.decision;

import static org.assertj.core.api.Assertions.assertThat;

import org.highwater.core.budget.Verdict;
import org.highwater.core.plan.Envelope;
import org.highwater.core.query.Query;
import org.highwater.language.QueryText;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The network carries 0.5 Gbps, of which a tenth goes to port 53. */
class ThresholdEnvelopeTest {
  private final TestNetwork network = new TestNetwork().carry(20_000);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SUM(bytes) > 5 Gbps WITHIN 50%",
        "SUM(packets) > 1000 kpps WITHIN 10%",
        "SUM(bytes) > 5 Gbps OVER 1m WITHIN 20%",
        "COUNT(DISTINCT src_ip) > 1000000 WITHIN 30%"
      })
  void anEnvelopeCoversTheAttackThatItsQueryLooksFor(String condition) {
    Query query = QueryText.parse("SELECT dst_ip WHERE dst_port = 53 HAVING " + condition);

    Verdict verdict = network.assess(query);

    assertThat(verdict).isInstanceOf(Verdict.Admitted.class);
    assertThat(verdict.envelope().total() * query.windowEpochs() / query.threshold().value())
        .isBetween(2.0, 2.001);
    assertThat(verdict.envelope().isBelowThreshold(query)).isFalse();
  }

  @Test
  void aThresholdThatNoLinksCouldCarryIsSaidToBeAboveTheEnvelope() {
    Query query = QueryText.parse("SELECT dst_ip HAVING SUM(bytes) > 50000 Gbps WITHIN 50%");

    Envelope envelope = network.assess(query).envelope();

    assertThat(envelope.total()).isEqualTo(2.0 * TestNetwork.SWITCHES * 20_000_000);
    assertThat(envelope.isBelowThreshold(query)).isTrue();
  }

  @Test
  void anOfferBeyondTheLinksStillFitsWhenTheTrafficEvensOut() {
    TestNetwork uneven = new TestNetwork();
    uneven.carry(device -> uneven.stats(device, device == 0 ? 200_000 : 2_000, 0, 1));
    Query greedy =
        QueryText.parse("SELECT src_ip HAVING COUNT(DISTINCT dst_ip, dst_port) > 20 WITHIN 0.1%");
    double offered = ((Verdict.Refused) uneven.assess(greedy)).offers().threshold().orElseThrow();

    uneven.carry(2_000);

    assertThat(uneven.assess(greedy.withThresholdRaisedTo(offered)))
        .isInstanceOf(Verdict.Admitted.class);
  }
}
