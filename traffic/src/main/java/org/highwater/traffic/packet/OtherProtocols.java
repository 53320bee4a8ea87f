package org.highwater.traffic.packet;

import static org.highwater.traffic.decode.Bytes.u16;
import static org.highwater.traffic.decode.Bytes.u32;
import static org.highwater.traffic.decode.Bytes.u8;

/**
 * The protocols whose frames are known to be no part of the measured traffic. A frame of any other
 * type may be IP behind a vendor's tag, or a header that its exporter has mislabelled.
 */
public final class OtherProtocols {
  /** Up to this, Ethernet's type is a length, and an LLC header follows (IEEE 802.3). */
  private static final int LONGEST_LLC_FRAME = 1_500;

  /** The organization code of SNAP headers that carry an EtherType, besides 0 (IEEE 802.1H). */
  private static final int BRIDGE_TUNNEL = 0xf8;

  private OtherProtocols() {}

  /** Judges a frame of this EtherType, whose payload is {@code bytes[at, end)}. */
  static boolean includes(int type, byte[] bytes, int at, int end) {
    return type <= LONGEST_LLC_FRAME
        ? at + 2 <= end && includesLlc(bytes, at, end)
        : includes(type);
  }

  /** The same for an EtherType alone. */
  public static boolean includes(int type) {
    return switch (type) {
      case 0x0806, 0x8035, 0x0842 -> true; // ARP, RARP or SLARP, wake-on-LAN
      case 0x8808, 0x8809, 0x88cc, 0x888e -> true; // pause, LACP, LLDP, 802.1X
      case 0x88f7, 0x8902, 0x88ee, 0x9000 -> true; // PTP, CFM, E-LMI, keepalives
      case 0x88f5, 0x88f6, 0x22ea, 0x88e3 -> true; // MVRP, MMRP, MSRP, ring redundancy
      case 0x8863, 0x8864 -> true; // PPPoE, which is a tunnel as a pseudowire is
      case 0x8906, 0x8914, 0x8915, 0x88a2 -> true; // FCoE, FIP, RoCE v1, ATA over Ethernet
      case 0x2000, 0x22f4, 0xfefe -> true; // CDP, IS-IS
      case 0x6001, 0x6002, 0x809b, 0x80f3, 0x8137 -> true; // MOP, AppleTalk, IPX
      case 0x88b5, 0x88b6 -> true; // experiments
      default -> false;
    };
  }

  private static boolean includesLlc(byte[] bytes, int at, int end) {
    return switch (u8(bytes, at)) {
      case 0x42, 0xfe, 0xe0, 0xf0 -> true; // spanning tree, IS-IS, IPX, NetBIOS
      case 0xaa -> at + 8 <= end && includesSnap(bytes, at + 2);
      default -> false;
    };
  }

  /** Other organization codes are of vendors' own protocols, such as CDP and PVST. */
  private static boolean includesSnap(byte[] bytes, int controlAt) {
    long organization = u32(bytes, controlAt) & 0xff_ffff;
    return (organization != 0 && organization != BRIDGE_TUNNEL)
        || includes(u16(bytes, controlAt + 4), bytes, 0, 0);
  }
}
