package org.highwater.agent.count.sum;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.highwater.agent.count.account.CounterBudget;
import org.highwater.agent.count.account.ReportWriter;
import org.highwater.agent.count.account.TrafficTotals;
import org.highwater.agent.plan.CompiledPlan;
import org.highwater.agent.plan.SumSlot;
import org.highwater.agent.sample.SampledBatch;
import org.highwater.agent.sample.SamplingThresholds;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.plan.Budgets;
import org.highwater.core.time.Epochs;
import org.jspecify.annotations.Nullable;

/**
 * Counts bytes and packets by key, for all sum measurements, within one limit on their counters. It
 * combines threshold sampling (Duffield, Lund and Thorup 2005) with a table of exact counts, as in
 * sample and hold (Estan and Varghese 2002). docs/accuracy.md proves its error.
 *
 * <p>A record passes a random sampling threshold and is then counted exactly. When the table is
 * full, an eviction pass spends each measurement's error budget on clearing out its light keys
 * ({@link Evictor}), so counters end up wherever keys survive that. If too many do, {@link
 * TableFullPolicy} makes room. {@link ErrorBudget} keeps the account of error, and at the close
 * {@link SumReports} reports what is left.
 *
 * <p>All sums begin in one {@link SumPartition}. Once there are helper threads, those without a
 * filter move to the helpers' partitions ({@link ParallelCounting}). Whatever looks at more than
 * the first partition happens between {@link #stop} and {@link #resume}.
 */
public final class SumCounter {
  /** The counters in use fall about as this power of the error budget. Chosen by judgement. */
  private static final double COUNTERS_BY_ERROR_BUDGET = 0.9;

  /**
   * Entries leave one counter in so many free, for the count-min filter to grow into. Chosen by
   * judgement.
   */
  private static final int KEPT_FREE = 64;

  /**
   * Between eviction passes, entries grow mostly by keys that find their cells full. A count-min
   * filter that waits for the whole table to fill that way stays clogged, and takes a tenth more
   * counters. So a pass comes when this part of the room is left (journal/packet-path.md).
   */
  private static final double LEFT_AT_NEXT_PASS = 0.4;

  /**
   * But an eviction pass is not worth its time for fewer new entries than this part of the table.
   * It is what a pass frees at least.
   */
  private static final double MIN_GROWTH = 0.06;

  /**
   * Fewer free counters for each helper are not worth dealing out again before an eviction pass. It
   * is half a batch.
   */
  private static final int MIN_SHARE = 128;

  /**
   * Entries are evicted once they take this part of what the flow cache leaves them. Chosen by
   * judgement.
   */
  private static final double EVICT_FOR_CACHE_AT = 0.75;

  /** The flow cache may stay if evicting brings them down to this part. Chosen by judgement. */
  private static final double KEEP_CACHE_BELOW = 0.6;

  /** The closing reports are estimated this often. The uplink sends a fifth of them meanwhile. */
  private static final int CLOSE_CHECK_MS = 250;

  private final CounterBudget budget;
  private final NetworkVolumeEstimate network;
  private final ReportWriter reporter;
  private final SplittableRandom random;
  private final long tableSeed;
  private final List<SumPartition> partitions = new ArrayList<>();
  private final List<SumTable.InsertPolicy> insertPolicies = new ArrayList<>();
  private final SumTables tables = new SumTables();

  /** The partition that the switch's own thread counts in. */
  private final SumPartition own;

  private final ErrorBudget errorBudget;
  private final Evictor evictor;
  private final SumReports reports;
  private final TableFullPolicy overflow;
  private final EarlyFlush earlyFlush;

  /** Null until there are helpers. */
  private @Nullable ParallelCounting parallel;

  private SumSlot[] slots = {};

  @SuppressWarnings("NullAway.Init")
  private CompiledPlan compiled;

  private int limit;
  private int cacheCounters;
  private int evictAtRoom;
  private int needed;
  private int evictionPasses;
  private int nextCloseCheckMs;

  public SumCounter(
      CounterBudget budget,
      TrafficTotals totals,
      NetworkVolumeEstimate network,
      ReportWriter reporter,
      SplittableRandom random) {
    this.budget = budget;
    this.network = network;
    this.reporter = reporter;
    this.random = random;
    tableSeed = random.nextLong();
    errorBudget = new ErrorBudget(totals, network);
    evictor = new Evictor(tables, errorBudget, budget, random);
    reports = new SumReports(tables, errorBudget, totals, reporter, random);
    overflow = new TableFullPolicy(tables, errorBudget, evictor, reports, reporter);
    earlyFlush = new EarlyFlush(errorBudget, reports, reporter, random);
    own = addPartition();
  }

