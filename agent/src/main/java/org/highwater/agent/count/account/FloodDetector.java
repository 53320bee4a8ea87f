package org.highwater.agent.count.account;

import org.highwater.core.budget.Presumption;
import org.highwater.core.time.Epochs;

/**
 * Decides whether a switch is <em>flooded</em>: small packets come at over a million a second, and
 * several times as fast as in its last epoch without a flood. Ordinary traffic that rises is no
 * flood, since its packets are large. A switch whose last epoch was slow must see a million of
 * them, since a short burst does not make it fast enough to presume. A flood counts until the end
 * of its epoch, and the next epoch must show it again.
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

  /** They are a fifth of a millisecond of a flood at line rate. */
  private static final int SUSPECTED_FROM_RECORDS = 30_000;

  private long calmRecords;
  private boolean wasFast;
  private boolean suspected;
  private boolean flooded;

  // The totals and the time at which the present run of fast, small packets began.
  private long runRecords;
  private long runBytes;
  private int runMs;

  /** Begins an epoch, after one with so many records. */
  public void open(long lastEpochRecords) {
    calmRecords = flooded ? calmRecords : lastEpochRecords;
    wasFast = lastEpochRecords > Presumption.FAST_PACKETS;
    flooded = false;
    suspected = false;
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
      suspected |= records > SUSPECTED_FROM_RECORDS;
      flooded = records > (wasFast ? SUSPECTED_FROM_RECORDS : Presumption.SHOWN_BY_RECORDS);
    } else if (seenMs >= runMs + WINDOW_MS) {
      runRecords = seen.records;
      runBytes = seen.bytes;
      runMs = seenMs;
    }
    return flooded;
  }

  /**
   * Whether the open epoch has had the start of a flood. That is enough for the rules that cost
   * only what is beyond its envelope, and a million forged packets would already fill the switch.
   */
  public boolean isSuspected() {
    return suspected;
  }

  /** Whether the open epoch has had a flood. */
  public boolean isFlooded() {
    return flooded;
  }
}
