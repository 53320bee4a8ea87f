package org.highwater.coordinator.merge;

import org.highwater.core.flow.Hashing;

/**
 * The union of a distinct count's reports, each as a hash of its key and its coupon. It is a plain
 * open-addressed set, written out so that {@link #touch} can overlap its cache misses.
 */
final class PairSet {
  private static final long ODD = 0x9e3779b97f4a7c15L;

  private long[] cells;
  private int size;

  PairSet(int expected) {
    cells = new long[Math.max(64, expected / 5 * 9)];
  }

  long touch(long pair) {
    return cells[Hashing.index(pair * ODD, cells.length)];
  }

  /** Whether the pair is new. 0 never is, which the bound counts as a collision. */
  boolean add(long pair) {
    if (!place(cells, pair)) {
      return false;
    }
    if (++size > cells.length / 4 * 3) {
      long[] larger = new long[2 * cells.length];
      for (long kept : cells) {
        place(larger, kept);
      }
      cells = larger;
    }
    return true;
  }

  private static boolean place(long[] cells, long pair) {
    for (int at = Hashing.index(pair * ODD, cells.length); cells[at] != pair; ) {
      if (cells[at] == 0) {
        cells[at] = pair;
        return true;
      }
      at = at + 1 == cells.length ? 0 : at + 1;
    }
    return false;
  }

  int size() {
    return size;
  }
}
