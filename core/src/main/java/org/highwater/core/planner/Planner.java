package org.highwater.core.planner;

import org.highwater.core.bound.PairSampling;
import org.highwater.core.plan.Measurement;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Filter;
import org.highwater.core.query.Query;

/** Decides which measurement serves a new query. Deterministic, as every replica runs it. */
public final class Planner {
  private Planner() {}

  /** Queries share a measurement only if this is the same. Sums all have the same. */
  public static PairSampling samplingFor(Query query) {
    return query.measure().isDistinct() ? PairSampling.neededBy(query) : PairSampling.COMPACT;
  }

  public static boolean wantsLossyFilter(Query query) {
    return samplingFor(query) == PairSampling.LOSSY;
  }

  /** As admission would plan the query now. */
  public static Measurement measurementFor(Query query, long number, Plan plan) {
    return measurementFor(query, wantsLossyFilter(query), number, plan);
  }

  /**
   * A measurement of the plan that can serve the query, or a new one with id {@code number}.
   *
   * @param lossyFilter as chosen when the query was admitted. Replicas must not choose again: one
   *     that runs another version could then count coupons by another rule than its switches
   */
  public static Measurement measurementFor(
      Query query, boolean lossyFilter, long number, Plan plan) {
    Filter filter = query.effectiveFilter();
    PairSampling sampling =
        !query.measure().isDistinct()
            ? PairSampling.COMPACT
            : lossyFilter ? PairSampling.LOSSY : PairSampling.losslessFor(query);
    for (PlannedQuery other : plan.queries()) {
      Measurement shared = other.measurement();
      if (shared.key().equals(query.key())
          && shared.measure().equals(query.measure())
          && shared.filter().equals(filter)
          && PairSampling.of(shared) == sampling
          && other.query().countsPairsAcrossEpochs() == query.countsPairsAcrossEpochs()) {
        return shared;
      }
    }
    return new Measurement(
        number,
        filter,
        query.key(),
        query.measure(),
        sampling == PairSampling.EXACT,
        sampling == PairSampling.LOSSY);
  }
}
