package org.highwater.admission.decision;

import static org.assertj.core.api.Assertions.assertThat;

import org.highwater.admission.stats.OutlierLimit;
import org.highwater.core.budget.Verdict;
import org.highwater.core.query.Query;
import org.highwater.language.QueryText;
import org.highwater.wire.codec.TrafficStatsCodec;
import org.highwater.wire.message.StatsMessage;
import org.junit.jupiter.api.Test;

/** One switch says that it is full, in figures too plausible for the {@link OutlierLimit}. */
class FalseTrafficStatsTest {
  private static final int LIAR = TestNetwork.SWITCHES - 1;
  private static final long LATER_EPOCH = 103;
  private static final Query CHEAP =
      QueryText.parse("SELECT dst_ip WHERE src_port = 53 HAVING SUM(bytes) > 1 Gbps WITHIN 20%");
  private static final Query EXPENSIVE =
      QueryText.parse("SELECT dst_ip HAVING COUNT(DISTINCT src_ip) > 100 WITHIN 20%");

  private final TestNetwork network = new TestNetwork().carry(50_000);

  FalseTrafficStatsTest() {
    network.submit(
        QueryText.parse("SELECT src_ip HAVING COUNT(DISTINCT dst_ip) > 2000 WITHIN 25%"));
  }

  @Test
  void aClaimOfAMillionPairsRefusesNoCheapQuery() {
    hear(traffic(999_000));

    assertThat(network.assess(CHEAP)).isInstanceOf(Verdict.Admitted.class);
  }

  @Test
  void aClaimOfAFullUplinkRefusesNoCheapQuery() {
    hear(traffic(5_000).setReportBytes(2_000_000));

    assertThat(network.assess(CHEAP)).isInstanceOf(Verdict.Admitted.class);
  }

  @Test
  void aClaimOfFullTablesRefusesNoCheapQuery() {
    hear(traffic(5_000).setThrottled(1).setCountersNeeded(Integer.MAX_VALUE));

    assertThat(network.assess(CHEAP)).isInstanceOf(Verdict.Admitted.class);
  }

  @Test
  void anExpensiveQueryIsOfferedOnAllTheOtherSwitches() {
    assertThat(network.assess(EXPENSIVE)).isInstanceOf(Verdict.Admitted.class);
    hear(traffic(50_000).setThrottled(1).setCountersNeeded(Integer.MAX_VALUE));

    Query offer =
        ((Verdict.Refused) network.assess(EXPENSIVE)).offers().withoutDevices().orElseThrow();
    assertThat(offer.filter().includesDevice(LIAR)).isFalse();
    assertThat(network.submit(offer)).isTrue();
  }

  private static StatsMessage.Builder traffic(long pairs) {
    return StatsMessage.newBuilder()
        .setRecords(pairs)
        .setPackets(pairs)
        .setBytes(100 * pairs)
        .setFlows(pairs)
        .setAddressPairs(pairs);
  }

  private void hear(StatsMessage.Builder lie) {
    lie.setDevice(LIAR).setEpoch(LATER_EPOCH);
    network.carry(
        device ->
            device == LIAR
                ? TrafficStatsCodec.decode(lie.build())
                : network.stats(device, 50_000, 0, 1));
  }
}
