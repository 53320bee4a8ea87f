package org.highwater.agent;

import org.highwater.core.flow.TrafficStats;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.SourceOptions;

/** How often a switch turns to its source: seldom, which is cheaper, but never so as to be late. */
final class PollSchedule {

  /** This and the other figures here were chosen by judgement, unless they say otherwise. */
  static final int SLOWEST_POLL_MS = 200;

  static final int FASTEST_POLL_MS = 10;
  static final int LONGEST_REST_MS = 900;

  /** The next epoch waits between these times, which leaves the processor to the close. */
  private static final int EARLIEST_OPEN_MS = 60;

  private static final int LATEST_OPEN_MS = 260;

  /** It lets no more records than this pile up meanwhile. */
  private static final int RECORDS_BEFORE_OPEN = 60_000;

  /**
   * A busy switch waits no longer into an epoch for the first tuning. That usually comes by 600 ms:
   * the fleet opens the epoch by {@link #LATEST_OPEN_MS}, and its progress then makes a round trip.
   */
  private static final int LATEST_TUNING_MS = 900;

  /** A light switch lets so many gather before it reads (journal/packet-path.md). */
  private static final int RECORDS_A_REST = 3_000;

  /** A live switch lets no more than this gather, which is what a pipe's queue holds. */
  private static final int LIVE_RECORDS_A_POLL = SourceOptions.DEFAULT_QUEUE_RECORDS;

  /** Spreads the fleet's periodic work over time. */
  final int jitterMs;

  private final boolean live;
  private long recordsLastEpoch;
  private boolean prompt;

  /**
   * @param live whether records are lost unless they are read soon
   */
  PollSchedule(int jitterMs, boolean live) {
    this.live = live;
    this.jitterMs = jitterMs;
  }

  /** Says whether records are needed as they come, for early notices. */
  void setPrompt(boolean isPrompt) {
    prompt = isPrompt;
  }

  void sealed(long records) {
    recordsLastEpoch = records;
  }

  long recordsLastEpoch() {
    return recordsLastEpoch;
  }

  boolean isBusy(long records) {
    return Math.max(recordsLastEpoch, records) >= TrafficStats.BUSY_RECORDS;
  }

  /** Whether it needs several times as many polls as a light switch. */
  boolean isHeavy(long records) {
    return Math.max(recordsLastEpoch, records) >= ReportSchedule.HEAVY_RECORDS;
  }

  long opensAfterMs() {
    if (live || prompt) {
      return Math.min(EARLIEST_OPEN_MS, liveStepMs(0) - 1);
    }
    long pileUpMs = RECORDS_BEFORE_OPEN * Epochs.LENGTH_MS / Math.max(1, recordsLastEpoch);
    long latestMs = LATEST_OPEN_MS + (isBusy(0) ? 0L : jitterMs);
    return Math.max(EARLIEST_OPEN_MS, Math.min(latestMs, pileUpMs));
  }

  /** Whether it may leave records in its source until tuning comes, so long after the start. */
  boolean mayWaitForTuning(long sinceStartMs) {
    return !live && sinceStartMs < LATEST_TUNING_MS;
  }

  /**
   * How long a light switch leaves its source alone; 0 for not at all. A few hundred records do not
   * repay bringing its tables into the cache, where many switches share a core. A live one never
   * rests, since a flood that began meanwhile would overflow its capture.
   */
  long restMs(long records, int elapsedMs) {
    long restMs = RECORDS_A_REST * (elapsedMs + 1L) / Math.max(1, records);
    return live || prompt || restMs <= SLOWEST_POLL_MS || isBusy(records) || recordsLastEpoch == 0
        ? 0
        : Math.min(restMs, LONGEST_REST_MS);
  }

  /** Reads in large steps, but leaves little for after the close. */
  long pauseMs(long records, long untilCloseMs) {
    if (untilCloseMs <= 0 || (live && liveStepMs(records) < FASTEST_POLL_MS)) {
      return soonestMs(records);
    }
    long step = toPoll(25_000_000 / Math.max(1, Math.max(recordsLastEpoch, records)));
    long lastReadMs = 20L + jitterMs / 4;
    return untilCloseMs <= lastReadMs + FASTEST_POLL_MS
        ? Math.min(step, untilCloseMs)
        : Math.min(step, untilCloseMs - lastReadMs);
  }

  /** The shortest pause, which is shorter still for a fast live link. */
  long soonestMs(long records) {
    return live ? Math.min(FASTEST_POLL_MS, liveStepMs(records)) : FASTEST_POLL_MS;
  }

  private long liveStepMs(long records) {
    long anEpoch = Math.max(1, Math.max(recordsLastEpoch, records));
    return Math.max(1, (long) LIVE_RECORDS_A_POLL * Epochs.LENGTH_MS / anEpoch);
  }

  /** Whether its input buffer could not wait for a plan to be compiled, which takes about 50 ms. */
  boolean cannotWaitForCompiler() {
    return live && liveStepMs(0) < EARLIEST_OPEN_MS;
  }

  static long toPoll(long pauseMs) {
    return Math.max(FASTEST_POLL_MS, Math.min(SLOWEST_POLL_MS, pauseMs));
  }
}
