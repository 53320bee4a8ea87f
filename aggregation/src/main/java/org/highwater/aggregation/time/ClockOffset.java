package org.highwater.aggregation.time;

/**
 * Another node's Unix time less this one's monotonic time. Delay only ever makes a sample too low,
 * so the highest of the last one or two windows is the best.
 */
final class ClockOffset {

  private final int windowMs;
  private long current = Long.MIN_VALUE;
  private long previous = Long.MIN_VALUE;
  private long windowStartMs;

  ClockOffset(int windowMs) {
    this.windowMs = windowMs;
  }

  void sample(long offsetMs, long nowMs) {
    if (current == Long.MIN_VALUE || nowMs - windowStartMs > windowMs) {
      previous = current;
      current = Long.MIN_VALUE;
      windowStartMs = nowMs;
    }
    current = Math.max(current, offsetMs);
  }

  void forget() {
    current = Long.MIN_VALUE;
  }

  boolean isKnown() {
    return current != Long.MIN_VALUE;
  }

  long orElse(long unknownMs) {
    return isKnown() ? get() : unknownMs;
  }

  long get() {
    return Math.max(current, previous);
  }
}
