package org.highwater.agent.count.pair;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;
import org.highwater.agent.count.account.CounterBudget;
import org.highwater.agent.plan.CompiledPlan;
import org.highwater.agent.plan.PairSlot;
import org.highwater.core.bound.FilterEvictionCost;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.bound.SingletonSuppression;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.plan.Budgets;

/**
 * Owns a switch's duplicate filters, one for each kind of {@link PairSampling}, and divides
 * counters between them and the sums. Sizes decide cost only, never truth: a filter that is too
 * small has pairs sent again. Each filter is sized at an epoch's start by the last epoch's need and
 * by the envelopes, and may grow later. The constants were chosen on the lab's workloads; see
 * journal/distinct-counts.md and journal/admission-cost-model.md.
 */
public final class PairFilters {
  /** Added to every need, so that a switch that was idle can remember its first pairs. */
  private static final int MIN_COUNTERS = 256;

  /** Every filter can be this small. */
  private static final int UNIT = BloomPairFilter.BLOCK_WORDS;

  /** Room over last epoch's need: always, and as far as admission has reserved it. */
  private static final double SLACK = 1.25;

  private static final double HEADROOM = 2.2;

  /**
   * The most of the pool that the filters get when the sums want it all, unless more was reserved.
   */
  private static final double USUAL_PART = 0.26;

  /**
   * Covers all that admission reserves. Where pairs repeat often, a filter that is short fails at
   * once.
   */
  private static final double MAX_PART = 0.62;

  /** A new measurement with a filter is taken to match this part of the pairs. */
  private static final double FILTERED_PART = 0.15;

  /** Kept from the filters for each sum, as a start from idle shows no need in advance. */
  private static final int COUNTERS_A_SUM = 500;

  /**
   * A lossy filter can only grow while it is nearly empty, so it starts so many times too large.
   */
  private static final int LOSSY_AMPLE = 4;

  /**
   * The counters that one filter could use in an epoch.
   *
   * @param used whether any measurement has this filter
   * @param expected if the traffic is that of the last epoch
   * @param reserved if it fills the envelopes
   */
  private record Need(boolean used, double expected, double reserved) {
    /** Enough from the start, if it can be told, as growing later wastes much. */
    double counters() {
      return used
          ? MIN_COUNTERS + Math.max(SLACK * expected, Math.min(HEADROOM * expected, reserved))
          : 0;
    }
  }

  private final CounterBudget budget;
  private final LossyPairFilter lossy = new LossyPairFilter();
  private final BloomPairFilter compact = new BloomPairFilter();
  private final ExactPairFilter exact = new ExactPairFilter();
  private long pairsLastEpoch;
  private long recordsLastEpoch;
  private int limit;
  private double keysPart;
  private boolean pairsRepeatOften;

  /** Of the pool, what the filters can have whatever the sums need. */
  private double part;

  /** Of the room that the two Bloom filters can grow into, the part that is the lossy one's. */
  private double lossyPart;

  PairFilters(CounterBudget budget) {
    this.budget = budget;
  }

  PairFilter of(PairSampling sampling) {
    return switch (sampling) {
      case LOSSY -> lossy;
      case COMPACT -> compact;
      case EXACT -> exact;
    };
  }

  /** Whether the switch is on a fast link, where a counter is worth most. */
  boolean isFastLink() {
    return pairsRepeatOften && recordsLastEpoch >= TrafficStats.HELPED_RECORDS;
  }

  LossyPairFilter lossy() {
    return lossy;
  }

  /** Takes last epoch's traffic, by which the next epoch's filters are sized. */
  public void expect(long records, long addressPairs) {
    pairsLastEpoch = addressPairs;
    recordsLastEpoch = records;
    pairsRepeatOften =
        FilterEvictionCost.at(PairSampling.LOSSY, records, addressPairs)
            .equals(FilterEvictionCost.NONE);
  }

