package org.highwater.core.bound;

/**
 * Which keys an answer lists, and the epsilon that this achieves.
 *
 * @param cutoff keys observed at this or more are listed; at least 1, as unseen keys cannot be
 */
public record ListingCutoff(long cutoff, double epsilon) {
  /** An answer lists at most this many keys. Beyond it the cutoff rises, and the bound says so. */
  public static final int MAX_KEYS = 20_000;

  /** In an ok answer, no interval is wider than this times epsilon times max(T, estimate). */
  public static final double WIDTH_FACTOR = 3;

  /** A double holds every whole number up to twice this. */
  public static final double EXACT_BELOW = 0x1p52;

  /** More than the relative error that doubles add to a bound. */
  public static final double ROUNDING = 1e-12;

  /** A cutoff that no observation reaches. */
  public static final long NO_KEYS = Long.MAX_VALUE;

  private static final long HIGHEST_CUTOFF = 1L << 61;

  /** The cutoff that centres the zone of doubt on the threshold. */
  public static ListingCutoff best(Bound bound, double threshold) {
    if (threshold >= EXACT_BELOW && bound.most() < threshold) {
      // The search below cannot reach every such threshold, and no key does.
      return at(bound, threshold, NO_KEYS);
    }
    long most = (long) Math.max(1, Math.min(HIGHEST_CUTOFF, threshold));
    long guess = RootFinder.of(seen -> bound.estimate(seen) - threshold, 0, most, 1, 1);
    long cutoff =
        RootFinder.of(
            seen -> bound.lower(seen) + bound.upper(seen) - 2 * threshold,
            0,
            HIGHEST_CUTOFF,
            guess,
            2 * threshold / guess);
    return at(bound, threshold, cutoff);
  }

  public static ListingCutoff at(Bound bound, double threshold, long cutoff) {
    double doubt =
        cutoff == NO_KEYS
            ? bound.most() * (1 + ROUNDING) - threshold
            : Math.max(threshold - bound.lower(cutoff), bound.upper(cutoff - 1) - threshold);
    if (doubt <= 0 && (threshold < EXACT_BELOW || cutoff == NO_KEYS)) {
      return new ListingCutoff(cutoff, 0);
    }
    // Keeps rounding, here and in the reader's own (1 ± epsilon) T, on the safe side.
    return new ListingCutoff(cutoff, Math.max(0, doubt) / threshold * (1 + 1e-9) + ROUNDING);
  }
}
