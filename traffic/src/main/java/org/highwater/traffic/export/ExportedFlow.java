package org.highwater.traffic.export;

import org.highwater.core.flow.UnknownFields;
import org.jspecify.annotations.Nullable;

/**
 * What a flow record says besides its key, counts and end.
 *
 * @param template its number, by which an exporter's monitors differ; 0 in NetFlow v5
 * @param durationMs {@link ExportSink#NO_TIME} if the record states no start
 * @param samplingRate n, if packets were sampled 1 in n
 * @param startStamp the same in any two records that state the same start
 * @param endReason flowEndReason (element 136), or 0 if it is not stated
 * @param absentFields the {@link UnknownFields} that the record has no place for
 * @param mayBeFragment whether UDP without ports may be a flow of later fragments
 * @param laterMs how much later its start and end may have been, if they are cut to seconds; else 0
 * @param hasShortByteCount whether its count of bytes has only 32 bits
 * @param uptimes null unless both the record and its header give an uptime
 */
public record ExportedFlow(
    int template,
    long durationMs,
    int samplingRate,
    long startStamp,
    int endReason,
    int absentFields,
    boolean mayBeFragment,
    int laterMs,
    boolean hasShortByteCount,
    @Nullable Uptimes uptimes) {
  /** When the flow ended, and when it was exported. */
  public record Uptimes(long endMs, long headerMs) {
    /** Either may have wrapped at 32 bits. */
    public int ageMs() {
      return (int) (headerMs - endMs);
    }
  }

  /** The end on the clock of {@link #startStamp}; negative if the record has no such times. */
  public long endStamp() {
    return durationMs == ExportSink.NO_TIME ? ExportSink.NO_TIME : startStamp + durationMs;
  }

  public boolean inWholeSeconds() {
    return laterMs > 0;
  }
}
