package org.highwater.traffic.packet;

import static org.highwater.traffic.decode.Bytes.i64;
import static org.highwater.traffic.decode.Bytes.u16;
import static org.highwater.traffic.decode.Bytes.u32;
import static org.highwater.traffic.decode.Bytes.u8;

import org.highwater.core.flow.Header;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.flow.RecordBatch;
import org.highwater.traffic.packet.FrameParser.Outcome;

/** Makes a record of an IP packet, of which only the beginning may have been captured. */
public final class IpParser {
  private static final int HOP_BY_HOP = 0;
  private static final int ROUTING = 43;
  private static final int FRAGMENT = 44;
  private static final int AUTHENTICATION = 51;
  private static final int NO_NEXT_HEADER = 59;
  private static final int DESTINATION_OPTIONS = 60;

  /** What Ethernet's padding and checksum add to an IPv6 packet that really has no payload. */
  private static final int EMPTY_V6_TRAILER = 10;

  // Offsets in a transport header.
  private static final int PORTS_END = 4;
  private static final int FLAGS_END = 14;

  private IpParser() {}

  /** Whether a whole IPv4 header is there, with the right checksum. */
  static boolean isSoundV4(byte[] bytes, int at, int captureEnd) {
    int headerEnd = at + (bytes[at] & 0xf) * 4;
    if (u8(bytes, at) < 0x45 || u8(bytes, at) > 0x4f || headerEnd > captureEnd) {
      return false;
    }
    int sum = 0;
    for (int word = at; word < headerEnd; word += 2) {
      sum += u16(bytes, word);
    }
    return sum % 0xffff == 0;
  }

  static Outcome parseV4(
      byte[] bytes, int at, int captureEnd, long wireEnd, long timeMs, RecordBatch batch) {
    if (at + 20 > captureEnd || u8(bytes, at) < 0x45 || u8(bytes, at) > 0x4f) {
      return at + 20 > captureEnd ? Outcome.CUT_SHORT : Outcome.DAMAGED;
    }
    int length = u16(bytes, at + 2);
    if (length == 0 && wireEnd == FrameParser.UNKNOWN_END) {
      return Outcome.CUT_SHORT;
    }
    long ipBytes = length == 0 ? Math.max(wireEnd, captureEnd) - at : length;
    boolean laterFragment = (u16(bytes, at + 6) & 0x1fff) != 0;
    int end = laterFragment ? at : end(at, length, captureEnd);
    int proto = u8(bytes, at + 9);
    int next = at + (bytes[at] & 0xf) * 4;
    long header = header(false, proto, bytes, next, end);
    batch.add(timeMs, 0, u32(bytes, at + 12), 0, u32(bytes, at + 16), header, 1, ipBytes);
    if (length == 0 && ipBytes > InputSampling.STANDARD_PACKET_BYTES) {
      return Outcome.OFFLOADED;
    }
    return laterFragment
        ? Outcome.RECORD
        : outcome(proto, next, end, end(at, length, Integer.MAX_VALUE));
  }

  static Outcome parseV6(
      byte[] bytes, int at, int captureEnd, long wireEnd, long timeMs, RecordBatch batch) {
    if (at + 40 > captureEnd || u8(bytes, at) >>> 4 != 6) {
      return at + 40 > captureEnd ? Outcome.CUT_SHORT : Outcome.DAMAGED;
    }
    int payloadLength = u16(bytes, at + 4);
    int proto = u8(bytes, at + 6);
    int next = at + 40;
    long frameEnd = Math.max(wireEnd, captureEnd);
    boolean unstated =
        payloadLength == 0 && proto != NO_NEXT_HEADER && frameEnd - next > EMPTY_V6_TRAILER;
    if (unstated && wireEnd == FrameParser.UNKNOWN_END) {
      return Outcome.CUT_SHORT;
    }
    long ipBytes = unstated ? frameEnd - at : payloadLength + 40;
    int end = payloadLength == 0 && !unstated ? next : end(next, payloadLength, captureEnd);
    boolean laterFragment = false;
    while (isExtension(proto) && next + readBytes(proto) <= end) {
      int extension = proto;
      proto = u8(bytes, next);
      if (extension == FRAGMENT) {
        laterFragment = (u16(bytes, next + 2) & 0xfff8) != 0;
        next = laterFragment ? end : next + 8;
      } else {
        int units = u8(bytes, next + 1);
        next += extension == AUTHENTICATION ? (units + 2) * 4 : (units + 1) * 8;
      }
    }
    batch.add(
        timeMs,
        i64(bytes, at + 8),
        i64(bytes, at + 16),
        i64(bytes, at + 24),
        i64(bytes, at + 32),
        header(true, proto, bytes, next, end),
        1,
        ipBytes);
    if (unstated && ipBytes > InputSampling.STANDARD_PACKET_BYTES) {
      return Outcome.OFFLOADED;
    }
    if (laterFragment || ipBytes == 40) {
      return Outcome.RECORD;
    }
    int statedEnd = end(at + 40, payloadLength, Integer.MAX_VALUE);
    return isExtension(proto) && next + readBytes(proto) <= statedEnd
        ? Outcome.PROTO_CUT
        : outcome(proto, next, end, statedEnd);
  }

  /** Whether the packet has ports or flags, in the header at {@code at}, that were not captured. */
  private static Outcome outcome(int proto, int at, int end, int statedEnd) {
    if (at + FLAGS_END <= end || !Header.hasPorts(proto)) {
      return Outcome.RECORD;
    }
    boolean flags = proto == Header.TCP && at + FLAGS_END <= statedEnd;
    if (at + PORTS_END > end && at + PORTS_END <= statedEnd) {
      return flags ? Outcome.PORTS_AND_FLAGS_CUT : Outcome.PORTS_CUT;
    }
    return flags ? Outcome.FLAGS_CUT : Outcome.RECORD;
  }

  /** How much of an extension header is needed to find the next. */
  private static int readBytes(int extension) {
    return extension == FRAGMENT ? 4 : 2;
  }

  /**
   * Link padding after the stated length is not a transport header. Offloaded segments and
   * jumbograms state a length of 0, though, and do have one.
   */
  private static int end(int at, int statedLength, int captureEnd) {
    return statedLength == 0 ? captureEnd : Math.min(captureEnd, at + statedLength);
  }

  public static boolean isExtension(int proto) {
    return proto == HOP_BY_HOP
        || proto == ROUTING
        || proto == FRAGMENT
        || proto == AUTHENTICATION
        || proto == DESTINATION_OPTIONS;
  }

  private static long header(boolean v6, int proto, byte[] bytes, int at, int end) {
    if (!Header.hasPorts(proto) || at + PORTS_END > end) {
      return Header.of(v6, 0, 0, proto, 0);
    }
    int flags = at + FLAGS_END <= end ? u16(bytes, at + 12) & 0xfff : 0;
    return Header.of(v6, u16(bytes, at), u16(bytes, at + 2), proto, flags);
  }
}
