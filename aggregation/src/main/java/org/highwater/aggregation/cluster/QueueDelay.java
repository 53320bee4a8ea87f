package org.highwater.aggregation.cluster;

import org.highwater.core.time.TimeBudget;

/**
 * Whether one peer's heartbeats, or one switch's statuses, stand in a queue on their way here. As
 * in LEDBAT (RFC 6817), the queue's part of a one-way delay is what exceeds the least of the last
 * seconds, so the two clocks need not agree. As in CoDel (RFC 8289), a queue stands only if no
 * heartbeat has been prompt for a while: a burst, or a lost packet, is no standing queue.
 */
public final class QueueDelay {
  /** Half of the shortest queues that have been tested, and more than a sound path's jitter. */
  private static final int PROMPT_MS = 25;

  /** The least delay is that of the last one or two such periods. */
  private static final int BASE_PERIOD_MS = 10_000;

  /** A retransmission leaves a longer gap between two heartbeats than this. */
  private static final int STEADY_GAP_MS = 5 * TimeBudget.HEARTBEAT_MS / 2;

  private long heardMs = Long.MIN_VALUE / 2;
  private long steadySinceMs;
  private long leastMs = Long.MAX_VALUE;
  private long formerLeastMs = Long.MAX_VALUE;
  private long periodEndsMs = Long.MIN_VALUE;
  private long lastDelayMs = Long.MAX_VALUE;

  /** When the last prompt heartbeat came, and the first and last of the delayed ones since. */
  private long promptMs = Long.MIN_VALUE / 2;

  private long firstDelayedMs = Long.MAX_VALUE;
  private long lastDelayedMs;

  /**
   * @param sentMs by the peer's monotonic clock
   */
  void onHeartbeat(long sentMs, long now) {
    if (now >= periodEndsMs) {
      formerLeastMs = leastMs;
      leastMs = Long.MAX_VALUE;
      periodEndsMs = now + BASE_PERIOD_MS;
    }
    steadySinceMs = now - heardMs > STEADY_GAP_MS ? now : steadySinceMs;
    heardMs = now;
    lastDelayMs = now - sentMs;
    leastMs = Math.min(leastMs, lastDelayMs);
    if (lastDelayMs - Math.min(leastMs, formerLeastMs) <= PROMPT_MS) {
      excuse(now);
    } else {
      firstDelayedMs = Math.min(firstDelayedMs, now);
      lastDelayedMs = now;
    }
  }

  /** As {@link #onHeartbeat}. Returns whether it was prompt, which the first cannot show. */
  boolean isPrompt(long sentMs, long now) {
    boolean hasBase = now - heardMs < BASE_PERIOD_MS;
    onHeartbeat(sentMs, now);
    return hasBase && firstDelayedMs == Long.MAX_VALUE;
  }

  /** The delays until now say nothing of a queue. */
  void excuse(long now) {
    promptMs = now;
    firstDelayedMs = Long.MAX_VALUE;
  }

  /** Takes the present delay for the path's own. */
  void rebase(long now) {
    leastMs = lastDelayMs;
    formerLeastMs = lastDelayMs;
    excuse(now);
  }

  /** Whether its heartbeats have lately come without a gap, or have long ceased. */
  boolean isSteadyOrGone(long now) {
    return now - heardMs > TimeBudget.HOLD_DOWN_MS
        || (now - heardMs <= STEADY_GAP_MS && now - steadySinceMs >= 2 * RecentBytes.WINDOW_MS);
  }

  long promptMs() {
    return promptMs;
  }

  /** Whether delayed heartbeats have kept coming since that time, and no prompt one. */
  boolean standsSince(long sinceMs) {
    return promptMs < sinceMs
        && firstDelayedMs != Long.MAX_VALUE
        && lastDelayedMs - Math.max(firstDelayedMs, sinceMs) >= TimeBudget.HEARTBEAT_MS / 2;
  }
}
