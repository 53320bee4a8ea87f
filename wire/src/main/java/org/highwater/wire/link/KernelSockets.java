package org.highwater.wire.link;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Sockets that can say what TCP has done with their bytes, from Linux's {@code struct tcp_info}.
 * They use Netty's native transport where that can be loaded, and otherwise {@link
 * JdkSocketOption}.
 */
public final class KernelSockets {
  private static final int SOL_TCP = 6;
  private static final int TCP_INFO = 11;
  private static final int SND_MSS_AT = 16;
  private static final int UNACKED_SEGMENTS_AT = 24;
  private static final int RETRANS_SEGMENTS_AT = 100;
  private static final int BYTES_ACKED_AT = 120;
  private static final int NOTSENT_BYTES_AT = 144;
  private static final int MIN_RTT_MICROS_AT = 148;
  private static final int BYTES_SENT_AT = 200;
  private static final int BYTES_RETRANS_AT = 208;
  private static final RawUnixChannelOption INFO =
      new RawUnixChannelOption("TCP_INFO", SOL_TCP, TCP_INFO, BYTES_RETRANS_AT + Long.BYTES);

  private static final RawUnixChannelOption CONGESTION =
      new RawUnixChannelOption("TCP_CONGESTION", SOL_TCP, /* optname= */ 13, /* length= */ 16);
  private static final IntegerUnixChannelOption MAX_PACING_RATE =
      new IntegerUnixChannelOption("SO_MAX_PACING_RATE", /* level= */ 1, /* optname= */ 47);

  private static final boolean TELLS =
      tells(System.getProperty("os.name"), System.getProperty("os.version"));

  private KernelSockets() {}

  /** For the threads of such sockets. */
  public static IoHandlerFactory handlers() {
    return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  /**
   * Fails a connection to another host before it has sent anything, if its retransmissions could
   * not be counted.
   */
  public static ChannelHandler onlyIfCounted() {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void channelActive(ChannelHandlerContext context) {
        Channel socket = context.channel();
        if (socket.remoteAddress() instanceof InetSocketAddress peer
            && !peer.getAddress().isLoopbackAddress()
            && transmissionOf(socket) == null
            && socket.isOpen()) {
          context.fireExceptionCaught(
              new IOException(
                  "a switch needs Linux 4.6 or newer to keep its uplink's budget, unless its coordinators are on a loopback address"));
        } else {
          context.fireChannelActive();
        }
      }
    };
  }

  /**
   * Has these threads look at their sockets and tasks once in so many ms. Nothing then wakes them,
   * which costs more than a small message does, and each look finds a batch of work.
   */
  public static void pollEvery(int ms, EventLoopGroup threads) {
    Runnable rest = () -> LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(ms));
    threads.forEach(thread -> thread.scheduleWithFixedDelay(rest, 0, 1, TimeUnit.NANOSECONDS));
  }

  static Class<? extends Channel> typeFor(EventLoopGroup threads) {
    return areNative(threads) ? EpollSocketChannel.class : NioSocketChannel.class;
  }

  static Class<? extends ServerChannel> listeningTypeFor(EventLoopGroup threads) {
    return areNative(threads) ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }

  private static boolean areNative(EventLoopGroup threads) {
    return threads instanceof IoEventLoopGroup group && !group.isIoType(NioIoHandler.class);
  }

  /** Null if the socket cannot say, or is closed. */
  static Connection.@Nullable Transmission transmissionOf(Channel socket) {
    ByteBuffer info = infoOf(socket);
    return info == null ? null : read(info);
  }

  /** Linux keeps the least of the last five minutes, and says -1 before the first. */
  static OptionalInt leastRoundTripMs(Channel socket) {
    ByteBuffer info = infoOf(socket);
    int micros = info == null ? -1 : info.getInt(MIN_RTT_MICROS_AT);
    return micros < 0 ? OptionalInt.empty() : OptionalInt.of(micros / 1_000);
  }

  /**
   * Has a native socket use BBR, whatever the machine's default. Across 90 ms, CUBIC sends 2 MB a
   * second if one packet in 10,000 is lost. Every user may choose BBR once its module is loaded,
   * and Linux loads it for one that may administer the network.
   */
  public static void chooseBbr(Channel socket) {
    try {
      socket.config().setOption(CONGESTION, congestionControl("bbr"));
    } catch (ChannelException notLoaded) {
      // A coordinator that names a site has warned of that at its start.
    }
  }

  /**
   * Has BBR start afresh on a native socket, with the window that it has. It then neither pauses to
   * measure the round trip in the next 10 s, nor paces by a rate that it took from a trickle. It
   * would send at three windows a round trip, which overflows short queues, so the rate is limited.
   * Call it on the socket's thread. See journal/warm-links.md.
   */
  static void restartBbr(Channel socket, long bytesPerSecond) {
    ChannelConfig options = socket.config();
    if (socket.isOpen() && congestionControl("bbr").equals(options.getOption(CONGESTION))) {
      options.setOption(MAX_PACING_RATE, (int) Math.min(Integer.MAX_VALUE, bytesPerSecond));
      // Linux starts an algorithm only when it changes. Every user may choose Reno and the default.
      options.setOption(CONGESTION, congestionControl("reno"));
      options.setOption(CONGESTION, congestionControl("bbr"));
    }
  }

  private static ByteBuffer congestionControl(String name) {
    return ByteBuffer.wrap(Arrays.copyOf(name.getBytes(US_ASCII), CONGESTION.length()));
  }

  private static @Nullable ByteBuffer infoOf(Channel socket) {
    if (!TELLS || !socket.isOpen()) {
      return null;
    }
    try {
      ByteBuffer info =
          socket instanceof NioSocketChannel ofJdk
              ? JdkSocketOption.read(ofJdk.unsafe().ch(), SOL_TCP, TCP_INFO, INFO.length())
              : socket.config().getOption(INFO);
      return info == null ? null : info.order(ByteOrder.nativeOrder());
    } catch (ChannelException closedMeanwhile) {
      return null;
    }
  }

  /** Whether such a system says how many bytes wait in a socket. */
  static boolean tells(String system, String release) {
    return system.equals("Linux") && !release.matches("([23]|4\\.[0-5])\\b.*");
  }

  static Connection.Transmission read(ByteBuffer info) {
    long segmentBytes = info.getInt(SND_MSS_AT);
    long inFlight = segmentBytes * info.getInt(UNACKED_SEGMENTS_AT);
    if (info.getLong(BYTES_SENT_AT) == 0) {
      // Before 4.19, Linux counts only segments.
      return new Connection.Transmission(
          info.getInt(NOTSENT_BYTES_AT),
          Math.toIntExact(inFlight),
          segmentBytes * info.getInt(RETRANS_SEGMENTS_AT));
    }
    long resent = info.getLong(BYTES_RETRANS_AT);
    // The SYN is among the acknowledged bytes, and not among those sent.
    long acknowledged = Math.max(0, info.getLong(BYTES_ACKED_AT) - 1);
    long unacknowledged = Math.max(0, info.getLong(BYTES_SENT_AT) - resent - acknowledged);
    // A segment that this host's own queue or firewall refuses is later sent as if it were new. It
    // is then twice among the bytes sent, and would seem unacknowledged for ever.
    return new Connection.Transmission(
        info.getInt(NOTSENT_BYTES_AT), Math.toIntExact(Math.min(unacknowledged, inFlight)), resent);
  }
}
