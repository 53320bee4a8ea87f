package org.highwater.traffic.export;

/** How a record's elements 23 and 24 compare with the counts of its flow. */
public enum OutCounts {
  /** As many packets, whose lengths differ by no more than labels or a tunnel explain. */
  ALIKE,

  /** They are replies, or what a policer let through. */
  LOWER,

  /** No router forwards more than came in, so they are replies. */
  HIGHER;

  /** An IPv6 header, and six labels or a header of UDP and VXLAN. */
  private static final int TUNNEL_BYTES = 64;

  /** An out count of 0 is not stated, and shows no difference. */
  static OutCounts of(long packets, long bytes, long statedPackets, long statedBytes) {
    long outPackets = statedPackets > 0 ? statedPackets : packets;
    long outBytes = statedBytes > 0 ? statedBytes : bytes;
    double mostChangeBytes = (double) outPackets * TUNNEL_BYTES;
    if (outPackets > packets || (double) (outBytes - bytes) > mostChangeBytes) {
      return HIGHER;
    }
    return outPackets < packets || (double) (bytes - outBytes) > mostChangeBytes ? LOWER : ALIKE;
  }
}
