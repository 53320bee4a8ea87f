package org.highwater.agent;

import org.highwater.core.time.Clock;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.message.Downstream;

/**
 * Tells how far a switch's clock is from the voters'. A message from its home shows the least that
 * cluster time can be, and the arrival of its own status shows the most. The promptest recent ones
 * give an interval as wide as one round trip, as in NTP (RFC 5905). Nothing shows where in it the
 * truth lies, so what either end would misplace is left to {@link ClockDoubts}.
 */
final class ClusterClock {
  /** For the rounding and jitter of the readings. */
  private static final int JITTER_MS = 5;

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

  /** By how much the clock may be further off than clocks are allowed to be. */
  record Excess(long aheadMs, long behindMs) {
    static final Excess NONE = new Excess(0, 0);

    private boolean isWithin(Excess other) {
      return aheadMs <= other.aheadMs + JITTER_MS && behindMs <= other.behindMs + JITTER_MS;
    }
  }

  private final Clock clock;
  private long windowStartMs;
  private Bounds present = Bounds.NONE;
  private Bounds earlier = Bounds.NONE;
  private Bounds latest = Bounds.NONE;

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
  }

  /** Whether the switch's clock is surely too far behind. A slow message can only hide that. */
  boolean isSlow() {
    // In this order, so that a pause in between makes the clock seem fast.
    long nowMs = clock.monotonicMs();
    return clock.unixMs() - nowMs + 2 * TimeBudget.CLOCK_ERROR_MS < latest.leastMs;
  }

  /** Whether the clock is surely too far off, or may be further off than this allows for. */
  boolean disagrees(Excess covered) {
    return !excess(/* worst= */ false).isWithin(Excess.NONE)
        || !excess(/* worst= */ true).isWithin(covered);
  }

  /** As much of the worst excess as a round trip can leave unknown. */
  Excess doubt() {
    Excess worst = excess(/* worst= */ true);
    return new Excess(
        Math.min(worst.aheadMs, TimeBudget.MAX_ROUND_TRIP_MS),
        Math.min(worst.behindMs, TimeBudget.MAX_ROUND_TRIP_MS));
  }

  private Excess excess(boolean worst) {
    Bounds all = present.and(earlier);
    if (all.equals(Bounds.NONE)) {
      return Excess.NONE;
    }
    // Until a status has been answered there is one end, which may be half a round trip old.
    boolean oneWay = all.mostMs == Long.MAX_VALUE;
    long mostMs = oneWay ? all.leastMs + TimeBudget.MAX_ROUND_TRIP_MS / 2 : all.mostMs;
    long lowMs = Math.min(all.leastMs, mostMs);
    long highMs = Math.max(all.leastMs, mostMs);
    long beforeMs = clock.monotonicMs();
    long unixMs = clock.unixMs();
    long aheadMs = unixMs - clock.monotonicMs() - (worst ? lowMs : highMs);
    long behindMs = beforeMs + (worst ? highMs : lowMs) - unixMs;
    return new Excess(
        Math.max(0, aheadMs - TimeBudget.CLOCK_ERROR_MS),
        Math.max(0, behindMs - TimeBudget.CLOCK_ERROR_MS));
  }
}
