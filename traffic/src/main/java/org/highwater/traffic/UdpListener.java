package org.highwater.traffic;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.List;
import java.util.stream.Stream;
import org.highwater.core.time.Clock;
import org.highwater.traffic.collector.Collector;
import org.jspecify.annotations.Nullable;

/** A socket and its thread, which give each datagram to the {@link Collector} of its router. */
final class UdpListener implements ExportFeed {
  /**
   * Linux grants no more than {@code net.core.rmem_max}. At 200,000 records a second this holds a
   * few seconds.
   */
  private static final int SOCKET_BUFFER_BYTES = 32 << 20;

  /**
   * How often collectors are told the time, and so about the most that it delays an epoch's end.
   */
  private static final int IDLE_MS = 20;

  /** Less than the kernel charges to the socket's buffer for any datagram. */
  private static final int DATAGRAM_OVERHEAD = 256;

  /** The error that clocks are allowed. */
  private static final int LARGEST_STEP_MS = 250;

  private final String name;
  private final Clock clock;

  private final DatagramChannel channel;
  private final Selector selector;
  private final Thread thread = new Thread(this::run, "traffic-udp");
  private volatile List<Collector> collectors = List.of();
  private volatile boolean hasAllRouters;
  private volatile boolean closed;
  private volatile @Nullable TraceException failure;

  // Only the listening thread uses these.
  private CollectorsBySender present = new CollectorsBySender(List.of());
  private long drainedMs = Long.MIN_VALUE;

  UdpListener(String name, InetSocketAddress address, Clock clock) throws IOException {
    this.name = name;
    this.clock = clock;
    channel = DatagramChannel.open();
    try {
      channel.setOption(StandardSocketOptions.SO_RCVBUF, SOCKET_BUFFER_BYTES);
      channel.bind(address).configureBlocking(false);
      selector = Selector.open();
      channel.register(selector, SelectionKey.OP_READ);
    } catch (IOException e) {
      channel.close();
      throw new IOException("cannot listen on " + name + ": " + e.getMessage(), e);
    }
    thread.setDaemon(true);
  }

  int port() {
    return channel.socket().getLocalPort();
  }

  @Override
  public @Nullable TraceException failure() {
    return failure;
  }

  @Override
  public synchronized void add(Collector collector) {
    collectors = Stream.concat(collectors.stream(), Stream.of(collector)).toList();
    if (thread.getState() == Thread.State.NEW) {
      thread.start();
    }
  }

  @Override
  public void allAdded() {
    hasAllRouters = true;
  }

  @Override
  public synchronized void remove(Collector collector) {
    collectors = collectors.stream().filter(each -> !each.equals(collector)).toList();
    if (closed || !collectors.isEmpty()) {
      return;
    }
    closed = true;
    try (channel;
        selector) {
      selector.wakeup();
      thread.join();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void run() {
    ByteBuffer datagram = ByteBuffer.allocate(1 << 16);
    try {
      // Linux keeps twice what it reports.
      long socketBytes = 2L * channel.getOption(StandardSocketOptions.SO_RCVBUF);
      List<Collector> told = collectors;
      long toldAtMs = clock.monotonicMs();
      boolean isIdle = true;
      long offsetMs = clock.unixMs() - clock.monotonicMs();
      while (!closed) {
        // One that is added after the clock was set back must not hear of a time from before.
        List<Collector> earlier = told;
        told = collectors;
        long beforeMs = clock.monotonicMs();
        long beganMs = clock.unixMs();
        long afterMs = clock.monotonicMs();
        // A pause between these readings is no step.
        long expectedMs = Math.max(beforeMs + offsetMs, Math.min(beganMs, afterMs + offsetMs));
        if (Math.abs(beganMs - expectedMs) > LARGEST_STEP_MS) {
          earlier.forEach(collector -> collector.clockStepped(expectedMs, beganMs));
          drainedMs = Long.MIN_VALUE;
        }
        offsetMs += beganMs - expectedMs;
        boolean empty = receive(datagram, socketBytes);
        drainedMs = beganMs;
        if (isIdle || Math.abs(afterMs - toldAtMs) >= IDLE_MS) {
          toldAtMs = afterMs;
          told.forEach(collector -> collector.drained(beganMs));
        }
        isIdle = empty && selector.select(unused -> {}, IDLE_MS) == 0;
      }
    } catch (IOException | RuntimeException e) {
      failure = closed ? null : new TraceException(name, 0, "the listener failed: " + e);
    }
  }

  /** Reads all that was in the socket at the call, even if it never runs empty. */
  @SuppressWarnings("ByteBufferBackingArray") // The buffer covers the whole of its array.
  private boolean receive(ByteBuffer datagram, long socketBytes) throws IOException {
    for (long read = 0; read < socketBytes && !closed; ) {
      InetSocketAddress from = (InetSocketAddress) channel.receive(datagram.clear());
      if (from == null) {
        return true;
      }
      Collector collector = collectorOf(from.getAddress());
      if (collector != null) {
        collector.accept(from, datagram.array(), datagram.position(), drainedMs, clock.unixMs());
      }
      read += datagram.position() + DATAGRAM_OVERHEAD;
    }
    return false;
  }

  /** The last collector counts the datagrams of strangers, once no router is still to be added. */
  @SuppressWarnings("ReferenceEquality") // Each change makes a new list.
  private @Nullable Collector collectorOf(InetAddress sender) {
    if (present.all != collectors) {
      present = new CollectorsBySender(collectors);
    }
    Collector found = present.find(sender);
    return found == null && hasAllRouters && !present.all.isEmpty() ? present.all.getLast() : found;
  }
}
