package org.highwater.coordinator.admit;

import org.highwater.core.bound.Lending;
import org.highwater.core.bound.PairLevels;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.bound.SumAllowance;
import org.highwater.core.plan.Budgets;
import org.highwater.core.plan.Envelope;
import org.highwater.core.query.Filter;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;

/**
 * What one query would take on each switch. It asks the code that switches run ({@link
 * SumAllowance}, {@link PairLevels}) for the local threshold, quantum or probability, and the
 * survey for how many keys those leave. docs/admission.md compares the result with real use.
 */
final class CostModel {
  /** A measurement's own state and its filter's. */
  static final int FIXED_COUNTERS = Budgets.COUNTERS_PER_MEASUREMENT + Budgets.COUNTERS_PER_FILTER;

  /** The summary that closes a measurement's reports. */
  static final int SUMMARY_BYTES = 10;

  /** A sweep spends this much of a measurement's credit, and the close the rest. */
  private static final double SWEEP_PART = 0.9;

  /**
   * With a local threshold of one {@code n}th of the traffic, a table that is swept all the time
   * holds the keys of {@code n} draws, light ones included. A sweep must also leave room to go on.
   * This and the next four are fitted to the lab's traffic.
   */
  private static final double HELD_PART = 1.1;

  /** A few rows seldom repeat a key, and so pass for flatter traffic than they were drawn from. */
  private static final double DOUBT_PART = 0.65;

  private static final int ENOUGH_ROWS = 1_000;

  /** Above this many records an epoch even a filter that the sample barely sees fills its table. */
  private static final double FULL_LINK_RECORDS = 4e6;

  /** Of the light keys in the table, this part outlasts the rounding at the close. */
  private static final double TAIL_PART = 0.1;

  /**
   * A table that overflows is reported early. With fewer records an epoch than this that takes
   * little of the uplink, so such a switch is charged counters in proportion.
   */
  private static final double SPILL_FREELY_RECORDS = 200_000;

  private static final double COUNT_BYTES = 1.3;

  private final PairLevels levels = new PairLevels();

  /**
   * @param growth how many times the surveyed matching traffic to assume
   * @param wholeGrowth the same for all other traffic
   * @param enrolled how many switches there are, idle ones too
   * @param places the switches to work it out for
   */
  Load of(
      Query query,
      Envelope envelope,
      Matching matching,
      double growth,
      double wholeGrowth,
      int enrolled,
      int[] places) {
    Load load = new Load(matching.mass.length, places);
    load.fixedCounters = FIXED_COUNTERS;
    load.planEntries = planEntries(query.filter());
    double sampled = 0;
    if (query.measure().isDistinct()) {
      PairSampling sampling = PairSampling.neededBy(query);
      sampled = sampling.probability(levels.thrifty(query, envelope));
      PairCost.add(load, sampling, sampled, matching, growth);
    } else {
      addSums(load, new SumAllowance(query, envelope), matching, growth, wholeGrowth, enrolled);
    }
    Effort.add(load, query, envelope, matching, sampled);
    load.answerKeys = listedKeys(query, matching, growth, wholeGrowth);
    return load;
  }

  /** The level of a distinct count that is good for any traffic; 0 if there may be none. */
  int ampleLevel(Query query) {
    return levels.ample(query, new Envelope(0, 0));
  }

  static int planEntries(Filter filter) {
    return 1
        + filter.srcIp().size()
        + filter.dstIp().size()
        + filter.srcPort().size()
        + filter.dstPort().size()
        + filter.proto().size();
  }

  private static void addSums(
      Load load,
      SumAllowance allowance,
      Matching matching,
      double growth,
      double wholeGrowth,
      int enrolled) {
    double total = matching.total * growth;
    // A larger share of the total is cheaper, so the rest of the traffic is not taken to follow.
    double wholeTotal = Math.max(total, matching.wholeTotal * wholeGrowth);
    double price = allowance.variancePrice(allowance.thresholdAtLeast(total, wholeTotal));
    double reportBytes = matching.keyBytes + COUNT_BYTES;
    Survey survey = matching.survey;
    double doubt = DOUBT_PART * (1 - Math.min(1, (double) matching.rows / ENOUGH_ROWS));
    Lending lending = allowance.takesLoans() ? survey.lending(wholeGrowth) : Lending.NONE;
    for (int at : load.costed) {
      double mass = matching.mass[at] * growth;
      if (mass <= 0) {
        continue;
      }
      double records = matching.draws[at] * growth;
      double whole = Math.max(mass, matching.whole[at] * wholeGrowth);
      double earned = allowance.credit(mass, whole, total, enrolled);
      double present = Math.min(matching.keys.keysIn(records), records * matching.keysARecord(at));
      double swept = SumAllowance.slackFor(SWEEP_PART * earned * lending.borrowerGets());
      double switchRecords = survey.records[at] * wholeGrowth;
      double held = HELD_PART - doubt * Math.min(1, FULL_LINK_RECORDS / switchRecords);
      double entries = Math.min(present, held * matching.keys.keysIn(mass / swept));

      load.counters[at] = entries * Math.min(1, switchRecords / SPILL_FREELY_RECORDS);
      boolean lends = switchRecords < Lending.LIGHT_RECORDS;
      double slack = lends ? SumAllowance.slackFor(earned) : swept;
      double quantum = SumAllowance.randomQuantum(earned, price);
      double rounded = matching.keys.keysIn(mass / quantum);
      // Where the threshold is near one record's weight, keys pass it without repeating.
      double tail = Math.max(TAIL_PART, Math.min(1, mass / slack / records));
      double heavy = matching.keys.keysAbove(slack / mass) + tail * entries;
      // A busy switch has swept away its light keys before it rounds at random.
      double reports = lends && quantum > 1.5 * slack ? rounded : Math.min(rounded, heavy);
      reports = Math.min(present, reports);
      load.closingBytes[at] = reports * reportBytes + SUMMARY_BYTES * Math.min(1, records);
      load.uplinkBytes[at] = load.closingBytes[at];
      // Lending makes quanta finer, which tells on the mergers long before a light uplink.
      double lent = lends ? 1 / Math.sqrt(lending.lenderKeeps()) : 1;
      load.mergeReports += Math.min(present, lent * reports) + Math.min(1, records);
    }
  }

  /** About how many keys an answer would list. */
  private static double listedKeys(
      Query query, Matching matching, double growth, double wholeGrowth) {
    double total = matching.total * growth;
    if (total <= 0) {
      return 0;
    }
    Threshold threshold = query.threshold();
    double base =
        switch (threshold.basis()) {
          case ABSOLUTE -> 1;
          case MATCHED -> total;
          case TOTAL -> Math.max(total, matching.wholeTotal * wholeGrowth);
        };
    double share = Math.max(1, threshold.value() * base) / total;
    double flows = matching.flows * growth;
    // As the threshold nears the size of one flow, a key needs no repeats to pass it.
    double single =
        matching.keys.keysIn(Math.min(flows, 1 / share)) * Math.min(1, 1 / share / flows);
    return Math.min(matching.keys.keysIn(flows), Math.max(matching.keys.keysAbove(share), single));
  }
}
