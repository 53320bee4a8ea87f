package org.highwater.core.bound;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.highwater.core.flow.Hashing;

/**
 * Turns the short coupons that arrived for one key into its observation, which {@link
 * DistinctBound} bounds. Used by one thread, for one key after another.
 *
 * <p>Each different coupon counts once, except with {@link PairSampling#LOSSY}. There each switch
 * that has a coupon sends it with the chance s, so one that many switches have would nearly always
 * arrive. A coupon that k switches sent therefore counts with the chance s(1 − (−r)^k), where r =
 * (1 − s)/s. That makes its chance of counting exactly s, however many switches had it.
 * docs/accuracy.md has the proof.
 *
 * <p>A coupon indexes a table of bytes, so nothing is sorted. That has 540 kB, and nine coupons in
 * ten fall into 64 kB of it.
 */
public final class CouponCount {
  /** Beyond so many switches, the chance of counting is the same double. */
  public static final int MAX_SWITCHES = 63;

  private static final double UNDO = (1 - PairSampling.LOSSY_PASS) / PairSampling.LOSSY_PASS;

  /** By the number of switches. */
  private static final double[] CHANCES =
      IntStream.rangeClosed(0, MAX_SWITCHES).mapToDouble(CouponCount::chanceOfCounting).toArray();

  private final byte[] switchesByCoupon = new byte[(int) PairSampling.COMPACT.cut(0)];

  /** The different coupons so far. */
  private int[] coupons = {};

  private int size;

  /** A hash table of places in a list of reports, each plus 1. */
  private int[] cells = {};

  /** A coupon with a number for the switch that sent it, for {@link #setReports}. */
  public static long report(long coupon, int sender) {
    return (long) sender << Integer.SIZE | coupon;
  }

  /**
   * Starts on a key's {@linkplain #report reports}, and overwrites them. They must have all that a
   * switch sent for it, or none.
   *
   * @param seed secret. It picks the cells of a table, in which chosen collisions would take
   *     quadratic time
   */
  public void setReports(PairSampling sampling, long[] reports, int count, long seed) {
    reset(count);
    int most = sampling == PairSampling.LOSSY ? 2 : 1;
    int different = 0;
    for (int i = 0; i < count; i++) {
      int coupon = (int) reports[i];
      int before = switchesByCoupon[coupon];
      switchesByCoupon[coupon] = (byte) Math.min(before + 1, most);
      coupons[different] = coupon;
      different += (before - 1) >>> 31;
    }
    size = different;
    if (different < count && most > 1) {
      countSwitches(reports, keepRepeated(reports, count), seed);
    }
  }

  /** Keeps the reports whose coupon came more than once. */
  private int keepRepeated(long[] reports, int count) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      long report = reports[i];
      reports[kept] = report;
      kept += switchesByCoupon[(int) report] >>> 1;
    }
    return kept;
  }

  /** A switch whose filter is full sends a coupon again, and still counts once. */
  private void countSwitches(long[] reports, int count, long seed) {
    int capacity = 4 * Integer.highestOneBit(count + count / 2);
    cells = cells.length < capacity ? new int[capacity] : cells;
    Arrays.fill(cells, 0, capacity, 0);
    for (int i = 0; i < count; i++) {
      switchesByCoupon[(int) reports[i]] = 0;
    }
    for (int i = 0; i < count; i++) {
      long report = reports[i];
      int cell = (int) Hashing.scramble(report ^ seed) & (capacity - 1);
      while (cells[cell] != 0 && reports[cells[cell] - 1] != report) {
        cell = (cell + 1) & (capacity - 1);
      }
      int isNew = (cells[cell] - 1) >>> 31;
      cells[cell] = i + 1;
      switchesByCoupon[(int) report] =
          (byte) Math.min(switchesByCoupon[(int) report] + isNew, MAX_SWITCHES);
    }
  }

  /** Starts on a key for which {@link #add} will be called at most so many times. */
  public void reset(long additions) {
    for (int i = 0; i < size; i++) {
      switchesByCoupon[coupons[i]] = 0;
    }
    size = 0;
    int needed = 1 + (int) Math.min(additions, switchesByCoupon.length);
    coupons = coupons.length < needed ? new int[needed + needed / 2] : coupons;
  }

  /** Adds a coupon that so many further switches sent, from 1 to {@link #MAX_SWITCHES}. */
  public void add(int coupon, int switches) {
    int before = switchesByCoupon[coupon];
    switchesByCoupon[coupon] = (byte) Math.min(before + switches, MAX_SWITCHES);
    coupons[size] = coupon;
    size += (before - 1) >>> 31;
  }

  /** The number of different coupons. */
  public int size() {
    return size;
  }

  /** One of those, which are in no order. */
  public int coupon(int index) {
    return coupons[index];
  }

  /** How many switches sent it, as far as that matters. */
  public int switchesOf(int coupon) {
    return switchesByCoupon[coupon];
  }

  /**
   * The key's observation, which is at most the number of its coupons below the cut.
   *
   * @param seed secret, and independent of what switches draw
   */
  public long observation(PairSampling sampling, long cut, long seed) {
    cells = cells.length < size ? new int[size] : cells;
    int[] shared = cells;
    int below = 0;
    int sharedCount = 0;
    for (int i = 0; i < size; i++) {
      int coupon = coupons[i];
      int isBelow = (int) ((coupon - cut) >>> 63);
      below += isBelow;
      shared[sharedCount] = coupon;
      sharedCount += isBelow & ((1 - switchesByCoupon[coupon]) >>> 31);
    }
    for (int i = 0; i < sharedCount; i++) {
      below -= counts(sampling, shared[i], switchesByCoupon[shared[i]], seed) ? 0 : 1;
    }
    return below;
  }

  /** Whether one coupon counts, which so many different switches sent for the key. */
  public static boolean counts(PairSampling sampling, long coupon, int switches, long seed) {
    return sampling != PairSampling.LOSSY
        || switches == 1
        || (Hashing.draw(seed, coupon + 1) >>> 11) * 0x1p-53
            < CHANCES[Math.min(switches, MAX_SWITCHES)];
  }

  static double chanceOfCounting(int switches) {
    return PairSampling.LOSSY_PASS * (1 - StrictMath.pow(-UNDO, switches));
  }
}
