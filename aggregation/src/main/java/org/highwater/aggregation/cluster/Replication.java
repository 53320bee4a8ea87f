package org.highwater.aggregation.cluster;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import org.highwater.aggregation.store.Contribution;
import org.highwater.aggregation.store.EpochReports;
import org.highwater.aggregation.store.ReportStore;
import org.highwater.aggregation.store.StoredFrame;
import org.highwater.core.catalog.Placement;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.frame.ReplicatedFrame;

/**
 * Sends one peer spare copies of the frames that switches sent to this coordinator. There is no
 * queue, only cursors into each stored epoch. A switch has a spare copy for each tolerated failure,
 * numbered from 0. Its first goes before any second one, since one failure is far likelier than
 * two, and then the newest epoch goes first. No answer waits for a spare copy.
 */
final class Replication {

  private record InFlight(long number, long epoch, int copy, int index, int bytes) {}

  /** By epoch and copy, the index of the next of its own frames to consider. */
  private final Map<Long, int[]> cursors = new HashMap<>();

  private final Deque<InFlight> inFlight = new ArrayDeque<>();
  private long inFlightBytes;
  private long lastNumber;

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
   */
  long send(
      ReportStore store,
      IntUnaryOperator copyOf,
      int copies,
      long maxBytes,
      Consumer<byte[]> link) {
    cursors.keySet().retainAll(store.epochs().keySet());
    long before = inFlightBytes;
    for (int copy = 0; copy < copies; copy++) {
      for (EpochReports reports : store.epochs().descendingMap().values()) {
        List<StoredFrame> frames = reports.ownFrames();
        int[] next =
            cursors.computeIfAbsent(reports.epoch(), epoch -> new int[Placement.MAX_FAILURES]);
        for (;
            next[copy] < frames.size() && isAllowed() && window.hasRoom(inFlightBytes, maxBytes);
            next[copy]++) {
          StoredFrame frame = frames.get(next[copy]);
          Contribution from = frame.from();
          if (copyOf.applyAsInt(from.device()) == copy) {
            link.accept(
                ReplicatedFrame.write(
                    from.device(),
                    from.incarnation(),
                    frame.certificate(),
                    ++lastNumber,
                    frame.message()));
            inFlight.add(
                new InFlight(lastNumber, reports.epoch(), copy, next[copy], frame.length()));
            inFlightBytes += frame.length();
            allowance -= frame.length();
          }
        }
      }
    }
    return inFlightBytes - before;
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

  /** Whether the peer has acknowledged every copy that it is owed of this epoch. */
  boolean isComplete(EpochReports reports) {
    int[] next = cursors.getOrDefault(reports.epoch(), new int[Placement.MAX_FAILURES]);
    return Math.min(next[0], next[1]) == reports.ownFrames().size()
        && inFlight.stream().noneMatch(copy -> copy.epoch() == reports.epoch());
  }

  /** The connection is gone, and with it whatever was not acknowledged. */
  void rewind() {
    for (InFlight lost : inFlight) {
      int[] next = cursors.get(lost.epoch());
      if (next != null) {
        next[lost.copy()] = Math.min(next[lost.copy()], lost.index());
      }
    }
    inFlight.clear();
    inFlightBytes = 0;
    window = new CongestionWindow();
  }

  /** The peer has restarted. It is sent again only the epochs that still lack answers. */
  void restartFrom(long firstOpenEpoch) {
    cursors.keySet().removeIf(epoch -> epoch >= firstOpenEpoch);
  }
}
