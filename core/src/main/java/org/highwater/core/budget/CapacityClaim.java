package org.highwater.core.budget;

import java.util.function.LongFunction;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;

/**
 * The capacity that an admission decision assumed. It travels through the log with the query.
 *
 * <p>This is optimistic concurrency control. Coordinators assess queries concurrently, each against
 * the plan that it has. The log then orders their claims, and a claim holds only if the queries
 * that were saved ahead of it fit in the capacity that it left free. So capacity is never
 * oversubscribed, and only the last few queries to fit are assessed twice.
 *
 * @param planVersion of the plan that it was assessed against
 * @param cost to be saved with the query, for the claims that follow
 * @param roomLeft with that plan and this query; never negative
 */
public record CapacityClaim(long planVersion, Cost cost, Cost roomLeft) {
  /**
   * Returns whether the claim still holds. The state machine calls this as it applies the
   * submission, so it must be deterministic. If it returns false, nothing is saved and the query is
   * assessed again.
   *
   * @param plan the state machine's plan, just before this query would be added
   * @param reservedCost the saved {@link #cost} of a query of the plan, by number
   */
  public boolean holds(Plan plan, LongFunction<Cost> reservedCost) {
    // The assessment was of another cluster's plan, from before a restore.
    if (planVersion < plan.baseVersion() || planVersion > plan.version()) {
      return false;
    }
    Cost since = Cost.NONE;
    for (PlannedQuery query : plan.queries()) {
      if (query.addedVersion() > planVersion) {
        since = since.plus(reservedCost.apply(query.number()));
      }
      // An envelope has grown by an amount that the assessment did not see.
      if (query.lastEpoch() == PlannedQuery.STANDING
          && query.changedVersion() > Math.max(planVersion, query.addedVersion())) {
        return false;
      }
    }
    return since.fitsIn(roomLeft);
  }
}
