package org.highwater.consensus.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.highwater.wire.link.PortGuard;
import org.highwater.wire.tls.Identity;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The log's port. It stays open while the Raft server behind it waits, fails or restarts. */
public final class LinkServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LinkServer.class);
  private static final int KEEPALIVE_MS = 200;
  private static final int MAX_HANDSHAKES = 256;
  private static final int HANDSHAKE_MS = 10_000;

  /** A connection is not read while the calls that it is waiting for take up this much. */
  private static final int MAX_UNANSWERED_BYTES = 64 << 20;

  private static final int CALL_COST_BYTES = 1_024;

  /** Answers calls. Runs on an event loop, so it must not block. */
  public interface Service {
    CompletableFuture<byte[]> serve(MessageKind kind, long era, byte[] body);
  }

  /** Hears of other coordinators' lives. An incarnation is one run of a process. */
  public interface Onlooker {
    void met(String name, long incarnation);

    /** Its promise lane ended in order, so this was the last promise that it ever made. */
    void sawEnd(String name, long incarnation, byte[] lastPromise);
  }

  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(
          2, new DefaultThreadFactory("log-port", true), NioIoHandler.newFactory());
  private final Map<String, Caller> callers = new ConcurrentHashMap<>();
  private final PeerAuthorizer trust;
  private final Service service;
  private final Onlooker onlooker;
  private final Channel listening;
  private volatile boolean closing;

  public LinkServer(
      InetSocketAddress address,
      PeerAuthorizer trust,
      Service service,
      Onlooker onlooker,
      Consumer<String> dropped)
      throws IOException {
    this.trust = trust;
    this.service = service;
    this.onlooker = onlooker;
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loops)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .handler(new PortGuard(MAX_HANDSHAKES, HANDSHAKE_MS, dropped))
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel.pipeline().addLast(trust.server().newHandler(channel.alloc()));
                    channel.pipeline().addLast(LinkMessage.splitter(), new Caller(channel));
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    this.listening = bound.channel();
    if (!bound.isSuccess()) {
      close();
      throw new IOException("the log cannot listen on " + address, bound.cause());
    }
  }

  @Override
  public void close() {
    closing = true;
    if (listening.isOpen()) {
      listening.close().awaitUninterruptibly();
    }
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(2, TimeUnit.SECONDS);
  }

  private final class Caller extends SimpleChannelInboundHandler<ByteBuf> {
    private final Channel channel;
    private @Nullable Identity peer;
    private @Nullable String key;
    private long incarnation;
    private long unansweredBytes;
    private byte @Nullable [] lastPromise;
    private @Nullable Future<?> keepalive;
    private volatile boolean cutShort;

    Caller(Channel channel) {
      this.channel = channel;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) throws IOException {
      if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
        peer = trust.identify(channel);
        PortGuard.authenticated(channel);
      }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) throws IOException {
      if (peer == null || cutShort) {
        return;
      }
      trust.check(peer);
      LinkMessage message = LinkMessage.read(bytes);
      switch (message.kind()) {
        case HELLO -> greet(ByteBuffer.wrap(message.body()));
        case PROMISE -> lastPromise = message.body();
        default -> serve(message);
      }
    }

    private void serve(LinkMessage message) {
      long call = message.call();
      int cost = message.body().length + CALL_COST_BYTES;
      addUnanswered(cost);
      service
          .serve(message.kind(), message.era(), message.body())
          .whenComplete(
              (reply, failure) -> {
                addUnanswered(-cost);
                reply(call, reply, failure);
              });
    }

    private synchronized void addUnanswered(int bytes) {
      unansweredBytes += bytes;
      channel.config().setAutoRead(unansweredBytes < MAX_UNANSWERED_BYTES);
    }

    private void greet(ByteBuffer hello) {
      ChannelKind lane = ChannelKind.values()[hello.get()];
      incarnation = hello.getLong();
      onlooker.met(requireNonNull(peer).name(), incarnation);
      key = peer.name() + "/" + lane;
      Caller replaced = callers.put(key, this);
      if (replaced != null) {
        replaced.cut();
      }
      if (lane != ChannelKind.PROMISES) {
        keepalive =
            channel
                .eventLoop()
                .scheduleWithFixedDelay(
                    () -> send(MessageKind.KEEPALIVE, 0, new byte[0]),
                    0,
                    KEEPALIVE_MS,
                    TimeUnit.MILLISECONDS);
      }
    }

    private void reply(long call, byte[] reply, Throwable failure) {
      if (failure == null) {
        send(MessageKind.REPLY, call, reply);
      } else {
        send(MessageKind.FAILURE, call, String.valueOf(failure.getMessage()).getBytes(UTF_8));
      }
    }

    private void send(MessageKind kind, long call, byte[] body) {
      if (channel.isActive() && LinkMessage.isUnread(channel)) {
        cutShort = true;
        PortGuard.reset(channel);
      } else if (channel.isActive()) {
        channel.writeAndFlush(new LinkMessage(kind, call, 0, body).encode(), channel.voidPromise());
      }
    }

    private void cut() {
      cutShort = true;
      channel.close();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      if (keepalive != null) {
        keepalive.cancel(false);
      }
      if (key != null) {
        callers.remove(key, this);
      }
      if (lastPromise != null && !cutShort && !closing) {
        onlooker.sawEnd(requireNonNull(peer).name(), incarnation, lastPromise);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      LOG.debug("Dropping the connection from {}: {}", channel.remoteAddress(), cause.toString());
      cut();
    }
  }
}
