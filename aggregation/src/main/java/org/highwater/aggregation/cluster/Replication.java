package org.highwater.aggregation.cluster;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import org.highwater.aggregation.store.Contribution;
import org.highwater.aggregation.store.CopyQueue;
import org.highwater.aggregation.store.EpochReports;
import org.highwater.aggregation.store.ReportStore;
import org.highwater.aggregation.store.StoredFrame;
import org.highwater.core.catalog.Placement;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.frame.ReplicatedFrame;
import org.highwater.wire.message.Gap;
import org.jspecify.annotations.Nullable;

/**
 * Sends one peer spare copies of the frames in each epoch's {@link CopyQueue}. There is no queue,
 * only cursors into each stored epoch. A switch has a spare copy for each tolerated failure,
 * numbered from 0. Its first goes before any second one, since one failure is far likelier than
 * two, and then the newest epoch goes first.
 *
 * <p>Last come repairs. A peer that has restarted is sent again all that it held and that is held
 * here, since a revision needs every earlier contributor, and restarts in turn would lose them all.
 * A node that ceases to be an aggregator hands its frames over in the same way.
 *
 * <p>Ahead of everything go the frames that a peer asks for, or that its merge awaits. A report
 * that is split between two homes is whole nowhere, and on full links the copies of an old epoch
 * never get their turn.
 */
final class Replication {
  /** Repairs are numbered as one more spare copy. */
  private static final int REPAIR = Placement.MAX_FAILURES;

  static final int KINDS = REPAIR + 1;

  private static final int WANTED = KINDS;

  private static final class Cursor {
    /** By copy, the index of the next frame to consider. */
    final int[] next = new int[WANTED + 1];

    final List<StoredFrame> repairs = new ArrayList<>();
    final List<StoredFrame> wanted = new ArrayList<>();

    /** By index, the contributions whose frames are among those. */
    final BitSet askedFor = new BitSet();
  }

  private record InFlight(long number, Cursor cursor, int copy, int index, int bytes) {}

  /** By identity, since an epoch may be dropped and opened anew. It is never iterated in order. */
  private final IdentityHashMap<EpochReports, Cursor> cursors = new IdentityHashMap<>();

  private final Deque<InFlight> inFlight = new ArrayDeque<>();
  private long inFlightBytes;
  private long lastNumber;
  private long seenDrops;

  /** What the peer allows, and what is left of it. A frame may overdraw that. */
  private long bytesPerSecond = CopyRate.UNLIMITED;

  private double allowance = Double.POSITIVE_INFINITY;
  private long refilledMs;

  CongestionWindow window = new CongestionWindow();

  void limitTo(long maxBytesPerSecond) {
    bytesPerSecond = Math.max(0, maxBytesPerSecond);
  }

  /** Call it before each {@link #send}. */
  void refill(long now) {
    double perMs = bytesPerSecond / 1e3;
    double added = perMs * Math.min(TimeBudget.HEARTBEAT_MS, now - refilledMs);
    allowance =
        bytesPerSecond == CopyRate.UNLIMITED
            ? Double.POSITIVE_INFINITY
            : Math.min(allowance + Math.max(0, added), perMs * TimeBudget.HEARTBEAT_MS);
    refilledMs = now;
  }

