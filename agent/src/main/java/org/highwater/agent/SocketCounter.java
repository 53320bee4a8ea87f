package org.highwater.agent;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import org.highwater.core.time.Clock;

/**
 * Counts a switch's encrypted bytes as they enter its sockets, apart from the pacer's own sums. It
 * does not see TCP's retransmissions.
 */
@ChannelHandler.Sharable
final class SocketCounter extends ChannelOutboundHandlerAdapter implements Switch.SocketMeter {
  private static final class Write {
    final long atMs = Clock.SYSTEM.monotonicMs();
    final Channel socket;
    int bytes;

    Write(Channel socket, int bytes) {
      this.socket = socket;
      this.bytes = bytes;
    }
  }

  private final Deque<Write> lastSecond = new ArrayDeque<>();
  private long inLastSecond;
  private long peak;
  private long total;

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (message instanceof ByteBuf buffer) {
      Write write = new Write(context.channel(), buffer.readableBytes());
      lastSecond.add(write);
      inLastSecond += write.bytes;
      total += write.bytes;
      while (lastSecond.peek().atMs < write.atMs - 1_000) {
        inLastSecond -= lastSecond.poll().bytes;
      }
      peak = Math.max(peak, inLastSecond);
    }
    context.write(message, promise);
  }

  /** Takes back a socket's last bytes, which were still waiting in it when it closed. */
  void discard(Channel socket, int bytes) {
    int left = bytes;
    for (Iterator<Write> each = lastSecond.descendingIterator(); left > 0 && each.hasNext(); ) {
      Write write = each.next();
      int unsent = write.socket == socket ? Math.min(left, write.bytes) : 0;
      write.bytes -= unsent;
      inLastSecond -= unsent;
      left -= unsent;
    }
  }

  @Override
  public long totalBytes() {
    return total;
  }

  @Override
  public long peakBytesPerSecond() {
    return peak;
  }
}
