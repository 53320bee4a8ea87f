package org.highwater.agent.uplink;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.highwater.core.plan.Budgets;
import org.highwater.core.time.Epochs;
import org.highwater.wire.codec.EpochMasks;
import org.highwater.wire.message.Downstream;
import org.highwater.wire.message.HeldFrames;
import org.jspecify.annotations.Nullable;

/**
 * A switch's frames, kept until no revision can need them. Measuring never reads it. When it is
 * full, epochs in whose answers the switch is already go first, then frames that a coordinator has,
 * and then the oldest epoch.
 */
final class SendBuffer {
  /** Leaves room for the frame and the blocks that are still being built. */
  private static final int CAPACITY = Budgets.SEND_BUFFER_BYTES - 300_000;

  /** All that the uplink carries in an epoch. */
  private static final int MAX_EPOCH_BYTES =
      Budgets.UPLINK_BYTES_PER_SECOND * (Epochs.LENGTH_MS / 1_000);

  /** One epoch's frames, by sequence number. */
  static final class Held {
    final long epoch;

    /** Null where one was discarded for lack of room. */
    final List<byte[]> frames = new ArrayList<>();

    /** Those that the present home has been sent, or had already, or that were discarded. */
    final BitSet sent = new BitSet();

    /** Those of them that it is known to have. */
    final BitSet acknowledged = new BitSet();

    private int bytes;
    private boolean sealed;

    /** Whether an earlier home was sent all of it. */
    private boolean wasSentWhole;

    /** As the home last said: an answer has this switch, and the view holds it whole. */
    private boolean answered;

    private boolean heldWhole;

    Held(long epoch) {
      this.epoch = epoch;
    }

    /** The first that has yet to be sent; the number of frames if there is none. */
    int nextUnsent() {
      return Math.min(frames.size(), sent.nextClearBit(0));
    }

    private boolean isDelivered() {
      return heldWhole || acknowledged.cardinality() == frames.size();
    }

    private boolean isWanted() {
      return !heldWhole && nextUnsent() < frames.size();
    }

    private long unsentBytes() {
      long sum = 0;
      for (int i = nextUnsent(); !heldWhole && i < frames.size(); i = sent.nextClearBit(i + 1)) {
        sum += frames.get(i).length;
      }
      return sum;
    }

    /** Those that a new home need not be sent. */
    private BitSet unneededBy(Downstream probeAnswer) {
      BitSet unneeded = new BitSet();
      for (HeldFrames held : probeAnswer.getHeldList()) {
        if (held.getEpoch() == epoch) {
          unneeded =
              BitSet.valueOf(held.getSequences().asReadOnlyByteBuffer()).get(0, frames.size());
        }
      }
      for (int i = 0; i < frames.size(); i++) {
        unneeded.set(i, unneeded.get(i) || frames.get(i) == null);
      }
      return unneeded;
    }
  }

  private final NavigableMap<Long, Held> epochs = new TreeMap<>();
  private final EventCounters events;
  private long droppedEpoch = Long.MIN_VALUE;
  private int bytes;
  private int setAside;

  SendBuffer(EventCounters events) {
    this.events = events;
  }

  void setAside(int otherBytes) {
    setAside = otherBytes;
    makeRoom(0);
  }

  /** Whether the largest epoch would fit without the loss of an undelivered frame. */
  boolean hasRoomForAnEpoch() {
    long undelivered = unsentBytes(Long.MIN_VALUE) + Budgets.UNACKNOWLEDGED_BYTES;
    return undelivered + MAX_EPOCH_BYTES <= CAPACITY;
  }

  private void makeRoom(int more) {
    while (!epochs.isEmpty()
        && (setAside + bytes + more > CAPACITY || epochs.size() > Uplink.MAX_EPOCHS)) {
      if (epochs.size() > Uplink.MAX_EPOCHS || !(dropAnswered() || discardDeliveredFrame())) {
        drop(epochs.firstEntry().getValue());
      }
    }
  }

  void add(long epoch, byte[] frame, boolean sealed) {
    makeRoom(frame.length);
    if (epoch != droppedEpoch) {
      Held held = epochs.computeIfAbsent(epoch, Held::new);
      held.frames.add(frame);
      held.bytes += frame.length;
      held.sealed = sealed;
      bytes += frame.length;
    }
  }

  /** One that the coordinators have goes before one that they have lost. */
  private boolean dropAnswered() {
    Optional<Held> victim =
        epochs.values().stream()
            .filter(held -> held.answered)
            .min(Comparator.comparing(held -> !held.heldWhole));
    victim.ifPresent(this::drop);
    return victim.isPresent();
  }

  private boolean discardDeliveredFrame() {
    for (Held held : epochs.values()) {
      if (held.heldWhole) {
        drop(held);
        return true;
      }
      for (int i = held.acknowledged.nextSetBit(0);
          i >= 0;
          i = held.acknowledged.nextSetBit(i + 1)) {
        if (held.frames.get(i) != null) {
          int freed = held.frames.set(i, null).length;
          held.bytes -= freed;
          bytes -= freed;
          return true;
        }
      }
    }
    return false;
  }

