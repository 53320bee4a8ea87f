package org.highwater.agent.gate;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.highwater.agent.classify.Likeness;
import org.highwater.agent.count.account.BatchTotals;
import org.highwater.agent.count.account.TrafficTotals;
import org.highwater.agent.lanes.Lanes;
import org.highwater.agent.plan.CompiledPlan;
import org.highwater.agent.sample.Draws;
import org.highwater.agent.sample.SampledBatch;
import org.highwater.agent.sample.SamplingRules;
import org.highwater.agent.sample.Screen;
import org.highwater.agent.stats.FlowSample;
import org.highwater.core.flow.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Adds each record to exact totals and to the samples for admission, and stops it unless some
 * measurement may sample it. The others go into the {@link PacketQueue} with their draws, so the
 * meter counts just what it would have counted without a gate, and no bound changes. A batch that
 * is not wholly within the epoch that the meter has opened goes through unseen.
 *
 * <p>Most of a record's time goes into finding its classes. But a flood is most of the traffic, and
 * its packets are alike to every filter. So a gate that falls behind takes one record as an
 * <em>example</em>. Those that are like it get its classes, and only the rest are classified. If
 * few are like it, the gate catches up by letting batches through unseen while the queue has room
 * to spare, since the meter's helpers classify in parallel.
 *
 * <p>It has no clock and no thread. One thread at a time calls it.
 */
public final class Gate {
  private static final int ROWS = RecordBatch.CAPACITY;

  /** A batch with a weight of more bits goes through unseen, so that no product here overflows. */
  private static final int WEIGHT_BITS = 31;

  /** An example is kept while half of each so many records are like it. Chosen by judgement. */
  private static final int TRIAL_RECORDS = 2_048;

  /** A gate that has fallen behind leaves its work to the meter until the queue is so full. */
  private static final double SPARE_QUEUE_PART = 0.125;

  private static final long[] NO_MARKS = new long[ROWS];

  /** The tickets of a batch from the source, less the first one's. */
  private static final char[] IN_ORDER =
      new String(IntStream.range(0, ROWS).toArray(), 0, ROWS).toCharArray();

  /** Records that wait to fill a batch, with their tickets. */
  private static final class Gathered {
    final RecordBatch batch = new RecordBatch();
    final char[] tickets = new char[ROWS];

    /**
     * Takes listed rows from this place on, while it has room, and returns the next place.
     *
     * @param itsTickets by row, less {@code first}
     */
    int take(RecordBatch other, char[] itsTickets, int first, int[] rows, int from, int count) {
      int to = Math.min(count, from + ROWS - batch.size);
      for (int i = from; i < to; i++) {
        tickets[batch.size - from + i] = (char) (first + itsTickets[rows[i]]);
      }
      batch.addAll(other, rows, from, to);
      return to;
    }
  }

  private final PacketQueue queue;
  private final Supplier<@Nullable GatedEpoch> openEpoch;
  private final SplittableRandom seeds;
  private final SplittableRandom random;
  private final TrafficTotals totals = new TrafficTotals();
  private final BatchTotals ofBatch = new BatchTotals();
  private final BatchTotals ofUnlike = new BatchTotals();
  private final SampledBatch classified = new SampledBatch();
  private final FlowSample.Rows thinned = new FlowSample.Rows();
  private final Gathered unlike = new Gathered();
  private final Gathered passed = new Gathered();
  private final long[] draws = new long[ROWS];

  // By row, and negative for a record that is unlike the example, or may be sampled.
  private final long[] others = new long[ROWS];
  private final long[] sampled = new long[ROWS];

  private final int[] rows = new int[ROWS + Lanes.PADDING];
  private final int[] unlikeRows = new int[ROWS + Lanes.PADDING];

  private @Nullable GatedEpoch epoch;
  private @Nullable CompiledPlan compiled;
  private @Nullable SamplingRules rules;

  @SuppressWarnings("NullAway.Init")
  private Screen screen;

  /** The latest time that has gone through unseen. The meter seals the epochs before it. */
  private long latestUnseenMs = Long.MIN_VALUE;

  // Of the open parcel. There is none while it has no records.
  private int records;
  private long seed;
  private long lastMs;

