package org.highwater.traffic.packet;

import static org.highwater.traffic.decode.Bytes.u16;
import static org.highwater.traffic.decode.Bytes.u32;
import static org.highwater.traffic.decode.Bytes.u8;
import static org.highwater.traffic.packet.FrameParser.IPV4;
import static org.highwater.traffic.packet.FrameParser.IPV6;
import static org.highwater.traffic.packet.FrameParser.UNKNOWN_END;
import static org.highwater.traffic.packet.FrameParser.isVlan;

import org.highwater.traffic.packet.FrameParser.Outcome;

/**
 * Tells what a payload is where the header before it does not say. Each reading is held to the
 * evidence in the frame: IPv4's checksum, and whether the stated length fills the frame. Neither is
 * required by itself, since generators leave checksums out and mirror ports truncate frames.
 */
public final class Payloads {
  static final int AMBIGUOUS = -1;

  /** Chosen by judgement: the padding of the shortest packet, a checksum and a tap's timestamp. */
  public static final int LONGEST_TRAILER = 64;

  private static final int PPPOE_DISCOVERY = 0x8863;
  private static final int PPPOE_SESSION = 0x8864;
  private static final int PPPOE_VERSION_AND_TYPE = 0x11;
  private static final int ARP = 0x0806;
  private static final long ARP_FOR_IPV4_ON_ETHERNET = 0x0001_0800;

  // The labels that name their payload (RFC 3032).
  private static final int IPV4_EXPLICIT_NULL = 0;
  private static final int IPV6_EXPLICIT_NULL = 2;

  private Payloads() {}

  /**
   * Judges what follows the last MPLS label. An Ethernet pseudowire without a control word begins
   * with a MAC address, whose first digit may be 4 or 6 like that of an IP header (RFC 8469).
   *
   * @return {@link Outcome#RECORD} if it is to be read as IP
   */
  static Outcome underLabel(byte[] bytes, int at, int end, long wireEnd) {
    if (at >= end) {
      return Outcome.CUT_SHORT;
    }
    long label = u32(bytes, at - 4) >>> 12;
    if (label == IPV4_EXPLICIT_NULL || label == IPV6_EXPLICIT_NULL) {
      return Outcome.RECORD;
    }
    return switch (u8(bytes, at) >>> 4) {
      case 4 -> at + 20 > end ? Outcome.CUT_SHORT : v4OrPseudowire(bytes, at, end, wireEnd);
      case 6 -> at + 40 > end ? Outcome.CUT_SHORT : v6OrPseudowire(bytes, at, end, wireEnd);
      default -> Outcome.NOT_IP;
    };
  }

  private static Outcome v4OrPseudowire(byte[] bytes, int at, int end, long wireEnd) {
    boolean sound = IpParser.isSoundV4(bytes, at, end);
    boolean fills = fills(IPV4, bytes, at, end, wireEnd);
    if (isEthernet(bytes, at, end, wireEnd)) {
      return sound && (fills || wireEnd == UNKNOWN_END) ? Outcome.AMBIGUOUS : Outcome.NOT_IP;
    }
    boolean mayFill = mayFill(at, u16(bytes, at + 2), wireEnd);
    boolean hasNoChecksum = u16(bytes, at + 10) == 0;
    return sound || fills || (hasNoChecksum && mayFill) ? Outcome.RECORD : notIp(bytes, at, end);
  }

  private static Outcome v6OrPseudowire(byte[] bytes, int at, int end, long wireEnd) {
    boolean fills = fills(IPV6, bytes, at, end, wireEnd);
    boolean routable = isRoutableV6(bytes, at + 24);
    if (isEthernet(bytes, at, end, wireEnd)) {
      return routable && (fills || wireEnd == UNKNOWN_END) ? Outcome.AMBIGUOUS : Outcome.NOT_IP;
    }
    boolean mayFill = mayFill(at + 40, u16(bytes, at + 4), wireEnd);
    return fills || (routable && mayFill) ? Outcome.RECORD : notIp(bytes, at, end);
  }

  /** A payload that is not IP must at least have the type of a pseudowire's Ethernet header. */
  private static Outcome notIp(byte[] bytes, int start, int end) {
    int at = afterTags(bytes, start + 14, end);
    if (at > end) {
      return Outcome.UNKNOWN_TYPE;
    }
    int type = u16(bytes, at - 2);
    boolean known =
        type == IPV4
            || type == IPV6
            || type == FrameParser.MPLS
            || OtherProtocols.includes(type, bytes, at, end);
    return known ? Outcome.NOT_IP : Outcome.UNKNOWN_TYPE;
  }

  /** Whether an offload, a mirror port or an unknown end can explain a length that does not fit. */
  private static boolean mayFill(int from, int statedLength, long wireEnd) {
    return statedLength == 0 || from + statedLength > wireEnd;
  }

  /** Global unicast, unique local and multicast addresses, SRv6's 5f00::/16, and NAT64's prefix. */
  private static boolean isRoutableV6(byte[] bytes, int at) {
    int first = u16(bytes, at);
    return first >>> 13 == 1 || first >= 0xfc00 || first == 0x5f00 || u32(bytes, at) == 0x64ff9b;
  }

