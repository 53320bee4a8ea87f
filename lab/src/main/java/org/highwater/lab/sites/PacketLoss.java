package org.highwater.lab.sites;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Loses single packets out of what a {@link TunDevice} gives. TCP hands a device bursts of up to 45
 * packets under one header, which a real card would cut apart. Losing such a burst whole would be a
 * far worse fault, and cutting every burst takes 45 times the system calls. So a burst is cut only
 * where a packet is lost.
 */
final class PacketLoss {
  // The device's own header, struct virtio_net_hdr, comes before the IP header.
  private static final int BURST_KIND_AT = 1;
  private static final int SEGMENT_BYTES_AT = 4;
  private static final int IP_AT = 10;

  private static final int TCP = 6;
  private static final int FIN_AND_PSH = 0x09;

  private PacketLoss() {}

  /**
   * What is left of a packet or a burst, in order.
   *
   * @param isLost is asked once for each packet
   */
  static List<byte[]> survivors(byte[] burst, BooleanSupplier isLost) {
    if (burst[BURST_KIND_AT] == 0) {
      return isLost.getAsBoolean() ? List.of() : List.of(burst);
    }
    int segmentBytes =
        ByteBuffer.wrap(burst).order(ByteOrder.LITTLE_ENDIAN).getChar(SEGMENT_BYTES_AT);
    int tcpAt = IP_AT + 4 * (burst[IP_AT] & 0xf);
    int dataAt = tcpAt + 4 * ((burst[tcpAt + 12] & 0xf0) >> 4);
    List<byte[]> left = new ArrayList<>();
    int from = dataAt;
    for (int at = dataAt; at < burst.length; at += segmentBytes) {
      if (isLost.getAsBoolean()) {
        if (from < at) {
          left.add(part(burst, tcpAt, dataAt, from, at));
        }
        from = at + segmentBytes;
      }
    }
    if (from < burst.length) {
      left.add(from == dataAt ? burst : part(burst, tcpAt, dataAt, from, burst.length));
    }
    return left;
  }

  /** A burst with the same headers, and only the data between two of its positions. */
  private static byte[] part(byte[] burst, int tcpAt, int dataAt, int from, int to) {
    ByteBuffer part = ByteBuffer.allocate(dataAt + to - from);
    part.put(burst, 0, dataAt).put(burst, from, to - from);
    part.putChar(IP_AT + 2, (char) (part.capacity() - IP_AT)).putChar(IP_AT + 10, (char) 0);
    part.putChar(IP_AT + 10, (char) ~sum(part, IP_AT, tcpAt, 0));
    part.putInt(tcpAt + 4, part.getInt(tcpAt + 4) + from - dataAt);
    if (to < burst.length) {
      part.put(tcpAt + 13, (byte) (burst[tcpAt + 13] & ~FIN_AND_PSH));
    }
    // A burst's TCP checksum covers only the pseudo-header, and the kernel completes it.
    part.putChar(tcpAt + 16, sum(part, IP_AT + 12, IP_AT + 20, TCP + part.capacity() - tcpAt));
    return part.array();
  }

  /** The one's complement sum of RFC 1071. */
  private static char sum(ByteBuffer bytes, int from, int to, int start) {
    int sum = start;
    for (int at = from; at < to; at += 2) {
      sum += bytes.getChar(at);
    }
    sum = (sum & 0xffff) + (sum >>> 16);
    return (char) (sum + (sum >>> 16));
  }
}
