package org.highwater.traffic.collector;

import org.highwater.core.time.TimeBudget;

/**
 * Tells how long before its arrival a packet sample was taken, by a clock that runs right but may
 * show any time. Nothing arrives before it is stamped, so the promptest stamp so far sets that
 * clock against this host's. Ages are too low by the delay of that one stamp, which the times in
 * the datagrams' headers limit.
 */
final class RecordAges {
  /** The clocks may drift apart by a millisecond in this long: 100 parts in a million. */
  private static final int MS_PER_DRIFT_MS = 10_000;

  /** Routers' longest default timeout, and a minute. An older stamp is of another clock. */
  static final int OLDEST_MS = FlowTimeouts.LONGEST_ABSENCE_MS / 2 + 60_000;

  private final Runnable onMisplaced;
  private boolean known;
  private long promptestStamp;
  private long promptestArrivalMs;

  /** The longest that the promptest stamp can have waited. */
  private long mostDelayMs = OLDEST_MS;

  /**
   * @param onMisplaced is run when a stamp shows that earlier ages were lower than was thought
   *     possible, or are of another clock
   */
  RecordAges(Runnable onMisplaced) {
    this.onMisplaced = onMisplaced;
  }

  /**
   * Takes a time on the clock of the datagram's header, which is cut to seconds. Returns the least
   * that its age can be, or 0 if it cannot be of that clock.
   */
  long ofTime(long timeMs, long headerMs, long arrivalMs) {
    long mostMs = headerMs + StreamIntake.HEADER_ERROR_MS - timeMs;
    if (mostMs < 0 || mostMs > OLDEST_MS) {
      return 0;
    }
    take(Math.max(headerMs, timeMs), arrivalMs);
    mostDelayMs =
        Math.min(mostDelayMs, StreamIntake.HEADER_ERROR_MS - leastAgeMs(headerMs, arrivalMs));
    return Math.clamp(leastAgeMs(timeMs, arrivalMs), 0, mostMs);
  }

  private void take(long stamp, long arrivalMs) {
    int ageMs = leastAgeMs(stamp, arrivalMs);
    if (known && ageMs > 0 && ageMs <= OLDEST_MS) {
      return;
    }
    boolean sameClock = known && ageMs <= 0 && ageMs >= -CollectorSettings.MAX_DELAY_MS;
    boolean mayBeTooLow = mostDelayMs > TimeBudget.CLOCK_ERROR_MS;
    if (known && !(sameClock && (ageMs >= -TimeBudget.CLOCK_ERROR_MS || mayBeTooLow))) {
      onMisplaced.run();
    }
    mostDelayMs = sameClock ? mostDelayMs + ageMs : OLDEST_MS;
    known = true;
    promptestStamp = stamp;
    promptestArrivalMs = arrivalMs;
  }

  /** A stamp may wrap at 32 bits. */
  private int leastAgeMs(long stamp, long arrivalMs) {
    long sinceMs = arrivalMs - promptestArrivalMs;
    return (int) (promptestStamp + sinceMs - sinceMs / MS_PER_DRIFT_MS - stamp);
  }
}
