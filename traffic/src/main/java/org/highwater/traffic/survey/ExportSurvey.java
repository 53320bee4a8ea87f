package org.highwater.traffic.survey;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.highwater.core.time.Clock;
import org.highwater.traffic.ListenAddress;
import org.jspecify.annotations.Nullable;

/** Watches the exports that reach one address, and describes each router that sends them. */
public final class ExportSurvey {
  /**
   * Exports are not authenticated, so strangers must not be able to fill the memory. This is twice
   * what one collector serves.
   */
  public static final int MAX_ROUTERS = 2_000;

  private static final int SOCKET_BUFFER_BYTES = 32 << 20;
  private static final int POLL_MS = 100;

  private final String from;
  private final ListenAddress address;
  private final Map<InetAddress, RouterSurvey> routers = new LinkedHashMap<>();
  private @Nullable InetAddress leftOut;

  /**
   * @param from as in a switch's configuration, such as {@code ipfix://0.0.0.0:4739}
   */
  public ExportSurvey(String from) {
    this.from = from;
    address = ListenAddress.parse(from);
  }

  /** Receives exports for this long. */
  public void listen(Duration duration, Clock clock) throws IOException {
    try (DatagramSocket socket = new DatagramSocket(address.socket())) {
      socket.setReceiveBufferSize(SOCKET_BUFFER_BYTES);
      socket.setSoTimeout(POLL_MS);
      byte[] buffer = new byte[1 << 16];
      long endMs = clock.monotonicMs() + duration.toMillis();
      while (clock.monotonicMs() < endMs) {
        DatagramPacket datagram = new DatagramPacket(buffer, buffer.length);
        try {
          socket.receive(datagram);
        } catch (SocketTimeoutException idle) {
          continue;
        }
        accept(
            (InetSocketAddress) datagram.getSocketAddress(),
            buffer,
            datagram.getLength(),
            clock.unixMs());
      }
    }
  }

  public void accept(InetSocketAddress sender, byte[] datagram, int length, long arrivalMs) {
    if (routers.size() < MAX_ROUTERS || routers.containsKey(sender.getAddress())) {
      routers
          .computeIfAbsent(
              sender.getAddress(), unused -> new RouterSurvey(address.protocol(), arrivalMs))
          .accept(sender, datagram, length, arrivalMs);
    } else {
      leftOut = sender.getAddress();
    }
  }

  /** A router that was heard after {@link #MAX_ROUTERS} others, and so has no advice. */
  public Optional<InetAddress> leftOut() {
    return Optional.ofNullable(leftOut);
  }

  /** One for each router that has been heard. */
  public List<SourceAdvice> advice() {
    return routers.entrySet().stream()
        .map(each -> new SourceAdvice(from, each.getKey(), each.getValue()))
        .toList();
  }
}
