package org.highwater.coordinator.api;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.util.ReferenceCountUtil;
import io.vertx.core.Future;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.impl.ConnectionBase;
import io.vertx.core.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.highwater.state.message.Token;
import org.highwater.wire.link.FairShare;
import org.highwater.wire.link.PortGuard;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the API's connections, and the bytes that are held for them: requests' bodies, pipelined
 * requests, and replies that their clients have yet to read. Connections that have shown no token
 * have a limit of their own. When a limit is reached, the token or the address that holds the most
 * loses its oldest connection, so a flood does not keep anyone else out.
 */
final class Connections {
  /**
   * An honest client shows its token before a flood of 16,000 a second has displaced it, in 0.13 s.
   */
  private static final int MAX_WITHOUT_TOKEN = 2_048;

  /**
   * How long a connection without a token may go without sending a request. It is twice the shipped
   * scrape interval.
   */
  private static final int ANONYMOUS_DEADLINE_MS = 30_000;

  /**
   * At least two of the largest bodies, and otherwise small beside the half of the heap that
   * reports take.
   */
  private static final long MAX_HELD_BYTES =
      Math.max(32 << 20, Runtime.getRuntime().maxMemory() / 16);

  /** The wait of a lingering close. nginx waits as long by default. */
  private static final int LINGER_MS = 5_000;

  /**
   * Requests that a client may send ahead of their replies. Browsers and curl send none, so it is
   * generous.
   */
  private static final int MAX_PIPELINED = 16;

  /**
   * Vert.x's limit on a request's headers. A request that waits is charged as if it had them all.
   */
  private static final int MAX_HEADER_BYTES = HttpServerOptions.DEFAULT_MAX_HEADER_SIZE;

  /** Everyone without a token counts as one holder of bytes. */
  private static final String ANONYMOUS = "";

  private final FairShare withToken;
  private final FairShare heldBytes = new FairShare(MAX_HELD_BYTES);
  private final Consumer<String> dropped;

  /**
   * @param dropped is told the reason for each connection that is closed
   */
  Connections(int mostWithToken, Consumer<String> dropped) {
    withToken = new FairShare(mostWithToken);
    this.dropped = dropped;
  }

  Transport guardedTransport(Future<?> ready) {
    return new GuardedTransport(
        () -> new PortGuard(MAX_WITHOUT_TOKEN, ANONYMOUS_DEADLINE_MS, dropped), ready);
  }

  void opened(HttpConnection connection) {
    ChannelHandlerContext vertx = ((ConnectionBase) connection).channelHandlerContext();
    String decoder = vertx.pipeline().context(HttpRequestDecoder.class).name();
    vertx.pipeline().replace(decoder, decoder, new BoundedRequestDecoder());
    Client client = new Client(vertx.channel());
    vertx
        .pipeline()
        .addBefore(vertx.name(), null, new BodyGatherer(() -> client.close("over_rate")));
    vertx.pipeline().addBefore(vertx.name(), null, client);
  }

  /** Notes that a request's turn has come, and says whether to serve it. */
  static boolean begin(HttpServerRequest request) {
    Client client = of(request);
    return client != null && client.begin();
  }

  /** Null if the request's connection has closed. */
  static Client of(HttpServerRequest request) {
    return ((ConnectionBase) request.connection()).channel().pipeline().get(Client.class);
  }

  /** One connection. Its event loop owns it. */
  final class Client extends ChannelInboundHandlerAdapter {
    private final Channel socket;
    private String holder = ANONYMOUS;
    private FairShare.@Nullable Claim place;
    private int pipelined;

    /** For the bytes of requests that wait behind another, which Vert.x keeps meanwhile. */
    private final List<FairShare.Claim> waitingBytes = new ArrayList<>();

    private boolean closing;
    private Runnable abandon = () -> {};
    private Runnable unwatched = () -> {};

    private Client(Channel socket) {
      this.socket = socket;
    }

    private boolean begin() {
      if (--pipelined == 0) {
        releaseWaitingBytes();
      }
      PortGuard.renew(socket);
      if (!closing && !socket.isWritable()) {
        close("not_reading");
      }
      return !closing;
    }

    /** From its first valid token on, the connection counts against that token. */
    void authenticated(Token token) {
      holder = token.getId();
      if (place == null && socket.isOpen()) {
        PortGuard.authenticated(socket);
        place = withToken.claim(holder, 1, () -> evict("no_room"));
      }
    }

    boolean isOpen() {
      return socket.isOpen();
    }

    FairShare.Claim hold(long bytes) {
      return heldBytes.claim(holder, bytes, () -> evict("too_many_bytes"));
    }

    /** Sets what frees the present request's resources if the connection closes under it. */
    void onClose(Runnable abandonRequest) {
      abandon = abandonRequest;
      if (!socket.isOpen()) {
        abandon.run();
      }
    }

    void close(String reason) {
      stopParsing();
      socket.config().setAutoRead(false);
      evict(reason);
    }

    /**
     * Drops whatever else the client sends, for a while, and then closes. Many clients write a
     * whole body before they read, and an early reset would cost them the reply.
     */
    void linger() {
      stopParsing();
      socket.config().setAutoRead(true);
      var end =
          socket
              .eventLoop()
              .schedule(() -> PortGuard.reset(socket), LINGER_MS, TimeUnit.MILLISECONDS);
      socket.closeFuture().addListener(closed -> end.cancel(false));
    }

    private void stopParsing() {
      closing = true;
      HttpRequestDecoder decoder = socket.pipeline().get(HttpRequestDecoder.class);
      if (decoder != null) {
        socket.pipeline().remove(decoder);
      }
    }

    private void evict(String reason) {
      dropped.accept(reason);
      PortGuard.reset(socket);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (message instanceof HttpRequest && !closing && ++pipelined > MAX_PIPELINED) {
        close("not_reading");
      }
      if (closing) {
        ReferenceCountUtil.release(message);
        return;
      }
      long bytes = 0;
      if (message instanceof HttpRequest request) {
        bytes = (long) request.uri().length() + MAX_HEADER_BYTES;
        bytes += (long) request.headers().size() * Exchange.CHUNK_COST_BYTES;
      } else if (message instanceof HttpContent piece && piece.content().isReadable()) {
        bytes = (long) piece.content().readableBytes() + Exchange.CHUNK_COST_BYTES;
      }
      context.fireChannelRead(message);
      if (pipelined > 0 && bytes > 0 && socket.isOpen()) {
        waitingBytes.add(hold(bytes));
      }
    }

    /**
     * Vert.x stops reading when enough waits behind the present request, and a close then goes
     * unseen. Sets what runs whenever that is so.
     */
    void onUnwatched(Runnable step) {
      unwatched = step;
      checkWatched();
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      context.fireChannelReadComplete();
      checkWatched();
    }

    private void checkWatched() {
      if (pipelined > 0 && !closing && !socket.config().isAutoRead()) {
        unwatched.run();
      }
    }

    private void releaseWaitingBytes() {
      waitingBytes.forEach(FairShare.Claim::release);
      waitingBytes.clear();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      if (place != null) {
        place.release();
      }
      releaseWaitingBytes();
      abandon.run();
      context.fireChannelInactive();
    }
  }
}
