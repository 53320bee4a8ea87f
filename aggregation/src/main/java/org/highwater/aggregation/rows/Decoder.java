package org.highwater.aggregation.rows;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.highwater.aggregation.store.ChunkPool;
import org.highwater.aggregation.store.Contribution;
import org.highwater.aggregation.store.EpochReports;
import org.highwater.aggregation.store.ReportStore;
import org.highwater.aggregation.store.ReserveGrower;
import org.highwater.aggregation.work.Workers;
import org.highwater.core.plan.Plan;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.jspecify.annotations.Nullable;

/**
 * Decides which frames are decoded when, and when rows are sorted. A coordinator's own switches'
 * frames are decoded as they arrive, and their rows are sorted just before the close, so that
 * little is left for afterwards. Spare copies are decoded only when their switch is taken over or a
 * merge asks for them. Used by one thread.
 */
public final class Decoder {
  /**
   * About 20 ms of work. Each task costs a few cache misses for every measurement, however small it
   * is, so frames wait for a full one unless they will soon be needed.
   */
  static final int FULL_BATCH_BYTES = 2 << 20;

  /**
   * After the close, batches are smaller while the workers keep up, since the merge waits for the
   * last one.
   */
  private static final int CLOSING_BYTES_PER_MEASUREMENT = 1 << 10;

  /**
   * Before the close, by when the switches' early reports are in and there is time to sort them.
   */
  private static final int SORT_AHEAD_MS = 320;

  /**
   * Most rows are sorted earlier still, or a busy aggregator would not finish by the close. That
   * gains 200 ms in three sites: see journal/the-wait-in-three-rough-sites.md.
   */
  private static final int FIRST_SORT_MS = 1_200;

  private static final int FIRST_SORT_UNTIL_MS = 900;

  /** One core sorts the rows of fewer bytes of frames in about 30 ms. */
  private static final int FIRST_SORT_BYTES = 8 << 20;

  /** So long before a close and after it, the workers are left to the closing reports. */
  private static final int SORT_UNTIL_MS = 80;

  private static final int SORT_AGAIN_MS = 400;

  /** Finding what to sort takes a look at every partition, which is too much for each tick. */
  private static final int SORT_EVERY_MS = 100;

  /** Tasks in the pool for each worker, so that none idles while the owning thread is busy. */
  private static final int TASKS_PER_WORKER = 3;

  private static final class Cached {
    final EpochRows rows;
    @Nullable Plan checkedAgainst;
    long usedInEpoch;

    Cached(EpochRows rows) {
      this.rows = rows;
    }
  }

  private final ReportStore store;
  private final ChunkPool pool;
  private final Workers workers;
  private final ReserveGrower reserve;
  private final LongSupplier clusterTimeMs;
  private final Counter damaged;
  private final Map<Long, Cached> cache = new TreeMap<>();

  /** Those of the cache, and those that have left it but are still in a merge. */
  private final List<EpochRows> live = new ArrayList<>();

  private Runnable onProgress = () -> {};
  private LongFunction<BitSet> deferred = _ -> new BitSet();
  private int tasksRunning;
  private int sortsRunning;

  /** Those of them that are for older epochs. They may be held back, and must not be waited for. */
  private int olderTasksRunning;

  public Decoder(
      ReportStore store,
      ChunkPool pool,
      Workers workers,
      LongSupplier clusterTimeMs,
      MeterRegistry metrics) {
    this.store = store;
    this.pool = pool;
    this.workers = workers;
    reserve = new ReserveGrower(pool, workers);
    this.clusterTimeMs = clusterTimeMs;
    damaged =
        Counter.builder("highwater.contributions.damaged")
            .description(
                "Switches left out of a merge because their reports could not be read, or were second reports")
            .register(metrics);
  }

  /** Sets what runs after each batch. */
  public void setListener(Runnable listener) {
    onProgress = listener;
  }

  /**
   * Names for each epoch the switches that its first merge will probably lack. Their frames wait
   * until a merge asks for them, since their rows would spoil what is combined ahead of the close,
   * and a revision would have to pick them out from among all the others.
   */
  public void defer(LongFunction<BitSet> switches) {
    deferred = switches;
  }

  /** The epoch's rows, for a merge, which must end with {@link EpochRows#endMerge}. */
  public EpochRows acquire(long epoch, Plan plan) {
    EpochReports held = store.epochs().get(epoch);
    if (held == null) {
      EpochRows none = new EpochRows(new EpochReports(epoch, pool), new Schema(plan, epoch), pool);
      none.beginMerge();
      return none;
    }
    EpochRows rows = rowsOf(held, plan);
    rows.beginMerge();
    return rows;
  }

