package org.highwater.agent.plan;

import static org.highwater.agent.lanes.Lanes.BELOW_CUT;

import java.util.Arrays;
import org.highwater.agent.lanes.ItemList;
import org.highwater.agent.lanes.Lanes;

/**
 * Finds the measurements that may sample each record, with no branch on a record. Sums and distinct
 * counts each have one. Immutable.
 *
 * <p>A record's <em>levels</em> are one int of equal fields, each with its top bit clear: a field
 * for each unit of a sum, or for each shape of pair. A measurement reads one field, and has a cut.
 * Levels are coarse, so a few more candidates reach a cut than are sampled, and callers decide
 * those exactly.
 */
public final class Sieve {
  /** The list of candidates is given room for so many more at a time. */
  private static final int CANDIDATES_AT_ONCE = 4_096;

  private static final int SHIFT = Integer.SIZE - 1;
  private static final int ROW = 0xff;

  private final int[] starts;

  /** Each class's, as {@link Lanes#expand} takes them. */
  private final int[] tests;

  /** Those of the measurements without a filter, by field and then from the lowest cut up. */
  private final int[] unfiltered;

  /** The top bit of each field, which a subtraction clears if that field borrows. */
  private final int guards;

  /** By class: in each field, the lowest cut. */
  private final int[] leastCuts;

  private final int longestList;

  /**
   * @param testOfSlot each from {@link #test}
   */
  public Sieve(SlotLists lists, int fieldBits, int[] testOfSlot) {
    starts = lists.starts();
    int classes = starts.length - 2;
    tests = new int[lists.slots().length + Lanes.PADDING];
    for (int place = 0; place < lists.slots().length; place++) {
      tests[place] = testOfSlot[lists.slots()[place]];
    }
    guards = leastCuts(0, 0, fieldBits);
    leastCuts = new int[classes + 1];
    int longest = 0;
    for (int at = 0; at < classes; at++) {
      leastCuts[at] = leastCuts(starts[at], starts[at + 1], fieldBits);
      longest = Math.max(longest, starts[at + 1] - starts[at]);
    }
    leastCuts[classes] = leastCuts(starts[classes], starts[classes + 1], fieldBits);
    longestList = longest;
    unfiltered =
        Arrays.stream(tests, starts[classes], starts[classes + 1])
            .map(test -> Integer.rotateRight(test, Byte.SIZE))
            .sorted()
            .map(test -> Integer.rotateLeft(test, Byte.SIZE))
            .toArray();
  }

  /**
   * @param slot below 16,384. A switch has counters for fewer
   * @param shift to the left, which brings the slot's field to the top
   * @param cut the lowest level that the slot may sample, as it is in the top field
   */
  public static int test(int slot, int shift, int cut) {
    return cut | slot << 8 | shift;
  }

  /** The top bit of each field. */
  public int guards() {
    return guards;
  }

  /** In each field, the lowest cut of a class. The last class is that of all records. */
  public int leastCutsOf(int someClass) {
    return leastCuts[someClass];
  }

  /** A field that none of the tests reads has its top bit set, which no level reaches. */
  private int leastCuts(int from, int to, int fieldBits) {
    int all = 0;
    for (int shift = 0; shift < Integer.SIZE; shift += fieldBits) {
      long least = 1L << 31;
      for (int place = from; place < to; place++) {
        least = (tests[place] & SHIFT) == shift ? Math.min(least, tests[place]) : least;
      }
      all |= ((int) least & ~BELOW_CUT) >>> shift;
    }
    return all;
  }

  /**
   * Appends the candidates of the measurements without a filter, as {@code slot << 8 | row}. The
   * list of rows is narrowed whenever most of it has fallen short of a cut.
   *
   * @param rows working space
   */
  public void siftAll(int[] levels, int from, int to, ItemList rows, ItemList candidates) {
    int[] left = rows.cleared(to);
    int end = 0;
    for (int i = 0; i < unfiltered.length; i++) {
      int test = unfiltered[i];
      int cut = test & ~BELOW_CUT;
      if (i == 0 || (test & SHIFT) != (unfiltered[i - 1] & SHIFT)) {
        listRows(levels, test & SHIFT, from, to, left);
        end = Lanes.keep(left, from, to, cut, -1, 0, left, 0);
      }
      int slot = test & BELOW_CUT & ~ROW;
      int before = candidates.size;
      candidates.size = Lanes.keep(left, 0, end, cut, ROW, slot, candidates.withRoom(end), before);
      if (end > Lanes.width() + 2 * (candidates.size - before)) {
        end = Lanes.keep(left, 0, end, cut, -1, 0, left, 0);
      }
    }
  }

  private static void listRows(int[] levels, int shift, int from, int to, int[] rows) {
    for (int row = from; row < to; row++) {
      rows[row] = (levels[row] << shift & ~ROW) | row;
    }
  }

  /**
   * Appends the candidates of the hits' classes. One subtraction rules out most hits for all of a
   * class's measurements.
   *
   * @param hits {@code class << 8 | row}
   * @param likely working space
   */
  public void siftHits(int[] levels, int[] hits, int count, ItemList likely, ItemList candidates) {
    if (longestList == 0) {
      return;
    }
    int[] left = likely.cleared(count);
    subtractCuts(levels, leastCuts, hits, count, left);
    markHopeless(guards, hits, count, left);
    int end = Lanes.keepNonNegative(left, 0, count, left);
    int step = Math.ceilDiv(CANDIDATES_AT_ONCE, longestList);
    for (int from = 0; from < end; from += step) {
      int[] out = candidates.withRoom(step * longestList);
      candidates.size =
          Lanes.expand(
              left, from, Math.min(end, from + step), starts, tests, levels, out, candidates.size);
    }
  }

  /** There is a level for each of a batch's rows. Masking by the length spares a range check. */
  private static void subtractCuts(int[] levels, int[] cuts, int[] hits, int count, int[] margins) {
    for (int i = 0; i < count; i++) {
      margins[i] = levels[hits[i] & (levels.length - 1)] - cuts[hits[i] >>> 8];
    }
  }

  /** Replaces each margin with its hit, or with -1 if every field has borrowed. */
  private static void markHopeless(int guards, int[] hits, int count, int[] margins) {
    for (int i = 0; i < count; i++) {
      int reached = (margins[i] + guards) & guards;
      margins[i] = hits[i] | ((reached >>> 1) - 1) >> 31;
    }
  }
}
