package org.highwater.aggregation.cluster;

import org.highwater.core.time.TimeBudget;

/**
 * How fast one peer may send spare copies here. There is no limit until its heartbeats stand in a
 * queue. The limit then falls below what was arriving, and doubles in each second without a queue.
 * A {@link CongestionWindow} cannot do that, as its two frames are more than a narrow link's queue.
 */
final class CopyRate {
  static final long UNLIMITED = Long.MAX_VALUE;

  /** Two or three heartbeats. */
  private static final int STANDING_MS = 100;

  private static final double DECREASE = 0.7;
  private static final int MIN_BYTES_PER_SECOND = 16_000;

  /** The limit is lifted when no queue has stood for two epochs. */
  private static final int LIFT_MS = 10_000;

  final RecentBytes received = new RecentBytes();

  private long decreasedTo;
  private long decreasedMs = Long.MIN_VALUE / 2;

  long bytesPerSecond(QueueDelay delay, long now) {
    long rate =
        now - decreasedMs > LIFT_MS
            ? UNLIMITED
            : (long) (decreasedTo * Math.pow(2, (now - decreasedMs) / 1e3));
    long arriving = received.perSecond(now);
    if (arriving > 0
        && delay.standsSince(now - STANDING_MS)
        && now - decreasedMs > STANDING_MS + TimeBudget.HEARTBEAT_MS) {
      decreasedTo = Math.max(MIN_BYTES_PER_SECOND, (long) (DECREASE * Math.min(rate, arriving)));
      decreasedMs = now;
      return decreasedTo;
    }
    return rate;
  }
}
