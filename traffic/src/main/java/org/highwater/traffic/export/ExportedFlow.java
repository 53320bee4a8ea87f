package org.highwater.traffic.export;

import org.highwater.core.flow.Hashing;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.flow.UnknownFields;

/** What a flow record says besides its key, counts and end. A decoder fills one anew for each. */
public final class ExportedFlow {
  /** Its template's number, by which an exporter's monitors differ; 0 in NetFlow v5. */
  public int template;

  /** {@link ExportSink#NO_TIME} if the record states no start. */
  public long durationMs;

  /** This is n, if packets were sampled 1 in n. */
  public int samplingRate;

  /** The same in any two records that state the same start. */
  public long startStamp;

  /** The {@link UnknownFields} that the record has no place for. */
  public int absentFields;

  /** Whether ports of 0 are believed, as those of later fragments. */
  public boolean mayBeFragment;

  /** How much later its start and end may have been, if its or its header's times are cut. */
  public int laterMs;

  /** Whether its count of bytes has only 32 bits. */
  public boolean hasShortByteCount;

  /** Whether a count is the largest that its field can hold. */
  public boolean mayBeStuck;

  /** Hashes the key of the batch's first record, and this start. */
  public long keyAndStartHash(RecordBatch one) {
    return Hashing.chain(keyHash(one), startStamp);
  }

  /**
   * Hashes the key of the batch's first record. TCP flags differ within a flow, and are left out.
   */
  public static long keyHash(RecordBatch one) {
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
