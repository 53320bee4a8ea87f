package org.highwater.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.vertx.core.Future;
import io.vertx.core.net.TcpConfig;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class GuardedTransportTest {
  /** Netty closes a socket that tries to accept before it is bound. */
  @Test
  void aSocketThatIsReadyBeforeItIsBoundAcceptsOnlyAfterwards() throws Exception {
    EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    try {
      ServerBootstrap server =
          new ServerBootstrap()
              .group(loop)
              .channel(NioServerSocketChannel.class)
              .childHandler(new ChannelInboundHandlerAdapter());
      new Connections(1, _ -> {})
          .guardedTransport(Future.succeededFuture())
          .implementation()
          .configure(new TcpConfig(), false, server);
      Channel socket = server.register().sync().channel();
      // The event loop polls its sockets before it runs this.
      loop.schedule(() -> {}, 20, TimeUnit.MILLISECONDS).sync();

      socket.bind(new InetSocketAddress("127.0.0.1", 0)).sync();

      assertThat(loop.submit(() -> socket.config().isAutoRead()).get()).isTrue();
    } finally {
      loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
    }
  }
}
