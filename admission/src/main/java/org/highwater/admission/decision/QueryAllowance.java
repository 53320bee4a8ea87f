package org.highwater.admission.decision;

import org.highwater.admission.BudgetLimits;
import org.highwater.core.budget.Budget;

/**
 * Keeps a few expensive distinct counts from crowding out hundreds of cheap queries, in whatever
 * order they arrive. Costs differ a thousandfold and nothing admitted is ever taken back, so this
 * is an online knapsack. While fewer queries stand than a cluster is made for, one count may take
 * only a part of what is free, and that part grows to the whole as the plan fills.
 *
 * <p>A sum may take all that is free, except of the processor of a fast link or a capture.
 * journal/admission-refit.md has the rules and figures that were tried.
 */
final class QueryAllowance {
  /** How many standing queries a cluster is made for. */
  private static final int EXPECTED_QUERIES = 500;

  /**
   * @param timesEvenShare a query may always take so many times an even share of what is free
   * @param partEach one that takes more leaves this part of the budget for each query that is still
   *     expected
   */
  private record Rule(double timesEvenShare, double partEach) {}

  private static final Rule USUAL = new Rule(20, 0.0008);
  private static final Rule UNLIMITED = new Rule(EXPECTED_QUERIES, 0);

  /**
   * No uplink stands in for a fast link's counters, and the mix's sums alone take two thirds of
   * them.
   */
  private static final Rule FAST_COUNTERS = new Rule(4.5, 0.0015);

  /** With the usual rule, strict sums shut 25 cheap queries out of {@code dense}. */
  private static final Rule FAST_PROCESSOR = new Rule(7, 0.001);

  /** A count that needs no more than this part of an uplink is an ordinary one. */
  private static final double ORDINARY_PART = 0.03;

  /** It may always take this part of what is free there. */
  private static final double ORDINARY_PART_OF_FREE = 0.2;

  /** A large query leaves room for one like itself among every so many that are still expected. */
  private static final double ALIKE_ONE_IN = 250;

  /**
   * A switch's budgets cannot be enlarged, so one count may take nearly all of one, while distinct
   * counts hold no more than this part of it.
   */
  private static final double FEW_PART = 0.1;

  /** That count leaves only this part for each one that is still expected. */
  private static final double PART_EACH_BESIDE_LARGE = 0.00025;

  /**
   * The nth query may take this over n² of what is free of such a processor. So the first two may
   * take all of it, and a few expensive ones among the first twenty cannot.
   */
  private static final double FIRST_QUERIES_PART = 4;

  private final BudgetLimits limits;
  private final boolean fastLink;

  private final boolean captures;
  private final boolean distinct;
  private final int stillExpected;

  QueryAllowance(
      BudgetLimits limits,
      boolean distinct,
      int standingQueries,
      boolean fastLink,
      boolean captures) {
    this.captures = captures;
    this.fastLink = fastLink;
    this.limits = limits;
    this.distinct = distinct;
    stillExpected = Math.max(0, EXPECTED_QUERIES - 1 - standingQueries);
  }

  /** How many more queries this one must leave room for. */
  private int expected(Budget budget) {
    return distinct || isFastProcessor(budget) ? stillExpected : 0;
  }

  private boolean isFastProcessor(Budget budget) {
    return (fastLink || captures) && budget == Budget.PROCESSOR;
  }

  /**
   * What the query may take of the free room.
   *
   * @param heldByCounts what distinct counts already hold there
   */
  double of(Budget budget, double free, double heldByCounts) {
    double usual = Math.max(free * evenPart(budget), (free - kept(budget)) / alike(budget));
    usual = Math.max(usual, Math.min(ordinary(budget), ORDINARY_PART_OF_FREE * free));
    double large = mayBeLarge(budget, heldByCounts) ? free - keptBesideLarge(budget) : 0;
    return Math.max(0, Math.max(usual, large));
  }

  /** How much of the free room others may take, before the query no longer gets what it needs. */
  double spare(Budget budget, double free, double heldByCounts, double needed) {
    double usual =
        free - Math.min(needed / evenPart(budget), kept(budget) + alike(budget) * needed);
    if (needed <= ordinary(budget)) {
      usual = Math.max(usual, free - needed / ORDINARY_PART_OF_FREE);
    }
    double large =
        Math.min(
            free - keptBesideLarge(budget) - needed, FEW_PART * limits.of(budget) - heldByCounts);
    return mayBeLarge(budget, heldByCounts) ? Math.max(usual, large) : usual;
  }

  private double ordinary(Budget budget) {
    return budget == Budget.UPLINK ? ORDINARY_PART * limits.of(budget) : 0;
  }

  private double evenPart(Budget budget) {
    double place = EXPECTED_QUERIES - stillExpected;
    double ofFirst = isFastProcessor(budget) ? FIRST_QUERIES_PART / (place * place) : 0;
    return Math.min(1, Math.max(ofFirst, rule(budget).timesEvenShare() / (expected(budget) + 1)));
  }

  private double kept(Budget budget) {
    return expected(budget) * rule(budget).partEach() * limits.of(budget);
  }

  private Rule rule(Budget budget) {
    return switch (budget) {
      case COUNTERS -> fastLink ? FAST_COUNTERS : USUAL;
      case UPLINK, MERGE -> USUAL;
      default -> isFastProcessor(budget) ? FAST_PROCESSOR : UNLIMITED;
    };
  }

  private double keptBesideLarge(Budget budget) {
    return expected(budget) * PART_EACH_BESIDE_LARGE * limits.of(budget);
  }

  /** For how many queries of its size a switch must have room, itself included. */
  private double alike(Budget budget) {
    return budget.isPerSwitch() ? 1 + expected(budget) / ALIKE_ONE_IN : 1;
  }

  private boolean mayBeLarge(Budget budget, double heldByCounts) {
    return budget.isPerSwitch()
        && !isFastProcessor(budget)
        && heldByCounts <= FEW_PART * limits.of(budget);
  }
}
