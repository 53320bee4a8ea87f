package org.highwater.traffic.pipe;

import org.highwater.core.flow.InputSampling;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.decode.Counters;
import org.highwater.traffic.live.CaptureLosses;

/**
 * Keeps a pipe out of the answers while its writer's card merges packets, which pcap does not
 * record. The proof is a packet that the link is not known to carry. After one, any packet over the
 * standard size may be several, and spoils its epoch. Proof in a second epoch shows that the
 * offload is on for good, so that no count can be believed. Its owner guards it.
 */
public final class OffloadGuard {
  /** Proof is remembered for ten minutes, as a listener remembers a sampler. */
  private static final int REMEMBERED_MS = 600_000;

  private final int maxPacketBytes;
  private final CaptureLosses losses;
  private final Counters counters;
  private long provenMs = Long.MIN_VALUE;
  private long firstLongMs = Long.MAX_VALUE;
  private long longestBytes;

  public OffloadGuard(int maxPacketBytes, CaptureLosses losses, Counters counters) {
    this.maxPacketBytes = maxPacketBytes;
    this.losses = losses;
    this.counters = counters;
    longestBytes = maxPacketBytes;
  }

  /** Whether the batch's last record must be shown to {@link #check}. It needs no guarding. */
  public static boolean isLong(RecordBatch batch) {
    return batch.bytes[batch.size - 1] > InputSampling.STANDARD_PACKET_BYTES;
  }

  /**
   * Judges the batch's last record.
   *
   * @param statesNoLength whether an offload left its IP length 0
   * @param mayBeJumbo whether a packet over the standard size is to be believed
   */
  public void check(RecordBatch batch, long timeMs, boolean statesNoLength, boolean mayBeJumbo) {
    int row = batch.size - 1;
    if (!statesNoLength && batch.isFromLoopback(row)) {
      longestBytes = Math.max(longestBytes, batch.bytes[row]);
    } else if (statesNoLength || !mayBeJumbo || batch.bytes[row] > maxPacketBytes) {
      boolean again = isSuspect(timeMs) && Epochs.at(timeMs) != Epochs.at(provenMs);
      counters.add(Counter.RECORDS_OVERSIZED);
      // Earlier epochs with long packets may not be sealed yet.
      long fromMs = Math.min(firstLongMs, timeMs);
      firstLongMs = Long.MAX_VALUE;
      losses.gap(Counter.RECORDS_OVERSIZED, fromMs, again ? timeMs + REMEMBERED_MS : timeMs);
      provenMs = timeMs;
    } else if (isSuspect(timeMs)) {
      losses.gap(Counter.RECORDS_OVERSIZED, timeMs, timeMs);
    } else {
      firstLongMs = Math.min(firstLongMs, timeMs);
    }
  }

  /** Whether a frame of this time may be several packets. */
  public boolean isSuspect(long timeMs) {
    return timeMs < provenMs + REMEMBERED_MS;
  }

  /** The most bytes that one packet of this link has. */
  public long longestBytes() {
    return longestBytes;
  }
}
