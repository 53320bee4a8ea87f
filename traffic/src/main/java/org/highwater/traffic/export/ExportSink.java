package org.highwater.traffic.export;

import org.highwater.core.flow.RecordBatch;
import org.highwater.traffic.decode.Counter;

/** Takes what an exporter's datagram turns out to hold. */
public interface ExportSink {
  /** The time of a record that states none. */
  long NO_TIME = Long.MIN_VALUE;

  /** The rate of a record whose exporter has stated none. */
  int UNSTATED_RATE = 0;

  /** The rate of a record that was sampled, but not simply 1 in n. */
  int UNUSABLE_RATE = -1;

  /**
   * @param one a batch of one record with its counts as exported, which the sink may change
   * @param samplingRate n, if packets were sampled 1 in n
   */
  void record(RecordBatch one, int samplingRate);

  /** Traffic may have been missed, up to now. */
  void lose(Counter why);
}
