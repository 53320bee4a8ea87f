package org.highwater.traffic.sflow;

import org.jspecify.annotations.Nullable;

/**
 * What a port has received, by the generic interface counters of a counter sample. A counter that
 * the agent lacks has all bits set, and so never rises.
 *
 * @param packets those that it accepted, modulo 2³²
 * @param rejected those that it discarded, modulo 2³². A sampler may or may not see them
 */
public record PortCounters(long port, boolean isEthernet, long octets, int packets, int rejected) {
  private static final int GENERIC_INTERFACE = 1;
  private static final int GENERIC_INTERFACE_BYTES = 88;

  /** IANA's ifType of a physical Ethernet port. */
  private static final int ETHERNET = 6;

  private static final long UNKNOWN = 0xFFFF_FFFFL;

  /** Null if the sample counts no port's packets. */
  public static @Nullable PortCounters read(Xdr xdr, boolean expanded) {
    xdr.skip(expanded ? 12 : 8); // number, source
    PortCounters found = null;
    for (long records = xdr.u32(); records > 0; records--) {
      long format = xdr.u32();
      int outer = xdr.enter();
      if (format == GENERIC_INTERFACE && xdr.remaining() >= GENERIC_INTERFACE_BYTES) {
        found = readGeneric(xdr);
      }
      xdr.leave(outer);
    }
    return found;
  }

  private static @Nullable PortCounters readGeneric(Xdr xdr) {
    long port = xdr.u32();
    boolean isEthernet = xdr.u32() == ETHERNET;
    xdr.skip(16); // speed, duplex, status
    long octets = xdr.i64();
    long unicast = xdr.u32();
    long multicastAndBroadcast = xdr.u32() + xdr.u32();
    long rejected = xdr.u32() + xdr.u32() + xdr.u32(); // discards, errors, unknown protocols
    return unicast == UNKNOWN
        ? null
        : new PortCounters(
            port, isEthernet, octets, (int) (unicast + multicastAndBroadcast), (int) rejected);
  }
}
