package org.highwater.lab.history;

import org.highwater.core.plan.Envelope;
import org.highwater.core.query.Query;

/**
 * An acknowledged query.
 *
 * @param requestedMs when its first attempt was sent
 * @param acknowledgedMs when its first 201 arrived
 * @param lastEpoch as its cancel said, or else the last one that the clients waited for
 * @param cancelledMs when its cancel was first acknowledged; the end of time if never
 */
public record AcknowledgedQuery(
    String id,
    String name,
    Query query,
    Envelope envelope,
    long firstEpoch,
    long lastEpoch,
    long requestedMs,
    long acknowledgedMs,
    long cancelledMs) {
  public boolean isCancelled() {
    return cancelledMs != Long.MAX_VALUE;
  }
}
