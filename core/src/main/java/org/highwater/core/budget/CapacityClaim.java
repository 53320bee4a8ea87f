package org.highwater.core.budget;

import java.util.function.LongFunction;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;

/**
 * What an admission assumed, which travels through the log with the query.
 *
 * <p>Coordinators assess at the same time, each against the plan that it has. The log then puts
 * their bookings in order, and each holds only if the queries that got in ahead of it fit in the
 * room that it left. So nothing is overbooked, and only the last few to fit are assessed twice.
 *
 * @param planVersion of the plan that it was assessed against
 * @param cost to be saved with the query, for the bookings that follow
 * @param roomLeft with that plan and this query; never negative
 */
public record CapacityClaim(long planVersion, Cost cost, Cost roomLeft) {
  /**
   * Deterministic, for the ledger to call as it applies the submission. If it is false, nothing is
   * saved and the query is assessed again.
   *
   * @param plan the ledger's, just before this query would be added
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
