package org.highwater.agent.count;

import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import org.highwater.agent.plan.Program;
import org.highwater.agent.plan.SumSlot;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.wire.frame.KeyLayout;

/**
 * Counts bytes and packets by key, for all sum measurements, in one table.
 *
 * <p>A record passes a random gate and is then counted exactly. When the table is full, a sweep
 * spends each measurement's credit on a local threshold that is taken off all its counts (Misra and
 * Gries), so counters end up wherever keys survive that. If too many do, the measurements slowest
 * to refill are reported early, which costs uplink instead. Only when both are gone is a
 * measurement coarsened beyond its credit. {@link SumCredit} keeps that account, and at the close
 * {@link SumReports} reports what is left.
 */
final class SumCounter {
  /** Sweeps leave the rest of the credit for rounding at the close. */
  private static final double SWEEP_CREDIT = 0.9;

  /** A sweep must leave the table at most this full. */
  private static final double FULL_AFTER_SWEEP = 0.8;

  /** Credit is not wasted on a measurement that holds this few counters. */
  private static final int FEW_ENTRIES = 8;

  /** Keeps measurements with a handful of entries from being reported early for no gain. */
  private static final int SPILL_PRIOR = 200;

  private static final long ALL = Long.MAX_VALUE / 2;

  final Gate gate;

  private final CounterBudget budget;
  private final Outlook outlook;
  private final Reporter reporter;
  private final SumTable v4;
  private final SumTable v6;
  private final int[] v6Items = new int[SumTable.STAGED];
  private final SumCredit credit;
  private final SumReports reports;
  private final Entitlements counters = new Entitlements();

  private SumSlot[] slots = {};
  private long[] keyMasks;
  private int limit;
  private int needed;
  private int sweeps;

  private RecordBatch batch;
  private int[] held;

  /** How many of its entries sweeps have removed in this epoch. */
  private int[] removed;

  /** What a sweep is about to take off each of its counts. */
  private long[] steps;

  SumCounter(
      CounterBudget budget,
      Totals totals,
      Outlook outlook,
      Reporter reporter,
      SplittableRandom random) {
    this.budget = budget;
    this.outlook = outlook;
    this.reporter = reporter;
    gate = new Gate(random, this::count);
    v4 = new SumTable(1, random);
    v6 = new SumTable(4, random);
    credit = new SumCredit(totals, outlook);
    reports = new SumReports(v4, v6, credit, gate, totals, reporter, random);
  }

  void open(Program next, int[] previousSlot) {
    counters.open(previousSlot, this::isCoarsened, budget.pool() / 2);

    slots = next.sums;
    keyMasks = next.sumKeyMasks;
    gate.open(next);
    credit.open(slots);
    reports.open(slots);
    held = new int[slots.length];
    removed = new int[slots.length];
    steps = new long[slots.length];

    v4.clear();
    v6.clear();
    limit = budget.entryLimit();
    needed = 0;
    sweeps = 0;
  }

  /** Raises the gates as far as what is known of this epoch allows. */
  void raiseGates() {
    gate.raise(credit::gate);
  }

  void begin(RecordBatch next, int from, int to) {
    batch = next;
    gate.begin(next, from, to);
    gate.offerAll(from, to);
  }

  private void count(int[] items, int count) {
    for (int from = 0; from < count; ) {
      if (size() >= limit) {
        sweep(limit);
      }
      int to = Math.min(count, from + Math.min(SumTable.STAGED, limit - size()));
      int v6Updates = stageV4(items, from, to);
      v4.apply(to - from - v6Updates, held);
      countV6(v6Updates);
      from = to;
    }
  }

  /** Lists the IPv6 items instead, and returns how many they are. */
  private int stageV4(int[] items, int from, int to) {
    long[] masks = keyMasks;
    int v6Updates = 0;
    for (int i = from; i < to; i++) {
      int item = items[i];
      int slot = item >>> Gate.SLOT_SHIFT;
      int row = Gate.rowOf(item);
      long header = batch.header[row] & masks[2 * slot];
      long addresses = (batch.srcLow[row] << 32 | batch.dstLow[row]) & masks[2 * slot + 1];
      v4.stageV4(i - from - v6Updates, SumTable.tag(slot, header), addresses, gate.weightOf(item));
      v6Items[v6Updates] = item;
      v6Updates += Header.family(header);
    }
    return v6Updates;
  }

