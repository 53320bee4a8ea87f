package org.highwater.agent.sample;

import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import org.highwater.agent.plan.CompiledPlan;
import org.highwater.wire.codec.LogScale;

/**
 * Each sum measurement's gate. A record of weight {@code w} passes a gate {@code g} with
 * probability {@code w / g}, and then counts as {@code g}, which is unbiased. Immutable.
 */
public final class SamplingThresholds {
  /** A bar that nothing reaches. */
  static final long CLOSED = bar(0x1p62);

  /** By unit: the slots without a filter, from the lowest gate up. */
  public final int[][] unfiltered = new int[2][];

  private final CompiledPlan program;
  private final long[] gates;

  /** By slot: the gate's {@link #bar}. */
  final long[] bars;

  /** The {@link #step} of the least bar of each list in {@link CompiledPlan#sumsOfClass}. */
  final byte[] leastSteps;

  /** All open. */
  public SamplingThresholds(CompiledPlan program) {
    this(program, new long[program.sums.length]);
  }

  private SamplingThresholds(CompiledPlan program, long[] gates) {
    this.program = program;
    this.gates = gates;
    bars = new long[gates.length];
    Arrays.setAll(bars, slot -> bar((double) Math.max(1, gates[slot])));
    leastSteps = new byte[program.sumsOfClass.length];
    for (int list = 0; list < leastSteps.length; list++) {
      long least = CLOSED;
      for (int slot : program.sumsOfClass[list]) {
        least = Math.min(least, bars[slot]);
      }
      leastSteps[list] = (byte) step(least);
    }
    Arrays.setAll(unfiltered, unit -> byGate(program.unfilteredSums[unit]));
  }

  private int[] byGate(int[] slots) {
    long[] order = new long[slots.length];
    Arrays.setAll(order, i -> (long) LogScale.floor(gates[slots[i]]) << 32 | slots[i]);
    Arrays.sort(order);
    int[] sorted = new int[slots.length];
    Arrays.setAll(sorted, i -> (int) order[i]);
    return sorted;
  }

  /** Gates only ever rise, in steps that a summary can state exactly. */
  public SamplingThresholds raised(IntToDoubleFunction allowed) {
    long[] next = gates.clone();
    for (int slot = 0; slot < gates.length; slot++) {
      double gate = allowed.applyAsDouble(slot);
      if (gate > 1.19 * gates[slot]) {
        next[slot] = LogScale.value(LogScale.floor((long) Math.min(gate, 0x1p50)));
      }
    }
    return Arrays.equals(next, gates) ? this : new SamplingThresholds(program, next);
  }

  public long of(int slot) {
    return gates[slot];
  }

  /** The lowest gate of the sums without a filter that count this unit. */
  public long leastUnfiltered(int unit) {
    return unfiltered[unit].length == 0 ? Long.MAX_VALUE : gates[unfiltered[unit][0]];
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
  public static long lift(long gate, long weight) {
    long lack = gate - weight;
    return weight + (lack & ~(lack >> 63));
  }
}
