package org.highwater.lab.coverage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.highwater.admission.AdmissionSettings;
import org.highwater.admission.decision.Admission;
import org.highwater.admission.decision.Proposal;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.Fleet;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.plan.Plan;
import org.highwater.core.query.Query;
import org.highwater.core.time.Epochs;
import org.highwater.language.QueryText;
import org.highwater.traffic.RecordSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Traffic moves to a port that already had some, and the switches' totals do not change. A request
 * comes just after the close. The switches' samples and admission's wait are both the product's.
 */
@Timeout(120)
class FloodOnKnownPortTest implements Fleet {
  private static final int SWITCHES = 200;
  private static final int PACKETS = 8_000;
  private static final long FLOODED_EPOCH = 3;
  private static final Query ON_THE_PORT =
      QueryText.parse("SELECT dst_ip WHERE dst_port = 53 HAVING SUM(packets) > 1000 WITHIN 10%");

  private final Catalog catalog =
      new Catalog(
          new Plan(1, 1, 0, 0, SWITCHES, List.of()),
          DeviceSet.parse("0-" + (SWITCHES - 1)),
          List.of(),
          Set.of());
  private final List<SamplingSwitch> switches =
      IntStream.range(0, SWITCHES)
          .mapToObj(id -> new SamplingSwitch(id, SWITCHES, new SplittableRandom(id)))
          .toList();
  private final List<TrafficStats> told = new CopyOnWriteArrayList<>();
  private final LongAdder onThePort = new LongAdder();
  private volatile long nowMs = Epochs.closeMs(FLOODED_EPOCH) - 100;

  @ParameterizedTest
  @CsvSource({"0.125, 0.875, 0", "0.125, 0.875, 3000", "0.01, 0.12, 0", "0.01, 1, 4000"})
  void anEnvelopeCoversIt(double partBefore, double partInFlood, int fromMs) throws Exception {
    assertCovered(partBefore, partInFlood, fromMs);
  }

  @Test
  void anEnvelopeCoversOneThatIsATwentiethOfEverySwitch() throws Exception {
    assertCovered(0.01, 0.05, 0);
  }

  @Test
  void anEnvelopeCoversOneThatBeginsInTheLastHalfSecond() throws Exception {
    assertCovered(0.01, 1, 4_500);
  }

  @Test
  void theFirstRequestsInAWhileCoverASmallOneWhoseStatisticsHaveCome() throws Exception {
    try (Admission admission = after(0.002)) {
      while (!admission.hasSnapshot()) {
        Thread.sleep(10);
      }
      List<TrafficStats> ofFlood = run(FLOODED_EPOCH, _ -> 0.015);
      nowMs += 2_000;
      told.addAll(ofFlood);
      Thread.sleep(400);

      for (Future<Double> envelope : List.of(request(admission), request(admission))) {
        assertThat(envelope.get()).isGreaterThanOrEqualTo(onThePort.doubleValue());
      }
    }
  }

  private Admission after(double partOnThePort) {
    for (long epoch = 0; epoch < FLOODED_EPOCH; epoch++) {
      told.addAll(run(epoch, _ -> partOnThePort));
    }
    return Admission.start(AdmissionSettings.withHeadroom(2), this, () -> catalog, () -> false);
  }

  private Future<Double> request(Admission admission) {
    return admission
        .whenTrafficIsKnown()
        .thenApply(_ -> admission.assess(Proposal.of(ON_THE_PORT), catalog).envelope().total());
  }

  private void assertCovered(double partBefore, double partInFlood, int fromMs) throws Exception {
    try (Admission admission = after(partBefore)) {
      assertThat(admission.awaitSnapshot()).isTrue();
      List<TrafficStats> ofFlood = run(FLOODED_EPOCH, ms -> ms < fromMs ? partBefore : partInFlood);
      nowMs += 200;

      Future<Double> envelope = request(admission);
      // Admission looks several times meanwhile, and must not take the old statistics for the new.
      Thread.sleep(400);
      told.addAll(ofFlood);

      assertThat(envelope.get()).isGreaterThanOrEqualTo(onThePort.doubleValue());
    }
  }

  /** Returns the switches' statistics, and leaves the epoch's truth in {@link #onThePort}. */
  private List<TrafficStats> run(long epoch, IntToDoubleFunction partAtMs) {
    onThePort.reset();
    return switches.stream()
        .map(each -> each.run(source(each.id, epoch, partAtMs), epoch))
        .toList();
  }

  private RecordSource source(int device, long epoch, IntToDoubleFunction partAtMs) {
    SplittableRandom random = new SplittableRandom(~(epoch * SWITCHES + device));
    return new RecordSource() {
      private int sent;

      @Override
      public void read(RecordBatch batch) {
        for (batch.size = 0; sent < PACKETS && !batch.isFull(); sent++) {
          int ms = sent * Epochs.LENGTH_MS / PACKETS;
          boolean matches = random.nextDouble() < partAtMs.applyAsDouble(ms);
          onThePort.add(matches ? 1 : 0);
          long header = Header.of(false, random.nextInt(1 << 16), matches ? 53 : 80, 17, 0);
          batch.add(Epochs.startMs(epoch) + ms, 0, random.nextLong(1L << 32), 0, 7, header, 1, 100);
        }
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public List<TrafficStats> recentStats() {
    return List.copyOf(told);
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
