package org.highwater.agent;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.highwater.agent.ClusterClock.Excess;
import org.highwater.core.flow.InputLoss;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Epochs;
import org.highwater.wire.frame.EpochTrailer;

/**
 * The live records whose epoch is in doubt, because the switch's clock may be some milliseconds
 * further off than is allowed. They are those within so many milliseconds of a close. They are not
 * measured, and are in the bounds of the epochs on both sides.
 */
final class ClockDoubts {
  /** Far more than a seal is held for. */
  private static final int KEPT_EPOCHS = 64;

  private static final class Close {
    final Excess excess;
    long packets;
    long bytes;

    Close(Excess excess) {
      this.excess = excess;
    }
  }

  /** By the epoch that each ends, of the epochs that have been opened. */
  private final NavigableMap<Long, Close> closes = new TreeMap<>();

  private Close start = new Close(Excess.NONE);
  private Close end = start;
  private long epoch;

  void open(long next, Excess excess) {
    closes.headMap(next - KEPT_EPOCHS).clear();
    closes.tailMap(next).clear();
    epoch = next;
    start = closes.computeIfAbsent(next - 1, unused -> new Close(Excess.NONE));
    end = new Close(excess);
    closes.put(next, end);
  }

  /** Whether the open epoch has any milliseconds in doubt. */
  boolean any() {
    return !start.excess.equals(Excess.NONE) || !end.excess.equals(Excess.NONE);
  }

  /** The excess that both ends of the open epoch allow for. */
  Excess covered() {
    return new Excess(
        Math.min(start.excess.aheadMs(), end.excess.aheadMs()),
        Math.min(start.excess.behindMs(), end.excess.behindMs()));
  }

  /** The open epoch's records are certain from this time. */
  long certainFromMs() {
    return Epochs.startMs(epoch) + start.excess.aheadMs();
  }

  /** And until just before this one. */
  long certainUntilMs() {
    return Epochs.closeMs(epoch) - end.excess.behindMs();
  }

  /** Takes rows of the open epoch, and passes on those that are not in doubt. */
  void sift(RecordBatch batch, int from, int to, SourceCursor.Sink certain) {
    long firstMs = certainFromMs();
    long untilMs = certainUntilMs();
    int run = from;
    for (int row = any() ? from : to; row < to; row++) {
      if (batch.timeMs[row] < firstMs || batch.timeMs[row] >= untilMs) {
        Close close = batch.timeMs[row] < firstMs ? start : end;
        close.packets += batch.packets[row];
        close.bytes += batch.bytes[row];
        if (run < row) {
          certain.take(batch, run, row);
        }
        run = row + 1;
      }
    }
    if (run < to) {
      certain.take(batch, run, to);
    }
  }

  /** Records up to this time may be of that epoch. */
  long untilMs(long sealed) {
    Close close = closes.get(sealed);
    return Epochs.closeMs(sealed) + (close == null ? 0 : close.excess.aheadMs());
  }

  /** Adds a sealed epoch's doubts to its seal, once the records {@link #untilMs} have been read. */
  EpochTrailer widen(long sealed, EpochTrailer seal) {
    Close before = closes.get(sealed - 1);
    Close after = closes.get(sealed);
    if (before == null
        || after == null
        || (after.excess.aheadMs() > 0 && !closes.containsKey(sealed + 1))) {
      return EpochTrailer.PARTIAL;
    }
    long packets = before.packets + after.packets;
    long bytes = before.bytes + after.bytes;
    return seal.sampling().isSampled()
        ? seal.withSampling(seal.sampling().plus(new InputSampling(1, 0, bytes, packets)))
        : seal.withLoss(seal.loss().plus(InputLoss.dropped(packets, bytes)));
  }

  /** For a switch that gives its open epoch up. */
  void clear() {
    closes.clear();
  }
}
