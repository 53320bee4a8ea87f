package org.highwater.wire.config;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.UnknownHostException;

/** The two forms of address in the configuration. A wrong form throws IllegalArgumentException. */
public final class Addresses {
  private Addresses() {}

  /** Reads {@code host:port} or {@code [ipv6]:port}, without looking the host up. */
  public static InetSocketAddress hostAndPort(String text) {
    URI uri = URI.create("tcp://" + text);
    if (uri.getHost() == null || uri.getPort() < 0 || !uri.getRawPath().isEmpty()) {
      throw new IllegalArgumentException("not host:port: " + text);
    }
    return InetSocketAddress.createUnresolved(
        uri.getHost().replaceAll("[\\[\\]]", ""), uri.getPort());
  }

  /**
   * Looks up an address to listen on, which may block.
   *
   * @throws UncheckedIOException if the host is not found. That is no fault of the configuration,
   *     since the name server may only be down, and a later start can succeed
   */
  public static InetSocketAddress resolve(String host, int port) {
    try {
      return new InetSocketAddress(InetAddress.getByName(host), port);
    } catch (UnknownHostException e) {
      throw new UncheckedIOException(new IOException("cannot look up " + e.getMessage(), e));
    }
  }

  /** Checks an API's base URL, and returns it without a final slash. */
  public static String baseUrl(String text) {
    String url = text.replaceFirst("/$", "");
    if (!url.matches("https?://[\\w.:\\[\\]-]+") || URI.create(url).getHost() == null) {
      throw new IllegalArgumentException("not http://host:port or https://host:port: " + text);
    }
    return url;
  }
}
