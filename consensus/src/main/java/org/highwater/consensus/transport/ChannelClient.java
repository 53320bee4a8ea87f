package org.highwater.consensus.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.highwater.consensus.seats.Run;
import org.highwater.consensus.seats.Seats;
import org.highwater.core.time.Clock;
import org.highwater.wire.link.Connection;
import org.highwater.wire.link.KernelSockets;
import org.highwater.wire.link.TlsConnection;
import org.highwater.wire.link.TlsConnection.DialOptions;
import org.highwater.wire.tls.Identity;
import org.jspecify.annotations.Nullable;

/**
 * The calling end of one channel to one coordinator, from its opening to its first fault. Calls are
 * pipelined, and replies are matched to them by number. Any fault resets the connection and fails
 * every open call. The three timeouts were chosen by hand, not measured.
 */
final class ChannelClient implements Connection.Listener {
  private static final int CONNECT_TIMEOUT_MS = 500;
  private static final int HANDSHAKE_TIMEOUT_MS = 4_000;

  /** After a long cut TCP may not retransmit for most of a minute, so silence ends a connection. */
  private static final int MAX_SILENCE_MS = 1_500;

  private record Call(MessageKind kind, CompletableFuture<byte[]> reply) {}

  private final String peerName;
  private final ChannelKind kind;
  private final PeerAuthorizer authorizer;
  private final long process;
  private final LinkEnd end;
  private final Consumer<Identity> onMet;
  private final TlsConnection connection = new TlsConnection(this, Runnable::run);
  private final Map<Long, Call> calls = new ConcurrentHashMap<>();
  private final AtomicLong lastCall = new AtomicLong();
  private final AtomicReference<Throwable> fault = new AtomicReference<>();

  @SuppressWarnings("NullAway.Init")
  private volatile EventLoop loop;

  private volatile @Nullable Identity peer;

  /** No call is made before, so that each one echoes a time of the other end's. */
  private volatile boolean answered;

  private volatile Run peerRun = Run.NONE;

  /**
   * @param onMet is told of a certificate with the expected name, even of one that is refused
   */
  ChannelClient(
      String peerName,
      ChannelKind kind,
      PeerAuthorizer authorizer,
      long process,
      Seats seats,
      Clock clock,
      Consumer<Identity> onMet) {
    this.onMet = onMet;
    this.peerName = peerName;
    this.kind = kind;
    this.authorizer = authorizer;
    this.process = process;
    this.end = new LinkEnd(peerName, connection, seats, clock);
  }

  void open(EventLoop thread, InetSocketAddress address) {
    loop = thread;
    DialOptions options =
        new DialOptions(CONNECT_TIMEOUT_MS, HANDSHAKE_TIMEOUT_MS, LinkMessage.MAX_BYTES);
    connection.whenDialled(() -> {}, this::abort);
    connection.dial(address, options, authorizer.client().get(), thread, this::prepare);
  }

  private void prepare(ChannelPipeline socket) {
    KernelSockets.chooseBbr(socket.channel());

    socket.addFirst(
        new IdleStateHandler(MAX_SILENCE_MS, 0, 0, TimeUnit.MILLISECONDS) {
          @Override
          protected void channelIdle(ChannelHandlerContext context, IdleStateEvent event) {
            if (peer != null) {
              abort(new IOException(peerName + " is silent"));
            }
          }
        });
  }

  OptionalInt leastRoundTripMs() {
    return connection.leastRoundTripMs();
  }

  boolean ready() {
    return answered && fault.get() == null;
  }

  /** Whether the other end last spoke as an earlier run than this, or as none. */
  boolean speaksBelow(Run run) {
    return ready() && peerRun.compareTo(run) < 0;
  }

  /** Returns why the channel ended, or null if it has not. */
  @Nullable Throwable fault() {
    return fault.get();
  }

  CompletableFuture<byte[]> call(MessageKind message, Run run, byte[] body) {
    long call = lastCall.incrementAndGet();
    CompletableFuture<byte[]> reply = new CompletableFuture<>();
    calls.put(call, new Call(message, reply));
    reply.whenComplete((result, failure) -> calls.remove(call));
    // The entries that follow a revocation carry a new hash secret, so this checks before it sends.
    if (!ready() || !authorize(requireNonNull(peer)) || !end.sendAs(run, message, call, body)) {
      reply.completeExceptionally(new IOException("no connection to " + peerName));
    }
    return reply;
  }

  void abort(Throwable cause) {
    fault.compareAndSet(null, cause);
    connection.reset();
    calls.values().forEach(call -> call.reply().completeExceptionally(cause));
  }

  private boolean authorize(Identity other) {
    Optional<String> refusal = authorizer.refusal(other);
    refusal.ifPresent(reason -> abort(new SSLPeerUnverifiedException(reason)));
    return refusal.isEmpty();
  }

  @Override
  public void opened(Connection opened, Identity other) {
    if (!other.name().equals(peerName)) {
      abort(new SSLPeerUnverifiedException("expected " + peerName + " but met " + other.name()));
      return;
    }
    onMet.accept(other);
    if (authorize(other)) {
      peer = other;
      end.send(
          MessageKind.HELLO,
          0,
          ByteBuffer.allocate(LinkServer.HELLO_BYTES)
              .put((byte) kind.ordinal())
              .putLong(process)
              .array());
    }
  }

  @Override
  public void received(Connection from, byte[] bytes) {
    if (!authorize(requireNonNull(peer))) {
      return;
    }
    LinkMessage message = end.receive(bytes);
    peerRun = message.vector().sender();
    answered = true;
    Call call = calls.get(message.call());
    if (message.kind() == MessageKind.KEEPALIVE) {
      end.send(MessageKind.KEEPALIVE, 0, new byte[0]);
    } else if (call != null) {
      complete(call, message);
    }
  }

  private void complete(Call call, LinkMessage message) {
    if (message.kind() != MessageKind.REPLY) {
      call.reply()
          .completeExceptionally(
              new IOException(peerName + ": " + new String(message.body(), UTF_8)));
    } else if (end.mayActOn(call.kind(), message)) {
      call.reply().complete(message.body());
    } else {
      call.reply()
          .completeExceptionally(new IOException(peerName + " or this node has lost its seat"));
    }
  }

  /** It waits its turn on the socket's thread, so that a failed dial can report its cause first. */
  @Override
  public void closed(Connection closed) {
    Runnable fail = () -> abort(new IOException(peerName + " closed the connection"));
    try {
      loop.execute(fail);
    } catch (RejectedExecutionException shuttingDown) {
      fail.run();
    }
  }
}
