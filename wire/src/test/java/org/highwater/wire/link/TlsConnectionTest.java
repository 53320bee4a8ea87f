package org.highwater.wire.link;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.highwater.wire.tls.Identity;
import org.junit.jupiter.api.Test;

class TlsConnectionTest {
  @Test
  void aDialWithNoFileDescriptorLeftEndsLikeAnyOtherThatFails() throws Exception {
    Process process =
        new ProcessBuilder(
                "sh",
                "-c",
                "ulimit -n 512 && exec \"$@\"",
                "sh",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Exhausted.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
  }

  @Test
  void aMessageThatItsListenerCannotHandleClosesOnlyItsConnection() throws Exception {
    List<Throwable> escaped = new ArrayList<>();
    TlsConnection connection =
        new TlsConnection(
            new Connection.Listener() {
              @Override
              public void opened(Connection connection, Identity peer) {}

              @Override
              public void received(Connection connection, byte[] message) {
                throw new IndexOutOfBoundsException("an odd name");
              }

              @Override
              public void closed(Connection connection) {}
            },
            task -> Optional.ofNullable(catchThrowable(task::run)).ifPresent(escaped::add));
    EmbeddedChannel channel = new EmbeddedChannel(connection);
    var socket = TlsConnection.class.getDeclaredField("channel");
    socket.setAccessible(true);
    socket.set(connection, channel);

    channel.writeInbound((Object) new byte[1]);
    channel.runPendingTasks();

    assertThat(escaped).isEmpty();
    assertThat(channel.isOpen()).isFalse();
  }

  /** Runs in a process of its own, whose descriptors it uses up. */
  static final class Exhausted implements Connection.Listener {
    private final Semaphore closes = new Semaphore(0);

    public static void main(String[] args) {
      try {
        EventLoopGroup threads = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        SslContext tls = SslContextBuilder.forClient().build();
        // Loads the classes while files can still be opened.
        new Exhausted().dialInVain(tls, threads);
        List<SocketChannel> held = useUpDescriptors();
        new Exhausted().dialInVain(tls, threads);
        System.exit(held.isEmpty() ? 1 : 0);
      } catch (Throwable e) {
        e.printStackTrace();
        System.exit(1);
      }
    }

    private static List<SocketChannel> useUpDescriptors() {
      List<SocketChannel> held = new ArrayList<>();
      try {
        while (true) {
          held.add(SocketChannel.open());
        }
      } catch (IOException e) {
        return held;
      }
    }

    private void dialInVain(SslContext tls, EventLoopGroup threads) throws InterruptedException {
      Connection connection =
          new TlsConnection(this, threads).dial("127.0.0.1:1", tls, threads, pipeline -> {});
      boolean told = closes.tryAcquire(20, TimeUnit.SECONDS);
      connection.send(new byte[1]);
      connection.close();
      if (!told) {
        throw new IllegalStateException("the listener never heard that the connection closed");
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
}
