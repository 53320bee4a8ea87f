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
import java.util.stream.IntStream;
import org.highwater.core.plan.Budgets;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.wire.codec.EpochNeeds;
import org.highwater.wire.codec.EpochNeeds.Need;
import org.highwater.wire.message.Downstream;
import org.highwater.wire.message.HeldFrames;
import org.highwater.wire.message.SwitchStatus;
import org.jspecify.annotations.Nullable;

/**
 * A switch's frames, kept until no revision can need them. Measuring never reads it. Once they take
 * half of its memory, the oldest move to the {@link Spool}.
 *
 * <p>A report is delivered only when an answer has it, and an acknowledgement only paces the
 * sender. A frame that can be on time is sent unasked. Of the others the home says which it needs,
 * and it may ask for any of them again.
 *
 * <p>The memory fills only if the disk is full, broken or slower than the uplink. Whole epochs are
 * then given up: first those that the coordinators have, and then the oldest.
 */
final class SendBuffer {
  /** Leaves room for the frame and the blocks that are being built, and for frames read back. */
  static final int CAPACITY = Budgets.SEND_BUFFER_BYTES - 300_000 - FrameStore.READ_AHEAD_BYTES;

  /** The other half takes the frames that are made while the disk is at work. */
  static final int SPILL_ABOVE_BYTES = CAPACITY / 2;

  /** One epoch's frames, by sequence number. */
  static final class Held {
    final long epoch;
    private final List<FrameStore.Entry> frames = new ArrayList<>();

    /** Those that the present home has been sent, or had already. */
    final BitSet sent = new BitSet();

    /** Those of them that it is known to have. */
    final BitSet acknowledged = new BitSet();

    private int bytes;
    private boolean sealed;

    /** Whether an earlier home was sent all of it. */
    private boolean wasSentWhole;

    /** Whether it is of only part of its epoch, and so can be in no answer. */
    private boolean partial;

    /** As a home last said, an answer has it. */
    private boolean answered;

    /** As the present home last said; null if that only stores, or has yet to say. */
    private @Nullable Need need;

    Held(long epoch) {
      this.epoch = epoch;
    }

    /** The first that has yet to be sent; the number of frames if there is none. */
    int nextUnsent() {
      return Math.min(frames.size(), sent.nextClearBit(0));
    }

    private boolean isAllAcknowledged() {
      return acknowledged.cardinality() == frames.size();
    }

    /** Whether the coordinators have asked for it, or would if they had room. */
    private boolean isLacked() {
      return switch (need) {
        case null -> !answered && !isAllAcknowledged();
        case LATER -> !answered;
        case WANTED, WANTED_AGAIN -> true;
        case HELD, ANSWERED, FINISHED -> false;
      };
    }

    private boolean isWanted(long firstTimelyEpoch) {
      return nextUnsent() < frames.size()
          && isLacked()
          && (need != Need.LATER || epoch >= firstTimelyEpoch);
    }

    private long unsentBytes() {
      long sum = 0;
      for (int i = nextUnsent(); i < frames.size(); i = sent.nextClearBit(i + 1)) {
        sum += frames.get(i).length;
      }
      return sum;
    }

    /** Those that a new home need not be sent. */
    private BitSet unneededBy(Downstream probeAnswer) {
      for (HeldFrames held : probeAnswer.getHeldList()) {
        if (held.getEpoch() == epoch) {
          return BitSet.valueOf(held.getSequences().asReadOnlyByteBuffer()).get(0, frames.size());
        }
      }
      return new BitSet();
    }
  }

  private static final Comparator<Held> LEAST_NEEDED_FIRST =
      Comparator.comparing((Held held) -> !held.answered)
          .thenComparing(held -> !held.sealed || held.isLacked())
          .thenComparingLong(held -> held.epoch);

  private final NavigableMap<Long, Held> epochs = new TreeMap<>();
  private final EventCounters events;
  private final Clock clock;
  private final FrameStore store;
  private long spilledMs;
  private long droppedEpoch = Long.MIN_VALUE;
  private int setAside;

  SendBuffer(Clock clock, EventCounters events) {
    this.clock = clock;
    this.events = events;
    store = new FrameStore(events);
  }

  void spoolTo(Spool spool) {
    store.spoolTo(spool);
  }

  long spooledBytes() {
    return store.spooledBytes();
  }

  boolean isSpillingSince(long ms) {
    return store.isWriting() && spilledMs > ms;
  }

  /** Takes the result of a write, and says whether the disk is still at work. */
  boolean pollDisk() {
    if (store.finishWrite()) {
      spill();
    }
    return store.isWriting() || store.isReading();
  }

