package org.highwater.agent.count;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.highwater.agent.plan.PairSlot;
import org.highwater.agent.plan.Program;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.flow.Hashing;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.plan.Budgets;
import org.highwater.wire.frame.BlockBuilder;
import org.highwater.wire.frame.Summary;

/**
 * Reports the (key, item) pairs of distinct counts whose keyed hash is below a cut. Every switch
 * uses the same hash in an epoch, so mergers can take the union.
 */
final class PairSampler {
  private static final int LEAST_FILTER = 256;
  private static final int FILTER_GROWTH = 4;

  /** Over budget, some measurement's probability is halved for every so many more bytes. */
  private static final int BYTES_PER_HALVING = 20_000;

  final PairPicker picker = new PairPicker(this::sampled);

  private final PairBatch waiting = new PairBatch();
  private final BlockBuilder block = new BlockBuilder();
  private final Probation probation = new Probation();
  private final CounterBudget budget;
  private final Totals totals;
  private final Reporter reporter;
  private final SplittableRandom random;

  /** By {@link PairSampling}. */
  private final PairFilter[] filters = {new BloomPairFilter(), new ExactPairFilter()};

  private Program program;
  private PairSlot[] slots = {};
  private long slotSalt;
  private long salt;
  private int filterLimit;
  private int reported;
  private int sinceHalving;

  private short[] levels = {};
  private short[] startLevels;

  /** Bytes that the slot would have sent at its planned level. */
  private float[] demand = {};

  private int[] recentBytes;

  PairSampler(CounterBudget budget, Totals totals, Reporter reporter, SplittableRandom random) {
    this.budget = budget;
    this.totals = totals;
    this.reporter = reporter;
    this.random = random;
  }

  /**
   * How many levels above their plan the measurements that overran should start the next epoch, so
   * that they fit from the start instead of being halved over and over.
   */
  int handicap() {
    double wanted = 0;
    double others = reporter.uplink.total();
    for (int slot = 0; slot < slots.length; slot++) {
      if (isCoarsened(slot)) {
        wanted += demand[slot];
        others -= reporter.uplink.used(program.sums.length + slot);
      }
    }
    double room = Math.max(20_000, 0.9 * Budgets.REPORT_BYTES_PER_EPOCH - 1.25 * others);
    double halvings = wanted <= room ? 0 : Math.log(wanted / room) / Math.log(2);
    return (int) Math.ceil(halvings * PairSampling.LEVELS_PER_HALVING);
  }

  /**
   * @param sumsNeed the counters that sums needed in the last epoch
   */
  void open(Program next, int[] previousSlot, long epochSecret, int handicap, int sumsNeed) {
    short[] nextLevels = new short[next.pairs.length];
    for (int slot = 0; slot < nextLevels.length; slot++) {
      boolean overran = previousSlot[slot] >= 0 && isCoarsened(previousSlot[slot]);
      int level = next.pairs[slot].level() + (overran ? handicap : 0);
      nextLevels[slot] = (short) Math.min(PairSampling.MAX_LEVEL, level);
    }
    program = next;
    slots = next.pairs;
    levels = nextLevels;
    startLevels = levels.clone();
    picker.open(next, epochSecret);

    demand = new float[slots.length];
    recentBytes = new int[slots.length];

    for (int slot = 0; slot < slots.length; slot++) {

      setLevel(slot, levels[slot]);
    }
    slotSalt = random.nextLong();
    salt = random.nextLong();
    reported = 0;
    sinceHalving = BYTES_PER_HALVING;
    sizeFilters(sumsNeed);
  }

  private void sizeFilters(int sumsNeed) {
    int pool = budget.pool();
    int forSums = Math.min(pool * 7 / 10, sumsNeed * 3 / 2);
    filterLimit = pool - Math.max(pool / 5, forSums);
    int[] sizes = new int[filters.length];
    for (PairSlot slot : slots) {
      int kind = slot.sampling().ordinal();
      sizes[kind] = LEAST_FILTER + Math.min(pool, filters[kind].countersWanted() * 3 / 2);
    }
    double scale = Math.min(1, (double) filterLimit / (sizes[0] + sizes[1] + 8));
    for (int kind = 0; kind < filters.length; kind++) {
      filters[kind].reset(sizes[kind] == 0 ? 0 : Math.max(4, (int) (sizes[kind] * scale)));
    }
    budget.holdFilters(filters[0].counters() + filters[1].counters());
  }

