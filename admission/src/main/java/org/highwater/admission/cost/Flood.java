package org.highwater.admission.cost;

import static java.util.Objects.requireNonNull;

import java.util.function.ToDoubleBiFunction;
import org.highwater.admission.traffic.FilteredTraffic;
import org.highwater.admission.traffic.TrafficSnapshot;
import org.highwater.core.bound.ErrorBudgetAllocator;
import org.highwater.core.budget.Presumption;
import org.highwater.core.flow.TrafficStats;

/**
 * The epoch that would take most of a switch's time: the traffic that its envelopes allow, in the
 * smallest packets. A sum of bytes is promised its accuracy in such an epoch too, so confining a
 * flood to the queries beyond their envelopes does not make this reserve unnecessary.
 *
 * @param at the switch's place
 * @param growth how many times today's traffic it is
 * @param records 0 where an ordinary epoch is priced as high
 */
record Flood(TrafficSnapshot snapshot, int at, double growth, double records) {
  /**
   * No time is kept for more, which is 2.5 million packets a second, or twice that with every
   * helper. The envelopes of a busy link allow more packets than any switch could read.
   */
  static final double MAX_RECORDS = 12.5e6;

  /** The part of an epoch before the first tuning comes. */
  private static final double UNTUNED_PART = 0.06;

  /**
   * What a switch goes by when it counts an epoch's first record.
   *
   * @param ofOwn the part of its own usual traffic that it takes as certain
   * @param ofOthers the same for the other switches' traffic
   * @param aloneUntil see {@link TableUpdates}
   */
  private record Start(double ofOwn, double ofOthers, double aloneUntil) {
    static final Start COLD = new Start(0, 0, UNTUNED_PART);
    static final Start PRESUMING =
        new Start(1.0 / Presumption.ONE_IN, 1.0 / Presumption.ONE_IN, UNTUNED_PART);
  }

  /** A load that is only expected has no switch to time. */
  static Flood at(TrafficSnapshot snapshot, int at, double growth) {
    double times = snapshot.recordGrowth(at, growth);
    double usual = times * snapshot.records[at];
    double records =
        Math.min(
            times * snapshot.floodRecords[at],
            MAX_RECORDS * Math.max(1, (1 + snapshot.mostHelpers[at]) / 2.0));
    boolean costsMore =
        snapshot.newest[at] != null && (records > usual || usual > snapshot.backlogRecords[at]);
    return new Flood(snapshot, at, times, costsMore ? Math.max(usual, records) : 0);
  }

  /** A slightly smaller flood must start them too, or it would take longer than this one. */
  int helpers() {
    return records >= 2 * TrafficStats.HELPED_RECORDS
        ? snapshot.mostHelpers[at]
        : snapshot.helpers[at];
  }

  /** The table updates that a sum makes in such an epoch. */
  double updates(ErrorBudgetAllocator allocator, FilteredTraffic matching, double allowed) {
    return most(allocator, matching, allowed, (updates, backlog) -> updates.by(1));
  }

  /** The least pace, in updates an epoch, at which the switch makes them and loses no record. */
  double pace(ErrorBudgetAllocator allocator, FilteredTraffic matching, double allowed) {
    return most(allocator, matching, allowed, TableUpdates::paceWithin);
  }

  /**
   * A switch presumes a part of each share's total as soon as it has seen that it is fast. So a
   * flood that is just too slow for that can take longer than the largest. A capture must lose no
   * packet after an idle epoch either, which leaves nothing to presume from.
   *
   * @param figure of the updates, and of the part of an epoch that the switch may be behind
   */
  private double most(
      ErrorBudgetAllocator allocator,
      FilteredTraffic matching,
      double allowed,
      ToDoubleBiFunction<TableUpdates, Double> figure) {
    if (records == 0) {
      return 0;
    }
    double backlog = snapshot.backlogRecords[at];
    double packets =
        Double.isFinite(backlog) ? records : Math.min(records, Presumption.FAST_PACKETS);
    double cold =
        figure.applyAsDouble(
            spread(allocator, matching, allowed, packets, Start.COLD), backlog / packets);
    // A switch that falls behind is still tuned by the clock, so it then knows more than it
    // counted.
    double beyondTuning = backlog / packets - UNTUNED_PART;
    if (beyondTuning > 0) {
      double ahead = Math.min(Start.PRESUMING.ofOthers, beyondTuning / 2);
      TableUpdates behind = spread(allocator, matching, allowed, packets, new Start(0, ahead, 0));
      cold = Math.min(cold, figure.applyAsDouble(behind, beyondTuning - ahead));
    }
    return Math.max(
        cold,
        figure.applyAsDouble(
            spread(allocator, matching, allowed, records, Start.PRESUMING), backlog / records));
  }

  /**
   * No flood matches all filters at once, so each keeps its part of the switch's traffic.
   *
   * @param matching has some traffic at this switch
   * @param allowed how many times that traffic the sum's envelope allows
   * @param packets of the whole switch in the epoch
   */
  private TableUpdates spread(
      ErrorBudgetAllocator allocator,
      FilteredTraffic matching,
      double allowed,
      double packets,
      Start start) {
    double whole = requireNonNull(matching.whole)[at];
    double part = Math.max(matching.mass[at] / whole, matching.draws[at] / snapshot.records[at]);
    // Fewer packets than the switch has now carry less.
    double times = Math.min(1, packets / snapshot.records[at]) * Math.min(allowed, growth);
    double mass = times * matching.mass[at];
    double more = Math.max(0, mass - matching.mass[at]);
    // Tuning leaves the largest switch out.
    double othersMatched = matching.total - matching.busiest;
    double othersWhole = matching.wholeTotal - matching.wholeBusiest;
    double atFirst =
        TableUpdates.passing(
            allocator,
            mass,
            Math.max(start.ofOwn * matching.mass[at], start.ofOthers * othersMatched),
            Math.max(start.ofOwn * whole, start.ofOthers * othersWhole));
    return TableUpdates.of(
        allocator,
        Math.min(atFirst, Math.min(mass / matching.floodPacket, Math.min(1, part) * packets)),
        TableUpdates.passing(
            allocator, mass, Math.max(mass, othersMatched), Math.max(whole + more, othersWhole)),
        TableUpdates.passing(allocator, mass, mass, whole + more),
        start.aloneUntil);
  }
}