  private void drop(Held victim) {
    epochs.remove(victim.epoch);
    bytes -= victim.bytes;
    droppedEpoch = victim.sealed ? droppedEpoch : victim.epoch;
    boolean delivered = victim.answered || victim.isDelivered();
    events.count("epochs_dropped_from_send_buffer", delivered ? 0 : 1);
  }

  /**
   * An epoch with a frame to send: first those that can still be on time, then those that had
   * arrived once, whose revision is due sooner than a backlog's, and last those that only another
   * switch's revision needs. Null if none has.
   */
  @Nullable Held next(long firstTimelyEpoch, boolean timelyOnly) {
    Held next = firstUnsent(epochs.tailMap(firstTimelyEpoch, true), held -> !held.answered);
    if (next == null && !timelyOnly) {
      next = firstUnsent(epochs, held -> !held.answered && held.wasSentWhole);
      next = next == null ? firstUnsent(epochs, held -> !held.answered) : next;
      next = next == null ? firstUnsent(epochs, _ -> true) : next;
    }
    return next;
  }

  private static @Nullable Held firstUnsent(Map<Long, Held> some, Predicate<Held> isDue) {
    for (Held held : some.values()) {
      if (held.isWanted() && isDue.test(held)) {
        return held;
      }
    }
    return null;
  }

  long unsentBytes(long firstEpoch) {
    long sum = 0;
    for (Held held : epochs.values()) {
      sum += held.epoch >= firstEpoch ? held.unsentBytes() : 0;
    }
    return sum;
  }

  /** The oldest sealed epoch before that one which no coordinator is known to have; 0 if none. */
  long oldestUndeliveredBefore(long epoch) {
    for (Held held : epochs.headMap(epoch).values()) {
      if (held.sealed && !held.isDelivered()) {
        return held.epoch;
      }
    }
    return 0;
  }

  long bytesLackedBy(Downstream probeAnswer, long firstEpoch) {
    long sum = 0;
    for (Held held : epochs.tailMap(firstEpoch, true).values()) {
      BitSet unneeded = held.unneededBy(probeAnswer);
      for (int i = unneeded.nextClearBit(0);
          !held.heldWhole && i < held.frames.size();
          i = unneeded.nextClearBit(i + 1)) {
        sum += held.frames.get(i).length;
      }
    }
    return sum;
  }

  /** Starts again with a new home, which is to be sent exactly what it lacks. */
  void restart(Downstream probeAnswer) {
    epochs.values().forEach(held -> held.heldWhole = false);
    dropFinalized(probeAnswer);
    for (Held held : epochs.values()) {
      BitSet unneeded = held.unneededBy(probeAnswer);
      held.wasSentWhole |= held.sealed && held.nextUnsent() == held.frames.size();
      held.sent.andNot(unneeded);
      events.count("frames_resent", held.heldWhole ? 0 : held.sent.cardinality());
      held.sent.clear();
      held.sent.or(unneeded);
      held.acknowledged.clear();
      held.acknowledged.or(unneeded);
    }
  }

  /**
   * Whether that coordinator has every frame that has been sent, of the epochs that it needs. It
   * may lack one of the open epoch, since a busy switch nearly always has a frame on its way, or
   * all of a small one, which is not copied.
   */
  boolean isAllHeldBy(Downstream probeAnswer) {
    for (Held held : epochs.values()) {
      BitSet lacking = (BitSet) held.sent.clone();
      lacking.andNot(held.unneededBy(probeAnswer));
      boolean isFew =
          !held.sealed
              && (lacking.cardinality() == 1 || held.bytes <= Budgets.UNACKNOWLEDGED_BYTES);
      if (!lacking.isEmpty()
          && !isFew
          && !isFinalized(held, probeAnswer)
          && !(held.answered && held.heldWhole)) {
        return false;
      }
    }
    return true;
  }

  /** Lets go of the epochs that a coordinator says are finalized, and notes the others' state. */
  void dropFinalized(Downstream downstream) {
    if (downstream.getWindowStart() <= 0) {
      return;
    }
    for (Iterator<Held> all = epochs.values().iterator(); all.hasNext(); ) {
      Held held = all.next();
      if (isFinalized(held, downstream)) {
        bytes -= held.bytes;
        all.remove();
      }
      held.answered = isIn(downstream.getAnswered(), held, downstream);
      held.heldWhole = isIn(downstream.getHeldWhole(), held, downstream);
    }
  }

  private static boolean isFinalized(Held held, Downstream downstream) {
    return (held.sealed && held.epoch < downstream.getWindowStart())
        || isIn(downstream.getFinalized(), held, downstream);
  }

  private static boolean isIn(long mask, Held held, Downstream downstream) {
    return held.sealed && EpochMasks.contains(mask, held.epoch, downstream);
  }
}
