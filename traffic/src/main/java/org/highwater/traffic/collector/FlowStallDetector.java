package org.highwater.traffic.collector;

import org.highwater.core.time.Epochs;
import org.highwater.traffic.live.RecentMaximum;

/**
 * Tells a flow exporter that was held up from one that had nothing to say. A silence is
 * <i>unusual</i> if it is over twice the stream's recent gaps, or if a busy stream's batch is late.
 * Overdue records after it show that it was a stall, in which the exporter may have lost traffic
 * that it never counted.
 */
final class FlowStallDetector {
  /** A shorter silence moves no more traffic than the error that clocks are allowed. */
  private static final int SHORTEST_SILENCE_MS = 250;

  /** Chosen, not measured: after a longer gap, an epoch waits for a record to show its age. */
  private static final int PAUSE_MS = 1_500;

  /** Chosen, not measured: how much later than ever a batch may be. */
  private static final int BATCH_JITTER_MS = 500;

  /** The time between an exporter's scans of its cache, by which its records' ages vary. */
  private static final int SCAN_MS = 2_000;

  /** An exporter that speaks at every scan has missed one if it is this much later than ever. */
  private static final int LATE_SCAN_MS = 1_000;

  /** A longer silence is more than the wait for a scan. */
  private static final int SCAN_SILENCE_MS = SCAN_MS + 1_000;

  /** Always unusual. With one flow and the documented timeout, softflowd speaks every 12 s. */
  private static final int LONG_SILENCE_MS = 12_500;

  /** Chosen, not measured: fewer gaps than this show no habit. */
  private static final int FEWEST_GAPS = 8;

  /** Chosen, not measured: a backlog begins within this, though other datagrams may come first. */
  private static final int BACKLOG_MS = 1_000;

  /** Random arrivals leave a gap that is worth so many datagrams about once in 500 million. */
  private static final int FEWEST_MISSED_DATAGRAMS = 20;

  private final RecentMaximum gapsMs = new RecentMaximum(Epochs.LENGTH_MS);
  private final RecentMaximum agesMs = new RecentMaximum(Epochs.LENGTH_MS);
  private long lastMs = Long.MIN_VALUE;
  private long audibleSinceMs;
  private long mistimedMs = Long.MIN_VALUE;
  private long firstRecordByMs = Long.MIN_VALUE;

  // Of the last unusual silence.
  private long resumedMs = Long.MIN_VALUE;
  private long silenceMs;
  private long settledMs = Long.MIN_VALUE;
  private long usualGapMs;
  private boolean scanWasLate;
  private boolean isHabit;

  /** Takes a datagram that arrived between these times. */
  void heard(long afterMs, long nowMs) {
    boolean first = lastMs == Long.MIN_VALUE;
    long gapMs = first ? 0 : Math.max(0, afterMs - lastMs);
    if (first || gapMs > SCAN_SILENCE_MS) {
      audibleSinceMs = nowMs;
    }
    if (gapMs > PAUSE_MS && gapsMs.count() >= FEWEST_GAPS) {
      firstRecordByMs = nowMs + SHORTEST_SILENCE_MS;
    }
    boolean lateBatch =
        gapMs > Math.max(PAUSE_MS, gapsMs.get() + BATCH_JITTER_MS)
            && gapMs <= SCAN_SILENCE_MS
            && isBeyondChance(gapMs);
    boolean lateScan =
        gapsMs.get() <= SCAN_SILENCE_MS
            && gapMs > gapsMs.get() + LATE_SCAN_MS
            && (gapsMs.get() * gapsMs.valuesPerMs() < 1.5 || isBeyondChance(gapMs));
    boolean unusual =
        gapsMs.count() >= FEWEST_GAPS
            && (lateBatch || lateScan || gapMs > Math.max(SHORTEST_SILENCE_MS, 2 * gapsMs.get()));
    if (unusual || gapMs > LONG_SILENCE_MS) {
      isHabit =
          gapMs > LONG_SILENCE_MS
              && silenceMs > gapMs / 2
              && lastMs < settledMs + SCAN_MS + LONG_SILENCE_MS;
      // A backlog may itself come in fits and starts.
      silenceMs = gapMs + (lastMs < settledMs + BACKLOG_MS ? silenceMs : 0);
      resumedMs = nowMs;
      usualGapMs = gapsMs.get();
      long longestGapMs = Math.max(SHORTEST_SILENCE_MS / 2, 2 * usualGapMs);
      long paceShowsMs = Math.min(BACKLOG_MS, SHORTEST_SILENCE_MS + longestGapMs);
      settledMs = nowMs + (gapMs > SCAN_SILENCE_MS ? BACKLOG_MS : paceShowsMs);
      scanWasLate = lateScan;
    }
    gapsMs.add(gapMs, nowMs);
    lastMs = nowMs;
  }

