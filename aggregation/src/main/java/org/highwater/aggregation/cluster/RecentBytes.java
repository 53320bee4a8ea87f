package org.highwater.aggregation.cluster;

import org.highwater.core.time.TimeBudget;

/** The rate at which bytes arrived in the last 200 ms, by a sliding window of slices. */
final class RecentBytes {
  static final int WINDOW_MS = 200;

  private static final int SLICE_MS = TimeBudget.HEARTBEAT_MS / 2;

  /** Those of the window, and the one that is being filled. */
  private final long[] slices = new long[WINDOW_MS / SLICE_MS + 1];

  private long slice = Long.MIN_VALUE / 2;

  void add(long bytes, long now) {
    slide(now);
    slices[Math.floorMod(slice, slices.length)] += bytes;
  }

  long perSecond(long now) {
    slide(now);
    long sum = -slices[Math.floorMod(slice, slices.length)];
    for (long bytes : slices) {
      sum += bytes;
    }
    return sum * 1_000 / WINDOW_MS;
  }

  private void slide(long now) {
    long last = Math.floorDiv(now, SLICE_MS);
    for (slice = Math.max(slice, last - slices.length); slice < last; ) {
      slices[Math.floorMod(++slice, slices.length)] = 0;
    }
  }
}
