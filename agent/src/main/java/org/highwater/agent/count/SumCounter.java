package org.highwater.agent.count;

import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import org.highwater.agent.plan.Program;
import org.highwater.agent.plan.SumSlot;
import org.highwater.core.bound.SumAllowance;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.plan.Budgets;
import org.highwater.wire.codec.LogScale;
import org.highwater.wire.frame.Block;
import org.highwater.wire.frame.BlockBuilder;
import org.highwater.wire.frame.KeyLayout;
import org.highwater.wire.frame.Summary;

/**
 * Counts bytes and packets by key, for all sum measurements, in one table.
 *
 * <p>A record passes a random gate and is then counted exactly. When the table is full, a sweep
 * spends each measurement's credit on a local threshold that is taken off all its counts (Misra and
 * Gries), so counters end up wherever keys survive that. If too many do, the measurements slowest
 * to refill are reported early, which costs uplink instead. Only when both are gone is a
 * measurement coarsened beyond its credit. At the close every count is rounded to a quantum and
 * reported.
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

  private static final int LEAST_CLOSING_BYTES = 120_000;
  private static final long ALL = Long.MAX_VALUE / 2;

  /** More than any count can be. A slack that wrapped around would be reported as none. */
  private static final long MOST_SLACK = 1L << 60;

  /** Enough to make any credit the largest there is. */
  private static final int MOST_DOUBLINGS = 100;

  final Gate gate;

  private final CounterBudget budget;
  private final Totals totals;
  private final Outlook outlook;
  private final Reporter reporter;
  private final SplittableRandom random;
  private final SumTable v4;
  private final SumTable v6;
  private final int[] v6Items = new int[SumTable.STAGED];
  private final BlockBuilder block = new BlockBuilder();
  private final Entitlements counters = new Entitlements();

  private SumSlot[] slots = {};
  private int limit;
  private int needed;
  private int sweeps;

  private RecordBatch batch;
  private long[] slack;
  private double[] variance;
  private int[] held;

  /** How many of its entries sweeps have removed in this epoch. */
  private int[] removed;

  /** How often the measurement's credit was doubled to keep a budget. */
  private byte[] coarsened = {};

  /** The local threshold or the quantum that is about to be applied; negative if random. */
  private long[] steps;

  SumCounter(
      CounterBudget budget,
      Totals totals,
      Outlook outlook,
      Reporter reporter,
      SplittableRandom random) {
    this.budget = budget;
    this.totals = totals;
    this.outlook = outlook;
    this.reporter = reporter;
    this.random = random;
    gate = new Gate(random, this::count);
    v4 = new SumTable(1, random);
    v6 = new SumTable(4, random);
  }

  void open(Program next, int[] previousSlot) {
    counters.open(previousSlot, this::isCoarsened, budget.pool() / 2);

    slots = next.sums;
    gate.open(next);
    slack = new long[slots.length];
    variance = new double[slots.length];
    held = new int[slots.length];
    removed = new int[slots.length];
    coarsened = new byte[slots.length];
    steps = new long[slots.length];

    v4.clear();
    v6.clear();
    limit = budget.entryLimit();
    needed = 0;
    sweeps = 0;
  }

  /** Raises the gates as far as what is known of this epoch allows. */
  void raiseGates() {
    gate.raise(slot -> Math.scalb(outlook.gate(slot), coarsened[slot]));
  }

  void begin(RecordBatch next, int from, int to) {
    batch = next;
    gate.begin(next, from, to);
  }

  private void count(int[] items, int count) {
    for (int from = 0; from < count; ) {
      if (size() >= limit) {
        sweep(limit);
      }
      int to = Math.min(count, from + Math.min(SumTable.STAGED, limit - size()));
      int v4Updates = 0;
      int v6Updates = 0;
      for (; from < to; from++) {
        int item = items[from];
        int slot = item >>> Gate.SLOT_SHIFT;
        int row = Gate.rowOf(item);
        KeyLayout key = slots[slot].key();
        long header = batch.header[row] & key.headerMask;
        long addresses = (batch.srcLow[row] << 32 | batch.dstLow[row]) & key.v4Mask;
        v4.stageV4(v4Updates, SumTable.tag(slot, header), addresses, gate.weightOf(item));
        v6Items[v6Updates] = item;
        int isV6 = Header.family(header);
        v4Updates += 1 - isV6;
        v6Updates += isV6;
      }
      v4.apply(v4Updates, held);
      countV6(v6Updates);
    }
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
    int[] survivors = chooseThresholds();
    int target = (int) (FULL_AFTER_SWEEP * newLimit);
    int left = Arrays.stream(survivors).sum();
    needed = Math.max(needed, left);
    if (left > target / 2) {
      outlook.loan.noteShortOfCounters();
    }
    long room = Math.min(reporter.unclaimed(), reporter.timely() - LEAST_CLOSING_BYTES);
    BitSet early = new BitSet();
    while (left > target) {
      int slot = room > 0 ? slowestToRefill(survivors) : largest(survivors, counters::claim);
      if (room > 0) {
        early.set(slot);
        room -= (long) held[slot] * (slots[slot].key().bytes(false) + 2) / 2;
        left -= survivors[slot];
        counters.raiseTo(slot, survivors[slot]);
        survivors[slot] = 0;
      } else {
        coarsen(slot);
        survivors = chooseThresholds();
        for (int other = early.nextSetBit(0); other >= 0; other = early.nextSetBit(other + 1)) {
          survivors[other] = 0;
        }
        left = Arrays.stream(survivors).sum();
      }
    }
    for (int slot = 0; slot < slots.length; slot++) {
      slack[slot] = Math.min(MOST_SLACK, slack[slot] + (early.get(slot) ? 0 : steps[slot]));
      removed[slot] += held[slot] - survivors[slot];
      counters.raiseTo(slot, survivors[slot]);
    }
    held = survivors;
    if (!early.isEmpty()) {
      reportEarly(early);
    }
    v4.subtract(steps);
    v6.subtract(steps);
    budget.holdEntries(size());
  }

  /** Sets each step to the local threshold that the slot can afford, and counts what survives. */
  private int[] chooseThresholds() {
    for (int slot = 0; slot < slots.length; slot++) {
      boolean worthIt = held[slot] > FEW_ENTRIES || (coarsened[slot] > 0 && held[slot] > 0);
      steps[slot] = worthIt ? (long) SumAllowance.slackFor(unspent(slot, SWEEP_CREDIT)) : 0;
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

  private void coarsen(int slot) {
    coarsened[slot] = (byte) Math.min(MOST_DOUBLINGS, coarsened[slot] + 1);
  }

  /** The slot with some amount that is furthest above its claim. */
  private int largest(int[] amounts, IntUnaryOperator claim) {
    int largest = -1;
    long most = Long.MIN_VALUE;
    for (int slot = 0; slot < amounts.length; slot++) {
      long over = (long) amounts[slot] - claim.applyAsInt(slot);
      if (amounts[slot] > 0 && over > most) {
        most = over;
        largest = slot;
      }
    }
    return largest;
  }

  private double unspent(int slot, double part) {
    double credit = outlook.credit(slot);
    if (coarsened[slot] > 0) {
      // The floor lets even an absurdly strict query get down to nothing in a few doublings.
      credit = Math.max(credit, totals.matched(slots[slot]) / (double) Budgets.COUNTERS);
      credit = Math.scalb(credit, coarsened[slot]);
    }
    double spent = slack[slot] / 2.0;
    if (variance[slot] > 0) {
      spent += variance[slot] * outlook.variancePrice(slot);
    }
    return Math.max(0, Math.min(0x1p56, part * credit - spent));
  }

  /** The coarser of the two roundings that the credit buys; negative for the random one. */
  private long quantum(int slot, double part) {
    double credit = unspent(slot, part);
    long down = 1 + (long) SumAllowance.slackFor(credit);
    long either = (long) SumAllowance.randomQuantum(credit, outlook.variancePrice(slot));
    // Rounding down reports nothing below the quantum, so it is worth more at the same size.
    return either > 1.5 * down ? -Math.min(either, 1L << 52) : down;
  }

  private void reportEarly(BitSet early) {
    early.stream().forEach(slot -> steps[slot] = quantum(slot, SWEEP_CREDIT));
    roundAndReport(slot -> early.get(slot) ? steps[slot] : 0, false);
    early.stream().forEach(slot -> steps[slot] = ALL);
  }

  /** Reports everything that is left, with each measurement's summary. */
  void close() {
    budget.holdEntries(size());
    for (int slot = 0; slot < slots.length; slot++) {
      steps[slot] = held[slot] > 0 ? quantum(slot, 1) : 0;
    }
    fitClosingReports(Math.max(LEAST_CLOSING_BYTES, reporter.timely()));

    roundAndReport(slot -> steps[slot], true);
    budget.holdEntries(0);
  }

  private void fitClosingReports(long allowedBytes) {
    while (v4.size() * 16L + v6.size() * 40L > allowedBytes) {
      int[] bytes = new int[slots.length];
      long over = expectBytes(v4, bytes) + expectBytes(v6, bytes) - allowedBytes;
      if (over <= 0) {
        return;
      }
      // Coarsening roughly halves a measurement's reports.
      for (int slot; over > 0 && (slot = largest(bytes, this::unusedClaim)) >= 0; ) {
        coarsen(slot);
        steps[slot] = quantum(slot, 1);
        over -= bytes[slot] / 2;
        bytes[slot] = bytes[slot] > unusedClaim(slot) ? bytes[slot] / 2 : 0;
      }
    }
  }

  private int unusedClaim(int slot) {
    return Math.max(0, reporter.uplink.claim(slot) - reporter.uplink.used(slot));
  }

  private long expectBytes(SumTable table, int[] bytes) {
    long sum = 0;
    for (int entry = 0; entry < table.size(); entry++) {
      int slot = table.slot(entry);
      long step = steps[slot];
      double needs = step > 0 ? step : -step * random.nextDouble();
      if (table.count(entry) >= needs) {
        int size = slots[slot].key().bytes(table == v6) + 2;
        bytes[slot] += size;
        sum += size;
      }
    }
    return sum;
  }

  /** Reports the slots whose quantum is not 0. The tables' indexes are of no use afterwards. */
  private void roundAndReport(IntToLongFunction quanta, boolean closing) {
    long[] lost = new long[slots.length];
    char[] firstV4 = round(v4, quanta, lost);
    char[] firstV6 = round(v6, quanta, lost);
    for (int slot = 0; slot < slots.length; slot++) {
      long quantum = Math.max(1, Math.abs(quanta.applyAsLong(slot)));
      slack[slot] += lost[slot];
      variance[slot] += quanta.applyAsLong(slot) < 0 ? Block.roundedOnce(quantum) : 0;
      report(v4, firstV4[slot] - 1, slot, quantum);
      report(v6, firstV6[slot] - 1, slot, quantum);
      long mass = totals.matched(slots[slot]);
      if (closing && mass > 0) {
        int gateCode = gate.of(slot) > 1 ? LogScale.floor(gate.of(slot)) : 0;
        Summary summary = new Summary(mass, slack[slot], variance[slot], gateCode, 0);
        reporter.report(slot, slots[slot].id(), block, quantum, summary);
      } else if (block.size() > 0) {
        reporter.report(slot, slots[slot].id(), block, quantum, null);
      }
    }
  }

  /** Turns counts into quanta, and chains those above 0. Returns each slot's first, plus 1. */
  private char[] round(SumTable table, IntToLongFunction quanta, long[] lost) {
    char[] first = new char[slots.length];
    for (int entry = 0; entry < table.size(); entry++) {
      int slot = table.slot(entry);
      long quantum = quanta.applyAsLong(slot);
      long count = table.count(entry);
      if (quantum < 0) {
        quantum = -quantum;
        count += (long) (random.nextDouble() * quantum);
      } else if (quantum > 0) {
        lost[slot] = Math.max(lost[slot], count < quantum ? count : count % quantum);
      }
      if (quantum > 0 && count >= quantum) {
        table.setCount(entry, count / quantum);
        table.link(entry, first[slot] - 1);
        first[slot] = (char) (entry + 1);
      }
    }
    return first;
  }

  private void report(SumTable table, int first, int slot, long quantum) {
    for (int entry = first; entry >= 0; entry = table.next(entry)) {
      table.report(entry, slots[slot].key(), block);
      if (block.size() >= BlockBuilder.FULL_BYTES) {
        reporter.report(slot, slots[slot].id(), block, quantum, null);
      }
    }
  }

  boolean isCoarsened(int slot) {
    return coarsened[slot] > 0;
  }

  /** The most entries that survived a sweep's thresholds; with no sweep, what was held. */
  int needed() {
    return needed;
  }

  int sweeps() {
    return sweeps;
  }
}
