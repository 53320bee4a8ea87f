package org.highwater.core.bound;

import java.util.stream.IntStream;
import org.highwater.core.flow.Hashing;

/**
 * Turns the coupons that arrived for one key into its observation, which {@link DistinctBound}
 * bounds.
 *
 * <p>Each different coupon counts once, except with {@link PairSampling#LOSSY}. There each switch
 * that has a coupon sends it with the chance s, so one that many switches have would nearly always
 * arrive. A coupon that k switches sent therefore counts with the chance s(1 − (−r)^k), where r =
 * (1 − s)/s. That makes its chance of counting exactly s, however many switches had it.
 * docs/accuracy.md has the proof.
 */
public final class CouponCount {
  private static final double UNDO = (1 - PairSampling.LOSSY_PASS) / PairSampling.LOSSY_PASS;

  /** By the number of switches. Beyond the last, the chance is the same double. */
  private static final double[] CHANCES =
      IntStream.range(0, 64).mapToDouble(CouponCount::chanceOfCounting).toArray();

  private CouponCount() {}

  /** A coupon with the switch that sent it, for {@link #oncePerSwitch}. */
  public static long tagged(PairSampling sampling, long coupon, int device) {
    return coupon << tagBits(sampling) | (sampling == PairSampling.LOSSY ? device : 0);
  }

  /**
   * Of one key's {@link #tagged} coupons, in rising order, drops what a switch sent more than once,
   * and leaves one {@link #tally} for each different coupon. All that one switch sent for the key
   * must be in the same call.
   *
   * @return how many tallies there are, at the start of the array
   */
  public static int oncePerSwitch(PairSampling sampling, long[] tagged, int size) {
    int left = 0;
    for (int first = 0, end; first < size; first = end) {
      long coupon = couponOf(sampling, tagged[first]);
      int switches = 1;
      for (end = first + 1; end < size && couponOf(sampling, tagged[end]) == coupon; end++) {
        switches += tagged[end] != tagged[end - 1] ? 1 : 0;
      }
      tagged[left++] = tally(sampling, coupon, switches);
    }
    return left;
  }

  /** A coupon with the number of switches that sent it, as far as that matters. */
  public static long tally(PairSampling sampling, long coupon, int switches) {
    return tagged(sampling, coupon, Math.min(switches, CHANCES.length - 1));
  }

  /** Of a tally, or of a tagged coupon. */
  public static long couponOf(PairSampling sampling, long tally) {
    return tally >>> tagBits(sampling);
  }

  /** Of a tally. */
  public static int switchesOf(PairSampling sampling, long tally) {
    return sampling == PairSampling.LOSSY ? (int) tally : 1;
  }

  private static int tagBits(PairSampling sampling) {
    return sampling == PairSampling.LOSSY ? Integer.SIZE : 0;
  }

  /**
   * The key's observation, which is at most the number of its coupons below the cut.
   *
   * @param tallies by rising coupon. Those of one coupon are of different switches
   * @param seed secret, and independent of what switches draw
   */
  public static long count(PairSampling sampling, long[] tallies, int size, long cut, long seed) {
    long count = 0;
    for (int at = 0; at < size && couponOf(sampling, tallies[at]) < cut; ) {
      long coupon = couponOf(sampling, tallies[at]);
      int switches = 0;
      for (; at < size && couponOf(sampling, tallies[at]) == coupon; at++) {
        switches += switchesOf(sampling, tallies[at]);
      }
      count += counts(sampling, coupon, switches, seed) ? 1 : 0;
    }
    return count;
  }

  /** Whether one coupon counts, which so many different switches sent for the key. */
  public static boolean counts(PairSampling sampling, long coupon, int switches, long seed) {
    return sampling != PairSampling.LOSSY
        || switches == 1
        || (Hashing.draw(seed, coupon + 1) >>> 11) * 0x1p-53
            < CHANCES[Math.min(switches, CHANCES.length - 1)];
  }

  static double chanceOfCounting(int switches) {
    return PairSampling.LOSSY_PASS * (1 - StrictMath.pow(-UNDO, switches));
  }
}
