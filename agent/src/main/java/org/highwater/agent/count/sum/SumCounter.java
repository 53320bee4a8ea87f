package org.highwater.agent.count.sum;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.highwater.agent.count.account.CounterBudget;
import org.highwater.agent.count.account.ReportWriter;
import org.highwater.agent.count.account.TrafficTotals;
import org.highwater.agent.plan.CompiledPlan;
import org.highwater.agent.plan.ExtendedKeyFields;
import org.highwater.agent.plan.SumSlot;
import org.highwater.agent.sample.SampledBatch;
import org.highwater.agent.sample.SamplingRules;
import org.highwater.agent.sample.SamplingThresholds;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.plan.Budgets;
import org.highwater.core.time.Epochs;

/**
 * Counts bytes and packets by key, for all sum measurements, within one limit on their counters.
 *
 * <p>A record passes a random gate and is then counted exactly. When the table is full, a sweep
 * spends each measurement's credit on clearing out its light keys ({@link Evictor}), so counters
 * end up wherever keys survive that. If too many do, {@link TableFullPolicy} makes room. {@link
 * ErrorBudget} keeps the account of error, and at the close {@link SumReports} reports what is
 * left.
 *
 * <p>All sums begin in one {@link SumPartition}. Once there are helper threads, those without a
 * filter move to the helpers' partitions ({@link ParallelCounting}). Whatever looks at more than
 * the first partition happens between {@link #stop} and {@link #resume}.
 */
public final class SumCounter {
  /** The counters in use fall about as this power of the credit. */
  private static final double COUNTERS_BY_CREDIT = 0.9;

  /** Entries leave one counter in so many free, for the sieve to grow into. */
  private static final int KEPT_FREE = 64;

  /**
   * Between sweeps, entries grow mostly by keys that find their cells full. A sieve that waits for
   * the whole table to fill that way stays clogged, and takes a tenth more counters.
   */
  private static final double LEFT_AT_NEXT_SWEEP = 0.4;

  /** But a sweep is not worth its time for fewer new entries than this part of the table. */
  private static final double MIN_GROWTH = 0.06;

  /** Fewer free counters for each helper are not worth dealing out again before a sweep. */
  private static final int MIN_SHARE = 128;

  /** Entries are sifted once they take this part of what the tally leaves them. */
  private static final double CROWDED_BY_TALLY = 0.75;

  /** The tally may stay if sifting brings them down to this part. */
  private static final double SIFTED_FOR_TALLY = 0.6;

  /**
   * While any sum has a wide key, the IPv6 table holds those of both families, and has these extra
   * words. The first has its top bit set for IPv6.
   */
  static final int INGRESS = 0;

  static final int LABELS = 1;

  private final CounterBudget budget;
  private final NetworkVolumeEstimate outlook;
  private final ReportWriter reporter;
  private final SplittableRandom random;
  private final long tableSeed;
  private final List<SumPartition> partitions = new ArrayList<>();
  private final List<SumTable.InsertPolicy> doors = new ArrayList<>();
  private final List<SumTable> tables = new ArrayList<>();

  /** The partition that the switch's own thread counts in. */
  private final SumPartition own;

  private final int[] v6Items = new int[SumTable.STAGED];
  private final ErrorBudget credit;
  private final Evictor sifter;
  private final SumReports reports;
  private final TableFullPolicy overflow;
  private final EarlyFlush advance;

  /** Null until there are helpers. */
  private ParallelCounting parallel;

  private SumSlot[] slots = {};
  private long[] keyMasks;
  private CompiledPlan program;
  private int limit;
  private int ceded;
  private int sweepAtRoom;
  private int needed;
  private int sweeps;
  private int[] held;

  /** How many of its entries sweeps have removed in this epoch. */
  private int[] removed;

  public SumCounter(
      CounterBudget budget,
      TrafficTotals totals,
      NetworkVolumeEstimate outlook,
      ReportWriter reporter,
      SplittableRandom random) {
    this.budget = budget;
    this.outlook = outlook;
    this.reporter = reporter;
    this.random = random;
    tableSeed = random.nextLong();
    credit = new ErrorBudget(totals, outlook);
    sifter = new Evictor(tables, credit, budget, random);
    reports = new SumReports(tables, credit, totals, reporter, random);
    overflow = new TableFullPolicy(credit, sifter, reports, reporter);
    advance = new EarlyFlush(credit, reports, reporter, random);
    own = addPartition();
  }

