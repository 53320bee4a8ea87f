package org.highwater.aggregation.ingest;

import org.highwater.core.plan.Budgets;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.link.RateLimiter;

/**
 * A token bucket for frames that can no longer be on time. After an outage the whole fleet has a
 * backlog. If it all came at once it would fill the links, make the next epoch late too, and so
 * feed itself.
 */
final class BackfillRateLimiter {
  private final RateLimiter limiter;

  BackfillRateLimiter(TimeBudget budget) {
    long bytesPerMs = budget.backfillBytesPerMs();
    long burst =
        Math.max(Budgets.UNACKNOWLEDGED_BYTES, TimeBudget.SWITCH_HEARTBEAT_MS * bytesPerMs);
    limiter = new RateLimiter(1_000 * bytesPerMs, burst);
  }

  /** How many of the late bytes that a switch has waiting it may send now. */
  int grant(long waitingBytes, long nowMs) {
    int wanted = (int) Math.max(0, Math.min(waitingBytes, Budgets.UNACKNOWLEDGED_BYTES));
    return limiter.tryTake(wanted, nowMs) ? wanted : 0;
  }
}
