package org.highwater.wire.link;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.util.AttributeKey;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the connections of one listening socket that have not yet shown a certificate or a token.
 * Each has a deadline, and their number is limited. A new connection is never turned away: it takes
 * the place of the oldest one from the address that has the most. An honest client needs its place
 * for a few round trips only, so it gets in even while its own address floods the port.
 *
 * <p>Install it as the handler of the listening channel, and call {@link #authenticated} for each
 * connection that has proved who it is.
 */
public final class PortGuard extends ChannelInboundHandlerAdapter {
  private static final AttributeKey<PendingConnection> STRANGER =
      AttributeKey.valueOf("highwater.stranger");

  /**
   * Accepting pauses while so many sockets wait for their threads' first look at them. Otherwise a
   * flood could evict a connection whose request had arrived, but had not been read. The number was
   * chosen by hand.
   */
  private static final int MAX_UNSEEN = 64;

  /** One host can have a whole IPv6 network of this many bytes of prefix. */
  private static final int IPV6_NETWORK_BYTES = 8;

  private final FairShare places;
  private final long deadlineMs;
  private final Consumer<String> dropped;
  private final AtomicInteger unseen = new AtomicInteger();

  /**
   * @param dropped is told the reason for each connection that is closed, on any thread
   */
  public PortGuard(int maxConnections, long deadlineMs, Consumer<String> dropped) {
    places = new FairShare(maxConnections);
    this.deadlineMs = deadlineMs;
    this.dropped = dropped;
  }

  /** Takes the connection out of the guard's hands. Call it on the connection's thread. */
  public static void authenticated(Channel socket) {
    PendingConnection stranger = socket.attr(STRANGER).getAndSet(null);
    if (stranger != null) {
      stranger.leave();
    }
  }

  /** Starts the deadline again, for a connection that is in use without credentials. */
  public static void renew(Channel socket) {
    PendingConnection stranger = socket.attr(STRANGER).get();
    if (stranger != null) {
      stranger.startDeadline();
    }
  }

  /** Closes with a reset, from below TLS, so that nothing waits for the other end to read. */
  public static void reset(Channel socket) {
    socket.eventLoop().execute(() -> resetNow(socket));
  }

  /**
   * Like {@link #reset}, but done on return. Call it on the connection's thread: on any other, the
   * socket may close after it was found open, and setting its option then throws.
   */
  static void resetNow(Channel socket) {
    if (socket.isOpen()) {
      socket.config().setOption(ChannelOption.SO_LINGER, 0);
      ChannelHandlerContext first = socket.pipeline().firstContext();
      (first == null ? socket : first).close();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext listening, Object accepted) {
    Channel socket = (Channel) accepted;
    PendingConnection stranger = new PendingConnection(socket);
    socket.attr(STRANGER).set(stranger);
    socket.pipeline().addLast(stranger);
    listening.fireChannelRead(socket);
    if (unseen.incrementAndGet() >= MAX_UNSEEN && listening.channel().config().isAutoRead()) {
      listening.channel().config().setAutoRead(false);
      resumeWhenSeen(listening.channel());
    }
  }

  private void resumeWhenSeen(Channel listening) {
    if (unseen.get() < MAX_UNSEEN) {
      listening.config().setAutoRead(true);
    } else {
      listening.eventLoop().schedule(() -> resumeWhenSeen(listening), 1, TimeUnit.MILLISECONDS);
    }
  }

  /** The client's address, or its network if it has an IPv6 one. */
  private static Object origin(Channel socket) {
    byte[] address =
        socket.remoteAddress() instanceof InetSocketAddress remote
            ? remote.getAddress().getAddress()
            : new byte[0];
    return ByteBuffer.wrap(address, 0, Math.min(address.length, IPV6_NETWORK_BYTES));
  }

  /** One connection that has yet to authenticate. */
  private final class PendingConnection extends ChannelInboundHandlerAdapter {
    private final Channel socket;
    private final FairShare.Claim place;
    private @Nullable Future<?> deadline;

    PendingConnection(Channel socket) {
      this.socket = socket;
      // A new claim only ever evicts older ones, whose sockets have been given a thread.
      place = places.claim(origin(socket), 1, this::evict);
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
      context.pipeline().remove(this);
      // Unlike a plain task, a scheduled one waits until the thread has polled its sockets.
      socket.eventLoop().schedule(unseen::decrementAndGet, 0, TimeUnit.MILLISECONDS);
      startDeadline();
      socket.closeFuture().addListener(closed -> leave());
    }

    private void evict() {
      dropped.accept("no_room");
      reset(socket);
    }

    void startDeadline() {
      if (deadline != null) {
        deadline.cancel(false);
      }
      deadline = socket.eventLoop().schedule(this::expire, deadlineMs, TimeUnit.MILLISECONDS);
    }

    private void expire() {
      dropped.accept("too_slow");
      reset(socket);
    }

    void leave() {
      place.release();
      requireNonNull(deadline).cancel(false);
    }
  }
}
