package org.highwater.aggregation.merge;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import org.highwater.core.bound.CouponCount;
import org.highwater.core.bound.PairSampling;
import org.highwater.wire.codec.ByteSink;
import org.highwater.wire.codec.ByteSource;

/** Exact coupons have 62 bits. They are sorted, and their distances are written as varints. */
final class LongCoupons implements CouponCoding {
  /** Up to this many, an insertion sort is the quickest; the JDK's own limit is similar. */
  private static final int FEW = 32;

  private static final ThreadLocal<LongCoupons> OF_THREAD =
      ThreadLocal.withInitial(LongCoupons::new);

  private int[] bucketEnds = {};

  private LongCoupons() {}

  static LongCoupons ofThread() {
    return OF_THREAD.get();
  }

  @Override
  public int combine(PairSampling sampling, long[] tagged, int from, int to, long[] tallies) {
    sort(tagged, from, to, tallies);
    return CouponCount.oncePerSwitch(sampling, tallies, to - from);
  }

  @Override
  public void write(PairSampling sampling, long[] tallies, int from, int to, ByteSink sink) {
    for (int i = from; i < to; i++) {
      sink.varint(tallies[i] - tallies[Math.max(from, i - 1)]);
    }
  }

  @Override
  public long count(
      PairSampling sampling, List<CouponSets.Written> sets, long low, long high, long seed) {
    LongArrayList coupons =
        new LongArrayList(sets.stream().mapToInt(CouponSets.Written::size).sum());
    for (CouponSets.Written set : sets) {
      ByteSource source = new ByteSource(set.part()).reset(set.part(), set.from(), set.to());
      for (long coupon = set.first(); source.remaining() > 0 && coupon < high; ) {
        coupon += source.varint();
        if (coupon >= low && coupon < high) {
          coupons.add(coupon);
        }
      }
    }
    return combine(sampling, coupons.elements(), 0, coupons.size(), new long[coupons.size()]);
  }

  /**
   * Sorts one key's coupons into the start of {@code coupons}. They are hashes, and so evenly
   * spread: a counting sort by their top bits leaves an insertion sort little to do.
   */
  private void sort(long[] unsorted, int from, int to, long[] coupons) {
    int number = to - from;
    if (number <= FEW) {
      System.arraycopy(unsorted, from, coupons, 0, number);
    } else {
      sortByTopBits(unsorted, from, to, coupons);
    }
    for (int i = 1; i < number; i++) {
      long coupon = coupons[i];
      int at = i;
      for (; at > 0 && coupons[at - 1] > coupon; at--) {
        coupons[at] = coupons[at - 1];
      }
      coupons[at] = coupon;
    }
  }

  private void sortByTopBits(long[] unsorted, int from, int to, long[] coupons) {
    long least = Long.MAX_VALUE;
    long most = 0;
    for (int i = from; i < to; i++) {
      least = Math.min(least, unsorted[i]);
      most = Math.max(most, unsorted[i]);
    }
    long bits = most - least;
    int shift =
        Math.max(0, Long.numberOfLeadingZeros(to - from) - Long.numberOfLeadingZeros(bits) - 1);
    int buckets = (int) (bits >>> shift) + 1;
    bucketEnds = bucketEnds.length <= buckets ? new int[2 * buckets] : bucketEnds;
    int[] ends = bucketEnds;
    Arrays.fill(ends, 0, buckets + 1, 0);
    for (int i = from; i < to; i++) {
      ends[(int) ((unsorted[i] - least) >>> shift) + 1]++;
    }
    int fullest = 0;
    for (int bucket = 0; bucket < buckets; bucket++) {
      fullest = Math.max(fullest, ends[bucket + 1]);
      ends[bucket + 1] += ends[bucket];
    }
    for (int i = from; i < to; i++) {
      coupons[ends[(int) ((unsorted[i] - least) >>> shift)]++] = unsorted[i];
    }
    // Many switches may have the same pair, and a hostile one can send any coupons at all.
    for (int bucket = 0, start = 0; fullest > FEW && bucket < buckets; start = ends[bucket++]) {
      if (ends[bucket] - start > FEW) {
        Arrays.sort(coupons, start, ends[bucket]);
      }
    }
  }
}