  private SumPartition addPartition() {
    SumPartition partition = new SumPartition(tableSeed, random.split());
    partitions.add(partition);
    insertPolicies.add(evictor.insertPolicy(partition.random));
    tables.add(partition.v4);
    tables.add(partition.v6);
    return partition;
  }

  /** Gives each of so many helpers a partition, from now on. Once only, in an open epoch. */
  public ParallelCounting share(int helpers) {
    for (int i = 0; i < helpers; i++) {
      addPartition().open(compiled);
    }
    parallel = new ParallelCounting(partitions.subList(1, partitions.size()), this::makeRoom);
    stop();
    assignSums();
    resume();
    return parallel;
  }

  /**
   * Deals the sums to and fro, by rising sampling threshold, so that helpers get about equal work.
   */
  private void assignSums() {
    int helpers = partitions.size() - 1;
    boolean[][] owned = new boolean[partitions.size()][slots.length];
    int[] order = compiled.unfilteredHeaderSums;
    for (int i = 0; i < order.length; i++) {
      int turn = helpers == 0 ? -1 : i % (2 * helpers);
      owned[1 + Math.min(turn, 2 * helpers - 1 - turn)][order[i]] = true;
    }
    own.own(owned[0]);
    for (int i = 1; i <= helpers; i++) {
      partitions.get(i).own(owned[i]);
      own.v4.moveTo(partitions.get(i).v4, owned[i]);
      own.v6.moveTo(partitions.get(i).v6, owned[i]);
    }
  }

  public void open(CompiledPlan next) {
    stop();
    slots = next.sums;
    compiled = next;
    overflow.open(slots);
    errorBudget.open(slots);
    reports.open(slots);
    earlyFlush.open();
    evictor.open(next);

    partitions.forEach(partition -> partition.open(next));
    assignSums();
    limit = budget.entryLimit();
    cacheCounters = 0;
    evictAtRoom = 0;
    needed = 0;
    evictionPasses = 0;
    nextCloseCheckMs = CLOSE_CHECK_MS;
    resume();
  }

  /** As high as what is known of the epoch's traffic allows. The proof needs them free of coins. */
  public SamplingThresholds raise(SamplingThresholds thresholds) {
    return thresholds.raised(network::samplingThreshold);
  }

  /**
   * Counts rows {@code [from, to)} for the {@linkplain CompiledPlan#unfilteredHeaderSums unfiltered
   * sums}.
   *
   * @param lasting whether the batch stays as it is until {@link ParallelCounting#finish}
   */
  public void countUnfiltered(
      RecordBatch batch, int from, int to, SamplingThresholds thresholds, boolean lasting) {
    if (compiled.unfilteredHeaderSums.length == 0) {
      return;
    }
    if (parallel == null) {
      own.begin(batch, from, to, thresholds);
      while (!own.count()) {
        makeRoom(own);
      }
    } else {
      parallel.publish(batch, from, to, thresholds);
      if (!lasting) {
        parallel.finishAll();
      }
    }
  }

  /** Counts what was selected, which is for all other sums. */
  public void count(RecordBatch batch, SampledBatch selection) {
    for (int from = 0; from < selection.sumCount; ) {
      if (own.room() == 0) {
        makeRoom(own);
      }
      int to = Math.min(selection.sumCount, from + own.room());
      own.countSelected(batch, selection, from, to);
      from = to;
    }
  }

  /**
   * Runs an eviction pass, unless only one partition's share has run out and the others have enough
   * to deal.
   */
  private void makeRoom(SumPartition asking) {
    stop();
    if (room() - evictAtRoom <= MIN_SHARE * (partitions.size() - 1)) {
      runEvictionPass();
    }
    resume(asking);
  }

  private void stop() {
    if (parallel != null) {
      parallel.stop();
    }
  }

  private void resume() {
    resume(own);
  }

  /**
   * Deals the free counters out evenly, and lets the partitions go on.
   *
   * @param asking gets the remainder, so that it can go on however few there are
   */
  private void resume(SumPartition asking) {
    int room = room();
    int count = partitions.size();
    for (int i = 0; i < count; i++) {
      boolean asked = partitions.get(i) == asking;
      int most = room / count + (asked ? room % count : 0);
      int untilAsking = Math.min(most, (room - evictAtRoom + count - 1) / count);
      partitions.get(i).allow(untilAsking, most, evictionPasses > 0 ? insertPolicies.get(i) : null);
    }
    if (parallel != null) {
      parallel.resume();
    }
  }

  /** Stops the partitions with nothing left to count. */
  private void finishAndStop() {
    if (parallel != null) {
      parallel.finishAll();
    }
    stop();
  }

