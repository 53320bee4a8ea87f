package org.highwater.lab.policy;

import org.highwater.core.bound.ErrorBudgetAllocator;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Query;

/** Divides a query's allowed error as a policy would, for the real switch code to spend. */
final class BaselineErrorBudget extends ErrorBudgetAllocator {
  /** With no random error to leave room for, this much of the error can go to thresholds. */
  private static final double DETERMINISTIC_PART = 0.9;

  /**
   * Shrinking the error budget and the price alike leaves the random quantum as it is, and next to
   * no slack.
   */
  private static final double NO_SLACK = 1e-12;

  private final Policy policy;
  private final Query query;
  private final double lastThreshold;

  /** A local threshold, as a part of the query's; 0 for the highest that keeps the bound. */
  private final double localPart;

  /**
   * What our own policy's error budget adds up to over all switches, as a part of the allowed
   * error.
   */
  private final double ourPart;

  BaselineErrorBudget(Policy policy, PlannedQuery planned, double lastThreshold, double localPart) {
    super(planned.query(), planned.envelope());
    this.policy = policy;
    this.query = planned.query();
    this.lastThreshold = lastThreshold;
    this.localPart = localPart;
    double all = planned.envelope().total();
    ourPart =
        super.errorBudget(all, all, all, 1) / (query.epsilon() * super.thresholdAtLeast(all, all));
  }

  @Override
  public double errorBudget(
      double ownMatched, double ownWhole, double expectedMatched, int switches) {
    if (localPart > 0) {
      return localPart * lastThreshold / ErrorBudgetAllocator.slackFor(1);
    }
    double part = policy.isDeterministic() ? DETERMINISTIC_PART : ourPart;
    if (policy.dealsEvenly()) {
      return part * query.epsilon() * lastThreshold / switches;
    }
    double credit =
        part / ourPart * super.errorBudget(ownMatched, ownWhole, expectedMatched, switches);
    return switch (policy) {
      case EXACT -> 0;
      case NO_THRESHOLDS -> NO_SLACK * credit;
      default -> credit;
    };
  }

  @Override
  public double variancePrice(double thresholdAtLeast) {
    if (policy.isDeterministic()) {
      return Double.POSITIVE_INFINITY;
    }
    return (policy == Policy.NO_THRESHOLDS ? NO_SLACK : 1) * super.variancePrice(thresholdAtLeast);
  }

  @Override
  public double recordThreshold(double thresholdAtLeast) {
    if (policy == Policy.NO_GATE) {
      return 0;
    }
    return (policy == Policy.NO_THRESHOLDS ? NO_SLACK : 1)
        * super.recordThreshold(thresholdAtLeast);
  }
}
