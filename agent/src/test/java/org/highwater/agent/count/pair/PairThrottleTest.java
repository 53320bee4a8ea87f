package org.highwater.agent.count.pair;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import java.util.function.ToDoubleBiFunction;
import org.highwater.agent.count.account.Reporter;
import org.highwater.core.plan.Budgets;
import org.highwater.core.time.Epochs;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PairThrottleTest {
  private static final int SLOTS = 80;
  private static final int BATCH_BYTES = 20_000;

  private final int[] halvings = new int[SLOTS];

  @ParameterizedTest
  @ValueSource(doubles = {1.2, 2, 5, 100})
  void anOverloadLeavesLittleAtTheClose(double load) {
    assertThat(backlogAtClose(ms -> load)).isLessThan(100_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 3_000, 4_500})
  void soDoesOneThatBeginsInMidEpoch(int startMs) {
    assertThat(backlogAtClose(ms -> ms < startMs ? 0.8 : 20)).isLessThan(150_000);
  }

  @Test
  void aFastStartThatFitsIsLeftAlone() {
    backlogAtClose(ms -> ms < 1_000 ? 2.5 : 0.5);

    assertThat(halvings).containsOnly(0);
  }

  /** As in a storm, when an outage has left more than the epoch can send. */
  @Test
  void countsInsideTheirEnvelopeDoNotPayForOthersBacklog() {
    backlogAtClose((ms, slot) -> slot < SLOTS / 2 ? 0.6 : 5, 1_000_000);

    assertThat(Arrays.copyOf(halvings, SLOTS / 2)).containsOnly(0);
    assertThat(halvings[SLOTS - 1]).isPositive();
  }

  /** Each has an envelope of an even part of the uplink. */
  private final class Counts implements PairThrottle.Slots {
    private final Reporter reporter;

    Counts(Reporter reporter) {
      this.reporter = reporter;
    }

    @Override
    public boolean isCoarsened(int slot) {
      return halvings[slot] > 0;
    }

    @Override
    public double envelopeUsed(int slot) {
      return (double) reporter.uplink.used(slot) * SLOTS / Budgets.REPORT_BYTES_PER_EPOCH;
    }

    @Override
    public boolean comeEarly() {
      return false;
    }

    @Override
    public boolean halve(int slot) {
      return ++halvings[slot] > 0;
    }
  }

  /** The load is in uplinks, and is spread evenly over the slots. */
  private double backlogAtClose(IntToDoubleFunction loadAtMs) {
    return backlogAtClose((ms, slot) -> loadAtMs.applyAsDouble(ms), 0);
  }

  private double backlogAtClose(ToDoubleBiFunction<Integer, Integer> load, double backlog) {
    Reporter reporter = new Reporter(null);
    int[] allNew = new int[SLOTS];
    Arrays.fill(allNew, -1);
    reporter.uplink.open(allNew, slot -> false, Budgets.REPORT_BYTES_PER_EPOCH);
    PairThrottle throttle = new PairThrottle(reporter);
    throttle.open(SLOTS, 0);
    double[] batch = new double[SLOTS];

    for (int ms = 0; ms < Epochs.LENGTH_MS; ms++) {
      for (int slot = 0; slot < SLOTS; slot++) {
        double bytes = load.applyAsDouble(ms, slot) * Reporter.DRAIN_RATE / SLOTS;
        batch[slot] += Math.scalb(bytes, -halvings[slot]);
      }
      backlog = Math.max(0, backlog - Reporter.DRAIN_RATE);
      if (Arrays.stream(batch).sum() >= BATCH_BYTES) {
        for (int slot = 0; slot < SLOTS; slot++) {
          reporter.uplink.add(slot, (int) batch[slot]);
          throttle.note(slot, (int) batch[slot]);
          backlog += batch[slot];
          batch[slot] = 0;
        }
        reporter.observe(ms, (long) backlog);
        throttle.enforce(new Counts(reporter));
      }
    }
    return backlog;
  }
}
