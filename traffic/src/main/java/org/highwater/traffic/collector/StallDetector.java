package org.highwater.traffic.collector;

import org.highwater.core.time.Epochs;
import org.highwater.traffic.live.RecentMaximum;

/**
 * Tells an exporter that was held up from one that had nothing to say. A silence is <i>unusual</i>
 * if it is over twice the stream's recent gaps, or if a busy stream's batch is late. What comes
 * next shows whether it was a stall: flow records that are overdue, or samples that come at their
 * old pace again. A stalled exporter may have lost traffic that it never counted, and its samples
 * arrive in the wrong epoch.
 *
 * <p>A probe on this host can be seen to wait for packets all through a silence, which is then the
 * link's own and is <i>excused</i>. Its capture still hands packets over up to a second late, so in
 * such an epoch no burst is counted that may belong to the other side of a close.
 */
final class StallDetector {
  /** A shorter silence moves no more traffic than the error that clocks are allowed. */
  private static final int SHORTEST_SILENCE_MS = 250;

  /** An agent that holds samples back sends them within a second, as sFlow requires. */
  private static final int SAMPLER_SILENCE_MS = 1_500;

  /** That second, and the error that clocks are allowed. */
  private static final int LONGEST_HOLD_MS = 1_250;

  /** Chosen, not measured: a backlog comes at over so many times the stream's usual pace. */
  private static final int BACKLOG_PACE = 4;

  /** Chosen, not measured: how much later than ever a batch may be. */
  private static final int BATCH_JITTER_MS = 500;

  /** The time between an exporter's scans of its cache, by which its records' ages vary. */
  private static final int SCAN_MS = 2_000;

  /** A longer silence is more than the wait for a scan. */
  private static final int SCAN_SILENCE_MS = SCAN_MS + 1_000;

  /** Always unusual. With one flow and the documented timeout, softflowd speaks every 12 s. */
  private static final int LONG_SILENCE_MS = 12_500;

  /** Chosen, not measured: fewer gaps than this show no habit. */
  private static final int FEWEST_GAPS = 8;

  /** Chosen, not measured: a backlog begins within this, though other datagrams may come first. */
  private static final int BACKLOG_MS = 1_000;

  /** Random samples leave a gap that is worth so many datagrams about once in 500 million. */
  private static final int FEWEST_MISSED_DATAGRAMS = 20;

  /**
   * Datagrams of several samples come more evenly. A gap is as rare if it is worth as many samples,
   * and so many datagrams more.
   */
  private static final double FILLING_DATAGRAMS = 2.5;

  /** Chosen, not measured: the samples in a datagram are averaged over about so many. */
  private static final int AVERAGED_DATAGRAMS = 16;

  /** Random gaps are about as long as the longest so many times in a row once in 30,000. */
  private static final int FEWEST_BEATS = 3;

  private final RecentMaximum gapsMs = new RecentMaximum(Epochs.LENGTH_MS);
  final BatchBeat batches = new BatchBeat();
  private long lastMs = Long.MIN_VALUE;
  private int samplesInLast;
  private double samplesEach;

  /** How often in a row a long gap was as long as usual, as when an agent speaks by a timer. */
  private long beats;

  // Of the last long or unusual gap that began well before a close, and ended after it.
  private long heldFromMs;
  private long heldUntilMs = Long.MIN_VALUE;
  private boolean heldSamples;
  private long heldDatagrams;
  private double heldPerMs;

  /** When the last gap began that was longer than the allowed error. */
  private long pausedMs = Long.MIN_VALUE;

  // It has been seen waiting for packets all this time, but for the allowed error.
  private long waitingFromMs = Long.MAX_VALUE;
  private long waitingUntilMs = Long.MIN_VALUE;

  private long excusedEpoch = Long.MIN_VALUE;

  /** The last in which a burst was counted that may belong to the epoch before. */
  private long doubtfulEpoch = Long.MIN_VALUE;

  // Of the last unusual silence.
  private long silentFromMs = Long.MIN_VALUE;
  private long resumedMs = Long.MIN_VALUE;
  private long silenceMs;
  private long settledMs = Long.MIN_VALUE;
  private long usualGapMs;
  private double usualPerMs;
  private boolean hadBeat;
  private boolean beyondChance;
  private long datagramsSince;

  /** Whether the last datagram is the first to show that the stream has its old pace again. */
  private boolean backAtPace;