  /**
   * @param sumsNeed the counters that sums needed in the last epoch
   */
  void open(CompiledPlan compiled, int[] previousSlot, int sumsNeed) {
    int pool = budget.pool();
    int spare = pool - sumsNeed * 3 / 2;
    FilterEvictionCost inLossy =
        FilterEvictionCost.at(PairSampling.LOSSY, recordsLastEpoch, pairsLastEpoch);
    keysPart = compiled.withholds ? SingletonSuppression.keysPart(inLossy) : 0;
    Need ofLossy = need(PairSampling.LOSSY, compiled, previousSlot);
    Need ofCompact = need(PairSampling.COMPACT, compiled, previousSlot);
    Need ofExact = need(PairSampling.EXACT, compiled, previousSlot);
    FilterEvictionCost inCompact =
        FilterEvictionCost.at(PairSampling.COMPACT, recordsLastEpoch, pairsLastEpoch);
    double reservedByAdmission =
        inLossy.filterPart() * ofLossy.reserved() + inCompact.filterPart() * ofCompact.reserved();
    part =
        pairsRepeatOften
            ? MAX_PART
            : Math.max(USUAL_PART, Math.min(MAX_PART, reservedByAdmission / pool));
    int forSums = Math.max(sumsNeed * 3 / 2, COUNTERS_A_SUM * compiled.sums.length);
    limit = pool - Math.max(pool / 5, Math.min((int) (pool * (1 - part)), forSums));
    if (pairsRepeatOften) {
      // What sums are using goes to the filters only as far as those have reserved it.
      double besideSums =
          pool - Math.max(sumsNeed / Budgets.MAX_FILL_AFTER_EVICTION, keptForReturn(compiled));
      limit =
          (int)
              Math.min(
                  limit,
                  Math.max(
                      reservedByAdmission + ofExact.reserved() + 3 * MIN_COUNTERS, besideSums));
    }
    double covered = Math.min(1, spare / Math.max(1, ofLossy.counters() + ofCompact.counters()));
    double lossyWants = Math.max(inLossy.filterPart(), covered) * ofLossy.counters();
    double compactWants = Math.max(inCompact.filterPart(), covered) * ofCompact.counters();
    double forBloom = lossyWants + compactWants;
    double forExact = ofExact.counters();
    int most = limit - 3 * UNIT;
    double scale = Math.min(1, most / (forBloom + forExact));
    // A counter remembers many pairs in a Bloom filter and one in the exact, which so yields.
    int mostForBloom = most * 7 / 8;
    double granted = Math.max(forBloom * scale, Math.min(forBloom, mostForBloom)) / forBloom;
    compact.reset(sizeOf(ofCompact, granted * compactWants));
    int forLossy = sizeOf(ofLossy, granted * lossyWants);
    int left = limit - compact.counters() - forLossy;
    exact.reset(forExact == 0 ? 0 : Math.max(UNIT, (int) Math.min(forExact, left)));
    double ample = Math.min(LOSSY_AMPLE * ofLossy.counters(), Math.min(spare, USUAL_PART * pool));
    lossyPart = ofLossy.reserved() / Math.max(1, ofLossy.reserved() + ofCompact.reserved());
    lossyPart =
        !ofLossy.used() ? 0 : !ofCompact.used() ? 1 : Math.max(0.5, Math.min(0.875, lossyPart));
    ample = Math.min(ample * lossyPart, limit - compact.counters() - exact.counters());
    lossy.reset(
        Math.max(forLossy, sizeOf(ofLossy, ample)), (int) (SLACK * ofLossy.expected()), keysPart);
    holdAll();
  }

  /**
   * A fast link that was nearly idle showed no need, and its filters would grow before its sums
   * show one. So those keep their reservations. Only a fleet with fast links has sums that sample
   * coarsely.
   */
  private double keptForReturn(CompiledPlan compiled) {
    boolean fleetHasFastLinks =
        Arrays.stream(compiled.sums)
            .anyMatch(sum -> sum.allowances()[0].envelope().samplesCoarsely());
    return fleetHasFastLinks && !isFastLink()
        ? Arrays.stream(compiled.sums).mapToDouble(sum -> sum.reserved().counters()).sum()
        : 0;
  }

  private static int sizeOf(Need need, double counters) {
    return need.used() ? Math.max(UNIT, (int) counters) : 0;
  }

  private void holdAll() {
    budget.holdFilters(lossy.counters() + compact.counters() + exact.counters());
  }

  private Need need(PairSampling sampling, CompiledPlan compiled, int[] previousSlot) {
    double expected = of(sampling).countersWanted();
    double reserved = 0;
    boolean used = false;
    for (int slot = 0; slot < compiled.pairs.length; slot++) {
      PairSlot pairs = compiled.pairs[slot];
      if (pairs.sampling() == sampling) {
        double countersEach =
            sampling.probability(pairs.level())
                * sampling.countersAPair(sampling == PairSampling.LOSSY ? keysPart : 0);
        double matching = pairs.filter() == compiled.unfiltered ? 1 : FILTERED_PART;
        double guess = Math.min(matching * pairsLastEpoch, pairs.reservedPairs());
        expected += previousSlot[slot] < 0 ? guess * countersEach : 0;
        reserved += pairs.reservedPairs() * countersEach;
        used = true;
      }
    }
    return new Need(used, expected, reserved);
  }

  boolean mayGrow(IntSupplier sumsNeed) {
    return grownSize(lossy, sumsNeed) + grownSize(compact, sumsNeed) + grownSize(exact, sumsNeed)
        > 0;
  }

  /** Gives a filter that is filling up all that it can have, from counters that the sums had. */
  void grow(IntSupplier sumsNeed, IntConsumer shrinkSumsTo) {
    for (PairFilter filter : List.of(lossy, compact, exact)) {
      int size = grownSize(filter, sumsNeed);
      if (size > 0) {
        shrinkSumsTo.accept(budget.pool() - budget.filters() + filter.counters() - size);
        filter.grow(size);
        holdAll();
      }
    }
  }

  /** 0 if it is not to grow now. */
  private int grownSize(PairFilter filter, IntSupplier sumsNeed) {
    if (!filter.wantsToGrow()) {
      return 0;
    }
    int others = budget.filters() - filter.counters();
    int spare = Math.max((int) (part * budget.pool()), budget.pool() - 2 * sumsNeed.getAsInt());
    int size = Math.min(most(filter), Math.min(limit, spare) - others);
    return size >= filter.leastWorthGrowingTo() ? size : 0;
  }

  /** Each leaves the others room to grow. */
  private int most(PairFilter filter) {
    if (filter == exact) {
      int inBloom = lossy.counters() + compact.counters();
      return inBloom > 0 ? limit / 2 - inBloom : limit;
    }
    int forBloom = limit - exact.counters();
    int forLossy = (int) (lossyPart * forBloom);
    return filter == lossy ? forLossy : forBloom - forLossy;
  }

  public int countersNeeded() {
    return lossy.countersWanted() + compact.countersWanted() + exact.countersWanted();
  }
}
