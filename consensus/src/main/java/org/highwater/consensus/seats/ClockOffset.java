package org.highwater.consensus.seats;

import org.jspecify.annotations.Nullable;

/**
 * A lower bound on how far one run's monotonic clock is ahead of this machine's. A machine that is
 * put back with its memory has lost the time since its snapshot, and so falls below the bound.
 *
 * <p>As in NTP, each message has the sender's time and echoes the receiver's. That brackets the
 * offset however long the message was on its way, so no delay or pause looks like lost time.
 *
 * @param atMs when the bound last held, or when it broke, on this machine's monotonic clock
 * @param broken that clock has lost time, or this machine's has gained some
 * @param slewedMs this machine's {@link ClockSlew} at that time; null in an earlier release's mark
 */
public record ClockOffset(
    Run run, long atLeastMs, long atMs, boolean broken, @Nullable Long slewedMs) {
  /** Lets a virtual machine be migrated, which stops its clock briefly. Chosen by hand. */
  static final int TOLERANCE_MS = 500;

  /** Two clocks that NTP slews in opposite directions part by a millisecond in this many. */
  private static final int MS_PER_DRIFTED_MS = 1_000;

  /** With a new bracket. The bound follows a clock that is slow, and ignores a late message. */
  ClockOffset within(long fromMs, long toMs, long nowMs, long nowSlewedMs) {
    if (broken) {
      return this;
    }
    long gainedMs = slewedMs == null ? 0 : Math.max(0, nowSlewedMs - slewedMs);
    long boundMs = atLeastMs - (nowMs - atMs) / MS_PER_DRIFTED_MS - gainedMs;
    return new ClockOffset(
        run,
        Math.min(toMs, Math.max(fromMs, boundMs)),
        nowMs,
        toMs < boundMs - TOLERANCE_MS,
        nowSlewedMs);
  }
}
