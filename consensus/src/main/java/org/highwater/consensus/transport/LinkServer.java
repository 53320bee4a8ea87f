package org.highwater.consensus.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.highwater.consensus.seats.Run;
import org.highwater.consensus.seats.Seats;
import org.highwater.core.time.Clock;
import org.highwater.wire.codec.BadFrameException;
import org.highwater.wire.link.Connection;
import org.highwater.wire.link.TlsConnection;
import org.highwater.wire.link.TlsPort;
import org.highwater.wire.process.PeriodicTask;
import org.highwater.wire.tls.Identity;
import org.jspecify.annotations.Nullable;

/**
 * The log's port, which answers the calls of other coordinators' {@link Links}. It stays open while
 * the Raft server behind it waits, fails or restarts, so that recovery can always poll this node.
 */
public final class LinkServer implements AutoCloseable {

  /** Several of these fit in the silence after which a caller resets its connection. */
  private static final int KEEPALIVE_MS = 200;

  /**
   * What an unanswered call counts for against the port's limit, beside its body. A rough guess.
   */
  private static final int CALL_COST_BYTES = 1_024;

  /** The kind of channel (1 byte), and the number of the calling process (8). */
  static final int HELLO_BYTES = 9;

  /**
   * A caller answers each keepalive. After a longer silence its echo would be too old to check its
   * clock by. Chosen by hand: twice the silence that a caller bears.
   */
  private static final int MAX_SILENCE_MS = 3_000;

  /** A caller greets as soon as its handshake ends. Chosen by hand: over its time for that. */
  private static final int HELLO_TIMEOUT_MS = 5_000;

  /** Two for each process. A seat's machines and their dead processes may overlap for a moment. */
  private static final int MAX_CONNECTIONS_PER_NAME = 8;

  /** Answers calls. It runs on a socket's thread, so it must not block. */
  public interface Service {
    CompletableFuture<byte[]> serve(Identity peer, MessageKind kind, byte[] body);
  }

  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(
          2,
          new DefaultThreadFactory("log-port", true, Thread.MAX_PRIORITY),
          NioIoHandler.newFactory());
  private final Map<Connection, Caller> callers = new ConcurrentHashMap<>();

  /** The newest connection of each process and kind of channel. */
  private final Map<String, Caller> newest = new ConcurrentHashMap<>();

  private final PeerAuthorizer authorizer;
  private final Seats seats;
  private final Service service;
  private final Clock clock;
  private final Consumer<String> dropped;

  /**
   * @param dropped is told the reason for each connection that the port closes to keep its limits
   */
  public LinkServer(
      InetSocketAddress address,
      PeerAuthorizer authorizer,
      Seats seats,
      Clock clock,
      Service service,
      Consumer<String> dropped)
      throws IOException {
    this.authorizer = authorizer;
    this.seats = seats;
    this.service = service;
    this.clock = clock;
    this.dropped = dropped;
    try {
      new TlsPort(
              TlsPort.Limits.coordinators(LinkMessage.MAX_BYTES),
              new Acceptor(),
              Runnable::run,
              dropped)
          .listen(address, loops, authorizer.server());
    } catch (IOException e) {
      close();
      throw new IOException("the log " + e.getMessage(), e);
    }
    PeriodicTask.start(loops, KEEPALIVE_MS, () -> callers.values().forEach(Caller::keepAlive));
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(2, TimeUnit.SECONDS);
  }

  private final class Acceptor implements Connection.Listener {
    @Override
    public void opened(Connection connection, Identity peer) {
      Caller caller = new Caller((TlsConnection) connection, peer);
      if (!caller.dropIfRefused()) {
        callers.put(connection, caller);
      }
    }

    @Override
    public void received(Connection connection, byte[] message) {
      Caller caller = callers.get(connection);
      if (caller != null) {
        caller.onMessage(message);
      }
    }

