package org.highwater.traffic.packet;

import static org.highwater.traffic.decode.Bytes.i32;
import static org.highwater.traffic.decode.Bytes.u16;
import static org.highwater.traffic.decode.Bytes.u8;

import org.highwater.core.flow.RecordBatch;
import org.highwater.core.flow.UnknownFields;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.decode.Counters;

/** Finds a frame's outermost IP header, under any VLAN and MPLS tags. */
public final class FrameParser {
  /** In place of a frame's end on the wire, if its original length is not known. */
  static final long UNKNOWN_END = -1;

  public static final int IPV4 = 0x0800;
  public static final int IPV6 = 0x86dd;
  public static final int MPLS = 0x8847;
  private static final int MPLS_MULTICAST = 0x8848;

  public enum Outcome {
    RECORD,
    /** It has a record, with the frame's length: an offload merged packets, and stated none. */
    OFFLOADED,
    // It has a record, but ends before these fields, which its stated length has room for.
    FLAGS_CUT,
    PORTS_CUT,
    PORTS_AND_FLAGS_CUT,
    PROTO_CUT,
    /** It is of a protocol that is known not to count. */
    NOT_IP,
    /** Its type is no known one, so it may hold IP. Only a trace skips it. */
    UNKNOWN_TYPE,
    /** It ends before the addresses. */
    CUT_SHORT,
    /** Its IP header is impossible. */
    DAMAGED,
    /** It can be read in two ways, and nothing in it tells which is right. */
    AMBIGUOUS,
    UNKNOWN_LINK;

    /** As {@link UnknownFields}. */
    public int cutFields() {
      return switch (this) {
        case FLAGS_CUT -> UnknownFields.TCP_FLAGS;
        case PORTS_CUT -> UnknownFields.PORTS;
        case PORTS_AND_FLAGS_CUT -> UnknownFields.PORTS | UnknownFields.TCP_FLAGS;
        case PROTO_CUT -> UnknownFields.ALL;
        case RECORD, OFFLOADED, NOT_IP, UNKNOWN_TYPE, CUT_SHORT, DAMAGED, AMBIGUOUS, UNKNOWN_LINK ->
            UnknownFields.NONE;
      };
    }

    public boolean hasRecord() {
      return this == RECORD || this == OFFLOADED || cutFields() != UnknownFields.NONE;
    }

    public void count(Counters counters) {
      if (!hasRecord()) {
        counters.add(
            switch (this) {
              case NOT_IP -> Counter.FRAMES_NOT_IP;
              case UNKNOWN_TYPE -> Counter.FRAMES_UNKNOWN_TYPE;
              case UNKNOWN_LINK -> Counter.FRAMES_UNKNOWN_LINK;
              case AMBIGUOUS -> Counter.FRAMES_AMBIGUOUS;
              default -> Counter.FRAMES_DAMAGED;
            });
      }
    }
  }

  private FrameParser() {}

  /** Appends the record of the frame in {@code bytes[at, end)}, if it has one. */
  public static Outcome parse(
      LinkType link, byte[] bytes, int at, int end, long timeMs, RecordBatch batch) {
    return parse(link, bytes, at, end, UNKNOWN_END, timeMs, batch);
  }

  /**
   * The same for a frame whose original length is known.
   *
   * @param wireEnd where the frame would end, had all of it been captured
   */
  public static Outcome parse(
      LinkType link, byte[] bytes, int at, int end, long wireEnd, long timeMs, RecordBatch batch) {
    return switch (link) {
      case ETHERNET -> typed(link, bytes, at + 12, at + 14, end, wireEnd, timeMs, batch);
      case LINUX_COOKED -> typed(link, bytes, at + 14, at + 16, end, wireEnd, timeMs, batch);
      case LINUX_COOKED_2 -> typed(link, bytes, at, at + 20, end, wireEnd, timeMs, batch);
      case CISCO_HDLC -> typed(link, bytes, at + 2, at + 4, end, wireEnd, timeMs, batch);
      case RAW_IP -> byVersion(bytes, at, end, wireEnd, timeMs, batch);
      case LOOPBACK -> loopback(bytes, at, end, wireEnd, timeMs, batch);
      case PPP -> ppp(bytes, at, end, wireEnd, timeMs, batch);
      case MPLS -> labelled(bytes, at, end, wireEnd, timeMs, batch);
      case UNKNOWN -> Outcome.UNKNOWN_LINK;
    };
  }