  /** Whether {@link #isEthernet} can hold for a payload that has this in the place of a type. */
  public static boolean mayShowEthernet(int type) {
    return switch (type) {
      case IPV4, IPV6, ARP, PPPOE_DISCOVERY, PPPOE_SESSION, FrameParser.MPLS -> true;
      default -> isVlan(type);
    };
  }

  /** Whether an Ethernet header is there, and a packet behind it that bears its type out. */
  private static boolean isEthernet(byte[] bytes, int start, int end, long wireEnd) {
    int at = afterTags(bytes, start + 14, end);
    if (at + 6 > end) {
      return false;
    }
    int type = u16(bytes, at - 2);
    return switch (type) {
      case IPV4 -> IpParser.isSoundV4(bytes, at, end) || endsAt(type, bytes, at, end) == wireEnd;
      case IPV6 ->
          u8(bytes, at) >>> 4 == 6
              && (wireEnd == UNKNOWN_END || fills(type, bytes, at, end, wireEnd));
      case ARP -> u32(bytes, at) == ARP_FOR_IPV4_ON_ETHERNET;
      case PPPOE_DISCOVERY, PPPOE_SESSION ->
          u8(bytes, at) == PPPOE_VERSION_AND_TYPE
              && (wireEnd == UNKNOWN_END || fills(at + 6L + u16(bytes, at + 4), wireEnd));
      case FrameParser.MPLS -> isLabelledIp(bytes, at, end, wireEnd);
      default -> false;
    };
  }

  private static boolean isLabelledIp(byte[] bytes, int start, int end, long wireEnd) {
    int at = start + 4;
    while (at < end && (bytes[at - 2] & 1) == 0) {
      at += 4;
    }
    return at < end && (IpParser.isSoundV4(bytes, at, end) || fills(IPV6, bytes, at, end, wireEnd));
  }

  /**
   * Finds the packet behind a cooked header. Linux may give that header the innermost type, and yet
   * leave all tags but the first in the payload. The last of them then repeats that type, as a
   * packet's own bytes can by chance.
   *
   * @return the packet's offset, or {@link #AMBIGUOUS}
   */
  static int afterInnerTags(int type, byte[] bytes, int start, int end, long wireEnd) {
    int at = afterTags(bytes, start + 4, end);
    if (at >= end || u16(bytes, at - 2) != type) {
      return start;
    }
    if (type != IPV4 && type != IPV6) {
      return at;
    }
    if (u8(bytes, at) >>> 4 != (type == IPV4 ? 4 : 6)) {
      return start;
    }
    if (!isHeader(type, bytes, start, end)) {
      return at;
    }
    if (!isHeader(type, bytes, at, end)) {
      return start;
    }
    boolean taggedFills = fills(type, bytes, at, end, wireEnd);
    if (taggedFills == fills(type, bytes, start, end, wireEnd)) {
      return type == IPV6 ? byAddresses(bytes, start, at, end) : AMBIGUOUS;
    }
    return taggedFills ? at : start;
  }

  /** Chooses the IPv6 header whose addresses are both routable, if only one's are. */
  private static int byAddresses(byte[] bytes, int one, int later, int end) {
    if (later + 40 > end) {
      return AMBIGUOUS;
    }
    boolean oneIs = isRoutableV6(bytes, one + 8) && isRoutableV6(bytes, one + 24);
    boolean laterIs = isRoutableV6(bytes, later + 8) && isRoutableV6(bytes, later + 24);
    if (oneIs == laterIs) {
      return AMBIGUOUS;
    }
    return oneIs ? one : later;
  }

  /** Skips VLAN tags, given the offset that follows the first type. */
  private static int afterTags(byte[] bytes, int start, int end) {
    int at = start;
    while (at < end && isVlan(u16(bytes, at - 2))) {
      at += 4;
    }
    return at;
  }

  private static boolean isHeader(int type, byte[] bytes, int at, int end) {
    return type == IPV4 ? IpParser.isSoundV4(bytes, at, end) : u8(bytes, at) >>> 4 == 6;
  }

  /** Whether the packet leaves only room for padding and a trailer in its frame. */
  private static boolean fills(int type, byte[] bytes, int at, int end, long wireEnd) {
    return fills(endsAt(type, bytes, at, end), wireEnd);
  }

  private static boolean fills(long packetEnd, long wireEnd) {
    return packetEnd <= wireEnd && wireEnd - packetEnd <= LONGEST_TRAILER;
  }

  /** Where the packet says that it ends; beyond any frame if it is not of this type. */
  private static long endsAt(int type, byte[] bytes, int at, int end) {
    if (at + 6 > end || u8(bytes, at) >>> 4 != (type == IPV4 ? 4 : 6)) {
      return Long.MAX_VALUE;
    }
    return type == IPV4 ? (long) at + u16(bytes, at + 2) : at + 40L + u16(bytes, at + 4);
  }
}
