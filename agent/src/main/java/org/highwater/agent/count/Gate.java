package org.highwater.agent.count;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import org.highwater.agent.plan.Program;
import org.highwater.agent.plan.SumSlot;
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
  private static final long CLOSED = 1L << 62;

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

  /** The least gate of each list in {@link Program#sumsOfFilter}. */
  private long[] leastGates;

  Gate(SplittableRandom random, Sink sink) {
    this.random = random;
    this.sink = sink;
  }

  void open(Program next) {
    program = next;
    gates = new long[next.sums.length];
    leastGates = new long[next.sumsOfFilter.length];
    raise(slot -> 0);
  }

  /** Gates only ever rise, in steps that a summary can state exactly. */
  void raise(IntToDoubleFunction allowed) {
    Arrays.fill(leastGates, CLOSED);
    for (int slot = 0; slot < gates.length; slot++) {
      double gate = allowed.applyAsDouble(slot);
      if (gate > 1.19 * gates[slot]) {
        gates[slot] = LogScale.value(LogScale.floor((long) Math.min(gate, 0x1p50)));
      }
      SumSlot sum = program.sums[slot];
      int list = 2 * sum.filter() + (sum.countsBytes() ? 0 : 1);
      leastGates[list] = Math.min(leastGates[list], gates[slot]);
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

  /** Draws each record's luck, and offers it to the measurements that have no filter. */
  void begin(RecordBatch batch, int from, int to) {
    for (int row = from; row < to; row++) {
      double stretch = 0x1p53 / ((random.nextLong() >>> 11) + 1);
      weights[2 * row] = batch.bytes[row];
      weights[2 * row + 1] = batch.packets[row];
      reach[2 * row] = Math.min((long) (batch.bytes[row] * stretch), CLOSED / 2) + 1;
      reach[2 * row + 1] = Math.min((long) (batch.packets[row] * stretch), CLOSED / 2) + 1;
    }
    for (int unit = 0; unit < 2; unit++) {
      int list = 2 * program.unfiltered + unit;
      int count = 0;
      for (int at = 2 * from + unit; at < 2 * to; at += 2) {
        candidates[count] = at;
        count += below(leastGates[list], reach[at]);
      }
      for (int slot : program.sumsOfFilter[list]) {
        passAll(slot, count);
      }
    }
  }

  private void passAll(int slot, int count) {
    makeRoom(count);
    long gate = gates[slot];
    int end = passedCount;
    for (int i = 0; i < count; i++) {
      passed[end] = slot << SLOT_SHIFT | candidates[i];
      end += below(gate, reach[candidates[i]]);
    }
    passedCount = end;
  }

  /** Offers records to the measurements of the filters that they matched. */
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
      end += below(leastGates[list], reach[at]);
      candidates[end] = starts[list + 1] << SLOT_SHIFT | at + 1;
      end += below(leastGates[list + 1], reach[at + 1]);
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
