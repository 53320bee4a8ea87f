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
 * Lets an epoch's records wait in the {@link FlowCache} until the gates of sums have risen.
 *
 * <p>Gates follow the traffic that the network is known to have had, so an epoch begins with all of
 * them open, and a record would update every sum that it matches. It also begins with its counters
 * free, so flows wait in those. Unlike a gate that is forecast, this loses nothing if the traffic
 * stops.
 *
 * <p>Flows wait for all sums until the tally is full. If the gates of the unfiltered sums have
 * risen by then, the others count what there is, and the flows are thinned and wait on for those.
 */
public final class PreAggregation {
  /** With fewer unfiltered sums to stand in for, it would save no work. */
  private static final int MIN_SUMS = 4;

  /** Of the counters. The rest is for the flows to be counted into. */
  private static final double MAX_PART = 0.5;

  private final CounterBudget budget;
  private final TrafficTotals totals;
  private final SumCounter sums;
  private final BatchSampler selector;
  private final SampledBatch selection;
  private final FlowCache tally;

  private PreAggregatedSums deferred = PreAggregatedSums.NONE;

  /** The first so many flows have been counted by the filtered sums, if those are deferred. */
  private int shown;

  /**
   * @param selection working space, which holds nothing between calls
   */
  public PreAggregation(
      CounterBudget budget,
      TrafficTotals totals,
      SumCounter sums,
      BatchSampler selector,
      SampledBatch selection,
      SplittableRandom random) {
    this.budget = budget;
    this.totals = totals;
    this.sums = sums;
    this.selector = selector;
    this.selection = selection;
    tally = new FlowCache(random);
  }

  /**
   * @param byInterface whether flows must keep their input interfaces
   */
  public void open(SamplingThresholds gates, boolean byInterface) {
    tally.clear(byInterface);
    shown = 0;
    int unfiltered = gates.unfiltered[0].length + gates.unfiltered[1].length;
    deferred = unfiltered >= MIN_SUMS ? PreAggregatedSums.ALL : PreAggregatedSums.NONE;
  }

  /** The sums that the last records were taken for, and which must not count them again. */
  public PreAggregatedSums deferred() {
    return deferred;
  }

  /** Takes the records, which are in the totals already; or ends, and takes no more. */
  public void offer(RecordBatch batch, int from, int to, SamplingRules criteria) {
    if (deferred == PreAggregatedSums.NONE) {
      return;
    }
    if (tally.canAddUp(totals) && makeRoom(criteria)) {
      tally.add(batch, from, to, deferred == PreAggregatedSums.UNFILTERED);
      sums.cede(tally.size());
    } else {
      end(criteria);
    }
  }

  private boolean makeRoom(SamplingRules criteria) {
    tally.follow(criteria.gates.leastUnfiltered(0), criteria.gates.leastUnfiltered(1));
    if (isFull() && tally.isWorthThinning() && showToFiltered(criteria)) {
      tally.thin();
    }
    return !isFull() && sums.canCede(tally.size() + RecordBatch.CAPACITY);
  }

  private boolean isFull() {
    return tally.size() + RecordBatch.CAPACITY > MAX_PART * (budget.pool() - budget.filters());
  }

  /** False if the filtered sums turn out to need the tally's counters. */
  private boolean showToFiltered(SamplingRules criteria) {
    while (deferred == PreAggregatedSums.ALL && shown < tally.size()) {
      if (!sums.canCede(tally.size())) {
        return false;
      }
      shown += count(shown, PreAggregatedSums.FILTERED, criteria);
      sums.noteCounted((double) shown / tally.size(), 0);
    }
    deferred = PreAggregatedSums.UNFILTERED;
    return true;
  }

  /** Has the sums count all that waits. Flows come as they began, and so heavy ones early. */
  public void end(SamplingRules criteria) {
    for (int done = 0; deferred != PreAggregatedSums.NONE && done < tally.size(); ) {
      done += count(done, done < shown ? PreAggregatedSums.UNFILTERED : deferred, criteria);
      double filtered = deferred == PreAggregatedSums.ALL ? Math.max(done, shown) : tally.size();
      sums.noteCounted(filtered / tally.size(), (double) done / tally.size());
      // Only now, as flows are state until they have been counted.
      sums.cede(tally.size() - done);
    }
    sums.noteCounted(1, 1);
    tally.dropAll();
    deferred = PreAggregatedSums.NONE;
  }

  private int count(int firstFlow, PreAggregatedSums which, SamplingRules criteria) {
    RecordBatch flows = tally.flowsFrom(firstFlow);
    selector.selectDeferred(flows, criteria, which, selection);
    if (which.unfiltered) {
      sums.countPlain(flows, 0, flows.size, criteria.gates, false);
    }
    sums.count(flows, selection);
    return flows.size;
  }
}
