package org.highwater.traffic.live;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.highwater.core.flow.HeldTraffic;
import org.highwater.core.flow.InputLoss;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.decode.Counter;

/**
 * Holds a listener's records until their epochs are finalized, with the account of what each epoch
 * lost. The records of the first open epoch go straight to the switch. Those of later epochs wait,
 * since the first of them would make the switch seal. Its owner guards it.
 */
public final class OpenEpochs {
  /** Records that the switch has not read after so long are of no use to any answer. */
  private static final int KEPT_MS = RecordBuffer.SPAN_MS / 2;

  private static final int SHORTEST_PACKET_BYTES = 20;

  /** Ten minutes' worth: far longer than a switch may trail and still be of use. */
  private static final int MAX_LOSSY_EPOCHS = 120;

  private final RecordBuffer buffer;
  private final EpochLossTracker losses;
  private final HeldTotals held = new HeldTotals();
  private final UnknownFieldTracker fields = new UnknownFieldTracker();
  private final NavigableMap<Long, InputLoss> countedLosses = new TreeMap<>();
  private long first;

  /**
   * @param startEpoch the one in which the listener started, and which it saw only in part
   */
  public OpenEpochs(long first, long startEpoch, long bufferBytes) {
    this.first = first;
    buffer = new RecordBuffer(bufferBytes);
    losses = new EpochLossTracker(startEpoch);
  }

  /** The earliest epoch that is not finalized. */
  public long first() {
    return first;
  }

  public void finalizeFirst() {
    first++;
  }

  public EpochLossTracker losses() {
    return losses;
  }

  public UnknownFieldTracker fields() {
    return fields;
  }

  /** Marks the first open epoch as incomplete, and every later one up to this time. */
  public void markIncompleteUntil(long timeMs, Counter why) {
    losses.markIncomplete(first, Math.max(first, Epochs.at(timeMs)), why);
  }

  /**
   * Adds a record, or one epoch's part of it, to an open epoch. Returns false, and marks that epoch
   * as incomplete, if the buffer is full.
   *
   * @param one a batch of one record, with its counts as they were exported
   * @param packets after scaling by the sampling rate, as are the bytes
   */
  public boolean add(RecordBatch one, long timeMs, long packets, long bytes, int rate) {
    long epoch = Epochs.at(timeMs);
    long longestPacket = one.bytes[0] - SHORTEST_PACKET_BYTES * (one.packets[0] - 1);
    boolean jumbo =
        (rate > 1 && longestPacket > InputSampling.STANDARD_PACKET_BYTES)
            || InputSampling.showsJumbo(packets, bytes);
    losses.record(epoch, rate, jumbo ? bytes : 0);
    held.add(timeMs, packets, bytes);
    boolean kept = buffer.offer(one, timeMs, packets, bytes, epoch > first);
    if (!kept) {
      losses.markIncomplete(epoch, epoch, Counter.RECORDS_QUEUE_FULL);
    }
    return kept;
  }

  /** Puts a counted loss into the bound of each open epoch that it may belong to. */
  public void declare(long fromEpoch, long toEpoch, InputLoss loss) {
    for (long epoch = Math.max(first, fromEpoch); epoch <= toEpoch; epoch++) {
      countedLosses.merge(epoch, loss, InputLoss::plus);
    }
    while (countedLosses.size() > MAX_LOSSY_EPOCHS) {
      losses.markIncompleteThrough(
          countedLosses.pollFirstEntry().getKey(), Counter.LISTENER_STALLS);
    }
  }

  public InputLoss countedLoss(long epoch) {
    return countedLosses.getOrDefault(epoch, InputLoss.NONE);
  }

  /** Gives records in the order of their epochs, and roughly in time order within one. */
  public void poll(RecordBatch batch) {
    buffer.poll(Epochs.closeMs(first), batch);
  }

  /** Keeps the buffer's times within its span, if the switch or the listener has stood still. */
  public void dropUnread(long nowMs) {
    long oldest = Epochs.at(nowMs - KEPT_MS);
    if (first < oldest || buffer.earliestMs() < Epochs.startMs(oldest)) {
      buffer.dropBefore(Epochs.startMs(oldest));
      losses.markIncompleteThrough(oldest - 1, Counter.LISTENER_STALLS);
      first = Math.max(first, oldest);
    }
  }

  /** No record that the switch has yet to read is earlier than this. */
  public long earliestUnreadMs() {
    return buffer.earliestMs();
  }

  public HeldTraffic heldTraffic() {
    return held.busiestFrom(first);
  }

  public long bufferedBytes() {
    return buffer.usedBytes();
  }

  public long bufferLimitBytes() {
    return buffer.limitBytes();
  }
}
