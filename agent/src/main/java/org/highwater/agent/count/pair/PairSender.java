package org.highwater.agent.count.pair;

import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.highwater.agent.count.account.ReportWriter;
import org.highwater.agent.plan.PairSlot;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.plan.Budgets;
import org.highwater.wire.codec.LogScale;
import org.highwater.wire.frame.EncodedPack;
import org.highwater.wire.frame.KeyLayout;
import org.highwater.wire.frame.PairPacker;

/**
 * Takes new pairs to the uplink, and owns each distinct count's sampling level. A pair waits in the
 * {@link PairPacker} to be sorted and encoded with others. The pack then waits in a {@link
 * PackQueue} until {@link PackRelease} lets it go. If the uplink would overflow, the {@link
 * PairThrottle} raises levels. No pair below its count's final cut is ever dropped.
 */
final class PairSender implements PairPacker.Slots, PairThrottle.Slots {
  /** This near the close, packs leave whole: runs would double what is left to send after it. */
  private static final int CLOSING_MS = 500;

  /** About what a pair takes once it is packed. */
  private static final int USUAL_PAIR_BYTES = 4;

  /**
   * Runs and a larger packer save up to a sixth of the bytes, and cost time, so only a busy uplink
   * gets them.
   */
  private static final double BUSY_FROM_PART = 0.5;

  /** The packer's capacity changes by so many pairs at a time. */
  private static final int CAPACITY_STEP = 2_048;

  /** What packing leaves of pairs' plain bytes, if their keys are random. */
  private static final double MOST_PACKED_PART = 0.75;

  private final PairPacker waiting = new PairPacker();
  private final PackQueue queue = new PackQueue();
  private final ReportWriter writer;
  private final PairCardinalityEstimator cardinalities;
  private final ToLongFunction<Boolean> closingBytes;
  private final PairThrottle throttle;
  private final PackRelease release;

  private PairSlot[] slots = {};
  private int[] reported = {};
  private short[] levels = {};

  private short[] ownLevels = {};

  private boolean hasNewLevel;

  /** Reports that coordinators have not been told of, had the planned level been kept. */
  private float[] unreportedDemand = {};

  PairSender(
      ReportWriter writer,
      PairCardinalityEstimator cardinalities,
      ToLongFunction<Boolean> closingBytes) {
    this.writer = writer;
    this.cardinalities = cardinalities;
    this.closingBytes = closingBytes;
    throttle = new PairThrottle(writer);
    release = new PackRelease(writer);
  }

  void open(PairSlot[] next, int[] previousSlot, int switches, boolean fastLink) {
    slots = next;
    levels = new short[slots.length];
    for (int slot = 0; slot < slots.length; slot++) {
      levels[slot] = (short) slots[slot].level();
    }
    ownLevels = new short[slots.length];
    hasNewLevel = false;
    unreportedDemand = new float[slots.length];
    reported = new int[slots.length];
    waiting.setCapacity(PairPacker.CAPACITY);
    throttle.open(slots.length, release.usualBytes());
    release.open(
        switches,
        IntStream.range(0, slots.length)
            .filter(slot -> previousSlot[slot] < 0)
            .mapToDouble(slot -> slots[slot].reservedBytes())
            .sum(),
        fastLink);
  }

