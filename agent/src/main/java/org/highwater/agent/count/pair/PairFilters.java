package org.highwater.agent.count.pair;

import java.util.function.IntConsumer;
import java.util.function.IntSupplier;
import org.highwater.agent.count.account.CounterBudget;
import org.highwater.agent.plan.PairSlot;
import org.highwater.agent.plan.Program;
import org.highwater.core.bound.Forgetting;
import org.highwater.core.bound.PairSampling;

/** The duplicate filter of each kind of sampling, and how many counters each gets. */
public final class PairFilters {
  private static final int LEAST_COUNTERS = 256;

  /** Both filters can be this small. */
  private static final int UNIT = BloomPairFilter.BLOCK_WORDS;

  /** Room over last epoch's need: always, and as far as admission has reserved it. */
  private static final double SLACK = 1.25;

  private static final double HEADROOM = 2.2;

  /** The most of the pool that the filters get when the sums want it all. */
  private static final double USUAL_PART = 0.26;

  /** There a filter that is short fails at once, so this covers all that admission books. */
  private static final double PART_WITH_MANY_REPEATS = 0.62;

  /** A new measurement with a filter is taken to match this part of the pairs. */
  private static final double FILTERED_PART = 0.15;

  /** Kept from the filters for each sum, as a start from idle shows no need in advance. */
  private static final int COUNTERS_A_SUM = 500;

  private final CounterBudget budget;
  private final BloomPairFilter compact = new BloomPairFilter();
  private final PairFilter exact = new ExactPairFilter();
  private long pairsLastEpoch;
  private Forgetting forgetting = Forgetting.NONE;
  private int limit;

  PairFilters(CounterBudget budget) {
    this.budget = budget;
  }

  PairFilter of(PairSampling sampling) {
    return sampling == PairSampling.COMPACT ? compact : exact;
  }

  /** Brings what these pairs need into the cache. Exact ones are too few to matter. */
  void fetch(long[] hashes, int count) {
    compact.fetch(hashes, count);
  }

  /** Takes last epoch's traffic, by which the next epoch's filters are sized. */
  public void expect(long records, long addressPairs) {
    pairsLastEpoch = addressPairs;
    forgetting = Forgetting.at(records, addressPairs);
  }

  private double part() {
    return forgetting.equals(Forgetting.NONE) ? PART_WITH_MANY_REPEATS : USUAL_PART;
  }

  /**
   * @param sumsNeed the counters that sums needed in the last epoch
   */
  void open(Program program, int[] previousSlot, int sumsNeed) {
    int pool = budget.pool();
    int forSums = Math.max(sumsNeed * 3 / 2, COUNTERS_A_SUM * program.sums.length);
    limit = pool - Math.max(pool / 5, Math.min((int) (pool * (1 - part())), forSums));
    double whole = wanted(PairSampling.COMPACT, program, previousSlot);
    double forCompact =
        Math.max(forgetting.filterPart() * whole, Math.min(whole, pool - sumsNeed * 3 / 2));
    double forExact = wanted(PairSampling.EXACT, program, previousSlot);
    double scale = Math.min(1, (limit - 2 * UNIT) / (forCompact + forExact));
    // A counter remembers seven pairs in the compact filter and one in the exact, which so yields.
    int size = (int) Math.max(forCompact * scale, Math.min(forCompact, limit * 7 / 8));
    compact.reset(forCompact == 0 ? 0 : Math.max(UNIT, size));
    size = (int) Math.min(forExact, limit - compact.counters());
    exact.reset(forExact == 0 ? 0 : Math.max(UNIT, size));
    budget.holdFilters(compact.counters() + exact.counters());
  }

  /** Enough from the start, if it can be told: growing later forgets everything. */
  private double wanted(PairSampling sampling, Program program, int[] previousSlot) {
    double needed = of(sampling).countersWanted();
    double reserved = 0;
    boolean used = false;
    for (int slot = 0; slot < program.pairs.length; slot++) {
      PairSlot pairs = program.pairs[slot];
      if (pairs.sampling() == sampling) {
        double countersEach = sampling.probability(pairs.level()) / sampling.pairsACounter();
        double matching = pairs.filter() == program.unfiltered ? 1 : FILTERED_PART;
        double guess = Math.min(matching * pairsLastEpoch, pairs.reservedPairs());
        needed += previousSlot[slot] < 0 ? guess * countersEach : 0;
        reserved += pairs.reservedPairs() * countersEach;
        used = true;
      }
    }
    return used
        ? LEAST_COUNTERS + Math.max(SLACK * needed, Math.min(HEADROOM * needed, reserved))
        : 0;
  }

  /** Gives a crowded filter all that it can have, from counters that the sums had. */
  public void grow(IntSupplier sumsNeed, IntConsumer shrinkSumsTo) {
    grow(compact, sumsNeed, shrinkSumsTo, limit - exact.counters());
    // The exact one leaves the other room to grow.
    grow(
        exact,
        sumsNeed,
        shrinkSumsTo,
        compact.counters() > 0 ? limit / 2 - compact.counters() : limit);
  }

  private void grow(PairFilter filter, IntSupplier sumsNeed, IntConsumer shrinkSumsTo, int most) {
    if (!filter.isCrowded()) {
      return;
    }
    int others = budget.filters() - filter.counters();
    int spare = Math.max((int) (part() * budget.pool()), budget.pool() - 2 * sumsNeed.getAsInt());
    int size = Math.min(most, spare - others);
    // Growing forgets everything, which a small gain would not repay.
    if (size > filter.counters() * 3 / 2) {
      shrinkSumsTo.accept(budget.pool() - others - size);
      budget.holdFilters(others + size);
      filter.reset(size);
    }
  }

  public int countersNeeded() {
    return compact.countersWanted() + exact.countersWanted();
  }
}
