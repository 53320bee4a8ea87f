package org.highwater.aggregation.ingest;

import org.highwater.core.plan.Budgets;
import org.highwater.core.time.TimeBudget;

/**
 * A token bucket for frames that can no longer be on time. After an outage the whole fleet has a
 * backlog. If it all came at once it would fill the links, make the next epoch late too, and so
 * feed itself.
 */
final class BackfillRateLimiter {
  private final long bytesPerMs;
  private long tokens;
  private long refilledMs;

  BackfillRateLimiter(TimeBudget budget, long nowMs) {
    bytesPerMs = budget.backfillBytesPerMs();
    refilledMs = nowMs;
  }

  /** How many of the late bytes that a switch has waiting it may send now. */
  int grant(long waitingBytes, long nowMs) {
    long burst =
        Math.max(Budgets.UNACKNOWLEDGED_BYTES, TimeBudget.SWITCH_HEARTBEAT_MS * bytesPerMs);
    tokens = Math.min(burst, tokens + (nowMs - refilledMs) * bytesPerMs);
    refilledMs = nowMs;
    int wanted = (int) Math.max(0, Math.min(waitingBytes, Budgets.UNACKNOWLEDGED_BYTES));
    int granted = wanted <= tokens ? wanted : 0;
    tokens -= granted;
    return granted;
  }
}