  private SumPartition addPartition() {
    SumPartition partition = new SumPartition(tableSeed, random.split());
    partitions.add(partition);
    doors.add(sifter.door(partition.random));
    tables.addAll(List.of(partition.v4, partition.v6));
    return partition;
  }

  /** Gives each of so many helpers a partition, from now on. Once only, in an open epoch. */
  public ParallelCounting share(int helpers) {
    for (int i = 0; i < helpers; i++) {
      addPartition().open(program, held);
    }
    parallel = new ParallelCounting(partitions.subList(1, partitions.size()), this::makeRoom);
    stop();
    dealSums();
    resume();
    return parallel;
  }

  /** Deals the sums to and fro, by rising gate, so that helpers get about equal work. */
  private void dealSums() {
    int helpers = partitions.size() - 1;
    boolean[][] owned = new boolean[partitions.size()][slots.length];
    int[] order = program.plainSums;
    for (int i = 0; i < order.length; i++) {
      int turn = helpers == 0 ? -1 : i % (2 * helpers);
      owned[1 + Math.min(turn, 2 * helpers - 1 - turn)][order[i]] = true;
    }
    own.own(owned[0]);
    for (int i = 1; i <= helpers; i++) {
      partitions.get(i).own(owned[i]);
      own.v4.moveTo(partitions.get(i).v4, owned[i]);
      own.v6.moveTo(partitions.get(i).v6, owned[i]);
    }
  }

  public void open(CompiledPlan next) {
    stop();
    slots = next.sums;
    keyMasks = next.sumKeyMasks;
    program = next;
    held = new int[slots.length];
    overflow.open(slots, held);
    credit.open(slots);
    reports.open(slots);
    advance.open();
    removed = new int[slots.length];
    sifter.open(next);

    partitions.forEach(partition -> partition.open(next, held));
    dealSums();
    limit = budget.entryLimit();
    ceded = 0;
    sweepAtRoom = 0;
    needed = 0;
    sweeps = 0;
    resume();
  }

  /** As high as what is known of the epoch's traffic allows. The proof needs them free of coins. */
  public SamplingThresholds raise(SamplingThresholds gates) {
    return gates.raised(outlook::gate);
  }

  /**
   * Counts rows {@code [from, to)} for the {@linkplain CompiledPlan#plainSums plain sums}.
   *
   * @param lasting whether the batch stays as it is until {@link ParallelCounting#finish}
   */
  public void countPlain(
      RecordBatch batch, int from, int to, SamplingThresholds gates, boolean lasting) {
    if (program.plainSums.length == 0) {
      return;
    }
    if (parallel == null) {
      own.begin(batch, from, to, gates);
      while (!own.count()) {
        makeRoom(own);
      }
    } else {
      parallel.publish(batch, from, to, gates);
      if (!lasting) {
        parallel.finishAll();
      }
    }
  }

  /** Counts what was selected, which is for all other sums. */
  public void count(RecordBatch batch, SampledBatch selection) {
    for (int from = 0; from < selection.sumCount; ) {
      if (own.room() == 0) {
        makeRoom(own);
      }
      int to = Math.min(selection.sumCount, from + own.room());
      int v6Updates = stageV4(batch, selection, from, to);
      own.apply(own.v4, to - from - v6Updates);
      stageV6(batch, selection.criteria.gates, v6Updates);
      if (program.hasWideSums) {
        stageWide(batch, selection.criteria, v6Updates);
      }
      own.apply(own.v6, v6Updates);
      from = to;
    }
  }

  /** Sweeps, unless only one partition's share has run out and the others have enough to deal. */
  private void makeRoom(SumPartition asking) {
    stop();
    if (room() - sweepAtRoom <= MIN_SHARE * (partitions.size() - 1)) {
      sweep();
    }
    resume(asking);
  }

