package org.highwater.wire.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.highwater.wire.tls.Identity;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** O-103: dials by host name, while the name server is slow or gone. */
@Timeout(60)
class HostNamesTest implements Connection.Listener {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final int TLS_HANDSHAKE = 22;

  private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, KernelSockets.handlers());
  private final Semaphore closes = new Semaphore(0);
  private ServerSocketChannel server;

  @BeforeEach
  void listen() throws IOException {
    server = ServerSocketChannel.open().bind(new InetSocketAddress(LOOPBACK, 0));
  }

  @AfterEach
  void stop() throws IOException {
    server.close();
    loop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }

  @Test
  void theSocketsThreadIsFreeAndIdleWhileANameIsLookedUp() throws Exception {
    CompletableFuture<InetAddress> answer = FakeNameServer.answerFor("slow.test");
    dial("slow.test");
    long beforeNanos = busyNanos();
    Thread.sleep(1_000);
    assertThat(busyNanos() - beforeNanos).isLessThan(500_000_000);

    answer.complete(LOOPBACK);
    expectHandshake();
  }

  @Test
  void aKnownHostIsStillReachedWhileLookupsHangOrFail() throws Exception {
    FakeNameServer.answerFor("known.test").complete(LOOPBACK);
    dial("known.test");
    expectHandshake();

    CompletableFuture<InetAddress> answer = FakeNameServer.answerFor("known.test");
    dial("known.test");
    expectHandshake();

    answer.completeExceptionally(new UnknownHostException());
    dial("known.test");
    expectHandshake();
  }

  @Test
  void aDialOfAnUnknownHostSaysSoAndEnds() throws Exception {
    FakeNameServer.answerFor("unknown.test").completeExceptionally(new UnknownHostException());
    CompletableFuture<Throwable> failure = new CompletableFuture<>();
    dial("unknown.test").whenDialled(() -> {}, failure::complete);

    assertThat(failure.get()).hasMessage("unknown host unknown.test");
    closes.acquire();
  }

  private TlsConnection dial(String host) throws IOException {
    String address = host + ":" + server.socket().getLocalPort();
    return new TlsConnection(this, loop)
        .dial(address, SslContextBuilder.forClient().build(), loop, pipeline -> {});
  }

  private long busyNanos() throws Exception {
    return loop.submit(ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime).get();
  }

  private void expectHandshake() throws IOException {
    try (SocketChannel accepted = server.accept()) {
      assertThat(accepted.socket().getInputStream().read()).isEqualTo(TLS_HANDSHAKE);
    }
  }

  @Override
  public void opened(Connection connection, Identity peer) {}

  @Override
  public void received(Connection connection, byte[] message) {}

  @Override
  public void closed(Connection connection) {
    closes.release();
  }
}
