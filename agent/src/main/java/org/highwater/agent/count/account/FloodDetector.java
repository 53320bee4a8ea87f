package org.highwater.agent.count.account;

import org.highwater.core.budget.Presumption;
import org.highwater.core.time.Epochs;

/**
 * Decides whether a switch is <em>flooded</em>: over a million small packets have come within a
 * second, and several times as fast as in its last epoch without a flood. Ordinary traffic that
 * rises is no flood, since its packets are large, and nor is a short burst. A flood counts until
 * the end of its epoch, and the next epoch must show it again.
 */
public final class FloodDetector {
  /**
   * A run that is no flood is given up after so long, or a later flood would have to outweigh it.
   */
  private static final int WINDOW_MS = 4;

  /** The default headroom is 2, so anything slower may be inside every envelope. */
  private static final int TIMES_CALM = 3;

  /** A flood's mean packet is smaller than this. A backbone's has about 800 bytes. */
  private static final int SMALL_PACKET_BYTES = 256;

  private long calmRecords;
  private boolean flooded;

  // The totals and the time at which the present run of fast, small packets began.
  private long runRecords;
  private long runBytes;
  private int runMs;

  /** Begins an epoch, after one with so many records. */
  public void open(long lastEpochRecords) {
    calmRecords = flooded ? calmRecords : lastEpochRecords;
    flooded = false;
    runRecords = 0;
    runBytes = 0;
    runMs = 0;
  }

  /** Takes in the epoch's traffic up to this time, and returns whether a flood has just shown. */
  public boolean observe(TrafficTotals seen, int seenMs) {
    if (flooded) {
      return false;
    }
    long records = seen.records - runRecords;
    // Times are cut to milliseconds, so a run may be up to one longer than it seems.
    long recordsAnEpoch = records * Epochs.LENGTH_MS / (Math.max(0, seenMs - runMs) + 1);
    if (recordsAnEpoch > Math.max(Presumption.FAST_PACKETS, TIMES_CALM * calmRecords)
        && seen.bytes - runBytes < SMALL_PACKET_BYTES * records) {
      flooded = records > Presumption.SHOWN_BY_RECORDS;
    } else if (seenMs >= runMs + WINDOW_MS) {
      runRecords = seen.records;
      runBytes = seen.bytes;
      runMs = seenMs;
    }
    return flooded;
  }

  /** Whether the open epoch has had a flood. */
  public boolean isFlooded() {
    return flooded;
  }
}
