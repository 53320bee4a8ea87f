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
  private long lastMs = NEVER;

  /** The coordinator is out of the view now. Returns how long ago the suspicion began. */
  long renew(long now) {
    sinceMs = now - lastMs > CALM_MS ? now : sinceMs;
    lastMs = now;
    return now - sinceMs;
  }

  void end() {
    lastMs = NEVER;
  }

  /** The coordinator was away from then until now. */
  void cover(long fromMs, long now) {
    renew(fromMs);
    lastMs = now;
  }
}
