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
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.highwater.core.query.Prefix;
import org.highwater.core.time.Clock;
import org.jspecify.annotations.Nullable;

/** A socket and its thread, which give each datagram to the {@link Inbox} of its router. */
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

  /**
   * Waking for a datagram costs three times as much as reading it, so once several have come
   * together they gather for up to this long. See journal/intake-path.md.
   */
  private static final long LONGEST_GATHERING_NS = 4_000_000;

  /** Datagrams at 10 Gbps fill the socket's buffer at this pace, with the kernel's overhead. */
  private static final double FILLING_NS_PER_BYTE = 0.5;

  private final String name;
  private final Clock clock;

  private final DatagramChannel channel;
  private final Selector selector;
  private final Thread thread = new Thread(this::run, "traffic-udp");
  private volatile List<Inbox> inboxes = List.of();
  private volatile boolean hasAllRouters;
  private volatile boolean closed;
  private volatile @Nullable TraceException failure;

  // Only the listening thread uses these.
  private InboxesBySender present = new InboxesBySender(List.of());
  private long drainedMs = Long.MIN_VALUE;

  /** By the last call of {@link #receive}. */
  private int datagramsRead;

  UdpListener(String name, InetSocketAddress address, Clock clock) throws IOException {
    this.name = name;
    this.clock = clock;
    channel = bind(name, address);
    try {
      selector = Selector.open();
      channel.configureBlocking(false).register(selector, SelectionKey.OP_READ);
    } catch (IOException e) {
      channel.close();
      throw e;
    }
    thread.setDaemon(true);
  }

  static DatagramChannel bind(String name, InetSocketAddress address) throws IOException {
    DatagramChannel channel = DatagramChannel.open();
    try {
      return channel.setOption(StandardSocketOptions.SO_RCVBUF, SOCKET_BUFFER_BYTES).bind(address);
    } catch (IOException e) {
      channel.close();
      throw new IOException("cannot listen on " + name + ": " + e.getMessage(), e);
    }
  }

  int port() {
    return channel.socket().getLocalPort();
  }

  /** It closes with its last inbox. */
  boolean isClosed() {
    return closed;
  }

  List<Prefix> exporters() {
    return inboxes.stream().flatMap(each -> each.exporters().stream()).toList();
  }

  @Override
  public @Nullable TraceException failure() {
    return failure;
  }

  @Override
  public synchronized void add(Inbox inbox) {
    inboxes = Stream.concat(inboxes.stream(), Stream.of(inbox)).toList();
    if (thread.getState() == Thread.State.NEW) {
      thread.start();
    }
  }

  @Override
  public void allAdded() {
    hasAllRouters = true;
  }

  @Override
  public synchronized void remove(Inbox inbox) {
    inboxes = inboxes.stream().filter(each -> !each.equals(inbox)).toList();
    if (closed || !inboxes.isEmpty()) {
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
    ByteBuffer datagram = ByteBuffer.allocateDirect(1 << 16);
    try {
      // Linux keeps twice what it reports.
      long socketBytes = 2L * channel.getOption(StandardSocketOptions.SO_RCVBUF);
      // A smaller buffer gets less time, so that such a burst would still fit.
      long gatheringNs = Math.min(LONGEST_GATHERING_NS, (long) (socketBytes * FILLING_NS_PER_BYTE));
      List<Inbox> told = inboxes;
      long toldAtMs = clock.monotonicMs();
      boolean isIdle = true;
      long offsetMs = clock.unixMs() - clock.monotonicMs();
      while (!closed) {
        // One that is added after the clock was set back must not hear of a time from before.
        List<Inbox> earlier = told;
        told = inboxes;
        long beforeMs = clock.monotonicMs();
        long beganMs = clock.unixMs();
        long afterMs = clock.monotonicMs();
        // A pause between these readings is no step.
        long expectedMs = Math.max(beforeMs + offsetMs, Math.min(beganMs, afterMs + offsetMs));
        if (Math.abs(beganMs - expectedMs) > LARGEST_STEP_MS) {
          postToAll(earlier, collector -> collector.clockStepped(expectedMs, beganMs));
          drainedMs = Long.MIN_VALUE;
        }
        offsetMs += beganMs - expectedMs;
        boolean empty = receive(datagram, socketBytes);
        drainedMs = beganMs;
        if (isIdle || Math.abs(afterMs - toldAtMs) >= IDLE_MS) {
          toldAtMs = afterMs;
          postToAll(told, collector -> collector.drained(beganMs));
        }
        deliverIfAlone();
        if (empty && datagramsRead > 1) {
          LockSupport.parkNanos(gatheringNs);
        }
        isIdle = empty && selector.select(unused -> {}, IDLE_MS) == 0;
      }
    } catch (IOException | RuntimeException e) {
      failure = closed ? null : new TraceException(name, 0, "the listener failed: " + e);
    }
  }

  /** Reads all that was in the socket at the call, even if it never runs empty. */
  private boolean receive(ByteBuffer datagram, long socketBytes) throws IOException {
    datagramsRead = 0;
    for (long read = 0; read < socketBytes && !closed; datagramsRead++) {
      InetSocketAddress from = (InetSocketAddress) channel.receive(datagram.clear());
      if (from == null) {
        return true;
      }
      read += datagram.position() + DATAGRAM_OVERHEAD;
      Inbox inbox = inboxOf(from.getAddress());
      if (inbox != null) {
        inbox.post(from, datagram.flip(), drainedMs, clock.unixMs());
      }
    }
    return false;
  }

  private void postToAll(List<Inbox> all, Inbox.Notice notice) {
    all.forEach(inbox -> inbox.post(notice));
  }

  /** A router that has this thread to itself is decoded on it, beside its switch's counting. */
  private void deliverIfAlone() {
    List<Inbox> all = inboxes;
    if (all.size() == 1) {
      all.getFirst().deliver();
    }
  }

  /** The last router counts the datagrams of strangers, once no router is still to be added. */
  @SuppressWarnings("ReferenceEquality") // Each change makes a new list.
  private @Nullable Inbox inboxOf(InetAddress sender) {
    if (present.all != inboxes) {
      present = new InboxesBySender(inboxes);
    }
    Inbox found = present.find(sender);
    return found == null && hasAllRouters && !present.all.isEmpty() ? present.all.getLast() : found;
  }
}
