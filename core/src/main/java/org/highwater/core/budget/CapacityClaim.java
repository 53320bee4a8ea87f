package org.highwater.core.budget;

import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.highwater.core.plan.Budgets;
import org.highwater.core.plan.Envelope;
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
 * @param shared the measurement whose cost it was spared; {@link Shared#NONE} if it pays for its
 *     own
 * @param mostMeasurements that may stand with its own; 0 for no limit. The claim carries the limit,
 *     so that a log which was written under another one is replayed as it was first applied
 * @param fallbacks by rising number of queries; empty if its envelope does not depend on that
 */
public record CapacityClaim(
    long planVersion,
    Cost cost,
    Cost roomLeft,
    Shared shared,
    int mostMeasurements,
    List<Fallback> fallbacks) {
  /**
   * A measurement, and how many standing queries paid for it in the plan that was assessed.
   *
   * @param spared what they paid. It does not go to the log
   */
  public record Shared(long measurement, int queries, Cost spared) {
    public static final Shared NONE = new Shared(0, 0);

    public Shared(long measurement, int queries) {
      this(measurement, queries, Cost.NONE);
    }
  }

  /**
   * The envelope of a query whose traffic has not been seen, if at most so many others stand when
   * it is saved. Each later query gets a smaller part of a switch, and one that has been overtaken
   * takes the smaller envelope without being assessed again.
   */
  public record Fallback(int queries, double total, double busiestSwitch) {}

  /** One that rests on nothing but the room. */
  public CapacityClaim(long planVersion, Cost cost, Cost roomLeft) {
    this(planVersion, cost, roomLeft, Shared.NONE, 0, List.of());
  }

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
    return since.fitsIn(roomLeft)
        && isStillShared(plan)
        && (mostMeasurements == 0 || measurements(plan) < mostMeasurements)
        && (fallbacks.isEmpty() || fallbackIn(plan).isPresent());
  }

  /**
   * A claim that no cancel can disturb, since it pays for all of the measurement that it shares.
   * That overstates its cost to the claims that were assessed before it was saved.
   */
  public CapacityClaim despiteCancels() {
    return shared.queries == 0
        ? this
        : new CapacityClaim(
            planVersion,
            cost.plus(shared.spared),
            roomLeft,
            Shared.NONE,
            Budgets.MEASUREMENTS,
            fallbacks);
  }

  /** Returns the envelope to save with the query, in a plan in which the claim {@link #holds}. */
  public Envelope envelopeIn(Plan plan, Envelope assessed) {
    return fallbackIn(plan)
        .map(fallback -> assessed.loweredTo(fallback.total, fallback.busiestSwitch))
        .orElse(assessed);
  }

  private Optional<Fallback> fallbackIn(Plan plan) {
    long queries = standing(plan).count();
    return fallbacks.stream().filter(fallback -> queries <= fallback.queries).findFirst();
  }

  /** A cancel would leave the query with a cost that it never claimed, and that others may take. */
  private boolean isStillShared(Plan plan) {
    return standing(plan)
            .filter(query -> query.measurement().id() == shared.measurement)
            .filter(query -> query.addedVersion() <= planVersion)
            .count()
        >= shared.queries;
  }

  private static long measurements(Plan plan) {
    return standing(plan).mapToLong(query -> query.measurement().id()).distinct().count();
  }

  private static Stream<PlannedQuery> standing(Plan plan) {
    return plan.standing().stream();
  }
}
