package org.highwater.core.budget;

import java.util.Map;
import org.highwater.core.plan.Envelope;

/**
 * Larger envelopes for some standing queries, which the ledger saves if the booking still holds.
 *
 * @param envelopes by query number
 */
public record EnvelopeIncrease(Map<Long, Envelope> envelopes, CapacityClaim claim) {}
