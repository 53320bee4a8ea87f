package org.highwater.agent.count.pair;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.ToLongFunction;
import org.highwater.agent.count.account.CounterBudget;
import org.highwater.agent.count.account.ReportWriter;
import org.highwater.agent.count.account.TrafficTotals;
import org.highwater.agent.plan.CompiledPlan;
import org.highwater.agent.plan.ExtendedKeyFields;
import org.highwater.agent.plan.PairSlot;
import org.highwater.agent.sample.SampledBatch;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.flow.Hashing;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.plan.Budgets;
import org.highwater.wire.codec.LogScale;
import org.highwater.wire.codec.VolumeList;
import org.highwater.wire.frame.BlockBuilder;
import org.highwater.wire.frame.EncodedPack;
import org.highwater.wire.frame.KeyLayout;
import org.highwater.wire.frame.PairPacker;
import org.highwater.wire.frame.Summary;
import org.highwater.wire.message.Progress;
import org.highwater.wire.message.SamplingLevel;

/**
 * Reports the (key, item) pairs of distinct counts whose keyed hash is below a cut. Every switch
 * uses the same hash in an epoch, so coordinators can take the union. This is coordinated sampling
 * (Gibbons and Tirthapura 2001).
 *
 * <p>A sampled pair passes a duplicate filter ({@link PairFilters}), and waits in the {@link
 * PairPacker} to be sorted and encoded with others. The pack then waits in a {@link PackQueue}
 * until {@link PackRelease} lets it go. If the uplink would overflow, the {@link PairThrottle}
 * lowers cuts. The filters take up to four fifths of the counters, and the pairs in the packer
 * 4,096. {@code DistinctBound} gives the error.
 */
public final class PairSampler implements PairPacker.Slots, PairThrottle.Slots {
  /** So many pairs' cache misses are taken together. */
  private static final int FETCHED = 64;

  /** This near the close, packs leave whole: runs would double what is left to send after it. */
  private static final int CLOSING_MS = 500;

  /** About what a pair takes once it is packed. */
  private static final int USUAL_PAIR_BYTES = 4;

  /** Runs save 6% of the bytes for four times the sorting, so only a busy uplink gets them. */
  private static final double RUNS_FROM_PART = 0.5;

  /** Above every coupon of a lossy filter. */
  private static final long NO_COUPON = 1L << 31;

  private final long[] salted = new long[FETCHED];
  private final int[] unseenPairs = new int[FETCHED];
  private final PairPacker waiting = new PairPacker();
  private final PackQueue queue = new PackQueue();
  private final BlockBuilder block = new BlockBuilder();
  private final PairCardinalityEstimator cardinalities = new PairCardinalityEstimator();

  private final CounterBudget budget;
  private final TrafficTotals totals;
  private final ReportWriter writer;
  private final PairThrottle throttle;
  private final PackRelease release;
  private final ToLongFunction<Boolean> closingBytes;
  private final SplittableRandom random;

  public final PairFilters filters;

  @SuppressWarnings("NullAway.Init")
  private CompiledPlan compiled;

  private PairSlot[] slots = {};
  private long slotSalt;
  private long salt;
  private final long[] keySecrets = new long[KeyLayout.HASH_SECRETS];
  private final long[] couponSecrets = new long[7];
  private int[] reported = {};
  private int[] withheld = {};
  private short[] levels = {};

  /** How far above the planned level this switch has had to go, whatever the fleet did. */
  private short[] ownLevels = {};

  private boolean hasNewLevel;

  /** Reports that coordinators have not been told of, had the planned level been kept. */
  private float[] unreportedDemand = {};

  private float[] progressPairs = {};

