package org.highwater.agent;

import org.highwater.core.time.Clock;
import org.highwater.core.time.TimeBudget;

/**
 * Tells how far a switch's clock is from the cluster's. Delays and pauses only make a message seem
 * older, so it goes by the promptest of the recent ones.
 */
final class ClusterClock {
  /** The error that clocks are allowed, and as much again for a message's way. */
  private static final int MAX_ERROR_MS = 2 * TimeBudget.CLOCK_ERROR_MS;

  /** It remembers two of these. Chosen by judgement: a queue empties once in so long. */
  private static final int WINDOW_MS = 15_000;

  private static final long UNKNOWN = Long.MIN_VALUE;

  private final Clock clock;
  private long windowStartMs;

  // The most that cluster time was ahead of the monotonic clock, in this window and the last.
  private long aheadMs = UNKNOWN;
  private long aheadBeforeMs = UNKNOWN;

  ClusterClock(Clock clock) {
    this.clock = clock;
    windowStartMs = clock.monotonicMs();
  }

  void hear(long clusterTimeMs) {
    long nowMs = clock.monotonicMs();
    if (nowMs - windowStartMs >= WINDOW_MS) {
      windowStartMs = nowMs;
      aheadBeforeMs = aheadMs;
      aheadMs = UNKNOWN;
    }
    aheadMs = Math.max(aheadMs, clusterTimeMs - nowMs);
  }

  /** Whether the switch's clock is known to be too far off to put live traffic in its epochs. */
  boolean disagrees() {
    long promptestMs = Math.max(aheadMs, aheadBeforeMs);
    long beforeMs = clock.monotonicMs();
    long unixMs = clock.unixMs();
    return promptestMs != UNKNOWN
        && (unixMs < beforeMs + promptestMs - MAX_ERROR_MS
            || unixMs > clock.monotonicMs() + promptestMs + MAX_ERROR_MS);
  }
}
