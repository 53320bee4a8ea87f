package org.highwater.core.bound;

/**
 * Moves error budget from light switches (donors) to busy ones that are short of counters
 * (recipients), and keeps the sum.
 *
 * <p>A switch's local threshold is a fixed part of its own traffic, so every switch needs about the
 * same counters for a query, except that a light one never sees that many keys. It can give up
 * error budget for a few more reports on an uplink that is all but idle, and a busy switch turns
 * the same budget into counters. Queries on a share of their own matching traffic take no part, as
 * that may enter at recipients alone.
 *
 * @param donorKeeps what a light switch's error budget is multiplied by
 * @param recipientGets what a recipient's is multiplied by
 */
public record TransferRates(double donorKeeps, double recipientGets) {
  public static final TransferRates NONE = new TransferRates(1, 1);

  /** A switch with fewer records an epoch is a donor: it has hardly more keys than counters. */
  public static final int LIGHT_RECORDS = 100_000;

  /** The limits of both factors, which were chosen on {@code wide}: journal/light-keys.md. */
  private static final double MIN_KEPT = 0.3;

  private static final double MAX_GOT = 1.8;

  /** The rest covers the forecasts' error, and donors that fail to contribute. */
  private static final double PASSED_ON = 0.95;

  /** The rates if every busy switch is short of counters. */
  public static TransferRates between(double lightBytes, double busyBytes) {
    return between(lightBytes, busyBytes, busyBytes);
  }

  /**
   * A recipient gets what it would if all busy switches were recipients. Otherwise its error budget
   * would fall as others joined in, and token buckets that had spent the larger one would run dry.
   *
   * @param busyBytes the traffic of all switches that are not donors
   * @param shortBytes the part of that at switches that are short of counters
   */
  public static TransferRates between(double lightBytes, double busyBytes, double shortBytes) {
    if (!(lightBytes > 0 && shortBytes > 0)) {
      return NONE;
    }
    double offered = (1 - MIN_KEPT) * lightBytes / Math.max(busyBytes, shortBytes);
    double givenEach = Math.min(offered, (MAX_GOT - 1) / PASSED_ON);
    return new TransferRates(1 - givenEach * shortBytes / lightBytes, 1 + PASSED_ON * givenEach);
  }
}
