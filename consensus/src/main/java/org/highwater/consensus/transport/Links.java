package org.highwater.consensus.transport;

import static java.util.Objects.requireNonNull;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.ConnectException;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.highwater.wire.config.Addresses;
import org.jspecify.annotations.Nullable;

/**
 * Keeps every lane to every other coordinator open, so that an election needs no handshake. Calls
 * never wait for a connection: they fail at once, and the caller decides what to try next.
 */
public final class Links implements AutoCloseable {
  private static final int TEND_MS = 50;

  private final PeerAuthorizer trust;
  private final long settledNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(3);
  private final long incarnation = new SecureRandom().nextLong();
  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(
          2, new DefaultThreadFactory("log-link", true), NioIoHandler.newFactory());
  private final EventLoop controlLoop = loops.next();
  private final EventLoop bulkLoop = loops.next();
  private final ExecutorService lookups =
      Executors.newCachedThreadPool(new DefaultThreadFactory("log-lookup", true));
  private final Map<String, Peer> peers = new ConcurrentHashMap<>();

  private final Future<?> tending;

  /** The latest promise, which every new connection hears first. Owned by the control loop. */
  private byte @Nullable [] promise;

  public Links(PeerAuthorizer trust) {
    this.trust = trust;
    this.tending =
        PeriodicTask.start(controlLoop, TEND_MS, () -> peers.values().forEach(Peer::tend));
  }

  /**
   * Sets whom to stay connected to. One that has moved may be known by several addresses: they are
   * tried in turn, and its certificate says when it is found.
   */
  public void connectTo(Map<String, Set<String>> addresses) {
    addresses.forEach(
        (name, known) -> peers.computeIfAbsent(name, Peer::new).addresses = List.copyOf(known));
    for (String name : peers.keySet()) {
      if (!addresses.containsKey(name)) {
        controlLoop.execute(peers.remove(name)::drop);
      }
    }
  }

  /** Discards whatever has not been delivered yet. The lanes then open again. */
  public void reset() {
    controlLoop.execute(() -> peers.values().forEach(Peer::drop));
  }

  public Set<String> names() {
    return Set.copyOf(peers.keySet());
  }

  public CompletableFuture<byte[]> call(String name, MessageKind kind, long era, byte[] body) {
    Peer peer = peers.get(name);
    ChannelClient connection = peer == null ? null : peer.lanes.get(kind.lane);
    return connection == null
        ? CompletableFuture.failedFuture(new IOException("no connection to " + name))
        : connection.call(kind, era, body);
  }

  /** Completes when every promise lane has either handed this to the kernel or been reset. */
  public CompletableFuture<Void> promise(byte[] body) {
    return CompletableFuture.runAsync(
        () -> {
          promise = body;
          peers.values().forEach(Peer::repeatPromise);
        },
        controlLoop);
  }

  /** Whether its host says that nothing listens there. A cut or a freeze gives silence instead. */
  public boolean refuses(String name) {
    Peer peer = peers.get(name);
    return peer != null && peer.refusing;
  }

  /** In words, why the last attempt to connect failed. */
  public String trouble(String name) {
    Peer peer = peers.get(name);
    return peer == null ? "unknown" : peer.trouble;
  }

  /** Whether there has been time to connect to every coordinator that can be reached. */
  public boolean settled() {
    return System.nanoTime() - settledNanos > 0;
  }

  /** For short tasks that must be on time, such as heartbeats. */
  public ScheduledExecutorService timer() {
    return controlLoop;
  }

  /** Ends the promise lanes in order, as death does: make no promise after this. */
  @Override
  public void close() {
    tending.cancel(false);
    controlLoop.submit(lookups::shutdown).awaitUninterruptibly();
    try {
      lookups.awaitTermination(1, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(2, TimeUnit.SECONDS);
  }

  /** The lanes to one coordinator. Changed on the control loop only. */
  private final class Peer {
    final String name;
    final Map<ChannelKind, ChannelClient> lanes = new ConcurrentHashMap<>();
    final Map<String, Boolean> refusedAt = new HashMap<>();
    volatile List<String> addresses = List.of();
    volatile boolean refusing;
    volatile String trouble = "no answer";
    @Nullable String address;
    int attempts;
    @Nullable ChannelClient promisedOn;

    @SuppressWarnings("NullAway.Init")
    byte[] promised;

    Peer(String name) {
      this.name = name;
    }

    void tend() {
      List<String> known = addresses;
      ChannelClient control = lanes.get(ChannelKind.CONTROL);
      if (control != null && control.ready()) {
        refusedAt.clear();
        refusing = false;
        trouble = "no answer";
        reopenIfEnded(ChannelKind.BULK);
        reopenIfEnded(ChannelKind.PROMISES);
        repeatPromise();
      } else if (!known.isEmpty() && (control == null || control.fault() != null)) {
        if (control != null) {
          Throwable fault = control.fault();
          trouble = String.valueOf(requireNonNull(fault).getMessage());
          // Netty's timeout is a ConnectException too, but has no cause.
          refusedAt.put(address, fault.getCause() instanceof ConnectException);
          refusing = known.stream().allMatch(each -> refusedAt.getOrDefault(each, false));
          drop();
        }
        address = known.get(Math.floorMod(attempts++, known.size()));
        reopenIfEnded(ChannelKind.CONTROL);
      }
    }

    void repeatPromise() {
      ChannelClient connection = lanes.get(ChannelKind.PROMISES);
      if (promise != null
          && connection != null
          && connection.ready()
          && (connection != promisedOn || promise != promised)) {
        promisedOn = connection;
        promised = promise;
        connection.sendNow(MessageKind.PROMISE, promise);
      }
    }

    void reopenIfEnded(ChannelKind lane) {
      ChannelClient last = lanes.get(lane);
      if (last == null || last.fault() != null) {
        ChannelClient next = new ChannelClient(name, lane, trust, incarnation);
        lanes.put(lane, next);
        String target = address;
        EventLoop loop = lane == ChannelKind.BULK ? bulkLoop : controlLoop;
        lookups.execute(
            () -> {
              try {
                next.open(loop, Addresses.resolve(requireNonNull(target)));
              } catch (RuntimeException e) {
                next.abort(e);
              }
            });
      }
    }

    void drop() {
      IOException cause = new IOException("lost touch with " + name);
      lanes.values().forEach(connection -> connection.abort(cause));
      lanes.clear();
    }
  }
}
