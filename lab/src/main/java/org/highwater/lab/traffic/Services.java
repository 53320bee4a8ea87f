package org.highwater.lab.traffic;

import static org.highwater.lab.traffic.Service.ANY;
import static org.highwater.lab.traffic.Service.SESSION;

import java.util.List;
import org.highwater.core.flow.Header;

/** What flows carry: protocols, ports, flags and sizes, as tables that random bits index. */
public final class Services {
  public static final int TCP = 6;
  public static final int UDP = 17;

  /** Weights add up to 1,024, and the mean packet makes 12 million a second about 100 Gbps. */
  public static final List<Service> ALL =
      List.of(
          new Service("https-down", 370, TCP, 443, ANY, SESSION, 1500, true),
          new Service("quic-down", 165, UDP, 443, ANY, 0, 1380, true),
          new Service("http-down", 60, TCP, 80, ANY, SESSION, 1500, true),
          new Service("https-up", 90, TCP, ANY, 443, SESSION, 120, false),
          new Service("quic-up", 30, UDP, ANY, 443, 0, 110, false),
          new Service("http-up", 16, TCP, ANY, 80, SESSION, 140, false),
          new Service("peer-tcp", 28, TCP, ANY, ANY, SESSION, 1500, true),
          new Service("peer-udp", 20, UDP, ANY, ANY, 0, 1400, true),
          new Service("rtmp", 8, TCP, 1935, ANY, SESSION, 1500, true),
          new Service("rsync", 4, TCP, 873, ANY, SESSION, 1500, true),
          new Service("imaps", 6, TCP, 993, ANY, SESSION, 1300, true),
          new Service("smtp", 8, TCP, ANY, 25, SESSION, 1200, false),
          new Service("ssh", 10, TCP, ANY, 22, SESSION, 900, true),
          new Service("rdp", 4, TCP, ANY, 3389, SESSION, 500, false),
          new Service("mysql", 2, TCP, ANY, 3306, SESSION, 400, false),
          new Service("proxy", 6, TCP, ANY, 8080, SESSION, 800, false),
          new Service("bgp", 1, TCP, ANY, 179, SESSION, 100, false),
          new Service("dns-query", 24, UDP, ANY, 53, 0, 80, false),
          new Service("dns-reply", 24, UDP, 53, ANY, 0, 320, false),
          new Service("ntp-query", 4, UDP, ANY, 123, 0, 90, false),
          new Service("ntp-reply", 5, UDP, 123, ANY, 0, 468, false),
          new Service("ssdp", 3, UDP, 1900, ANY, 0, 340, false),
          new Service("memcached", 2, UDP, 11211, ANY, 0, 1428, true),
          new Service("cldap", 2, UDP, 389, ANY, 0, 1400, false),
          new Service("chargen", 1, UDP, 19, ANY, 0, 1050, false),
          new Service("snmp", 2, UDP, 161, ANY, 0, 600, false),
          new Service("sip", 3, UDP, ANY, 5060, 0, 560, false),
          new Service("stun", 10, UDP, ANY, 3478, 0, 1100, true),
          new Service("wireguard", 10, UDP, ANY, 51820, 0, 1420, true),
          new Service("ipsec-nat", 10, UDP, 4500, 4500, 0, 1400, true),
          new Service("games", 6, UDP, 27015, ANY, 0, 220, true),
          new Service("fragments", 2, UDP, 0, 0, 0, 1500, false),
          new Service("esp", 14, 50, 0, 0, 0, 1420, true),
          new Service("gre", 10, 47, 0, 0, 0, 1476, true),
          new Service("icmp", 10, 1, 0, 0, 0, 98, false),
          new Service("syn-scan", 14, TCP, ANY, ANY, 0x02, 75, false),
          new Service("syn-flood", 8, TCP, ANY, 443, 0x02, 75, false),
          new Service("telnet-scan", 8, TCP, ANY, 23, 0x02, 75, false),
          new Service("smb-scan", 6, TCP, ANY, 445, 0x02, 75, false),
          new Service("ssh-scan", 4, TCP, ANY, 22, 0x02, 75, false),
          new Service("backscatter", 6, TCP, 80, ANY, 0x12, 75, false),
          new Service("resets", 6, TCP, ANY, ANY, 0x14, 75, false),
          new Service("xmas-scan", 1, TCP, ANY, ANY, 0x29, 75, false),
          new Service("null-scan", 1, TCP, ANY, ANY, 0x00, 75, false));

