package org.highwater.aggregation.merge;

import java.util.List;
import org.highwater.core.bound.PairSampling;
import org.highwater.wire.codec.ByteSink;

/**
 * Combines, writes and counts one key's coupons, in the way that suits their length. Used by one
 * thread.
 */
interface CouponCoding {
  /**
   * Sorts some {@linkplain CouponCount#tagged tagged} coupons, and leaves one {@linkplain
   * CouponCount#tally tally} for each different one. All that a switch sent must be among them, or
   * none.
   *
   * @return how many tallies there are, at the start of {@code tallies}
   */
  int combine(PairSampling sampling, long[] tagged, int from, int to, long[] tallies);

  /** Writes some of those tallies, each as its distance from the one before. The first's is 0. */
  void write(PairSampling sampling, long[] tallies, int from, int to, ByteSink sink);

  /**
   * What the sets' coupons from {@code low} to just below {@code high} add to their key's
   * observation.
   */
  long count(PairSampling sampling, List<CouponSets.Written> sets, long low, long high, long seed);

  /** This thread's. */
  static CouponCoding of(PairSampling sampling) {
    return sampling == PairSampling.EXACT ? LongCoupons.ofThread() : ShortCoupons.ofThread();
  }
}
