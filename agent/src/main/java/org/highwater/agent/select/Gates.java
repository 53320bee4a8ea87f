package org.highwater.agent.select;

import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import org.highwater.agent.plan.Program;
import org.highwater.wire.codec.LogScale;

/**
 * Each sum measurement's gate. A record of weight {@code w} passes a gate {@code g} with
 * probability {@code w / g}, and then counts as {@code g}, which is unbiased. Immutable.
 */
public final class Gates {
  /** A gate that nothing reaches. */
  static final long CLOSED = LogScale.value(LogScale.MAX_CODE);

  /** By unit: the slots without a filter, from the lowest gate up. */
  public final int[][] unfiltered = new int[2][];

  private final Program program;
  private final long[] gates;

  /** The {@link LogScale} code of the least gate of each list in {@link Program#sumsOfClass}. */
  private final byte[] leastCodes;

  /** All open. */
  public Gates(Program program) {
    this(program, new long[program.sums.length]);
  }

  private Gates(Program program, long[] gates) {
    this.program = program;
    this.gates = gates;
    int[] codes = new int[gates.length];
    Arrays.setAll(codes, slot -> LogScale.floor(gates[slot]));
    leastCodes = new byte[program.sumsOfClass.length];
    for (int list = 0; list < leastCodes.length; list++) {
      int least = LogScale.MAX_CODE;
      for (int slot : program.sumsOfClass[list]) {
        least = Math.min(least, codes[slot]);
      }
      leastCodes[list] = (byte) least;
    }
    Arrays.setAll(unfiltered, unit -> byGate(program.sumsOfClass[listOfAll(unit)]));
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
  public Gates raised(IntToDoubleFunction allowed) {
    long[] next = gates.clone();
    for (int slot = 0; slot < gates.length; slot++) {
      double gate = allowed.applyAsDouble(slot);
      if (gate > 1.19 * gates[slot]) {
        next[slot] = LogScale.value(LogScale.floor((long) Math.min(gate, 0x1p50)));
      }
    }
    return Arrays.equals(next, gates) ? this : new Gates(program, next);
  }

  public long of(int slot) {
    return gates[slot];
  }

  long leastOf(int list) {
    return LogScale.value(leastCodes[list] & 0xff);
  }

  int listOfAll(int unit) {
    return 2 * (program.classes - 1) + unit;
  }

  /** What a record that passed counts as. */
  public long lift(int slot, long weight) {
    long lack = gates[slot] - weight;
    return weight + (lack & ~(lack >> 63));
  }
}
