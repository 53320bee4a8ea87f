package org.highwater.agent.count.pair;

import java.util.Arrays;
import java.util.Comparator;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.highwater.agent.count.account.CounterBudget;
import org.highwater.agent.count.account.Reporter;
import org.highwater.agent.count.account.Totals;
import org.highwater.agent.plan.PairSlot;
import org.highwater.agent.plan.Program;
import org.highwater.agent.select.Selection;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.flow.Hashing;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.plan.Budgets;
import org.highwater.wire.frame.BlockBuilder;
import org.highwater.wire.frame.PairPacker;
import org.highwater.wire.frame.Summary;

/**
 * Reports the (key, item) pairs of distinct counts whose keyed hash is below a cut. Every switch
 * uses the same hash in an epoch, so mergers can take the union.
 */
public final class PairSampler implements PairPacker.Slots, PairThrottle.Slots {

  /** Handicaps leave those that get one at least this many bytes between them. */
  private static final int LEAST_ROOM = 20_000;

  /**
   * Handicaps aim at this much of the uplink, and leave the handicapped this part of their wish.
   */
  private static final double HANDICAPPED_FILL = 0.85;

  private static final double LEAST_PART = 0.1;

  /** So many pairs' cache misses are taken together. */
  private static final int FETCHED = 64;

  private final long[] salted = new long[FETCHED];
  private final PairPacker waiting = new PairPacker();
  private final BlockBuilder block = new BlockBuilder();
  private final Probation probation = new Probation();

  private final Totals totals;
  private final Reporter reporter;
  private final PairThrottle throttle;
  private final SplittableRandom random;

  public final PairFilters filters;

  private Program program;
  private PairSlot[] slots = {};
  private long slotSalt;
  private long salt;

  private int[] reported = {};

  private short[] levels = {};
  private short[] startLevels;

  /** Bytes that the slot would have sent at its planned level. */
  private float[] demand = {};

  public PairSampler(
      CounterBudget budget, Totals totals, Reporter reporter, SplittableRandom random) {
    filters = new PairFilters(budget);
    this.totals = totals;
    this.reporter = reporter;
    this.random = random;
    throttle = new PairThrottle(reporter);
  }

  /**
   * How many levels above its plan each measurement should start the next epoch, so that an
   * overload fits from the start instead of being halved over and over. Of those that overran, as
   * many as fit go back to their plan, smallest first: a coarser one is degraded by however little.
   */
  public int[] handicaps() {
    int[] overran =
        IntStream.range(0, slots.length)
            .filter(this::isCoarsened)
            .boxed()
            .sorted(Comparator.comparingDouble(slot -> demand[slot]))
            .mapToInt(slot -> slot)
            .toArray();
    double wanted = 0;
    double room = HANDICAPPED_FILL * Budgets.REPORT_BYTES_PER_EPOCH;
    long sums = reporter.uplink.total();
    for (int slot = 0; slot < slots.length; slot++) {
      room -= reporter.uplink.used(program.sums.length + slot);
      sums -= reporter.uplink.used(program.sums.length + slot);
    }
    // An epoch in which sums overflowed is no reason to degrade distinct counts in the next.
    room -= Math.min(sums, Budgets.REPORT_BYTES_PER_EPOCH / 5);
    for (int slot : overran) {
      wanted += demand[slot];
      room += reporter.uplink.used(program.sums.length + slot);
    }
    int[] handicaps = new int[slots.length];
    for (int slot : overran) {
      if (demand[slot] <= room - LEAST_PART * (wanted - demand[slot])) {
        room -= demand[slot];
        wanted -= demand[slot];
      } else {
        double halvings = Math.log(wanted / Math.max(LEAST_ROOM, room)) / Math.log(2);
        handicaps[slot] = (int) Math.max(0, Math.ceil(halvings * PairSampling.LEVELS_PER_HALVING));
      }
    }
    return handicaps;
  }

  /**
   * @param sumsNeed the counters that sums needed in the last epoch
   */
  public void open(Program next, int[] previousSlot, int[] handicaps, int sumsNeed) {
    short[] nextLevels = new short[next.pairs.length];
    for (int slot = 0; slot < nextLevels.length; slot++) {
      int before = previousSlot[slot];
      int level = next.pairs[slot].level() + (before >= 0 ? handicaps[before] : 0);
      nextLevels[slot] = (short) Math.min(PairSampling.MAX_LEVEL, level);
    }
    program = next;
    slots = next.pairs;
    levels = nextLevels;

    demand = new float[slots.length];
    throttle.open(slots.length, next.sums.length);

    slotSalt = random.nextLong();
    salt = random.nextLong();
    reported = new int[slots.length];

    filters.open(next, previousSlot, sumsNeed);
    suspendHandicaps(previousSlot);
  }