  /**
   * @param closingBytes see {@link PairThrottle.Slots#closingBytes}
   */
  public PairSampler(
      CounterBudget budget,
      TrafficTotals totals,
      ReportWriter writer,
      ToLongFunction<Boolean> closingBytes,
      SplittableRandom random) {
    this.closingBytes = closingBytes;
    filters = new PairFilters(budget);
    this.budget = budget;
    this.totals = totals;
    this.writer = writer;
    this.random = random;
    throttle = new PairThrottle(writer);
    release = new PackRelease(writer);
  }

  /**
   * @param sumsNeed the counters that sums needed in the last epoch
   */
  public void open(CompiledPlan next, int[] previousSlot, int sumsNeed, int switches) {
    compiled = next;
    slots = next.pairs;
    levels = new short[slots.length];
    for (int slot = 0; slot < slots.length; slot++) {
      levels[slot] = (short) slots[slot].level();
    }
    ownLevels = new short[slots.length];
    hasNewLevel = false;
    unreportedDemand = new float[slots.length];
    progressPairs = new float[slots.length];
    throttle.open(slots.length, release.usualBytes());
    release.open(switches);
    cardinalities.open(slots);
    budget.setAside(cardinalities.counters());
    slotSalt = random.nextLong();
    salt = random.nextLong();
    Arrays.setAll(keySecrets, unused -> random.nextLong());
    Arrays.setAll(couponSecrets, unused -> random.nextLong());
    reported = new int[slots.length];
    withheld = new int[slots.length];
    filters.open(next, previousSlot, sumsNeed);
  }

  /** Takes the pairs that were picked by the plan's cuts, and are below the present ones too. */
  public void take(RecordBatch batch, SampledBatch selection) {
    for (int from = 0; from < selection.pairCount; from += FETCHED) {
      int count = Math.min(FETCHED, selection.pairCount - from);
      for (int i = 0; i < count; i++) {
        salted[i] = filterHash(batch, selection.pairs[from + i], selection.hashes[from + i]);
        cardinalities.see(selection.pairs[from + i] >>> 8, selection.hashes[from + i]);
      }
      filters.fetch(salted, count);
      int unseen = listUnseen(selection.pairs, from, count);
      for (int listed = 0; listed < unseen; listed++) {
        int i = unseenPairs[listed];
        int slot = selection.pairs[from + i] >>> 8;
        long hash = selection.hashes[from + i];
        boolean belowCut = !isDegraded(slot) || hash >>> 2 < slots[slot].cut(levels[slot]);
        if (belowCut && filters.of(slots[slot].sampling()).add(salted[i])) {
          keep(
              slot,
              hash,
              requireNonNull(selection.rules).device,
              batch,
              selection.pairs[from + i] & 0xff);
        }
      }
    }
  }

  /**
   * Leaves out the repeats that the lossy filter holds already, which it would refuse. No branch
   * depends on the filter, so its cache misses overlap.
   */
  private int listUnseen(int[] pairs, int from, int count) {
    int unseen = 0;
    for (int i = 0; i < count; i++) {
      unseenPairs[unseen] = i;
      boolean lossy = slots[pairs[from + i] >>> 8].sampling() == PairSampling.LOSSY;
      unseen += lossy ? 1 - filters.lossyHolds(salted[i]) : 1;
    }
    return unseen;
  }

  /** What the duplicate filter knows a pair by. A lossy one must go by its key and coupon alone. */
  private long filterHash(RecordBatch batch, int picked, long hash) {
    int slot = picked >>> 8;
    if (slots[slot].sampling() != PairSampling.LOSSY) {
      return Hashing.mix(hash ^ salt, slotSalt + slot);
    }
    return keyHash(slot, batch, picked & 0xff, PairSampling.LOSSY.coupon(hash));
  }

  /** Of a measurement, a row's key in it, and a coupon. */
  private long keyHash(int slot, RecordBatch batch, int row, long coupon) {
    return Hashing.scramble(
        slots[slot].key().hash(batch, row, keySecrets)
            + Hashing.term((long) slot << 32 | coupon, couponSecrets[0], couponSecrets[1])
            + couponSecrets[2]
            + (slots[slot].key().isWide()
                ? extendedKeyTerms(compiled.pairKeyParts[slot], batch, row)
                : 0));
  }