  /** The rows so far of an epoch, if it has any. They last at least until the next tick. */
  public @Nullable EpochRows decoded(long epoch) {
    Cached cached = cache.get(epoch);
    return cached == null ? null : cached.rows;
  }

  /** See {@link ReportStore#isCrowded}. */
  public boolean isCrowded() {
    return store.isCrowded();
  }

  /** Keeps a contribution out of every answer, for a fault that a merge has found. */
  public void markDamaged(EpochRows rows, Contribution contribution) {
    rows.frames().markDamaged(contribution);
    damaged.increment();
  }

  /**
   * Whether these rows' epoch has been dropped from the store, and the memory that they hold is
   * needed.
   */
  public boolean isEvicted(EpochRows rows) {
    return rows.frames().bytes() > 0
        && store.epochs().get(rows.frames().epoch()) != rows.frames()
        && pool.isLow();
  }

  private EpochRows rowsOf(EpochReports held, Plan plan) {
    Cached cached = cache.get(held.epoch());
    if (cached == null || cached.checkedAgainst != plan) {
      // A node whose log was behind has skipped the blocks of queries that it did not know.
      if (cached == null || !cached.rows.schema().covers(plan, held.epoch())) {
        if (cached != null) {
          cached.rows.release();
        }
        cached = new Cached(new EpochRows(held, new Schema(plan, held.epoch()), pool));
        cache.put(held.epoch(), cached);
        live.add(cached.rows);
      }
      cached.checkedAgainst = plan;
    }
    cached.usedInEpoch = Epochs.at(clusterTimeMs.getAsLong());
    return cached.rows;
  }

  /**
   * Queues the frames that have arrived, sorts rows if it is time, and frees what is no longer
   * needed.
   *
   * @param awaitsReports whether an epoch is likely to be merged, or merged again
   */
  public void tick(Plan plan, LongPredicate awaitsReports) {
    long now = clusterTimeMs.getAsLong();
    long current = Epochs.at(now);
    for (EpochReports held : store.epochs().subMap(current - 1, true, current, true).values()) {
      EpochRows rows = rowsOf(held, plan);
      BitSet late = deferred.apply(held.epoch());
      rows.queueOwnFrames(late);
      // The revision for a deferred switch reads none of the other rows, so they need no sorting.
      if (!isTimeToSort(now - Epochs.closeMs(held.epoch()), held.ownBytes())
          || (held.epoch() < current && !late.isEmpty())) {
        rows.nextSortMs = now;
      } else if (now >= rows.nextSortMs
          && sortsRunning == 0
          && rows.queuedBytes() < FULL_BATCH_BYTES
          && awaitsReports.test(held.epoch())) {
        rows.nextSortMs = now + SORT_EVERY_MS;
        rows.takeSortTasks().forEach(task -> runAhead(rows, task));
      }
    }
    free(current, awaitsReports);
    live.forEach(EpochRows::queueThoseReadBack);
    startTasks();
    reserve.growIfNeeded(isClosing(now));
  }

  /** From the first sort until the last closed epoch's first answers, as far as its rows show. */
  private boolean isClosing(long now) {
    long current = Epochs.at(now);
    EpochRows closed = decoded(current - 1);
    return Epochs.closeMs(current) - now <= FIRST_SORT_MS
        || now - Epochs.closeMs(current - 1) < SORT_AGAIN_MS
        || (closed != null && closed.isMerging());
  }

  private static boolean isTimeToSort(long sinceCloseMs, long bytes) {
    return sinceCloseMs >= SORT_AGAIN_MS
        || (bytes >= FIRST_SORT_BYTES
            && sinceCloseMs >= -FIRST_SORT_MS
            && sinceCloseMs < -FIRST_SORT_UNTIL_MS)
        || (sinceCloseMs >= -SORT_AHEAD_MS && sinceCloseMs < -SORT_UNTIL_MS);
  }

  /**
   * Runs a task that prepares rows for their merge, when no frames wait. It is dropped if a merge
   * is under way by then.
   */
  public void runAhead(EpochRows rows, Runnable task) {
    sortsRunning++;
    rows.retain();
    workers.submit(
        Workers.Priority.OPEN_EPOCH,
        0,
        () -> {
          if (!rows.isMerging()) {
            task.run();
          }
          return true;
        },
        _ -> {
          sortsRunning--;
          rows.release();
        });
  }