  /** Empty while there is no example. */
  private List<Likeness> likeExample = List.of();

  private int[] classesOfExample = {};

  private int triedAlike;
  private int foundAlike;

  /** Whether the last parcel became full before the source had nothing more. */
  private boolean behind;

  /** Whether it lets batches through unseen, to catch up. */
  private boolean standsAside;

  /**
   * @param openEpoch the meter's; null between epochs
   * @param random secret, and used by no other thread
   */
  public Gate(
      PacketQueue queue, Supplier<@Nullable GatedEpoch> openEpoch, SplittableRandom random) {
    this.queue = queue;
    this.openEpoch = openEpoch;
    seeds = random.split();
    this.random = random;
  }

  /** Whether the queue has room for another batch. If not, it has shown the meter all. */
  public boolean hasRoom() {
    GatedEpoch open = openEpoch.get();
    if (open != epoch) {
      flush();
      epoch = open;
    }
    if (queue.hasRoom(open == null ? 0 : TrafficTotals.wordsFor(open.compiled))) {
      return true;
    }
    flush();
    return false;
  }

  /** Takes a batch that is not empty, after {@link #hasRoom} has allowed it. */
  public void take(RecordBatch batch) {
    GatedEpoch open = epoch;
    SamplingRules newest = open == null ? null : open.rules;
    ofBatch.addUp(batch, 0, batch.size);
    standsAside &= queue.usedPart() < SPARE_QUEUE_PART;
    if (standsAside
        || open == null
        || newest == null
        || latestUnseenMs >= open.untilMs
        || !batch.areAllWithin(0, batch.size, open.fromMs, open.untilMs)
        || !ofBatch.hasWeightsOfAtMost(WEIGHT_BITS)) {
      letThrough(batch);
      return;
    }
    follow(newest);
    open.samples.thin(batch, 0, batch.size, thinned);
    open.samples.offer(batch, 0, batch.size, thinned, random);
    open.mix.offer(batch, 0, batch.size);
    if (records == 0) {
      openParcel(open, batch);
    }
    totals.addAll(batch.size, ofBatch.bytes, ofBatch.packets);
    Draws.drawAll(seed, records, 0, batch.size, draws);
    if (records == 0) {
      // A parcel's totals reach the meter with its records, so it needs one.
      int count = screen(batch, ofBatch);
      rows[count] = 0;
      pass(batch, IN_ORDER, 0, Math.max(1, count));
    } else if (likeExample.isEmpty()) {
      pass(batch, IN_ORDER, records, screen(batch, ofBatch));
    } else {
      screenAlike(batch);
    }
    records += batch.size;
    lastMs = Math.max(lastMs, batch.timeMs[batch.size - 1]);
    if (records + ROWS > Draws.TICKETS) {
      closeParcel();
      behind = true;
    }
  }

  private void letThrough(RecordBatch batch) {
    flush();
    for (int row = 0; row < batch.size; row++) {
      latestUnseenMs = Math.max(latestUnseenMs, batch.timeMs[row]);
    }
    queue.addUnseen(batch);
  }

  @SuppressWarnings("ReferenceEquality")
  private void follow(SamplingRules newest) {
    if (newest.compiled != compiled) {
      compiled = newest.compiled;
      screen = new Screen(newest.compiled);
      totals.open(newest.compiled);
      likeExample = List.of();
    }
    if (newest != rules) {
      rules = newest;
      screen.follow(newest);
    }
  }

  private void openParcel(GatedEpoch open, RecordBatch batch) {
    seed = seeds.nextLong();
    lastMs = open.fromMs;
    totals.clear();
    queue.openParcel(open.serial, seed, TrafficTotals.wordsFor(open.compiled));
    if (behind && likeExample.isEmpty()) {
      takeExample(open.compiled, batch, random.nextInt(batch.size));
    }
    behind = false;
  }

  private void takeExample(CompiledPlan plan, RecordBatch batch, int row) {
    screen.classify(batch, row, row + 1, classified);
    classesOfExample =
        Arrays.stream(classified.hits, 0, classified.hitCount).map(hit -> hit >>> 8).toArray();
    screen.assumeClasses(classesOfExample, batch.header[row]);
    likeExample = plan.classifier.likenessTo(batch, row);
  }

