package org.highwater.traffic.packet;

import org.highwater.core.flow.RecordBatch;
import org.highwater.traffic.packet.FrameParser.Outcome;

/** Parses a capture's frames one at a time, and keeps what became of the last. */
public final class CapturedFrame {
  private Outcome outcome = Outcome.NOT_IP;
  private LinkType link = LinkType.UNKNOWN;
  private int capturedBytes;
  private long wireBytes;

  /** Appends the record of the frame that begins with {@code bytes[at, end)}, if it has one. */
  public void parse(
      LinkType link,
      byte[] bytes,
      int at,
      int end,
      long wireBytes,
      long timeMs,
      RecordBatch batch) {
    this.link = link;
    this.wireBytes = wireBytes;
    capturedBytes = end - at;
    outcome = FrameParser.parse(link, bytes, at, end, at + wireBytes, timeMs, batch);
  }

  public Outcome outcome() {
    return outcome;
  }

  public LinkType link() {
    return link;
  }

  public int capturedBytes() {
    return capturedBytes;
  }

  public long wireBytes() {
    return wireBytes;
  }

  /** Whether the capture kept only its beginning. */
  public boolean isCut() {
    return capturedBytes < wireBytes;
  }
}
