package org.highwater.core.budget;

import org.highwater.core.query.Query;

/**
 * What the panes of sliding windows take of each coordinator's heap, and how much they may. The
 * figures are for keys and coupons that are new in every epoch, since others share their entries.
 */
public final class WindowMemory {
  /** A quarter of this coordinator's heap, and at most 2 GiB. */
  public static final long LIMIT_BYTES = Math.min(2L << 30, Runtime.getRuntime().maxMemory() / 4);

  /** A shorter window is charged for so many panes, so that the log gets under 30 MB an epoch. */
  public static final int FEWEST_PANES = 12;

  /** One pane's, which then fits an entry of the log. */
  public static final long MAX_PANE_BYTES = 80L << 20;

  /** A pane is charged at least so many times its encoded size. */
  private static final int TIMES_ENCODED = 6;

  /** Its text, its entry and its totals. */
  private static final int KEY_BYTES = 200;

  /** What an empty table of coupons adds to that. */
  private static final int TABLE_BYTES = 50;

  /**
   * Four bytes in a table that is half full, and two in the pane. Long ones go by their encoded
   * size.
   */
  private static final int COUPON_BYTES = 10;

  private WindowMemory() {}

  /**
   * The limit, or less on a small disk. The panes in the store take at most about as much as they
   * are charged in memory.
   */
  public static long limitBytes(DiskBudget disk) {
    return Math.clamp(disk.paneBytes(), 1, LIMIT_BYTES);
  }

  /**
   * @param coupons 0 for a sum
   */
  public static double ofPane(double keys, double coupons, double encodedBytes) {
    double inTables = keys * (KEY_BYTES + (coupons > 0 ? TABLE_BYTES : 0)) + coupons * COUPON_BYTES;
    return Math.max(inTables, TIMES_ENCODED * encodedBytes);
  }

  /** How many panes a query is charged for. */
  public static int panes(Query query) {
    return query.hasPanes() ? Math.max(FEWEST_PANES, query.windowEpochs()) : 0;
  }
}
