package org.highwater.traffic.capture;

import static org.highwater.traffic.decode.Bytes.u16;
import static org.highwater.traffic.decode.Bytes.u8;

import java.nio.ByteBuffer;
import java.util.function.ObjIntConsumer;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.traffic.capture.Frame.Merging;
import org.highwater.traffic.packet.FrameParser;
import org.highwater.traffic.packet.LinkType;

/**
 * Turns a frame that GRO, GSO or BIG TCP has merged back into the packets of the wire. Each of
 * those had the merged frame's headers and one segment of its payload. FIN and PSH were only in the
 * last, and CWR may have been only in the first, so there are at most three trains of like packets.
 *
 * <p>It restores what a switch reads: the outer IP length and TCP's flags. Sequence numbers, inner
 * lengths and transport checksums stay those of the merged frame.
 */
final class Segmenter {
  static final int MOST_TRAINS = 3;

  private static final int UDP = 17;
  private static final int UDP_HEADER_BYTES = 8;
  private static final int TCP_DATA_OFFSET = 12;
  private static final int TCP_FLAGS = 13;
  private static final int FIN_AND_PSH = 0x09;
  private static final int CWR = 0x80;
  private static final int V6_HEADER_BYTES = 40;
  private static final int JUMBO_HEADER_BYTES = 8;

  private final RecordBatch parsed = new RecordBatch();

  // Of the frame in hand.
  private int ipAt;
  private int transportAt;
  private int headerBytes;

  /**
   * Rewrites the frame as each train's packet in turn, and passes it on with the train's length.
   *
   * @return false, with nothing passed on, if the merging cannot be undone
   */
  boolean split(Frame frame, ObjIntConsumer<Frame> trains) {
    if (!locateHeaders(frame)) {
      return false;
    }
    int payloadBytes = frame.wireBytes - headerBytes;
    int packets = Math.ceilDiv(payloadBytes, frame.segmentBytes);
    int flags = frame.merging == Merging.TCP ? u8(frame.bytes, transportAt + TCP_FLAGS) : 0;
    int laterFlags = frame.onlyFirstHasCwr ? flags & ~CWR : flags;
    int full = packets - 1;
    if (full > 0 && laterFlags != flags) {
      trains.accept(rewrite(frame, frame.segmentBytes, flags & ~FIN_AND_PSH), 1);
      full--;
    }
    if (full > 0) {
      trains.accept(rewrite(frame, frame.segmentBytes, laterFlags & ~FIN_AND_PSH), full);
    }
    int lastBytes = payloadBytes - (packets - 1) * frame.segmentBytes;
    trains.accept(rewrite(frame, lastBytes, packets == 1 ? flags : laterFlags), 1);
    return true;
  }

  private boolean locateHeaders(Frame frame) {
    byte[] bytes = frame.bytes;
    parsed.size = 0;
    FrameParser.parse(LinkType.ETHERNET, bytes, 0, frame.capturedBytes, frame.wireBytes, 0, parsed);
    if (parsed.size == 0 || frame.merging == Merging.OTHER || frame.segmentBytes == 0) {
      return false;
    }
    // A merged frame has no padding, so its IP packet is all that follows the link's headers.
    ipAt = (int) (frame.wireBytes - parsed.bytes[0]);
    boolean v6 = Header.isV6(parsed.header[0]);
    if (ipAt < Frame.ETHERNET_BYTES
        || ipAt + (v6 ? V6_HEADER_BYTES : 20) + UDP_HEADER_BYTES > frame.capturedBytes
        || u8(bytes, ipAt) >>> 4 != (v6 ? 6 : 4)) {
      return false;
    }
    transportAt = frame.transportAt;
    if (v6 && u16(bytes, ipAt + 4) == 0 && u8(bytes, ipAt + 6) == 0) {
      removeJumboHeader(frame);
    }
    boolean tcp = frame.merging == Merging.TCP;
    int ipEnd = ipAt + (v6 ? V6_HEADER_BYTES : (bytes[ipAt] & 0xf) * 4);
    if (frame.transportAt == 0 && u8(bytes, ipAt + (v6 ? 6 : 9)) == (tcp ? Header.TCP : UDP)) {
      transportAt = ipEnd;
    }
    if (transportAt < ipEnd || transportAt + (tcp ? TCP_FLAGS : 0) >= frame.capturedBytes) {
      return false;
    }
    headerBytes =
        transportAt
            + (tcp ? (u8(bytes, transportAt + TCP_DATA_OFFSET) >>> 4) * 4 : UDP_HEADER_BYTES);
    return headerBytes < frame.wireBytes;
  }

  /** BIG TCP may state its length in a hop-by-hop header, which was in no packet on the wire. */
  private void removeJumboHeader(Frame frame) {
    int at = ipAt + V6_HEADER_BYTES;
    frame.bytes[ipAt + 6] = frame.bytes[at];
    frame.capturedBytes -= JUMBO_HEADER_BYTES;
    frame.wireBytes -= JUMBO_HEADER_BYTES;
    transportAt -= JUMBO_HEADER_BYTES;
    System.arraycopy(
        frame.bytes, at + JUMBO_HEADER_BYTES, frame.bytes, at, frame.capturedBytes - at);
  }

  private Frame rewrite(Frame frame, int payloadBytes, int flags) {
    frame.wireBytes = headerBytes + payloadBytes;
    frame.capturedBytes = Math.min(frame.capturedBytes, frame.wireBytes);
    ByteBuffer out = ByteBuffer.wrap(frame.bytes);
    int ipBytes = frame.wireBytes - ipAt;
    if (Header.isV6(parsed.header[0])) {
      out.putShort(ipAt + 4, (short) (ipBytes - V6_HEADER_BYTES));
    } else {
      // The checksum changes by as much as the length, the other way (RFC 1624).
      int checksum =
          Math.floorMod(out.getChar(ipAt + 10) + out.getChar(ipAt + 2) - ipBytes, 0xffff);
      out.putShort(ipAt + 2, (short) ipBytes).putShort(ipAt + 10, (short) checksum);
    }
    if (frame.merging == Merging.TCP) {
      frame.bytes[transportAt + TCP_FLAGS] = (byte) flags;
    }
    return frame;
  }
}
