package org.highwater.agent.count.sum;

import java.util.SplittableRandom;
import org.highwater.agent.count.account.CounterBudget;
import org.highwater.agent.count.account.TrafficTotals;
import org.highwater.agent.count.table.FlowCache;
import org.highwater.agent.count.table.SumUpdates;
import org.highwater.agent.plan.CompiledPlan;
import org.highwater.agent.sample.BatchSampler;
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
 * <p>It ends when the cache is full, or shortly before the close. So it spares a light switch most
 * of its work, and a busy one little (journal/epoch-start.md).
 */
public final class PreAggregation {
  /** With fewer unfiltered sums to stand in for, it would save no work. Chosen by judgement. */
  private static final int MIN_SUMS = 4;

  /**
   * Of the counters. The rest is for the flows to be counted into. With two fifths it often filled
   * just before the thresholds rose (journal/packet-path.md).
   */
  private static final double MAX_PART = 0.5;

  /** A switch that presumes lets so many records wait, until their pace has borne that out. */
  private static final int TRIAL_RECORDS = 4_096;

  /** How far into an epoch its first tuning has usually come. */
  private static final double FIRST_TUNING_MS = 600;

  // A thread's working space, which holds nothing between calls.
  private static final ThreadLocal<SampledBatch> SELECTION =
      ThreadLocal.withInitial(SampledBatch::new);
  private static final ThreadLocal<SumUpdates> UPDATES = ThreadLocal.withInitial(SumUpdates::new);

  private final CounterBudget budget;
  private final TrafficTotals totals;
  private final SumCounter sums;
  private final BatchSampler sampler;
  private final FlowCache cache;

  private boolean cached;
  private boolean onTrial;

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
   * @param presuming whether sampling thresholds begin high, so that few records need wait
   */
  public void open(CompiledPlan plan, boolean presuming) {
    cache.clear(plan.sumsReadInterface);
    int unfiltered = plan.unfilteredSums[0].length + plan.unfilteredSums[1].length;
    // The cache does not keep routing fields.
    cached = (unfiltered >= MIN_SUMS || presuming) && !plan.sumsReadRouting;
    onTrial = presuming;
  }

  /**
   * Returns the rules to go on with. A link that has fallen quiet begins again with nothing
   * presumed, which loses nothing while all its records still wait.
   */
  public SamplingRules review(SamplingRules rules, long elapsedMs) {
    if (!cached || !onTrial) {
      return rules;
    }
    SamplingThresholds next = sums.reviewPresumption(rules, TRIAL_RECORDS, elapsedMs);
    onTrial = next.equals(rules.thresholds);
    return rules.with(next, true);
  }

  /** Whether it took the last records, which the sums must then not count yet. */
  public boolean cached() {
    return cached;
  }

  /** Takes the records, which are in the totals already; or ends, and takes no more. */
  public void offer(RecordBatch batch, int from, int to, SamplingRules rules) {
    boolean borneOut = onTrial && totals.records > Math.min(TRIAL_RECORDS, budget.entryLimit() / 4);
    if (cached && !borneOut && cache.canAddUp(totals) && !isAboutToOverflow()) {
      cache.add(batch, from, to);
      sums.reserveForCache(cache.size());
    } else {
      end(rules);
    }
  }

  /** Whether the next records may not fit. */
  public boolean isAboutToOverflow() {
    return cached && !fits(cache.size(), budget.pool() - budget.filters());
  }

  /**
   * Whether so many counters would do until the first tuning, at the pace so far. A busy switch's
   * would not, and its uplink cannot afford to stand idle while it waits for that.
   */
  public boolean lastsUntilTuning(int counters, int elapsedMs) {
    return fits(cache.size() * Math.max(1, FIRST_TUNING_MS / Math.max(1, elapsedMs)), counters);
  }

  private static boolean fits(double flows, int counters) {
    return flows + RecordBatch.CAPACITY <= MAX_PART * counters;
  }

  /** Has the sums count all that waits. Flows come as they began, and so heavy ones early. */
  public void end(SamplingRules rules) {
    if (!cached) {
      return;
    }
    cached = false;
    SampledBatch selection = SELECTION.get();
    SumUpdates updates = UPDATES.get();
    for (int done = 0; done < cache.size(); ) {
      RecordBatch flows = cache.flowsFrom(done);
      done += flows.size;
      sums.noteCounted((double) done / cache.size());
      sampler.selectCached(flows, rules, selection);
      sums.lookUp(flows, selection, updates);
      sums.count(flows, selection, updates);
      // Only now, as flows are state until they have been counted.
      sums.reserveForCache(cache.size() - done);
    }
    cache.dropAll();
  }
}
