package org.highwater.agent.sample;

import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import org.highwater.agent.plan.CompiledPlan;
import org.highwater.wire.codec.LogScale;

/**
 * Each sum's sampling threshold. A record of weight {@code w} passes a threshold {@code g} with
 * probability {@code w / g}, and then counts as {@code g}, which is unbiased. Immutable.
 */
public final class SamplingThresholds {
  /** The ratio between neighbouring values of {@link LogScale}, rounded up. */
  private static final double LEAST_RISE = 1.19;

  /** A switch skips an epoch whose totals reach this, so no higher threshold is of use. */
  private static final double MAX_THRESHOLD = 0x1p50;

  /** A step takes 13 bits. Those of bytes and of packets lie in the two halves of an int. */
  private static final int STEP_BITS = 13;

  private static final int HALF = 16;

  /** The bit above each half's step, which a subtraction clears if it borrows. */
  private static final int GUARD_BITS = 1 << (HALF + STEP_BITS) | 1 << STEP_BITS;

  /** The threshold of a class without sums. No priority is infinite, so none reaches it. */
  private static final long NEVER = ordered(Double.POSITIVE_INFINITY);

  /** By unit: the slots without a filter, from the lowest threshold up. */
  public final int[][] unfiltered = new int[2][];

  private final CompiledPlan compiled;
  private final long[] thresholds;

  /** By slot, as {@link #ordered}. */
  final long[] orderedThresholds;

  /** By class: the {@link #stepsOf} its lowest threshold for bytes, and for packets. */
  final int[] leastSteps;

  /** Every record passes these. */
  public SamplingThresholds(CompiledPlan compiled) {
    this(compiled, new long[compiled.sums.length]);
  }

  private SamplingThresholds(CompiledPlan compiled, long[] thresholds) {
    this.compiled = compiled;
    this.thresholds = thresholds;
    orderedThresholds = new long[thresholds.length];
    Arrays.setAll(orderedThresholds, slot -> ordered((double) Math.max(1, thresholds[slot])));
    leastSteps = new int[compiled.classes];
    for (int at = 0; at < leastSteps.length; at++) {
      leastSteps[at] =
          stepsOf(least(compiled.sumsOfClass[2 * at]), least(compiled.sumsOfClass[2 * at + 1]));
    }
    Arrays.setAll(unfiltered, unit -> byThreshold(compiled.unfilteredSums[unit]));
  }

  private long least(int[] slots) {
    long least = NEVER;
    for (int slot : slots) {
      least = Math.min(least, orderedThresholds[slot]);
    }
    return least;
  }

  private int[] byThreshold(int[] slots) {
    long[] order = new long[slots.length];
    Arrays.setAll(order, i -> (long) LogScale.floor(thresholds[slots[i]]) << 32 | slots[i]);
    Arrays.sort(order);
    int[] sorted = new int[slots.length];
    Arrays.setAll(sorted, i -> (int) order[i]);
    return sorted;
  }

  /** Thresholds only ever rise, to values that a summary can state exactly. */
  public SamplingThresholds raised(IntToDoubleFunction allowed) {
    long[] next = thresholds.clone();
    for (int slot = 0; slot < thresholds.length; slot++) {
      double threshold = allowed.applyAsDouble(slot);
      if (threshold > LEAST_RISE * thresholds[slot]) {
        next[slot] = LogScale.value(LogScale.floor((long) Math.min(threshold, MAX_THRESHOLD)));
      }
    }
    return Arrays.equals(next, thresholds) ? this : new SamplingThresholds(compiled, next);
  }

  public long of(int slot) {
    return thresholds[slot];
  }

  /** The lowest threshold of the sums without a filter that count this unit. */
  public long leastUnfiltered(int unit) {
    return unfiltered[unit].length == 0 ? Long.MAX_VALUE : thresholds[unfiltered[unit][0]];
  }

  /** The bits of a number that is not negative. They compare as the numbers do, with no branch. */
  static long ordered(double value) {
    return Double.doubleToRawLongBits(value);
  }

  /** Rounds two {@link #ordered} values down to steps, four to an octave, and packs them. */
  static int stepsOf(long ofBytes, long ofPackets) {
    int dropped = Long.SIZE - 1 - STEP_BITS;
    return (int) (ofPackets >>> dropped << HALF | ofBytes >>> dropped);
  }

  /** 0 if neither priority's step reaches its threshold's. */
  static int unitsPassing(int priorities, int thresholds) {
    return (priorities + GUARD_BITS - thresholds) & GUARD_BITS;
  }

  /** 1 or 0, from {@link #unitsPassing}. */
  static int bytesPass(int units) {
    return units >>> STEP_BITS & 1;
  }

  /** 1 or 0, from {@link #unitsPassing}. */
  static int packetsPass(int units) {
    return units >>> (HALF + STEP_BITS);
  }

  /** What a record that passed counts as. */
  public static long lift(long threshold, long weight) {
    long lack = threshold - weight;
    return weight + (lack & ~(lack >> 63));
  }
}
