package org.highwater.admission.decision;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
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

/** Six full links, on which one address pair in 50 pings, and each of the others has four flows. */
class FullLinkTest {
  private static final long PACKETS = 60_000_000;
  private static final long PAIRS = 1_000_000;
  private static final int PINGS_ONE_IN = 50;
  private static final int FLOWS_A_PAIR = 4;
  private static final long PING = Header.of(false, 0, 0, 1, 0);
  private static final long WEB = Header.of(false, 40_000, 443, Header.TCP, 0x10);

  @Test
  void aFewTrainsAmongItsPacketsDoNotChangeAPrice() {
    Query query =
        parse(
            """
            {"key": ["src_ip"], "measure": "bytes", "threshold": {"share": 0.002}, "epsilon": 0.1}""");

    assertThat(links(1_000).assess(query).cost().counters())
        .isEqualTo(links(0).assess(query).cost().counters());
  }

  @Test
  void aServiceGetsItsHeadroomHoweverManyFlowsItsPairsHave() {
    double pings = 6.0 * PAIRS / PINGS_ONE_IN;

    assertThat(envelopeOfProtocol(1) / pings).isBetween(1.2, 1.4);
    assertThat(envelopeOfProtocol(Header.TCP) / (6 * PAIRS - pings)).isBetween(1.2, 1.3);
  }

  @Test
  void strictSumsLeaveTheProcessorToHundredsOfCheapOnes() {
    TestNetwork network = links(0);
    assertThat(network.submit(sum(0, 0.012))).as("a strict sum among the first").isTrue();
    IntStream.range(1, 20).forEach(n -> network.submit(sum(n, 0.42)));

    IntStream.range(20, 80).forEach(n -> network.submit(sum(n, 0.012)));

    assertThat(IntStream.range(80, 500).filter(n -> network.submit(sum(n, 0.42)))).hasSize(420);
  }

  private static Query sum(int firstPort, double share) {
    return parse(
        """
        {"key": ["dst_ip/8"], "measure": "packets", "filter": {"src_port": [[%d, 65535]]},
         "threshold": {"share": %s}, "epsilon": 0.2}"""
            .formatted(firstPort, share));
  }

  private static double envelopeOfProtocol(int protocol) {
    String json =
        """
        {"key": ["src_ip"], "measure": {"distinct": ["dst_ip"]}, "filter": {"proto": [%d]},
         "threshold": {"absolute": 20000}, "epsilon": 0.5}"""
            .formatted(protocol);
    return links(0).assess(parse(json)).envelope().total();
  }

  private static Query parse(String json) {
    return QueryJson.parse(json.getBytes(StandardCharsets.UTF_8));
  }

  private static TestNetwork links(long packetsInTrains) {
    return new TestNetwork(AdmissionSettings.withHeadroom(1.25), 6)
        .carry(device -> stats(device, packetsInTrains));
  }

  private static TrafficStats stats(int device, long packetsInTrains) {
    SplittableRandom random = new SplittableRandom(device);
    StatsMessage.Builder stats =
        StatsMessage.newBuilder()
            .setDevice(device)
            .setEpoch(101)
            .setRecords(PACKETS)
            .setPackets(PACKETS + packetsInTrains)
            .setBytes(1_000 * PACKETS)
            .setFlows(FLOWS_A_PAIR * PAIRS)
            .setAddressPairs(PAIRS);
    for (int row = 0; row < 1_000; row++) {
      long ofPair = row % PINGS_ONE_IN == 0 ? PING : WEB;
      stats.addPairSample(TrafficStatsCodec.pairRow(ofPair, 0));
      long ofFlow = row % (FLOWS_A_PAIR * PINGS_ONE_IN) == 0 ? PING : WEB;
      List<Long> flow =
          List.of(0L, random.nextLong(1L << 32), 0L, random.nextLong(1L << 32), ofFlow);
      stats.addAllFlowSample(flow).addAllSample(flow).addSample(1).addSample(1_000);
    }
    return TrafficStatsCodec.decode(stats.build());
  }
}