  static final int CELLS = 1024;

  /** The fixed bits of a header. */
  static final long[] HEADER = new long[CELLS];

  /** The bits of a header that are drawn: high ports, and a connection's flags. */
  static final long[] DRAWN = new long[CELLS];

  static final int[] PACKET_BYTES = new int[CELLS];

  /** All ones for bulk flows. */
  static final int[] BULK = new int[CELLS];

  /** Packets in a bulk flow's train beyond the first: Pareto, with a shape of 1.2. */
  static final int[] EXTRA_PACKETS = new int[CELLS];

  /** Mostly ACK and PSH-ACK, with a connection's start and end among them. */
  private static final int[] SESSION_FLAGS = {
    0x10, 0x10, 0x10, 0x10, 0x10, 0x10, 0x10, 0x10, 0x18, 0x18, 0x18, 0x18, 0x18, 0x18, 0x1a, 0x11
  };

  private static final double MEAN_TRAIN;

  static {
    int cell = 0;
    for (Service service : ALL) {
      for (int i = 0; i < service.weight(); i++, cell++) {
        boolean anySrc = service.srcPort() == ANY;
        boolean anyDst = service.dstPort() == ANY;
        boolean session = service.flags() == SESSION;
        HEADER[cell] =
            Header.of(
                false,
                anySrc ? 0x8000 : service.srcPort(),
                anyDst ? 0x8000 : service.dstPort(),
                service.proto(),
                session ? 0 : service.flags());
        DRAWN[cell] =
            (anySrc ? 0x7fffL << Header.SRC_PORT_SHIFT : 0)
                | (anyDst ? 0x7fffL << Header.DST_PORT_SHIFT : 0)
                | (session ? 0xffL << Header.FLAGS_SHIFT : 0);
        PACKET_BYTES[cell] = service.packetBytes();
        BULK[cell] = service.bulk() ? -1 : 0;
      }
    }
    if (cell != CELLS) {
      throw new AssertionError("service weights add up to " + cell);
    }
    double packets = 0;
    for (int i = 0; i < CELLS; i++) {
      EXTRA_PACKETS[i] = (int) (2 * StrictMath.pow((i + 0.5) / CELLS, -1 / 1.2)) - 2;
      packets += 1 + EXTRA_PACKETS[i];
    }
    MEAN_TRAIN = packets / CELLS;
  }

  private Services() {}

  static long sessionFlags(int bits) {
    return (long) SESSION_FLAGS[bits & 15] << Header.FLAGS_SHIFT;
  }

  /** The share of a service's records whose flags pass the test. */
  public static double shareWithFlags(Service service, int mask, int value) {
    int passing = 0;
    for (int flags : SESSION_FLAGS) {
      passing += ((service.flags() == SESSION ? flags : service.flags()) & mask) == value ? 1 : 0;
    }
    return (double) passing / SESSION_FLAGS.length;
  }

  public static double shareOfFlows(Service service) {
    return (double) service.weight() / CELLS;
  }

  public static double packetsPerRecord(Profile profile, Service service) {
    return (service.bulk() && !profile.hasSinglePackets() ? MEAN_TRAIN : 1) * profile.trainFactor();
  }

  public static double bytesPerRecord(Profile profile, Service service) {
    return packetsPerRecord(profile, service) * (service.packetBytes() - 7.5);
  }

  static double packetsPerRecord(Profile profile) {
    return ALL.stream()
        .mapToDouble(one -> shareOfFlows(one) * packetsPerRecord(profile, one))
        .sum();
  }

  static double bytesPerRecord(Profile profile) {
    double bytes = 0;
    for (Service service : ALL) {
      bytes += shareOfFlows(service) * bytesPerRecord(profile, service);
    }
    return bytes;
  }
}
