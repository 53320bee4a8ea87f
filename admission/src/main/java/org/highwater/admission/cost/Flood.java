package org.highwater.admission.cost;

import static java.util.Objects.requireNonNull;

import org.highwater.admission.traffic.FilteredTraffic;
import org.highwater.admission.traffic.TrafficSnapshot;
import org.highwater.core.bound.ErrorBudgetAllocator;
import org.highwater.core.flow.TrafficStats;

/**
 * The epoch that would take most of a switch's time: the traffic that its envelopes allow, in the
 * smallest packets, with no epoch before it to presume from.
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

  /** The part of an epoch that the switch may be behind without losing any of it. */
  double backlog() {
    return snapshot.backlogRecords[at] / records;
  }

  /**
   * No flood matches all filters at once, so each keeps its part of the switch's traffic.
   *
   * @param matching has some traffic at this switch
   * @param allowed how many times that traffic the sum's envelope allows
   */
  TableUpdates updates(ErrorBudgetAllocator allocator, FilteredTraffic matching, double allowed) {
    if (records == 0) {
      return TableUpdates.NONE;
    }
    double whole = requireNonNull(matching.whole)[at];
    double part = Math.max(matching.mass[at] / whole, matching.draws[at] / snapshot.records[at]);
    double mass = Math.min(allowed, growth) * matching.mass[at];
    double more = mass - matching.mass[at];
    // Tuning leaves the largest switch out.
    double matched = Math.max(mass, matching.total - matching.busiest);
    double all = Math.max(whole + more, matching.wholeTotal - matching.wholeBusiest);
    return TableUpdates.of(
        allocator,
        Math.min(mass / matching.floodPacket, Math.min(1, part) * records),
        TableUpdates.passing(allocator, mass, matched, all),
        TableUpdates.passing(allocator, mass, mass, whole + more),
        UNTUNED_PART);
  }
}
