package org.highwater.agent.count.pair;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import java.util.function.ToDoubleBiFunction;
import org.highwater.agent.count.account.ReportWriter;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.plan.Budgets;
import org.highwater.core.time.Epochs;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The counts are too many and too even for any to be packed in bands, so no pack is discarded. */
class PairThrottleTest {
  private static final int SLOTS = 80;
  private static final int BATCH_BYTES = 20_000;

  private final int[] levels = new int[SLOTS];

  private IntToDoubleFunction reservedBytes = slot -> Double.POSITIVE_INFINITY;

  /** What the sums will report at the close. */
  private int closingBytes = 150_000;

  /** Bytes that each would have sent at its planned level. */
  private final double[] demand = new double[SLOTS];

  /** Bytes that are not yet packed. */
  private final double[] batch = new double[SLOTS];

  /** Each has an envelope of an even part of the uplink, unless a test says otherwise. */
  private double envelopeBytes = (double) Budgets.REPORT_BYTES_PER_EPOCH / SLOTS;

  @ParameterizedTest
  @ValueSource(doubles = {1.2, 2, 5, 100})
  void anOverloadLeavesLittleAtTheClose(double load) {
    envelopeBytes = 1;
    assertThat(backlogAtClose(ms -> load)).isLessThan(100_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 3_000, 4_500})
  void anOverloadThatBeginsInMidEpochLeavesLittleAtTheClose(int startMs) {
    envelopeBytes = 1;
    assertThat(backlogAtClose(ms -> ms < startMs ? 0.8 : 20)).isLessThan(150_000);
  }

  @Test
  void aFastStartThatFitsIsLeftAlone() {
    backlogAtClose(ms -> ms < 1_000 ? 2.5 : 0.5);

    assertThat(levels).containsOnly(0);
  }

  /** Nothing is thinned before the envelopes, which fill the uplink, have been used up. */
  @ParameterizedTest
  @CsvSource({
    "0, 1.2, 100000",
    "0, 2, 150000",
    "0, 5, 200000",
    "0, 100, 150000",
    "1000, 20, 250000",
    "3000, 20, 300000",
    "4500, 20, 350000"
  })
  void aStormsFirstEpochStillMakesTheFirstAnswer(int startMs, double load, int mostBytes) {
    assertThat(backlogAtClose(ms -> ms < startMs ? 0.8 : load)).isLessThan(mostBytes);
  }

  /** As in a storm, when an outage has left more than the epoch can send. */
  @Test
  void countsInsideTheirEnvelopeDoNotPayForOthersBacklog() {
    backlogAtClose((ms, slot) -> slot < SLOTS / 2 ? 0.6 : 5, 1_000_000);

    assertThat(Arrays.copyOf(levels, SLOTS / 2)).containsOnly(0);
    assertThat(levels[SLOTS - 1]).isPositive();
  }

  /** They fill the whole uplink by themselves, and come early. */
  @Test
  void countsInsideTheirEnvelopeDoNotPayForTheirOwnBacklog() {
    backlogAtClose((ms, slot) -> ms < 1_000 ? 4.9 : 0, 2_000_000);

    assertThat(levels).containsOnly(0);
  }

  /** As when entry points have moved, and every query's busiest switch is now this one. */
  @ParameterizedTest
  @ValueSource(doubles = {2, 5, 100})
  void anOverbookedSwitchStillMakesTheFirstAnswer(double load) {
    envelopeBytes *= 200;

    assertThat(backlogAtClose(ms -> load)).isLessThan(350_000);
  }

  /** Both are inside their envelope, and the innocent one is the larger. */
  @Test
  void aCountThatOverrunsItsReservationPaysAlone() {
    envelopeBytes *= 200;
    reservedBytes = slot -> slot == 0 ? 800_000 : 20_000;

    assertThat(backlogAtClose((ms, slot) -> slot == 0 ? 55 : slot == 1 ? 50 : 0, 0))
        .isLessThanOrEqualTo(Budgets.CLOSING_BYTES - closingBytes + BATCH_BYTES);
    assertThat(levels[0]).isZero();
    assertThat(levels[1]).isPositive();
  }

