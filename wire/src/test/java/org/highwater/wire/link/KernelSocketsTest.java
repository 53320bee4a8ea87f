package org.highwater.wire.link;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class KernelSocketsTest {
  private static final int BYTES = 60_000;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  @Timeout(60)
  @EnabledOnOs(OS.LINUX)
  void aSocketSaysWhatWaitsInItUntilTheOtherEndHasReadIt(boolean isNative) throws Exception {
    EventLoopGroup threads =
        new MultiThreadIoEventLoopGroup(
            1, isNative ? KernelSockets.handlers() : NioIoHandler.newFactory());
    try (ServerSocket server = new ServerSocket()) {
      server.setReceiveBufferSize(4_096);
      server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      Channel socket =
          new Bootstrap()
              .group(threads)
              .channel(KernelSockets.typeFor(threads))
              .option(ChannelOption.SO_SNDBUF, 3 * BYTES)
              .handler(new ChannelInboundHandlerAdapter())
              .connect(server.getLocalSocketAddress())
              .sync()
              .channel();
      socket.writeAndFlush(Unpooled.wrappedBuffer(new byte[BYTES])).sync();

      assertThat(outstandingIn(socket)).isBetween(BYTES / 2, BYTES);
      try (Socket reader = server.accept()) {
        assertThat(reader.getInputStream().readNBytes(BYTES)).hasSize(BYTES);
        while (outstandingIn(socket) > 0) {
          Thread.sleep(1);
        }
      }
      socket.close().sync();
      assertThat(KernelSockets.transmissionOf(socket)).isNull();
    } finally {
      threads.shutdownGracefully();
    }
  }

  @Test
  @Timeout(60)
  @EnabledOnOs(OS.LINUX)
  void bbrStartsAfreshAtTheRateGivenAndAnotherAlgorithmIsLeftAlone() throws Exception {
    RawUnixChannelOption algorithm = new RawUnixChannelOption("test algorithm", 6, 13, 16);
    RawUnixChannelOption bbrInfo = new RawUnixChannelOption("test BBR's state", 6, 26, 20);
    IntegerUnixChannelOption maxRate = new IntegerUnixChannelOption("test rate", 1, 47);
    EventLoopGroup threads = new MultiThreadIoEventLoopGroup(1, KernelSockets.handlers());
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Channel socket =
          new Bootstrap()
              .group(threads)
              .channel(KernelSockets.typeFor(threads))
              .handler(new ChannelInboundHandlerAdapter())
              .connect(server.getLocalSocketAddress())
              .sync()
              .channel();
      ByteBuffer chosen = socket.config().getOption(algorithm);
      assumeTrue(US_ASCII.decode(chosen.duplicate()).toString().trim().equals("bbr"));
      try (Socket reader = server.accept()) {
        socket.writeAndFlush(Unpooled.wrappedBuffer(new byte[BYTES])).sync();
        assertThat(reader.getInputStream().readNBytes(BYTES)).hasSize(BYTES);
        while (outstandingIn(socket) > 0) {
          Thread.sleep(1);
        }
        assertThat(socket.config().getOption(bbrInfo).getLong(0)).as("its bandwidth").isNotZero();

        KernelSockets.restartBbr(socket, 1_000_000);
        assertThat(socket.config().getOption(algorithm)).isEqualTo(chosen);
        assertThat(socket.config().getOption(bbrInfo).getLong(0)).as("its bandwidth").isZero();
        assertThat(socket.config().getOption(maxRate)).isEqualTo(1_000_000);

        byte[] reno = Arrays.copyOf("reno".getBytes(US_ASCII), algorithm.length());
        socket.config().setOption(algorithm, ByteBuffer.wrap(reno));
        KernelSockets.restartBbr(socket, 2_000_000);
        assertThat(socket.config().getOption(algorithm)).isEqualTo(ByteBuffer.wrap(reno));
        assertThat(socket.config().getOption(maxRate)).isEqualTo(1_000_000);
      }
    } finally {
      threads.shutdownGracefully();
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aSocketChoosesBbrWhateverItHadAndOneThatCannotIsLeftUsable() throws Exception {
    Path allowed = Path.of("/proc/sys/net/ipv4/tcp_allowed_congestion_control");
    assumeTrue(Files.exists(allowed) && Files.readAllLines(allowed).getFirst().contains("bbr"));
    RawUnixChannelOption algorithm = new RawUnixChannelOption("chosen algorithm", 6, 13, 16);
    assumeTrue(Epoll.isAvailable());
    Channel socket = new EpollSocketChannel();
    Channel ofJdk = new NioSocketChannel();
    try {
      byte[] reno = Arrays.copyOf("reno".getBytes(US_ASCII), algorithm.length());
      socket.config().setOption(algorithm, ByteBuffer.wrap(reno));

      KernelSockets.chooseBbr(socket);
      KernelSockets.chooseBbr(ofJdk);

      assertThat(US_ASCII.decode(socket.config().getOption(algorithm)).toString().trim())
          .isEqualTo("bbr");
      assertThat(ofJdk.isOpen()).isTrue();
    } finally {
      socket.unsafe().closeForcibly();
      ofJdk.unsafe().closeForcibly();
    }
  }

  /** The figures are a real socket's, after a second behind a short queue at its own interface. */
  @Test
  void whatTheHostItselfDroppedIsNotWaitedForOnceAllIsAcknowledged() {
    assertThat(KernelSockets.read(tcpInfo(354_176, 176_656, 160_001, 0)))
        .isEqualTo(new Connection.Transmission(0, 0, 176_656));
  }

  @Test
  void whatIsInFlightIsWaitedFor() {
    assertThat(KernelSockets.read(tcpInfo(10_000, 2_000, 5_001, 3)))
        .isEqualTo(new Connection.Transmission(0, 3_000, 2_000));
  }

  @Test
  void anOldKernelsSegmentsCountAsFull() {
    assertThat(KernelSockets.read(tcpInfo(0, 0, 5_001, 3).putInt(100, 2)))
        .isEqualTo(new Connection.Transmission(0, 3 * 1_448, 2 * 1_448));
  }

  @ParameterizedTest
  @CsvSource({
    "Linux, 4.18.0-553.el8, true",
    "Linux, 6.1.0, true",
    "Linux, 4.4.0, false",
    "Linux, 3.10.0, false",
    "Mac OS X, 15.1, false"
  })
  void onlyLinuxFrom46OnTells(String system, String release, boolean tells) {
    assertThat(KernelSockets.tells(system, release)).isEqualTo(tells);
  }

  /** The channel is in memory, so nothing goes to either address. */
  @ParameterizedTest
  @CsvSource({"127.0.0.1, false", "192.0.2.1, true"})
  void aSocketThatCannotSayIsRefusedUnlessItStaysOnThisHost(String peer, boolean refused) {
    EmbeddedChannel socket =
        new EmbeddedChannel() {
          @Override
          protected SocketAddress remoteAddress0() {
            return new InetSocketAddress(InetAddress.ofLiteral(peer), 1);
          }
        };
    socket.pipeline().addLast(KernelSockets.onlyIfCounted()).fireChannelActive();

    assertThat(catchThrowable(socket::checkException) instanceof IOException).isEqualTo(refused);
  }

  private static ByteBuffer tcpInfo(long sent, long resent, long acknowledged, int segments) {
    return ByteBuffer.allocate(216)
        .putInt(16, 1_448)
        .putInt(24, segments)
        .putLong(120, acknowledged)
        .putLong(200, sent)
        .putLong(208, resent);
  }

  private static int outstandingIn(Channel socket) {
    Connection.Transmission now = requireNonNull(KernelSockets.transmissionOf(socket));
    return now.waitingBytes() + now.unacknowledgedBytes();
  }
}
