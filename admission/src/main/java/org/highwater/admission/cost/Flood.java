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
   * A switch presumes a part of each share's total, at the latest once a million packets have shown
   * it to be fast. So a flood that is just too slow for that can take longer than the largest. A
   * capture that cannot hold so many is priced as presuming nothing.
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
    if (backlog <= Presumption.SHOWN_BY_RECORDS) {
      return figure.applyAsDouble(
          spread(allocator, matching, allowed, records, 0), backlog / records);
    }
    double fast =
        figure.applyAsDouble(
            spread(allocator, matching, allowed, records, 1.0 / Presumption.ONE_IN),
            (backlog - Presumption.FORECAST_FROM_WAITING_RECORDS) / records);
    double slow = Math.min(records, Presumption.FAST_PACKETS);
    return Math.max(
        fast,
        figure.applyAsDouble(
            spread(allocator, matching, allowed, slow, 0), backlog / slow - 2 * UNTUNED_PART));
  }

  /**
   * No flood matches all filters at once, so each keeps its part of the switch's traffic.
   *
   * @param matching has some traffic at this switch
   * @param allowed how many times that traffic the sum's envelope allows
   * @param packets of the whole switch in the epoch
   * @param presumed the part of the last epoch's totals that the switch presumes
   */
  private TableUpdates spread(
      ErrorBudgetAllocator allocator,
      FilteredTraffic matching,
      double allowed,
      double packets,
      double presumed) {
    double whole = requireNonNull(matching.whole)[at];
    double part = Math.max(matching.mass[at] / whole, matching.draws[at] / snapshot.records[at]);
    // Fewer packets than the switch has now carry less.
    double mass =
        Math.min(1, packets / snapshot.records[at]) * Math.min(allowed, growth) * matching.mass[at];
    double more = Math.max(0, mass - matching.mass[at]);
    // Tuning leaves the largest switch out.
    double othersMatched = matching.total - matching.busiest;
    double othersWhole = matching.wholeTotal - matching.wholeBusiest;
    // A switch that falls behind is still tuned by the clock. If it can wait for two tunings, it
    // loses no more than that time, and then knows as much of the others as it could presume.
    boolean canWait = snapshot.backlogRecords[at] > 2 * UNTUNED_PART * packets;
    double ofOthers = Math.max(presumed, canWait ? 1.0 / Presumption.ONE_IN : 0);
    double atFirst =
        TableUpdates.passing(
            allocator,
            mass,
            Math.max(presumed * matching.mass[at], ofOthers * othersMatched),
            Math.max(presumed * whole, ofOthers * othersWhole));
    return TableUpdates.of(
        allocator,
        Math.min(atFirst, Math.min(mass / matching.floodPacket, Math.min(1, part) * packets)),
        TableUpdates.passing(
            allocator, mass, Math.max(mass, othersMatched), Math.max(whole + more, othersWhole)),
        TableUpdates.passing(allocator, mass, mass, whole + more),
        canWait ? 0 : UNTUNED_PART);
  }
}
