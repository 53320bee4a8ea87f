package org.highwater.traffic.ipfix;

import org.highwater.core.time.Epochs;

/**
 * Finds proof that an exporter keeps a flow's first start in all its records, as Junos may: a
 * record with the key and start of an earlier one, which ends after that one was exported.
 *
 * <p>It follows the latest long flows in a direct-mapped table of 16 kB.
 */
public final class RepeatedStartDetector {
  private static final int SLOTS = 1_024;

  /** Shorter records may be of flows that differ only in a field which is not read. */
  private static final int SHORTEST_MS = 4_000;

  /** No exporter's times are coarser. */
  private static final int SECOND_MS = 1_000;

  /** A flow keeps its slot for the longest timeout that can be waited for. */
  private static final int KEPT_MS = Epochs.LATE_EXPORT_MS;

  private final long[] flows = new long[SLOTS];
  private final long[] exportedMs = new long[SLOTS];

  /** Whether a record of this length can be proof. Others need not be hashed or observed. */
  public static boolean follows(long durationMs) {
    return durationMs >= SHORTEST_MS;
  }

  /**
   * Takes a record, and says whether it is such proof.
   *
   * @param flow a hash of its key and its start
   */
  public boolean observe(long flow, long durationMs, long endMs, long arrivalMs) {
    if (!follows(durationMs)) {
      return false;
    }
    int slot = Math.floorMod(flow, SLOTS);
    boolean repeats = flows[slot] == flow && endMs - exportedMs[slot] >= SECOND_MS;
    if (flows[slot] == 0 || flows[slot] == flow || arrivalMs - exportedMs[slot] > KEPT_MS) {
      flows[slot] = flow;
      exportedMs[slot] = arrivalMs;
    }
    return repeats;
  }
}
