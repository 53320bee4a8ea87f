package org.highwater.core.bound;

import org.highwater.core.query.Query;

/**
 * The two ways to sample (key, item) pairs. A pair's <em>coupon</em> is its keyed hash as a
 * floating-point number, rounded down, and the pair is reported if that is below a cut. A
 * <em>level</em> names the cut: the probability halves every {@link #LEVELS_PER_HALVING} levels.
 */
public enum PairSampling {
  /** About 16 bits a coupon, and about nine bits a pair in the duplicate filter. */
  COMPACT(46, 14, 1.0 / 64, 7.2),
  /** A new pair's 64-bit hash may equal one of under 2¹⁶ that its filter holds, of any slot. */
  EXACT(62, 62, 0x1p-48, 2.0 / 3);

  public static final int LEVELS_PER_HALVING = 32;
  public static final int MAX_LEVEL = 24 * LEVELS_PER_HALVING;

  private final int hashBits;
  private final int mantissaBits;
  private final double falseSuppression;
  private final double pairsACounter;

  @SuppressWarnings("ImmutableEnumChecker")
  private final long[] cuts = new long[MAX_LEVEL + 1];

  PairSampling(int hashBits, int mantissaBits, double falseSuppression, double pairsACounter) {
    this.pairsACounter = pairsACounter;
    this.hashBits = hashBits;
    this.mantissaBits = mantissaBits;
    this.falseSuppression = falseSuppression;
    for (int level = 0; level <= MAX_LEVEL; level++) {
      double probability = StrictMath.pow(0.5, (double) level / LEVELS_PER_HALVING);
      cuts[level] = roundedDown((long) Math.scalb(probability, hashBits));
    }
  }

  public static PairSampling of(boolean exactPairs) {
    return exactPairs ? EXACT : COMPACT;
  }

  /** Compact, unless its rare lost pairs would use up much of the error that the query allows. */
  public static PairSampling neededBy(Query query) {
    double allowed = query.epsilon() * query.threshold().value();
    return of(query.epsilon() < 0.06 || allowed < 4 - 0.5 * StrictMath.log(query.delta()));
  }

  public long coupon(long hash) {
    return roundedDown(hash >>> Long.SIZE - hashBits);
  }

  private long roundedDown(long value) {
    int exponent = Math.max(0, 63 - Long.numberOfLeadingZeros(value) - mantissaBits);
    return coupon(exponent, value >>> exponent);
  }

  /** The coupon of the hashes from {@code significand << exponent} up. */
  public long coupon(int exponent, long significand) {
    return ((long) exponent << mantissaBits) + significand;
  }

  public int exponent(long coupon) {
    return (int) Math.max(0, (coupon >>> mantissaBits) - 1);
  }

  /** Has a 1 above its {@link #mantissaBits}, unless the exponent is 0. */
  public long significand(long coupon) {
    return coupon - ((long) exponent(coupon) << mantissaBits);
  }

  public int mantissaBits() {
    return mantissaBits;
  }

  /** The most that a switch's duplicate filter may hold back a pair that it has not seen. */
  public double falseSuppression() {
    return falseSuppression;
  }

  /** How many pairs a counter of the duplicate filter remembers. */
  public double pairsACounter() {
    return pairsACounter;
  }

  /** Coupons below this are reported. The same on every machine. */
  public long cut(int level) {
    return cuts[level];
  }

  /** The same cut, on the top 62 bits of a hash. */
  public long hashCut(int level) {
    return significand(cut(level)) << exponent(cut(level)) + 62 - hashBits;
  }

  public double probability(int level) {
    return Math.scalb((double) hashCut(level), -62);
  }

  /** The chance of the likeliest coupon below the cut. */
  double widestCell(int level) {
    return Math.scalb(1.0, exponent(cut(level) - 1) - hashBits);
  }

  public int couponBytes(int level) {
    return Math.max(1, (71 - Long.numberOfLeadingZeros(cut(level) - 1)) / 8);
  }
}
