package org.highwater.wire.link;

import static java.util.Objects.requireNonNull;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.cert.X509Certificate;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.highwater.core.plan.Budgets;
import org.highwater.core.time.Clock;
import org.highwater.wire.codec.Messages;
import org.highwater.wire.tls.Identity;
import org.highwater.wire.tls.WireVersion;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A port that accepts {@link TlsConnection}s, and bounds what they can cost. Unfinished handshakes
 * are limited by a {@link PortGuard}. After the handshake, the port stops reading a socket, so that
 * TCP holds its sender back, while its certificate is over its rate or the listener is behind.
 */
public final class TlsPort {
  private static final Logger LOG = LoggerFactory.getLogger(TlsPort.class);

  /** Room for 4,000 switches that dial at once. It is also Linux's default limit. */
  private static final int ACCEPT_BACKLOG = 4_096;

  /**
   * What a message and a handshake count for against a rate, beside their bytes. Both are rough
   * guesses.
   */
  private static final int MESSAGE_COST_BYTES = 64;

  private static final int HANDSHAKE_COST_BYTES = 16_384;

  /**
   * After a stall on this side, honest traffic of up to this long arrives all at once. Chosen by
   * hand.
   */
  private static final int BURST_SECONDS = 10;

  /**
   * Who may connect, and how much they may send.
   *
   * @param bytesPerSecond for each certificate, over all its connections
   * @param maxWaitingBytes of one connection's messages that the listener has yet to take
   */
  public record Limits(
      Identity.Role role,
      int maxHandshakes,
      int maxMessageBytes,
      long bytesPerSecond,
      int maxWaitingBytes) {
    /** Room for 4,000 switches that arrive at once, each sending twice its uplink's budget. */
    public static final Limits SWITCHES =
        new Limits(
            Identity.Role.SWITCH,
            4_096,
            Messages.MAX_UPSTREAM_BYTES,
            2L * Budgets.UPLINK_BYTES_PER_SECOND,
            256 << 10);

    public static final Limits COORDINATORS = coordinators(Messages.MAX_BYTES);

    /** For a port that only coordinators use. The limits were chosen by hand, not measured. */
    public static Limits coordinators(int maxMessageBytes) {
      return new Limits(
          Identity.Role.COORDINATOR, 256, maxMessageBytes, RateLimiter.MAX_PER_SECOND, 64 << 20);
    }
  }

  private final Limits limits;
  private final Connection.Listener listener;
  private final Executor owner;
  private final Consumer<String> dropped;

  /** It has at most one small entry for each certificate that the authority has issued. */
  private final Map<Identity, Sender> senders = new ConcurrentHashMap<>();

  private final PeerCertificates certificates = new PeerCertificates();

  /**
   * @param owner runs the listener, and each connection's tasks in order
   * @param dropped is told the reason for each connection that the port closes, on any thread
   */
  public TlsPort(
      Limits limits, Connection.Listener listener, Executor owner, Consumer<String> dropped) {
    this.limits = limits;
    this.listener = listener;
    this.owner = owner;
    this.dropped = dropped;
  }

  public PeerCertificates certificates() {
    return certificates;
  }

