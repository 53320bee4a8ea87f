package org.highwater.agent;

import java.util.stream.IntStream;
import org.highwater.core.time.Epochs;

/** When in an epoch a switch tells its progress, and sends the reports that it has so far. */
public final class ReportSchedule {

  /**
   * The times in this class were chosen by judgement. They are closer together early in the epoch,
   * when the traffic so far grows by the largest factors.
   */
  private static final int[] PROGRESS_MS = {600, 2_900, 4_300};

  private static final int[] BUSY_PROGRESS_MS = {60, 300, 700, 1_300, 2_100, 3_100, 4_300};

  /**
   * Sampling thresholds rise with what has been told, and stale ones cost a very busy switch most
   * of its core.
   */
  private static final int[] HEAVY_PROGRESS_MS = {
    50, 150, 300, 450, 700, 1_000, 1_400, 2_000, 2_700, 3_500, 4_300
  };

  /** On a full link, most updates are made because sampling thresholds trail the traffic. */
  private static final int[] FULL_LINK_PROGRESS_MS =
      IntStream.iterate(10, ms -> ms < 4_700, ms -> ms + Math.max(10, Math.min(ms / 8, 250)))
          .toArray();

  private static final int FULL_LINK_RECORDS = 10_000_000;
  static final int HEAVY_RECORDS = 600_000;

  /** A forecast is divided by this, so that a steady switch keeps its schedule. */
  private static final int SURGE_MARGIN = 2;

  private static final int[] FLUSH_MS = {2_900, 4_600};

  private int[] whenBusy = BUSY_PROGRESS_MS;
  private int progressSent;
  private int flushed;

  public void open(long recordsLastEpoch) {
    whenBusy = timesFor(recordsLastEpoch);
    progressSent = 0;
    flushed = 0;
  }

  /**
   * A switch that has turned busy tells its progress more often at once, and not an epoch later.
   */
  public void notePace(long records, int elapsedMs) {
    int[] times = timesFor((long) (records * Epochs.forecastFactor(elapsedMs)) / SURGE_MARGIN);
    whenBusy = times.length > whenBusy.length ? times : whenBusy;
  }

  private static int[] timesFor(long records) {
    if (records >= FULL_LINK_RECORDS) {
      return FULL_LINK_PROGRESS_MS;
    }
    return records >= HEAVY_RECORDS ? HEAVY_PROGRESS_MS : BUSY_PROGRESS_MS;
  }

  /** True once for each time that has passed, or for several that passed together. */
  public boolean isProgressDue(boolean busy, int elapsedMs) {
    int before = progressSent;
    progressSent = Math.max(before, countDue(busy ? whenBusy : PROGRESS_MS, elapsedMs));
    return progressSent > before;
  }

  public boolean isFlushDue(int elapsedMs) {
    int before = flushed;
    flushed = Math.max(before, countDue(FLUSH_MS, elapsedMs));
    return flushed > before;
  }

  /** When a light switch has something to do next; after its last flush, at once. */
  int nextDueWhenLightMs() {
    if (flushed == FLUSH_MS.length) {
      return 0;
    }
    int flushMs = FLUSH_MS[flushed];
    return progressSent < PROGRESS_MS.length
        ? Math.min(flushMs, PROGRESS_MS[progressSent])
        : flushMs;
  }

  private static int countDue(int[] times, int elapsedMs) {
    int due = 0;
    while (due < times.length && times[due] <= elapsedMs) {
      due++;
    }
    return due;
  }
}
