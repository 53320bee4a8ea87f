package org.highwater.admission.decision;

import static org.assertj.core.api.Assertions.assertThat;

import org.highwater.core.query.Query;
import org.highwater.language.QueryText;
import org.junit.jupiter.api.Test;

/** A query's share of its owner's quota is saved for good, so a forecast must not raise it. */
class QuotaShareTest {
  private static final Query QUERY =
      QueryText.parse("SELECT dst_ip HAVING SUM(bytes) > 100000 WITHIN 20%");
  private static final long RECORDS = 5_000;

  /** A burst in the first 300 ms of an epoch is scaled up by this. */
  private static final int TIMES_TOO_HIGH = 17;

  @Test
  void aForecastBesideAWholeEpochDoesNotRaiseTheCharge() {
    TestNetwork network = new TestNetwork().carry(RECORDS);
    double onWholeEpochs = charge(network);

    network.forecast(RECORDS, TIMES_TOO_HIGH * RECORDS);
    assertThat(cost(network)).isGreaterThan(3 * onWholeEpochs);
    assertThat(charge(network)).isBetween(0.8 * onWholeEpochs, 1.2 * onWholeEpochs);

    network.carry(TIMES_TOO_HIGH * RECORDS);
    assertThat(charge(network)).isEqualTo(cost(network)).isGreaterThan(3 * onWholeEpochs);
  }

  @Test
  void theFirstForecastOfAnIdleNetworkDoesNotRaiseTheCharge() {
    TestNetwork network = new TestNetwork().carry(0);
    double whenIdle = charge(network);

    network.forecast(0, TIMES_TOO_HIGH * RECORDS);
    assertThat(cost(network)).isGreaterThan(3 * whenIdle);
    assertThat(charge(network)).isEqualTo(whenIdle);
  }

  private static double charge(TestNetwork network) {
    return network.policy.quotaShare(QUERY, network.assess(QUERY), network.catalog());
  }

  private static double cost(TestNetwork network) {
    return network.policy.shareOf(network.assess(QUERY).quotaCost(), network.catalog());
  }
}