  /**
   * Sends what fits in the window, and returns its bytes.
   *
   * @param copyOf which of a switch's spare copies the peer holds; -1 if none
   * @param copies how many of each switch's are to be sent now
   * @param firstEpoch of earlier ones, only what the peer has asked for is sent now
   */
  long send(
      ReportStore store,
      IntUnaryOperator copyOf,
      int copies,
      long firstEpoch,
      long maxBytes,
      BiConsumer<byte[], ByteBuffer> link) {
    forgetDropped(store);
    long before = inFlightBytes;
    for (int turn = -1; turn < copies; turn++) {
      int copy = turn < 0 ? WANTED : turn;
      long first = copy == WANTED ? Long.MIN_VALUE : firstEpoch;
      for (EpochReports reports : store.epochs().tailMap(first, true).descendingMap().values()) {
        Cursor cursor = cursors.computeIfAbsent(reports, unused -> new Cursor());
        List<StoredFrame> frames =
            switch (copy) {
              case WANTED -> cursor.wanted;
              case REPAIR -> cursor.repairs;
              default -> reports.toCopy().frames();
            };
        int[] next = cursor.next;
        for (;
            next[copy] < frames.size() && isAllowed() && window.hasRoom(inFlightBytes, maxBytes);
            next[copy]++) {
          StoredFrame frame = frames.get(next[copy]);
          Contribution from = frame.from();
          int held = copyOf.applyAsInt(from.device());
          boolean isDue = copy == WANTED || (copy == REPAIR ? held >= 0 : held == copy);
          if (isDue && !frame.isInMemory()) {
            // Reading a costly epoch back for a mere copy would displace what merges need.
            if (!from.isDamaged() && (copy == WANTED || reports.isLight())) {
              reports.fetch(frames.subList(next[copy], frames.size()));
              break;
            }
          } else if (isDue) {
            link.accept(
                ReplicatedFrame.head(
                    from.device(), from.incarnation(), frame.certificate(), ++lastNumber),
                frame.buffer());
            inFlight.add(new InFlight(lastNumber, cursor, copy, next[copy], frame.length()));
            inFlightBytes += frame.length();
            allowance -= frame.length();
          }
        }
      }
    }
    return inFlightBytes - before;
  }

  /** Takes the peer's word that it lacks some frames of a switch whose seal it has. */
  void onGap(EpochReports reports, Gap gap) {
    sendAhead(reports, reports.contribution(gap.getDevice(), gap.getIncarnation()), gap.getBelow());
  }

  /** Sends a run's frames with lower sequence numbers than this ahead of all copies, once. */
  void sendAhead(EpochReports reports, @Nullable Contribution run, int belowSequence) {
    Cursor cursor = cursors.computeIfAbsent(reports, unused -> new Cursor());
    if (run != null && !run.isDamaged() && !cursor.askedFor.get(run.index())) {
      cursor.askedFor.set(run.index());
      run.frames().stream()
          .filter(frame -> frame.sequence() < belowSequence)
          .forEach(cursor.wanted::add);
    }
  }

  private void forgetDropped(ReportStore store) {
    if (seenDrops != store.drops()) {
      seenDrops = store.drops();
      cursors.keySet().removeIf(reports -> store.epochs().get(reports.epoch()) != reports);
    }
  }

  /** What is in a socket cannot be held back, so under a limit little may be there. */
  private boolean isAllowed() {
    return allowance > 0 && inFlightBytes <= bytesPerSecond / 5;
  }

  long lastNumber() {
    return lastNumber;
  }

  void acknowledge(long number) {
    while (!inFlight.isEmpty() && inFlight.peek().number() <= number) {
      inFlightBytes -= inFlight.poll().bytes();
    }
  }

  boolean isRepairing() {
    return cursors.values().stream().anyMatch(each -> each.next[REPAIR] < each.repairs.size())
        || inFlight.stream().anyMatch(copy -> copy.copy() == REPAIR);
  }

  /** The connection is gone, and with it whatever was not acknowledged. */
  void rewind() {
    for (InFlight lost : inFlight) {
      int[] next = lost.cursor().next;
      next[lost.copy()] = Math.min(next[lost.copy()], lost.index());
    }
    inFlight.clear();
    inFlightBytes = 0;
    window = new CongestionWindow();
  }

  /** Repairs these switches' frames in the epochs that are copied whole. */
  void sendAgain(ReportStore store, IntPredicate devices) {
    for (EpochReports reports : store.epochs().values()) {
      Cursor cursor = cursors.get(reports);
      if (cursor != null && reports.toCopy().copiesAll()) {
        reports.toCopy().frames().subList(0, cursor.next[0]).stream()
            .filter(frame -> devices.test(frame.from().device()))
            .forEach(cursor.repairs::add);
      }
    }
  }

  /**
   * For a peer that may hold nothing, as after a restart. Epochs that still lack answers are copied
   * anew, and go first.
   */
  void sendAllAgain(ReportStore store, long firstOpenEpoch) {
    cursors.clear();
    for (EpochReports reports : store.epochs().values()) {
      Cursor cursor = new Cursor();
      cursor.repairs.addAll(reports.spareFrames());
      if (reports.epoch() < firstOpenEpoch) {
        cursor.repairs.addAll(reports.toCopy().frames());
        Arrays.fill(cursor.next, 0, REPAIR, reports.toCopy().frames().size());
      }
      cursors.put(reports, cursor);
    }
  }
}
