package org.highwater.agent.sample;

import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import org.highwater.agent.plan.CompiledPlan;
import org.highwater.agent.plan.Sieve;
import org.highwater.wire.codec.LogScale;
import org.jspecify.annotations.Nullable;

/**
 * Each sum's sampling threshold. A record of weight {@code w} passes a threshold {@code g} with
 * probability {@code w / g}, and then counts as {@code g}, which is unbiased. Immutable.
 */
public final class SamplingThresholds {
  /** The ratio between neighbouring values of {@link LogScale}, rounded up. */
  private static final double LEAST_RISE = 1.19;

  /** A switch skips an epoch whose totals reach this, so no higher threshold is of use. */
  private static final double MAX_THRESHOLD = 0x1p50;

  private final CompiledPlan compiled;
  private final long[] thresholds;

  /** By slot: {@code threshold << 1 | unit}. */
  final long[] withUnits;

  /** Made when it is first needed. Threads that race make equal ones, and it is immutable. */
  private @Nullable Sieve sieve;

  /** Every record passes these. */
  public SamplingThresholds(CompiledPlan compiled) {
    this(compiled, new long[compiled.sums.length]);
  }

  private SamplingThresholds(CompiledPlan compiled, long[] thresholds) {
    this.compiled = compiled;
    this.thresholds = thresholds;
    withUnits = new long[thresholds.length];
    Arrays.setAll(
        withUnits, slot -> thresholds[slot] << 1 | (compiled.sums[slot].countsBytes() ? 0 : 1));
  }

  Sieve sieve() {
    Sieve made = sieve;
    if (made == null) {
      int[] tests = new int[thresholds.length];
      for (int slot = 0; slot < tests.length; slot++) {
        int shift = ThresholdSampler.FIELD_BITS * (int) (withUnits[slot] & 1);
        tests[slot] = Sieve.test(slot, shift, ThresholdSampler.cutOf(thresholds[slot]));
      }
      made = new Sieve(compiled.sumLists, ThresholdSampler.FIELD_BITS, tests);
      sieve = made;
    }
    return made;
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

  /** The same, but each no higher than the limit of its slot. No limits change nothing. */
  public SamplingThresholds atMost(long[] limits) {
    long[] next = thresholds.clone();
    for (int slot = 0; slot < limits.length; slot++) {
      next[slot] = Math.min(next[slot], limits[slot]);
    }
    return Arrays.equals(next, thresholds) ? this : new SamplingThresholds(compiled, next);
  }

  public long of(int slot) {
    return thresholds[slot];
  }

  /** What a record that passed counts as. */
  public static long lift(long threshold, long weight) {
    long lack = threshold - weight;
    return weight + (lack & ~(lack >> 63));
  }
}
