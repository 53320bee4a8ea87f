package org.highwater.core.budget;

import org.highwater.core.plan.Envelope;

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
   * It does not fit.
   *
   * @param budget the one that is shortest
   * @param needed in the budget's unit
   * @param available in the budget's unit
   * @param kept what is free beyond that, but kept for cheaper queries
   * @param detail one or two sentences for the operator, with the figures and the offers
   */
  record Refused(
      Envelope envelope,
      Cost cost,
      Budget budget,
      double needed,
      double available,
      double kept,
      String detail,
      Offers offers)
      implements Verdict {}
}