  private void setLevel(int slot, int level) {
    if (level != levels[slot]) {
      pack();
    }
    levels[slot] = (short) level;
  }

  /** Takes the pairs that were picked by the plan's cuts, and are below the present ones too. */
  public void take(RecordBatch batch, Selection selection) {
    for (int from = 0; from < selection.pairCount; from += FETCHED) {
      int count = Math.min(FETCHED, selection.pairCount - from);
      for (int i = 0; i < count; i++) {
        int slot = selection.pairs[from + i] >>> 8;
        salted[i] = Hashing.mix(selection.hashes[from + i] ^ salt, slotSalt + slot);
      }
      filters.fetch(salted, count);
      for (int i = 0; i < count; i++) {
        int slot = selection.pairs[from + i] >>> 8;
        long hash = selection.hashes[from + i];
        boolean belowCut = !isCoarsened(slot) || hash >>> 2 < slots[slot].cut(levels[slot]);
        if (belowCut && filters.of(slots[slot].sampling()).add(salted[i])) {
          keep(slot, hash, batch, selection.pairs[from + i] & 0xff);
        }
      }
    }
  }

  private void keep(int slot, long hash, RecordBatch batch, int row) {
    PairSlot pairs = slots[slot];
    PairSampling sampling = pairs.sampling();
    waiting.add(slot, pairs.key(), batch, row, sampling, sampling.coupon(hash));
    if (waiting.isFull()) {
      flush();
    }
  }

  private void pack() {
    if (waiting.size() == 0) {
      return;
    }
    int[] reports = new int[slots.length];
    double bytesEach = reporter.report(waiting, this, reports);
    for (int slot = 0; slot < slots.length; slot++) {
      int bytes = (int) Math.rint(reports[slot] * bytesEach);
      double halvings =
          (levels[slot] - slots[slot].level()) / (double) PairSampling.LEVELS_PER_HALVING;
      demand[slot] += (float) (halvings == 0 ? bytes : bytes * Math.pow(2, halvings));
      reported[slot] += reports[slot];
      throttle.note(slot, bytes);
      reporter.uplink.add(program.sums.length + slot, bytes);
    }
  }

  @Override
  public double envelopeUsed(int slot) {
    PairSlot pairs = slots[slot];
    double sampled = pairs.reservedPairs() * pairs.sampling().probability(pairs.level());
    return reported[slot] / Math.max(1, sampled * filters.sends());
  }

  @Override
  public boolean comeEarly() {
    return filters.seeManyRepeats();
  }

  @Override
  public boolean halve(int slot) {
    int before = levels[slot];
    setLevel(slot, Math.min(PairSampling.MAX_LEVEL, before + PairSampling.LEVELS_PER_HALVING));
    return levels[slot] > before;
  }

  /** Hands over the reports so far. */
  public void flush() {
    pack();
    throttle.enforce(this);
  }

  public void close() {
    pack();
    for (int slot = 0; slot < slots.length; slot++) {
      if (totals.matchedRecords(slots[slot].filter()) > 0) {
        Summary summary = new Summary(reported[slot], 0, 0, 0, startLevels[slot]);
        reporter.report(program.sums.length + slot, id(slot), block, levels[slot], summary);
      }
    }
    probation.close(slot -> totals.matchedRecords(slots[slot].filter()));
  }

  /** Handicaps apply only once {@link #observe} sees them deserved. */
  private void suspendHandicaps(int[] previousSlot) {
    probation.open(levels, previousSlot);
    for (int slot = 0; slot < slots.length; slot++) {
      setLevel(slot, slots[slot].level());
    }
    startLevels = levels.clone();
  }

  public void observe(int elapsedMs) {
    if (probation.ends(elapsedMs)) {
      for (int slot = 0; slot < slots.length; slot++) {
        long records = totals.matchedRecords(slots[slot].filter());
        setLevel(slot, Math.max(levels[slot], probation.levelFor(slot, records, elapsedMs)));
      }
    }
  }

  @Override
  public boolean isCoarsened(int slot) {
    return levels[slot] > slots[slot].level();
  }

  public int reported() {
    return Arrays.stream(reported).sum();
  }

  @Override
  public int count() {
    return slots.length;
  }

  @Override
  public long id(int slot) {
    return slots[slot].id();
  }

  @Override
  public PairSampling sampling(int slot) {
    return slots[slot].sampling();
  }

  @Override
  public int level(int slot) {
    return levels[slot];
  }
}
