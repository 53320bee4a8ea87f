package org.highwater.aggregation.ingest;

import java.util.ArrayDeque;
import java.util.Deque;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.message.PlanUpdate;
import org.highwater.wire.message.SwitchStatus;

/**
 * Bounds the bytes of plans that have been sent and that switches have not confirmed. Each switch
 * gets a copy of its own, so a large plan for a large fleet is gigabytes.
 */
final class PlanWindow {
  /** A status comes every 400 ms, so this carries over 160 MB a second: half of a usual link. */
  static final int BYTES = 64 << 20;

  /** A switch that has stopped holds up others no longer. A standby's status takes 1.5 s. */
  private static final int GIVE_UP_MS = 2_000;

  private record Sent(SwitchSession session, long baseVersion, long version, int bytes, long atMs) {
    boolean isConfirmed() {
      SwitchStatus status = session.status;
      return status != null
          && status.getPlanBaseVersion() == baseVersion
          && status.getPlanVersion() >= version;
    }
  }

  private final Deque<Sent> unconfirmed = new ArrayDeque<>();
  private long bytes;
  private long checkedMs = Long.MIN_VALUE;

  /** A silent switch is unlikely to read, so what is sent to it stays until it is dropped. */
  boolean hasRoomFor(SwitchSession session, long now) {
    int limit = now - session.heardMs > TimeBudget.EXPIRY_MS ? BYTES / 8 : BYTES;
    while (!unconfirmed.isEmpty() && now - unconfirmed.peek().atMs() > GIVE_UP_MS) {
      bytes -= unconfirmed.poll().bytes();
    }
    if (bytes >= limit && now != checkedMs) {
      checkedMs = now;
      unconfirmed.removeIf(Sent::isConfirmed);
      bytes = unconfirmed.stream().mapToLong(Sent::bytes).sum();
    }
    return bytes < limit;
  }

  void add(SwitchSession session, PlanUpdate update, long now) {
    int size = update.getSerializedSize();
    unconfirmed.add(new Sent(session, update.getBaseVersion(), update.getVersion(), size, now));
    bytes += size;
  }
}
