package org.highwater.consensus.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.highwater.wire.link.PortGuard;
import org.highwater.wire.tls.Identity;
import org.jspecify.annotations.Nullable;

/** The calling end of one lane, from its opening to its first fault. */
final class ChannelClient extends SimpleChannelInboundHandler<ByteBuf> {
  private static final int CONNECT_MS = 500;
  private static final int HANDSHAKE_MS = 4_000;

  /** After a long cut TCP may not retransmit for most of a minute, so silence ends a connection. */
  private static final int SILENCE_MS = 1_500;

  private final String peerName;
  private final ChannelKind lane;
  private final PeerAuthorizer trust;
  private final long incarnation;
  private final Map<Long, CompletableFuture<byte[]>> calls = new ConcurrentHashMap<>();
  private final AtomicLong lastCall = new AtomicLong();

  @SuppressWarnings("NullAway.Init")
  private volatile Channel channel;

  private volatile @Nullable Identity peer;
  private volatile @Nullable Throwable fault;

  ChannelClient(String peerName, ChannelKind lane, PeerAuthorizer trust, long incarnation) {
    this.peerName = peerName;
    this.lane = lane;
    this.trust = trust;
    this.incarnation = incarnation;
  }

  void open(EventLoop loop, InetSocketAddress address) {
    if (address.isUnresolved()) {
      abort(new IOException("unknown host " + address.getHostString()));
      return;
    }
    ChannelFuture connecting =
        new Bootstrap()
            .group(loop)
            .channel(NioSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MS)
            .option(ChannelOption.TCP_NODELAY, true)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel opened) {
                    channel = opened;
                    SslHandler tls = trust.client().newHandler(opened.alloc());
                    tls.setHandshakeTimeoutMillis(HANDSHAKE_MS);
                    opened.pipeline().addLast(tls, LinkMessage.splitter(), ChannelClient.this);
                  }
                })
            .connect(address);
    connecting.addListener(
        done -> {
          if (!done.isSuccess()) {
            abort(done.cause());
          }
        });
  }

  boolean ready() {
    return peer != null && fault == null;
  }

  /** Why it ended, or null. */
  @Nullable Throwable fault() {
    return fault;
  }

  CompletableFuture<byte[]> call(MessageKind kind, long era, byte[] body) {
    long call = lastCall.incrementAndGet();
    CompletableFuture<byte[]> reply = new CompletableFuture<>();
    calls.put(call, reply);
    reply.whenComplete((result, failure) -> calls.remove(call));
    if (ready() && trust.revoked().test(requireNonNull(peer).serial())) {
      // The entries that follow a revocation carry a new hash secret.
      abort(new IOException("the certificate of " + peerName + " is revoked"));
    } else if (ready() && LinkMessage.isUnread(channel)) {
      abort(new IOException(peerName + " does not read"));
    }
    if (ready()) {
      channel.writeAndFlush(new LinkMessage(kind, call, era, body).encode(), channel.voidPromise());
    } else {
      reply.completeExceptionally(new IOException("no connection to " + peerName));
    }
    return reply;
  }

  /** On the event loop only. On return the kernel has the message, or the connection is reset. */
  void sendNow(MessageKind kind, byte[] body) {
    if (ready() && !channel.writeAndFlush(new LinkMessage(kind, 0, 0, body).encode()).isSuccess()) {
      abort(new IOException(peerName + " does not read"));
    }
  }

  /** Resets the connection, so that the other end cannot take this for the end of the process. */
  void abort(@Nullable Throwable cause) {
    if (fault == null) {
      fault = cause;
    }
    Channel open = channel;
    if (open != null && open.eventLoop().inEventLoop()) {
      PortGuard.resetNow(open);
    } else if (open != null && open.isOpen()) {
      PortGuard.reset(open);
    }
    calls.values().forEach(call -> call.completeExceptionally(cause));
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws IOException {
    if (event instanceof IdleStateEvent) {
      abort(new IOException(peerName + " is silent"));
    } else if (event instanceof SslHandshakeCompletionEvent handshake) {
      if (handshake.isSuccess() && fault == null) {
        greet(context);
      } else {
        abort(handshake.isSuccess() ? fault : handshake.cause());
      }
    }
  }

  private void greet(ChannelHandlerContext context) throws IOException {
    Identity found = trust.identify(context.channel());
    if (!found.name().equals(peerName)) {
      throw new SSLPeerUnverifiedException("expected " + peerName + " but met " + found.name());
    }
    if (lane != ChannelKind.PROMISES) {
      context.pipeline().addFirst(new IdleStateHandler(SILENCE_MS, 0, 0, TimeUnit.MILLISECONDS));
    }
    byte[] hello = ByteBuffer.allocate(9).put((byte) lane.ordinal()).putLong(incarnation).array();
    context.writeAndFlush(
        new LinkMessage(MessageKind.HELLO, 0, 0, hello).encode(), context.voidPromise());
    peer = found;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) throws IOException {
    trust.check(requireNonNull(peer));
    LinkMessage message = LinkMessage.read(bytes);
    CompletableFuture<byte[]> call = calls.get(message.call());
    if (call == null) {
      return;
    }
    if (message.kind() == MessageKind.REPLY) {
      call.complete(message.body());
    } else {
      call.completeExceptionally(
          new IOException(peerName + ": " + new String(message.body(), UTF_8)));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    abort(new IOException(peerName + " closed the connection"));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    abort(cause);
  }
}
