package org.highwater.wire.config;

import java.net.InetSocketAddress;
import java.net.URI;

/** The two forms of address in the configuration. Every method throws IllegalArgumentException. */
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

  /** As {@link #hostAndPort}, but may block on a name lookup. */
  public static InetSocketAddress resolve(String text) {
    InetSocketAddress named = hostAndPort(text);
    return new InetSocketAddress(named.getHostString(), named.getPort());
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
