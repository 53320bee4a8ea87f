package org.highwater.aggregation.store;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Collections;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.highwater.aggregation.store.EpochReports.Outcome;
import org.highwater.wire.frame.FrameHead;

/**
 * The epochs whose frames a coordinator holds. Used by one thread.
 *
 * <p>The <em>present</em> is the last closed epoch and all later ones, and it may have the whole
 * pool. The past is a cache, which gives way to it in {@linkplain #cachePast a given order}.
 */
public final class ReportStore {
  /** Frames from a switch whose clock is this many epochs fast are still held. */
  public static final int EPOCHS_AHEAD = 6;

  private final ChunkPool pool;
  private final LongSupplier currentEpoch;
  private final NavigableMap<Long, EpochReports> epochs = new TreeMap<>();

  /** Epochs of the window that take no more frames. */
  private final NavigableSet<Long> closed = new TreeSet<>();

  private final Map<Outcome, Counter> outcomes = new EnumMap<>(Outcome.class);
  private final Counter evicted;
  private CopyQueue lastOpened = new CopyQueue();
  private LongSet revoked = LongSet.of();
  private LongFunction<BitSet> spared = epoch -> new BitSet();
  private LongPredicate opensPast = _ -> true;
  private LongPredicate isPulled = _ -> false;
  private final Deque<Long> evictionOrder = new ArrayDeque<>();
  private long firstEpoch = Long.MAX_VALUE;
  private long oldestArrival = Long.MAX_VALUE;

  private long drops;

