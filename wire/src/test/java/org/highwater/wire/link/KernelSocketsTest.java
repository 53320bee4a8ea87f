package org.highwater.wire.link;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class KernelSocketsTest {
  private static final int BYTES = 60_000;

  @Test
  @Timeout(60)
  @EnabledOnOs(OS.LINUX)
  void aSocketSaysWhatWaitsInItUntilTheOtherEndHasReadIt() throws Exception {
    EventLoopGroup threads = new MultiThreadIoEventLoopGroup(1, KernelSockets.handlers());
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

  private static int outstandingIn(Channel socket) {
    Connection.Transmission now = requireNonNull(KernelSockets.transmissionOf(socket));
    return now.waitingBytes() + now.unacknowledgedBytes();
  }
}
