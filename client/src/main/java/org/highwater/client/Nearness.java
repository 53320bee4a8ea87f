package org.highwater.client;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.channels.UnresolvedAddressException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Finds the coordinators in the client's nearest site, by a race of TCP handshakes as in Happy
 * Eyeballs (RFC 8305). The kernels do those, so a busy coordinator does not seem far. A pause of
 * this process can make a far one seem near, but never a near one far.
 */
final class Nearness {
  /** A little over the longest round trip at which the promises hold. */
  static final int LONGEST_RACE_MS = 400;

  /** One that is no more than this behind the winner is as near. Chosen by judgement. */
  private static final int TIE_MS = 10;

  private Nearness() {}

  /** The nearest that accept a connection, in the given order. All of them if none does. */
  static List<URI> nearest(List<URI> coordinators) {
    List<SocketChannel> sockets = new ArrayList<>();
    Set<Object> connected = new HashSet<>();
    try (Selector selector = Selector.open()) {
      try {
        // All names are looked up first, so that a slow one does not delay its own handshake.
        List<InetSocketAddress> addresses = coordinators.stream().map(Nearness::address).toList();
        for (int i = 0; i < addresses.size(); i++) {
          sockets.add(SocketChannel.open());
          dial(sockets.getLast(), addresses.get(i), coordinators.get(i), selector, connected);
        }
        race(selector, connected);
      } finally {
        for (SocketChannel socket : sockets) {
          socket.close();
        }
      }
    } catch (IOException noSockets) {
      return coordinators;
    }
    return connected.isEmpty()
        ? coordinators
        : coordinators.stream().filter(connected::contains).toList();
  }

  private static InetSocketAddress address(URI coordinator) {
    int usualPort = coordinator.getScheme().equals("https") ? 443 : 80;
    return new InetSocketAddress(
        coordinator.getHost(), coordinator.getPort() < 0 ? usualPort : coordinator.getPort());
  }

  private static void dial(
      SocketChannel socket,
      InetSocketAddress address,
      URI coordinator,
      Selector selector,
      Set<Object> connected)
      throws IOException {
    try {
      socket.configureBlocking(false);
      if (socket.connect(address)) {
        connected.add(coordinator);
      } else {
        socket.register(selector, SelectionKey.OP_CONNECT, coordinator);
      }
    } catch (IOException | UnresolvedAddressException unreachable) {
      socket.close();
    }
  }

  private static void race(Selector selector, Set<Object> connected) throws IOException {
    long endMs = nowMs() + LONGEST_RACE_MS;
    while (selector.keys().stream().anyMatch(SelectionKey::isValid) && nowMs() < endMs) {
      endMs = connected.isEmpty() ? endMs : Math.min(endMs, nowMs() + TIE_MS);
      selector.select(key -> finish(key, connected), Math.max(1, endMs - nowMs()));
    }
  }

  private static void finish(SelectionKey key, Set<Object> connected) {
    try {
      if (((SocketChannel) key.channel()).finishConnect()) {
        connected.add(key.attachment());
        key.cancel();
      }
    } catch (IOException refused) {
      key.cancel();
    }
  }

  private static long nowMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
