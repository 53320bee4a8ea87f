package org.highwater.aggregation.store;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.highwater.aggregation.store.EpochReports.Outcome;
import org.highwater.wire.frame.FrameHead;
import org.highwater.wire.frame.ReplicatedFrame;

/**
 * The epochs whose frames a coordinator holds. Used by one thread.
 *
 * <p>The <em>present</em> is the last closed epoch and all later ones, and it may have the whole
 * pool. The past gives way to it: first what is on the disk, and then the rest, in {@linkplain
 * #cachePast a given order}.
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
  private final Counter droppedSettled;
  private CopyQueue lastOpened = new CopyQueue();
  private LongSet revoked = LongSet.of();
  private LongFunction<BitSet> spared = epoch -> new BitSet();
  private LongPredicate opensPast = _ -> true;
  private LongPredicate isPulled = _ -> false;
  private List<Long> evictionOrder = List.of();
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
                "Past epochs whose unsaved frames were dropped for lack of memory. Switches keep them")
            .register(metrics);
    droppedSettled =
        Counter.builder("highwater.epochs.settled.dropped")
            .description(
                "Epochs that waited only for a long silent switch, and gave up their room. Switches keep them")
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

  /**
   * For a frame that an earlier process saved.
   *
   * @param start its record, at least up to the end of its head
   */
  void restoreOnDisk(ReplicatedFrame start, ReportDisk.Place place, boolean isOwn) {
    FrameHead head = FrameHead.read(start.frame());
    if (!revoked.contains(start.certificate()) && isInWindow(head.epoch())) {
      EpochReports reports = open(head.epoch());
      if (reports.addSaved(start, head, place) == Outcome.KEPT && isOwn) {
        reports.takeOver(start.device());
      }
    }
  }

  /** Takes the bytes of a frame that was read back, if there is room. */
  void putBack(EpochReports reports, StoredFrame frame, ByteBuffer message) {
    long before = reports.arena().bytes();
    reports.put(frame, message);
    frameBytes += reports.arena().bytes() - before;
  }

  private boolean isInWindow(long epoch) {
    return epoch >= firstEpoch && epoch <= lastEpoch() && !closed.contains(epoch);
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
    } else if (isInWindow(epoch)) {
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
    evictionOrder = leastWorthFirst;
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

  /** Drops an epoch from memory and disk. Its switches can be asked for it again. */
  public void dropSettled(long epoch) {
    droppedSettled.increment();
    drop(epoch);
  }

  private void drop(long epoch) {
    EpochReports dropped = epochs.remove(epoch);
    if (dropped != null) {
      frameBytes -= dropped.arena().bytes();
      dropped.release();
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

  /** Whether frames take over a quarter of the pool, so that those on the disk leave it. */
  public boolean wantsFramesSaved() {
    return 4 * frameBytes > pool.limitBytes();
  }

  /**
   * Frees the memory of past epochs. Those that are saved go early, since that loses nothing. If
   * the pool is low all the same, unsaved spare copies go next, and this node's own switches last.
   */
  public void evict() {
    evictSaved();
    evictWhile(pool::isLow, held -> held.unsavedOwn().isEmpty());
    evictWhile(pool::isLow, held -> !isPulled.test(held.epoch()) || pool.isNearlyFull());
    long shortBytes = pool.isNearlyFull() ? pool.bytesBeyondLow() : 0;
    // What is left is being merged, and a merge fails if its epoch is dropped.
    for (int i = 0; i < evictionOrder.size() && shortBytes > 0; i++) {
      EpochReports held = epochs.get(evictionOrder.get(i));
      if (held != null && held.arena().bytes() > 0) {
        shortBytes -= held.arena().bytes();
        evicted.increment();
        drop(held.epoch());
      }
    }
  }

  /** The first step of {@link #evict}, which loses nothing. */
  public void evictSaved() {
    evictWhile(
        () -> wantsFramesSaved() || pool.isLow(),
        held -> held.unsavedOwn().isEmpty() && held.unsavedSpares().isEmpty());
  }

  private void evictWhile(BooleanSupplier isShort, Predicate<EpochReports> mayGo) {
    for (int i = 0; i < evictionOrder.size() && isShort.getAsBoolean(); i++) {
      EpochReports held = epochs.get(evictionOrder.get(i));
      if (held != null
          && held.arena().bytes() > 0
          && !held.arena().isShared()
          && mayGo.test(held)) {
        evicted.increment(held.unsavedOwn().isEmpty() ? 0 : 1);
        frameBytes -= held.arena().bytes();
        held.leaveMemory();
        if (held.bytes() == 0) {
          drop(held.epoch());
        }
      }
    }
  }

  /** A view, by rising epoch. */
  public NavigableMap<Long, EpochReports> epochs() {
    return Collections.unmodifiableNavigableMap(epochs);
  }
}