  /** Whether the {@link FlowCache} can have so many counters, for which it may evict. */
  boolean canReserveForCache(int wanted) {
    int left = limit + cacheCounters - wanted;
    stop();
    boolean fits = evictor.counters() <= EVICT_FOR_CACHE_AT * left;
    if (!fits) {
      budget.holdEntries(evictor.counters());
      evictionPasses++;
      evictor.evict(true);
      fits = evictor.counters() <= KEEP_CACHE_BELOW * left;
    }
    resume();
    return fits;
  }

  /** Leaves so many counters to the {@link FlowCache}, which has seen that there is room. */
  void reserveForCache(int counters) {
    stop();
    limit += cacheCounters - counters;
    cacheCounters = counters;
    budget.holdEntries(evictor.counters());
    budget.holdFlows(cacheCounters);
    resume();
  }

  /** Tells what part of the flows that waited the filtered and unfiltered sums have counted. */
  void noteCounted(double byFiltered, double byUnfiltered) {
    evictor.noteCounted(byFiltered, byUnfiltered);
  }

  /** Gives counters back, for the duplicate filters. */
  public void shrinkTo(int newLimit) {
    stop();
    limit = newLimit - cacheCounters;
    if (room() < 0) {
      runEvictionPass();
    }
    budget.holdEntries(evictor.counters());
    resume();
  }

  /** Counters that entries may still take. */
  private int room() {
    return limit - limit / KEPT_FREE - evictor.counters();
  }

  private void runEvictionPass() {
    budget.holdEntries(evictor.counters());
    evictionPasses++;
    network.transfer.noteEvictionPass(Epochs.LENGTH_MS - reporter.remainingMs());
    int target = (int) (Budgets.MAX_FILL_AFTER_EVICTION * limit);
    // A transfer costs every lender reports, so it is asked for only if this would not fit without.
    double unaided =
        (limit + cacheCounters)
            * Budgets.MAX_FILL_AFTER_EVICTION
            / Math.pow(Math.max(1, network.transfer.factor()), COUNTERS_BY_ERROR_BUDGET);
    double enough = Math.min(target, unaided);
    overflow.noteRemovedBy(() -> evictDownTo(enough, needed > target / 2));
    needed = Math.max(needed, evictor.counters());
    if (evictor.counters() > enough) {
      network.transfer.noteShortOfCounters();
    }
    overflow.relieve(target);
    evictAtRoom =
        (int) Math.max(0, Math.min(room() * LEFT_AT_NEXT_PASS, room() - limit * MIN_GROWTH));
    budget.holdEntries(evictor.counters());
  }

  /** What one round of eviction frees, the count-min filters can grow into in the next. */
  private void evictDownTo(double counters, boolean hardAtOnce) {
    evictor.evict(hardAtOnce);
    for (int before = Integer.MAX_VALUE;
        evictor.counters() > counters && evictor.counters() < before - limit / KEPT_FREE; ) {
      before = evictor.counters();
      evictor.evict(true);
    }
  }

  /** When in the epoch {@link #flushEarly} is due; beyond its end afterwards. */
  public int earlyFlushDueMs() {
    return earlyFlush.dueMs();
  }

  /** Reports what would otherwise crowd the close. The {@link PreAggregation} has ended. */
  public void flushEarly() {
    finishAndStop();
    budget.holdEntries(evictor.counters());
    earlyFlush.make(tables, slots.length, network.switches());
    budget.holdEntries(evictor.counters());
    resume();
  }

  /** Reports early what has grown too large to leave after the close. */
  public void watchClose() {
    if (reporter.elapsedMs() < nextCloseCheckMs || reporter.remainingMs() <= 0) {
      return;
    }
    nextCloseCheckMs = reporter.elapsedMs() + CLOSE_CHECK_MS;
    stop();
    if (overflow.isCloseCrowded()) {
      runEvictionPass();
      overflow.relieveClose();
      budget.holdEntries(evictor.counters());
    }
    resume();
  }

  /** Reports everything that is left, with each measurement's summary. */
  public void close(SamplingThresholds thresholds) {
    finishAndStop();
    budget.holdEntries(evictor.counters());
    if (evictionPasses > 0) {
      evictor.absorbOnly();
    }
    reports.close(thresholds, network.switches());
    budget.holdEntries(0);
    resume();
  }

  /** Roughly what {@link #close} would report now, or the part of that which was reserved. */
  public long closingBytes(boolean onlyReserved) {
    stop();
    long bytes = reports.closingBytes(onlyReserved);
    resume();
    return bytes;
  }

  /** How many reports it has made in this epoch. */
  public int reported() {
    return reports.reported();
  }

  public boolean isDegraded(int slot) {
    return errorBudget.isDegraded(slot);
  }

  /** The most counters that were still in use after an eviction pass; 0 if there was none. */
  public int needed() {
    return needed;
  }

  public int evictionPasses() {
    return evictionPasses;
  }
}
