package org.highwater.agent.count.sum;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.highwater.agent.count.table.SumTable;
import org.highwater.core.plan.RangeRounding;
import org.highwater.wire.codec.RadixSort;

/**
 * Rounds the counts of a range of prefixes so that the sum of <em>every</em> prefix, of any length,
 * goes to a neighbouring multiple of the step, without bias. It is systematic sampling (Madow,
 * 1949) in the order of addresses, where each prefix is one run: each count's remainder is carried
 * on to the next, from a random start. Independent roundings would give a prefix the error of all
 * its addresses together. docs/accuracy.md has the proof.
 */
final class OrderedRounding {
  private static final int LAST_V6_DIGIT = 3;

  /** A step of so many halvings has next to no variance. */
  private static final int MAX_HALVINGS = 8;

  /** One entry in so many tells what a step would free. */
  private static final int ESTIMATE_STRIDE = 16;

  private OrderedRounding() {}

  /**
   * Halves each step for as long as that frees nearly as many entries, at a quarter of the
   * variance.
   *
   * @param steps by slot, or 0; changed in place
   */
  static void refine(Iterable<SumTable> tables, long[] steps) {
    if (Arrays.stream(steps).allMatch(step -> step == 0)) {
      return;
    }
    double[][] freed = new double[steps.length][];
    Arrays.setAll(freed, slot -> steps[slot] == 0 ? null : new double[MAX_HALVINGS + 1]);
    for (SumTable table : tables) {
      for (int entry = 0; entry < table.size(); entry += ESTIMATE_STRIDE) {
        int slot = table.slot(entry);
        double kept = table.count(entry) / (double) steps[slot];
        for (int halvings = 0; kept < 1 && halvings <= MAX_HALVINGS; halvings++, kept *= 2) {
          freed[slot][halvings] += 1 - kept;
        }
      }
    }
    for (int slot = 0; slot < steps.length; slot++) {
      for (int next = 1;
          steps[slot] > 0
              && next <= MAX_HALVINGS
              && freed[slot][next] > RangeRounding.KEPT_BY_FINER_STEP * freed[slot][next - 1];
          next++) {
        steps[slot] = Math.ceilDiv(steps[slot], 2);
      }
    }
  }

  /**
   * A count may become 0, and its entry then stays until {@link SumTable#dropZeros}.
   *
   * @param steps by slot; 0 for a slot that is left alone
   * @param onlyLight whether counts of a whole step or more are left alone too
   */
  static void apply(SumTable table, long[] steps, boolean onlyLight, SplittableRandom random) {
    if (Arrays.stream(steps).allMatch(step -> step == 0)) {
      return;
    }
    long[][] orders = new long[steps.length][];
    Arrays.setAll(orders, slot -> steps[slot] == 0 ? null : new long[table.entriesOf(slot)]);
    RadixSort sorter = new RadixSort();
    int[] sizes = new int[steps.length];
    for (int entry = 0; entry < table.size(); entry++) {
      int slot = table.slot(entry);
      if (steps[slot] > (onlyLight ? table.count(entry) : 0)) {
        orders[slot][sizes[slot]++] = entry;
      }
    }
    for (int slot = 0; slot < steps.length; slot++) {
      if (sizes[slot] > 0) {
        sort(table, orders[slot], 0, sizes[slot], 0, sorter);
        round(table, orders[slot], sizes[slot], steps[slot], random.nextLong(steps[slot]));
      }
    }
  }

  private static void round(SumTable table, long[] order, int size, long step, long start) {
    long carried = start;
    for (int i = 0; i < size; i++) {
      int entry = (char) order[i];
      long sum = carried + table.count(entry);
      carried = sum % step;
      table.setValue(entry, sum - carried);
    }
  }

  /** Sorts entries whose addresses agree before this digit. */
  private static void sort(
      SumTable table, long[] order, int from, int to, int digit, RadixSort sorter) {
    for (int i = from; i < to; i++) {
      int entry = (char) order[i];
      order[i] = digitOf(table, entry, digit) << Character.SIZE | entry;
    }
    sorter.sort(order, from, to, Character.SIZE, Character.SIZE + Integer.SIZE);
    if (table.isV4() || digit == LAST_V6_DIGIT) {
      return;
    }
    for (int first = from, end = from + 1; first < to; first = end++) {
      while (end < to && (order[first] ^ order[end]) >>> Character.SIZE == 0) {
        end++;
      }
      if (end - first > 1) {
        sort(table, order, first, end, digit + 1, sorter);
      }
    }
  }

  /** 32 bits of the address. The key has the source or the destination, and the other is 0. */
  private static long digitOf(SumTable table, int entry, int digit) {
    if (table.isV4()) {
      long addresses = table.word(entry, 1);
      return Integer.toUnsignedLong((int) (addresses | addresses >>> Integer.SIZE));
    }
    long word = table.word(entry, 1 + digit / 2) | table.word(entry, 3 + digit / 2);
    return digit % 2 == 0 ? word >>> Integer.SIZE : Integer.toUnsignedLong((int) word);
  }
}