  /** Listens until the threads are shut down. */
  public void listen(InetSocketAddress address, EventLoopGroup threads, Supplier<SslContext> tls)
      throws IOException {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(threads)
            .channel(KernelSockets.listeningTypeFor(threads))
            .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
            .option(ChannelOption.SO_REUSEADDR, true)
            .handler(
                new PortGuard(limits.maxHandshakes(), TlsConnection.HANDSHAKE_TIMEOUT_MS, dropped))
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel socket) {
                    TlsConnection connection = new TlsConnection(listener, owner);
                    Reading reading = new Reading(socket, connection);
                    connection.accept(
                        socket, tls.get(), limits.maxMessageBytes(), reading::addWaiting);
                    String last = socket.pipeline().context(connection).name();
                    socket.pipeline().addBefore(last, null, reading);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException("cannot listen on " + address + ": " + bound.cause().getMessage());
    }
  }

  /** One certificate's use of the port, over all its connections. */
  private final class Sender {
    private final RateLimiter rate =
        new RateLimiter(limits.bytesPerSecond(), BURST_SECONDS * limits.bytesPerSecond());
    private boolean warned;

    void charge(long bytes) {
      rate.charge(bytes, Clock.SYSTEM.monotonicMs());
    }

    /** Returns the milliseconds until the sender is within its rate again, or 0 if it is. */
    long waitMs() {
      return rate.waitMs(Clock.SYSTEM.monotonicMs());
    }

    /** A node that is refused dials again and again, so only the first refusal is logged. */
    synchronized void warnOnce(Channel socket, @Nullable String refusal) {
      if (!warned) {
        warned = true;
        LOG.warn("Refusing {}: {}", socket.remoteAddress(), refusal);
      }
    }
  }

  /** Decides whether one socket is read. It runs on that socket's thread. */
  private final class Reading extends ChannelInboundHandlerAdapter {
    private final Channel socket;
    private final Connection connection;
    private @Nullable Sender sender;
    private boolean overRate;
    private long waitingBytes;
    private long unmarkedBytes;

    Reading(Channel socket, Connection connection) {
      this.connection = connection;
      this.socket = socket;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event)
        throws SSLPeerUnverifiedException {
      if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
        String reason = admit(context.pipeline().get(SslHandler.class));
        if (reason != null) {
          dropped.accept(reason);
          PortGuard.reset(socket);
          return;
        }
        PortGuard.authenticated(socket);
      }
      context.fireUserEventTriggered(event);
    }

    /** Returns why the other end is refused, or null. */
    private @Nullable String admit(SslHandler tls) throws SSLPeerUnverifiedException {
      Identity peer = Identity.of(tls.engine().getSession());
      Sender known = senders.computeIfAbsent(peer, first -> new Sender());
      if (peer.role() != limits.role()) {
        known.warnOnce(socket, peer.name() + " has come to the wrong port");
        return "wrong_role";
      }
      try {
        WireVersion.require(tls, peer);
      } catch (WireVersion.MismatchException e) {
        known.warnOnce(socket, e.getMessage());
        return "wire_version";
      }
      if (known.waitMs() > 0) {
        return "over_rate";
      }
      known.charge(HANDSHAKE_COST_BYTES);
      sender = known;
      X509Certificate certificate =
          (X509Certificate) tls.engine().getSession().getPeerCertificates()[0];
      certificates.add(connection, certificate);
      socket.closeFuture().addListener(closed -> certificates.remove(connection));
      return null;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (sender == null) {
        return;
      }
      int cost = ((byte[]) message).length + MESSAGE_COST_BYTES;
      context.fireChannelRead(message);
      noteWaiting(cost);
      sender.charge(cost);
      if (!overRate && sender.waitMs() > 0) {
        waitForRate();
      }
    }

    /** Now and then a marker follows the messages, and tells when the listener has taken them. */
    private void noteWaiting(int bytes) {
      unmarkedBytes += bytes;
      if (unmarkedBytes >= limits.maxWaitingBytes() / 8) {
        long marked = unmarkedBytes;
        unmarkedBytes = 0;
        addWaiting(marked);
        owner.execute(() -> socket.eventLoop().execute(() -> addWaiting(-marked)));
      }
    }

    private void addWaiting(long bytes) {
      waitingBytes += bytes;
      pauseOrResume();
    }

    private void waitForRate() {
      long waitMs = requireNonNull(sender).waitMs();
      overRate = waitMs > 0 && socket.isOpen();
      if (overRate) {
        socket.eventLoop().schedule(this::waitForRate, waitMs, TimeUnit.MILLISECONDS);
      }
      pauseOrResume();
    }

    private void pauseOrResume() {
      socket.config().setAutoRead(!overRate && waitingBytes < limits.maxWaitingBytes());
    }
  }
}
