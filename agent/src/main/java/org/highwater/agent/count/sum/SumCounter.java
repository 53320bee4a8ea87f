package org.highwater.agent.count.sum;

import java.util.SplittableRandom;
import java.util.function.ToLongFunction;
import org.highwater.agent.count.account.CounterBudget;
import org.highwater.agent.count.account.ReportWriter;
import org.highwater.agent.count.account.TrafficTotals;
import org.highwater.agent.count.table.FlowCache;
import org.highwater.agent.count.table.SumTable;
import org.highwater.agent.count.table.SumTables;
import org.highwater.agent.count.table.SumUpdates;
import org.highwater.agent.plan.CompiledPlan;
import org.highwater.agent.plan.SumSlot;
import org.highwater.agent.sample.SampledBatch;
import org.highwater.agent.sample.SamplingRules;
import org.highwater.agent.sample.SamplingThresholds;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.plan.Budgets;
import org.highwater.core.time.Epochs;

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
 */
public final class SumCounter {
  /** The counters in use fall about as this power of the error budget. Chosen by judgement. */
  private static final double COUNTERS_BY_ERROR_BUDGET = 0.9;

  /**
   * Entries leave one counter in so many free, for token buckets to grow into. Chosen by judgement.
   */
  private static final int KEPT_FREE = 64;

  /** A pass comes when this part of the room is left, so that token buckets have room to grow. */
  private static final double LEFT_AT_NEXT_PASS = 0.4;

  /**
   * But an eviction pass is not worth its time for fewer new entries than this part of the table.
   * It is what a pass frees at least.
   */
  private static final double MIN_GROWTH = 0.06;

  /**
   * A fast switch evicts long before its table is full, so that the table stays in the processor's
   * cache: when the counters in use have grown by this part, and by so many more.
   */
  private static final double FAST_GROWTH = 0.5;

  private static final int FAST_GROWTH_COUNTERS = 8_192;

  /** The closing reports are estimated this often. The uplink sends a fifth of them meanwhile. */
  private static final int CLOSE_CHECK_MS = 250;

  private final CounterBudget budget;
  private final NetworkVolumeEstimate network;
  private final ReportWriter reporter;
  private final SumTables tables;
  private final ErrorBudget errorBudget;
  private final Evictor evictor;
  private final SumReports reports;
  private final TableFullPolicy overflow;
  private final EarlyFlush earlyFlush;

  private SumSlot[] slots = {};

  private int limit;
  private int cacheCounters;
  private int evictAtRoom;
  private int fastEvictAt;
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
    tables = new SumTables(random);
    errorBudget = new ErrorBudget(totals, network, reporter::elapsedMs);
    evictor = new Evictor(tables, errorBudget, budget, random);
    reports = new SumReports(tables, errorBudget, totals, reporter, random);
    overflow = new TableFullPolicy(tables, errorBudget, evictor, reports, reporter);
    earlyFlush = new EarlyFlush(errorBudget, reports, reporter, random);
  }

  public void open(CompiledPlan next, int[] previousSlot, SamplingThresholds thresholds) {
    slots = next.sums;
    overflow.open(slots);
    errorBudget.open(slots);
    reports.open(slots);
    earlyFlush.open();
    tables.open(next);
    evictor.open(next, previousSlot, thresholds, network.isPresuming());
    fastEvictAt = FAST_GROWTH_COUNTERS + evictor.counters();
    limit = budget.entryLimit();
    cacheCounters = 0;
    evictAtRoom = 0;
    needed = 0;
    evictionPasses = 0;
    nextCloseCheckMs = CLOSE_CHECK_MS;
  }

  /**
   * Takes back what was presumed, unless so many records can still come in time to bear it out.
   * Call it only while nothing has been counted.
   *
   * @return the thresholds to go on with
   */
  SamplingThresholds reviewPresumption(SamplingRules rules, long records, long elapsedMs) {
    if (!network.isOverdue(records, elapsedMs)) {
      return rules.thresholds;
    }
    network.stopPresuming();
    SamplingThresholds lowest = new SamplingThresholds(rules.compiled);
    evictor.open(rules.compiled, new int[0], lowest, false);
    fastEvictAt = FAST_GROWTH_COUNTERS;
    return lowest;
  }

  /** As high as what is known of the epoch's traffic allows. */
  public SamplingThresholds raise(SamplingThresholds thresholds) {
    SamplingThresholds raised = thresholds.raised(network::samplingThreshold);
    evictor.follow(raised);
    return raised;
  }

  /** Finds the entries of what was selected. It changes nothing, and is for any thread. */
  public void lookUp(RecordBatch batch, SampledBatch selection, SumUpdates into) {
    tables.lookUp(batch, selection, into);
  }

  /** Counts what was looked up. The batch is in the totals already. */
  public void count(RecordBatch batch, SampledBatch selection, SumUpdates updates) {
    tables.addFound(batch, selection, updates);
    for (int from = 0; from < updates.missed(); ) {
      if (room() <= evictAtRoom || (evictor.counters() >= fastEvictAt && network.isFast())) {
        runEvictionPass();
      }
      int to = Math.min(updates.missed(), from + Math.min(SumTable.STAGED, room()));
      tables.addMissed(batch, selection, updates, from, to, evictor);
      from = to;
    }
  }

  /** Leaves so many counters to the {@link FlowCache}, which has seen that there is room. */
  void reserveForCache(int counters) {
    limit += cacheCounters - counters;
    cacheCounters = counters;
    budget.holdEntries(evictor.counters());
    budget.holdFlows(cacheCounters);
  }

  /** Tells what part of the flows that waited the sums have counted. */
  void noteCounted(double part) {
    evictor.noteCounted(part);
  }

  /** Gives counters back, for the duplicate filters. */
  public void shrinkTo(int newLimit) {
    limit = newLimit - cacheCounters;
    if (room() < 0) {
      runEvictionPass();
    }
    budget.holdEntries(evictor.counters());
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
    overflow.relieve(target, network.flood.isSuspected());
    fastEvictAt = (int) ((1 + FAST_GROWTH) * evictor.counters()) + FAST_GROWTH_COUNTERS;
    evictAtRoom =
        (int) Math.max(0, Math.min(room() * LEFT_AT_NEXT_PASS, room() - limit * MIN_GROWTH));
    budget.holdEntries(evictor.counters());
  }

  /** What one round of eviction frees, token buckets can grow into in the next. */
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
    budget.holdEntries(evictor.counters());
    earlyFlush.make(tables, slots.length, network.switches());
    budget.holdEntries(evictor.counters());
  }

  /** Reports early what has grown too large to leave after the close. */
  public void watchClose() {
    if (reporter.elapsedMs() < nextCloseCheckMs || reporter.remainingMs() <= 0) {
      return;
    }
    nextCloseCheckMs = reporter.elapsedMs() + CLOSE_CHECK_MS;
    if (overflow.isCloseCrowded()) {
      runEvictionPass();
      overflow.relieveClose();
      budget.holdEntries(evictor.counters());
    }
  }

  /** Reports everything that is left, with each measurement's summary. */
  public void close(SamplingThresholds thresholds, ToLongFunction<SumSlot> unmatchedJumboBytes) {
    budget.holdEntries(evictor.counters());
    if (evictionPasses > 0) {
      evictor.absorbOnly();
    }
    reports.close(thresholds, unmatchedJumboBytes, network.switches(), network.hasSampledInput());
    budget.holdEntries(0);
  }

  /** Roughly what {@link #close} would report now, or the part of that which was reserved. */
  public long closingBytes(boolean onlyReserved) {
    long bytes = reports.closingBytes(onlyReserved);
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
