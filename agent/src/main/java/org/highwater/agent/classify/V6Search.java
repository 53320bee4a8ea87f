package org.highwater.agent.classify;

import java.util.Arrays;

/**
 * Searches a sorted list for the upper halves of many IPv6 addresses at once. A table over the
 * stretch that the list covers narrows each search down, and then all go in step without a branch.
 * It looks at 62 bits, so that no difference overflows.
 */
final class V6Search {

  /** The table then takes at most 16 kB. */
  private static final int BUCKET_BITS = 12;

  /** Padded with one that is above all addresses. */
  private final long[] keys;

  private final long base;
  private final long range;
  private final int shift;

  /** The last key that is not above the bucket's start. */
  private final int[] firstOfBucket;

  /** The most keys that one bucket's addresses can lead to. */
  private final int span;

  /**
   * @param sorted signed, with their top bits flipped; the first is the lowest that there can be
   */
  V6Search(long[] sorted) {
    int last = sorted.length - 1;
    long[] own = Arrays.stream(sorted).map(high -> keyOf(high ^ Long.MIN_VALUE)).toArray();
    base = own[Math.min(1, last)] - 1;
    range = own[last] - base;
    shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(range) - BUCKET_BITS);
    firstOfBucket = new int[(int) (range >>> shift) + 1];
    int widest = 1;
    for (int bucket = 0, at = 0; bucket < firstOfBucket.length; bucket++) {
      firstOfBucket[bucket] = at;
      while (at < last && own[at + 1] <= base + ((bucket + 1L) << shift)) {
        at++;
      }
      widest = Math.max(widest, at - firstOfBucket[bucket] + 1);
    }
    span = widest;
    keys = Arrays.copyOf(own, own.length + span);
    Arrays.fill(keys, own.length, keys.length, 1L << 62);
  }

  private static long keyOf(long high) {
    return high >>> 2;
  }

  /** For each listed row, finds the last place that is not above it as far as 62 bits tell. */
  void find(long[] highs, int[] listed, int count, int[] places) {
    for (int i = 0; i < count; i++) {
      long offset = keyOf(highs[listed[i]]) - base;
      offset &= ~(offset >> 63);
      long beyond = range - offset;
      places[listed[i]] = firstOfBucket[(int) ((offset + (beyond & beyond >> 63)) >>> shift)];
    }
    for (int left = span; left > 1; left -= left / 2) {
      int half = left / 2;
      for (int i = 0; i < count; i++) {
        int row = listed[i];
        int at = places[row];
        places[row] = at + (half & ~(int) ((keyOf(highs[row]) - keys[at + half]) >> 63));
      }
    }
  }
}
