package org.highwater.traffic.collector;

import org.highwater.core.flow.Hashing;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;

/**
 * Finds evidence that an exporter has a short active timeout (RFC 5470, section 5.1.1): two records
 * of one flow that have the same length, the second of which begins where the first ended. Short
 * flows are no evidence, since they look the same whatever the timeout is. Nor are flows that may
 * have ended by themselves, since any sender can make two connections of the same length.
 *
 * <p>It follows a few hundred flows in a direct-mapped table of 6 kB. A flow keeps its slot until
 * its next record is overdue, so that a busy exporter cannot displace every flow before then.
 */
public final class ActiveTimeoutDetector {
  /** Any one flow is enough, and on a real link most long records are followed by another. */
  private static final int SLOTS = 256;

  /** No router has an inactive timeout under a second, so a shorter gap did not end the flow. */
  private static final int MAX_GAP_MS = 999;

  /** Exporters scan their caches in steps. With {@code expint=1}, softflowd's are 2 s long. */
  private static final int LENGTH_TOLERANCE_MS = 2_000;

  /** Shorter records all agree within the tolerance, so their agreement would show nothing. */
  private static final int MIN_LENGTH_MS = 2 * LENGTH_TOLERANCE_MS;

  private static final int FIN_OR_RST = 0x05;

  /**
   * The flowEndReason of the active timeout. Higher ones are the flow's end, force and lack of
   * room. softflowd often gives 1, idleness, which a record that follows at once disproves.
   */
  private static final int ACTIVE_TIMEOUT = 2;

  private final long[] flows = new long[SLOTS];
  private final long[] endsMs = new long[SLOTS];
  private final long[] lengthsMs = new long[SLOTS];

  /** Takes the batch's first record, and says whether it completes the evidence. */
  public boolean observe(RecordBatch one, long startMs, long endMs, int endReason) {
    long lengthMs = endMs - startMs;
    if (lengthMs < MIN_LENGTH_MS || mayHaveEnded(one.header[0], endReason)) {
      return false;
    }
    long flow = fingerprint(one);
    int slot = Math.floorMod(flow, SLOTS);
    boolean same = flows[slot] == flow && lengthsMs[slot] > 0;
    long gapMs = startMs - endsMs[slot];
    if (same
        && Math.abs(gapMs) <= MAX_GAP_MS
        && Math.abs(lengthMs - lengthsMs[slot]) <= LENGTH_TOLERANCE_MS) {
      return true;
    }
    boolean overdue = endMs - endsMs[slot] > CollectorSettings.MAX_DELAY_MS;
    if (lengthsMs[slot] == 0 || overdue || (same && gapMs >= -MAX_GAP_MS)) {
      flows[slot] = flow;
      endsMs[slot] = endMs;
      lengthsMs[slot] = lengthMs;
    }
    return false;
  }

  /** A TCP flow without any flag comes from an exporter that would not show its end either. */
  static boolean mayHaveEnded(long header, int endReason) {
    int flags = Header.tcpFlags(header);
    return endReason > ACTIVE_TIMEOUT
        || (endReason != ACTIVE_TIMEOUT
            && Header.proto(header) == Header.TCP
            && (flags == 0 || (flags & FIN_OR_RST) != 0));
  }

  /** TCP flags are left out, since they differ between the records of one flow. */
  public static long fingerprint(RecordBatch one) {
    long header = one.header[0];
    long hash =
        Header.of(
            Header.isV6(header),
            Header.srcPort(header),
            Header.dstPort(header),
            Header.proto(header),
            0);
    hash = Hashing.chain(Hashing.chain(hash, one.srcHigh[0]), one.srcLow[0]);
    hash = Hashing.chain(Hashing.chain(hash, one.dstHigh[0]), one.dstLow[0]);
    return Hashing.chain(hash, one.inIf[0]);
  }
}
