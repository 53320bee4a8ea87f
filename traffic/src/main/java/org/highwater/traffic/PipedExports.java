package org.highwater.traffic;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import org.highwater.core.time.Clock;
import org.highwater.traffic.collector.Collector;
import org.highwater.traffic.decode.ReadBuffer;
import org.highwater.traffic.ipfix.IpfixDecoder;
import org.highwater.traffic.pipe.PipeInput;
import org.jspecify.annotations.Nullable;

/** Gives the IPFIX messages of a live pipe to a {@link Collector}, as datagrams from this host. */
final class PipedExports implements ExportFeed {
  private static final InetSocketAddress WRITER =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  /** How often the pipe is seen to be empty, and so the most that it delays an epoch's end. */
  private static final Duration LOOK = Duration.ofMillis(10);

  private final PipeInput pipe;
  private final Clock clock;
  private final List<Inbox> inboxes = new CopyOnWriteArrayList<>();
  private volatile boolean ended;

  PipedExports(PipeInput pipe, Clock clock) {
    this.pipe = pipe;
    this.clock = clock;
  }

  /** Reads on the caller's thread, until the pipe ends or no inbox is left. */
  void read(ReadBuffer window) throws IOException {
    // A read of a pipe has no timeout, so another thread tells of the time that passes meanwhile.
    Thread.ofPlatform().name("traffic-pipe-timer").daemon().start(this::tellTime);
    byte[] message = new byte[ReadBuffer.CAPACITY];
    try {
      for (int length; !inboxes.isEmpty() && (length = IpfixDecoder.fillMessage(window)) > 0; ) {
        System.arraycopy(window.bytes, window.position(), message, 0, length);
        window.skip(length);
        for (Inbox inbox : inboxes) {
          inbox.collector().accept(WRITER, message, length, clock.unixMs());
        }
      }
    } finally {
      ended = true;
    }
  }

  private void tellTime() {
    while (!inboxes.isEmpty()) {
      for (Inbox inbox : inboxes) {
        long nowMs = clock.unixMs();
        if (ended || pipe.isDrained()) {
          inbox.collector().drained(nowMs);
        }
      }
      LockSupport.parkNanos(LOOK.toNanos());
    }
  }

  @Override
  public void add(Inbox inbox) {
    inboxes.add(inbox);
  }

  @Override
  public void remove(Inbox inbox) {
    inboxes.remove(inbox);
  }

  /** Its failures reach the caller of {@link #read}. */
  @Override
  public @Nullable TraceException failure() {
    return null;
  }
}
