package org.highwater.core.flow;

import java.util.List;

/**
 * One record of the small standing sample of all traffic, from which admission learns what a new
 * filter would match. Fields are as in {@link RecordBatch}.
 *
 * @param columns its values of the {@link org.highwater.core.query.Field#COLUMNS}, with 0 for one
 *     that it lacks; or none if all are 0
 */
public record SampledRecord(
    long srcHigh,
    long srcLow,
    long dstHigh,
    long dstLow,
    long header,
    long packets,
    long bytes,
    List<Integer> columns) {
  /** With 0 in every column. */
  public SampledRecord(
      long srcHigh, long srcLow, long dstHigh, long dstLow, long header, long packets, long bytes) {
    this(srcHigh, srcLow, dstHigh, dstLow, header, packets, bytes, List.of());
  }
}
