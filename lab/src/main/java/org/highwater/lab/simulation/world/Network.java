package org.highwater.lab.simulation.world;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.highwater.wire.link.Connection;

/** The hosts' network: who listens where, which ways are open, and every socket. */
public final class Network {
  private static final int CONNECT_TIMEOUT_MS = 2_000;

  /** Linux's first timeout for a SYN. */
  private static final int SYN_RETRY_MS = 1_000;

  /** Sees what crosses the network. */
  public interface Tap {
    void dialed(Host from);

    void sent(Host from, byte[] message);

    /** When the receiving process reads it. {@code socket} is the same for one connection. */
    void read(Host from, Host to, Connection socket, byte[] message);
  }

  private record Port(Host host, int life, Connection.Listener listener) {}

  private record Ends(Host from, Host to) {}

  final Timeline timeline;
  final SplittableRandom random;
  final Tap tap;
  private final int latencyMs;
  private final Map<String, Port> ports = new HashMap<>();
  private final Map<Ends, NetworkPath> ways = new HashMap<>();
  private final List<Socket> sockets = new ArrayList<>();

  /**
   * @param latencyMs the most that a healthy way takes
   */
  public Network(Timeline timeline, SplittableRandom random, int latencyMs, Tap tap) {
    this.timeline = timeline;
    this.random = random;
    this.latencyMs = latencyMs;
    this.tap = tap;
  }

  public Timeline timeline() {
    return timeline;
  }

  public int latencyMs() {
    return latencyMs;
  }

  public NetworkPath way(Host from, Host to) {
    return ways.computeIfAbsent(new Ends(from, to), unused -> new NetworkPath());
  }

  public boolean connects(Host one, Host other) {
    return way(one, other).cuts + way(other, one).cuts == 0 && one.isPowered() && other.isPowered();
  }

  public int transitMs(NetworkPath way) {
    return 1 + random.nextInt(latencyMs) + way.delayMs;
  }

  /** How long a small message would wait in the queues of the two hosts' links. */
  public int queueMs(Host from, Host to) {
    long nowMs = timeline.nowMs();
    return from == to ? 0 : Math.max(from.outbound.queueMs(nowMs), to.inbound.queueMs(nowMs));
  }

  /** Until the host's process ends. */
  public void listen(String address, Host host, Connection.Listener listener) {
    ports.put(address, new Port(host, host.life(), listener));
  }

  public Connection.Dialer dialerOf(Host host) {
    return (address, listener) -> {
      Socket socket = add(new Socket(this, host, listener));
      tap.dialed(host);
      timeline.after(1, () -> connect(socket, address, 0));
      return socket;
    };
  }

  private void connect(Socket socket, String address, int waitedMs) {
    Port port = ports.get(address);
    if (socket.isClosed()) {
      return;
    }
    if (port != null && waitedMs < CONNECT_TIMEOUT_MS && !connects(socket.host, port.host())) {
      timeline.after(SYN_RETRY_MS, () -> connect(socket, address, waitedMs + SYN_RETRY_MS));
    } else if (port == null || waitedMs >= CONNECT_TIMEOUT_MS || !listens(port)) {
      socket.close();
    } else {
      socket.shakeHandsWith(add(new Socket(this, port.host(), port.listener())));
    }
  }

  private static boolean listens(Port port) {
    return port.host().isUp() && port.host().life() == port.life();
  }

  private Socket add(Socket socket) {
    sockets.removeIf(Socket::isClosed);
    sockets.add(socket);
    return socket;
  }

  /** The kernel resets a killed process's connections. A machine that loses power says nothing. */
  public void crash(Host host, boolean powerLoss) {
    for (Socket socket : socketsOf(host)) {
      socket.abandon(!powerLoss);
    }
    host.stop(powerLoss);
  }

  /** Breaks about half of the host's connections, and loses what is on its way in them. */
  public void resetSome(Host host) {
    for (Socket socket : socketsOf(host)) {
      if (random.nextBoolean()) {
        socket.sever();
      }
    }
  }

  private List<Socket> socketsOf(Host host) {
    return sockets.stream().filter(socket -> socket.host == host && !socket.isClosed()).toList();
  }
}
