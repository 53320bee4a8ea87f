package org.highwater.traffic.export;

import org.highwater.core.flow.Hashing;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.flow.UnknownFields;

/**
 * What a flow record says besides its key, counts and end.
 *
 * @param template its number, by which an exporter's monitors differ; 0 in NetFlow v5
 * @param durationMs {@link ExportSink#NO_TIME} if the record states no start
 * @param samplingRate n, if packets were sampled 1 in n
 * @param startStamp the same in any two records that state the same start
 * @param absentFields the {@link UnknownFields} that the record has no place for
 * @param mayBeFragment whether ports of 0 are believed, as those of later fragments
 * @param laterMs how much later its start and end may have been, if its or its header's times are
 *     cut
 * @param hasShortByteCount whether its count of bytes has only 32 bits
 * @param mayBeStuck whether a count is the largest that its field can hold
 */
public record ExportedFlow(
    int template,
    long durationMs,
    int samplingRate,
    long startStamp,
    int absentFields,
    boolean mayBeFragment,
    int laterMs,
    boolean hasShortByteCount,
    boolean mayBeStuck) {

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
