package org.highwater.aggregation.cluster;

import org.highwater.core.time.TimeBudget;

/**
 * Another node's Unix time less this one's monotonic time. Delay only ever makes a sample too low,
 * so the highest of the last few seconds is the best.
 */
final class ClockOffset {

  private long current = Long.MIN_VALUE;
  private long previous = Long.MIN_VALUE;
  private long windowStartMs;

  void sample(long theirUnixMs, long nowMs) {
    if (current == Long.MIN_VALUE || nowMs - windowStartMs > TimeBudget.EXPIRY_MS) {
      previous = current;
      current = Long.MIN_VALUE;
      windowStartMs = nowMs;
    }
    current = Math.max(current, theirUnixMs - nowMs);
  }

  boolean isKnown() {
    return current != Long.MIN_VALUE;
  }

  long get() {
    return Math.max(current, previous);
  }
}
