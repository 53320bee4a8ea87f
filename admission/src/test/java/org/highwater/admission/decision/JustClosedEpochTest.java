package org.highwater.admission.decision;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.highwater.admission.AdmissionSettings;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.Fleet;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.Query;
import org.highwater.core.time.Epochs;
import org.highwater.wire.codec.TrafficStatsCodec;
import org.highwater.wire.message.StatsMessage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A request comes just after a close, to a fleet whose switches sample eight records each. */
@Timeout(60)
class JustClosedEpochTest implements Fleet {
  private static final int SWITCHES = 200;
  private static final int PACKETS = 8_000;
  private static final long EPOCH = 360_000_000;
  private static final Query ON_THE_PORT =
      QueryJson.parse(
          """
          {"key": ["dst_ip"], "measure": "packets", "filter": {"dst_port": [53]},
           "threshold": {"absolute": 100000}, "epsilon": 0.1}
          """
              .getBytes(UTF_8));

  private final Catalog catalog =
      new TestNetwork(AdmissionSettings.withHeadroom(2), SWITCHES).catalog();
  private final List<TrafficStats> told = new CopyOnWriteArrayList<>();
  private volatile long nowMs = Epochs.closeMs(EPOCH) - 100;

  @Test
  void itsEnvelopeCoversAFloodThatNoSwitchForetold() throws Exception {
    tell(EPOCH - 1, 1);
    try (Admission admission =
        Admission.start(AdmissionSettings.withHeadroom(2), this, () -> catalog, () -> false)) {
      assertThat(admission.awaitSnapshot()).isTrue();
      nowMs += 200;
      Future<Double> envelope =
          admission
              .whenLastEpochIsKnown()
              .thenApply(
                  known -> admission.assess(Proposal.of(ON_THE_PORT), catalog).envelope().total());
      tell(EPOCH, 7);

      assertThat(envelope.get()).isGreaterThanOrEqualTo(SWITCHES * PACKETS * 7.0 / 8);
    }
  }

  private void tell(long epoch, int rowsOnThePort) {
    StatsMessage.Builder stats =
        StatsMessage.newBuilder()
            .setEpoch(epoch)
            .setRecords(PACKETS)
            .setPackets(PACKETS)
            .setBytes(100L * PACKETS)
            .setFlows(PACKETS);
    for (long row = 0; row < 8; row++) {
      long header = Header.of(false, 999, row < rowsOnThePort ? 53 : 80, 17, 0);
      stats.addAllSample(List.of(0L, row << 8, 0L, 7L, header, 1L, 100L));
    }
    told.addAll(
        IntStream.range(0, SWITCHES)
            .mapToObj(id -> TrafficStatsCodec.decode(stats.setDevice(id).build()))
            .toList());
  }

  @Override
  public List<Device> devices() {
    return IntStream.range(0, SWITCHES)
        .mapToObj(id -> new Device(id, true, null, 0, 0, 0, 0, null, Map.of(), "", 0))
        .toList();
  }

  @Override
  public Delivery delivered() {
    return Delivery.NONE;
  }

  @Override
  public List<Peer> peers() {
    return List.of();
  }

  @Override
  public List<TrafficStats> recentStats() {
    return List.copyOf(told);
  }

  @Override
  public long clusterTimeMs() {
    return nowMs;
  }

  @Override
  public boolean knowsClusterTime() {
    return true;
  }

  @Override
  public boolean hasMajority() {
    return true;
  }
}
