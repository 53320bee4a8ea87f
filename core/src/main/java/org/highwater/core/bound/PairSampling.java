package org.highwater.core.bound;

import java.util.stream.IntStream;
import org.highwater.core.plan.Measurement;
import org.highwater.core.query.Query;

/**
 * The three ways to sample (key, item) pairs. A pair's <em>coupon</em> is its keyed hash as a
 * floating-point number, rounded down, and the pair is reported if that is below a cut. A
 * <em>level</em> names the cut: the probability halves every {@link #LEVELS_PER_HALVING} levels.
 */
public enum PairSampling {
  /** About 16 bits a coupon, and about nine bits a pair in the duplicate filter. */
  COMPACT(PairSampling.SHORT_HASH_BITS, PairSampling.SHORT_MANTISSA_BITS, 1 - 1.0 / 64, 1, 7.2),
  /**
   * The same coupons, and under four bits for each that is sent. The filter lets a new coupon
   * through with a chance of {@link #LOSSY_PASS}, and {@link CouponCount} corrects for the coupons
   * that several switches had.
   */
  LOSSY(
      PairSampling.SHORT_HASH_BITS,
      PairSampling.SHORT_MANTISSA_BITS,
      0.75 - 0x1p-20,
      0.75 + 0x1p-20,
      21.4),
  /** A new pair's 64-bit hash may equal one of under 2¹⁶ that its filter holds, of any slot. */
  EXACT(62, 62, 1 - 0x1p-48, 1, 2.0 / 3);

  public static final int LEVELS_PER_HALVING = 32;

  /** An overload raises a level by so many at a time. */
  public static final int LEVELS_PER_STEP = LEVELS_PER_HALVING / 8;

  public static final int MAX_LEVEL = 24 * LEVELS_PER_HALVING;

  /** The chance that a {@link #LOSSY} filter aims for. Its rounding and clashes are within 2⁻²⁰. */
  public static final double LOSSY_PASS = 0.75;

  private static final int SHORT_HASH_BITS = 46;
  private static final int SHORT_MANTISSA_BITS = 14;

  private static final double[] KEPT_PARTS =
      IntStream.rangeClosed(0, MAX_LEVEL).mapToDouble(PairSampling::halved).toArray();

  private final int hashBits;
  private final int mantissaBits;
  private final double leastPass;
  private final double mostPass;
  private final double pairsACounter;

  @SuppressWarnings("ImmutableEnumChecker")
  private final long[] cuts = new long[MAX_LEVEL + 1];

  PairSampling(
      int hashBits, int mantissaBits, double leastPass, double mostPass, double pairsACounter) {
    this.pairsACounter = pairsACounter;
    this.hashBits = hashBits;
    this.mantissaBits = mantissaBits;
    this.leastPass = leastPass;
    this.mostPass = mostPass;
    for (int level = 0; level <= MAX_LEVEL; level++) {
      cuts[level] = roundedDown((long) Math.scalb(halved(level), hashBits), mantissaBits);
    }
  }

  public static PairSampling of(Measurement measurement) {
    return measurement.lossyFilter() ? LOSSY : of(measurement.exactPairs());
  }

  /** Enough to read and write coupons, but not to count them. */
  public static PairSampling of(boolean exactPairs) {
    return exactPairs ? EXACT : COMPACT;
  }

  /** The cheapest whose lost pairs leave the query enough of the error that it allows. */
  public static PairSampling neededBy(Query query) {
    // In a window, a lossy filter would make the floors of panes cost twice as much.
    return suitsLossy(query) && !query.hasWindow() ? LOSSY : losslessFor(query);
  }

  /**
   * Compact, unless its rare lost pairs would use up much of the error that the query allows. A
   * threshold by label may fall at any time, and the sampling cannot change, so it is exact.
   */
  public static PairSampling losslessFor(Query query) {
    double epsilon = query.epsilon() * (query.hasWindow() ? 1 - PaneFloor.DISTINCT_PART : 1);
    double allowed = epsilon * query.threshold().value();
    return of(
        query.threshold().byLabel() != null
            || epsilon < 0.06
            || allowed < 4 - 0.5 * StrictMath.log(query.delta()));
  }

  /**
   * Whether three quarters of the pairs are more than the query needs in any traffic. Beyond some
   * thousands of items, coupons collide and a larger key is measured no better.
   */
  static boolean suitsLossy(Query query) {
    double items = Math.min(3_000, query.threshold().value());
    return query.threshold().byLabel() == null
        && query.epsilon() * query.epsilon() * items >= 13 - StrictMath.log(query.delta());
  }

  /** The part of the sampled pairs that is left after raising a level by so many. */
  public static double keptPart(int levels) {
    return levels >= 0 && levels <= MAX_LEVEL ? KEPT_PARTS[levels] : halved(levels);
  }

  private static double halved(int levels) {
    return StrictMath.pow(0.5, (double) levels / LEVELS_PER_HALVING);
  }

  public long coupon(long hash) {
    return roundedDown(hash >>> (Long.SIZE - hashBits), mantissaBits);
  }

  /**
   * That of {@link #COMPACT} and {@link #LOSSY}, for a loop in which its widths must be constants.
   */
  public static long shortCoupon(long hash) {
    return roundedDown(hash >>> (Long.SIZE - SHORT_HASH_BITS), SHORT_MANTISSA_BITS);
  }

  private static long roundedDown(long value, int mantissaBits) {
    int exponent = Math.max(0, 63 - Long.numberOfLeadingZeros(value) - mantissaBits);
    return ((long) exponent << mantissaBits) + (value >>> exponent);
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
    return 1 - leastPass;
  }

  /** How many sampled pairs a counter of the duplicate filter remembers. */
  public double pairsACounter() {
    return pairsACounter;
  }

  /** What a sampled pair takes of the filter, if that part of it remembers keys. */
  public double countersAPair(double keysPart) {
    return 1 / pairsACounter / (1 - keysPart);
  }

  /** Coupons below this are reported. The same on every machine. */
  public long cut(int level) {
    return cuts[level];
  }

  /** The same cut, on the top 62 bits of a hash. */
  public long hashCut(int level) {
    return significand(cut(level)) << (exponent(cut(level)) + 62 - hashBits);
  }

  public double probability(int level) {
    return Math.scalb((double) hashCut(level), -62);
  }

  /** About what part of its different pairs a switch reports. */
  public double reportedPart(int level) {
    return probability(level) * mostPass;
  }

  /** The most that the duplicate filter lets through of new pairs, and nearly the least. */
  public double passingPart() {
    return mostPass;
  }

  /** The chance of the likeliest coupon below the cut. */
  double widestCell(int level) {
    return Math.scalb(1.0, exponent(cut(level) - 1) - hashBits);
  }

  public int couponBytes(int level) {
    return Math.max(1, (71 - Long.numberOfLeadingZeros(cut(level) - 1)) / 8);
  }
}