  /** The sums need the whole closing second, so pairs have to be gone by then. */
  @Test
  void pairsLeaveRoomForTheClosingReports() {
    envelopeBytes = 1;
    closingBytes = Budgets.CLOSING_BYTES;

    assertThat(backlogAtClose(ms -> 1.1)).isLessThan(BATCH_BYTES + 1);
  }

  @Test
  void allSpareRoomAfterTheCloseIsUsedBeyondTheEnvelope() {
    envelopeBytes = 1;
    closingBytes = 10_000;
    backlogAtClose(ms -> 1.1);

    assertThat(levels).containsOnly(0);
  }

  @Test
  void aSurgeAfterABacklogIsHalvedAtMostThreeTimes() {
    backlogAtClose((ms, slot) -> slot == 0 ? 60 : 0.8, 2_000_000);

    assertThat(levels[0]).isBetween(1, 3 * PairSampling.LEVELS_PER_HALVING);
  }

  private final class Counts implements PairThrottle.Slots {
    @Override
    public double keptPart(int slot) {
      return PairSampling.keptPart(levels[slot]);
    }

    @Override
    public double envelopePart(int slot) {
      return demand[slot] / envelopeBytes;
    }

    @Override
    public double reservedBytes(int slot) {
      return reservedBytes.applyAsDouble(slot);
    }

    @Override
    public void sampleLess(int slot) {
      levels[slot] += PairSampling.LEVELS_PER_STEP;
      batch[slot] *= PairSampling.keptPart(PairSampling.LEVELS_PER_STEP);
    }

    @Override
    public int queuedBytes() {
      return 0;
    }

    @Override
    public int queuedWords() {
      return 0;
    }

    @Override
    public void addDiscardableTo(double[] bytes, double[] words) {}

    @Override
    public void addUnpackedTo(double[] bytes) {
      Arrays.setAll(bytes, slot -> bytes[slot] + batch[slot]);
    }

    @Override
    public long closingBytes(boolean onlyReserved) {
      return closingBytes;
    }
  }

  /** The load is in uplinks, and is spread evenly over the slots. */
  private double backlogAtClose(IntToDoubleFunction loadAtMs) {
    return backlogAtClose((ms, slot) -> loadAtMs.applyAsDouble(ms), 0);
  }

  private double backlogAtClose(ToDoubleBiFunction<Integer, Integer> load, double backlog) {
    ReportWriter reporter = new ReportWriter(null);
    PairThrottle throttle = new PairThrottle(reporter);
    throttle.open(SLOTS, 0);
    reporter.open();

    for (int ms = 0; ms < Epochs.LENGTH_MS; ms++) {
      for (int slot = 0; slot < SLOTS; slot++) {
        double bytes = load.applyAsDouble(ms, slot) * Budgets.REPORT_BYTES_PER_MS / SLOTS;
        demand[slot] += bytes;
        batch[slot] += bytes * PairSampling.COMPACT.probability(levels[slot]);
      }
      backlog = Math.max(0, backlog - Budgets.REPORT_BYTES_PER_MS);
      reporter.observe(ms, (long) backlog);
      if (Arrays.stream(batch).sum() >= BATCH_BYTES && !throttle.hasRoom(new Counts())) {
        throttle.thinUntil(new Counts(), () -> Arrays.stream(batch).sum() < 0.75 * BATCH_BYTES);
      }
      if (Arrays.stream(batch).sum() >= BATCH_BYTES) {
        for (int slot = 0; slot < SLOTS; slot++) {
          reporter.queue((int) batch[slot]);
          throttle.note(slot, batch[slot] / PairSampling.keptPart(levels[slot]), 0);
          backlog += batch[slot];
          batch[slot] = 0;
        }
        throttle.enforce(new Counts());
      }
    }
    return backlog;
  }
}
