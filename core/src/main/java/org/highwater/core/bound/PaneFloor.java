package org.highwater.core.bound;

import org.highwater.core.plan.Envelope;
import org.highwater.core.query.Query;

/**
 * Divides a window's error between switches and coordinators. A <em>pane</em> is what coordinators
 * keep of one epoch of a window. It leaves out the keys that were observed at its <em>floor</em> or
 * less, and the bound allows for the floors added up. This decides cost only, never truth.
 * journal/sliding-windows.md has the measurements.
 */
public final class PaneFloor {
  /** Of a distinct count's error, the part for the floors. A sum's is in its envelope. */
  static final double DISTINCT_PART = 0.2;

  /**
   * A step of a series keeps every key whose amount exceeds the floors of the panes that hold it by
   * this part of all the step's floors. It may drop the others.
   */
  public static final double STEP_PART = 0.5;

  /**
   * The floors of a distinct count add up to at most so many coupons. The number does not follow
   * the query's sample, so that old panes still serve after an edit has made that smaller.
   */
  private static final int MAX_COUPONS = 120;

  private PaneFloor() {}

  /**
   * @param thresholdOfEpoch a share of the epoch's total, or its even part of an absolute threshold
   */
  public static long ofSum(Query query, Envelope envelope, double thresholdOfEpoch) {
    double epsilon = Math.min(query.epsilon(), SumBound.LOOSEST_EPSILON) * envelope.epsilonPart();
    double floor = ErrorBudgetAllocator.slackFor(envelope.floorPart() * epsilon * thresholdOfEpoch);
    return query.hasPanes() ? (long) Math.min(ListingCutoff.EXACT_BELOW, floor) : 0;
  }

  /**
   * So many coupons measure any key within the query's epsilon. Chernoff's bound needs 2L/ε², where
   * L allows for delta and some 10⁸ keys and levels. Twice that leaves room for the floors.
   */
  public static long enoughCoupons(Query query) {
    double epsilon = Math.min(query.epsilon(), SumBound.LOOSEST_EPSILON);
    return (long)
        (4 * (20 - Math.log(query.delta())) / (epsilon * epsilon) + MAX_COUPONS / epsilon);
  }

  /** In coupons. */
  public static long ofDistinctCount(Query query) {
    double items =
        ErrorBudgetAllocator.slackFor(DISTINCT_PART * query.epsilon() * query.threshold().value());
    return query.hasWindow() ? (long) Math.min(MAX_COUPONS, items) / query.windowEpochs() : 0;
  }
}