  void setAside(int otherBytes) {
    boolean grows = otherBytes > setAside;
    setAside = otherBytes;
    makeRoom(0);
    if (grows) {
      spill();
    }
  }

  void add(long epoch, byte[] frame, boolean sealed) {
    makeRoom(frame.length);
    if (epoch != droppedEpoch) {
      Held held = epochs.computeIfAbsent(epoch, Held::new);
      held.frames.add(store.add(frame));
      held.bytes += frame.length;
      held.sealed = sealed;
    }
    if (epochs.size() > Uplink.MAX_EPOCHS) {
      drop(epochs.firstEntry().getValue());
    }
    // A write that has failed is tried again here, so a full disk is asked once for each frame.
    spill();
  }

  /** Call it after the epoch's last frame was added, if that is a partial seal. */
  void markPartial(long epoch) {
    Held held = epochs.get(epoch);
    if (held != null) {
      held.partial = true;
    }
  }

  private void spill() {
    if (!store.isWriting() && setAside + store.memoryBytes() > SPILL_ABOVE_BYTES) {
      spilledMs = clock.monotonicMs();
      store.spill(epochs.values().stream().map(held -> held.frames).flatMap(List::stream));
    }
  }

  private void makeRoom(int more) {
    pollDisk();
    while (setAside + store.memoryBytes() + more > CAPACITY) {
      Optional<Held> victim =
          epochs.values().stream()
              .filter(held -> held.frames.stream().anyMatch(FrameStore.Entry::isOnlyInMemory))
              .min(LEAST_NEEDED_FIRST);
      if (victim.isEmpty()) {
        return;
      }
      drop(victim.get());
    }
  }

  private void drop(Held victim) {
    epochs.remove(victim.epoch);
    store.release(victim.frames);
    droppedEpoch = victim.sealed ? droppedEpoch : victim.epoch;
    boolean delivered = victim.sealed && (victim.answered || !victim.isLacked());
    events.count("epochs_dropped_from_send_buffer", delivered ? 0 : 1);
  }

  /** Lets go of every frame. */
  void clear() {
    epochs.values().forEach(held -> store.release(held.frames));
    epochs.clear();
    droppedEpoch = Long.MIN_VALUE;
  }

  void close() {
    clear();
    store.close();
  }

  /**
   * The epoch's first frame that has yet to be sent. If that is spooled, this begins to read it
   * back, and returns null until it is here. An epoch that the disk has damaged is given up.
   */
  byte @Nullable [] nextFrameOf(Held held) {
    int first = held.nextUnsent();
    byte[] frame = store.bytesOf(held.frames.get(first));
    if (frame == null && store.isUnreadable(held.frames.get(first))) {
      events.count("spool_reads_failed");
      drop(held);
    } else if (frame == null) {
      store.readAhead(
          IntStream.iterate(first, i -> i < held.frames.size(), i -> held.sent.nextClearBit(i + 1))
              .mapToObj(held.frames::get));
    }
    return frame;
  }

  /**
   * A wanted epoch with a frame to send; null if there is none. Those that can still be on time go
   * first. Then come those of the last 30 s that had arrived once, whose revision is due sooner
   * than a backlog's. The others go from the oldest, in the order in which the coordinators finish
   * them.
   */
  @Nullable Held next(long firstTimelyEpoch, boolean timelyOnly) {
    Predicate<Held> wanted = held -> held.isWanted(firstTimelyEpoch);
    Predicate<Held> unanswered = wanted.and(held -> !held.answered);
    Held next = first(epochs.tailMap(firstTimelyEpoch, true), unanswered);
    if (next == null && !timelyOnly) {
      Predicate<Held> hadArrived = unanswered.and(held -> held.wasSentWhole);
      long firstRecent = firstTimelyEpoch - Epochs.LATE_REPORT_MS / Epochs.LENGTH_MS;
      next = first(epochs.tailMap(firstRecent, true), hadArrived);

      next = next == null ? first(epochs, wanted) : next;
    }
    return next;
  }

  private static @Nullable Held first(Map<Long, Held> some, Predicate<Held> isDue) {
    for (Held held : some.values()) {
      if (isDue.test(held)) {
        return held;
      }
    }
    return null;
  }

  boolean isUnanswered(long epoch) {
    Held held = epochs.get(epoch);
    return held != null && !held.partial && !held.answered;
  }

  /** Sent or not; 0 if the epoch is not held. */
  int bytesOf(long epoch) {
    Held held = epochs.get(epoch);
    return held == null ? 0 : held.bytes;
  }

