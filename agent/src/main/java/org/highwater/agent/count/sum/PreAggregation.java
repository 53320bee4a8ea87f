package org.highwater.agent.count.sum;

import java.util.SplittableRandom;
import org.highwater.agent.count.account.CounterBudget;
import org.highwater.agent.count.account.TrafficTotals;
import org.highwater.agent.sample.BatchSampler;
import org.highwater.agent.sample.PreAggregatedSums;
import org.highwater.agent.sample.SampledBatch;
import org.highwater.agent.sample.SamplingRules;
import org.highwater.agent.sample.SamplingThresholds;
import org.highwater.core.flow.RecordBatch;

/**
 * Lets an epoch's records wait in the {@link FlowCache} until the sampling thresholds of sums have
 * risen.
 *
 * <p>Sampling thresholds follow the traffic that the network is known to have had, so an epoch
 * begins with all of them open, and a record would update every sum that it matches. It also begins
 * with its counters free, so flows wait in those. Unlike a sampling threshold that is forecast,
 * this loses nothing if the traffic stops.
 *
 * <p>Flows wait for all sums until the flow cache is full. If the sampling thresholds of the
 * unfiltered sums have risen by then, the others count what there is, and the flows are thinned and
 * wait on for those.
 */
public final class PreAggregation {
  /** With fewer unfiltered sums to stand in for, it would save no work. Chosen by judgement. */
  private static final int MIN_SUMS = 4;

  /**
   * Of the counters. The rest is for the flows to be counted into. With two fifths it often filled
   * just before the thresholds rose (journal/packet-path.md).
   */
  private static final double MAX_PART = 0.5;

  private final CounterBudget budget;
  private final TrafficTotals totals;
  private final SumCounter sums;
  private final BatchSampler sampler;
  private final FlowCache cache;

  private PreAggregatedSums cached = PreAggregatedSums.NONE;

  /** The first so many flows have been counted by the filtered sums, if those are deferred. */
  private int shown;

  private boolean thins;

  public PreAggregation(
      CounterBudget budget,
      TrafficTotals totals,
      SumCounter sums,
      BatchSampler sampler,
      SplittableRandom random) {
    this.budget = budget;
    this.totals = totals;
    this.sums = sums;
    this.sampler = sampler;
    cache = new FlowCache(random);
  }

  /**
   * @param byInterface whether flows must keep their input interfaces
   * @param presuming whether sampling thresholds begin high, so that nothing need wait
   */
  public void open(SamplingThresholds thresholds, boolean byInterface, boolean presuming) {
    cache.clear(byInterface);
    shown = 0;
    thins = true;
    int unfiltered = thresholds.unfilteredSums();
    cached = unfiltered >= MIN_SUMS && !presuming ? PreAggregatedSums.ALL : PreAggregatedSums.NONE;
  }

  /** The sums that the last records were taken for, and which must not count them again. */
  public PreAggregatedSums cached() {
    return cached;
  }

  /** Takes the records, which are in the totals already; or ends, and takes no more. */
  public void offer(RecordBatch batch, int from, int to, SamplingRules rules) {
    if (cached == PreAggregatedSums.NONE) {
      return;
    }
    if (cache.canAddUp(totals) && makeRoom(rules)) {
      cache.add(batch, from, to, cached == PreAggregatedSums.UNFILTERED);
      sums.reserveForCache(cache.size());
      sums.noteCounted(cached == PreAggregatedSums.ALL ? 0 : 1, 0);
    } else {
      end(rules);
    }
  }

  /** Whether the next records would push out flows that no sum has counted yet. */
  public boolean isAboutToOverflow() {
    return cached == PreAggregatedSums.ALL && isFull();
  }

  /**
   * Has it end when it is next full, and not thin its flows to keep them longer. That suits a
   * switch which fills it early: its sums will need most of the counters, and could not count the
   * flows later in the few that the cache leaves them.
   */
  public void endWhenFull() {
    thins = false;
  }

  private boolean makeRoom(SamplingRules rules) {
    cache.follow(rules.thresholds.leastUnfiltered(0), rules.thresholds.leastUnfiltered(1));
    if (thins && isFull() && cache.isWorthThinning() && showToFiltered(rules)) {
      cache.thin();
    }
    return !isFull() && sums.canReserveForCache(cache.size() + RecordBatch.CAPACITY);
  }

  private boolean isFull() {
    return cache.size() + RecordBatch.CAPACITY > MAX_PART * (budget.pool() - budget.filters());
  }

  /** False if the filtered sums turn out to need the flow cache's counters. */
  private boolean showToFiltered(SamplingRules rules) {
    while (cached == PreAggregatedSums.ALL && shown < cache.size()) {
      if (!sums.canReserveForCache(cache.size())) {
        return false;
      }
      shown += count(shown, PreAggregatedSums.FILTERED, rules);
      sums.noteCounted((double) shown / cache.size(), 0);
    }
    cached = PreAggregatedSums.UNFILTERED;
    return true;
  }

  /** Has the sums count all that waits. Flows come as they began, and so heavy ones early. */
  public void end(SamplingRules rules) {
    for (int done = 0; cached != PreAggregatedSums.NONE && done < cache.size(); ) {
      done += count(done, done < shown ? PreAggregatedSums.UNFILTERED : cached, rules);
      double filtered = cached == PreAggregatedSums.ALL ? Math.max(done, shown) : cache.size();
      sums.noteCounted(filtered / cache.size(), (double) done / cache.size());
      // Only now, as flows are state until they have been counted.
      sums.reserveForCache(cache.size() - done);
    }
    sums.noteCounted(1, 1);
    cache.dropAll();
    cached = PreAggregatedSums.NONE;
  }

  private int count(int firstFlow, PreAggregatedSums which, SamplingRules rules) {
    RecordBatch flows = cache.flowsFrom(firstFlow);
    SampledBatch selection = SampledBatch.ofThisThread();
    sampler.selectCached(flows, rules, which, selection);
    sums.count(flows, selection);
    return flows.size;
  }
}