  /** Decides the records that are like the example, and gathers the others to be classified. */
  private void screenAlike(RecordBatch batch) {
    Arrays.fill(others, 0);
    for (int i = 0; i < likeExample.size(); i++) {
      likeExample.get(i).markOthers(batch, others);
    }
    screen.markSampled(batch, draws, sampled);
    pass(batch, IN_ORDER, records, listMarked(sampled, others, batch.size, rows));
    int count = listMarked(others, NO_MARKS, batch.size, unlikeRows);
    long bytes = ofBatch.bytes;
    long packets = ofBatch.packets;
    for (int i = 0; i < count; i++) {
      bytes -= batch.bytes[unlikeRows[i]];
      packets -= batch.packets[unlikeRows[i]];
    }
    totals.addToClasses(classesOfExample, batch.size - count, bytes, packets);
    for (int next = 0; next < count; ) {
      next = unlike.take(batch, IN_ORDER, records, unlikeRows, next, count);
      if (unlike.batch.isFull()) {
        screenUnlike();
      }
    }
    judgeExample(batch.size, batch.size - count);
  }

  /** Lists the rows that the first column marks and the second does not, and counts them. */
  private static int listMarked(long[] marks, long[] except, int size, int[] rows) {
    for (int row = 0; row < size; row++) {
      rows[row] = (int) ((~marks[row] | except[row]) >> 63) | row;
    }
    return Lanes.keepNonNegative(rows, 0, size, rows);
  }

  private void judgeExample(int tried, int found) {
    triedAlike += tried;
    foundAlike += found;
    if (triedAlike >= TRIAL_RECORDS) {
      if (2 * foundAlike < triedAlike) {
        likeExample = List.of();
        standsAside = true;
      }
      triedAlike = 0;
      foundAlike = 0;
    }
  }

  private void screenUnlike() {
    ofUnlike.addUp(unlike.batch, 0, unlike.batch.size);
    Draws.drawAll(seed, unlike.tickets, unlike.batch.size, draws);
    pass(unlike.batch, unlike.tickets, 0, screen(unlike.batch, ofUnlike));
    unlike.batch.size = 0;
  }

  /**
   * Adds records to their classes' totals. It lists in {@link #rows} those that may be sampled by
   * {@link #draws}, and returns their count.
   */
  private int screen(RecordBatch batch, BatchTotals all) {
    screen.classify(batch, 0, batch.size, classified);
    totals.add(batch, all, classified);
    return screen.listSampled(batch, draws, classified, rows);
  }

  /** Passes the first so many of {@link #rows}. */
  private void pass(RecordBatch batch, char[] tickets, int firstTicket, int count) {
    for (int next = 0; next < count; ) {
      next = passed.take(batch, tickets, firstTicket, rows, next, count);
      if (passed.batch.isFull()) {
        queuePassed();
      }
    }
  }

  private void queuePassed() {
    queue.addPassed(passed.batch, passed.tickets);
    passed.batch.size = 0;
  }

  /**
   * Call it whenever the source has nothing more. A parcel that is too small to repay its totals
   * stays open while the meter has other work. Otherwise the totals of 2,000 parcels a second would
   * fill the queue within half a second, however few the packets were.
   *
   * @return whether it has shown the meter all that it has taken
   */
  public boolean rest() {
    if (records > 0
        && records < Long.BYTES * TrafficTotals.wordsFor(requireNonNull(compiled))
        && queue.usedPart() > 0) {
      return false;
    }
    caughtUp();
    return true;
  }

  /** Shows the meter all that it has taken, which is all that the source had. */
  public void caughtUp() {
    flush();
    behind = false;
    standsAside = false;
  }

  private void flush() {
    if (records > 0) {
      closeParcel();
    }
  }

  private void closeParcel() {
    if (unlike.batch.size > 0) {
      screenUnlike();
    }
    if (passed.batch.size > 0) {
      queuePassed();
    }
    requireNonNull(epoch).addWaiting(totals.words(), lastMs);
    queue.closeParcel(lastMs, totals.words());
    records = 0;
  }
}
