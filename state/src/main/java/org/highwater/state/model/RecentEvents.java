package org.highwater.state.model;

import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** The newest events, in bounded memory, so that live streams never wait for the disk. */
public final class RecentEvents {

  /** About 16 epochs of 500 queries. This and the limit on bytes were chosen by hand. */
  private static final int SLOTS = 1 << 13;

  private static final long MAX_BYTES = 24 << 20;

  private final AtomicReferenceArray<StreamEvent> ring = new AtomicReferenceArray<>(SLOTS);
  private long oldest;
  private long bytes;

  public RecentEvents(long nextPosition) {
    oldest = nextPosition;
  }

  /** For one thread, with consecutive positions. */
  public void add(StreamEvent event) {
    bytes += event.json().length;
    while (oldest < event.position() && (bytes > MAX_BYTES || event.position() - oldest >= SLOTS)) {
      bytes -= ring.getAndSet(slot(oldest++), null).json().length;
    }
    ring.set(slot(event.position()), event);
  }

  /** For any thread. Null if it is no longer here. */
  public @Nullable StreamEvent at(long position) {
    StreamEvent event = ring.get(slot(position));
    return event != null && event.position() == position ? event : null;
  }

  private static int slot(long position) {
    return (int) position & (SLOTS - 1);
  }
}
