package org.highwater.core.flow;

import org.highwater.core.query.Field;

/**
 * Packs a record's ports, protocol, TCP flags and address family into one word, so that one mask
 * selects a key's fields.
 *
 * <pre>
 * bits  0-15  source port        bits 40-55  TCP flags
 * bits 16-31  destination port   bit  56     1 for IPv6
 * bits 32-39  protocol           bits 57-63  0
 * </pre>
 */
public final class Header {
  public static final int SRC_PORT_SHIFT = 0;
  public static final int DST_PORT_SHIFT = 16;
  public static final int PROTO_SHIFT = 32;
  public static final int FLAGS_SHIFT = 40;
  private static final int V6_SHIFT = 56;
  public static final long V6 = 1L << V6_SHIFT;

  /** The one protocol that has flags. */
  public static final int TCP = 6;

  public static final int SCTP = 132;

  public static final int UDP = 17;

  private Header() {}

  /** The bits of a field, or 0 if it has none here. An address has its family's. */
  public static long maskOf(Field field) {
    return switch (field) {
      case SRC_IP, DST_IP -> V6;
      case SRC_PORT -> field.max() << SRC_PORT_SHIFT;
      case DST_PORT -> field.max() << DST_PORT_SHIFT;
      case PROTO -> field.max() << PROTO_SHIFT;
      default -> 0;
    };
  }

  public static boolean hasPorts(int proto) {
    return proto == TCP || proto == UDP || proto == SCTP;
  }

  /**
   * Exporters put other things there for a protocol without ports, such as ICMP's type and code.
   */
  public static long withoutFalsePorts(long header) {
    return hasPorts(proto(header))
        ? header
        : header & ~(0xffffL << SRC_PORT_SHIFT | 0xffffL << DST_PORT_SHIFT);
  }

  /** Protocols other than TCP get flags 0, whatever is passed. */
  public static long of(boolean v6, int srcPort, int dstPort, int proto, int tcpFlags) {
    return (v6 ? V6 : 0)
        | (srcPort & 0xffffL) << SRC_PORT_SHIFT
        | (dstPort & 0xffffL) << DST_PORT_SHIFT
        | (proto & 0xffL) << PROTO_SHIFT
        | (proto == TCP ? tcpFlags & 0xffffL : 0) << FLAGS_SHIFT;
  }

  public static boolean isV6(long header) {
    return (header & V6) != 0;
  }

  /** 1 for IPv6 and 0 for IPv4, for arithmetic in place of a branch. */
  public static int family(long header) {
    return (int) (header >>> V6_SHIFT);
  }

  public static int srcPort(long header) {
    return (int) (header >>> SRC_PORT_SHIFT) & 0xffff;
  }

  public static int dstPort(long header) {
    return (int) (header >>> DST_PORT_SHIFT) & 0xffff;
  }

  public static int proto(long header) {
    return (int) (header >>> PROTO_SHIFT) & 0xff;
  }

  public static int tcpFlags(long header) {
    return (int) (header >>> FLAGS_SHIFT) & 0xffff;
  }
}
