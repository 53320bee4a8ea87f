package org.highwater.agent.count.sum;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import org.highwater.agent.count.account.Entitlements;
import org.highwater.agent.count.account.Reporter;
import org.highwater.agent.plan.SumSlot;

/**
 * Makes room in tables that are too full even after sifting. It tries what costs least first:
 *
 * <ol>
 *   <li>it reports measurements early, with uplink that nobody else has claimed;
 *   <li>it coarsens those that are beyond their envelope;
 *   <li>it reports early whatever the claims and the backlog, since late is better than degraded;
 *   <li>it coarsens any, if the switch would otherwise miss the answer.
 * </ol>
 */
final class Overflow {
  /** Keeps measurements with a handful of entries from being reported early for no gain. */
  private static final int PRIOR_REMOVED = 200;

  private final SumCredit credit;
  private final Sifter sifter;
  private final SumReports reports;
  private final Reporter reporter;
  private final Entitlements counters = new Entitlements();

  private SumSlot[] slots;
  private int[] held;

  Overflow(SumCredit credit, Sifter sifter, SumReports reports, Reporter reporter) {
    this.credit = credit;
    this.sifter = sifter;
    this.reports = reports;
    this.reporter = reporter;
  }

  /**
   * Call before the credit is opened.
   *
   * @param entries by slot, which this keeps up to date
   */
  void open(SumSlot[] next, int[] previousSlot, int[] entries, int pool) {
    counters.open(previousSlot, credit::isCoarsened, pool / 2);
    slots = next;
    held = entries;
  }

  /**
   * @param target the most counters that may stay in use
   * @param removed by slot, the entries that sifting has removed in this epoch
   */
  void relieve(int target, int[] removed) {
    reportEarly(target, unclaimedBytes(), removed);
    coarsen(target, true);
    reportEarly(target, reporter.lastRoom(), removed);
    coarsen(target, false);
    int[] kept = countersBySlot();
    for (int slot = 0; slot < slots.length; slot++) {
      counters.raiseTo(slot, kept[slot]);
    }
  }

  /** Doubles the credit of those furthest over their claims, which frees up to half of each. */
  private void coarsen(int target, boolean onlyBeyondEnvelope) {
    // One that is degraded already has no claim, which spares others.
    IntUnaryOperator claim = slot -> credit.isCoarsened(slot) ? 0 : counters.claim(slot);
    while (sifter.counters() > target) {
      int[] each = countersBySlot();
      long wanted = sifter.counters() - target;
      if (onlyBeyondEnvelope) {
        wanted = Math.min(wanted, credit.spareThoseInside(each, target));
        if (wanted <= 0) {
          return;
        }
      }
      for (int slot; wanted > 0 && (slot = Entitlements.furthestOver(each, claim)) >= 0; ) {
        credit.coarsen(slot);
        int freed = 1 + each[slot] / 2;
        wanted -= freed;
        each[slot] -= freed;
      }
      sifter.sift(held, true);
    }
  }

  private int[] countersBySlot() {
    int[] each = new int[slots.length];
    Arrays.setAll(each, slot -> held[slot] + sifter.sieveCounters(slot));
    return each;
  }

  private long unclaimedBytes() {
    // What sums claim beyond their closing reports, they earned by reporting early before.
    long ours = reporter.unclaimed() - Reporter.LEAST_CLOSING_BYTES;
    for (int slot = 0; slot < slots.length; slot++) {
      ours += Math.max(0, reporter.uplink.claim(slot) - reporter.uplink.used(slot));
    }
    return Math.min(
        Math.max(ours, reporter.unclaimed()), reporter.timely() - Reporter.LEAST_CLOSING_BYTES);
  }

  private void reportEarly(int target, long roomBytes, int[] removed) {
    int wanted = sifter.counters() - target;
    long[] quanta = new long[slots.length];
    boolean any = false;
    for (int slot;
        wanted > 0 && roomBytes > 0 && (slot = slowestToRefill(quanta, removed)) >= 0; ) {
      quanta[slot] = credit.earlyQuantum(slot);
      any = true;
      roomBytes -= (long) held[slot] * (slots[slot].key().bytes(false) + 2);
      wanted -= held[slot];
      counters.raiseTo(slot, held[slot]);
    }
    if (any) {
      reports.reportEarly(quanta, held);
    }
  }

  /** Reporting early frees the most counters for a byte where entries come slowly and stay. */
  private int slowestToRefill(long[] chosen, int[] removed) {
    int best = -1;
    double most = 0;
    for (int slot = 0; slot < held.length; slot++) {
      double staying = held[slot] / ((double) removed[slot] + held[slot] + PRIOR_REMOVED);
      if (staying > most && chosen[slot] == 0) {
        most = staying;
        best = slot;
      }
    }
    return best;
  }
}
