package org.highwater.aggregation.ingest;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.highwater.wire.message.PlanUpdate;
import org.highwater.wire.message.SwitchStatus;

/**
 * Bounds the bytes of plans that have been sent and that switches have not confirmed. Each switch
 * gets a copy of its own, so a large plan for a large fleet is gigabytes.
 */
final class PlanWindow {
  /**
   * A switch confirms a plan to its home within 400 ms, so this carries over 160 MB a second: half
   * of a usual link.
   */
  static final int BYTES = 64 << 20;

  /** A switch that has stopped holds up others no longer. */
  private static final int GIVE_UP_MS = 2_000;

  private record Sent(SwitchSession session, long baseVersion, long version, int bytes, long atMs) {
    boolean isConfirmed() {
      SwitchStatus status = session.status;
      return status != null
          && status.getPlanBaseVersion() == baseVersion
          && status.getPlanVersion() >= version;
    }

    boolean isStillRead(long now) {
      return !isConfirmed() && session.isHeard(now) && session.planBaseVersion == baseVersion;
    }
  }

  private final Deque<Sent> unconfirmed = new ArrayDeque<>();

  /**
   * Overdue plans of switches that are still heard, and may be reading slowly. One for each device,
   * so that none can fill this by asking again.
   */
  private final Map<Integer, Sent> slow = new HashMap<>();

  private long bytes;
  private long slowBytes;
  private long checkedMs = Long.MIN_VALUE;

  /** A silent switch is unlikely to read, so what is sent to it stays until it is dropped. */
  boolean hasRoomFor(SwitchSession session, long now) {
    int limit = !session.isHeard(now) ? BYTES / 8 : BYTES;
    while (!unconfirmed.isEmpty() && now - unconfirmed.peek().atMs() > GIVE_UP_MS) {
      Sent overdue = unconfirmed.poll();
      bytes -= overdue.bytes();
      if (!overdue.isConfirmed()) {
        slow.merge(
            overdue.session().device,
            overdue,
            (was, next) -> was.bytes() > next.bytes() && was.isStillRead(now) ? was : next);
        slowBytes += overdue.bytes();
      }
    }
    if ((bytes >= limit || slowBytes >= BYTES) && now != checkedMs) {
      checkedMs = now;
      unconfirmed.removeIf(Sent::isConfirmed);
      bytes = unconfirmed.stream().mapToLong(Sent::bytes).sum();
      slow.values().removeIf(sent -> !sent.isStillRead(now));
      slowBytes = slow.values().stream().mapToLong(Sent::bytes).sum();
    }
    return bytes < limit && bytes + slowBytes < 2L * BYTES;
  }

  void add(SwitchSession session, PlanUpdate update, long now) {
    int size = update.getSerializedSize();
    unconfirmed.add(new Sent(session, update.getBaseVersion(), update.getVersion(), size, now));
    bytes += size;
  }
}
