package org.highwater.traffic;

import java.util.Map;
import org.highwater.core.flow.HeldTraffic;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.flow.UnknownFields;

/** Where a switch's traffic comes from. Used by one thread, and never blocks for long. */
public interface RecordSource extends AutoCloseable {
  /**
   * What a listener holds back while it waits for an exporter.
   *
   * @param delayMs how long after an epoch's close it waits
   * @param longestWaitMs the longest that it may come to wait, whatever the exporter does
   */
  record Holding(long delayMs, int longestWaitMs, long bufferedBytes, long limitBytes) {
    public static final Holding NOTHING = new Holding(0, 0, 0, 0);
  }

  /**
   * Replaces the batch's contents with the next records, which may lie in the future. Leaves it
   * empty if there are none now, or none ever again.
   *
   * @throws TraceException if the input is damaged, once every record before the damage is read
   */
  void read(RecordBatch batch);

  /**
   * Asked at each poll, so that a switch which has no plan yet, and reads nothing, stops as well.
   *
   * @throws org.highwater.traffic.decode.UnsuitableInputException if a pipe has shown that it
   *     cannot give right answers as it is set up
   */
  default void check() {}

  /**
   * Asked when {@link #read} gave nothing: no record stamped before the result is still to come. A
   * file that has ended has nothing to come; a live source trails the clock a little.
   */
  default long completeUntilMs(long nowMs) {
    return Long.MAX_VALUE;
  }

  /** Whether records come as they happen, and are lost unless they are read soon. */
  default boolean isLive() {
    return false;
  }

  /** How many records a capture's rings are sure to hold; 0 for a source without any. */
  default int ringRecords() {
    return 0;
  }

  /** What a capture's rings leave of the input buffer, for a gate's queue; 0 for no gate. */
  default int queueBytes() {
    return 0;
  }

  /** A hint that records stamped before this are of no use and may be skipped. */
  default void skipTo(long unixMs) {}

  /**
   * Begins again after the clock was set back, as if it had just been opened.
   *
   * @return false, with nothing changed, if it cannot
   */
  default boolean rewind() {
    return false;
  }

  /**
   * Whether an epoch whose records have all been read has also had time for any news of a loss. It
   * becomes so within the time that a revision can wait.
   */
  default boolean isSettled(long epoch) {
    return true;
  }

  /**
   * How faithful the records of an epoch were. Asked when all of them have been read, and again
   * when the epoch is settled, if it was not then. By then it may have become incomplete.
   */
  default InputQuality quality(long epoch) {
    return InputQuality.EXACT;
  }

  /**
   * The same for the records that have been read of an epoch that has not ended. It is not complete
   * while some of them may belong to another epoch.
   */
  default InputQuality qualitySoFar(long epoch) {
    return new InputQuality(true, recentSampling());
  }

  /** Why the last incomplete epoch was so, and what an operator can do about it. */
  default String problem() {
    return "its input was interrupted, or records were dropped; see its events and its log";
  }

  /** Whether records may come from a packet sample, scaled up by its rate. */
  default boolean maySample() {
    return false;
  }

  /** How the records that it has received of late were sampled. Any thread may ask. */
  default InputSampling recentSampling() {
    return InputSampling.NONE;
  }

  /**
   * The {@link UnknownFields} that its kind of records has lately not shown. Queries that read one
   * are refused, so no odd packet adds to them. Any thread may ask.
   */
  default int lackingFields() {
    return UnknownFields.NONE;
  }

  /** Any thread may ask. */
  default Holding holding() {
    return Holding.NOTHING;
  }

  /** Any thread may ask. */
  default HeldTraffic heldTraffic() {
    return HeldTraffic.NONE;
  }

  /** Counts of whatever was skipped, lost or dropped so far, by a name fit for a metric label. */
  default Map<String, Long> counters() {
    return Map.of();
  }

  @Override
  void close();
}
