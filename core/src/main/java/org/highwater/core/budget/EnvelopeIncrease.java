package org.highwater.core.budget;

import java.util.Map;
import org.highwater.core.plan.Envelope;

/**
 * Larger envelopes for some standing queries, which the state machine saves if the claim still
 * holds.
 *
 * @param envelopes by query number
 * @param costs what those queries would then need of the coordinators' budgets
 */
public record EnvelopeIncrease(
    Map<Long, Envelope> envelopes, CapacityClaim claim, Map<Long, Cost> costs) {
  /** One that changes no such cost. */
  public EnvelopeIncrease(Map<Long, Envelope> envelopes, CapacityClaim claim) {
    this(envelopes, claim, Map.of());
  }
}
