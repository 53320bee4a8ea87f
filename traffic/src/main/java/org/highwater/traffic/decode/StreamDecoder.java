package org.highwater.traffic.decode;

import java.io.IOException;
import org.highwater.core.flow.RecordBatch;
import org.jspecify.annotations.Nullable;

/** Turns a stream in one format into records, stamped as the stream has them. */
public interface StreamDecoder {
  /** Later than any real time, and far enough from overflow to be shifted. */
  long MAX_TIME_MS = 1L << 60;

  /**
   * Appends the records, if any, of the next small piece of the stream to a batch that has room. It
   * waits for input only before it has appended anything, so a quiet pipe holds no record back.
   *
   * @return false at the end of the stream
   * @throws MalformedInputException with every record before the damage appended
   */
  boolean step(RecordBatch batch) throws IOException;

  /**
   * Why the last step left out what may have been traffic, or null. Skipped sets come after all the
   * records that the step appended.
   */
  @Nullable Counter gap();

  /** Whether that gap is of flow records which have, or may have, IP addresses. */
  default boolean skippedIpFlows() {
    return false;
  }

  /** Whether the last step left out records because of {@link #skipTo}. They precede its gap. */
  default boolean skippedEarlyRecords() {
    return false;
  }

  /** Whether the next step can be taken without waiting for input. */
  boolean isStepBuffered();

  /** Allows records to be left out until the first that is stamped at or after this. */
  default void skipTo(long timeMs) {}
}
