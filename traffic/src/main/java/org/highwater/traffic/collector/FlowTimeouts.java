package org.highwater.traffic.collector;

import java.util.Locale;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.decode.StatedFact;
import org.highwater.traffic.export.ExportSink;
import org.highwater.traffic.export.StreamId;
import org.highwater.traffic.live.OpenEpochs;
import org.highwater.traffic.live.RecentMaximum;
import org.jspecify.annotations.Nullable;

/**
 * Knows how long one stream's exporter holds a flow, from the operator or from options records. The
 * records' own ages can show that it is longer, but never that it is short, since each monitor has
 * timeouts of its own. It has the router wait that long, or marks epochs as incomplete if no answer
 * can.
 */
final class FlowTimeouts {
  /**
   * However late a record is, the switch tries again after this. It is twice the 30 minutes that
   * routers have as their longest default timeout.
   */
  static final int LONGEST_ABSENCE_MS = 3_600_000;

  private static final int USUAL_SCAN_MS = 1_000;

  private final Router router;
  private final CollectorSettings settings;
  private final OpenEpochs epochs;
  private final StreamId id;
  private final FlowStallDetector stalls;

  /** The longest that it has been seen to hold traffic when nothing was wrong. */
  private long shownHoldMs;

  // The longest of each kind that its options records state at present, or 0.
  private long statedActiveMs;
  private long statedIdleMs;

  /** How long either timeout explains. Some exporters keep every flow until the active one. */
  private long eitherMs;

  /** Whether one timeout after the other cannot be waited for. */
  private boolean bothAreTooLong;

  /** Whether a record has spanned some time, which refutes options that state no flow cache. */
  private boolean hasCache;

  /** How much longer than its timeouts explain its recent records had waited for export. */
  private final RecentMaximum queuedMs = new RecentMaximum(CollectorSettings.USUAL_TIMEOUT_MS);

  /** When it last showed that an idle flow is not exported at the active timeout. */
  private long heldForBothMs = Long.MIN_VALUE;

  /** How long its recent records had been idle when they came. */
  private final RecentMaximum idledMs = new RecentMaximum(CollectorSettings.USUAL_TIMEOUT_MS);

  FlowTimeouts(Router router, StreamId id, FlowStallDetector stalls) {
    this.router = router;
    this.id = id;
    this.stalls = stalls;
    settings = router.settings;
    epochs = router.epochs;
    setStated(0, 0);
  }

  private void setStated(long activeMs, long idleMs) {
    statedActiveMs = activeMs;
    statedIdleMs = idleMs;
    eitherMs = Math.max(idleHoldMs(), CollectorSettings.holdMs(activeMs()));
    bothAreTooLong = activeMs() + idleMs() > CollectorSettings.MAX_DELAY_MS;
  }

  /**
   * The longest timeout in the options, if they state an active one that can be waited for; or 0.
   */
  int statedMs() {
    return statedActiveMs > 0 && statedHoldMs() <= router.delay.ms() ? (int) statedHoldMs() : 0;
  }

  private long statedHoldMs() {
    return Math.max(statedActiveMs, statedIdleMs);
  }

  /** As the operator or the options state it, or 0. */
  private long activeMs() {
    return Math.max(statedActiveMs, settings.activeTimeoutMs());
  }

  /** How long a flow may stay in the cache after its last packet. */
  private long idleHoldMs() {
    return CollectorSettings.holdMs(idleMs());
  }

  private long idleMs() {
    return statedIdleMs > 0
        ? statedIdleMs
        : Math.max(CollectorSettings.USUAL_TIMEOUT_MS, activeMs());
  }

  private void checkIdleTime(long startMs, long endMs, long nowMs, boolean heldUp) {
    queuedMs.add(Math.max(0, nowMs - endMs - eitherMs), nowMs);
    if (bothAreTooLong
        && nowMs - endMs >= idleMs()
        && nowMs - startMs > eitherMs + queuedMs.get() + CollectorSettings.EXPIRY_SCAN_MS
        && !heldUp) {
      heldForBothMs = nowMs;
    } else if (!heldUp) {
      idledMs.add(nowMs - endMs, nowMs);
    }
  }

  /** Null unless it may hold a flow for both timeouts in turn, and so outlast the longest wait. */
  @Nullable Doubt holdsTooLong(long nowMs) {
    long knownIdleMs = statedIdleMs > 0 ? statedIdleMs : idledMs.get();
    boolean addUp = activeMs() + knownIdleMs > CollectorSettings.MAX_DELAY_MS;
    boolean refuted = heldForBothMs > nowMs - ExportDelay.RAISED_MS;
    return refuted || (addUp && !settings.states(StatedFact.CUTS_IDLE_FLOWS))
        ? new Doubt(Counter.EXPORTER_TIMEOUTS_ADD_UP, id, 0)
        : null;
  }

  /**
   * How long after a close the stream may still export traffic from before it. An exporter such as
   * pmacct checks the active timeout only when a packet comes, so a flow that stops just short of
   * that one waits out the idle one too.
   */
  long bothTimeoutsMs() {
    boolean delayIsEnough = router.delay.isFixed() && settings.states(StatedFact.CUTS_IDLE_FLOWS);
    return activeMs() == 0 || delayIsEnough
        ? 0
        : Math.min(CollectorSettings.MAX_DELAY_MS, activeMs() + idleHoldMs() + queuedMs.get());
  }

