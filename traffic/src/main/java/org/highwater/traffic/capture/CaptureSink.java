package org.highwater.traffic.capture;

import org.highwater.core.flow.InputLoss;
import org.highwater.core.flow.RecordBatch;
import org.highwater.traffic.decode.Counter;

/** Takes what a {@link Capture} has seen, and what it knows that it has missed. */
public interface CaptureSink {
  /** One that takes packets which XDP has parsed already, too. */
  interface OfRecords extends CaptureSink {
    /** Where they are appended. */
    RecordBatch batch();
  }

  /** Whether {@link #packets} may be called so many more times. */
  boolean hasRoomFor(int trains);

  /** So many packets like this one entered. */
  void packets(Frame frame, int count);

  /** At most this much entered the card between the two times, and was not captured. */
  void lost(int card, Counter why, long fromMs, long untilMs, InputLoss loss);

  /** Any amount may have been missed between the two times. */
  void gap(Counter why, long fromMs, long untilMs);

  /**
   * Every frame before this time is known of, as a packet or as a drop, by the call of {@link
   * #accounted} that follows.
   */
  void counted(long untilMs);

  /**
   * Every packet, loss and gap that is known of before this time has been passed on. Drivers have
   * counted the drops up to {@code CaptureLosses.UNCOUNTED_MS} before it.
   */
  void accounted(long untilMs);
}
