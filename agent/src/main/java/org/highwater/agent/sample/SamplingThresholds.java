package org.highwater.agent.sample;

import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import org.highwater.agent.plan.CompiledPlan;
import org.highwater.wire.codec.LogScale;

/**
 * Each sum measurement's sampling threshold. A record of weight {@code w} passes a sampling
 * threshold {@code g} with probability {@code w / g}, and then counts as {@code g}, which is
 * unbiased. Immutable.
 */
public final class SamplingThresholds {
  /** A bar that nothing reaches. */
  static final long CLOSED = bar(0x1p62);

  /** By unit: the slots without a filter, from the lowest sampling threshold up. */
  public final int[][] unfiltered = new int[2][];

  private final CompiledPlan compiled;
  private final long[] thresholds;

  /** By slot: the sampling threshold's {@link #bar}. */
  final long[] bars;

  /** The {@link #step} of the least bar of each list in {@link CompiledPlan#sumsOfClass}. */
  final byte[] leastSteps;

  /** All open. */
  public SamplingThresholds(CompiledPlan compiled) {
    this(compiled, new long[compiled.sums.length]);
  }

  private SamplingThresholds(CompiledPlan compiled, long[] thresholds) {
    this.compiled = compiled;
    this.thresholds = thresholds;
    bars = new long[thresholds.length];
    Arrays.setAll(bars, slot -> bar((double) Math.max(1, thresholds[slot])));
    leastSteps = new byte[compiled.sumsOfClass.length];
    for (int list = 0; list < leastSteps.length; list++) {
      long least = CLOSED;
      for (int slot : compiled.sumsOfClass[list]) {
        least = Math.min(least, bars[slot]);
      }
      leastSteps[list] = (byte) step(least);
    }
    Arrays.setAll(unfiltered, unit -> byThreshold(compiled.unfilteredSums[unit]));
  }

  private int[] byThreshold(int[] slots) {
    long[] order = new long[slots.length];
    Arrays.setAll(order, i -> (long) LogScale.floor(thresholds[slots[i]]) << 32 | slots[i]);
    Arrays.sort(order);
    int[] sorted = new int[slots.length];
    Arrays.setAll(sorted, i -> (int) order[i]);
    return sorted;
  }

  /** Sampling thresholds only ever rise, in steps that a summary can state exactly. */
  public SamplingThresholds raised(IntToDoubleFunction allowed) {
    long[] next = thresholds.clone();
    for (int slot = 0; slot < thresholds.length; slot++) {
      double threshold = allowed.applyAsDouble(slot);
      if (threshold > 1.19 * thresholds[slot]) {
        next[slot] = LogScale.value(LogScale.floor((long) Math.min(threshold, 0x1p50)));
      }
    }
    return Arrays.equals(next, thresholds) ? this : new SamplingThresholds(compiled, next);
  }

  public long of(int slot) {
    return thresholds[slot];
  }

  /** The lowest sampling threshold of the sums without a filter that count this unit. */
  public long leastUnfiltered(int unit) {
    return unfiltered[unit].length == 0 ? Long.MAX_VALUE : thresholds[unfiltered[unit][0]];
  }

  /** Bars are ordered as their values are, and cost no conversion. */
  static long bar(double value) {
    return Double.doubleToRawLongBits(value);
  }

  /** Four to an octave, from 0 for the value 1. */
  static int step(long bar) {
    return (int) (bar >>> 50) - 4 * Double.MAX_EXPONENT;
  }

  /** What a record that passed counts as. */
  public static long lift(long threshold, long weight) {
    long lack = threshold - weight;
    return weight + (lack & ~(lack >> 63));
  }
}
