package org.highwater.aggregation.merge;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.highwater.core.bound.CouponCount;
import org.highwater.wire.codec.ByteSink;
import org.highwater.wire.codec.ByteSource;

/**
 * Writes and reads {@linkplain CouponSets sets} of the coupons that have 62 bits, which it sorts to
 * find the different ones. A set has its last coupon, and then the differences between its coupons
 * in rising order, all as varints. Used by one thread.
 */
final class ExactCoupons {
  /** A key with more coupons than this has several sets, so that a range needs only some. */
  private static final int MAX_SET = 1 << 10;

  /** Up to this many, an insertion sort is the quickest; the JDK's own limit is similar. */
  private static final int FEW = 32;

  private final ByteSink set = new ByteSink();
  private long[] unsorted = {};
  private long[] sorted = {};
  private int[] bucketEnds = {};

  /** How many coupons its arrays have room for. */
  int capacity() {
    return sorted.length;
  }

  /** Has the result of the last call at its start. */
  long[] sorted() {
    return sorted;
  }

  /** Writes the sets of one key's coupons. */
  void write(long[] coupons, int size, CouponSets.SetSink sink) {
    int different = sortDifferent(coupons, size);
    for (int from = 0; from < different; from += MAX_SET) {
      int to = Math.min(different, from + MAX_SET);
      set.clear();
      set.varint(sorted[to - 1]).varint(sorted[from]);
      for (int i = from + 1; i < to; i++) {
        set.varint(sorted[i] - sorted[i - 1]);
      }
      sink.add(to - from, set);
    }
  }

  private static long firstOf(CouponSets.Written written) {
    ByteSource source = written.source();
    source.varint();
    return source.varint();
  }

  /**
   * Divides the coupons from 0 to the cut into ranges of a task's size, and returns their bounds. A
   * range has the sets that begin in it, and parts of at most one more from each task that wrote
   * some, however the coupons are spread.
   */
  static long[] rangesOf(List<CouponSets.Written> sets, long size, long cut) {
    if (size <= CouponSets.TASK_COUPONS) {
      return new long[] {0, cut};
    }
    sets.sort(Comparator.comparingLong(ExactCoupons::firstOf));
    LongArrayList bounds = LongArrayList.of(0);
    long inRange = 0;
    for (CouponSets.Written each : sets) {
      if (inRange >= CouponSets.TASK_COUPONS / 2) {
        bounds.add(Math.min(cut, firstOf(each)));
        inRange = 0;
      }
      inRange += each.size();
    }
    bounds.add(cut);
    return bounds.toLongArray();
  }

  /**
   * Sorts the different coupons from {@code low} to just below {@code high}, and returns their
   * number.
   */
  int read(List<CouponSets.Written> sets, long low, long high) {
    int size = 0;
    for (CouponSets.Written written : sets) {
      ByteSource source = written.source();
      if (source.varint() >= low) {
        unsorted = LongArrays.grow(unsorted, size + written.size(), size);
        for (long coupon = 0; source.remaining() > 0 && coupon < high; ) {
          coupon += source.varint();
          unsorted[size] = coupon;
          size += coupon >= low && coupon < high ? 1 : 0;
        }
      }
    }
    return sortDifferent(unsorted, size);
  }

  /** Does the same for short coupons below a cut. */
  int sort(CouponCount coupons, long cut) {
    unsorted = LongArrays.grow(unsorted, coupons.size(), 0);
    int size = 0;
    for (int i = 0; i < coupons.size(); i++) {
      unsorted[size] = coupons.coupon(i);
      size += unsorted[size] < cut ? 1 : 0;
    }
    return sortDifferent(unsorted, size);
  }

  /**
   * Coupons are hashes, and so well spread: a counting sort by their top bits leaves an insertion
   * sort little to do.
   */
  private int sortDifferent(long[] coupons, int size) {
    sorted = LongArrays.grow(sorted, size, 0);
    if (size <= FEW) {
      System.arraycopy(coupons, 0, sorted, 0, size);
    } else {
      sortByTopBits(coupons, size);
    }
    for (int i = 1; i < size; i++) {
      long coupon = sorted[i];
      int at = i;
      for (; at > 0 && sorted[at - 1] > coupon; at--) {
        sorted[at] = sorted[at - 1];
      }
      sorted[at] = coupon;
    }
    int different = Math.min(1, size);
    for (int i = 1; i < size; i++) {
      if (sorted[i] != sorted[different - 1]) {
        sorted[different++] = sorted[i];
      }
    }
    return different;
  }

  private void sortByTopBits(long[] coupons, int size) {
    long least = Long.MAX_VALUE;
    long most = 0;
    for (int i = 0; i < size; i++) {
      least = Math.min(least, coupons[i]);
      most = Math.max(most, coupons[i]);
    }
    long bits = most - least;
    int shift = Math.max(0, Long.numberOfLeadingZeros(size) - Long.numberOfLeadingZeros(bits) - 1);
    int buckets = (int) (bits >>> shift) + 1;
    bucketEnds = bucketEnds.length <= buckets ? new int[2 * buckets] : bucketEnds;
    int[] ends = bucketEnds;
    Arrays.fill(ends, 0, buckets + 1, 0);
    for (int i = 0; i < size; i++) {
      ends[(int) ((coupons[i] - least) >>> shift) + 1]++;
    }
    int fullest = 0;
    for (int bucket = 0; bucket < buckets; bucket++) {
      fullest = Math.max(fullest, ends[bucket + 1]);
      ends[bucket + 1] += ends[bucket];
    }
    for (int i = 0; i < size; i++) {
      sorted[ends[(int) ((coupons[i] - least) >>> shift)]++] = coupons[i];
    }
    // Many switches may have the same pair, and a hostile one can send any coupons at all.
    for (int bucket = 0, start = 0; fullest > FEW && bucket < buckets; start = ends[bucket++]) {
      if (ends[bucket] - start > FEW) {
        Arrays.sort(sorted, start, ends[bucket]);
      }
    }
  }
}
