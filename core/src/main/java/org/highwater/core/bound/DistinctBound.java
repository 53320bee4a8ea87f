package org.highwater.core.bound;

import org.highwater.core.query.Query;

/**
 * The bound for distinct counts.
 *
 * <p>A key with {@code n} items shows at most {@code Binomial(n, p)} coupons, and at least a
 * binomial with {@code p} reduced by false suppression and by collisions. Both tails get the
 * Chernoff bound in its relative-entropy form, and a key gets the share {@code n / records} of
 * delta.
 */
public final class DistinctBound implements Bound {
  /** Levels are planned for this many matching records, so that they need no forecast. */
  private static final double PLANNED_RECORDS = 0x1p31;

  private final PairSampling sampling;
  private final double probability;
  private final double records;
  private final double logUnion;

  /**
   * @param level the highest that any contributor ended at
   * @param startLevel the highest that any began at, before this epoch's hashes could matter
   * @param records how many matched, over all contributors
   */
  public DistinctBound(
      PairSampling sampling, int level, int startLevel, double records, double delta) {
    this.sampling = sampling;
    this.records = Math.max(1, records);
    probability = sampling.probability(level);
    double raised = level - startLevel;
    logUnion = Math.log(2 * this.records * (raised + 1) * (raised + 2)) - Math.log(delta);
  }

  /** The highest level that meets the query's epsilon; 0 (report every pair) if none does. */
  public static int levelFor(Query query, PairSampling sampling) {
    int good = 0;
    int bad = PairSampling.MAX_LEVEL + 1;
    while (bad - good > 1) {
      int level = (good + bad) / 2;
      if (epsilonAt(query, sampling, level, PLANNED_RECORDS) <= query.epsilon()) {
        good = level;
      } else {
        bad = level;
      }
    }
    return good;
  }

  /** The epsilon that an answer would achieve, predicted before any data. */
  public static double epsilonAt(Query query, PairSampling sampling, int level, double records) {
    DistinctBound bound = new DistinctBound(sampling, level, level, records, query.delta());
    double threshold = query.threshold().value();
    Listing listing = Listing.best(bound, threshold);
    long typical = Math.max(listing.cutoff(), (long) Math.ceil(threshold * bound.probability));
    double width = bound.upper(typical) - bound.lower(typical);
    return Math.max(listing.epsilon(), width / (Listing.WIDTH_FACTOR * threshold));
  }

  @Override
  public double lower(long observed) {
    double lower = observed;
    for (int round = 0; round < 2 && observed > 0; round++) {
      double allowed = allowedExponent(lower);
      double excluded = lower - 1;
      double possible = Math.ceil(observed / probability);
      while (possible - excluded > Math.max(1, excluded * 1e-9)) {
        double items = Math.floor((excluded + possible) / 2);
        if (exponent(observed, items, probability) > allowed) {
          excluded = items;
        } else {
          possible = items;
        }
      }
      lower = excluded + 1;
    }
    return lower;
  }

  @Override
  public double upper(long observed) {
    // Kept as a loss, since 1 - loss rounds to 1 for exact pairs.
    double collisions = Math.scalb((double) observed, -sampling.couponBits()) + records * 0x1p-61;
    double loss = collisions + probability * sampling.falseSuppression();
    double success = probability - loss;
    if (success <= 0) {
      return 0x1p63;
    }
    double logFailure = Math.log(1 - probability + loss);
    double possible = Math.floor(observed / success);
    double allowed = allowedExponent(possible + 1);
    double excluded = Math.ceil(2 * (observed + 2 * allowed) / success) + 2;
    while (excluded - possible > Math.max(1, possible * 1e-9)) {
      double items = Math.floor((excluded + possible) / 2);
      if (exponent(observed, items, Math.log(success), logFailure) > allowed) {
        excluded = items;
      } else {
        possible = items;
      }
    }
    return excluded - 1;
  }

  @Override
  public double estimate(long observed) {
    return Math.rint(observed / probability);
  }

  private double allowedExponent(double itemsAtLeast) {
    return Math.max(0, logUnion - Math.log(Math.max(1, itemsAtLeast)));
  }

  private static double exponent(double hits, double trials, double chance) {
    return exponent(hits, trials, Math.log(chance), Math.log1p(-chance));
  }

  /** {@code trials × KL(hits / trials ‖ chance)}. */
  private static double exponent(double hits, double trials, double logHit, double logMiss) {
    double misses = trials - hits;
    return (hits > 0 ? hits * (Math.log(hits / trials) - logHit) : 0)
        + (misses > 0 ? misses * (Math.log1p(-hits / trials) - logMiss) : 0);
  }
}
