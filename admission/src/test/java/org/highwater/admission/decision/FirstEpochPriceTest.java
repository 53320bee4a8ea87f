package org.highwater.admission.decision;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.highwater.admission.AdmissionSettings;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.Query;
import org.highwater.wire.codec.TrafficStatsCodec;
import org.highwater.wire.message.StatsMessage;
import org.junit.jupiter.api.Test;

/**
 * Two switches have sent one sample each. A fifth of their records are TCP flows of up to 20
 * packets, which carry most of the packets, and the others are single pings.
 */
class FirstEpochPriceTest {
  private static final int SEEDS = 200;
  private static final int ROWS = 400;
  private static final long FLOWS = 30_000;
  private static final long PINGS = 120_000;
  private static final long TCP_PACKETS = 315_000;

  @Test
  void anEnvelopeForMostOfTheTrafficIsHeldToTheExactTotals() {
    List<Double> envelopes = envelopesOver(6, TCP_PACKETS);

    assertThat(envelopes).allMatch(times -> times > 1.75 && times < 2.45);
    assertThat(envelopes).filteredOn(times -> times > 2.2).hasSizeLessThan(SEEDS / 20);
  }

  @Test
  void recordsOfOneSizeGetNoAllowanceForAHeavyTail() {
    assertThat(envelopesOver(1, PINGS).stream().mapToDouble(times -> times).average().orElseThrow())
        .isBetween(2.0, 2.05);
  }

  /** For each seed, the envelope over the traffic of one protocol. */
  private static List<Double> envelopesOver(int proto, long packetsEach) {
    Query query =
        QueryJson.parse(
            """
            {"key": ["src_ip"], "measure": "packets", "filter": {"proto": [%d]},
             "threshold": {"absolute": 300}, "epsilon": 0.1}
            """
                .formatted(proto)
                .getBytes(UTF_8));
    return IntStream.range(0, SEEDS)
        .mapToObj(SplittableRandom::new)
        .map(
            random ->
                new TestNetwork(AdmissionSettings.withHeadroom(2), 2)
                    .carry(device -> stats(device, random)))
        .map(network -> network.assess(query).envelope().total() / (2 * packetsEach))
        .toList();
  }

  private static TrafficStats stats(int device, SplittableRandom random) {
    StatsMessage.Builder stats =
        StatsMessage.newBuilder()
            .setDevice(device)
            .setRecords(FLOWS + PINGS)
            .setPackets(TCP_PACKETS + PINGS)
            .setBytes(100 * (TCP_PACKETS + PINGS))
            .setFlows(FLOWS)
            .setAddressPairs(FLOWS);
    for (int row = 0; row < ROWS; row++) {
      boolean isPing = random.nextLong(FLOWS + PINGS) < PINGS;
      long packets = isPing ? 1 : 1 + random.nextInt(20);
      long header = Header.of(false, 0, 0, isPing ? 1 : 6, 0);
      stats.addAllSample(
          List.of(0L, random.nextLong(1L << 32), 0L, 7L, header, packets, 100 * packets));
    }
    return TrafficStatsCodec.decode(stats.build());
  }
}
