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
public record Lending(double lenderKeeps, double borrowerGets) {
  public static final Lending NONE = new Lending(1, 1);

  /** A switch with fewer records an epoch lends. */
  public static final int LIGHT_RECORDS = 100_000;

  private static final double LEAST_KEPT = 0.3;
  private static final double MOST_GOT = 1.8;

  /** The rest covers the forecasts' error, and lenders that fail to contribute. */
  private static final double PASSED_ON = 0.95;

  /** From the traffic of all light switches, and of all borrowers. */
  public static Lending between(double lightBytes, double shortBytes) {
    if (!(lightBytes > 0 && shortBytes > 0)) {
      return NONE;
    }
    double lent = Math.min((1 - LEAST_KEPT) * lightBytes, (MOST_GOT - 1) * shortBytes / PASSED_ON);
    return new Lending(1 - lent / lightBytes, 1 + PASSED_ON * lent / shortBytes);
  }
}
