package org.highwater.traffic;

import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.UnknownHostException;
import org.highwater.traffic.export.Protocol;

/** Where exports are received, such as {@code ipfix://0.0.0.0:4739}. */
public record ListenAddress(Protocol protocol, InetSocketAddress socket) {
  /**
   * Throws IllegalArgumentException, with a line for the operator, if the text is not one. A host
   * that is not found throws UncheckedIOException, since a later try can succeed.
   */
  public static ListenAddress parse(String spec) {
    URI uri = URI.create(spec);
    Protocol protocol =
        switch (String.valueOf(uri.getScheme())) {
          case "ipfix", "netflow" -> Protocol.FLOWS;
          case "sflow" -> Protocol.SFLOW;
          default ->
              throw new IllegalArgumentException(
                  spec + " must begin with ipfix://, netflow:// or sflow://");
        };
    if (uri.getHost() == null || uri.getPort() < 0) {
      throw new IllegalArgumentException(spec + " must end with host:port");
    }
    InetSocketAddress socket = new InetSocketAddress(uri.getHost(), uri.getPort());
    if (socket.isUnresolved()) {
      throw new UncheckedIOException(
          new UnknownHostException("cannot look up the host of " + spec));
    }
    return new ListenAddress(protocol, socket);
  }
}
