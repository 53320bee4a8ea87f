package org.highwater.core.budget;

import org.highwater.core.plan.Envelope;

/** Admission's decision on one query: admitted with a cost, or refused with counter-offers. */
public sealed interface Verdict {
  /** The traffic that was assumed. */
  Envelope envelope();

  /** What the query would add to the plan's cost. */
  Cost cost();

  /**
   * What counts against a quota: what the query adds, or what it would take alone where that is
   * more. A query keeps its measurement running when the others that share it are gone.
   */
  Cost quotaCost();

  /**
   * It fits, provided that its claim still holds when the log reaches it.
   *
   * @param ownMeasurement whether it must not share a measurement, because that would cost more
   */
  record Admitted(Envelope envelope, CapacityClaim claim, boolean ownMeasurement, Cost quotaCost)
      implements Verdict {
    /** One whose claim pays for its whole measurement. */
    public Admitted(Envelope envelope, CapacityClaim claim, boolean ownMeasurement) {
      this(envelope, claim, ownMeasurement, claim.cost());
    }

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
      Cost quotaCost,
      Budget budget,
      double needed,
      double available,
      double kept,
      String detail,
      Offers offers)
      implements Verdict {}
}
