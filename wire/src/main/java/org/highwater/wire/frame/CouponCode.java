package org.highwater.wire.frame;

import org.highwater.core.bound.PairSampling;
import org.highwater.wire.codec.BadFrameException;
import org.highwater.wire.codec.BitSink;
import org.highwater.wire.codec.BitSource;

/**
 * Writes and reads the coupons of one measurement of a {@link PairPack}. They are hashes that lie
 * at random below its cut, and above the floor of its band if the pack has one.
 *
 * <p>A coupon is its <em>position</em> in that range, at the precision of the cut, and then as many
 * more bits as a lower coupon keeps. A group's positions fall. Each is written as its distance from
 * the last in a Rice code, which saves nearly log₂(k!) bits on k coupons, and the lowest as it is.
 */
final class CouponCode {
  private PairSampling sampling = PairSampling.COMPACT;
  private int mantissaBits;
  private long cut;
  private int exponent;

  /** The significand of the position 0, and how many positions there are. */
  private long least;

  private long positions;

  /**
   * @param floorLevel 0 unless the pack is one band
   */
  void reset(PairSampling ofSampling, int level, int floorLevel) {
    if (level > PairSampling.MAX_LEVEL || (floorLevel > 0 && floorLevel <= level)) {
      throw new BadFrameException("no coupon lies between levels " + level + " and " + floorLevel);
    }
    sampling = ofSampling;
    mantissaBits = sampling.mantissaBits();
    cut = sampling.cut(Math.max(level, floorLevel - PairSampling.LEVELS_PER_HALVING));
    exponent = sampling.exponent(cut - 1);
    least = floorLevel == 0 ? 0 : coarsened(sampling.cut(floorLevel));
    positions = coarsened(cut - 1) + 1 - least;
  }

  private long coarsened(long coupon) {
    return sampling.significand(coupon) >>> (exponent - sampling.exponent(coupon));
  }

  /** All its coupons are below this. */
  long cut() {
    return cut;
  }

  private int riceBits(int count) {
    return 63 - Long.numberOfLeadingZeros(positions / (count + 1) | 1);
  }

  /** Writes the first so many coupons, which fall. */
  void write(BitSink bits, long[] coupons, int count) {
    int riceBits = count == 1 ? 0 : riceBits(count);
    long last = positions - 1;
    for (int at = 0; at < count; at++) {
      long position = coarsened(coupons[at]) - least;
      if (at == count - 1) {
        bits.below(position, last + 1);
      } else {
        bits.unary((int) ((last - position) >>> riceBits));
        bits.bits(last - position, riceBits);
      }
      bits.bits(sampling.significand(coupons[at]), exponent - sampling.exponent(coupons[at]));
      last = position;
    }
  }

  /** Reads a group into {@code coupons[from, from + count)}. */
  void read(BitSource bits, long[] coupons, int from, int count) {
    long last = count == 1 ? positions - 1 : readAllButLowest(bits, coupons, from, count);
    coupons[from + count - 1] = couponAt(bits.below(last + 1), bits);
  }

  /** Returns the last one's position. */
  private long readAllButLowest(BitSource bits, long[] coupons, int from, int count) {
    int riceBits = riceBits(count);
    long position = positions - 1;
    for (int at = from; at < from + count - 1; at++) {
      long high = bits.unary();
      long distance = high << riceBits | bits.bits(riceBits);
      if (high > position >>> riceBits || distance > position) {
        throw new BadFrameException("a coupon is below its range");
      }
      position -= distance;
      coupons[at] = couponAt(position, bits);
    }
    return position;
  }

  private long couponAt(long position, BitSource bits) {
    long significand = least + position;
    int ownExponent = exponent;
    // Only a significand of 0 needs a second round.
    do {
      int missing = Long.numberOfLeadingZeros(significand) - (63 - mantissaBits);
      int count = Math.min(ownExponent, missing);
      significand = significand << count | bits.bits(count);
      ownExponent -= count;
    } while ((ownExponent & (significand >>> mantissaBits) - 1) != 0);
    return ((long) ownExponent << mantissaBits) + significand;
  }
}
