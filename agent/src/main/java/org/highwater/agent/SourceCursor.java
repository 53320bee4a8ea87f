package org.highwater.agent;

import java.util.function.BooleanSupplier;
import org.highwater.agent.count.PreparedBatch;
import org.highwater.agent.stats.StartupSample;
import org.highwater.core.flow.RecordBatch;
import org.jspecify.annotations.Nullable;

/** A switch's place in its source: hands out records in time order, and never beyond a limit. */
final class SourceCursor {
  /**
   * After this many records a read returns, so that catching up does not starve the sockets. They
   * take about 5 ms.
   */
  private static final int RECORDS_PER_READ = 32_768;

  /** Takes rows {@code [from, to)}. */
  interface Sink {
    void take(RecordBatch batch, int from, int to);
  }

  private final HelperThreads source;
  private final Sink timely;
  private final Sink stale;
  private HelperThreads.Slot slot;
  private RecordBatch batch;
  private int row;
  private long readUntilMs;

  /**
   * @param stale takes the records from before the epoch that is being read
   */
  SourceCursor(HelperThreads source, Sink timely, Sink stale) {
    this.source = source;
    this.timely = timely;
    this.stale = stale;
    slot = source.first();
    batch = slot.batch;
  }

  /** Every record stamped before this has been handed out. */
  long readUntilMs() {
    return readUntilMs;
  }

  /** The batch in hand as a helper prepared it, if one did. */
  @Nullable PreparedBatch prepared() {
    return slot.prepared;
  }

  void startAt(long unixMs) {
    readUntilMs = unixMs;
  }

  /** Has the source begin again, and drops the records in hand. False if it cannot. */
  boolean rewind() {
    if (!source.rewind()) {
      return false;
    }
    slot = source.first();
    batch = slot.batch;
    batch.size = 0;
    row = 0;
    return true;
  }

  /** Lets the records from before the start be looked at, unless another thread reads them. */
  void showTo(StartupSample startupSample, long nowMs) {
    row = source.hasGate() ? row : startupSample.read(batch, row, nowMs);
  }

  /** Whether records come as they happen, and none is waiting. */
  boolean isWaitingForLive(long nowMs) {
    return batch.size == 0 && source.completeUntilMs(nowMs) != Long.MAX_VALUE;
  }

  /**
   * Hands out the records stamped before the limit; false if there may be more of them.
   *
   * @param paused asked before each batch
   */
  boolean read(long startMs, long limitMs, long nowMs, BooleanSupplier paused) {
    for (int budget = RECORDS_PER_READ; budget > 0 && !paused.getAsBoolean(); ) {
      if (row == batch.size) {
        slot = source.next();
        batch = slot.batch;
        row = 0;
        if (batch.size == 0) {
          advanceTo(Math.min(limitMs, source.completeUntilMs(nowMs)));
          return true;
        }
      }
      int from = row;
      row =
          isSurelyWithin(startMs, limitMs) || batch.areAllWithin(row, batch.size, startMs, limitMs)
              ? batch.size
              : row;
      while (row < batch.size && batch.timeMs[row] >= startMs && batch.timeMs[row] < limitMs) {
        row++;
      }
      if (row > from) {
        advanceTo(batch.timeMs[row - 1]);
        timely.take(batch, from, row);
      } else if (batch.timeMs[row] >= limitMs) {
        advanceTo(limitMs);
        return true;
      } else {
        while (row < batch.size && batch.timeMs[row] < startMs) {
          row++;
        }
        stale.take(batch, from, row);
      }
      budget -= row - from;
    }
    return false;
  }

  /** Only a helper's batch has a known spread. Others may read into the switch's own. */
  private boolean isSurelyWithin(long startMs, long limitMs) {
    long firstMs = batch.timeMs[0];
    return firstMs >= startMs && slot.spreadMs >= 0 && slot.spreadMs < limitMs - firstMs;
  }

  private void advanceTo(long unixMs) {
    readUntilMs = Math.max(readUntilMs, unixMs);
  }
}