  /** The device is left out, as it is the same for every pair here. */
  private long extendedKeyTerms(ExtendedKeyFields key, RecordBatch batch, int row) {
    return Hashing.term(key.ingress(0, batch, row), couponSecrets[3], couponSecrets[4])
        + Hashing.term(key.labels(batch, row), couponSecrets[5], couponSecrets[6]);
  }

  private void keep(int slot, long hash, int device, RecordBatch batch, int row) {
    PairSlot pairs = slots[slot];
    if (pairs.withholds() && filters.isNewKey(keyHash(slot, batch, row, NO_COUPON))) {
      withheld[slot]++;
      return;
    }
    PairSampling sampling = pairs.sampling();
    ExtendedKeyFields wide = compiled.pairKeyParts[slot];
    waiting.add(
        slot,
        pairs.key(),
        batch,
        row,
        wide.ingress(device, batch, row),
        wide.labels(batch, row),
        sampling,
        sampling.coupon(hash));
    while (waiting.isFull()) {
      makeRoom();
    }
  }

  private void makeRoom() {
    if (!throttle.hasRoom(this)) {
      throttle.thinUntil(this, () -> !isCrowded());
      if (!isCrowded()) {
        return;
      }
    }
    if (isSurge()) {
      waiting.takeBands(this, this::enqueue);
      if (waiting.isCrowded()) {
        pack();
      }
    } else if (!usesUplinkBeyond(RUNS_FROM_PART) || writer.remainingMs() <= CLOSING_MS) {
      pack();
    } else {
      enqueue(waiting.takeRun(this));
    }
    shedAndRelease();
  }

  private boolean isCrowded() {
    waiting.dropAboveCuts(this);
    return waiting.isCrowded();
  }

  private boolean isSurge() {
    return release.isSurge(throttle.keptBytes(this) + USUAL_PAIR_BYTES * waiting.waiting());
  }

  /** Whether the epoch's reports so far take more than this part of what could have been sent. */
  private boolean usesUplinkBeyond(double part) {
    return writer.epochBytes() + queue.bytes()
        > part * Budgets.REPORT_BYTES_PER_MS * writer.elapsedMs();
  }

  private void pack() {
    waiting.takeAll(this, this::enqueue);
  }

  private void enqueue(EncodedPack pack) {
    for (int place = 0; place < pack.measurements(); place++) {
      int slot = pack.slot(place);
      double kept = PairSampling.keptPart(pack.level(place) - slots[slot].level());
      unreportedDemand[slot] += (float) (pack.reports(place) / kept);
      throttle.note(slot, pack.bytes(place) / kept, pack.words(place) / kept);
    }
    queue.add(pack);
  }

  private void shedAndRelease() {
    release.noteDemand(throttle.demandBytes());
    throttle.enforce(this);
    observe(writer.elapsedMs());
  }

  /** Writes the packs that are due by this time. Call it before the writer is told of that time. */
  public void observe(int elapsedMs) {
    while (!queue.isEmpty() && release.isDue(elapsedMs, queue)) {
      releaseOne();
    }
  }

  private void releaseOne() {
    EncodedPack pack = queue.take();
    if (pack.reports() > 0) {
      pack.addReportsTo(reported);
      release.noteReleased(pack.bytes());
      writer.report(pack);
    }
  }

  /** What the packs that wait take of the send buffer. */
  public int bufferBytes() {
    return queue.bufferBytes();
  }

  @Override
  public int queuedBytes() {
    return queue.bytes();
  }

  @Override
  public int queuedWords() {
    return queue.words();
  }

  @Override
  public void addDiscardableTo(double[] bytes, double[] words) {
    queue.addBandsTo(bytes, words);
  }

  @Override
  public void addUnpackedTo(double[] bytes) {
    waiting.addFillTo(bytes, USUAL_PAIR_BYTES);
  }

