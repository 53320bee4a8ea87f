package org.highwater.agent.count.sum;

import org.highwater.agent.plan.CompiledPlan;
import org.highwater.agent.plan.PairSlot;
import org.highwater.agent.plan.SumSlot;
import org.highwater.core.bound.ErrorBudgetAllocator;
import org.highwater.core.plan.Budgets;

/**
 * Chooses the shares for which a switch of a large fleet counts on no other switch's traffic, so
 * that they keep their epsilon however many are lost. Nothing is reserved for the counters and
 * reports that this takes, so it goes only as far as the plan leaves them spare. The oldest queries
 * come first. It depends on the plan alone, so switches agree.
 */
final class StandingAlone {
  /** Duplicate filters can take the rest. */
  private static final double COUNTERS = Budgets.COUNTERS / 3.0;

  /** For the whole fleet. It is about what {@code wide} sends with the standard mix. */
  private static final double REPORTS = 40e6;

  /** Of a report, beside its key. */
  private static final int COUNT_BYTES = 2;

  private StandingAlone() {}

  /** By slot. */
  static boolean[] choose(CompiledPlan plan, int switches) {
    double counters = Math.min(COUNTERS, REPORTS / Math.max(1, switches));
    double bytes = Budgets.CLOSING_BYTES;
    for (SumSlot sum : plan.sums) {
      counters -= sum.reserved().counters();
      bytes -= sum.reserved().uplinkBytes();
    }
    double uplink = Budgets.REPORT_BYTES_PER_EPOCH - (Budgets.CLOSING_BYTES - bytes);
    for (PairSlot pairs : plan.pairs) {
      uplink -= pairs.reservedBytes();
    }
    bytes = Math.min(bytes, uplink);

    boolean[] alone = new boolean[plan.sums.length];
    for (int slot = 0; slot < alone.length && counters > 0 && bytes > 0; slot++) {
      SumSlot sum = plan.sums[slot];
      double keys = 0;
      for (ErrorBudgetAllocator allocator : sum.allowances()) {
        boolean gains = !allocator.isAbsolute() && !allocator.standsAlone(switches);
        keys = Math.max(keys, gains ? allocator.mostKeysAlone() : 0);
      }
      double moreCounters = Math.max(0, keys - sum.reserved().counters());
      double moreBytes =
          Math.max(0, keys * (sum.key().bytes(false) + COUNT_BYTES) - sum.reserved().uplinkBytes());
      // Of a query that was installed without admission, nobody knows what it leaves spare.
      if (sum.reserved().counters() > 0 && moreCounters <= counters && moreBytes <= bytes) {
        alone[slot] = true;
        counters -= moreCounters;
        bytes -= moreBytes;
      }
    }
    return alone;
  }
}