  private void stop() {
    if (parallel != null) {
      parallel.stop();
    }
  }

  private void resume() {
    resume(own);
  }

  /**
   * Deals the free counters out evenly, and lets the partitions go on.
   *
   * @param asking gets the remainder, so that it can go on however few there are
   */
  private void resume(SumPartition asking) {
    int room = room();
    int count = partitions.size();
    for (int i = 0; i < count; i++) {
      boolean asked = partitions.get(i) == asking;
      int most = room / count + (asked ? room % count : 0);
      int untilAsking = Math.min(most, (room - sweepAtRoom + count - 1) / count);
      partitions.get(i).allow(untilAsking, most, sweeps > 0 ? doors.get(i) : null);
    }
    if (parallel != null) {
      parallel.resume();
    }
  }

  /** Stops the partitions with nothing left to count. */
  private void finishAndStop() {
    if (parallel != null) {
      parallel.finishAll();
    }
    stop();
  }

  /** Lists the IPv6 and the wide items instead, and returns how many they are. */
  private int stageV4(RecordBatch batch, SampledBatch selection, int from, int to) {
    long[] masks = keyMasks;
    byte[] isWide = program.sumIsWide;
    SamplingThresholds gates = selection.criteria.gates;
    int[] items = selection.sums;
    int v6Updates = 0;
    for (int i = from; i < to; i++) {
      int item = items[i];
      int slot = item >>> SampledBatch.SLOT_SHIFT;
      int row = item >>> 1 & 0xff;
      long header = batch.header[row] & masks[2 * slot];
      long addresses = (batch.srcLow[row] << 32 | batch.dstLow[row]) & masks[2 * slot + 1];
      long weight = SamplingThresholds.lift(gates.of(slot), weightOf(batch, item));
      own.v4.stageV4(i - from - v6Updates, SumTable.tag(slot, header), addresses, weight);
      v6Items[v6Updates] = item;
      v6Updates += Header.family(header) | isWide[slot];
    }
    return v6Updates;
  }

  private void stageV6(RecordBatch batch, SamplingThresholds gates, int count) {
    for (int i = 0; i < count; i++) {
      int slot = v6Items[i] >>> SampledBatch.SLOT_SHIFT;
      int row = v6Items[i] >>> 1 & 0xff;
      long weight = SamplingThresholds.lift(gates.of(slot), weightOf(batch, v6Items[i]));
      own.stageV6(i, slot, slots[slot].key(), batch, row, weight);
    }
  }

  /** Completes what {@link #stageV6} staged, and stages again the wide keys that are not IPv6. */
  private void stageWide(RecordBatch batch, SamplingRules criteria, int count) {
    for (int i = 0; i < count; i++) {
      int slot = v6Items[i] >>> SampledBatch.SLOT_SHIFT;
      int row = v6Items[i] >>> 1 & 0xff;
      long header = batch.header[row] & keyMasks[2 * slot];
      if (!Header.isV6(header)) {
        long addresses = (batch.srcLow[row] << 32 | batch.dstLow[row]) & keyMasks[2 * slot + 1];
        long weight = SamplingThresholds.lift(criteria.gates.of(slot), weightOf(batch, v6Items[i]));
        own.v6.stageV6(i, SumTable.tag(slot, header), addresses, 0, 0, 0, weight);
      }
      ExtendedKeyFields parts = program.sumKeyParts[slot];
      own.v6.stageExtra(
          i,
          INGRESS,
          (long) Header.family(header) << 63 | parts.ingress(criteria.device, batch, row));
      own.v6.stageExtra(i, LABELS, parts.labels(batch, row));
    }
  }

  private static long weightOf(RecordBatch batch, int item) {
    long bytes = batch.bytes[item >>> 1 & 0xff];
    return bytes ^ (bytes ^ batch.packets[item >>> 1 & 0xff]) & -(item & 1L);
  }

