package org.highwater.traffic.live;

import org.highwater.core.time.Epochs;

/**
 * Tells an exporter that was held up from one that had nothing to say. A silence is <i>unusual</i>
 * if it is over twice the stream's recent gaps. What comes next shows whether it was a stall: flow
 * records that are overdue, or a burst of samples. A stalled exporter may have lost traffic that it
 * never counted, and its samples arrive in the wrong epoch.
 */
final class StallDetector {
  /** A shorter silence moves no more traffic than the error that clocks are allowed. */
  private static final int SHORTEST_SILENCE_MS = 250;

  /** An agent that holds samples back sends them within a second, as sFlow requires. */
  private static final int SAMPLER_SILENCE_MS = 1_500;

  /** More than the 2 s between an exporter's scans of its cache. */
  private static final int SCAN_SILENCE_MS = 3_000;

  /** Always unusual. With one flow and the documented timeout, softflowd speaks every 12 s. */
  private static final int LONG_SILENCE_MS = 13_000;

  /** Chosen, not measured: fewer gaps than this show no habit. */
  private static final int FEWEST_GAPS = 8;

  /** Chosen, not measured: a backlog begins within this, though other datagrams may come first. */
  private static final int BACKLOG_MS = 1_000;

  private final RecentMaximum gapsMs = new RecentMaximum();
  private final RecentMaximum agesMs = new RecentMaximum();
  private long lastMs = Long.MIN_VALUE;
  private long audibleSinceMs;

  // Of the last unusual silence.
  private long silentFromMs = Long.MIN_VALUE;
  private long resumedMs = Long.MIN_VALUE;
  private long silenceMs;
  private long settledMs = Long.MIN_VALUE;
  private long usualGapMs;
  private double burstDatagrams;
  private long datagramsSince;

  /** Takes a datagram that arrived between these times. */
  void heard(long afterMs, long nowMs) {
    boolean first = lastMs == Long.MIN_VALUE;
    long gapMs = first ? 0 : Math.max(0, afterMs - lastMs);
    if (first || gapMs > SCAN_SILENCE_MS) {
      audibleSinceMs = nowMs;
    }
    boolean unusual =
        gapsMs.count() >= FEWEST_GAPS && gapMs > Math.max(SHORTEST_SILENCE_MS, 2 * gapsMs.get());
    if (unusual || gapMs > LONG_SILENCE_MS) {
      // A backlog may itself come in fits and starts.
      silenceMs = gapMs + (lastMs < settledMs + BACKLOG_MS ? silenceMs : 0);
      silentFromMs = lastMs;
      resumedMs = nowMs;
      settledMs = nowMs + (gapMs > SCAN_SILENCE_MS ? BACKLOG_MS : SHORTEST_SILENCE_MS);
      usualGapMs = gapsMs.get();
      burstDatagrams = Math.max(3, gapsMs.valuesPerMs() * (SHORTEST_SILENCE_MS + gapMs / 2.0));
      datagramsSince = 0;
    }
    datagramsSince++;
    gapsMs.add(gapMs, nowMs);
    lastMs = nowMs;
  }

  /** The exporter's times have been wrong until now, so flows that it holds may seem overdue. */
  void mistimed(long nowMs) {
    resumedMs = nowMs;
    silenceMs = Integer.MAX_VALUE;
  }

  /** Before this, a backlog may still begin, so being heard shows nothing. */
  long settledMs() {
    return settledMs;
  }

  /** Whether the exporter has not once been quiet since this time. */
  boolean wasAudibleSince(long timeMs) {
    return timeMs >= audibleSinceMs;
  }

  /** Takes a flow record, and says whether it is overdue because of the last unusual silence. */
  boolean heldUp(long startMs, long ageMs, long delayMs) {
    boolean overdue =
        ageMs > delayMs
            || (silenceMs > SCAN_SILENCE_MS
                && agesMs.count() > 0
                && ageMs > agesMs.get() + SCAN_SILENCE_MS);
    if (overdue && startMs <= resumedMs && ageMs - silenceMs <= delayMs) {
      return stalled();
    }
    agesMs.add(ageMs, lastMs);
    return false;
  }

  /** Whether the last datagram ends a silence too long for an agent that samples. */
  boolean endsSamplerSilence() {
    return datagramsSince == 1 && silentFromMs != Long.MIN_VALUE && gapMs() > SAMPLER_SILENCE_MS;
  }

  /** Whether the last datagram is part of a backlog that belongs to an earlier epoch. */
  boolean isBacklogOfEarlierEpoch() {
    return silentFromMs != Long.MIN_VALUE
        && lastMs <= resumedMs + SHORTEST_SILENCE_MS
        && datagramsSince >= burstDatagrams
        && Epochs.startMs(Epochs.at(resumedMs)) - silentFromMs > SHORTEST_SILENCE_MS
        && stalled();
  }

  private long gapMs() {
    return resumedMs - silentFromMs;
  }

  /** A stall is no habit, or it would hide the next. One that keeps recurring becomes one. */
  private boolean stalled() {
    if (lastMs <= settledMs) {
      gapsMs.limit(Math.max(SHORTEST_SILENCE_MS / 2, usualGapMs + usualGapMs / 2));
    }
    return true;
  }
}
