package org.highwater.core.bound;

/**
 * Which keys an answer lists, and the epsilon that this achieves.
 *
 * @param cutoff keys observed at this or more are listed; at least 1, as unseen keys cannot be
 */
public record Listing(long cutoff, double epsilon) {
  /** An answer lists at most this many keys. Beyond it the cutoff rises, and the bound says so. */
  public static final int MAX_KEYS = 20_000;

  /** In an ok answer, no interval is wider than this times epsilon times max(T, estimate). */
  public static final double WIDTH_FACTOR = 3;

  /** A double holds every whole number up to twice this. */
  public static final double EXACT_BELOW = 0x1p52;

  /** More than the relative error that doubles add to a bound. */
  public static final double ROUNDING = 1e-12;

  /** The cutoff that centres the zone of doubt on the threshold. */
  public static Listing best(Bound bound, double threshold) {
    long high = 1;
    while (high < 1L << 61 && !reaches(bound, high, threshold)) {
      high *= 2;
    }
    long low = high / 2;
    while (high - low > 1) {
      long middle = (low + high) >>> 1;
      if (reaches(bound, middle, threshold)) {
        high = middle;
      } else {
        low = middle;
      }
    }
    return at(bound, threshold, high);
  }

  public static Listing at(Bound bound, double threshold, long cutoff) {
    double doubt = Math.max(threshold - bound.lower(cutoff), bound.upper(cutoff - 1) - threshold);
    if (doubt <= 0 && threshold < EXACT_BELOW) {
      return new Listing(cutoff, 0);
    }
    // Keeps rounding, here and in the reader's own (1 ± epsilon) T, on the safe side.
    return new Listing(cutoff, Math.max(0, doubt) / threshold * (1 + 1e-9) + ROUNDING);
  }

  private static boolean reaches(Bound bound, long observed, double threshold) {
    return bound.lower(observed) + bound.upper(observed) >= 2 * threshold;
  }
}
