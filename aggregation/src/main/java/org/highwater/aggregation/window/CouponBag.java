package org.highwater.aggregation.window;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.security.SecureRandom;
import org.highwater.core.flow.Hashing;

/** One key's coupons, each with the number of panes that hold it. */
abstract sealed class CouponBag {
  /** Keeps a switch from choosing coupons that collide in a table. No count depends on it. */
  private static final long SALT = new SecureRandom().nextLong();

  /** The cut that was last asked about, and how many different coupons are below it. */
  private long cut = Long.MAX_VALUE;

  private int belowCut;

  static CouponBag of(boolean exactPairs, int expected) {
    return exactPairs ? new OfLongCoupons(expected) : new OfShortCoupons(expected);
  }

  /** How many different coupons it has. */
  abstract int size();

  /** Returns how many panes hold the coupon afterwards. */
  abstract int addTo(long coupon, int sign);

  abstract int count(long below);

  /** Adds a pane's coupon for a sign of 1, and takes it out again for -1. */
  final void change(long coupon, int sign) {
    int panes = addTo(coupon, sign);
    belowCut += coupon < cut && panes == Math.max(0, sign) ? sign : 0;
  }

  final int countBelow(long other) {
    if (other != cut) {
      cut = other;
      belowCut = count(other);
    }
    return belowCut;
  }

  private static final class OfLongCoupons extends CouponBag {
    private final Long2IntOpenHashMap panes;

    OfLongCoupons(int expected) {
      panes = new Long2IntOpenHashMap(expected);
    }

    @Override
    int size() {
      return panes.size();
    }

    @Override
    int addTo(long coupon, int sign) {
      int after = panes.addTo(coupon ^ SALT, sign) + sign;
      if (after == 0) {
        panes.remove(coupon ^ SALT);
      }
      return after;
    }

    @Override
    int count(long below) {
      return (int) panes.keySet().longStream().filter(salted -> (salted ^ SALT) < below).count();
    }
  }

  /**
   * Linear probing, with a 20-bit coupon and its count in one {@code int}. That is a third of the
   * memory of a library's map, and these tables are most of a large window's.
   */
  private static final class OfShortCoupons extends CouponBag {
    private static final int COUNT_BITS = 8;

    private int[] cells;
    private int size;

    OfShortCoupons(int expected) {
      cells = new int[lengthFor(expected)];
    }

    /** It is rebuilt half full, when it is under a quarter or over three quarters full. */
    private static int lengthFor(int size) {
      return 2 * size + 2;
    }

    @Override
    int size() {
      return size;
    }

    private int home(long coupon) {
      return Hashing.index(Hashing.scramble(coupon ^ SALT), cells.length);
    }

    private int next(int at) {
      return at + 1 == cells.length ? 0 : at + 1;
    }

    /** Where the coupon is, or else the free cell where it belongs. */
    private int find(long coupon) {
      int at = home(coupon);
      while (cells[at] != 0 && cells[at] >>> COUNT_BITS != coupon) {
        at = next(at);
      }
      return at;
    }

    @Override
    int addTo(long coupon, int sign) {
      int at = find(coupon);
      size += cells[at] == 0 ? 1 : 0;
      int after = (cells[at] & ((1 << COUNT_BITS) - 1)) + sign;
      cells[at] = (int) coupon << COUNT_BITS | after;
      if (after == 0) {
        remove(at);
      }
      if (4 * size > 3 * cells.length || 4 * size + 4 < cells.length) {
        int[] old = cells;
        cells = new int[lengthFor(size)];
        for (int cell : old) {
          put(cell);
        }
      }
      return after;
    }

    /** Those behind it are put in again, since a search for them would stop at the hole. */
    private void remove(int hole) {
      size--;
      cells[hole] = 0;
      for (int at = next(hole); cells[at] != 0; at = next(at)) {
        int cell = cells[at];
        cells[at] = 0;
        put(cell);
      }
    }

    private void put(int cell) {
      if (cell != 0) {
        cells[find(cell >>> COUNT_BITS)] = cell;
      }
    }

    @Override
    int count(long below) {
      int count = 0;
      for (int cell : cells) {
        count += cell != 0 && cell >>> COUNT_BITS < below ? 1 : 0;
      }
      return count;
    }
  }
}
