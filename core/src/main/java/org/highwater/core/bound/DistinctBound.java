package org.highwater.core.bound;

import java.util.function.DoublePredicate;
import org.highwater.core.query.Query;

/**
 * The bound for distinct counts.
 *
 * <p>A key with {@code n} items shows at most {@code Binomial(n, p)} coupons, and at least a
 * binomial with {@code p} reduced by false suppression and by collisions. Where collisions are
 * many, it is better seen as balls in bins. Both tails get the Chernoff bound in its
 * relative-entropy form, by whichever view is tighter, and a key gets the share {@code n / records}
 * of delta.
 */
public final class DistinctBound implements Bound {
  /** Levels are planned for this many matching records, so that they need no forecast. */
  private static final double PLANNED_RECORDS = 0x1p31;

  private final PairSampling sampling;
  private final double probability;
  private final double coupons;
  private final double couponChance;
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
    coupons = sampling.cut(level);
    couponChance = Math.scalb(1.0, -sampling.couponBits());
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
    long typical =
        Math.max(
            listing.cutoff(),
            (long) Math.ceil(-bound.coupons * Math.expm1(-threshold * bound.couponChance)));
    double width = bound.upper(typical) - bound.lower(typical);
    return Math.max(listing.epsilon(), width / (Listing.WIDTH_FACTOR * threshold));
  }

  @Override
  public double lower(long observed) {
    double lower = observed;
    for (int round = 0; round < 2 && observed > 0; round++) {
      double allowed = allowedExponent(lower);
      double floor = lower - 1;
      lower =
          firstWhere(items -> tooMany(observed, items) <= allowed, floor, estimate(observed) + 1);
    }
    return lower;
  }

  @Override
  public double upper(long observed) {
    double allowed = allowedExponent(estimate(observed));
    double possible = estimate(observed);
    double beyond = 2 * possible + 1;
    while (tooFew(observed, beyond) <= allowed) {
      beyond *= 2;
      if (beyond > 0x1p63) {
        return 0x1p63;
      }
    }
    return firstWhere(items -> tooFew(observed, items) > allowed, possible, beyond) - 1;
  }

  /** The first whole number above {@code from} that passes a monotone test; {@code to} at most. */
  private static double firstWhere(DoublePredicate test, double from, double to) {
    while (to - from > Math.max(1, to * 0x1p-50)) {
      double middle = Math.floor((from + to) / 2);
      if (test.test(middle)) {
        to = middle;
      } else {
        from = middle;
      }
    }
    return to;
  }

  /** The exponent of the chance that so many items show this many coupons or more. */
  private double tooMany(long observed, double items) {
    double logEmpty = items * Math.log1p(-couponChance);
    double filled = -Math.expm1(logEmpty);
    return Math.max(
        observed > items * probability
            ? exponent(observed, items, Math.log(probability), Math.log1p(-probability))
            : 0,
        observed > coupons * filled ? exponent(observed, coupons, Math.log(filled), logEmpty) : 0);
  }

  /** The exponent of the chance that so many items show this many coupons or fewer. */
  private double tooFew(long observed, double items) {
    double clash = records * 0x1p-61;
    // Kept as a loss, since 1 - loss rounds to 1 for exact pairs.
    double loss = observed * couponChance + clash + probability * sampling.falseSuppression();
    double success = probability - loss;
    double kept = 1 - sampling.falseSuppression() - clash;
    double filled = -Math.expm1(items * Math.log1p(-couponChance * kept)) * (1 - clash);
    return Math.max(
        observed < items * success
            ? exponent(observed, items, Math.log(success), Math.log(1 - probability + loss))
            : 0,
        observed < coupons * filled
            ? exponent(observed, coupons, Math.log(filled), Math.log1p(-filled))
            : 0);
  }

  @Override
  public double estimate(long observed) {
    double filled = Math.min(observed, coupons - 0.5) / coupons;
    return Math.max(observed, Math.rint(-Math.log1p(-filled) / couponChance));
  }

  private double allowedExponent(double itemsAtLeast) {
    return Math.max(0, logUnion - Math.log(Math.max(1, itemsAtLeast)));
  }

  /** {@code trials × KL(hits / trials ‖ chance)}. */
  private static double exponent(double hits, double trials, double logHit, double logMiss) {
    double misses = trials - hits;
    return (hits > 0 ? hits * (Math.log(hits / trials) - logHit) : 0)
        + (misses > 0 ? misses * (Math.log1p(-hits / trials) - logMiss) : 0);
  }
}