  private void countV6(int count) {
    for (int i = 0; i < count; i++) {
      int slot = v6Items[i] >>> Gate.SLOT_SHIFT;
      int row = Gate.rowOf(v6Items[i]);
      KeyLayout key = slots[slot].key();
      v6.stageV6(
          i,
          SumTable.tag(slot, batch.header[row] & key.headerMask),
          batch.srcHigh[row] & key.srcHighMask,
          batch.srcLow[row] & key.srcLowMask,
          batch.dstHigh[row] & key.dstHighMask,
          batch.dstLow[row] & key.dstLowMask,
          gate.weightOf(v6Items[i]));
    }
    v6.apply(count, held);
  }

  /** Gives counters back, for the duplicate filters. */
  void shrinkTo(int newLimit) {
    limit = newLimit;
    if (size() > limit) {
      sweep(limit);
    }
    budget.holdEntries(size());
  }

  private int size() {
    return v4.size() + v6.size();
  }

  private void sweep(int newLimit) {
    budget.holdEntries(size());
    sweeps++;
    outlook.loan.noteSweep();
    int[] survivors = chooseThresholds();
    int target = (int) (FULL_AFTER_SWEEP * newLimit);
    int left = Arrays.stream(survivors).sum();
    needed = Math.max(needed, left);
    if (left > target / 2) {
      outlook.loan.noteShortOfCounters();
    }
    long room = Math.min(reporter.unclaimed(), reporter.timely() - SumReports.LEAST_CLOSING_BYTES);
    BitSet early = new BitSet();
    while (left > target) {
      int slot =
          room > 0
              ? slowestToRefill(survivors)
              : Entitlements.furthestOver(survivors, counters::claim);
      if (room > 0) {
        early.set(slot);
        room -= (long) held[slot] * (slots[slot].key().bytes(false) + 2) / 2;
        left -= survivors[slot];
        counters.raiseTo(slot, survivors[slot]);
        survivors[slot] = 0;
      } else {
        credit.coarsen(slot);
        survivors = chooseThresholds();
        for (int other = early.nextSetBit(0); other >= 0; other = early.nextSetBit(other + 1)) {
          survivors[other] = 0;
        }
        left = Arrays.stream(survivors).sum();
      }
    }
    for (int slot = 0; slot < slots.length; slot++) {
      credit.spendOnSweep(slot, early.get(slot) ? 0 : steps[slot]);
      removed[slot] += held[slot] - survivors[slot];
      counters.raiseTo(slot, survivors[slot]);
    }
    held = survivors;
    if (!early.isEmpty()) {
      reports.reportEarly(early, SWEEP_CREDIT);
      early.stream().forEach(slot -> steps[slot] = ALL);
    }
    v4.subtract(steps);
    v6.subtract(steps);
    budget.holdEntries(size());
  }

  /** Sets each step to the local threshold that the slot can afford, and counts what survives. */
  private int[] chooseThresholds() {
    for (int slot = 0; slot < slots.length; slot++) {
      boolean worthIt = held[slot] > FEW_ENTRIES || (credit.isCoarsened(slot) && held[slot] > 0);
      steps[slot] = worthIt ? credit.threshold(slot, SWEEP_CREDIT) : 0;
    }
    int[] survivors = new int[slots.length];
    v4.countAbove(steps, survivors);
    v6.countAbove(steps, survivors);
    return survivors;
  }

  /** Reporting early frees the most counters for a byte where entries come slowly and stay. */
  private int slowestToRefill(int[] survivors) {
    int best = -1;
    double most = 0;
    for (int slot = 0; slot < survivors.length; slot++) {
      double staying = survivors[slot] / ((double) removed[slot] + held[slot] + SPILL_PRIOR);
      if (staying > most) {
        most = staying;
        best = slot;
      }
    }
    return best;
  }

  /** Reports everything that is left, with each measurement's summary. */
  void close() {
    budget.holdEntries(size());
    reports.close(held);
    budget.holdEntries(0);
  }

  boolean isCoarsened(int slot) {
    return credit.isCoarsened(slot);
  }

  /** The most entries that survived a sweep's thresholds; with no sweep, what was held. */
  int needed() {
    return needed;
  }

  int sweeps() {
    return sweeps;
  }
}
