package org.highwater.traffic.packet;

import static org.highwater.traffic.decode.Bytes.u16;

import org.highwater.core.flow.RecordBatch;
import org.highwater.traffic.packet.FrameParser.Outcome;

/** Parses a capture's frames one at a time, and keeps what became of the last. */
public final class CapturedFrame {
  private Outcome outcome = Outcome.NOT_IP;
  private LinkType link = LinkType.UNKNOWN;
  private byte[] bytes = {};
  private int at;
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
    this.bytes = bytes;
    this.at = at;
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

  /** What holds the frame, until its decoder's next step. */
  public byte[] bytes() {
    return bytes;
  }

  /** Where its IP header begins, if it is bare or in Ethernet; otherwise its {@link #end}. */
  public int plainIpAt() {
    if (link != LinkType.ETHERNET) {
      return link == LinkType.RAW_IP ? at : end();
    }
    int type = at + 12;
    while (type + 2 <= end() && FrameParser.isVlan(u16(bytes, type))) {
      type += 4;
    }
    return type + 2 <= end()
            && (u16(bytes, type) == FrameParser.IPV4 || u16(bytes, type) == FrameParser.IPV6)
        ? type + 2
        : end();
  }

  public int end() {
    return at + capturedBytes;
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
