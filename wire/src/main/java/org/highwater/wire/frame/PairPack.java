package org.highwater.wire.frame;

import org.highwater.core.bound.PairSampling;
import org.highwater.wire.codec.BadFrameException;
import org.highwater.wire.codec.BitSink;
import org.highwater.wire.codec.BitSource;

/**
 * The layout in which a switch sends sampled pairs: those of all measurements in one list, sorted
 * by key. It can be read without the plan. {@link PairPacker} writes it, and {@link PairUnpacker}
 * reads it.
 *
 * <p>Each key is written once, as its difference from the key before. One record is often sampled
 * by several measurements with the same key and coupon, so a key's coupons are put into
 * <em>groups</em> by the measurements that they belong to, and each coupon is written once too.
 * What can be predicted goes into the {@link SymbolStream}s, which are entropy coded. What is
 * random goes into plain bits.
 *
 * <pre>
 * varint  the floor level of its {@link Band}, or 0
 * varint  measurements; for each, varint its id less the last one's, varint level × 2, plus 1 if exact
 * varint  reports       5 varints: the symbols in each stream
 * byte    1 if the symbols are arithmetic coded, 0 if Huffman coded;  varint length;  the symbols
 * bits    the places in that list of the up to 31 commonest measurements, which are named by rank;
 *         for each key, its own bits, and for each of its groups: the places of any measurements
 *         without a rank, the low bits of its size, and its coupons
 * zeros   as many as it takes for the pack to have a bit for each report
 * </pre>
 *
 * A key has a <em>kind</em>, which is a byte: its length, whether it is IPv6, and whether its
 * coupons are exact. Its symbol says how it is written:
 *
 * <ul>
 *   <li>{@link #WHOLE_KEY}: the kind and the key are in the bits.
 *   <li>For a key of up to 4 bytes, the length in bits of the gap from the last key. The gap
 *       follows without its leading 1, as in Elias's gamma code.
 *   <li>For a longer key, {@link #NONE_SHARED} plus the leading bits that it shares with the last
 *       key. The next bit differs, and the rest of that byte follows. Of the later bytes, only
 *       those follow that differ from the last key's, as a mask for every 8 says.
 * </ul>
 */
final class PairPack {
  static final int MAX_REPORTS = 4_096;

  /** Of its pairs' {@link #plainBytes}. It keeps a pack of long keys within one message. */
  static final int MAX_PLAIN_BYTES = 38_000;

  static final int V6 = 0x80;
  static final int EXACT = 0x40;
  static final int LENGTH = 0x3f;

  static final int WHOLE_KEY = 0;
  static final int MAX_SHORT_KEY_BYTES = 4;
  static final int NONE_SHARED = Byte.SIZE * MAX_SHORT_KEY_BYTES + 1;

  /** Stands for this many shared bits or more, and implies nothing of the next. */
  static final int MAX_SHARED = 255 - NONE_SHARED;

  /** A measurement's symbol is its rank, and then these bits, which say what comes next. */
  static final int FLAG_BITS = 3;

  /** The group has another measurement. The other two flags are then clear. */
  static final int MORE_MEASUREMENTS = 4;

  /** The group has more than one coupon. */
  static final int MANY_COUPONS = 2;

  /** The key has another group. */
  static final int MORE_GROUPS = 1;

  /** The rank of a measurement that is named by its place. */
  static final int UNRANKED = 255 >>> FLAG_BITS;

  private static final int COMPACT_BYTES = PairSampling.COMPACT.couponBytes(0);

  private PairPack() {}

  /** What a pair takes before it is packed: its key's kind, its key and its coupon. */
  static int plainBytes(int kind) {
    return 1 + (kind & LENGTH) + couponBytes(kind);
  }

  static int couponBytes(int kind) {
    return (kind & EXACT) != 0 ? Long.BYTES : COMPACT_BYTES;
  }

  /**
   * Writes the highest of so many coupons that lie at random between the floor and the limit. That
   * is its hash at the precision of the limit, and then as many more bits as the coupon keeps. The
   * hash's distance from the limit is in a Golomb code (Golomb 1966), which saves about log₂(k!)
   * bits on k coupons.
   */
  static void writeCoupon(
      BitSink bits, PairSampling sampling, long coupon, long floor, long limit, int left) {
    int finer = sampling.exponent(limit - 1) - sampling.exponent(coupon);
    long least = atPrecision(sampling, floor, sampling.exponent(limit - 1));
    long value = (sampling.significand(coupon) >>> finer) - least;
    long end = sampling.significand(limit - 1) + 1 - least;
    long start = medianOfHighest(end, left);
    for (; value < start; start = medianOfHighest(end, left)) {
      bits.bits(1, 1);
      end = start;
    }
    bits.bits(0, start > 0 ? 1 : 0);
    bits.below(value - start, end - start);
    bits.bits(sampling.significand(coupon), finer);
  }

  static long readCoupon(BitSource bits, PairSampling sampling, long floor, long limit, int left) {
    if (limit <= floor || limit > sampling.cut(0)) {
      throw new BadFrameException("no coupon is below " + limit);
    }
    int exponent = sampling.exponent(limit - 1);
    long least = atPrecision(sampling, floor, exponent);
    long end = sampling.significand(limit - 1) + 1 - least;
    long start = medianOfHighest(end, left);
    for (; start > 0 && bits.bits(1) == 1; start = medianOfHighest(end, left)) {
      end = start;
    }
    long significand = least + start + bits.below(end - start);
    while (exponent > 0 && significand >>> sampling.mantissaBits() == 0) {
      int missing = Long.numberOfLeadingZeros(significand) - (63 - sampling.mantissaBits());
      int count = Math.min(exponent, missing);
      significand = significand << count | bits.bits(count);
      exponent -= count;
    }
    return sampling.coupon(exponent, significand);
  }

  private static long atPrecision(PairSampling sampling, long coupon, int exponent) {
    return sampling.significand(coupon) >>> (exponent - sampling.exponent(coupon));
  }

  /** About the median of the highest of so many values below the end; 0 for a single value. */
  private static long medianOfHighest(long end, int values) {
    return values == 1 ? 0 : end - Math.max(1, end / ((3 * values + 1) / 2));
  }

  /** The bytes from this one on that one mask covers. The last mask covers the last 8. */
  static int maskedBytes(int from, int length) {
    return (length - from - 1) % Byte.SIZE + 1;
  }
}
