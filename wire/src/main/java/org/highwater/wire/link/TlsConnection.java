package org.highwater.wire.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.security.cert.X509Certificate;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import javax.net.ssl.SSLException;
import org.highwater.core.time.Clock;
import org.highwater.wire.codec.BadFrameException;
import org.highwater.wire.codec.Messages;
import org.highwater.wire.config.Addresses;
import org.highwater.wire.process.FatalErrors;
import org.highwater.wire.process.RepeatedFailures;
import org.highwater.wire.tls.Identity;
import org.highwater.wire.tls.WireVersion;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link Connection} over a socket with mutual TLS 1.3, whose messages are prefixed by their
 * length. Switches, the coordinators' report path and the replicated log all connect through this
 * class and {@link TlsPort}. The listener hears of a connection only after the other end has shown
 * a certificate of the cluster's authority, and has agreed on the {@link WireVersion}.
 */
public final class TlsConnection extends SimpleChannelInboundHandler<byte[]> implements Connection {
  private static final Logger LOG = LoggerFactory.getLogger(TlsConnection.class);

  /** Long enough for thousands of switches that all arrive at once. Chosen by hand. */
  static final int HANDSHAKE_TIMEOUT_MS = 30_000;

  /** The end that dials keeps a window of its own, so this only catches a fault in that. */
  private static final long MAX_UNSENT_BYTES_OF_DIALLER = 8L * Messages.MAX_BYTES;

  /** How to dial. */
  public record DialOptions(int connectTimeoutMs, int handshakeTimeoutMs, int maxMessageBytes) {
    /** The 2 s allow for one lost SYN, which Linux sends again after 1 s. */
    public static final DialOptions DEFAULT =
        new DialOptions(2_000, HANDSHAKE_TIMEOUT_MS, Messages.MAX_BYTES);
  }

  private final Listener listener;
  private final Executor owner;
  private final ConcurrentLinkedQueue<ByteBuf> outbox = new ConcurrentLinkedQueue<>();
  private final AtomicLong outboxBytes = new AtomicLong();
  private final AtomicBoolean flushScheduled = new AtomicBoolean();
  private final CompletableFuture<Void> established = new CompletableFuture<>();

  @SuppressWarnings("NullAway.Init")
  private volatile Channel channel;

  @SuppressWarnings("NullAway.Init")
  private volatile ChannelFuture lastWrite;

  private volatile Transmission transmission = Transmission.NONE;
  private volatile boolean closed;

  /** When the message that is being delivered was read. It belongs to the owning thread. */
  private long readNanos;

  private volatile boolean nativeTls;
  private volatile int wireVersion;
  private volatile LongConsumer waitingBytes = bytes -> {};

  /**
   * @param owner runs the listener
   */
  public TlsConnection(Listener listener, Executor owner) {
    this.listener = listener;
    this.owner = owner;
  }

  /** Dials {@code host:port}. {@code onSocket} may add handlers that see the encrypted bytes. */
  public TlsConnection dial(
      String address, SslContext tls, EventLoopGroup threads, Consumer<ChannelPipeline> onSocket) {
    return dial(Addresses.hostAndPort(address), DialOptions.DEFAULT, tls, threads, onSocket);
  }

