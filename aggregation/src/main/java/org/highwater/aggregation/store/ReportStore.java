package org.highwater.aggregation.store;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.highwater.aggregation.store.EpochReports.Outcome;
import org.highwater.wire.frame.FrameHead;

/** The epochs whose frames a coordinator holds. Used by one thread. */
public final class ReportStore {
  /** Frames from a switch whose clock is this many epochs fast are still held. */
  private static final int EPOCHS_AHEAD = 6;

  private final ChunkPool pool;
  private final LongSupplier currentEpoch;
  private final NavigableMap<Long, EpochReports> epochs = new TreeMap<>();

  /** Epochs of the window that take no more frames. */
  private final NavigableSet<Long> closed = new TreeSet<>();

  private final Map<Outcome, Counter> outcomes = new EnumMap<>(Outcome.class);
  private final Counter evicted;
  private long firstEpoch = Long.MAX_VALUE;
  private long oldestArrival = Long.MAX_VALUE;

  /**
   * @param currentEpoch asked for each frame, since after a long pause frames come before any tick
   */
  public ReportStore(ChunkPool pool, LongSupplier currentEpoch, MeterRegistry metrics) {
    this.pool = pool;
    this.currentEpoch = currentEpoch;
    for (Outcome outcome : Outcome.values()) {
      outcomes.put(
          outcome,
          Counter.builder("highwater.frames")
              .description("Frames of reports, by what became of them")
              .tag("outcome", outcome.name().toLowerCase(Locale.ROOT))
              .register(metrics));
    }
    evicted =
        Counter.builder("highwater.epochs.evicted")
            .description(
                "Epochs whose reports were dropped for lack of memory, ending their revisions")
            .register(metrics);
    Gauge.builder("highwater.held.report.bytes", pool, ChunkPool::usedBytes)
        .description("Reports held for merging and revising, as frames and as rows")
        .register(metrics);
  }

  /**
   * @param message the frame as its switch sent it
   * @param fromSwitch false for a spare copy
   */
  public void add(int device, long incarnation, byte[] message, boolean fromSwitch) {
    FrameHead head = FrameHead.read(message);
    long epoch = head.epoch();
    Outcome outcome = Outcome.OUT_OF_WINDOW;
    if (epoch >= firstEpoch
        && epoch <= currentEpoch.getAsLong() + EPOCHS_AHEAD
        && !closed.contains(epoch)) {
      outcome =
          epochs
              .computeIfAbsent(epoch, unused -> new EpochReports(epoch, pool))
              .add(device, incarnation, head, message, fromSwitch);
    }
    oldestArrival = outcome == Outcome.KEPT ? Math.min(oldestArrival, epoch) : oldestArrival;
    requireNonNull(outcomes.get(outcome)).increment();
  }

  /** The oldest epoch that gained a frame since the last call; Long.MAX_VALUE if none did. */
  public long takeOldestArrival() {
    long oldest = oldestArrival;
    oldestArrival = Long.MAX_VALUE;
    return oldest;
  }

  /** Drops the epochs before this one, and takes no more of their frames. */
  public void setFirstEpoch(long first) {
    firstEpoch = first;
    while (!epochs.isEmpty() && epochs.firstKey() < first) {
      close(epochs.firstKey());
    }
    closed.headSet(first).clear();
  }

  /** Drops an epoch, and takes no more of its frames. */
  public void close(long epoch) {
    closed.add(epoch);
    EpochReports dropped = epochs.remove(epoch);
    if (dropped != null) {
      dropped.arena().release();
    }
  }

  /** Makes room by dropping the oldest epoch, unless it is one that can still be on time. */
  public void evictOldest() {
    if (!epochs.isEmpty() && epochs.firstKey() < currentEpoch.getAsLong() - 1) {
      evicted.increment();
      close(epochs.firstKey());
    }
  }

  /** A view, by rising epoch. */
  public NavigableMap<Long, EpochReports> epochs() {
    return Collections.unmodifiableNavigableMap(epochs);
  }
}
