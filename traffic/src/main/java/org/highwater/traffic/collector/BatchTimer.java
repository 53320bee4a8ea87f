package org.highwater.traffic.collector;

import org.highwater.core.time.TimeBudget;

/**
 * Follows an agent that sends its samples in batches, by a timer. A batch that was due before a
 * close and comes after it shows a hold-up, however short, and carries a whole period's samples
 * into the wrong epoch.
 */
final class BatchTimer {
  /** A shorter gap moves no more traffic than the error that clocks are allowed. */
  private static final int SHORTEST_GAP_MS = TimeBudget.CLOCK_ERROR_MS;

  /** An agent may hold a sample for a second. Slower bursts are the traffic's own. */
  private static final int LONGEST_PERIOD_MS = 1_000 + TimeBudget.CLOCK_ERROR_MS;

  /** pmacct's timer was measured to keep within 8 ms. */
  private static final int JITTER_MS = 20;

  /** Random gaps agree so many times in a row about once in 100,000. */
  private static final int FEWEST_PERIODS = 4;

  /** Time enough for a period to show again after a few hold-ups. */
  private static final int REMEMBERED_MS = 30_000;

  private long lastSampleMs;
  private long batchMs;
  private long lastIntervalMs;
  private long equalIntervals;
  private long periodMs;
  private long periodKnownUntilMs = Long.MIN_VALUE;

  /** When the timer fired for the last batch, which is before its arrival if it was held up. */
  private long firedMs;

  /** Takes a sample, and gives the time at which it should have come. */
  long dueMs(long arrivalMs) {
    if (arrivalMs - lastSampleMs > SHORTEST_GAP_MS) {
      beginBatch(arrivalMs);
    } else if (arrivalMs - batchMs > SHORTEST_GAP_MS) {
      // Under a flood an agent sends each datagram as it fills.
      firedMs = arrivalMs;
      periodKnownUntilMs = arrivalMs - batchMs > periodMs ? Long.MIN_VALUE : periodKnownUntilMs;
    }
    lastSampleMs = arrivalMs;
    return firedMs < batchMs ? firedMs : arrivalMs;
  }

  private void beginBatch(long nowMs) {
    long intervalMs = nowMs - batchMs;
    long expectedMs = nextDueMs();
    // A timer that finds no sample sends nothing, and one that was held up may keep its new phase.
    boolean late =
        nowMs < periodKnownUntilMs
            && nowMs > expectedMs
            && nowMs < expectedMs + 2 * periodMs
            && (nowMs - expectedMs + JITTER_MS) % periodMs > 2 * JITTER_MS
            && (equalIntervals == 0 || Math.abs(intervalMs - periodMs) > JITTER_MS);
    firedMs = late ? expectedMs : nowMs;
    batchMs = nowMs;

    equalIntervals = Math.abs(intervalMs - lastIntervalMs) <= JITTER_MS ? equalIntervals + 1 : 0;
    lastIntervalMs = intervalMs;
    if (equalIntervals >= FEWEST_PERIODS) {
      periodMs = intervalMs;
      periodKnownUntilMs = periodMs <= LONGEST_PERIOD_MS ? nowMs + REMEMBERED_MS : Long.MIN_VALUE;
    }
  }

  private long nextDueMs() {
    return firedMs + periodMs * (1 + Math.max(0, batchMs - firedMs) / Math.max(1, periodMs));
  }

  /** Whether a batch was due before this close, and is arriving or may come ahead of the next. */
  boolean isOverdue(long closeMs, long nowMs) {
    boolean arriving =
        firedMs < closeMs && batchMs >= closeMs && nowMs <= batchMs + SHORTEST_GAP_MS;
    return arriving
        || (nowMs < periodKnownUntilMs && nextDueMs() < closeMs && nowMs < nextDueMs() + periodMs);
  }
}