  /** The same, with other options. An unresolved address is looked up by {@link HostNames}. */
  public TlsConnection dial(
      InetSocketAddress address,
      DialOptions options,
      SslContext tls,
      EventLoopGroup threads,
      Consumer<ChannelPipeline> onSocket) {
    ChannelFuture connecting =
        new Bootstrap()
            .group(threads)
            .resolver(HostNames.SYSTEM)
            .channel(KernelSockets.typeFor(threads))
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, options.connectTimeoutMs())
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel socket) {
                    channel = socket;
                    onSocket.accept(socket.pipeline());
                    install(socket, tls, options.handshakeTimeoutMs(), options.maxMessageBytes());
                  }
                })
            .connect(address);
    connecting.addListener(
        done -> {
          if (!done.isSuccess()) {
            established.completeExceptionally(done.cause());
          }
        });
    channel = connecting.channel();
    if (closed) {
      reset();
    }
    if (channel.isOpen()) {
      channel.closeFuture().addListener(done -> owner.execute(() -> listener.closed(this)));
    } else {
      // With no descriptor left, Netty hands out a channel that has no thread and never closes.
      closed = true;
      owner.execute(() -> listener.closed(this));
    }
    return this;
  }

  /** Tells whether the dial got through its handshake, or why not. A hang-up is neither. */
  public TlsConnection whenDialled(Runnable reached, Consumer<Throwable> failed) {
    established.whenComplete(
        (ignored, cause) -> {
          if (cause == null) {
            reached.run();
          } else if (!(cause instanceof ClosedChannelException)) {
            failed.accept(cause);
          }
        });
    return this;
  }

  /** Takes over a socket that a server accepted. */
  void accept(Channel socket, SslContext tls, int maxMessageBytes, LongConsumer onWaitingBytes) {
    channel = socket;
    waitingBytes = onWaitingBytes;
    install(socket, tls, HANDSHAKE_TIMEOUT_MS, maxMessageBytes);
    socket.closeFuture().addListener(done -> owner.execute(() -> listener.closed(this)));
  }

  private void install(
      Channel socket, SslContext tls, int handshakeTimeoutMs, int maxMessageBytes) {
    socket.config().setOption(ChannelOption.TCP_NODELAY, true);
    // A reset, so that bytes stuck in an abandoned socket never leave later on top of the budget.
    socket.config().setOption(ChannelOption.SO_LINGER, 0);
    nativeTls = !(tls instanceof JdkSslContext);
    SslHandler handler = tls.newHandler(socket.alloc());
    handler.setHandshakeTimeoutMillis(handshakeTimeoutMs);
    handler.setCloseNotifyFlushTimeoutMillis(1);
    socket.pipeline().addLast(handler, new MessageAssembler(maxMessageBytes), this);
  }

  @Override
  public void send(byte[] message) {
    if (hasRoom()) {
      enqueue(framed(message.length).writeBytes(message));
      flushSoon();
    }
  }

  @Override
  public void send(byte[] head, ByteBuffer body) {
    if (hasRoom()) {
      enqueue(framed(head.length + body.remaining()).writeBytes(head).writeBytes(body));
      flushSoon();
    }
  }

  private void flushSoon() {
    if (flushScheduled.compareAndSet(false, true)) {
      channel.eventLoop().execute(this::flush);
    }
  }

  /** In the kind of memory that TLS encrypts from, so that it need not copy the message again. */
  private ByteBuf framed(int messageBytes) {
    int bytes = MessageAssembler.LENGTH_BYTES + messageBytes;
    ByteBufAllocator memory = channel.alloc();
    try {
      return (nativeTls ? memory.directBuffer(bytes) : memory.heapBuffer(bytes))
          .writeInt(messageBytes);
    } catch (OutOfMemoryError e) {
      FatalErrors.check(e);
      throw e;
    }
  }

  private void enqueue(ByteBuf message) {
    outboxBytes.addAndGet(message.readableBytes());
    outbox.add(message);
  }

  @Override
  public void sendAtOnce(byte[] message) {
    if (closed || !channel.eventLoop().inEventLoop()) {
      send(message);
    } else if (hasRoom()) {
      enqueue(framed(message.length).writeBytes(message));
      flush();
    }
  }

  /** Closes the connection rather than keep everything for an end that talks but never reads. */
  private boolean hasRoom() {
    if (closed || !channel.isOpen()) {
      return false;
    }
    long unsent = outboxBytes.get() + unsentInSocket();
    if (unsent > (channel.parent() == null ? MAX_UNSENT_BYTES_OF_DIALLER : Messages.MAX_BYTES)) {
      LOG.warn("Closing the connection with {}: it does not read", channel.remoteAddress());
      close();
      return false;
    }
    return true;
  }

  /** Netty gives the largest long for a socket that has just closed. */
  private long unsentInSocket() {
    long bytes = channel.bytesBeforeWritable();
    return bytes == Long.MAX_VALUE ? 0 : bytes;
  }

  @Override
  public boolean isBackedUp() {
    ChannelFuture write = lastWrite;
    return write != null && !write.isDone();
  }

  @Override
  public Transmission transmission() {
    Transmission now = KernelSockets.transmissionOf(channel);
    if (now != null) {
      transmission = now;
    }
    return transmission;
  }

  @Override
  public OptionalInt leastRoundTripMs() {
    return KernelSockets.leastRoundTripMs(channel);
  }

  @Override
  public void expectBurst(long bytesPerSecond) {
    channel.eventLoop().execute(() -> KernelSockets.restartBbr(channel, bytesPerSecond));
  }

  /** The other end may have hung up, and a closed socket can no longer be asked. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (transmission.waitingBytes() + transmission.unacknowledgedBytes() > 0) {
      transmission();
    }
    context.fireChannelReadComplete();
  }

  /**
   * Counts bytes that the listener has received and is still working on; a negative number gives
   * them back. A {@link TlsPort} stops reading the socket while they are over its limit.
   */
  public void addWaitingBytes(long bytes) {
    channel.eventLoop().execute(() -> waitingBytes.accept(bytes));
  }

  /**
   * Whether this side closed the connection, or it failed. It is false after a FIN from the other
   * end.
   */
  public boolean wasAborted() {
    return closed;
  }

  /** Closes with a reset. On the socket's own thread, that is done on return. */
  public void reset() {
    closed = true;
    Channel socket = channel;
    if (socket == null || !socket.isOpen()) {
      return;
    }
    if (socket.eventLoop().inEventLoop()) {
      PortGuard.resetNow(socket);
    } else {
      PortGuard.reset(socket);
    }
  }

  /** Messages that were sent close together share TLS records and system calls. */
  private void flush() {
    flushScheduled.set(false);
    for (ByteBuf message; (message = outbox.poll()) != null; ) {
      outboxBytes.addAndGet(-message.readableBytes());
      lastWrite = channel.write(message);
    }
    channel.flush();
  }

  @Override
  public int wireVersion() {
    return wireVersion;
  }

  @Override
  public void refuse(String reason) {
    send(new byte[] {Messages.REFUSAL}, UTF_8.encode(reason));
    close();
  }

  @Override
  public void close() {
    closed = true;
    if (!channel.isOpen()) {
      return;
    }
    transmission();
    if (isBackedUp() && channel.eventLoop().inEventLoop() && channel.pipeline().first() != null) {
      // From below TLS, which would first write all that it is holding back.
      channel.pipeline().firstContext().close();
    } else {
      channel.close();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws SSLException {
    if (event instanceof SslHandshakeCompletionEvent handshake) {
      if (!handshake.isSuccess()) {
        established.completeExceptionally(handshake.cause());
        return;
      }
      SslHandler tls = context.pipeline().get(SslHandler.class);
      Identity peer = Identity.of(tls.engine().getSession());
      wireVersion = WireVersion.require(tls, peer);
      closeAtExpiry((X509Certificate) tls.engine().getSession().getPeerCertificates()[0]);
      established.complete(null);
      deliver(() -> listener.opened(this, peer));
    }
  }

  /** A peer that has renewed its certificate meanwhile connects again with the new one. */
  private void closeAtExpiry(X509Certificate peer) {
    long leftMs = peer.getNotAfter().toInstant().toEpochMilli() - Clock.SYSTEM.unixMs();
    var closing = channel.eventLoop().schedule(this::close, leftMs, TimeUnit.MILLISECONDS);
    channel.closeFuture().addListener(done -> closing.cancel(false));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, byte[] message) {
    long nowNanos = System.nanoTime();
    deliver(
        () -> {
          readNanos = nowNanos;
          receive(message);
        });
  }

  /** Whatever one node sends, it costs only the connection with that node. */
  private void receive(byte[] message) {
    try {
      listener.received(this, message);
    } catch (BadFrameException e) {
      throw e;
    } catch (RuntimeException e) {
      FatalErrors.check(e);
      RepeatedFailures.OF_THIS_PROCESS.note("Handling another node's message", e);
      close();
    }
  }

  @Override
  public int waitedMs() {
    return (int) TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - readNanos);
  }

  private void deliver(Runnable call) {
    owner.execute(
        () -> {
          try {
            if (!closed) {
              call.run();
            }
          } catch (BadFrameException e) {
            LOG.warn("Closing the connection with {}: {}", channel.remoteAddress(), e.getMessage());
            close();
          }
        });
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    FatalErrors.check(cause);
    established.completeExceptionally(cause);
    // A reset in the middle of a record reaches us as a decoding error, and is no news.
    if (!closed && !(cause instanceof IOException) && channel.isActive()) {
      LOG.warn("Closing the connection with {}: {}", channel.remoteAddress(), firstLine(cause));
    }
    close();
  }

  private static String firstLine(Throwable cause) {
    String text = String.valueOf(cause.getMessage()).lines().findFirst().orElse("");
    return text.substring(0, Math.min(200, text.length()));
  }
}