  /** With the two words of a wide key, as {@link KeyLayout} describes them. */
  void add(int slot, long hash, RecordBatch batch, int row, long ingress, long labels) {
    PairSampling sampling = sampling(slot);
    waiting.add(
        slot, slots[slot].key(), batch, row, ingress, labels, sampling, sampling.coupon(hash));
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
      waiting.takeBands(this, release.leastBandPairs(bytesSoFar()), this::enqueue);
      if (waiting.isCrowded()) {
        pack();
      }
    } else if (!isUplinkBusy()
        || waiting.capacity() < PairPacker.CAPACITY
        || writer.remainingMs() <= CLOSING_MS) {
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

  void noteFlood() {
    release.noteFlood();
  }

  private boolean isSurge() {
    return release.isSurge(bytesSoFar());
  }

  /** About what the epoch's pairs below the present cuts take. */
  private double bytesSoFar() {
    return throttle.keptBytes(this) + USUAL_PAIR_BYTES * waiting.waiting();
  }

  private boolean isUplinkBusy() {
    return writer.epochBytes() + queue.bytes()
        > BUSY_FROM_PART * Budgets.REPORT_BYTES_PER_MS * writer.elapsedMs();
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

  void observe(int elapsedMs) {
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

  int bufferBytes() {
    return queue.bufferBytes();
  }

  @Override
  public int queuedBytes() {
    return queue.bytes() + USUAL_PAIR_BYTES * Math.max(0, waiting.waiting() - PairPacker.CAPACITY);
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
    raiseLevel(slot, levels[slot] + PairSampling.LEVELS_PER_STEP);
    ownLevels[slot] = (short) (levels[slot] - slots[slot].level());
    hasNewLevel = true;
  }

  @Override
  public long closingBytes(boolean onlyReserved) {
    return closingBytes.applyAsLong(onlyReserved);
  }

  void follow(int slot, int levelsAbovePlan) {
    raiseLevel(slot, slots[slot].level() + Math.min(levelsAbovePlan, PairSampling.MAX_LEVEL));
  }

  private void raiseLevel(int slot, int level) {
    levels[slot] = (short) Math.clamp(level, levels[slot], PairSampling.MAX_LEVEL);
    queue.discardAbove(slot, levels[slot]);
  }

  boolean hasNewLevel() {
    return hasNewLevel;
  }

  /**
   * A {@link LogScale} code for the reports since the last call, had the planned level been kept.
   */
  int takeDemandCode(int slot) {
    int code = LogScale.floor((long) unreportedDemand[slot]);
    unreportedDemand[slot] -= (float) LogScale.value(code);
    return code;
  }

  /** How far above the plan this switch has had to go by itself. */
  int ownLevel(int slot) {
    return ownLevels[slot];
  }

  void noteLevelsTold() {
    hasNewLevel = false;
  }

  /** Packs the pairs so far, and writes them unless they are to wait. */
  void flush() {
    if (throttle.hasRoom(this)) {
      packAll();
    }
    shedAndRelease();
  }

  /** Of so many spare counters, those that would save bytes beyond {@link PairPacker#CAPACITY}. */
  int usefulCounters(int spare) {
    return isUplinkBusy() && !isHoldingTooMuch()
        ? Math.clamp(spare, 0, PairPacker.MAX_CAPACITY - PairPacker.CAPACITY)
            / CAPACITY_STEP
            * CAPACITY_STEP
        : 0;
  }

  /** Whether the pairs that wait might not leave by the close. */
  private boolean isHoldingTooMuch() {
    long room = writer.ownRoom() - Budgets.CLOSING_BYTES - queue.bytes();
    return writer.remainingMs() <= CLOSING_MS || MOST_PACKED_PART * waiting.plainBytes() > room;
  }

  /**
   * Uses so many counters beyond {@link PairPacker#CAPACITY} from now on, or fewer if that is
   * negative.
   */
  void useCounters(int extra) {
    waiting.setCapacity(PairPacker.CAPACITY + extra);
    if (waiting.isFull()) {
      packAll();
      shedAndRelease();
    }
  }

  private void packAll() {
    if (isSurge()) {
      waiting.takeBands(this, release.leastBandPairs(bytesSoFar()), this::enqueue);
    }
    pack();
  }

  /** Writes all that is below the cuts. */
  void close() {
    pack();
    throttle.enforce(this);
    while (!queue.isEmpty()) {
      releaseOne();
    }
    release.close(throttle.demandBytes(), throttle.keptBytes(this));
  }

  /** The pairs that have been written. */
  int reported(int slot) {
    return reported[slot];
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
