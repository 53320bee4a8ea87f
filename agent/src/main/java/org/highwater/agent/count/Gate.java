package org.highwater.agent.count;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import org.highwater.agent.plan.Program;
import org.highwater.core.flow.RecordBatch;
import org.highwater.wire.codec.LogScale;

/**
 * Picks, for each sum measurement, the records that it counts. A record of weight {@code w} passes
 * a gate {@code g} with probability {@code w / g}, and then counts as {@code g}, which is unbiased.
 * One draw for a record serves all measurements, as each has a bound of its own.
 *
 * <p>Whether a record passes is as good as random to the branch predictor, so every step here
 * appends to a list and then moves its end by 0 or 1.
 */
final class Gate {
  /** An item is {@code slot << SLOT_SHIFT | row << 1 | unit}, where the unit of packets is 1. */
  static final int SLOT_SHIFT = 9;

  private static final int WEIGHT_BITS = (1 << SLOT_SHIFT) - 1;
  private static final int ROWS = RecordBatch.CAPACITY;

  /** A gate that nothing reaches. */
  private static final long CLOSED = LogScale.value(LogScale.MAX_CODE);

  /** Receives the items that passed. */
  interface Sink {
    void passed(int[] items, int count);
  }

  private final SplittableRandom random;
  private final Sink sink;

  /** By {@code row << 1 | unit}: the record's weight, and the least gate that stops it. */
  private final long[] weights = new long[2 * ROWS];

  private final long[] reach = new long[2 * ROWS];

  /** Items whose slot is still a place in the program's lists. */
  private final int[] candidates = new int[4 * ROWS];

  private final int[] passed = new int[8 * ROWS];
  private int candidateCount;
  private int passedCount;

  private Program program;
  private long[] gates;

  /** The {@link LogScale} code of the least gate of each list in {@link Program#sumsOfClass}. */
  private byte[] leastCodes;

  /** By unit: the slots without a filter, from the lowest gate up. */
  private final int[][] unfiltered = new int[2][];

  Gate(SplittableRandom random, Sink sink) {
    this.random = random;
    this.sink = sink;
  }

  void open(Program next) {
    program = next;
    gates = new long[next.sums.length];
    leastCodes = new byte[next.sumsOfClass.length];
    Arrays.setAll(unfiltered, unit -> next.sumsOfClass[2 * (next.classes - 1) + unit].clone());
    raise(slot -> 0);
  }

  /** Gates only ever rise, in steps that a summary can state exactly. */
  void raise(IntToDoubleFunction allowed) {
    for (int slot = 0; slot < gates.length; slot++) {
      double gate = allowed.applyAsDouble(slot);
      if (gate > 1.19 * gates[slot]) {
        gates[slot] = LogScale.value(LogScale.floor((long) Math.min(gate, 0x1p50)));
      }
    }
    for (int list = 0; list < leastCodes.length; list++) {
      long least = CLOSED;
      for (int slot : program.sumsOfClass[list]) {
        least = Math.min(least, gates[slot]);
      }
      leastCodes[list] = (byte) LogScale.floor(least);
    }
    for (int[] slots : unfiltered) {
      sortByGate(slots);
    }
  }

  /** By insertion, as the order seldom changes. */
  private void sortByGate(int[] slots) {
    for (int sorted = 1; sorted < slots.length; sorted++) {
      int slot = slots[sorted];
      int at = sorted;
      for (; at > 0 && gates[slots[at - 1]] > gates[slot]; at--) {
        slots[at] = slots[at - 1];
      }
      slots[at] = slot;
    }
  }

  long of(int slot) {
    return gates[slot];
  }

  /** What an item that passed counts as. */
  long weightOf(int item) {
    long weight = weights[item & WEIGHT_BITS];
    long lack = gates[item >>> SLOT_SHIFT] - weight;
    return weight + (lack & ~(lack >> 63));
  }

  static int rowOf(int item) {
    return (item & WEIGHT_BITS) >>> 1;
  }

  /** Draws each record's luck. */
  void begin(RecordBatch batch, int from, int to) {
    for (int row = from; row < to; row++) {
      double stretch = 0x1p53 / ((random.nextLong() >>> 11) + 1);
      weights[2 * row] = batch.bytes[row];
      weights[2 * row + 1] = batch.packets[row];
      reach[2 * row] = Math.min((long) (batch.bytes[row] * stretch), CLOSED / 2) + 1;
      reach[2 * row + 1] = Math.min((long) (batch.packets[row] * stretch), CLOSED / 2) + 1;
    }
  }

  /** Offers records to the measurements without a filter: to each, those that passed the last. */
  void offerAll(int from, int to) {
    for (int unit = 0; unit < 2; unit++) {
      long least = least(leastCodes.length - 2 + unit);
      int count = 0;
      for (int at = 2 * from + unit; at < 2 * to; at += 2) {
        candidates[count] = at;
        count += below(least, reach[at]);
      }
      for (int i = 0; i < unfiltered[unit].length && count > 0; i++) {
        count = narrow(unfiltered[unit][i], count);
      }
    }
  }

  private int narrow(int slot, int count) {
    makeRoom(count);
    long gate = gates[slot];
    int start = passedCount;
    int left = 0;
    for (int i = 0; i < count; i++) {
      int at = candidates[i];
      passed[start + left] = slot << SLOT_SHIFT | at;
      candidates[left] = at;
      left += below(gate, reach[at]);
    }
    passedCount = start + left;
    return left;
  }

  private long least(int list) {
    return LogScale.value(leastCodes[list] & 0xff);
  }

  /** Offers records to the measurements of their classes. */
  void offer(int[] hits, int count) {
    if (candidateCount + 2 * count >= candidates.length) {
      walkCandidates();
    }
    int[] starts = program.sumLists.starts();
    int end = candidateCount;
    for (int i = 0; i < count; i++) {
      int list = 2 * (hits[i] >>> 8);
      int at = 2 * (hits[i] & 0xff);
      candidates[end] = starts[list] << SLOT_SHIFT | at;
      end += below(least(list), reach[at]);
      candidates[end] = starts[list + 1] << SLOT_SHIFT | at + 1;
      end += below(least(list + 1), reach[at + 1]);
    }
    candidateCount = end;
  }

  private void walkCandidates() {
    int[] entries = program.sumLists.entries();
    while (candidateCount > 0) {
      makeRoom(candidateCount);
      int end = passedCount;
      int left = 0;
      for (int i = 0; i < candidateCount; i++) {
        int candidate = candidates[i];
        int entry = entries[candidate >>> SLOT_SHIFT];
        int at = candidate & WEIGHT_BITS;
        passed[end] = entry >>> 1 << SLOT_SHIFT | at;
        end += below(gates[entry >>> 1], reach[at]);
        candidates[left] = candidate + (1 << SLOT_SHIFT);
        left += entry & 1;
      }
      passedCount = end;
      candidateCount = left;
    }
  }

  private void makeRoom(int count) {
    if (passedCount + count >= passed.length) {
      drain();
    }
  }

  /** Ends the batch. */
  void finish() {
    walkCandidates();
    drain();
  }

  private void drain() {
    sink.passed(passed, passedCount);
    passedCount = 0;
  }

  private static int below(long a, long b) {
    return (int) (a - b >>> 63);
  }
}
