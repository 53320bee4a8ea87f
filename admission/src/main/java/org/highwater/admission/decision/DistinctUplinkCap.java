package org.highwater.admission.decision;

import org.highwater.admission.BudgetLimits;
import org.highwater.admission.cost.ReservedCapacity;
import org.highwater.core.budget.Budget;

/**
 * How much of a switch's free uplink one distinct count may take. Their costs differ a hundredfold
 * and a sum's is smaller still, so on a crowded uplink one large count would keep out dozens.
 */
final class DistinctUplinkCap {
  /**
   * Once distinct counts hold half of an uplink, another gets the geometric mean of what is left
   * and this part of the whole: a tenth of what is left at first, and up to half of it at the end.
   */
  private static final double SMALL_PART = 0.004;

  /**
   * What is left is reckoned as if sums went on coming until they had this part of the counters.
   */
  private static final double SUMS_COUNTERS = 0.65;

  /** A few sums say little of those to come, so no more of the uplink than this waits for them. */
  private static final double MAX_AWAITED = 0.22;

  private DistinctUplinkCap() {}

  static double of(double free, ReservedCapacity held, BudgetLimits limits, int place) {
    double uplink = limits.of(Budget.UPLINK);
    double pairBytes = held.pairs().at(Budget.UPLINK, place);
    if (pairBytes <= uplink / 2) {
      return free;
    }
    double sumBytes = held.all().uplinkBytes[place] - pairBytes;
    double sumCounters = held.all().counters[place] - held.pairs().counters[place];
    double growth = SUMS_COUNTERS * limits.of(Budget.COUNTERS) / Math.max(1, sumCounters);
    double awaited = Math.min(MAX_AWAITED * uplink, sumBytes * growth);
    double left = Math.max(0, Math.min(free, uplink - pairBytes - awaited));
    return Math.min(left / 2, Math.sqrt(left * SMALL_PART * uplink));
  }
}
