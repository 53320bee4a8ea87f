package org.highwater.core.bound;

/**
 * How much of its duplicate filter a switch is sure to get, and what going without the rest costs.
 * A pair that the filter forgets is resent with its next record. Where pairs have few records that
 * costs less uplink than the counters would cost the sums. This decides cost only, never truth.
 *
 * @param filterPart of the counters that would remember every sampled pair
 * @param sends how often a pair is then reported, on average
 */
public record FilterEvictionCost(double filterPart, double sends) {
  public static final FilterEvictionCost NONE = new FilterEvictionCost(1, 1);

  /** The figures below were measured at 5 records a pair, and are not trusted far beyond. */
  private static final double MAX_RECORDS_A_PAIR = 8;

  /** With two records a pair; each further one is resent as often. Fitted to the lab's traffic. */
  private static final FilterEvictionCost COMPACT = new FilterEvictionCost(0.55, 1.033);

  /**
   * This filter cannot move on once it is full, so it fails less gently. A smaller one gains
   * nothing more for the sums: journal/distinct-counts.md.
   */
  private static final FilterEvictionCost LOSSY = new FilterEvictionCost(0.75, 1.007);

  /** For a switch with so many records and address pairs in an epoch. */
  public static FilterEvictionCost at(PairSampling sampling, double records, double addressPairs) {
    double each = Math.max(1, records / Math.max(1, addressPairs));
    if (each > MAX_RECORDS_A_PAIR || sampling == PairSampling.EXACT) {
      return NONE;
    }
    FilterEvictionCost twice = sampling == PairSampling.LOSSY ? LOSSY : COMPACT;
    return new FilterEvictionCost(twice.filterPart, 1 + (twice.sends - 1) * (each - 1));
  }
}