  /**
   * Rows that a revision is likely to need are kept while there is room, so that it decodes only
   * what it adds.
   */
  private void free(long current, LongPredicate awaitsReports) {
    boolean freed = false;
    for (Iterator<Cached> oldestFirst = cache.values().iterator(); oldestFirst.hasNext(); ) {
      Cached cached = oldestFirst.next();
      long epoch = cached.rows.frames().epoch();
      boolean unused =
          pool.isLow()
              ? epoch < current - 1
              : cached.usedInEpoch < current && (pool.isHalfFull() || !awaitsReports.test(epoch));
      // Switches that found no room are decoded again: in the present, once there is plenty.
      boolean isRetried = cached.rows.lackedRoom && (epoch < current - 1 || !pool.isHalfFull());
      if (unused || !isHeld(cached) || isRetried) {
        oldestFirst.remove();
        cached.rows.release();
        // Rows pin their frames, so only now does the pool show what this epoch has given back.
        store.evictSaved();
        freed = true;
      }
    }
    if (!freed) {
      store.evict();
    }
    live.removeIf(EpochRows::isReleased);
  }

  private boolean isHeld(Cached cached) {
    return store.epochs().get(cached.rows.frames().epoch()) == cached.rows.frames();
  }

  /** Keeps every worker busy while there are frames to decode, the most urgent epoch first. */
  public void startTasks() {
    long now = clusterTimeMs.getAsLong();
    live.sort(Comparator.comparing(rows -> priorityOf(rows, now)));
    long lastPastEpoch = lastPastEpochToDecode(now);
    for (EpochRows rows : live) {
      if (priorityOf(rows, now) == Workers.Priority.OLDER_EPOCHS
          && rows.frames().epoch() > lastPastEpoch) {
        continue;
      }
      long untilCloseMs = Epochs.closeMs(rows.frames().epoch()) - now;
      boolean neededSoon =
          untilCloseMs <= SORT_AHEAD_MS + TimeBudget.HEARTBEAT_MS
              && Math.abs(now - rows.lastTaskMs) >= TimeBudget.HEARTBEAT_MS;
      long batchBytes =
          untilCloseMs > 0
              ? FULL_BATCH_BYTES
              : Math.clamp(
                  (long) CLOSING_BYTES_PER_MEASUREMENT * rows.schema().size(),
                  FULL_BATCH_BYTES / 4,
                  FULL_BATCH_BYTES);
      long minBytes = neededSoon || rows.isAwaited() ? 1 : batchBytes;
      long share = Math.max(ChunkPool.CHUNK_BYTES, rows.queuedBytes() / workers.threads());
      long taskBytes =
          rows.isAwaited()
              ? Math.min(FULL_BATCH_BYTES / 2, share)
              : Math.clamp(share, batchBytes, FULL_BATCH_BYTES);
      while (hasWorkerFor(priorityOf(rows, now))
          && rows.isWanted()
          && rows.queuedBytes() >= minBytes) {
        rows.lastTaskMs = now;
        start(rows, rows.takeTask(taskBytes), now);
      }
    }
  }

  /**
   * Rows take several times their frames' memory, and cannot be evicted before their merge has
   * stopped. So beyond half of the pool, the past grows by one epoch's rows at most. That is the
   * oldest at every participant, so no two merges wait for each other.
   */
  private long lastPastEpochToDecode(long now) {
    if (!pool.isHalfFull()) {
      return Long.MAX_VALUE;
    }
    return live.stream()
        .filter(rows -> rows.isMerging() && priorityOf(rows, now) == Workers.Priority.OLDER_EPOCHS)
        .mapToLong(rows -> rows.frames().epoch())
        .reduce(Long.MAX_VALUE, Math::min);
  }

  private boolean hasWorkerFor(Workers.Priority priority) {
    int ahead = tasksRunning - (priority == Workers.Priority.OLDER_EPOCHS ? 0 : olderTasksRunning);
    return ahead
        < (priority == Workers.Priority.OLDER_EPOCHS ? 1 : TASKS_PER_WORKER)
            * workers.threadsFor(priority);
  }

  private void start(EpochRows rows, EpochRows.@Nullable Task task, long now) {
    if (task == null) {
      return;
    }
    int older = priorityOf(rows, now) == Workers.Priority.OLDER_EPOCHS ? 1 : 0;
    tasksRunning++;
    olderTasksRunning += older;
    rows.retain();
    workers.submit(
        priorityOf(rows, now),
        task::run,
        kept -> {
          tasksRunning--;
          olderTasksRunning -= older;
          rows.lackedRoom |= Boolean.FALSE.equals(kept);
          damaged.increment(rows.finish(task, Boolean.TRUE.equals(kept)));
          rows.release();
          onProgress.run();
          startTasks();
        });
  }

  private static Workers.Priority priorityOf(EpochRows rows, long nowMs) {
    return rows.priority(Epochs.at(nowMs));
  }
}
