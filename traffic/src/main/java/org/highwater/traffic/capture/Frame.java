package org.highwater.traffic.capture;

import org.highwater.traffic.decode.Bytes;

/** The first bytes of one Ethernet frame. A capture fills the same one again for each frame. */
public final class Frame {
  /** Room for TCP in a tunnel, or behind an SRv6 header of ten segments. */
  public static final int SNAPSHOT_BYTES = 256;

  static final int ETHERNET_BYTES = 14;

  /** How an offload has made one frame of several packets. */
  enum Merging {
    NONE,
    TCP,
    UDP,
    OTHER
  }

  public final byte[] bytes = new byte[SNAPSHOT_BYTES];
  public int capturedBytes;
  public int wireBytes;
  public long timeMs;

  /** Its card's place in the capture's list. */
  int card;

  /** Linux has taken its outer VLAN tag off. */
  boolean wasTagged;

  Merging merging = Merging.NONE;

  /** The payload of each merged packet but the last. */
  int segmentBytes;

  /** The offset of the transport header whose payloads were merged, or 0 if it is not stated. */
  int transportAt;

  /** With classic ECN, a CWR flag is only in the first of the merged packets. */
  boolean onlyFirstHasCwr;

  /** Whether Linux may find no use for it, and count it as discarded. It takes all IP and ARP. */
  boolean isDiscardable() {
    int type = Bytes.u16(bytes, ETHERNET_BYTES - 2);
    return wasTagged || (type != 0x0800 && type != 0x86dd && type != 0x0806);
  }
}
