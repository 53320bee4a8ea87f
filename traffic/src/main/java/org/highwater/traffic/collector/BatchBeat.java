package org.highwater.traffic.collector;

import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;

/**
 * Finds the epochs to which an agent that sends its samples in regular batches gives too many or
 * too few. An epoch gets what flowed from the last batch before its start to the last batch before
 * its close. That is an epoch's length only if both were equally early.
 */
final class BatchBeat {
  private static final int ALLOWED_MS = TimeBudget.CLOCK_ERROR_MS;

  /** An agent may hold a sample for a second. Slower bursts are the traffic's own. */
  private static final int LONGEST_BEAT_MS = 1_000 + ALLOWED_MS;

  /** Chosen, not measured: so many gaps in a row must be within a tenth of the one before. */
  private static final int FEWEST_BEATS = 4;

  /** Time enough for a beat to show again after a hold-up. */
  private static final int REMEMBERED_MS = 2 * Epochs.LENGTH_MS;

  private static final long UNKNOWN = -1;

  /** So long ago that no gap from it has a beat, and none overflows. */
  private static final long NEVER = Long.MIN_VALUE / 2;

  private long lastGapMs;
  private long beats;
  private long samplesInBatch;
  private long beatMs;
  private double samplesPerMs;
  private long beatUntilMs = Long.MIN_VALUE;

  /** How long before the last close its last batch came. */
  private long earlyMs = UNKNOWN;

  private double misplacedSamples;

  private long heardMs = NEVER;
  private boolean hasSamples;
  private long sampledMs = NEVER;
  private long batchFromMs = NEVER;

  // Of the last close that the datagrams have passed.
  private long closeMs;
  private long earlyBeforeMs = UNKNOWN;

  /** Whether the last datagram is the first after that close. */
  private boolean decidesClose;

  private boolean inBound;

  /**
   * Takes a datagram, which may have only counters.
   *
   * @param inBound whether its samples go into the bounds of both epochs, and are not counted
   */
  void heard(long nowMs, boolean inBound) {
    misplacedSamples = 0;
    hasSamples = false;
    boolean overClose = heardMs != NEVER && Epochs.at(nowMs) > Epochs.at(heardMs);
    this.inBound = inBound;
    decidesClose = overClose && nowMs - sampledMs < Epochs.LENGTH_MS;
    if (overClose) {
      closeMs = Epochs.closeMs(Epochs.at(heardMs));
      earlyBeforeMs = earlyMs;
      earlyMs = UNKNOWN;
    }
    heardMs = nowMs;
    if (decidesClose) {
      // Counters let the epoch be sealed before the next batch shows its gap. One batch may be
      // overdue. After a longer silence the traffic is taken to have stopped.
      judge(sampledMs - batchFromMs <= ALLOWED_MS && closeMs - sampledMs <= 2 * beatMs);
    }
  }

  /** Takes a sample of the last datagram. */
  void sampled() {
    if (!hasSamples) {
      long gapMs = heardMs - sampledMs;
      if (gapMs > ALLOWED_MS) {
        beginBatch(gapMs);
      }
      if (decidesClose) {
        // Under a flood an agent sends each datagram as it fills, and that epoch must count.
        judge(!inBound && gapMs >= beatMs * 3 / 4);
      }
      hasSamples = true;
      sampledMs = heardMs;
    }
    samplesInBatch++;
  }

  private void beginBatch(long gapMs) {
    boolean onBeat = gapMs <= LONGEST_BEAT_MS && Math.abs(gapMs - lastGapMs) <= lastGapMs / 10;
    beats = onBeat ? beats + 1 : 0;
    if (beats >= FEWEST_BEATS) {
      beatMs = gapMs;
      samplesPerMs = (double) samplesInBatch / gapMs;
      beatUntilMs = heardMs + REMEMBERED_MS;
    }
    lastGapMs = gapMs;
    samplesInBatch = 0;
    batchFromMs = heardMs;
  }

  private void judge(boolean betweenBatches) {
    earlyMs = betweenBatches && heardMs < beatUntilMs ? closeMs - sampledMs : UNKNOWN;
    long differenceMs = Math.abs(earlyMs - earlyBeforeMs);
    boolean differs = earlyBeforeMs != UNKNOWN && earlyMs != UNKNOWN && differenceMs > ALLOWED_MS;
    misplacedSamples = differs ? differenceMs * samplesPerMs : 0;
  }

  /** If the last datagram is its epoch's first, by about how much the epoch before is wrong. */
  double misplacedSamples() {
    return misplacedSamples;
  }
}