    @Override
    public void closed(Connection connection) {
      Caller caller = callers.remove(connection);
      if (caller != null) {
        newest.remove(caller.key(caller.channel), caller);
      }
    }
  }

  /** One authenticated connection. */
  private final class Caller {
    private final TlsConnection connection;
    private final Identity peer;
    private final LinkEnd end;
    private final AtomicInteger silentMs = new AtomicInteger();
    private volatile @Nullable ChannelKind channel;
    private volatile long process;

    Caller(TlsConnection connection, Identity peer) {
      this.connection = connection;
      this.peer = peer;
      this.end = new LinkEnd(peer.name(), connection, seats, clock);
    }

    boolean dropIfRefused() {
      boolean isRefused = authorizer.refusal(peer).isPresent();
      if (isRefused) {
        drop("revoked");
      }
      return isRefused;
    }

    private void drop(String reason) {
      if (!connection.wasAborted()) {
        dropped.accept(reason);
      }
      connection.reset();
    }

    void onMessage(byte[] bytes) {
      if (dropIfRefused()) {
        return;
      }
      LinkMessage message = end.receive(bytes);
      silentMs.set(0);
      if (channel == null) {
        onHello(message);
      } else if (message.kind() != MessageKind.KEEPALIVE) {
        serve(message);
      }
    }

    private void onHello(LinkMessage message) {
      byte[] hello = message.body();
      if (message.kind() != MessageKind.HELLO
          || hello.length != HELLO_BYTES
          || Byte.toUnsignedInt(hello[0]) >= ChannelKind.values().length) {
        throw new BadFrameException("not a greeting of the log");
      }
      process = ByteBuffer.wrap(hello).getLong(1);
      channel = ChannelKind.values()[hello[0]];
      Caller replaced = newest.put(key(channel), this);
      if (replaced != null) {
        replaced.connection.reset();
      }
      List<Caller> namesakes =
          newest.values().stream().filter(other -> other.peer.name().equals(peer.name())).toList();
      if (namesakes.size() > MAX_CONNECTIONS_PER_NAME) {
        Collections.max(namesakes, Comparator.comparingInt(other -> other.silentMs.get()))
            .drop("no_room");
      }
      end.send(MessageKind.KEEPALIVE, 0, new byte[0]);
    }

    String key(@Nullable ChannelKind kind) {
      return peer.name() + "/" + process + "/" + kind;
    }

    private void serve(LinkMessage request) {
      long call = request.call();
      Run run = seats.run();
      if (!end.mayActOn(request.kind(), request)) {
        fail(call, "the two nodes do not both hold a place in one cluster");
        return;
      }
      int cost = request.body().length + CALL_COST_BYTES;
      connection.addWaitingBytes(cost);
      service
          .serve(peer, request.kind(), request.body())
          .whenComplete(
              (reply, failure) -> {
                connection.addWaitingBytes(-cost);
                if (failure != null) {
                  fail(call, String.valueOf(failure.getMessage()));
                } else if (!end.sendAs(run, MessageKind.REPLY, call, reply)) {
                  fail(call, "the run that was asked has ended");
                }
              });
    }

    private void fail(long call, String reason) {
      end.send(MessageKind.FAILURE, call, reason.getBytes(UTF_8));
    }

    void keepAlive() {
      if (dropIfRefused()) {
        return;
      }
      int ms = silentMs.addAndGet(KEEPALIVE_MS);
      if (channel == null) {
        if (ms > HELLO_TIMEOUT_MS) {
          drop("no_greeting");
        }
      } else if (ms > MAX_SILENCE_MS
          && (channel == ChannelKind.CONTROL || !newest.containsKey(key(ChannelKind.CONTROL)))) {
        // One large message can keep the bulk channel silent, so it lasts while the other does.
        connection.reset();
      } else {
        end.send(MessageKind.KEEPALIVE, 0, new byte[0]);
      }
    }
  }
}
