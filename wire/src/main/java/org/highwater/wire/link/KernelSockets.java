package org.highwater.wire.link;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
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
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Sockets that can say what TCP has done with their bytes. The JDK's cannot, so these use Netty's
 * native transport, and read Linux's {@code struct tcp_info}, as it is from version 4.19 on.
 */
public final class KernelSockets {
  private static final int SOL_TCP = 6;
  private static final int TCP_INFO = 11;
  private static final int SND_MSS_AT = 16;
  private static final int UNACKED_SEGMENTS_AT = 24;
  private static final int BYTES_ACKED_AT = 120;
  private static final int NOTSENT_BYTES_AT = 144;
  private static final int BYTES_SENT_AT = 200;
  private static final int BYTES_RETRANS_AT = 208;
  private static final RawUnixChannelOption INFO =
      new RawUnixChannelOption("TCP_INFO", SOL_TCP, TCP_INFO, BYTES_RETRANS_AT + Long.BYTES);

  private KernelSockets() {}

  /** For the threads of such sockets. Where there are none it says so, and gives the JDK's. */
  public static IoHandlerFactory handlers() {
    if (Epoll.isAvailable()) {
      return EpollIoHandler.newFactory();
    }
    LoggerFactory.getLogger(KernelSockets.class)
        .warn(
            "TCP's retransmissions cannot be counted against the uplink's budget here: {}",
            String.valueOf(Epoll.unavailabilityCause()));
    return NioIoHandler.newFactory();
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
    if (socket instanceof NioSocketChannel || !socket.isOpen()) {
      return null;
    }
    try {
      return read(socket.config().getOption(INFO).order(ByteOrder.nativeOrder()));
    } catch (ChannelException closedMeanwhile) {
      return null;
    }
  }

  static Connection.Transmission read(ByteBuffer info) {
    long resent = info.getLong(BYTES_RETRANS_AT);
    // The SYN is among the acknowledged bytes, and not among those sent.
    long acknowledged = Math.max(0, info.getLong(BYTES_ACKED_AT) - 1);
    long unacknowledged = Math.max(0, info.getLong(BYTES_SENT_AT) - resent - acknowledged);
    // A segment that this host's own queue or firewall refuses is later sent as if it were new. It
    // is then twice among the bytes sent, and would seem unacknowledged for ever.
    long inFlight = (long) info.getInt(UNACKED_SEGMENTS_AT) * info.getInt(SND_MSS_AT);
    return new Connection.Transmission(
        info.getInt(NOTSENT_BYTES_AT), Math.toIntExact(Math.min(unacknowledged, inFlight)), resent);
  }
}
