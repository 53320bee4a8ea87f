package org.highwater.aggregation.rows;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.StampedLock;
import java.util.function.IntFunction;
import org.highwater.core.bound.PairSampling;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one range of a measurement's key hashes. Rows are appended as they are decoded.
 * {@link #sort} orders those so far by bucket and adds them up, so that a later sketch reads only
 * their totals, and a later count only the buckets that it wants. Whether and when that happens
 * changes the cost of a merge, and never its result. Safe for any thread.
 */
final class Partition {
  /** A measurement has a total for about so many rows. A merge's buckets are seldom narrower. */
  private static final int ROWS_PER_TOTAL = 8;

  /** Totals that were counted so many sampling levels too low are too high by two fifths. */
  private static final int STALE_LEVELS = PairSampling.LEVELS_PER_HALVING / 2;

  /** Sorting fewer new words than this would cost more than it spares a merge. */
  private static final int MIN_SORTED_WORDS = 1 << 9;

  /**
   * Each run costs a count a cache miss for every candidate, so a new one has at least this part of
   * the rest.
   */
  private static final int RUN_DIVISOR = 8;

  private final MeasurementRows owner;
  private final Buckets range;
  private final StampedLock lock = new StampedLock();
  private final @Nullable SortedLane[] byShape = new SortedLane[RowFormat.SHAPES];
  private final List<SortedLane> lanes = new ArrayList<>();

  /** Of the sorted rows; null if there are none. */
  private volatile @Nullable BucketTotals totals;

  /** The lowest level that a merge has read it at. No row below that cut may be set aside. */
  private volatile int readLevel = PairSampling.MAX_LEVEL;

  /** The highest level above whose cut rows have been set aside. */
  private int shedLevel;

  private volatile double sortedMass;
  private final AtomicLong words = new AtomicLong();
  private volatile long sortedWords;

  Partition(MeasurementRows owner, int index, int partitions) {
    this.owner = owner;
    range = new Buckets(index, partitions, 1);
  }

  /** Returns false if the pool has no room. */
  boolean append(RowFormat format, long[] rows, int from, int length) {
    long stamp = lock.writeLock();
    try {
      SortedLane lane = byShape[format.shape];
      if (lane == null) {
        lane = new SortedLane(format, owner.pages);
        byShape[format.shape] = lane;
        lanes.add(lane);
      }
      words.addAndGet(length);
      return lane.append(rows, from, length);
    } finally {
      lock.unlockWrite(stamp);
    }
  }

  long unsortedWords() {
    return words.get() - sortedWords;
  }

  /** About how many of its words lie in a partition of a merge that overlaps it. */
  long wordsIn(Buckets wanted) {
    return words.get() / Math.max(1, wanted.partitions() / range.partitions());
  }

  /** What its totals add up to. */
  double sortedMass() {
    return sortedMass;
  }

  boolean isWorthSorting() {
    return unsortedWords() >= Math.max(MIN_SORTED_WORDS, sortedWords / RUN_DIVISOR) || isStale();
  }

  private int level() {
    return Math.min(owner.level(), readLevel);
  }

  /** Whether the sampling level has risen so far that its totals should be counted anew. */
  private boolean isStale() {
    BucketTotals counted = totals;
    return counted != null && level() - counted.level > STALE_LEVELS / 2;
  }

  void sort() {
    if (unsortedWords() > 0 || isStale()) {
      locked(lock.asWriteLock(), this::sortLocked);
    }
  }

  private void sortLocked() {
    if (unsortedWords() == 0 && !isStale()) {
      return;
    }
    long fine =
        Math.min(
            owner.rows() / ROWS_PER_TOTAL / range.partitions(),
            HashSort.MAX_WORDS / ROWS_PER_TOTAL);
    Buckets buckets = range.withCount(Integer.highestOneBit((int) Math.max(1, 2 * fine - 1)));
    int level = level();
    if (totals == null || isStale() || buckets.count() > 2 * totals.buckets.count()) {
      totals = new BucketTotals(buckets, owner, level);
      for (SortedLane lane : lanes) {
        lane.readSorted(range, totals.reader());
      }
    }
    long cut = owner.sheddingCut(level);
    shedLevel = cut == Long.MAX_VALUE ? shedLevel : Math.max(shedLevel, level);
    int number = owner.sorts.getAndIncrement();
    for (SortedLane lane : lanes) {
      lane.sort(number, owner.seed, cut, totals);
    }
    sortedMass = totals.mass();
    sortedWords = words.get();
  }

  /**
   * If the merge leaves out the switch that raised the level, it needs rows that were set aside.
   */
  private void keepRowsOf(int level) {
    readLevel = Math.min(readLevel, level);
    if (shedLevel > level) {
      lanes.forEach(SortedLane::unsort);
      totals = null;
      shedLevel = 0;
      sortedWords = 0;
      // At once, since a merge with narrower partitions may be relying on sorted rows.
      sortLocked();
    }
  }

  /**
   * @param ahead takes the totals in place of the sorted rows, if they suit; null if they do not
   */
  void sketch(Buckets wanted, int level, BucketTotals.@Nullable Sink ahead, RowReader reader) {
    if (level < readLevel) {
      locked(lock.asWriteLock(), () -> keepRowsOf(level));
    }
    read(
        wanted,
        reader,
        () -> {
          if (ahead != null
              && totals != null
              && totals.buckets.widthBits() <= wanted.widthBits()
              && totals.level <= level
              && level - totals.level <= STALE_LEVELS) {
            totals.addTo(wanted, ahead);
          } else {
            lanes.forEach(lane -> lane.readSorted(wanted, reader));
          }
        });
  }

  void readBuckets(Buckets wanted, IntFunction<BitSet> chosen, RowReader reader) {
    read(wanted, reader, () -> lanes.forEach(lane -> lane.readSorted(wanted, chosen, reader)));
  }

  /**
   * A merge with narrower partitions finds its own rows by sorting. It can pass over any that come
   * after that, since its contributors were decoded before it began to read.
   */
  private void read(Buckets wanted, RowReader reader, Runnable readSorted) {
    boolean isShared = wanted.partitions() > range.partitions();
    if (isShared) {
      sort();
    }
    locked(
        lock.asReadLock(),
        () -> {
          readSorted.run();
          if (!isShared) {
            lanes.forEach(lane -> lane.readUnsorted(reader));
          }
        });
  }

  private static void locked(Lock lock, Runnable action) {
    lock.lock();
    try {
      action.run();
    } finally {
      lock.unlock();
    }
  }
}
