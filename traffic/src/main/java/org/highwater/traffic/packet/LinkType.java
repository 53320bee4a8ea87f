package org.highwater.traffic.packet;

/** The ways in which a captured frame can begin. */
public enum LinkType {
  ETHERNET,
  RAW_IP,
  LOOPBACK,
  LINUX_COOKED,
  LINUX_COOKED_2,
  PPP,
  CISCO_HDLC,
  MPLS,
  UNKNOWN;

  /** By its number in the registry at tcpdump.org/linktypes.html. */
  public static LinkType of(int number) {
    return switch (number) {
      case 1 -> ETHERNET;
      case 12, 14, 101, 228, 229 -> RAW_IP;
      case 0, 108 -> LOOPBACK;
      case 113 -> LINUX_COOKED;
      case 276 -> LINUX_COOKED_2;
      case 9, 50 -> PPP;
      case 104 -> CISCO_HDLC;
      case 219 -> MPLS;
      default -> UNKNOWN;
    };
  }
}