  /** How much longer than the export delay a flow that the exporter fails to send may be held. */
  long heldBeyondDelayMs() {
    boolean cuts = settings.states(StatedFact.CUTS_IDLE_FLOWS);
    return cuts ? 0 : Math.max(0, bothTimeoutsMs() - router.delay.ms());
  }

  /** How long after a close a long flow that spans it may be in the exporter's queue; or 0. */
  long queuedUntilMs() {
    return queuedMs.get() == 0 || activeMs() == 0 ? 0 : activeMs() + queuedMs.get();
  }

  void forgetShownHold() {
    shownHoldMs = 0;
  }

  boolean areKnown() {
    return statedActiveMs > 0 || settings.timeoutStated();
  }

  /** Nothing but its timeouts can explain this age, so the wait stays with the stream. */
  private void alwaysWaitFor(long ageMs) {
    if (router.delay.extendFor(ageMs)) {
      shownHoldMs = Math.max(shownHoldMs, ageMs);
    }
  }

  private boolean cameAtItsTimeout(long ageMs, long idleMs) {
    long overdueMs = Math.max(ageMs - activeMs(), idleMs - statedIdleMs);
    return statedIdleMs > 0
        && overdueMs >= -TimeBudget.CLOCK_ERROR_MS
        && overdueMs <= USUAL_SCAN_MS + TimeBudget.CLOCK_ERROR_MS;
  }

  /** Takes what the record shows of how long its exporter holds traffic. */
  void checkAge(long startMs, long endMs, Arrival arrival) {
    hasCache |= endMs - startMs > USUAL_SCAN_MS;
    ExportDelay delay = router.delay;
    long ageMs = arrival.earliestMs() - startMs;
    boolean longerThanEver = endMs - startMs > delay.ms() + CollectorSettings.USUAL_TIMEOUT_MS / 2;
    boolean heldUp =
        stalls.mayHaveHeldUp(startMs)
            && stalls.heldUp(
                startMs, ageMs, delay.ms(), cameAtItsTimeout(ageMs, arrival.earliestMs() - endMs));
    stalls.exported(ageMs, heldUp);

    if (!heldUp && stalls.wasAudibleSince(startMs)) {
      alwaysWaitFor(ageMs);
    } else if (!heldUp || stalls.isHabit()) {
      delay.extendForAWhile(ageMs, arrival.latestMs());
    }
    checkIdleTime(startMs, endMs, arrival.earliestMs(), heldUp);
    boolean finalized = startMs < Epochs.startMs(epochs.first());
    if (heldUp) {
      router.lose(Counter.EXPORTER_STALLS, id, arrival.latestMs());
    } else if (ageMs > (finalized ? delay.ms() : CollectorSettings.MAX_DELAY_MS)) {
      rejectLateExporter(ageMs, 2 * ageMs, arrival);
    } else if (finalized) {
      router.counters.add(Counter.RECORDS_LATE);
    }
    if (finalized) {
      // Such a record may only repeat its flow's first start, and would then be spread too thinly.
      long last = longerThanEver ? Epochs.at(endMs) : 0;
      epochs
          .losses()
          .markIncompleteThrough(Math.max(last, epochs.first() - 1), Counter.RECORDS_LATE);
    }
  }

  /**
   * The exporter holds traffic for longer than it can be waited for. Flows that it holds now will
   * come as late, so no epoch is complete until the absence has passed without another.
   */
  private void rejectLateExporter(long ageMs, long absenceMs, Arrival arrival) {
    router.counters.add(Counter.RECORDS_LATE);
    router.log.note(Counter.RECORDS_LATE, arrival.latestMs(), () -> lateAdvice(ageMs));
    long untilMs = arrival.latestMs() + Math.min(absenceMs, LONGEST_ABSENCE_MS);
    epochs.losses().markIncompleteThrough(Epochs.at(arrival.latestMs()), Counter.RECORDS_LATE);
    router.holdsTooLongUntilMs = Math.max(router.holdsTooLongUntilMs, untilMs);
  }

  private String lateAdvice(long ageMs) {
    return String.format(
        Locale.ROOT,
        "%s: traffic is exported up to %.0f s after it flowed, and at most %.0f s can be waited for."
            + " Set the exporter's active and inactive timeouts to 60 s or less, and their sum to 80 s, check its clock,"
            + " and leave export_delay_ms unset",
        id,
        ageMs / 1000.0,
        settings.longestDelayMs() / 1000.0);
  }

  /** The longest that the stream is known to hold traffic, of the times that can be waited for. */
  long longestHoldMs() {
    int longestMs = settings.longestDelayMs() - Collector.MAX_SKEW_MS;
    long statedHoldMs = statedHoldMs();
    long neededMs = CollectorSettings.holdMs(statedHoldMs) - Collector.MAX_SKEW_MS;
    boolean canWait = statedHoldMs > 0 && statedHoldMs <= longestMs;
    return Math.max(shownHoldMs, canWait ? Math.min(longestMs, neededMs) : 0);
  }

  /** Takes the longest timeouts that the options state at present, or 0. */
  void stated(long activeMs, long idleMs, Arrival arrival) {
    boolean refuted = hasCache && activeMs == ExportSink.NO_CACHE_MS;
    setStated(refuted ? 0 : activeMs, refuted ? 0 : idleMs);
    long timeoutMs = statedHoldMs();
    if (timeoutMs > 0) {
      router.delay.extendForAWhile(longestHoldMs(), arrival.latestMs());
    }
    if (timeoutMs > router.delay.ms()) {
      rejectLateExporter(timeoutMs, timeoutMs + ExportDelay.SILENCE_GRACE_MS, arrival);
    }
  }
}