  /** Whether the {@link FlowCache} can have so many counters, for which it may sift. */
  boolean canCede(int wanted) {
    int left = limit + ceded - wanted;
    stop();
    boolean fits = sifter.counters() <= CROWDED_BY_TALLY * left;
    if (!fits) {
      budget.holdEntries(sifter.counters());
      sweeps++;
      sifter.sift(held, true);
      fits = sifter.counters() <= SIFTED_FOR_TALLY * left;
    }
    resume();
    return fits;
  }

  /** Leaves so many counters to the {@link FlowCache}, which has seen that there is room. */
  void cede(int counters) {
    stop();
    limit += ceded - counters;
    ceded = counters;
    budget.holdEntries(sifter.counters());
    budget.holdFlows(ceded);
    resume();
  }

  /** Tells what part of the flows that waited the filtered and unfiltered sums have counted. */
  void noteCounted(double byFiltered, double byUnfiltered) {
    sifter.noteCounted(byFiltered, byUnfiltered);
  }

  /** Gives counters back, for the duplicate filters. */
  public void shrinkTo(int newLimit) {
    stop();
    limit = newLimit - ceded;
    if (room() < 0) {
      sweep();
    }
    budget.holdEntries(sifter.counters());
    resume();
  }

  /** Counters that entries may still take. */
  private int room() {
    return limit - limit / KEPT_FREE - sifter.counters();
  }

  private void sweep() {
    budget.holdEntries(sifter.counters());
    sweeps++;
    outlook.loan.noteSweep(Epochs.LENGTH_MS - reporter.remainingMs());
    int target = (int) (Budgets.MAX_FILL_AFTER_EVICTION * limit);
    Arrays.setAll(removed, slot -> removed[slot] + held[slot]);
    sifter.sift(held, needed > target / 2);
    // A loan costs every lender reports, so it is asked for only if this would not fit without.
    double unaided =
        (limit + ceded)
            * Budgets.MAX_FILL_AFTER_EVICTION
            / Math.pow(Math.max(1, outlook.loan.factor()), COUNTERS_BY_CREDIT);
    // What one sift frees, the sieve can grow into in the next.
    for (int before = Integer.MAX_VALUE;
        sifter.counters() > Math.min(target, unaided)
            && sifter.counters() < before - limit / KEPT_FREE; ) {
      before = sifter.counters();
      sifter.sift(held, true);
    }
    Arrays.setAll(removed, slot -> removed[slot] - held[slot]);
    needed = Math.max(needed, sifter.counters());
    if (sifter.counters() > Math.min(target, unaided)) {
      outlook.loan.noteShortOfCounters();
    }
    overflow.relieve(target, removed);
    sweepAtRoom =
        (int) Math.max(0, Math.min(room() * LEFT_AT_NEXT_SWEEP, room() - limit * MIN_GROWTH));
    budget.holdEntries(sifter.counters());
  }

  /** When in the epoch {@link #reportInAdvance} is due; beyond its end afterwards. */
  public int advanceDueMs() {
    return advance.dueMs();
  }

  /** Reports what would otherwise crowd the close. The {@link PreAggregation} has ended. */
  public void reportInAdvance() {
    finishAndStop();
    budget.holdEntries(sifter.counters());
    advance.make(held, outlook.switches());
    budget.holdEntries(sifter.counters());
    resume();
  }

  /** Reports everything that is left, with each measurement's summary. */
  public void close(SamplingThresholds gates) {
    finishAndStop();
    budget.holdEntries(sifter.counters());
    if (sweeps > 0) {
      sifter.pourOnly(held);
    }
    reports.close(held, gates, outlook.switches());
    outlook.watch.close();
    budget.holdEntries(0);
    resume();
  }

  /** Roughly what {@link #close} would report now, or the part of that which was reserved. */
  public long closingBytes(boolean onlyReserved) {
    stop();
    long bytes = reports.closingBytes(held, onlyReserved);
    resume();
    return bytes;
  }

  /** How many reports it has made in this epoch. */
  public int reported() {
    return reports.reported();
  }

  public boolean isCoarsened(int slot) {
    return credit.isCoarsened(slot);
  }

  /** The most counters that were still in use after a sweep's sifting; 0 with no sweep. */
  public int needed() {
    return needed;
  }

  public int sweeps() {
    return sweeps;
  }
}
