package org.highwater.core.bound;

/**
 * Moves credit from light switches to busy ones that are short of counters, keeping the sum.
 *
 * <p>A switch's local threshold is a fixed part of its own traffic, so every switch needs about the
 * same counters for a query, except that a light one never sees that many keys. It can give up
 * credit for a few more reports on an uplink that is all but idle, and a busy switch turns the same
 * credit into counters. Queries on a share of their own matching traffic take no part, as that may
 * enter at borrowers alone.
 *
 * @param lenderKeeps what a light switch's credit is multiplied by
 * @param borrowerGets what a borrower's is
 */
public record TransferRates(double lenderKeeps, double borrowerGets) {
  public static final TransferRates NONE = new TransferRates(1, 1);

  /** A switch with fewer records an epoch lends. */
  public static final int LIGHT_RECORDS = 100_000;

  private static final double MIN_KEPT = 0.3;
  private static final double MAX_GOT = 1.8;

  /** The rest covers the forecasts' error, and lenders that fail to contribute. */
  private static final double PASSED_ON = 0.95;

  /** The terms if every switch that does not lend is short of counters. */
  public static TransferRates between(double lightBytes, double busyBytes) {
    return between(lightBytes, busyBytes, busyBytes);
  }

  /**
   * A borrower gets what it would if all busy switches borrowed. Otherwise its credit would fall as
   * others joined in, and a sieve that was sized for the larger credit would clog.
   *
   * @param busyBytes the traffic of all switches that do not lend
   * @param shortBytes the part of that at switches that are short of counters
   */
  public static TransferRates between(double lightBytes, double busyBytes, double shortBytes) {
    if (!(lightBytes > 0 && shortBytes > 0)) {
      return NONE;
    }
    double offered = (1 - MIN_KEPT) * lightBytes / Math.max(busyBytes, shortBytes);
    double lentEach = Math.min(offered, (MAX_GOT - 1) / PASSED_ON);
    return new TransferRates(1 - lentEach * shortBytes / lightBytes, 1 + PASSED_ON * lentEach);
  }
}
