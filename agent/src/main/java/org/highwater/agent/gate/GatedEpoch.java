package org.highwater.agent.gate;

import java.util.concurrent.atomic.AtomicLong;
import org.highwater.agent.count.account.TrafficTotals;
import org.highwater.agent.plan.CompiledPlan;
import org.highwater.agent.sample.SamplingRules;
import org.highwater.agent.stats.MixSample;
import org.highwater.agent.stats.TrafficSamples;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Epochs;
import org.jspecify.annotations.Nullable;

/**
 * All that a meter and its {@link Gate} share in one epoch, beside the queue: the rules go one way,
 * and the totals of what waits go the other. The public methods are for the meter's thread.
 */
public final class GatedEpoch {
  private static final AtomicLong SERIALS = new AtomicLong();

  /** Totals are counted for so many rows at once, since each time costs a pass over all classes. */
  private static final int STEP_ROWS = 4 * RecordBatch.CAPACITY;

  /** Tells its parcels from those of an epoch that was given up. */
  final long serial = SERIALS.getAndIncrement();

  final CompiledPlan compiled;
  final TrafficSamples samples;
  final MixSample mix;
  final long fromMs;
  final long untilMs;

  /** Null while the gate is to let everything through. */
  volatile @Nullable SamplingRules rules;

  private final TrafficTotals waiting = new TrafficTotals();
  private final TrafficTotals arrived = new TrafficTotals();

  /** Of the parcel that is being counted: the totals that still wait, and the rows they are for. */
  private final long[] restOfParcel;

  private int rowsInRest;
  private final long[] step;

  /** The rows whose totals have been counted before them. */
  private int rowsAhead;

  private long waitingUntilMs;
  private int arrivedMs;
  private @Nullable SamplingRules ofMeter;
  private long[] ofEarly = {};
  private boolean broken;

  /** The gate may stop the records stamped in {@code [fromMs, untilMs)}, which are of one epoch. */
  public GatedEpoch(
      CompiledPlan compiled, TrafficSamples samples, MixSample mix, long fromMs, long untilMs) {
    this.compiled = compiled;
    this.samples = samples;
    this.mix = mix;
    this.fromMs = fromMs;
    this.untilMs = untilMs;
    restOfParcel = new long[TrafficTotals.wordsFor(compiled)];
    step = new long[restOfParcel.length];
    waitingUntilMs = fromMs;
    waiting.open(compiled);
    arrived.open(compiled);
  }

  /**
   * Has the gate stop what neither these rules nor the early notices sample. Once flows no longer
   * wait in the meter's cache, later rules must not sample more.
   *
   * @param earlyThresholds by sum, for early notices; or empty
   */
  @SuppressWarnings({"ReferenceEquality", "ArrayEquals"})
  public void follow(SamplingRules next, long[] earlyThresholds) {
    if (next == ofMeter && earlyThresholds == ofEarly) {
      return;
    }
    ofMeter = next;
    ofEarly = earlyThresholds;
    SamplingRules last = rules;
    SamplingRules both = next.with(next.thresholds.atMost(earlyThresholds), next.cached);
    broken |= last != null && !last.includes(both);
    rules = both.cached ? null : both;
  }

  /** Whether some record may have been stopped that should have been counted. */
  public boolean isBroken() {
    return broken;
  }

  synchronized void addWaiting(long[] totals, long lastMs) {
    waiting.addWords(totals, 1);
    waitingUntilMs = Math.max(waitingUntilMs, lastMs);
  }

  /**
   * Moves a batch's part of its parcel's totals from those that wait to those that are counted.
   * Totals earn error budget, and a whole parcel's at once would overflow the token buckets while
   * sampling thresholds are low. So they are spread evenly over the parcel's rows, and are exact
   * again with its last.
   *
   * @return false if the batch must not be counted, and so the epoch is not whole
   */
  public boolean takeTotals(GatedRows rows, TrafficTotals counted) {
    if (rows.serial != serial || (rows.parcelRows > 0 && !counted.canAddWords(rows.totals))) {
      return false;
    }
    if (rows.parcelRows > 0) {
      System.arraycopy(rows.totals, 0, restOfParcel, 0, restOfParcel.length);
      rowsInRest = rows.parcelRows;
    }
    rowsAhead -= rows.size;
    if (rowsAhead < 0) {
      int more = Math.min(rowsInRest, STEP_ROWS);
      TrafficTotals.splitOff(restOfParcel, (double) more / rowsInRest, step);
      rowsInRest -= more;
      rowsAhead += more;
      counted.addWords(step, 1);
      synchronized (this) {
        waiting.addWords(step, -1);
      }
    }
    return true;
  }

  /**
   * The counted totals with those that wait, until the next call. Only load shedding may go by
   * them. An error budget that was earned now would overflow its token bucket, and be missing when
   * the records are counted.
   */
  public synchronized TrafficTotals arrived(TrafficTotals counted) {
    if (arrived.records != counted.records + waiting.records) {
      arrived.clear();
      arrived.addWords(counted.words(), 1);
      arrived.addWords(waiting.words(), 1);
      arrivedMs = (int) (waitingUntilMs - Epochs.startMs(Epochs.at(fromMs)));
    }
    return arrived;
  }

  /** How far into the epoch the gate had come at the last {@link #arrived}. */
  public int arrivedMs() {
    return arrivedMs;
  }
}
