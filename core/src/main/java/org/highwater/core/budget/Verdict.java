package org.highwater.core.budget;

import java.util.Optional;
import java.util.OptionalDouble;
import org.highwater.core.plan.Envelope;
import org.highwater.core.query.Query;

/** Admission's decision on one query: admitted with a cost, or refused with counter-offers. */
public sealed interface Verdict {
  /** The traffic that was assumed. */
  Envelope envelope();

  /** What the query would add to the plan's cost. */
  Cost cost();

  /**
   * It fits, provided that its claim still holds when the log reaches it.
   *
   * @param ownMeasurement whether it must not share a measurement, because that would cost more
   */
  record Admitted(Envelope envelope, CapacityClaim claim, boolean ownMeasurement)
      implements Verdict {
    @Override
    public Cost cost() {
      return claim.cost();
    }
  }

  /**
   * It does not fit. Any offer is enough alone, with the rest of the query as it was; an offer is
   * absent if no value would fit.
   *
   * @param budget the one that is shortest
   * @param needed in the budget's unit
   * @param available in the budget's unit
   * @param detail one or two sentences for the operator, with the figures and the offers
   * @param offeredWithoutDevices the query with a filter that leaves out switches with sampled
   *     input, or else the one switch that is short of room
   */
  record Refused(
      Envelope envelope,
      Cost cost,
      Budget budget,
      double needed,
      double available,
      String detail,
      OptionalDouble offeredEpsilon,
      OptionalDouble offeredThreshold,
      Optional<Query> offeredWithoutDevices)
      implements Verdict {}
}
