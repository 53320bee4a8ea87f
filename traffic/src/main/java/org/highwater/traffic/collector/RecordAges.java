package org.highwater.traffic.collector;

import org.highwater.core.time.TimeBudget;

/**
 * Tells how long before its arrival a record ended, by a clock that runs right but may show any
 * time. Nothing arrives before it is stamped, so the promptest stamp so far sets that clock against
 * this host's. Ages are too low by the delay of that one stamp, which the exporter's timeouts
 * limit: beside a flow that it held for as long as they allow, the promptest cannot have waited.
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
  private long lastUptimeArrivalMs;

  /** The longest that the promptest stamp can have waited. */
  private long mostDelayMs = OLDEST_MS;

  /**
   * @param onMisplaced is run when a stamp shows that earlier ages were too low
   */
  RecordAges(Runnable onMisplaced) {
    this.onMisplaced = onMisplaced;
  }

  /** The exporter may have restarted, or its clock been set. */
  void forget() {
    known = false;
  }

  /**
   * Forgets at an uptime that has gone back so far that it can have begun since the last one came.
   */
  void forgetIfRestarted(long uptimeMs, long arrivalMs) {
    known &= uptimeMs >= promptestStamp || uptimeMs > arrivalMs - lastUptimeArrivalMs;
    lastUptimeArrivalMs = arrivalMs;
  }

  /** For a time on the clock of the datagram's header, which is cut to seconds. */
  long ofTime(long timeMs, long headerMs, long arrivalMs) {
    long mostMs = headerMs + StreamIntake.HEADER_ERROR_MS - timeMs;
    if (mostMs < 0 || mostMs > OLDEST_MS) {
      return 0;
    }
    ofUptime(Math.max(headerMs, timeMs), arrivalMs);
    return Math.min(mostMs, ofUptime(timeMs, arrivalMs));
  }

  /** For a stamp in milliseconds, which may wrap at 32 bits. */
  long ofUptime(long stamp, long arrivalMs) {
    long sinceMs = arrivalMs - promptestArrivalMs;
    int ageMs = (int) (promptestStamp + sinceMs - sinceMs / MS_PER_DRIFT_MS - stamp);
    if (known && ageMs > 0 && ageMs <= OLDEST_MS) {
      return ageMs;
    }
    if (known && Math.abs((long) ageMs) > TimeBudget.CLOCK_ERROR_MS) {
      onMisplaced.run();
    }
    boolean sameClock = known && ageMs <= 0 && ageMs >= -CollectorSettings.MAX_DELAY_MS;
    mostDelayMs = sameClock ? mostDelayMs + ageMs : OLDEST_MS;
    known = true;
    promptestStamp = stamp;
    promptestArrivalMs = arrivalMs;
    return 0;
  }

  /** Takes an age that was just given, of something that the exporter holds for at most so long. */
  void limit(long ageMs, long timeoutMs) {
    mostDelayMs = Math.min(mostDelayMs, timeoutMs - ageMs);
  }

  /** Whether the ages so far may be too low by more than clocks may differ. */
  boolean mayBeTooLow() {
    return known && mostDelayMs > TimeBudget.CLOCK_ERROR_MS;
  }
}
