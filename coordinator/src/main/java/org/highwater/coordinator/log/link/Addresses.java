package org.highwater.coordinator.log.link;

import java.net.InetSocketAddress;

/** Reads {@code host:port} and {@code [v6]:port}. */
public final class Addresses {
  private Addresses() {}

  /** May block on a name lookup. */
  public static InetSocketAddress resolve(String address) {
    return new InetSocketAddress(address.substring(0, address.lastIndexOf(':')), port(address));
  }

  public static int port(String address) {
    return Integer.parseInt(address.substring(address.lastIndexOf(':') + 1));
  }
}
