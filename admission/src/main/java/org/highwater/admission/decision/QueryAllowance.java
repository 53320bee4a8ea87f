package org.highwater.admission.decision;

import org.highwater.admission.BudgetLimits;
import org.highwater.core.budget.Budget;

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

  /**
   * Of a fast link's counters it leaves more, since no uplink stands in for them, and the mix's
   * sums alone take two thirds of them.
   */
  private static final double COUNTERS_PART_EACH = 0.0015;

  /** And it may always take only so many times an even share of them. */
  private static final double TIMES_EVEN_SHARE_OF_COUNTERS = 3;

  /** It also leaves room for one as large as itself among every so many of those. */
  private static final double ALIKE_ONE_IN = 250;

  /**
   * A switch's budgets cannot be enlarged, so one count may take nearly all of one, while distinct
   * counts hold no more than this part of it.
   */
  private static final double FEW_PART = 0.1;

  /** That count leaves only this part for each one that is still expected. */
  private static final double PART_EACH_BESIDE_LARGE = 0.0003;

  private final BudgetLimits limits;
  private final boolean fastLink;

  /** How many more queries this one must leave room for. */
  private final int expected;

  QueryAllowance(BudgetLimits limits, boolean distinct, int standingQueries, boolean fastLink) {
    this.fastLink = fastLink;
    this.limits = limits;
    expected = distinct ? Math.max(0, EXPECTED_QUERIES - 1 - standingQueries) : 0;
  }

  /**
   * What the query may take of the free room.
   *
   * @param heldByCounts what distinct counts already hold there
   */
  double of(Budget budget, double free, double heldByCounts) {
    double usual = Math.max(free * evenPart(budget), (free - kept(budget)) / alike(budget));
    double large = mayBeLarge(budget, heldByCounts) ? free - keptBesideLarge(budget) : 0;
    return Math.max(0, Math.max(usual, large));
  }

  /** How much of the free room others may take, before the query no longer gets what it needs. */
  double spare(Budget budget, double free, double heldByCounts, double needed) {
    double usual =
        free - Math.min(needed / evenPart(budget), kept(budget) + alike(budget) * needed);
    double large =
        Math.min(
            free - keptBesideLarge(budget) - needed, FEW_PART * limits.of(budget) - heldByCounts);
    return mayBeLarge(budget, heldByCounts) ? Math.max(usual, large) : usual;
  }

  private double evenPart(Budget budget) {
    return switch (budget) {
      case COUNTERS ->
          Math.min(
              1, (fastLink ? TIMES_EVEN_SHARE_OF_COUNTERS : TIMES_EVEN_SHARE) / (expected + 1));
      case UPLINK, MERGE -> Math.min(1, TIMES_EVEN_SHARE / (expected + 1));
      default -> 1;
    };
  }

  private double kept(Budget budget) {
    return expected
        * (fastLink && budget == Budget.COUNTERS ? COUNTERS_PART_EACH : PART_EACH)
        * limits.of(budget);
  }

  private double keptBesideLarge(Budget budget) {
    return expected * PART_EACH_BESIDE_LARGE * limits.of(budget);
  }

  /** For how many queries of its size a switch must have room, itself included. */
  private double alike(Budget budget) {
    return budget.isPerSwitch() ? 1 + expected / ALIKE_ONE_IN : 1;
  }

  private boolean mayBeLarge(Budget budget, double heldByCounts) {
    return budget.isPerSwitch() && heldByCounts <= FEW_PART * limits.of(budget);
  }
}