  private boolean isBeyondChance(long gapMs) {
    return gapMs * gapsMs.valuesPerMs() >= FEWEST_MISSED_DATAGRAMS;
  }

  /** The exporter's times have been wrong until now, so flows that it holds may seem overdue. */
  void mistimed(long nowMs) {
    mistimedMs = nowMs;
  }

  /** Before this, a backlog may still begin, so being heard shows nothing. */
  long settledMs() {
    return settledMs;
  }

  /**
   * A silence that seemed usual may have been a stall too. If no flow record has followed it yet to
   * show that, one may until this time.
   */
  long firstRecordByMs() {
    return firstRecordByMs;
  }

  /** Whether the last long silence followed on another, as those of a probe on a slow link do. */
  boolean isHabit() {
    return isHabit;
  }

  /** Whether the silence that has lasted until now is unusual. */
  boolean hasFallenSilent(long nowMs) {
    return nowMs - lastMs > Math.max(SCAN_SILENCE_MS, 2 * gapsMs.get());
  }

  /** Whether the exporter has not once been quiet since this time. */
  boolean wasAudibleSince(long timeMs) {
    return timeMs >= audibleSinceMs;
  }

  /** False for nearly every flow, which began after the last silence or wrong time. */
  boolean mayHaveHeldUp(long startMs) {
    return startMs <= Math.max(resumedMs, mistimedMs);
  }

  /**
   * Whether a flow record is overdue because of the last unusual silence.
   *
   * @param cameAtItsTimeout whether a stated timeout explains its age, however unusual that is
   */
  boolean heldUp(long startMs, long ageMs, long delayMs, boolean cameAtItsTimeout) {
    boolean older = agesMs.count() > 0 && ageMs > agesMs.get() + SCAN_MS;
    boolean explained =
        ageMs > delayMs
            ? ageMs - silenceMs <= delayMs
            : older && silenceMs > SCAN_SILENCE_MS && ageMs - silenceMs <= agesMs.get() + SCAN_MS;
    boolean mistimed = startMs <= mistimedMs && (older || ageMs > delayMs);
    boolean missedScan =
        scanWasLate
            && lastMs <= settledMs
            && agesMs.count() >= FEWEST_GAPS
            && ageMs > agesMs.get() + LATE_SCAN_MS
            && ageMs - silenceMs <= agesMs.get();
    return mistimed || ((explained || missedScan) && startMs <= resumedMs && !cameAtItsTimeout);
  }

  /** Takes a flow record. */
  void exported(long ageMs, boolean heldUp) {
    firstRecordByMs = Long.MIN_VALUE;
    if (!heldUp || isHabit) {
      agesMs.add(ageMs, lastMs);
    }
    if (heldUp && lastMs <= settledMs) {
      // A stall is no habit, or it would hide the next. One that keeps recurring becomes one.
      gapsMs.limit(Math.max(SHORTEST_SILENCE_MS / 2, usualGapMs + usualGapMs / 2));
    }
  }
}
