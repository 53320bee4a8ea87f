package org.highwater.traffic.live;

/**
 * The largest of a stream's recent values, and how fast they came. Recent means the present window
 * and the one before, each of which lasts for an epoch and for 16 values, whichever is longer.
 */
final class RecentMaximum {
  private static final int WINDOW_MS = 5_000;
  private static final int WINDOW_VALUES = 16;

  private long present;
  private long earlier;
  private long presentCount;
  private long earlierCount;
  private long presentFromMs;
  private long earlierFromMs;
  private long lastMs;

  void add(long value, long nowMs) {
    if (count() == 0) {
      presentFromMs = nowMs;
      earlierFromMs = nowMs;
    } else if (presentCount >= WINDOW_VALUES && Math.abs(nowMs - presentFromMs) >= WINDOW_MS) {
      earlier = present;
      earlierCount = presentCount;
      earlierFromMs = presentFromMs;
      present = 0;
      presentCount = 0;
      presentFromMs = nowMs;
    }
    present = Math.max(present, value);
    presentCount++;
    lastMs = nowMs;
  }

  long get() {
    return Math.max(present, earlier);
  }

  /** Takes back whatever was larger. */
  void limit(long value) {
    present = Math.min(present, value);
    earlier = Math.min(earlier, value);
  }

  long count() {
    return presentCount + earlierCount;
  }

  double valuesPerMs() {
    return count() / (double) Math.max(1, lastMs - earlierFromMs);
  }
}
