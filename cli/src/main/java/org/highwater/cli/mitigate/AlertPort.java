package org.highwater.cli.mitigate;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.ToIntFunction;
import org.highwater.wire.link.PortGuard;

/**
 * The HTTP port at which coordinators deliver alerts, one request to a connection. A connection
 * that has not shown the secret gets no thread, has no body kept, and gives way to newer ones, so a
 * stranger keeps nobody out.
 */
final class AlertPort implements AutoCloseable {
  /** This and the next three limits were chosen by judgement. */
  private static final int MAX_BODY_BYTES = 4 << 20;

  private static final int MAX_STRANGERS = 512;
  private static final int STRANGER_DEADLINE_MS = 10_000;
  private static final int IDLE_SECONDS = 60;

  private static final String PATH = "/api/v2/alerts";

  private final EventLoopGroup loop =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("alert-port", true), NioIoHandler.newFactory());

  /** One, so that requests are obeyed in the order in which they came. */
  private final ExecutorService worker =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("alert-worker", true));

  private final byte[] authorization;
  private final ToIntFunction<byte[]> receiver;
  private final Channel listening;

  /**
   * Binds the port, and accepts nothing until {@link #start}.
   *
   * @param receiver takes a request's body, and returns the HTTP status
   */
  AlertPort(InetSocketAddress address, String token, ToIntFunction<byte[]> receiver)
      throws IOException {
    authorization = ("Bearer " + token).getBytes(UTF_8);
    this.receiver = receiver;
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loop)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.AUTO_READ, false)
            .handler(new PortGuard(MAX_STRANGERS, STRANGER_DEADLINE_MS, reason -> {}))
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel socket) {
                    socket
                        .pipeline()
                        .addLast(
                            new ReadTimeoutHandler(IDLE_SECONDS),
                            new HttpServerCodec(),
                            new SecretCheck(),
                            new HttpObjectAggregator(MAX_BODY_BYTES),
                            new Delivery());
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    listening = bound.channel();
    if (!bound.isSuccess()) {
      close();
      throw new IOException(
          "cannot listen on " + address + ": " + bound.cause().getMessage(), bound.cause());
    }
  }

  void start() {
    listening.config().setAutoRead(true);
  }

  int port() {
    return ((InetSocketAddress) listening.localAddress()).getPort();
  }

  @Override
  public void close() {
    loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    worker.shutdownNow();
  }

  private static void reply(Channel socket, int status) {
    FullHttpResponse response =
        new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status));
    response.headers().set("Content-Length", 0).set("Connection", "close");
    socket.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
  }

  /** Passes on a request only if its head has the secret. */
  private final class SecretCheck extends ChannelInboundHandlerAdapter {
    private boolean known;

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (message instanceof HttpRequest request) {
        String given = String.valueOf(request.headers().get("Authorization"));
        known = MessageDigest.isEqual(given.getBytes(UTF_8), authorization);
      }
      if (known) {
        PortGuard.authenticated(context.channel());
        context.fireChannelRead(message);
        return;
      }
      // Only after its body, since a close with bytes unread could cost the client the reply.
      if (message instanceof LastHttpContent) {
        reply(context.channel(), 401);
      }
      ReferenceCountUtil.release(message);
    }
  }

  private final class Delivery extends SimpleChannelInboundHandler<FullHttpRequest> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
      if (!request.uri().startsWith(PATH)) {
        reply(context.channel(), 404);
        return;
      }
      byte[] body = ByteBufUtil.getBytes(request.content());
      worker.execute(() -> deliver(context.channel(), body));
    }

    /** A coordinator that has hung up sends the alerts again, as they are by then. */
    private void deliver(Channel socket, byte[] body) {
      int status = 500;
      try {
        status = socket.isOpen() ? receiver.applyAsInt(body) : status;
      } finally {
        reply(socket, status);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      PortGuard.reset(context.channel());
    }
  }
}
