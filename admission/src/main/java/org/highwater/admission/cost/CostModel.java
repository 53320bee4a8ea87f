package org.highwater.admission.cost;

import java.util.Arrays;
import org.highwater.admission.traffic.FilteredTraffic;
import org.highwater.core.bound.DistinctBound;
import org.highwater.core.bound.ErrorBudgetAllocator;
import org.highwater.core.bound.PairLevels;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.bound.SingletonSuppression;
import org.highwater.core.budget.WindowMemory;
import org.highwater.core.early.EarlySettings;
import org.highwater.core.plan.Budgets;
import org.highwater.core.plan.Envelope;
import org.highwater.core.query.Filter;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;

/**
 * What one query would take on each switch. It asks the code that switches run ({@link
 * ErrorBudgetAllocator}, {@link PairLevels}) for the local threshold, quantum or probability, and
 * the snapshot for how many keys those leave. docs/admission.md explains the model.
 */
public final class CostModel {
  /** A measurement's own state and its filter's. */
  public static final int FIXED_COUNTERS =
      Budgets.COUNTERS_PER_MEASUREMENT + Budgets.COUNTERS_PER_FILTER;

  /**
   * The usual size of the summary that closes a measurement's reports
   * (docs/reference/wire-format.md).
   */
  static final int SUMMARY_BYTES = 10;

  // A negation of flags can cut their values into 128 ranges, or 32,768 if it reads high ones.
  // Those are cheaper than prefixes, and are charged so that a plan holds a few dozen at most.
  private static final int LOW_FLAGS_ENTRIES = 128;
  private static final int HIGH_FLAGS_ENTRIES = 2_048;

  private final PairLevels levels = new PairLevels();

  /** At today's traffic exactly, to compare with what switches really used. */
  SwitchLoads today(Query query, Envelope envelope, FilteredTraffic matching, int enrolled) {
    return of(query, envelope, matching, 1, 1, enrolled, matching.snapshot.places, false);
  }

  /**
   * The highest cost of the assumed traffic or any less.
   *
   * @param growth how many times the snapshot's matching traffic to assume
   * @param wholeGrowth the same for all other traffic
   * @param enrolled how many switches there are, idle ones too
   * @param places the switches to work it out for
   */
  public SwitchLoads of(
      Query query,
      Envelope envelope,
      FilteredTraffic matching,
      double growth,
      double wholeGrowth,
      int enrolled,
      int[] places) {
    return of(query, envelope, matching, growth, wholeGrowth, enrolled, places, true);
  }

  private SwitchLoads of(
      Query query,
      Envelope envelope,
      FilteredTraffic matching,
      double growth,
      double wholeGrowth,
      int enrolled,
      int[] places,
      boolean orLess) {
    SwitchLoads load = new SwitchLoads(matching.mass.length, places);
    load.fixedCounters = FIXED_COUNTERS;
    load.planEntries = 1 + filterEntries(query.filter());
    double sampled = 0;
    if (query.measure().isDistinct()) {
      PairSampling sampling = PairSampling.neededBy(query);
      sampled =
          sampling.probability(
              levels.thrifty(query, envelope, SingletonSuppression.slack(query, enrolled)));
      PairCost.add(load, query, sampled, matching, growth, enrolled);
    } else {
      new SumCost(new ErrorBudgetAllocator(query, envelope), matching, growth, wholeGrowth, orLess)
          .addTo(load, enrolled);
    }
    CpuCost.add(load, query, envelope, matching, sampled, wholeGrowth);
    if (growth < 1) {
      // Processor time is that of today's traffic, which is beyond the envelope.
      Arrays.setAll(load.processorMicros, at -> growth * load.processorMicros[at]);
      Arrays.setAll(load.serialMicros, at -> growth * load.serialMicros[at]);
    }
    if (orLess && !query.measure().isDistinct()) {
      CpuCost.addFlood(
          load, new ErrorBudgetAllocator(query, envelope), matching, growth, wholeGrowth);
    }
    if (query.early() || envelope.earlyForAlerts()) {
      EarlySettings early = EarlySettings.of(query, envelope);
      load.addUnshared(EarlyCost.of(early, matching, growth, places));
    }
    double keys = listedKeys(query, matching, growth, wholeGrowth);
    // Whatever the limit, a merge exchanges the coupons of every key above the threshold. A window
    // pays for those in memory.
    load.answerKeys =
        query.measure().isDistinct() && !query.hasWindow() ? keys : query.listedOf(keys);

    if (query.hasPanes()) {
      PaneCost panes = paneCost(query, envelope);
      load.windowBytes = WindowMemory.panes(query) * panes.expected(matching, growth, sampled);
      load.historyBytes = panes.expectedHistory(matching, growth);
    }
    load.dropNonFinite();
    return load;
  }

