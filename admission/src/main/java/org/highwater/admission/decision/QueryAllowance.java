package org.highwater.admission.decision;

import org.highwater.admission.BudgetLimits;
import org.highwater.core.budget.Budget;
import org.highwater.core.plan.Reservation;

/**
 * Keeps a few expensive distinct counts from crowding out hundreds of cheap queries, in whatever
 * order they arrive. Costs differ a thousandfold and nothing admitted is ever taken back, so this
 * is an online knapsack. While fewer queries stand than a cluster is made for, one count may take
 * only a part of what is free, and that part grows to the whole as the plan fills.
 *
 * <p>A sum may take all that is free. journal/admission-refit.md has the rules and figures that
 * were tried.
 */
final class QueryAllowance {
  /** How many standing queries a cluster is made for. */
  private static final int EXPECTED_QUERIES = 500;

  /** A query may always take so many times an even share of what is free. */
  private static final double TIMES_EVEN_SHARE = 20;

  /** One that takes more leaves this part of the budget for each query that is still expected. */
  private static final double PART_EACH = 0.0008;

  /** It also leaves room for one as large as itself among every so many of those. */
  private static final double ALIKE_ONE_IN = 250;

  /**
   * A switch's budgets cannot be enlarged, so one query may take nearly all of one, if no standing
   * query has more than this part of it.
   */
  private static final double LARGE_PART = 0.1;

  /** That query leaves only this part for each one that is still expected. */
  private static final double PART_EACH_BESIDE_LARGE = 0.0003;

  private final BudgetLimits limits;
  private final Reservation largest;

  /** How many more queries this one must leave room for. */
  private final int expected;

  /**
   * @param largest the most of each budget that any standing distinct count has reserved
   */
  QueryAllowance(BudgetLimits limits, boolean distinct, int standingQueries, Reservation largest) {
    this.limits = limits;
    this.largest = largest;
    expected = distinct ? Math.max(0, EXPECTED_QUERIES - 1 - standingQueries) : 0;
  }

  /** What a query that needs so much may take of the free room. */
  double of(Budget budget, double free, double needed) {
    double even = free * evenPart(budget);
    return Math.max(0, Math.max(even, (free - kept(budget, needed)) / alike(budget, needed)));
  }

  /** How much of the free room others may take, before such a query is no longer allowed. */
  double spare(Budget budget, double free, double needed) {
    double least =
        Math.min(needed / evenPart(budget), kept(budget, needed) + alike(budget, needed) * needed);
    // Two queries that are assessed at once must not both be the large one.
    return isTheLargeOne(budget, needed)
        ? Math.min(free - least, LARGE_PART * limits.of(budget))
        : free - least;
  }

  private double evenPart(Budget budget) {
    return switch (budget) {
      case COUNTERS, UPLINK, MERGE -> Math.min(1, TIMES_EVEN_SHARE / (expected + 1));
      default -> 1;
    };
  }

  private double kept(Budget budget, double needed) {
    double each = isTheLargeOne(budget, needed) ? PART_EACH_BESIDE_LARGE : PART_EACH;
    return expected * each * limits.of(budget);
  }

  /** For how many queries of its size a switch must have room, itself included. */
  private double alike(Budget budget, double needed) {
    return budget.isPerSwitch() && !isTheLargeOne(budget, needed) ? 1 + expected / ALIKE_ONE_IN : 1;
  }

  private boolean isTheLargeOne(Budget budget, double needed) {
    double large = LARGE_PART * limits.of(budget);
    return needed > large
        && ((budget == Budget.COUNTERS && largest.counters() <= large)
            || (budget == Budget.UPLINK && largest.uplinkBytes() <= large));
  }
}
