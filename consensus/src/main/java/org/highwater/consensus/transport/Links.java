package org.highwater.consensus.transport;

import static java.util.Objects.requireNonNull;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.highwater.consensus.seats.Run;
import org.highwater.consensus.seats.SeatTable;
import org.highwater.consensus.seats.Seats;
import org.highwater.core.time.Clock;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.config.Addresses;
import org.highwater.wire.link.KernelSockets;
import org.highwater.wire.process.PeriodicTask;
import org.highwater.wire.tls.Identity;
import org.jspecify.annotations.Nullable;

/**
 * This node's connections to the other coordinators' logs. It keeps every channel open, so that an
 * election needs no handshake. A call never waits for a connection: it fails at once, and the
 * caller decides what to try next. Safe for any thread.
 */
public final class Links implements AutoCloseable {
  /** How often channels that have ended are opened again. Chosen by hand, not measured. */
  private static final int RECONNECT_MS = 50;

  /** Enough for a process that has just started to connect to every peer. Chosen by hand. */
  private static final int CONNECT_ALL_MS = 2_000;

  private final PeerAuthorizer authorizer;
  private final Seats seats;
  private final Clock clock;
  private final long connectedByMs;
  private final long process = new SecureRandom().nextLong();
  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(
          2,
          new DefaultThreadFactory("log-link", true, Thread.MAX_PRIORITY),
          KernelSockets.handlers());
  private final EventLoop controlLoop = loops.next();
  private final EventLoop bulkLoop = loops.next();

  /** A dial first looks at the files of the certificate, which may wait for the disk. */
  private final ExecutorService dials =
      Executors.newCachedThreadPool(new DefaultThreadFactory("log-dial", true));

  private final Map<String, Peer> peers = new ConcurrentHashMap<>();

  private final Future<?> reconnecting;

  public Links(PeerAuthorizer authorizer, Seats seats, Clock clock) {
    this.seats = seats;
    this.clock = clock;
    this.connectedByMs = clock.monotonicMs() + CONNECT_ALL_MS;
    this.authorizer = authorizer;
    this.reconnecting =
        PeriodicTask.start(
            controlLoop, RECONNECT_MS, () -> peers.values().forEach(Peer::reconnect));
  }

  /**
   * Sets whom to stay connected to. One that has moved may be known by several addresses: they are
   * tried in turn, and its certificate says when it is found.
   */
  public void connectTo(Map<String, Set<String>> addresses) {
    addresses.forEach(
        (name, known) -> peers.computeIfAbsent(name, Peer::new).addresses = List.copyOf(known));
    for (String name : List.copyOf(peers.keySet())) {
      if (!addresses.containsKey(name)) {
        controlLoop.execute(requireNonNull(peers.remove(name))::drop);
      }
    }
  }

  /**
   * Tries that seat's next address if an earlier machine than its holder was dialled. Keepalives
   * show that, even of a machine that can answer nothing else.
   */
  public void hangUpOnPredecessor(String seat, SeatTable.Location holder) {
    Peer peer = peers.get(seat);
    if (peer == null || holder.address().equals(peer.address)) {
      return;
    }
    ChannelClient control = peer.channels.get(ChannelKind.CONTROL);
    if (control != null && control.speaksBelow(holder.run())) {
      controlLoop.execute(peer::drop);
    }
  }

  /** Discards whatever has not been delivered yet. The channels then open again. */
  public void reset() {
    controlLoop.execute(() -> peers.values().forEach(Peer::drop));
  }

  public Set<String> names() {
    return Set.copyOf(peers.keySet());
  }

  /** The call fails if this process no longer speaks as that run. */
  public CompletableFuture<byte[]> call(String name, MessageKind kind, Run run, byte[] body) {
    Peer peer = peers.get(name);
    ChannelClient connection = peer == null ? null : peer.channels.get(kind.channel);
    return connection == null
        ? CompletableFuture.failedFuture(new IOException("no connection to " + name))
        : connection.call(kind, run, body);
  }

