package org.highwater.state.model;

import java.util.IdentityHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.highwater.core.json.SplitAnswer;
import org.jspecify.annotations.Nullable;

/** The newest events, in bounded memory, so that live streams never wait for the disk. */
public final class RecentEvents {

  /** About 16 epochs of 500 queries. This and the limit on bytes were chosen by hand. */
  private static final int SLOTS = 1 << 13;

  private static final long MAX_BYTES = 24 << 20;

  private final AtomicReferenceArray<StreamEvent> ring = new AtomicReferenceArray<>(SLOTS);

  /** By array of lists of switches, how many of the events share it. */
  private final IdentityHashMap<byte[], Integer> sharers = new IdentityHashMap<>();

  private long oldest;
  private long bytes;

  public RecentEvents(long nextPosition) {
    oldest = nextPosition;
  }

  /** For one thread, with consecutive positions. */
  public void add(StreamEvent event) {
    charge(event.answer());
    while (oldest < event.position() && (bytes > MAX_BYTES || event.position() - oldest >= SLOTS)) {
      refund(ring.getAndSet(slot(oldest++), null).answer());
    }
    ring.set(slot(event.position()), event);
  }

  private void charge(SplitAnswer answer) {
    boolean isFirst = sharers.merge(answer.lists(), 1, Integer::sum) == 1;
    bytes += isFirst ? answer.length() : answer.rest().length;
  }

  private void refund(SplitAnswer answer) {
    boolean wasLast =
        sharers.computeIfPresent(answer.lists(), (_, count) -> count == 1 ? null : count - 1)
            == null;
    bytes -= wasLast ? answer.length() : answer.rest().length;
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