  /** For a query with panes. */
  public PaneCost paneCost(Query query, Envelope envelope) {
    return new PaneCost(
        query,
        envelope,
        query.measure().isDistinct()
            ? PairSampling.neededBy(query).reportedPart(levels.ample(query, envelope, 0))
            : 1);
  }

  /** The level of a distinct count that is good for any traffic; 0 if there may be none. */
  public int ampleLevel(Query query, int enrolled) {
    return levels.ample(query, new Envelope(0, 0), SingletonSuppression.slack(query, enrolled));
  }

  /** The epsilon of a distinct count among so many pairs, if every one is reported. */
  public static double bestEpsilon(Query query, double pairs) {
    return DistinctBound.epsilonAt(query, PairSampling.neededBy(query), 0, pairs, 0);
  }

  /**
   * The envelope, lowered to the pairs among which a distinct count can meet its epsilon at all. It
   * keeps the threshold's worth, below which no answer could list a key.
   */
  public Envelope withinAccuracy(Query query, Envelope envelope) {
    if (!query.measure().isDistinct() || ampleLevel(query, 0) > 0) {
      return envelope;
    }
    double pairs = envelope.total();
    while (pairs / 2 > Math.max(1, query.threshold().value())
        && bestEpsilon(query, pairs) > query.epsilon()) {
      pairs = Math.floor(pairs / 2);
    }
    return envelope.loweredTo(pairs, pairs);
  }

  /** A filter's prefixes, ranges and labels. */
  public static int filterEntries(Filter filter) {
    int ofFlags =
        filter.not().flagMask() == 0
            ? 0
            : filter.not().readsHighFlags() ? HIGH_FLAGS_ENTRIES : LOW_FLAGS_ENTRIES;
    return filter.values()
        + ofFlags
        + filter.listsRead().stream().mapToInt(condition -> 1 + condition.labels().size()).sum();
  }

  /** About how many keys an answer would list. */
  private static double listedKeys(
      Query query, FilteredTraffic matching, double growth, double wholeGrowth) {
    double total = matching.total * growth * query.windowEpochs();
    if (total <= 0) {
      return 0;
    }
    Threshold threshold = query.threshold();
    double base =
        switch (threshold) {
          case Threshold.Absolute _ -> 1;
          case Threshold.ShareOfMatched _ -> total;
          case Threshold.ShareOfTotal _ ->
              Math.max(total, matching.wholeTotal * wholeGrowth * query.windowEpochs());
        };
    double share = Math.max(1, threshold.value() * base) / total;
    double flows = matching.flows * growth * query.windowEpochs();
    if (query.isRange()) {
      // Light keys add up, so any traffic can be divided among listed prefixes.
      return Math.min(matching.networkKeys.keysIn(flows), 1 / share);
    }
    // As the threshold nears the size of one flow, a key needs no repeats to pass it.
    double single =
        matching.networkKeys.keysIn(Math.min(flows, 1 / share)) * Math.min(1, 1 / share / flows);
    return Math.min(
        matching.networkKeys.keysIn(flows),
        Math.max(matching.networkKeys.keysAbove(share), single));
  }
}
