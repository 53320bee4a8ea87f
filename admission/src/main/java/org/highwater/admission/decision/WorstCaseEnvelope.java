package org.highwater.admission.decision;

import org.highwater.admission.BudgetLimits;
import org.highwater.admission.cost.CostModel;
import org.highwater.admission.cost.CpuCost;
import org.highwater.admission.cost.PaneCost;
import org.highwater.admission.cost.Reservations;
import org.highwater.admission.traffic.KeyFields;
import org.highwater.admission.traffic.TrafficSnapshot;
import org.highwater.core.answer.KeyAllowance;
import org.highwater.core.bound.ErrorBudgetAllocator;
import org.highwater.core.bound.ListingCutoff;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.budget.Budget;
import org.highwater.core.budget.WindowMemory;
import org.highwater.core.history.HistoryCost;
import org.highwater.core.plan.Envelope;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;

/**
 * The envelope of a query whose traffic has not been seen: the most that its reservation carries in
 * the worst case, where every packet is as small as can be and has a key of its own.
 *
 * <p>No number of such queries may be refused or overbook, so the reservation shrinks as the plan
 * grows. The {@code n}th gets one part in {@code 9n} of a switch. These add up to less than one for
 * as many measurements as a switch can hold.
 */
final class WorstCaseEnvelope {
  private static final double HARMONIC_SUM = 9;

  /** Beside real traffic, which needs the room, the first query is taken for a later one. */
  private static final int FIRST_BESIDE_TRAFFIC = 64;

  private static final double SMALLEST_PACKET_BYTES = 20;

  /** The most that a key's count or a pair's coupon takes. */
  private static final int VALUE_BYTES = 9;

  /** The part of a measurement's error budget that is sure to go to its local threshold. */
  private static final double EVICTION_PART = 0.9;

  /** Of a switch's counters, what is left when the plan is as large as it may be. */
  private static final double SPARE_PART = 0.5;

  private WorstCaseEnvelope() {}

  /**
   * @param others how many other queries stand when it is saved
   */
  static Envelope of(
      Query query, CostModel model, BudgetLimits limits, Reservations standing, int others) {
    int place = others + (standing.snapshot.isIdle() ? 1 : FIRST_BESIDE_TRAFFIC);
    return ofPart(1 / (HARMONIC_SUM * place), query, model, limits, standing);
  }

  /** What this part of every budget carries. */
  static Envelope ofPart(
      double part, Query query, CostModel model, BudgetLimits limits, Reservations standing) {
    Envelope counted = countable(query, model, limits, standing, part);
    long keysOfEnvelopes = Math.min(KeyAllowance.KEYS_OF_ENVELOPES, limits.disk().keysPerEpoch());
    double keys = Math.min(ListingCutoff.MAX_KEYS, part * keysOfEnvelopes);
    double listed = Math.floor(listable(query, keys) / query.windowEpochs());

    if (query.hasPanes()) {
      double paneBytes = part * limits.of(Budget.WINDOW_MEMORY) / WindowMemory.panes(query);
      PaneCost cost = model.paneCost(query, counted);
      listed = Math.min(listed, counted.total());
      double historyBytes =
          Math.max(
              cost.mostHistory(0),
              Math.min(
                  part * limits.of(Budget.HISTORY),
                  HistoryCost.bytes(query, HistoryCost.MAX_KEYS / 2.0)));
      while (listed > 0
          && (cost.most(listed) > paneBytes || cost.mostHistory(listed) > historyBytes)) {
        listed = Math.floor(listed / 1.25);
      }
    }
    double timely = timely(query, counted, part, limits);
    listed = Math.min(listed, timely * Math.max(1, standing.plan.switches()));
    // Its spread stays, since switches choose their way of counting by that.
    return model.withinAccuracy(query, counted.loweredTo(listed, Math.min(listed, timely)));
  }

  /**
   * The most traffic that one switch has the time for. The first queries get more than their part,
   * and later ones about half, which leaves a ninth of a thread for reading.
   */
  private static double timely(Query query, Envelope counted, double part, BudgetLimits limits) {
    double micros = (part / 2 + 20 * part * part) * limits.of(Budget.PROCESSOR);
    double mass = counted.busiestSwitch();
    while (!query.measure().isDistinct() && CpuCost.microsOfUnseen(query, counted, mass) > micros) {
      mass = Math.floor(mass / 1.25);
    }
    return mass;
  }

  /** The most traffic that cannot bring more than so many keys near the threshold. */
  private static double listable(Query query, double keys) {
    double leastListed = (1 - query.epsilon()) * query.threshold().value();
    if ((query.threshold() instanceof Threshold.Share && 1 / leastListed <= keys)
        || (query.hasLimit() && query.limit() <= keys)
        || (query.key().stream().allMatch(KeyPart::isInHeader)
            && new KeyFields(query.key()).domain(1) <= keys)) {
      return Double.POSITIVE_INFINITY;
    }
    return keys
        * Math.max(
            Envelope.smallestPacket(query),
            switch (query.threshold()) {
              case Threshold.Absolute _ -> leastListed;
              case Threshold.Share _ -> 0;
            });
  }

  /** What the query's part of each switch carries. */
  private static Envelope countable(
      Query query, CostModel model, BudgetLimits limits, Reservations standing, double part) {
    int switches = Math.max(1, standing.plan.switches());
    double reportBytes = new KeyFields(query.key()).bytes(1) + VALUE_BYTES;
    double reports = part * limits.of(Budget.UPLINK) / reportBytes;
    double entries = Math.min(reports, part * SPARE_PART * limits.of(Budget.COUNTERS));
    entries = Math.max(1, Math.min(entries, part * limits.of(Budget.MERGE) / switches));
    if (query.measure().isDistinct()) {
      PairSampling sampling = PairSampling.neededBy(query);
      int level = model.ampleLevel(query, switches);
      return everywhere(entries / sampling.reportedPart(level), switches);
    }
    double smallest = Envelope.smallestPacket(query);
    double link = TrafficSnapshot.LINK_BYTES * smallest / SMALLEST_PACKET_BYTES;
    // Switches would take a wider spread for a promise that no one of them will stand out.
    int spread = Math.min(switches, ErrorBudgetAllocator.THIN_SPREAD);
    Envelope exact = everywhere(entries * smallest, spread);
    // No more keys can stay above a local threshold than the traffic has room for.
    double total = link * spread;
    for (; total > exact.total(); total /= 1.25) {
      Envelope evicting = new Envelope(Math.floor(total), Math.floor(Math.min(total, link)));
      double mass = evicting.busiestSwitch();
      ErrorBudgetAllocator allocator = new ErrorBudgetAllocator(query, evicting);
      double errorBudget = allocator.errorBudget(mass, mass, 0, switches);
      if (query.isRange()
          ? allocator.mostCountersOfRange(mass, errorBudget, allocator.thresholdAtLeast(mass, mass))
              <= entries
          : mass <= entries * ErrorBudgetAllocator.slackFor(EVICTION_PART * errorBudget)) {
        return evicting;
      }
    }
    return exact;
  }

  private static Envelope everywhere(double each, int switches) {
    return new Envelope(Math.floor(each) * switches, Math.floor(each));
  }
}
