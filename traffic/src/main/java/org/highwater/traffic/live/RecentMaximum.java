package org.highwater.traffic.live;

/**
 * The largest of a stream's recent values, and how fast they came. Recent means the present window
 * and the one before, each of which lasts for its time and for 16 values, whichever is longer.
 */
public final class RecentMaximum {
  private static final int WINDOW_VALUES = 16;

  private final int windowMs;
  private long present;
  private long earlier;
  private long presentCount;
  private long earlierCount;
  private long presentFromMs;
  private long earlierFromMs;
  private long lastMs;

  public RecentMaximum(int windowMs) {
    this.windowMs = windowMs;
  }

  public void add(long value, long nowMs) {
    // Within one moment, only a window that has just had its 16 values can end.
    if (nowMs != lastMs || presentCount <= WINDOW_VALUES) {
      moveTo(nowMs);
    }
    present = Math.max(present, value);
    presentCount++;
  }

  private void moveTo(long nowMs) {
    if (count() == 0) {
      presentFromMs = nowMs;
      earlierFromMs = nowMs;
    } else if (presentCount >= WINDOW_VALUES && Math.abs(nowMs - presentFromMs) >= windowMs) {
      earlier = present;
      earlierCount = presentCount;
      earlierFromMs = presentFromMs;
      present = 0;
      presentCount = 0;
      presentFromMs = nowMs;
    }
    lastMs = nowMs;
  }

  public long get() {
    return Math.max(present, earlier);
  }

  /** Takes back whatever was larger. */
  public void limit(long value) {
    present = Math.min(present, value);
    earlier = Math.min(earlier, value);
  }

  public long count() {
    return presentCount + earlierCount;
  }

  public double valuesPerMs() {
    return count() / (double) Math.max(1, lastMs - earlierFromMs);
  }
}
