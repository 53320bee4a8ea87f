package org.highwater.traffic.collector;

import org.highwater.core.time.TimeBudget;

/**
 * Tells how long before its arrival a record ended, by a clock that runs right but may show any
 * time. Nothing arrives before it is stamped, so the promptest stamp so far sets that clock against
 * this host's. Ages are too low by the delay of that one stamp. The headers' times limit that, and
 * so do the exporter's timeouts: no flow had outlasted them yet at the export before its own.
 */
final class RecordAges {
  /** The clocks may drift apart by a millisecond in this long: 100 parts in a million. */
  private static final int MS_PER_DRIFT_MS = 10_000;

  /** Routers' longest default timeout, and a minute. An older stamp is of another clock. */
  static final int OLDEST_MS = FlowTimeouts.LONGEST_ABSENCE_MS / 2 + 60_000;

  /** Chosen, not measured: datagrams that come within this may be of one scan of the cache. */
  private static final int BURST_MS = 40;

  /** Scans a second apart leave so much doubt about times in whole seconds. */
  private static final int ROUGHEST_MS = 2_000 + TimeBudget.CLOCK_ERROR_MS;

  private final Runnable onMisplaced;
  private boolean known;
  private int coarsestMs;
  private long firstArrivalMs;
  private long promptestStamp;
  private long promptestArrivalMs;
  private long lastUptimeArrivalMs;

  /** The longest that the promptest stamp can have waited. */
  private long mostDelayMs = OLDEST_MS;

  /** The most, within that, by which a flow has seemed to come before its timeout. */
  private long likelyDelayMs;

  // When the present burst of stamps began to arrive, and the one before it.
  private long burstMs;
  private long earlierBurstMs;
  private boolean burstWasDelayed;

  /**
   * @param onMisplaced is run when a stamp shows that earlier ages were lower than was thought
   *     possible, or are of another clock
   */
  RecordAges(Runnable onMisplaced) {
    this.onMisplaced = onMisplaced;
  }

  /** The exporter may have restarted, or its clock been set. */
  void forget() {
    known = false;
  }

  /** Takes a time on the clock of the datagram's header, which is cut to seconds. */
  void takeTime(long timeMs, long headerMs, long arrivalMs) {
    take(Math.max(headerMs, timeMs), arrivalMs);
    limitAge(headerMs, arrivalMs, StreamIntake.HEADER_ERROR_MS);
  }

  /** Whether a time can be on the clock of this header. */
  static boolean fits(long timeMs, long headerMs) {
    long mostMs = headerMs + StreamIntake.HEADER_ERROR_MS - timeMs;
    return mostMs >= 0 && mostMs <= OLDEST_MS;
  }

  /** Takes such a time, and gives the least that its age can be. */
  long ofTime(long timeMs, long headerMs, long arrivalMs) {
    if (!fits(timeMs, headerMs)) {
      return 0;
    }
    takeTime(timeMs, headerMs, arrivalMs);
    return Math.clamp(
        leastAgeMs(timeMs, arrivalMs), 0, headerMs + StreamIntake.HEADER_ERROR_MS - timeMs);
  }

  /** Returns true if it has gone back so far that it can have begun since the last one came. */
  boolean takeUptime(long uptimeMs, long arrivalMs) {
    boolean wrapped =
        (promptestStamp > Integer.MAX_VALUE || promptestStamp < promptestArrivalMs - firstArrivalMs)
            && Math.abs((long) leastAgeMs(uptimeMs, arrivalMs)) <= CollectorSettings.MAX_DELAY_MS;
    boolean restarted =
        known
            && !wrapped
            && uptimeMs < promptestStamp
            && uptimeMs <= arrivalMs - lastUptimeArrivalMs;
    known &= !restarted;
    lastUptimeArrivalMs = arrivalMs;
    take(uptimeMs, arrivalMs);
    return restarted;
  }

  private void take(long stamp, long arrivalMs) {
    if (!known || arrivalMs - burstMs >= BURST_MS) {
      earlierBurstMs = known && !burstWasDelayed ? burstMs : arrivalMs - OLDEST_MS;
      burstWasDelayed = false;
      burstMs = arrivalMs;
    }
    int ageMs = leastAgeMs(stamp, arrivalMs);
    if (known && ageMs > 0 && ageMs <= OLDEST_MS) {
      return;
    }
    boolean sameClock = known && ageMs <= 0 && ageMs >= -CollectorSettings.MAX_DELAY_MS;
    if (known && !(sameClock && (ageMs >= -TimeBudget.CLOCK_ERROR_MS || mayBeTooLow()))) {
      onMisplaced.run();
    }
    mostDelayMs = sameClock ? mostDelayMs + ageMs : OLDEST_MS;
    firstArrivalMs = sameClock ? firstArrivalMs : arrivalMs;
    likelyDelayMs = sameClock ? likelyDelayMs + ageMs : 0;
    known = true;
    promptestStamp = stamp;
    promptestArrivalMs = arrivalMs;
  }

  /** A stamp may wrap at 32 bits. */
  int leastAgeMs(long stamp, long arrivalMs) {
    long sinceMs = arrivalMs - promptestArrivalMs;
    return (int) (promptestStamp + sinceMs - sinceMs / MS_PER_DRIFT_MS - stamp);
  }

  /** Of a stamp that it has taken. */
  long ageMs(long stamp, long arrivalMs) {
    return Math.max(0, leastAgeMs(stamp, arrivalMs))
        + Math.max(0, Math.min(likelyDelayMs, mostDelayMs));
  }

  /** A flow has just arrived that the exporter's first scan after this stamp had to send. */
  void expired(long dueStamp, int laterMs, long arrivalMs) {
    // Earlier stamps may have been as coarse.
    mostDelayMs += Math.max(0, laterMs - coarsestMs);
    coarsestMs = Math.max(coarsestMs, laterMs);
    limitAge(dueStamp, earlierBurstMs, laterMs);
    long earlyMs = -leastAgeMs(dueStamp, arrivalMs);
    likelyDelayMs = likelyDelayMs > mostDelayMs ? 0 : likelyDelayMs;
    likelyDelayMs = earlyMs > mostDelayMs ? likelyDelayMs : Math.max(likelyDelayMs, earlyMs);
  }

  /** This stamp, which it has taken, had at most that age. */
  void limitAge(long stamp, long arrivalMs, long mostMs) {
    mostDelayMs = Math.min(mostDelayMs, mostMs - leastAgeMs(stamp, arrivalMs));
  }

  /** The present burst may have been delayed on its way, so it shows no time of a scan. */
  void distrustBurst() {
    burstWasDelayed = true;
  }

  /** Whether a bound can cover their error, after prompter stamps have been awaited so long. */
  boolean isRoughlyPlaced(long nowMs, long awaitedMs) {
    return mostDelayMs <= ROUGHEST_MS && nowMs - firstArrivalMs >= awaitedMs;
  }

  /** The most by which {@link #leastAgeMs} is too low. */
  long errorMs() {
    return Math.max(0, mostDelayMs);
  }

  /** Whether the ages so far may be too low by more than clocks may differ. */
  boolean mayBeTooLow() {
    return known && mostDelayMs > TimeBudget.CLOCK_ERROR_MS;
  }
}
