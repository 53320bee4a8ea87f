package org.highwater.agent.count.account;

import org.highwater.agent.plan.CompiledPlan;
import org.highwater.core.plan.Budgets;

/**
 * The one owner of a switch's 64,000 counters. Per-measurement bookkeeping and the record sample
 * are set aside first, duplicate filters must ask, and the table of sums gets all the rest.
 */
public final class CounterBudget {
  /**
   * The switch's own totals and running figures, its counts of events, its mix of traffic, and the
   * pacer's window.
   */
  private static final int BASE = 256;

  /** Enough for the estimates of pairs, the smallest duplicate filters and a small table. */
  private static final int MIN_POOL = 2_048;

  private int limit = Budgets.COUNTERS;
  private int setAside;
  private int filters;
  private int flows;
  private int lent;
  private int entries;
  private int peak;

  /** Starts an epoch, with nothing held. */
  public void open(CompiledPlan compiled, int sampleCounters) {
    setAside = sampleCounters + fixedCounters(compiled);
    filters = 0;
    flows = 0;
    lent = 0;
    entries = 0;
    peak = 0;
    check();
  }

  /** Whether the plan's own state leaves enough counters to measure anything with. */
  public boolean canHold(CompiledPlan compiled, int sampleCounters) {
    return sampleCounters + fixedCounters(compiled) + MIN_POOL <= Budgets.COUNTERS;
  }

  private static int fixedCounters(CompiledPlan compiled) {
    return BASE
        // Half a word of each, for the bytes that it has reported early.
        + (compiled.sums.length + 1) / 2
        // A class has three totals, and a byte for each of its two least sampling thresholds.
        + (13 * compiled.classes + 3) / 4
        + Budgets.COUNTERS_PER_MEASUREMENT * (compiled.sums.length + compiled.pairs.length);
  }

  /** Sets more aside, of what is not held. */
  public void setAside(int more) {
    setAside += more;
    check();
  }

  public void setLimit(int counters) {
    limit = counters;
  }

  /** What filters and the table share. */
  public int pool() {
    return limit - setAside;
  }

  /** How many more may be set aside at an epoch's start. */
  public int spare() {
    return pool() - MIN_POOL;
  }

  public int filters() {
    return filters;
  }

  /** The most entries that the table may hold. */
  public int entryLimit() {
    return pool() - filters - flows - lent;
  }

  /** The table tells its size whenever that has peaked, and after it has shrunk. */
  public void holdEntries(int count) {
    entries = count;
    check();
  }

  public void holdFilters(int count) {
    filters = count;
    check();
  }

  public void holdFlows(int count) {
    flows = count;
    check();
  }

  public int flows() {
    return flows;
  }

  /** Spare counters that sampled pairs wait in, until the table of sums needs them. */
  public void holdLent(int count) {
    lent = count;
    check();
  }

  public int lent() {
    return lent;
  }

  public int setAside() {
    return setAside;
  }

  public int peak() {
    return peak;
  }

  /** Whether the open epoch has held more than the budget, which would be a bug. */
  public boolean isOverrun() {
    return peak > Budgets.COUNTERS;
  }

  private void check() {
    peak = Math.max(peak, setAside + filters + flows + lent + entries);
    // Tests stop here. A real switch declines the epoch and reports the peak, for all to see.
    assert !isOverrun() : peak + " counters is over the budget";
  }
}
