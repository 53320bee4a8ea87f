package org.highwater.admission.decision;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.highwater.admission.AdmissionSettings;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.Fleet;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.Query;
import org.highwater.core.time.Epochs;
import org.highwater.wire.codec.TrafficStatsCodec;
import org.highwater.wire.message.StatsMessage;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A request comes just after a close, to a fleet whose switches sample eight records each. */
@Timeout(60)
class JustClosedEpochTest implements Fleet {
  private static final int SWITCHES = 800;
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
  private volatile DeviceSet slow = DeviceSet.EMPTY;
  private volatile long nowMs = Epochs.closeMs(EPOCH) - 100;

  @Test
  void itsEnvelopeCoversAFloodOnAKnownPort() throws Exception {
    try (Admission admission = readyBeforeTheClose(1)) {
      assertThat(envelopeOnceTold(admission)).isGreaterThanOrEqualTo(SWITCHES * PACKETS * 7.0 / 8);
    }
  }

  @Test
  void itsEnvelopeCoversAFloodOnANewPort() throws Exception {
    try (Admission admission = readyBeforeTheClose(0)) {
      assertThat(envelopeOnceTold(admission)).isGreaterThanOrEqualTo(SWITCHES * PACKETS * 7.0 / 8);
    }
  }

  @Test
  void itWaitsForTheEpochsStatisticsAndTheNextRequestDoesNot() throws Exception {
    try (Admission admission = readyBeforeTheClose(1)) {
      Future<?> known = admission.whenTrafficIsKnown();
      assertThat(known).isNotDone();

      tell(EPOCH, 1);

      assertThat(known.get()).isEqualTo(true);
      assertThat(admission.whenTrafficIsKnown()).isDone();
    }
  }

  @ParameterizedTest
  @Tag("slow")
  @CsvSource({"0, 0, false", "0, 1, true", "0-15, 0-15, true"})
  void itWaitsForSwitchesThatHaveYetToTellUnlessTheyAreSlowAndFew(
      String silent, String shownSlow, boolean waits) throws Exception {
    slow = DeviceSet.parse(shownSlow);
    try (Admission admission = readyBeforeTheClose(1)) {
      Future<?> known = admission.whenTrafficIsKnown();
      tell(EPOCH, 1, DeviceSet.parse(silent));

      assertThat(known.get()).as("whether it ended before its time was up").isEqualTo(!waits);
    }
  }

  @Test
  void aCoordinatorThatStoodByCatchesUpWithAFloodWhenItIsAsked() throws Exception {
    tell(EPOCH - 1, 1);
    AdmissionSettings settings = AdmissionSettings.withHeadroom(2);
    try (Admission admission = Admission.start(settings, this, () -> catalog, () -> false, 500)) {
      assertThat(admission.awaitSnapshot()).isTrue();
      Thread.sleep(1_500);
      nowMs += Epochs.DEADLINE_MS + 200;
      tell(EPOCH, 7);
      Thread.sleep(500);
      assertThat(admission.capacity(catalog).epoch()).isEqualTo(EPOCH - 1);

      assertThat(admission.whenTrafficIsKnown().get()).isEqualTo(true);

      assertThat(admission.awaitSnapshot()).isTrue();
      assertThat(envelopeNow(admission)).isGreaterThanOrEqualTo(SWITCHES * PACKETS * 7.0 / 8);
    }
  }

  /** Leaves the time just after the close. */
  private Admission readyBeforeTheClose(int rowsOnThePort) {
    tell(EPOCH - 1, rowsOnThePort);
    Admission admission =
        Admission.start(AdmissionSettings.withHeadroom(2), this, () -> catalog, () -> false);
    assertThat(admission.awaitSnapshot()).isTrue();
    nowMs += 200;
    return admission;
  }

  /** Of a request that comes before the statistics of the flood. */
  private double envelopeOnceTold(Admission admission) throws Exception {
    Future<Double> envelope =
        admission.whenTrafficIsKnown().thenApply(known -> envelopeNow(admission));
    // Admission looks several times meanwhile, and must not take the old statistics for the new.
    Thread.sleep(400);
    tell(EPOCH, 7);
    return envelope.get();
  }

  private double envelopeNow(Admission admission) {
    return admission.assess(Proposal.of(ON_THE_PORT), catalog).envelope().total();
  }

  @Override
  public DeviceSet slowSwitches() {
    return slow;
  }

  private void tell(long epoch, int rowsOnThePort) {
    tell(epoch, rowsOnThePort, DeviceSet.EMPTY);
  }

  private void tell(long epoch, int rowsOnThePort, DeviceSet silent) {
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
            .filter(id -> !silent.contains(id))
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
