package org.highwater.traffic.collector;

import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.jspecify.annotations.Nullable;

/**
 * Follows an agent that sends its samples in batches, by a timer. A batch that was due before a
 * close and comes after it shows a hold-up, however short, and carries a whole period's samples
 * into the wrong epoch.
 *
 * <p>A period that is out of step with the epochs gives some of them a batch more than others. The
 * batch that spans a close then belongs in the bounds of both epochs, unless it is small beside the
 * error of their sampling. A period that is in step only delays all samples alike.
 */
final class BatchTimer {
  /** A shorter gap moves no more traffic than the error that clocks are allowed. */
  private static final int SHORTEST_GAP_MS = TimeBudget.CLOCK_ERROR_MS;

  /**
   * An agent may hold a sample for a second. Slower bursts may be the traffic's own, and so may
   * slip.
   */
  private static final int LONGEST_HOLD_MS = 1_000 + TimeBudget.CLOCK_ERROR_MS;

  /** A batch is sent within this part of its period. pmacct takes a twentieth. */
  private static final double SENDING_PART = 0.1;

  /** pmacct's timer was measured to keep within 8 ms. */
  private static final int JITTER_MS = 20;

  /** Random gaps agree so many times in a row about once in 100,000. */
  private static final int FEWEST_PERIODS = 4;

  /** Time enough for a period to show again after a few hold-ups. */
  private static final int REMEMBERED_MS = 30_000;

  /** A batch is small if it is within so many standard deviations of an epoch's samples. */
  private static final int DEVIATIONS = 3;

  /** A batch that had been filling for so long at this close. */
  private record Crossing(long closeMs, long filledMs, boolean outOfStep, boolean large) {
    boolean isInBounds() {
      return outOfStep && large;
    }
  }

  private @Nullable Crossing crossing;
  private boolean spansClose;
  private long surplusCloseMs = Long.MIN_VALUE;
  private long batchSamples;
  private int rate = 1;
  private long lastSampleMs;
  private long batchMs;
  private long lastIntervalMs;
  private long equalIntervals;
  private long periodMs;
  private long periodKnownUntilMs = Long.MIN_VALUE;

  /** When the timer fired for the last batch, which is before its arrival if it was held up. */
  private long firedMs;

  /** Takes a sample, and gives the time at which it should have come. */
  long dueMs(long arrivalMs, int samplingRate) {
    if (arrivalMs - lastSampleMs > SHORTEST_GAP_MS) {
      beginBatch(arrivalMs);
    } else if (arrivalMs - batchMs > SHORTEST_GAP_MS) {
      // Under a flood an agent sends each datagram as it fills.
      firedMs = arrivalMs;
      spansClose = false;
      periodKnownUntilMs = arrivalMs - batchMs > periodMs ? Long.MIN_VALUE : periodKnownUntilMs;
    }
    lastSampleMs = arrivalMs;
    batchSamples++;
    rate = Math.max(1, samplingRate);
    return firedMs < batchMs ? firedMs : arrivalMs;
  }

  private void beginBatch(long nowMs) {
    long intervalMs = nowMs - batchMs;
    long expectedMs = nextDueMs();
    boolean cameAtOnce = lastSampleMs - batchMs <= SENDING_PART * intervalMs;
    // A timer that finds no sample sends nothing, and one that was held up may keep its new phase.
    boolean late =
        nowMs < periodKnownUntilMs
            && periodMs <= LONGEST_HOLD_MS
            && nowMs > expectedMs
            && nowMs < expectedMs + 2 * periodMs
            && (nowMs - expectedMs + JITTER_MS) % periodMs > 2 * JITTER_MS
            && (equalIntervals == 0 || Math.abs(intervalMs - periodMs) > JITTER_MS);
    firedMs = late ? expectedMs : nowMs;
    spansClose = false;
    long closeMs = Epochs.startMs(Epochs.at(nowMs));
    if (!late
        && nowMs < periodKnownUntilMs
        && lastSampleMs < closeMs
        && nowMs - periodMs < closeMs) {
      cross(closeMs, closeMs - (nowMs - periodMs));
    }
    batchMs = nowMs;
    batchSamples = 0;

    equalIntervals = Math.abs(intervalMs - lastIntervalMs) <= JITTER_MS ? equalIntervals + 1 : 0;
    lastIntervalMs = intervalMs;
    if (equalIntervals >= FEWEST_PERIODS) {
      if (intervalMs <= LONGEST_HOLD_MS || (cameAtOnce && intervalMs < Epochs.LENGTH_MS)) {
        periodKnownUntilMs = nowMs + REMEMBERED_MS;
      } else if (Math.abs(intervalMs - periodMs) > JITTER_MS) {
        periodKnownUntilMs = Long.MIN_VALUE;
      }
      periodMs = intervalMs;
    }
  }

  private void cross(long closeMs, long filledMs) {
    Crossing next = new Crossing(closeMs, filledMs, isOutOfStep(filledMs), isLarge());
    if (crossing != null
        && crossing.closeMs() == closeMs - Epochs.LENGTH_MS
        && crossing.large()
        && !crossing.isInBounds()
        && crossing.filledMs() - filledMs > SHORTEST_GAP_MS) {
      surplusCloseMs = closeMs;
    }
    crossing = next;
    spansClose = next.isInBounds();
  }

  private boolean isOutOfStep(long filledMs) {
    return crossing == null
        ? Math.abs(Math.IEEEremainder(Epochs.LENGTH_MS, (double) periodMs))
            > FEWEST_PERIODS * JITTER_MS
        : Math.abs(filledMs - crossing.filledMs()) > 2 * JITTER_MS;
  }

  /** Of the last batch. */
  private boolean isLarge() {
    double variance = (1 - 1.0 / rate) * batchSamples * Epochs.LENGTH_MS / Math.max(1, periodMs);
    return batchSamples > DEVIATIONS * Math.sqrt(variance);
  }

  /** Whether the last sample may as well be of the epoch before its arrival. */
  boolean spansClose() {
    return spansClose;
  }

  /** Whether the epoch with this close has been given a batch too many. */
  boolean hasSurplus(long closeMs) {
    return surplusCloseMs == closeMs;
  }

  private long nextDueMs() {
    return firedMs + periodMs * (1 + Math.max(0, batchMs - firedMs) / Math.max(1, periodMs));
  }

  /** Whether a batch with samples from before this close is arriving, or may still come. */
  boolean isOverdue(long closeMs, long nowMs) {
    boolean arriving =
        (firedMs < closeMs || spansClose)
            && batchMs >= closeMs
            && nowMs <= batchMs + SHORTEST_GAP_MS;
    boolean awaited =
        nextDueMs() < closeMs
            ? periodMs <= LONGEST_HOLD_MS && nowMs < nextDueMs() + periodMs
            : batchMs < closeMs
                && isLarge()
                && isOutOfStep(closeMs - batchMs)
                && nowMs <= nextDueMs() + JITTER_MS;
    return arriving || (nowMs < periodKnownUntilMs && awaited);
  }
}