  /** Whether there is no connection, and not only because none has been tried yet. */
  public boolean isOutOfReach(String name) {
    Peer peer = peers.get(name);
    return peer != null && peer.outOfReach;
  }

  /** The certificate that was last shown at its address, on the channel for its status. */
  public Optional<Identity> lastMet(String name) {
    return Optional.ofNullable(peers.get(name)).map(peer -> peer.met);
  }

  /** The least that TCP has lately seen to the farthest peer, up to the longest that is allowed. */
  public int longestRoundTripMs() {
    int longestMs = peers.values().stream().mapToInt(peer -> peer.roundTripMs).max().orElse(0);
    return Math.min(longestMs, TimeBudget.MAX_ROUND_TRIP_MS);
  }

  /** In words, why the last attempt to connect failed. */
  public String lastError(String name) {
    Peer peer = peers.get(name);
    return peer == null ? "unknown" : peer.lastError;
  }

  /** Whether there has been time to connect to every coordinator that can be reached. */
  public boolean hadTimeToConnect() {
    return clock.monotonicMs() > connectedByMs
        || peers.values().stream().allMatch(peer -> peer.tried);
  }

  /** For short tasks that must be on time, such as heartbeats. */
  public ScheduledExecutorService timer() {
    return controlLoop;
  }

  @Override
  public void close() {
    reconnecting.cancel(false);
    controlLoop.submit(dials::shutdown).awaitUninterruptibly();
    try {
      dials.awaitTermination(1, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(2, TimeUnit.SECONDS);
  }

  /** The channels to one coordinator. Changed on the control loop only. */
  private final class Peer {
    final String name;
    final Map<ChannelKind, ChannelClient> channels = new ConcurrentHashMap<>();

    volatile List<String> addresses = List.of();

    volatile int roundTripMs;
    volatile boolean tried;
    volatile boolean outOfReach;

    volatile @Nullable Identity met;
    volatile String lastError = "no answer";
    volatile @Nullable String address;
    int attempts;

    Peer(String name) {
      this.name = name;
    }

    void reconnect() {
      List<String> known = addresses;
      ChannelClient control = channels.get(ChannelKind.CONTROL);
      if (control != null && address != null && !known.contains(address)) {
        drop();
      } else if (control != null && control.ready()) {
        tried = true;
        outOfReach = false;
        lastError = "no answer";
        roundTripMs = control.leastRoundTripMs().orElse(roundTripMs);
        reopenIfEnded(ChannelKind.BULK);
      } else if (!known.isEmpty() && (control == null || control.fault() != null)) {
        if (control != null) {
          lastError = String.valueOf(requireNonNull(control.fault()).getMessage());
          tried = true;
          outOfReach = true;
          drop();
        }
        address = known.get(Math.floorMod(attempts++, known.size()));
        reopenIfEnded(ChannelKind.CONTROL);
      }
    }

    void reopenIfEnded(ChannelKind channel) {
      ChannelClient last = channels.get(channel);
      if (last == null || last.fault() != null) {
        ChannelClient next =
            new ChannelClient(
                name, channel, authorizer, process, seats, clock, other -> onMet(channel, other));
        channels.put(channel, next);
        String target = address;
        EventLoop loop = channel == ChannelKind.BULK ? bulkLoop : controlLoop;
        dials.execute(
            () -> {
              try {
                next.open(loop, Addresses.hostAndPort(requireNonNull(target)));
              } catch (RuntimeException e) {
                next.abort(e);
              }
            });
      }
    }

    void onMet(ChannelKind channel, Identity other) {
      if (channel == ChannelKind.CONTROL) {
        met = other;
      }
    }

    void drop() {
      IOException cause = new IOException("lost the connection to " + name);
      channels.values().forEach(connection -> connection.abort(cause));
      channels.clear();
    }
  }
}