  /** Takes a datagram that arrived between these times. */
  void heard(long afterMs, long nowMs) {
    boolean first = lastMs == Long.MIN_VALUE;
    long gapMs = first ? 0 : Math.max(0, afterMs - lastMs);
    samplesEach += (samplesInLast - samplesEach) / AVERAGED_DATAGRAMS;
    samplesInLast = 0;
    boolean lateBatch =
        gapMs > Math.max(SAMPLER_SILENCE_MS, gapsMs.get() + BATCH_JITTER_MS)
            && gapMs <= SCAN_SILENCE_MS
            && isBeyondChance(gapMs);
    boolean unusual =
        gapsMs.count() >= FEWEST_GAPS
            && (lateBatch || gapMs > Math.max(SHORTEST_SILENCE_MS, 2 * gapsMs.get()));
    boolean onBeat = beats >= FEWEST_BEATS && Math.abs(gapMs - gapsMs.get()) <= gapsMs.get() / 10;
    boolean irregular = gapMs > LONGEST_HOLD_MS && gapsMs.count() >= FEWEST_GAPS && !onBeat;
    boolean overClose = !first && Epochs.startMs(Epochs.at(nowMs)) - lastMs > SHORTEST_SILENCE_MS;
    pausedMs = gapMs > SHORTEST_SILENCE_MS ? lastMs : pausedMs;
    // However little it is late, a batch that was due before a close carries all its samples over.
    boolean slipped =
        beats >= FEWEST_BEATS
            && gapsMs.get() > SHORTEST_SILENCE_MS
            && lastMs + gapsMs.get() < Epochs.startMs(Epochs.at(nowMs));
    if (overClose && (unusual || irregular || slipped || Epochs.at(lastMs) <= excusedEpoch)) {
      heldFromMs = lastMs;
      heldUntilMs = nowMs + SHORTEST_SILENCE_MS;
      heldSamples = false;
      heldDatagrams = 0;
      heldPerMs = gapsMs.valuesPerMs();
    } else if (overClose) {
      doubtfulEpoch = Epochs.at(nowMs);
    }
    batches.heard(nowMs, nowMs < heldUntilMs);
    heldDatagrams++;
    long burstUntilMs = resumedMs + SHORTEST_SILENCE_MS;
    backAtPace = lastMs <= burstUntilMs && nowMs > burstUntilMs && gapMs <= longestUsualGapMs();
    if (unusual || gapMs > LONG_SILENCE_MS) {
      // A backlog may itself come in fits and starts.
      silenceMs = gapMs + (lastMs < settledMs + BACKLOG_MS ? silenceMs : 0);
      silentFromMs = lastMs;
      resumedMs = nowMs;
      usualGapMs = gapsMs.get();
      usualPerMs = gapsMs.valuesPerMs();
      long paceShowsMs = Math.min(BACKLOG_MS, SHORTEST_SILENCE_MS + longestUsualGapMs());
      settledMs = nowMs + (gapMs > SCAN_SILENCE_MS ? BACKLOG_MS : paceShowsMs);
      hadBeat = beats >= FEWEST_BEATS;
      beyondChance = isBeyondChance(gapMs);
      backAtPace = false;
      datagramsSince = 0;
    }
    if (gapMs > gapsMs.get() / 4) {
      beats = Math.abs(gapMs - gapsMs.get()) <= gapsMs.get() / 10 ? beats + 1 : 0;
    }
    datagramsSince++;
    gapsMs.add(gapMs, nowMs);
    lastMs = nowMs;
  }

  /**
   * Takes a sampled packet of the last datagram, and says since when the agent may have held it.
   * That is its arrival, unless it ends a gap over a close, or is in a burst that follows one.
   */
  long sampled() {
    samplesInLast++;
    batches.sampled();
    boolean held =
        lastMs < heldUntilMs
            && heldDatagrams
                >= BACKLOG_PACE * heldPerMs * (lastMs + SHORTEST_SILENCE_MS - heldUntilMs);
    heldSamples |= held;
    return held ? heldFromMs : lastMs;
  }

  /** Notes that the exporter has nothing to do at this time. */
  void seenWaiting(long nowMs) {
    boolean unbroken = nowMs >= waitingUntilMs && waitingUntilMs >= nowMs - SHORTEST_SILENCE_MS;
    waitingFromMs = unbroken ? waitingFromMs : nowMs;
    waitingUntilMs = nowMs;
  }

  /**
   * Whether a seeming stall, which the last datagram shows, costs the open epochs nothing. The
   * exporter must have been waiting all through those, since the silence hides a stall before it.
   */
  boolean excuse(long openEpoch) {
    boolean excused =
        waitingFromMs <= Math.min(pausedMs, Epochs.startMs(openEpoch))
            && waitingUntilMs >= lastMs - SHORTEST_SILENCE_MS
            && doubtfulEpoch < openEpoch;
    excusedEpoch = excused ? Epochs.at(lastMs) : excusedEpoch;
    return excused;
  }

  private boolean isBeyondChance(long gapMs) {
    double missed = gapMs * gapsMs.valuesPerMs();
    return missed >= FEWEST_MISSED_DATAGRAMS
        || (missed - FILLING_DATAGRAMS) * samplesEach >= FEWEST_MISSED_DATAGRAMS;
  }

  /** Before this, a backlog may still begin, so being heard shows nothing. */
  long settledMs() {
    return heldSamples ? Math.max(settledMs, heldUntilMs) : settledMs;
  }

  /**
   * Whether the last datagram ends a silence too long for an agent that samples, and for chance.
   */
  boolean endsSamplerSilence() {
    boolean ends =
        datagramsSince == 1
            && silentFromMs != Long.MIN_VALUE
            && gapMs() > SAMPLER_SILENCE_MS
            && (hadBeat || beyondChance || gapMs() > SCAN_SILENCE_MS);
    // Unless it follows straight on another, it is no habit that may hide the next.
    if (ends && silenceMs == gapMs() && beyondChance) {
      gapsMs.limit(usualGapMs);
    }
    return ends;
  }

  /**
   * Whether the last datagram shows that a steady stream was interrupted, and that more than the
   * allowed error is lost or has arrived in a later epoch.
   */
  boolean endsInterruption() {
    if (!backAtPace || silentFromMs == Long.MIN_VALUE || !beyondChance) {
      return false;
    }
    double lostMs = lastMs - silentFromMs - datagramsSince / usualPerMs;
    long movedMs = Epochs.startMs(Epochs.at(resumedMs)) - silentFromMs;
    // Even a harmless stall is no habit.
    return stalled() && Math.max(lostMs, movedMs) > SHORTEST_SILENCE_MS;
  }

  private long longestUsualGapMs() {
    return Math.max(SHORTEST_SILENCE_MS / 2, 2 * usualGapMs);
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