  /** Of the wanted epochs from the first to the last. */
  long unsentBytes(long firstEpoch, long lastEpoch, long firstTimelyEpoch) {
    long sum = 0;
    for (Held held : epochs.subMap(firstEpoch, true, lastEpoch, true).values()) {
      sum += held.isWanted(firstTimelyEpoch) ? held.unsentBytes() : 0;
    }
    return sum;
  }

  /** Tells what it still owes of the epochs before that one. */
  void describeDebts(long firstTimelyEpoch, SwitchStatus.Builder status) {
    for (Held held : epochs.headMap(firstTimelyEpoch, false).descendingMap().values()) {
      if (held.sealed && !held.partial && held.isLacked()) {
        status.setOldestUndeliveredEpoch(held.epoch);
      }
      if (held.sealed && !held.partial && !held.answered) {
        status.setOldestUnansweredEpoch(held.epoch);
      }
    }
  }

  int largestEpochBytes() {
    return epochs.values().stream().mapToInt(held -> held.bytes).max().orElse(0);
  }

  long bytesLackedBy(Downstream probeAnswer, long firstEpoch) {
    long sum = 0;
    for (Held held : epochs.tailMap(firstEpoch, true).values()) {
      BitSet unneeded = held.unneededBy(probeAnswer);
      for (int i = unneeded.nextClearBit(0);
          !held.answered && i < held.frames.size();
          i = unneeded.nextClearBit(i + 1)) {
        sum += held.frames.get(i).length;
      }
    }
    return sum;
  }

  /** Starts again with a new home, which is to be sent exactly what it lacks. */
  void restart(Downstream probeAnswer) {
    epochs.values().forEach(held -> held.need = null);
    noteNeeds(probeAnswer);
    for (Held held : epochs.values()) {
      sendAllBut(held, held.unneededBy(probeAnswer));
    }
  }

  private void sendAllBut(Held held, BitSet unneeded) {
    held.wasSentWhole |= held.sealed && held.nextUnsent() == held.frames.size();
    held.acknowledged.clear();
    held.acknowledged.or(unneeded);
    held.sent.andNot(unneeded);
    events.count("frames_resent", held.isLacked() ? held.sent.cardinality() : 0);
    held.sent.clear();
    held.sent.or(unneeded);
  }

  /**
   * Whether that coordinator has every frame that has been sent, of the epochs that are in no
   * answer. It may lack one of the open epoch, since a busy switch nearly always has a frame on its
   * way, or all of a small one, which is not copied.
   */
  boolean isAllHeldBy(Downstream probeAnswer) {
    EpochNeeds needs = new EpochNeeds(probeAnswer);
    for (Held held : epochs.values()) {
      BitSet lacking = (BitSet) held.sent.clone();
      lacking.andNot(held.unneededBy(probeAnswer));
      boolean isFew =
          !held.sealed
              && (lacking.cardinality() == 1 || held.bytes <= Budgets.UNACKNOWLEDGED_BYTES);
      Need need = needs.of(held.epoch);
      boolean isFinished = held.sealed && (need == Need.FINISHED || need == Need.ANSWERED);
      if (!lacking.isEmpty()
          && !isFew
          && !isFinished
          && !held.answered
          && held.need != Need.LATER) {
        return false;
      }
    }
    return true;
  }

  /**
   * Takes a message of the home, after its acknowledgements. If the home has acknowledged every
   * frame of an epoch and still wants it, it has dropped some, and those are sent again.
   */
  void hear(Downstream downstream) {
    noteNeeds(downstream);
    if (downstream.getNeedsCount() > 0) {
      for (Held held : epochs.values()) {
        if (held.need != null
            && held.need.asksForFrames()
            && held.sealed
            && held.isAllAcknowledged()) {
          sendAllBut(held, held.unneededBy(downstream));
        }
      }
    }
  }

  /** Lets go of the finished epochs. One that is still open stays, whatever a coordinator says. */
  private void noteNeeds(Downstream downstream) {
    if (downstream.getWindowStart() <= 0) {
      return;
    }
    EpochNeeds needs = new EpochNeeds(downstream);
    for (Iterator<Held> all = epochs.values().iterator(); all.hasNext(); ) {
      Held held = all.next();
      Need need = needs.of(held.epoch);
      if (held.sealed && need == Need.FINISHED) {
        store.release(held.frames);
        all.remove();
      } else if (downstream.getNeedsCount() > 0 && !held.sealed) {
        held.need = need == Need.LATER ? need : null;
      } else if (downstream.getNeedsCount() > 0) {
        held.need = need;
        held.answered =
            need == Need.ANSWERED
                || need == Need.WANTED_AGAIN
                || (need == Need.LATER && held.answered);
      }
    }
  }
}
