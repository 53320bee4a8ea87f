package org.highwater.agent;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.util.ArrayDeque;
import java.util.Deque;
import org.highwater.core.time.Clock;

/** Counts a switch's encrypted bytes as they enter its sockets, apart from the pacer's own sums. */
@ChannelHandler.Sharable
public final class SocketCounter extends ChannelOutboundHandlerAdapter
    implements Switch.SocketMeter {
  private record Write(long atMs, int bytes) {}

  private final Deque<Write> lastSecond = new ArrayDeque<>();
  private long inLastSecond;
  private long peak;
  private long total;

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (message instanceof ByteBuf buffer) {
      Write write = new Write(Clock.SYSTEM.monotonicMs(), buffer.readableBytes());
      lastSecond.add(write);
      inLastSecond += write.bytes();
      total += write.bytes();
      while (lastSecond.peek().atMs() < write.atMs() - 1_000) {
        inLastSecond -= lastSecond.poll().bytes();
      }
      peak = Math.max(peak, inLastSecond);
    }
    context.write(message, promise);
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
