package org.highwater.wire.frame;

import org.highwater.core.bound.PairSampling;
import org.highwater.wire.codec.BadFrameException;
import org.highwater.wire.codec.BitSink;
import org.highwater.wire.codec.BitSource;

/**
 * The layout in which a switch sends sampled pairs. Distinct counts share few keys and few pair
 * shapes, so one record is often sampled by several, with the same coupon. A pack holds the pairs
 * of all measurements in one sorted list, and has each key and each coupon once:
 *
 * <pre>
 * varint  measurements; for each, varint its id less the last one's, varint level × 2, plus 1 if exact
 * varint  keys     varint  reports     varint  length of the symbols
 * symbols, Huffman coded as a raw DEFLATE stream:
 *         for each key, how many leading bits it shares with the one before, or NEW_KIND
 *         for each report, its measurement's place modulo PLACES, × 3, plus what comes next
 * bits    for each key, its kind if new, and its bits after the first that differs;
 *         for each of its coupons, falling, what is left of each report's place, and then the coupon,
 *         as a value below the last coupon and below each of those measurements' cuts
 * </pre>
 *
 * A key's <em>kind</em> is a byte: its length, whether it is IPv6, and whether its coupons are
 * exact. So a pack can be read without the plan. {@link PairPacker} writes it, and {@link
 * PairUnpacker} turns it into the {@link Block}s that coordinators read.
 */
final class PairPack {
  static final int MAX_REPORTS = 4_096;

  static final int V6 = 0x80;
  static final int EXACT = 0x40;
  static final int LENGTH = 0x3f;

  /** Stands for this many shared bits or more, and implies nothing of the next. */
  static final int MAX_SHARED = 254;

  static final int NEW_KIND = 255;

  static final int PLACES = 85;
  static final int SAME_COUPON = 0;
  static final int NEW_COUPON = 1;
  static final int NEW_KEY = 2;
  static final int WHAT_NEXT = 3;

  private PairPack() {}

  /** Its hash at the precision of the limit, and then as many more bits as the coupon keeps. */
  static void writeCoupon(BitSink bits, PairSampling sampling, long coupon, long limit) {
    int finer = sampling.exponent(limit - 1) - sampling.exponent(coupon);
    bits.below(sampling.significand(coupon) >>> finer, sampling.significand(limit - 1) + 1);
    bits.bits(sampling.significand(coupon), finer);
  }

  static long readCoupon(BitSource bits, PairSampling sampling, long limit) {
    if (limit <= 0 || limit > sampling.cut(0)) {
      throw new BadFrameException("no coupon is below " + limit);
    }
    int exponent = sampling.exponent(limit - 1);
    long significand = bits.below(sampling.significand(limit - 1) + 1);
    while (exponent > 0 && significand >>> sampling.mantissaBits() == 0) {
      int missing = Long.numberOfLeadingZeros(significand) - (63 - sampling.mantissaBits());
      int count = Math.min(exponent, missing);
      significand = significand << count | bits.bits(count);
      exponent -= count;
    }
    return sampling.coupon(exponent, significand);
  }

  /** How many values a place divided by {@link #PLACES} can have. */
  static int rounds(int measurements) {
    return (measurements + PLACES - 1) / PLACES;
  }
}