  /** What its epochs take of the pool. */
  private long frameBytes;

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
                "Past epochs whose frames were dropped for lack of memory. Switches keep them")
            .register(metrics);
    Gauge.builder("highwater.held.report.bytes", pool, ChunkPool::usedBytes)
        .description("Reports held for merging and revising, as frames and as rows")
        .register(metrics);
  }

  /** For a switch without a certificate, as in a merge within one process. */
  public void add(int device, long incarnation, byte[] message, boolean fromSwitch) {
    add(device, incarnation, 0, message, fromSwitch);
  }

  /**
   * @param certificate the lowest 64 bits of the serial number with which the switch sent it
   * @param message the frame as its switch sent it
   * @param fromSwitch false for a spare copy
   */
  public Outcome add(
      int device, long incarnation, long certificate, byte[] message, boolean fromSwitch) {
    return add(device, incarnation, certificate, ByteBuffer.wrap(message), fromSwitch);
  }

  /** The same, for the rest of a buffer that has an array. */
  public Outcome add(
      int device, long incarnation, long certificate, ByteBuffer message, boolean fromSwitch) {
    return add(device, incarnation, certificate, message, fromSwitch, opensPast);
  }

  /** For a frame that had been kept elsewhere, in room that was set aside for it. */
  public void restore(
      int device, long incarnation, long certificate, ByteBuffer message, boolean fromSwitch) {
    add(device, incarnation, certificate, message, fromSwitch, _ -> true);
  }

  private Outcome add(
      int device,
      long incarnation,
      long certificate,
      ByteBuffer message,
      boolean fromSwitch,
      LongPredicate opens) {
    FrameHead head = FrameHead.read(message);
    long epoch = head.epoch();
    Outcome outcome = Outcome.OUT_OF_WINDOW;
    if (revoked.contains(certificate) && (fromSwitch || !spared.apply(epoch).get(device))) {
      outcome = Outcome.REVOKED;
    } else if (epoch >= firstEpoch && epoch <= lastEpoch() && !closed.contains(epoch)) {
      outcome = Outcome.NO_ROOM;
      if (epoch >= currentEpoch.getAsLong() - 1
          || (hasRoomForLateFrames() && (epochs.containsKey(epoch) || opens.test(epoch)))) {
        EpochReports reports = open(epoch);
        long before = reports.arena().bytes();
        outcome = reports.add(device, incarnation, certificate, head, message, fromSwitch);
        frameBytes += reports.arena().bytes() - before;
      }
    }
    if (fromSwitch && outcome == Outcome.KEPT) {
      oldestArrival = Math.min(oldestArrival, epoch);
    }
    requireNonNull(outcomes.get(outcome)).increment();
    return outcome;
  }

  /** The last epoch whose frames it takes. */
  public long lastEpoch() {
    return currentEpoch.getAsLong() + EPOCHS_AHEAD;
  }

  /** The last eighth of the pool is the present's alone. */
  public boolean hasRoomForLateFrames() {
    return !pool.isNearlyFull();
  }

  /** Whether more frames of that run of a switch could make a report of it here. */
  public boolean lacks(long epoch, int device, long incarnation) {
    EpochReports reports = epochs.get(epoch);
    return reports == null ? !closed.contains(epoch) : reports.lacks(device, incarnation);
  }

  /** What the frames of a backlog may take at once: a quarter of the pool. */
  public long backfillBytes() {
    return pool.limitBytes() / 4;
  }

  /**
   * Whether frames take over a third of the pool. Spare copies of past epochs would then displace
   * the only copies of others, and so would the rows of several merges at once.
   */
  public boolean isCrowded() {
    return 3 * frameBytes > pool.limitBytes();
  }

  /**
   * @param opens whether a frame of a past epoch that is not held is taken
   * @param isPulled whether an epoch is evicted only for the last eighth of the pool
   * @param leastWorthFirst the past epochs that are held, with the pulled ones last
   */
  public void cachePast(LongPredicate opens, LongPredicate isPulled, List<Long> leastWorthFirst) {
    opensPast = opens;
    this.isPulled = isPulled;
    evictionOrder.clear();
    evictionOrder.addAll(leastWorthFirst);
  }

  private EpochReports open(long epoch) {
    EpochReports reports = epochs.get(epoch);
    if (reports == null) {
      reports = new EpochReports(epoch, pool);
      epochs.put(epoch, reports);
      reports.toCopy().expectAsMuchAs(lastOpened);
      lastOpened = epoch >= currentEpoch.getAsLong() - 1 ? reports.toCopy() : lastOpened;
    }
    return reports;
  }

  /**
   * Drops what was sent with these certificates, and takes no more of it.
   *
   * @param spared by epoch, the switches whose frames stay all the same, and are still taken from
   *     peers
   */
  public void revoke(Set<BigInteger> serials, LongFunction<BitSet> spared) {
    revoked = certificates(serials);
    this.spared = spared;
    epochs.forEach((epoch, held) -> held.drop(revoked, spared.apply(epoch)));
  }

  boolean isRevoked(long certificate) {
    return revoked.contains(certificate);
  }

  /** As frames name them. */
  public static LongSet certificates(Set<BigInteger> serials) {
    return LongOpenHashSet.toSet(serials.stream().mapToLong(BigInteger::longValue));
  }

  /** The oldest epoch that a switch has added to since the last call; Long.MAX_VALUE if none. */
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
    drop(epoch);
  }

  private void drop(long epoch) {
    EpochReports dropped = epochs.remove(epoch);
    if (dropped != null) {
      frameBytes -= dropped.arena().bytes();
      dropped.arena().release();
      drops++;
    }
  }

  /** How many epochs have left {@link #epochs}. */
  public long drops() {
    return drops;
  }

  /**
   * The bytes that it can add, while so many times what it holds leaves half of the pool free.
   * Decoded rows do not count: they can be made again, and are freed once half is used.
   */
  public long roomFor(int copies) {
    return pool.limitBytes() / (2L * copies) - frameBytes;
  }

  /** Drops as many bytes of past epochs as the pool is short of. */
  public void evict() {
    long shortBytes = pool.bytesBeyondLow();
    while (shortBytes > 0
        && !evictionOrder.isEmpty()
        && (!isPulled.test(evictionOrder.element()) || pool.isNearlyFull())) {
      EpochReports victim = epochs.get(evictionOrder.remove());
      if (victim != null) {
        shortBytes -= victim.arena().bytes();
        evicted.increment();
        drop(victim.epoch());
      }
    }
  }

  /** A view, by rising epoch. */
  public NavigableMap<Long, EpochReports> epochs() {
    return Collections.unmodifiableNavigableMap(epochs);
  }
}
