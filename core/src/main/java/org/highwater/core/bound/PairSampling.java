package org.highwater.core.bound;

import org.highwater.core.query.Query;

/**
 * The two ways to sample (key, item) pairs. A pair's <em>coupon</em> is the top bits of its keyed
 * hash, and the pair is reported if that is below a cut. A <em>level</em> names the cut: the
 * probability halves every {@link #LEVELS_PER_HALVING} levels.
 */
public enum PairSampling {
  /** Three bytes a coupon at most, and about ten bits a pair in the duplicate filter. */
  COMPACT(24, 1.0 / 64),
  /** A new pair's 64-bit hash may equal one of under 2¹⁶ that its filter holds, of any slot. */
  EXACT(62, 0x1p-48);

  public static final int LEVELS_PER_HALVING = 32;
  public static final int MAX_LEVEL = 24 * LEVELS_PER_HALVING;

  private final int couponBits;
  private final double falseSuppression;

  @SuppressWarnings("ImmutableEnumChecker")
  private final long[] cuts = new long[MAX_LEVEL + 1];

  PairSampling(int couponBits, double falseSuppression) {
    this.couponBits = couponBits;
    this.falseSuppression = falseSuppression;
    for (int level = 0; level <= MAX_LEVEL; level++) {
      double probability = StrictMath.pow(0.5, (double) level / LEVELS_PER_HALVING);
      cuts[level] = (long) Math.scalb(probability, couponBits);
    }
  }

  public static PairSampling of(boolean exactPairs) {
    return exactPairs ? EXACT : COMPACT;
  }

  /**
   * Compact, unless its rare lost pairs would use up much of the error that the query allows, or
   * its coupons run out.
   */
  public static PairSampling neededBy(Query query) {
    double allowed = query.epsilon() * query.threshold().value();
    boolean huge = query.threshold().value() > 0x1p24;
    return of(huge || query.epsilon() < 0.06 || allowed < 4 - 0.5 * StrictMath.log(query.delta()));
  }

  public int couponBits() {
    return couponBits;
  }

  /** The most that a switch's duplicate filter may hold back a pair that it has not seen. */
  public double falseSuppression() {
    return falseSuppression;
  }

  /** Coupons below this are reported. The same on every machine. */
  public long cut(int level) {
    return cuts[level];
  }

  public double probability(int level) {
    return Math.scalb((double) cut(level), -couponBits);
  }

  public int couponBytes(int level) {
    return Math.max(1, (71 - Long.numberOfLeadingZeros(cut(level) - 1)) / 8);
  }
}
