package org.highwater.agent.report;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.highwater.core.plan.Budgets;
import org.highwater.wire.message.Downstream;

/**
 * A switch's frames, kept until an answer that contains them is committed. Measuring never reads
 * it. When it is full, acknowledged frames go first, and then the oldest epoch.
 */
final class SendBuffer {
  /** Leaves room for the frame and the blocks that are still being built. */
  private static final int CAPACITY = Budgets.SEND_BUFFER_BYTES - 300_000;

  private static final int MAX_EPOCHS = 720;

  /** An epoch that answers lack is sent again in full, this often and this far apart. */
  private static final int MAX_REPEATS = 6;

  private static final int REPEAT_AFTER_MS = 4_000;

  /** One epoch's frames. They are sent and acknowledged in order. */
  static final class Held {
    final long epoch;
    final List<byte[]> frames = new ArrayList<>();
    int sent;
    int acknowledged;

    /** So many of the first were let go for lack of room. They had been acknowledged. */
    private int discarded;

    private int bytes;
    private int repeats;
    private long quietSinceMs = Long.MAX_VALUE;
    private boolean sealed;

    Held(long epoch) {
      this.epoch = epoch;
    }

    private boolean isAcknowledged() {
      return acknowledged == frames.size();
    }
  }

  private final NavigableMap<Long, Held> epochs = new TreeMap<>();
  private final Events events;
  private long droppedEpoch = Long.MIN_VALUE;
  private int bytes;

  SendBuffer(Events events) {
    this.events = events;
  }

  void add(long epoch, byte[] frame, boolean sealed) {
    while (bytes + frame.length > CAPACITY || epochs.size() > MAX_EPOCHS) {
      if (epochs.size() > MAX_EPOCHS || !discardAcknowledgedFrame()) {
        dropOldest();
      }
    }
    if (epoch != droppedEpoch) {
      Held held = epochs.computeIfAbsent(epoch, Held::new);
      held.frames.add(frame);
      held.bytes += frame.length;
      held.sealed = sealed;
      bytes += frame.length;
    }
  }

  private boolean discardAcknowledgedFrame() {
    for (Held held : epochs.values()) {
      if (held.discarded < Math.min(held.acknowledged, held.sent)) {
        int freed = held.frames.set(held.discarded++, null).length;
        held.bytes -= freed;
        bytes -= freed;
        return true;
      }
    }
    return false;
  }

  private void dropOldest() {
    Held victim = epochs.pollFirstEntry().getValue();
    bytes -= victim.bytes;
    droppedEpoch = victim.epoch;
    events.count("epochs_dropped_from_send_buffer", victim.isAcknowledged() ? 0 : 1);
  }

  /** An epoch with a frame to send: first those that can still be on time. Null if none has. */
  Held next(long firstTimelyEpoch, boolean timelyOnly) {
    Held timely = firstUnsent(epochs.tailMap(firstTimelyEpoch, true));
    return timely != null || timelyOnly ? timely : firstUnsent(epochs);
  }

  private static Held firstUnsent(Map<Long, Held> some) {
    for (Held held : some.values()) {
      if (held.sent < held.frames.size()) {
        return held;
      }
    }
    return null;
  }

  long unsentBytes(long firstEpoch) {
    long sum = 0;
    for (Held held : epochs.tailMap(firstEpoch, true).values()) {
      for (int i = held.sent; i < held.frames.size(); i++) {
        sum += held.frames.get(i).length;
      }
    }
    return sum;
  }

  /** After a change of coordinator: what was not acknowledged must be sent again. */
  void rewind(boolean distrustAcknowledgements) {
    for (Held held : epochs.values()) {
      held.acknowledged = distrustAcknowledgements ? held.discarded : held.acknowledged;
      events.count("frames_resent", held.sent - held.acknowledged);
      held.sent = held.acknowledged;
    }
  }

  /** Lets go of settled epochs, and queues again those that were published without this switch. */
  void settle(Downstream news, long nowMs) {
    // A repeat is only a guess that frames were lost, so it waits for those that were never sent.
    boolean behind =
        epochs.values().stream().anyMatch(held -> held.sealed && held.sent < held.frames.size());
    for (Iterator<Map.Entry<Long, Held>> all = epochs.entrySet().iterator(); all.hasNext(); ) {
      Map.Entry<Long, Held> entry = all.next();
      Held held = entry.getValue();
      held.quietSinceMs = Math.min(held.quietSinceMs, nowMs);
      long offset = entry.getKey() - news.getWindowStart();
      long bit = offset >= 0 && offset < Long.SIZE ? 1L << offset : 0;
      if (held.sealed && (offset < 0 || (news.getSettled() & bit) != 0)) {
        bytes -= held.bytes;
        all.remove();
      } else if (!held.sealed || !held.isAcknowledged() || (news.getLacking() & bit) == 0) {
        held.quietSinceMs = nowMs;
      } else if (!behind
          && nowMs - held.quietSinceMs > REPEAT_AFTER_MS
          && held.repeats++ < MAX_REPEATS) {
        held.quietSinceMs = nowMs;
        events.count("frames_resent", held.frames.size() - held.discarded);
        held.sent = held.discarded;
        held.acknowledged = held.discarded;
      }
    }
  }
}
