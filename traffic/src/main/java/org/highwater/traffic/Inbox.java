package org.highwater.traffic;

import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.highwater.core.query.Prefix;
import org.highwater.traffic.collector.Collector;
import org.jspecify.annotations.Nullable;

/**
 * What a feed has yet to tell one router's {@link Collector}. Where routers share a socket, its
 * thread only posts their datagrams, and each switch's thread decodes its own. That spreads the
 * work over the cores, and brings a router's state into the cache once for many datagrams. See
 * journal/many-routers.md.
 *
 * <p>Messages carry their own times, and are delivered once and in order. So a collector comes to
 * the same state, whenever and on whichever thread that is done.
 *
 * <p>Datagrams wait in two buffers that take turns. As objects, they would lengthen the garbage
 * collector's pauses, in which the socket overflows.
 */
final class Inbox {
  /** At 1,000 samples a second this holds over a second, which is five polls of a switch. */
  static final int LIMIT_BYTES = 256 << 10;

  /** A datagram's length and its two times. Other messages are reckoned at this too. */
  private static final int HEADER_BYTES = Integer.BYTES + 2 * Long.BYTES;

  private static final ThreadLocal<byte[]> DATAGRAM =
      ThreadLocal.withInitial(() -> new byte[1 << 16]);

  interface Message {
    void deliver(Collector to, ByteBuffer datagrams);
  }

  /** Any message but a datagram. One object may be posted to many inboxes. */
  interface Notice extends Message {
    void tell(Collector collector);

    @Override
    default void deliver(Collector to, ByteBuffer datagrams) {
      tell(to);
    }
  }

  /** Stands for the next datagram in the buffer. */
  private record DatagramFrom(InetSocketAddress sender) implements Message {
    @Override
    public void deliver(Collector to, ByteBuffer datagrams) {
      int length = datagrams.getInt();
      long afterMs = datagrams.getLong();
      long arrivalMs = datagrams.getLong();
      byte[] datagram = DATAGRAM.get();
      datagrams.get(datagram, 0, length);
      to.accept(sender, datagram, length, afterMs, arrivalMs);
    }
  }

  private static final class Batch {
    final List<Message> messages = new ArrayList<>();
    ByteBuffer datagrams = ByteBuffer.allocate(0);

    ByteBuffer withRoom(int bytes) {
      if (datagrams.remaining() < bytes) {
        datagrams =
            ByteBuffer.allocate((datagrams.position() + bytes) * 3 / 2).put(datagrams.flip());
      }
      return datagrams;
    }

    void deliver(Collector to) {
      datagrams.flip();
      try {
        messages.forEach(message -> message.deliver(to, datagrams));
      } finally {
        messages.clear();
        datagrams.clear();
      }
    }
  }

  private final Collector collector;

  /** Held while messages are delivered, which posting does not wait for. */
  private final Object delivery = new Object();

  private Batch waiting = new Batch();
  private Batch taken = new Batch();
  private @Nullable DatagramFrom last;
  private volatile boolean hasReader;

  Inbox(Collector collector) {
    this.collector = collector;
  }

  List<Prefix> exporters() {
    return collector.exporters();
  }

  /** Without the messages that are waiting. */
  Collector collector() {
    return collector;
  }

  /** Says that a switch will call {@link #deliver} from now on. Until then nothing waits. */
  void noteReader() {
    hasReader = true;
  }

  /** Copies what remains of the datagram, for {@link Collector#accept}. */
  void post(InetSocketAddress from, ByteBuffer datagram, long afterMs, long arrivalMs) {
    if (add(from, datagram, afterMs, arrivalMs)) {
      deliver();
    }
  }

  void post(Notice notice) {
    if (add(notice)) {
      deliver();
    }
  }

  /** Returns when the collector has had all that was posted before the call. */
  void deliver() {
    synchronized (delivery) {
      take().deliver(collector);
    }
  }

  private synchronized boolean add(
      InetSocketAddress from, ByteBuffer datagram, long afterMs, long arrivalMs) {
    int length = datagram.remaining();
    ByteBuffer into = waiting.withRoom(HEADER_BYTES + length);
    into.putInt(length).putLong(afterMs).putLong(arrivalMs).put(datagram);
    if (last == null || !last.sender.equals(from)) {
      last = new DatagramFrom(from);
    }
    return add(last);
  }

  /** Returns whether the caller must deliver, so that a full inbox drops nothing. */
  private synchronized boolean add(Message message) {
    waiting.messages.add(message);
    return !hasReader
        || Math.max(waiting.datagrams.position(), HEADER_BYTES * waiting.messages.size())
            > LIMIT_BYTES;
  }

  private synchronized Batch take() {
    Batch emptied = taken;
    taken = waiting;
    waiting = emptied;
    return taken;
  }
}
