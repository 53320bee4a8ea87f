package org.highwater.aggregation.merge;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Objects;
import org.highwater.core.bound.CouponCount;
import org.highwater.core.bound.PairSampling;
import org.highwater.wire.codec.ByteSink;

/**
 * Compact and lossy coupons have under 20 bits, so each indexes an array, and a bit set of two
 * levels sorts them. The arrays take 4 MB, but half of all coupons fall in the same 64 kB.
 *
 * <p>A tally is written in 16 bits: 13 for its distance, and 3 for its number of switches. More
 * switches take further units at a distance of 0. A unit with no switch moves on by 2¹³ times its
 * distance.
 */
final class ShortCoupons implements CouponCoding {
  private static final int COUPONS = Math.toIntExact(PairSampling.COMPACT.cut(0));
  private static final int SWITCH_BITS = 3;
  private static final int UNIT_SWITCHES = (1 << SWITCH_BITS) - 1;
  private static final int DISTANCE_BITS = Character.SIZE - SWITCH_BITS;

  /** A tally counts no further than these bits can. */
  private static final int TALLY_BITS = 6;

  private static final int MAX_TALLY = (1 << TALLY_BITS) - 1;
  private static final int MAX_UNITS = 1 + MAX_TALLY / UNIT_SWITCHES;
  private static final VarHandle UNITS =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);
  private static final ThreadLocal<ShortCoupons> OF_THREAD =
      ThreadLocal.withInitial(ShortCoupons::new);

  /**
   * By coupon, its number of switches. While combining, the bits above that say which tagged coupon
   * had the last of them. All 0 between calls, as the bit sets are.
   */
  private final int[] cells = new int[COUPONS];

  private final long[] present = new long[COUPONS / Long.SIZE + 1];
  private final long[] presentWords = new long[present.length / Long.SIZE + 1];

  /**
   * While combining, each tagged coupon's cell as it was before. While counting, the coupons met.
   */
  private int[] scratch = new int[COUPONS + 1];

  private byte[] units = {};

  /** Stays set if a call throws. */
  private boolean inUse;

  private ShortCoupons() {}

  static ShortCoupons ofThread() {
    if (OF_THREAD.get().inUse) {
      OF_THREAD.remove();
    }
    return OF_THREAD.get();
  }

  @Override
  public int combine(PairSampling sampling, long[] tagged, int from, int to, long[] tallies) {
    inUse = true;
    Objects.checkIndex(to - from, 1 << (Integer.SIZE - TALLY_BITS));
    scratch = scratch.length < to - from ? new int[to - from] : scratch;
    int least = COUPONS;
    int most = 0;
    for (int i = from; i < to; i++) {
      int coupon = (int) CouponCount.couponOf(sampling, tagged[i]);
      int cell = cells[coupon];
      if (cell == 0 || isAnotherSwitch(cell, tagged, from, tagged[i])) {
        scratch[i - from] = cell;
        cells[coupon] = (i - from) << TALLY_BITS | ((cell & MAX_TALLY) + 1);
      }
      present[coupon >>> 6] |= 1L << coupon;
      presentWords[coupon >>> 12] |= 1L << (coupon >>> 6);
      least = Math.min(least, coupon);
      most = Math.max(most, coupon);
    }
    int size = drain(sampling, least >>> 12, most >>> 12, tallies);
    inUse = false;
    return size;
  }

  private boolean isAnotherSwitch(int cell, long[] tagged, int from, long candidate) {
    if ((cell & MAX_TALLY) == MAX_TALLY) {
      return false;
    }
    for (int link = cell; link != 0; link = scratch[link >>> TALLY_BITS]) {
      if (tagged[from + (link >>> TALLY_BITS)] == candidate) {
        return false;
      }
    }
    return true;
  }

  private int drain(PairSampling sampling, int firstBlock, int lastBlock, long[] tallies) {
    int size = 0;
    for (int block = firstBlock; block <= lastBlock; block++) {
      for (long words = presentWords[block]; words != 0; words &= words - 1) {
        int word = block << 6 | Long.numberOfTrailingZeros(words);
        for (long bits = present[word]; bits != 0; bits &= bits - 1) {
          int coupon = word << 6 | Long.numberOfTrailingZeros(bits);
          tallies[size++] = CouponCount.tally(sampling, coupon, cells[coupon] & MAX_TALLY);
          cells[coupon] = 0;
        }
        present[word] = 0;
      }
      presentWords[block] = 0;
    }
    return size;
  }

  @Override
  public void write(PairSampling sampling, long[] tallies, int from, int to, ByteSink sink) {
    int most = (to - from) * MAX_UNITS * Character.BYTES;
    units = units.length < most ? new byte[most] : units;
    int at = 0;
    long last = CouponCount.couponOf(sampling, tallies[from]);
    for (int i = from; i < to; i++) {
      int distance = (int) (CouponCount.couponOf(sampling, tallies[i]) - last);
      int switches = CouponCount.switchesOf(sampling, tallies[i]);
      last += distance;
      if (distance >>> DISTANCE_BITS != 0) {
        at = put(at, distance >>> DISTANCE_BITS, 0);
      }
      at = put(at, distance, Math.min(switches, UNIT_SWITCHES));
      if (switches > UNIT_SWITCHES) {
        at = putMore(at, switches - UNIT_SWITCHES);
      }
    }
    sink.append(units, 0, at);
  }

  private int put(int at, int distance, int switches) {
    UNITS.set(units, at, (char) (distance << SWITCH_BITS | switches));
    return at + Character.BYTES;
  }

  private int putMore(int from, int switches) {
    int at = from;
    for (int left = switches; left > 0; left -= UNIT_SWITCHES) {
      at = put(at, 0, Math.min(left, UNIT_SWITCHES));
    }
    return at;
  }

  @Override
  public long count(
      PairSampling sampling, List<CouponSets.Written> sets, long low, long high, long seed) {
    inUse = true;
    int size = 0;
    for (CouponSets.Written set : sets) {
      size = read(set, size);
    }
    long count = 0;
    for (int i = 0; i < size; i++) {
      int coupon = scratch[i];
      count +=
          coupon >= low
                  && coupon < high
                  && CouponCount.counts(sampling, coupon, cells[coupon], seed)
              ? 1
              : 0;
      cells[coupon] = 0;
    }
    inUse = false;
    return count;
  }

  /** Adds the set to the cells, and returns how many different coupons have been met. */
  private int read(CouponSets.Written set, int met) {
    byte[] part = set.part();
    int size = met;
    int coupon = (int) set.first();
    for (int at = set.from(), to = set.to(); at < to; at += Character.BYTES) {
      int unit = (char) UNITS.get(part, at);
      int switches = unit & UNIT_SWITCHES;
      if (switches == 0) {
        coupon += unit >>> SWITCH_BITS << DISTANCE_BITS;
      } else {
        coupon += unit >>> SWITCH_BITS;
        int before = cells[coupon];
        cells[coupon] = before + switches;
        scratch[size] = coupon;
        size += (before - 1) >>> 31;
      }
    }
    return size;
  }
}