  /** Enlarges a crowded filter, with counters that the sums were lent. */
  void growFilters(SumCounter sums) {
    for (PairFilter filter : filters) {
      int others = budget.filters() - filter.counters();
      int size = Math.min(FILTER_GROWTH * filter.counters(), filterLimit - others);
      // Growing forgets everything, which a small gain would not repay.
      if (filter.isCrowded() && size > filter.counters() * 3 / 2) {
        sums.shrinkTo(budget.pool() - others - size);
        budget.holdFilters(others + size);
        filter.reset(size);
      }
    }
  }

  private void setLevel(int slot, int level) {
    levels[slot] = (short) level;

    picker.setLevel(slot, level);
  }

  private void sampled(int slot, long hash, RecordBatch batch, int row) {
    PairSlot pairs = slots[slot];
    if (!filters[pairs.sampling().ordinal()].add(Hashing.mix(hash ^ salt, slotSalt + slot))) {
      return;
    }
    waiting.add(slot, pairs.key(), batch, row, hash >>> 64 - pairs.sampling().couponBits());
    reported++;
    if (waiting.isFull()) {
      flush();
    }
  }

  private void report(int slot, Summary summary) {
    int bytes = block.size();
    double halvings =
        (levels[slot] - slots[slot].level()) / (double) PairSampling.LEVELS_PER_HALVING;
    demand[slot] += (float) (halvings == 0 ? bytes : bytes * Math.pow(2, halvings));
    recentBytes[slot] += bytes;
    sinceHalving += bytes;
    int index = program.sums.length + slot;
    reporter.report(index, slots[slot].id(), block, levels[slot], summary);
  }

  /** When the uplink is spoken for, halves the probability of whichever is overrunning most. */
  private void keepBudget() {
    boolean late = reporter.timely() < 0;
    if (sinceHalving < BYTES_PER_HALVING || (reporter.unclaimed() >= 0 && !late)) {
      return;
    }
    int worst = -1;
    long most = late ? Long.MIN_VALUE : 0;
    for (int slot = 0; slot < slots.length; slot++) {
      int index = program.sums.length + slot;
      long over = reporter.uplink.used(index) - reporter.uplink.claim(index);
      // Of those over their claim, the one that is sending now; else the one nearest to its claim.
      long blame = over > 0 ? Math.min(over, recentBytes[slot]) : over;
      if (recentBytes[slot] > 0 && blame > most && levels[slot] < PairSampling.MAX_LEVEL) {
        most = blame;
        worst = slot;
      }
    }
    if (worst >= 0) {

      int halved = levels[worst] + PairSampling.LEVELS_PER_HALVING;
      setLevel(worst, Math.min(PairSampling.MAX_LEVEL, halved));
      Arrays.fill(recentBytes, 0);
      sinceHalving = 0;
    }
  }

  /** Hands over the reports so far. */
  void flush() {
    waiting.writeTo(block, slots, levels, slot -> report(slot, null));
    keepBudget();
  }

  void close() {
    waiting.writeTo(block, slots, levels, slot -> report(slot, null));
    for (int slot = 0; slot < slots.length; slot++) {
      long records = totals.matchedRecords(slots[slot].filter());
      if (records > 0) {
        report(slot, new Summary(records, 0, 0, 0, startLevels[slot]));
      }
    }
  }

  /**
   * Takes back the handicaps that {@link #open} gave, until {@link #observe} sees them deserved.
   */
  void suspendHandicaps(int[] previousSlot) {
    probation.open(levels, previousSlot);
    for (int slot = 0; slot < slots.length; slot++) {
      setLevel(slot, slots[slot].level());
    }
    startLevels = levels.clone();
  }

  void observe(int elapsedMs) {
    if (probation.ends(elapsedMs)) {
      for (int slot = 0; slot < slots.length; slot++) {
        long records = totals.matchedRecords(slots[slot].filter());
        setLevel(slot, Math.max(levels[slot], probation.levelFor(slot, records, elapsedMs)));
      }
    }
  }

  void noteRecords() {
    probation.close(slot -> totals.matchedRecords(slots[slot].filter()));
  }

  boolean isCoarsened(int slot) {
    return levels[slot] > slots[slot].level();
  }

  int reported() {
    return reported;
  }

  int countersNeeded() {
    return filters[0].countersWanted() + filters[1].countersWanted();
  }
}