  @Override
  public double keptPart(int slot) {
    return PairSampling.keptPart(levels[slot] - slots[slot].level());
  }

  @Override
  public double envelopePart(int slot) {
    return cardinalities.used(slot);
  }

  @Override
  public double reservedBytes(int slot) {
    return slots[slot].reservedBytes() > 0 ? slots[slot].reservedBytes() : Double.POSITIVE_INFINITY;
  }

  @Override
  public void sampleLess(int slot) {
    raiseLevel(
        slot, Math.max(levels[slot] + PairSampling.LEVELS_PER_STEP, queue.nextDiscardLevel(slot)));
    ownLevels[slot] = (short) (levels[slot] - slots[slot].level());
    hasNewLevel = true;
  }

  @Override
  public long closingBytes(boolean onlyReserved) {
    return closingBytes.applyAsLong(onlyReserved);
  }

  /**
   * Samples a count no more finely than the fleet does, since coordinators would discard the rest.
   */
  public void follow(int slot, int levelsAbovePlan) {
    raiseLevel(slot, slots[slot].level() + Math.min(levelsAbovePlan, PairSampling.MAX_LEVEL));
  }

  private void raiseLevel(int slot, int level) {
    levels[slot] = (short) Math.clamp(level, levels[slot], PairSampling.MAX_LEVEL);
    queue.discardAbove(slot, levels[slot]);
  }

  /** Whether it has raised a level that coordinators have not been told of. */
  public boolean hasNewLevel() {
    return hasNewLevel;
  }

  /** Adds what is new since the last call, and the levels of the counts beyond their envelope. */
  public void tell(Progress.Builder progress) {
    VolumeList list = new VolumeList();
    for (int slot = 0; slot < slots.length; slot++) {
      double pairs = cardinalities.used(slot) * slots[slot].reservedPairs();
      int demandCode = LogScale.floor((long) unreportedDemand[slot]);
      int pairsCode = LogScale.floor((long) (pairs - progressPairs[slot]));
      if (demandCode + pairsCode > 0) {
        list.add(id(slot), demandCode, pairsCode);
        unreportedDemand[slot] -= (float) LogScale.value(demandCode);
        progressPairs[slot] += (float) LogScale.value(pairsCode);
      }
      // A plan that is older than that limit may have more counts than a message has room for.
      if (envelopePart(slot) > 1 && progress.getLevelsCount() < Budgets.MEASUREMENTS) {
        progress.addLevels(
            SamplingLevel.newBuilder().setMeasurement(id(slot)).setAbovePlan(ownLevels[slot]));
      }
    }
    progress.setDistinctCounts(list.build());
    hasNewLevel = false;
  }

  /** Packs the pairs so far, and writes them unless they are to wait. */
  public void flush() {
    if (throttle.hasRoom(this)) {
      if (isSurge()) {
        waiting.takeBands(this, this::enqueue);
      }
      pack();
    }
    shedAndRelease();
  }

  public void close() {
    pack();
    throttle.enforce(this);
    while (!queue.isEmpty()) {
      releaseOne();
    }
    release.close(throttle.demandBytes(), throttle.keptBytes(this));
    for (int slot = 0; slot < slots.length; slot++) {
      if (matchedRecords(slot) > 0) {
        Summary summary =
            Summary.ofPairs(
                reported[slot] + withheld[slot],
                Math.min(1, withheld[slot]),
                slots[slot].level(),
                sampling(slot) == PairSampling.LOSSY);
        writer.report(id(slot), block, levels[slot], summary);
      }
    }
  }

  private long matchedRecords(int slot) {
    return totals.matchedRecords(slots[slot].filter());
  }

  public boolean isDegraded(int slot) {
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
  public int plannedLevel(int slot) {
    return slots[slot].level();
  }

  @Override
  public int level(int slot) {
    return levels[slot];
  }
}
