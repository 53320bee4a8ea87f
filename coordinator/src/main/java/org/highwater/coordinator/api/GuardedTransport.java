package org.highwater.coordinator.api;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.vertx.core.Future;
import io.vertx.core.impl.transports.NioTransport;
import io.vertx.core.net.TcpConfig;
import io.vertx.core.transport.Transport;
import java.util.function.Supplier;
import org.highwater.wire.link.PortGuard;
import org.jspecify.annotations.Nullable;

/**
 * Puts a {@link PortGuard} on each of Vert.x's listening sockets. Vert.x tells of a connection only
 * after its TLS handshake, so the guard goes in below it.
 */
public final class GuardedTransport implements Transport {
  private final NioTransport guarded;

  /**
   * @param ready until it completes, connections wait in the socket's backlog. Vert.x binds before
   *     it has a thread for them, and would reset those that come in between
   */
  public GuardedTransport(Supplier<PortGuard> guard, Future<?> ready) {
    guarded =
        new NioTransport() {
          @Override
          public void configure(TcpConfig config, boolean domainSocket, ServerBootstrap server) {
            super.configure(config, domainSocket, server);
            server.option(ChannelOption.AUTO_READ, false);
            server.handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel listening) {
                    listening.pipeline().addLast(guard.get());
                    listening.pipeline().addLast(new AcceptWhenReady(ready));
                  }
                });
          }
        };
  }

  /** It also waits until the socket is bound, since Netty closes one that accepts before that. */
  private static final class AcceptWhenReady extends ChannelInboundHandlerAdapter {
    private final Future<?> ready;

    AcceptWhenReady(Future<?> ready) {
      this.ready = ready;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      context.fireChannelActive();
      ready.onSuccess(_ -> context.channel().config().setAutoRead(true));
    }
  }

  @Override
  public String name() {
    return Transport.NIO.name();
  }

  @Override
  public boolean available() {
    return true;
  }

  @Override
  public @Nullable Throwable unavailabilityCause() {
    return null;
  }

  @Override
  public NioTransport implementation() {
    return guarded;
  }
}
