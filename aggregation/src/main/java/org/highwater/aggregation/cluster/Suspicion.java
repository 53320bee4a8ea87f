package org.highwater.aggregation.cluster;

import org.highwater.core.time.TimeBudget;

/**
 * For how long one coordinator has been under suspicion. One that keeps leaving the view, as on a
 * lossy link, is never out for long at a time. So a suspicion ends only after a calm.
 */
final class Suspicion {
  /** A lossy link is late again well within this, and a healthy machine is not. By judgement. */
  static final int CALM_MS = TimeBudget.EXPIRY_MS;

  private static final long NEVER = Long.MIN_VALUE / 2;

  private long sinceMs;
  private long outMs = NEVER;
  private long inMs = NEVER;

  /** The coordinator is out of the view now. Returns how long ago the suspicion began. */
  long noteOut(long now) {
    sinceMs = now - outMs > CALM_MS ? now : sinceMs;
    outMs = now;
    return now - sinceMs;
  }

  void noteIn(long now) {
    inMs = now;
  }

  /** The coordinator stood still from then until now. */
  void noteAway(long fromMs, long now) {
    noteOut(fromMs);
    outMs = now;
    inMs = NEVER;
  }

  void end() {
    outMs = NEVER;
  }

  /** Whether the coordinator left the view once, and has run without a break ever since. */
  boolean isOneOutage() {
    return inMs != NEVER && inMs <= sinceMs;
  }
}
