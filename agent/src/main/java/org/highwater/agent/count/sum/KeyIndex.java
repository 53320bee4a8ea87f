package org.highwater.agent.count.sum;

import java.util.Arrays;

/**
 * Finds a {@link SumTable}'s entries by their keys' hashes. Cells come in groups of eight, whose
 * one-byte marks are compared at once, as in Abseil's Swiss tables. Most updates are of keys that
 * have no entry, and one word says so without a branch or a look at any entry.
 */
final class KeyIndex {
  /** Cells for each entry, as long as the index is no larger than a part of the cache. */
  private static final int SPARSENESS = 3;

  private static final int FIRST_GROUPS = 1 << 8;
  private static final int MOST_GROUPS = 1 << 14;
  private static final long ONES = 0x0101_0101_0101_0101L;
  private static final long HIGHS = ONES << 7;

  /** A group fills from its lowest byte up, and then spills into the next. A mark is never 0. */
  private long[] marks = new long[FIRST_GROUPS];

  private char[] entries = new char[Long.BYTES * FIRST_GROUPS];

  /** Whether it had to grow for so many entries, and so has forgotten all. */
  boolean grows(int needed) {
    if (needed * SPARSENESS <= entries.length || marks.length == MOST_GROUPS) {
      return false;
    }
    marks = new long[2 * marks.length];
    entries = new char[2 * entries.length];
    return true;
  }

  void clear() {
    Arrays.fill(marks, 0);
  }

  int home(long hash) {
    return (int) (hash >>> 32) & marks.length - 1;
  }

  /** Where else a key of this group may be; negative if nowhere. */
  int after(int group) {
    return marks[group] < 0 ? group + 1 & marks.length - 1 : -1;
  }

  /** A bit for each of the group's cells that may hold the key. */
  long matches(int group, long hash) {
    long differences = marks[group] ^ mark(hash) * ONES;
    return differences - ONES & ~differences & HIGHS;
  }

  /** The first of those. */
  static int cell(int group, long matches) {
    return Long.BYTES * group + (Long.numberOfTrailingZeros(matches) >>> 3);
  }

  int entry(int cell) {
    return entries[cell];
  }

  void add(long hash, int entry) {
    int group = home(hash);
    while (marks[group] < 0) {
      group = after(group);
    }
    int used = Long.bitCount(marks[group] & HIGHS);
    marks[group] |= mark(hash) << Byte.SIZE * used;
    entries[Long.BYTES * group + used] = (char) entry;
  }

  /** Uses a cell for something else. Nothing can be found until the index is filled again. */
  void overwrite(int cell, int value) {
    entries[cell] = (char) value;
  }

  private static long mark(long hash) {
    return hash >>> 46 & 0x7f | 0x80;
  }
}
