package org.highwater.agent;

import org.highwater.core.time.Clock;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.message.Downstream;

/**
 * Tells how far a switch's clock is from the voters'. A message from its home shows the least that
 * cluster time can be, and the arrival of its own status shows the most. The promptest recent ones
 * give an interval as wide as one round trip, as in NTP (RFC 5905). Nothing shows where in it the
 * truth lies, so the clock must be near enough to both ends.
 */
final class ClusterClock {
  /** The error that clocks are allowed, and 5 ms for the rounding and jitter of the readings. */
  private static final int MAX_ERROR_MS = TimeBudget.CLOCK_ERROR_MS + 5;

  /** Bounds that cross by so much show that cluster time has stepped. Chosen by judgement. */
  private static final int STEP_MS = 100;

  /** It remembers two of these. Chosen by judgement: a queue empties once in so long. */
  private static final int WINDOW_MS = 15_000;

  /** How far cluster time is ahead of the monotonic clock. */
  private record Bounds(long leastMs, long mostMs) {
    static final Bounds NONE = new Bounds(Long.MIN_VALUE, Long.MAX_VALUE);

    Bounds and(Bounds other) {
      return new Bounds(Math.max(leastMs, other.leastMs), Math.min(mostMs, other.mostMs));
    }
  }

  private final Clock clock;
  private long windowStartMs;
  private Bounds present = Bounds.NONE;
  private Bounds earlier = Bounds.NONE;
  private Bounds latest = Bounds.NONE;

  /** The least that cluster time was ahead of the monotonic clock, while it was undisputed. */
  private long carriedMs = Long.MIN_VALUE;

  ClusterClock(Clock clock) {
    this.clock = clock;
    windowStartMs = clock.monotonicMs();
  }

  void hear(Downstream news) {
    if (news.getClusterTimeMs() == 0) {
      return;
    }
    long nowMs = clock.monotonicMs();
    if (nowMs - windowStartMs >= WINDOW_MS) {
      windowStartMs = nowMs;
      earlier = present;
      present = Bounds.NONE;
    }
    latest =
        new Bounds(
            news.getClusterTimeMs() - nowMs,
            news.hasClusterAheadMs() ? news.getClusterAheadMs() : Long.MAX_VALUE);
    present = present.and(latest);
    Bounds all = present.and(earlier);
    if (all.leastMs - STEP_MS > all.mostMs) {
      earlier = Bounds.NONE;
      present = latest;
    }
    if (!news.getTimeDisputed()) {
      // Recent messages limit it, so it follows a time that is set back, but no single delay.
      carriedMs = Math.clamp(carriedMs, latest.leastMs, present.and(earlier).leastMs);
    }
  }

  /**
   * A Unix time that has surely come, whatever any wall clock has done since; 0 if none is known.
   */
  long carriedUnixMs() {
    return carriedMs == Long.MIN_VALUE ? 0 : clock.monotonicMs() + carriedMs;
  }

  /** Whether the switch's clock is surely too far behind. A slow message can only hide that. */
  boolean isSlow() {
    // In this order, so that a pause in between makes the clock seem fast.
    long nowMs = clock.monotonicMs();
    return clock.unixMs() - nowMs + 2 * TimeBudget.CLOCK_ERROR_MS < latest.leastMs;
  }

  /** Whether the switch's clock may be too far off to put live traffic in its epochs. */
  boolean disagrees() {
    Bounds all = present.and(earlier);
    if (all.equals(Bounds.NONE)) {
      return false;
    }
    // Until a status has been answered there is one end, which may be half a round trip old.
    boolean oneWay = all.mostMs == Long.MAX_VALUE;
    long mostMs = oneWay ? all.leastMs + TimeBudget.MAX_ROUND_TRIP_MS / 2 : all.mostMs;
    long beforeMs = clock.monotonicMs();
    long unixMs = clock.unixMs();
    return unixMs < beforeMs + Math.max(all.leastMs, mostMs) - MAX_ERROR_MS
        || unixMs > clock.monotonicMs() + Math.min(all.leastMs, mostMs) + MAX_ERROR_MS;
  }
}