  /**
   * Whether the batch's last packet claims more bytes than the frame that was sampled had, which is
   * 0 if it is not stated. Any sender can forge that.
   */
  public static boolean isLongerThanFrame(RecordBatch batch, long frameBytes) {
    return frameBytes > 0 && batch.bytes[batch.size - 1] > frameBytes;
  }

  private static Outcome typed(
      LinkType link,
      byte[] bytes,
      int typeAt,
      int payloadAt,
      int end,
      long wireEnd,
      long timeMs,
      RecordBatch batch) {
    if (payloadAt > end) {
      return Outcome.CUT_SHORT;
    }
    int type = u16(bytes, typeAt);
    int at = payloadAt;
    while (isVlan(type)) {
      if (at + 4 > end) {
        return Outcome.CUT_SHORT;
      }
      type = u16(bytes, at + 2);
      at += 4;
    }
    if (link == LinkType.LINUX_COOKED || link == LinkType.LINUX_COOKED_2) {
      at = Payloads.afterInnerTags(type, bytes, at, end, wireEnd);
      if (at == Payloads.AMBIGUOUS) {
        return Outcome.AMBIGUOUS;
      }
    }
    return switch (type) {
      case IPV4 -> IpParser.parseV4(bytes, at, end, wireEnd, timeMs, batch);
      case IPV6 -> IpParser.parseV6(bytes, at, end, wireEnd, timeMs, batch);
      case MPLS, MPLS_MULTICAST -> labelled(bytes, at, end, wireEnd, timeMs, batch);
      default ->
          OtherProtocols.includes(type, bytes, at, end) ? Outcome.NOT_IP : Outcome.UNKNOWN_TYPE;
    };
  }

  public static boolean isVlan(int type) {
    return type == 0x8100 || type == 0x88a8 || type == 0x9100 || type == 0x9200 || type == 0x9300;
  }

  private static Outcome labelled(
      byte[] bytes, int start, int end, long wireEnd, long timeMs, RecordBatch batch) {
    for (int at = start; at + 4 <= end; at += 4) {
      boolean bottomOfStack = (bytes[at + 2] & 1) != 0;
      if (bottomOfStack) {
        Outcome payload = Payloads.underLabel(bytes, at + 4, end, wireEnd);
        return payload == Outcome.RECORD
            ? byVersion(bytes, at + 4, end, wireEnd, timeMs, batch)
            : payload;
      }
    }
    return Outcome.CUT_SHORT;
  }

  private static Outcome loopback(
      byte[] bytes, int at, int end, long wireEnd, long timeMs, RecordBatch batch) {
    if (at + 4 > end) {
      return Outcome.CUT_SHORT;
    }
    // The family is in the capturing host's byte order, and each system has its own for IPv6.
    int word = i32(bytes, at);
    int family = (word & 0xffff) == 0 ? Integer.reverseBytes(word) : word;
    return switch (family) {
      case 2, 10, 23, 24, 28, 30 -> byVersion(bytes, at + 4, end, wireEnd, timeMs, batch);
      default -> Outcome.UNKNOWN_TYPE;
    };
  }

  private static Outcome ppp(
      byte[] bytes, int start, int end, long wireEnd, long timeMs, RecordBatch batch) {
    if (start + 4 > end) {
      return Outcome.CUT_SHORT;
    }
    int at = u16(bytes, start) == 0xff03 ? start + 2 : start;
    boolean compressed = (bytes[at] & 1) != 0;
    int protocol = compressed ? u8(bytes, at) : u16(bytes, at);
    at += compressed ? 1 : 2;
    return switch (protocol) {
      case 0x21, 0x57 -> byVersion(bytes, at, end, wireEnd, timeMs, batch);
      case 0x281, 0x283 -> labelled(bytes, at, end, wireEnd, timeMs, batch);
      // IS-IS, and the protocols that control the link.
      default -> protocol == 0x23 || protocol >= 0x8000 ? Outcome.NOT_IP : Outcome.UNKNOWN_TYPE;
    };
  }

  private static Outcome byVersion(
      byte[] bytes, int at, int end, long wireEnd, long timeMs, RecordBatch batch) {
    if (at >= end) {
      return Outcome.CUT_SHORT;
    }
    return switch (u8(bytes, at) >>> 4) {
      case 4 -> IpParser.parseV4(bytes, at, end, wireEnd, timeMs, batch);
      case 6 -> IpParser.parseV6(bytes, at, end, wireEnd, timeMs, batch);
      default -> Outcome.UNKNOWN_TYPE;
    };
  }
}
