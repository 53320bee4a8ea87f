package org.highwater.consensus.seats;

/**
 * A lower bound on how far one run's monotonic clock is ahead of this machine's. A machine that is
 * put back with its memory has lost the time since its snapshot, and so falls below the bound.
 *
 * <p>As in NTP, each message has the sender's time and echoes the receiver's. That brackets the
 * offset however long the message was on its way, so no delay or pause looks like lost time.
 *
 * @param atMs when the bound held, on this machine's monotonic clock
 */
public record ClockOffset(Run run, long atLeastMs, long atMs) {
  /** Lets a virtual machine be migrated, which stops its clock briefly. Chosen by hand. */
  static final int TOLERANCE_MS = 500;

  /** Two clocks that NTP slews in opposite directions part by a millisecond in this many. */
  private static final int MS_PER_DRIFTED_MS = 1_000;

  /** Whether an offset of at most so much shows that the other clock has lost time. */
  boolean isBrokenBy(long atMostMs, long nowMs) {
    return atMostMs < afterDrift(nowMs) - TOLERANCE_MS;
  }

  /** With a new bracket. The bound follows a clock that is slow, and ignores a late message. */
  ClockOffset within(long fromMs, long toMs, long nowMs) {
    return new ClockOffset(run, Math.min(toMs, Math.max(fromMs, afterDrift(nowMs))), nowMs);
  }

  private long afterDrift(long nowMs) {
    return atLeastMs - (nowMs - atMs) / MS_PER_DRIFTED_MS;
  }
}
