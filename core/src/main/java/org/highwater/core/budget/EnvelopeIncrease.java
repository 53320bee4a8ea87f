package org.highwater.core.budget;

import java.util.Map;
import org.highwater.core.plan.Envelope;

/**
 * Larger envelopes for some standing queries, which the state machine saves if the claim still
 * holds.
 *
 * @param envelopes by query number
 */
public record EnvelopeIncrease(Map<Long, Envelope> envelopes, CapacityClaim claim) {}
