package org.highwater.agent.sample;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.stream.LongStream;
import org.highwater.agent.lanes.ItemList;
import org.highwater.agent.plan.Sieve;
import org.highwater.core.flow.Hashing;
import org.highwater.core.flow.RecordBatch;

/**
 * Picks, for each sum, the matching records that pass its {@linkplain SamplingThresholds sampling
 * threshold}.
 *
 * <p>This is threshold sampling (Duffield, Lund and Thorup 2005). A record's <em>priority</em> is
 * its weight divided by a uniform draw, and it passes every threshold up to that. One draw serves
 * all sums, as each has a bound of its own. The logarithms of its two priorities are its levels for
 * the {@link Sieve}, whose candidates are then decided in whole numbers.
 *
 * <p>Each loop over a whole batch is short enough for the compiler to vectorize.
 */
final class ThresholdSampler {
  /** Of the levels, bytes have the top field and packets the other. */
  static final int FIELD_BITS = 16;

  private static final int ROWS = RecordBatch.CAPACITY;
  private static final long[] STEPS = LongStream.range(0, ROWS).map(Hashing::drawStep).toArray();

  /** A logarithm has 32 steps to an octave. */
  private static final int FRACTION_BITS = 5;

  /** A {@link #logarithm} is low by under so many steps: 2.76 for its chord, and 1 for rounding. */
  private static final double LOGARITHM_ERROR = 3.8;

  /** At two steps a level, priorities of 2^32 and more have the highest. */
  private static final int LEVEL_BITS = 9;

  /** By row: uniform in [0, 2^63). */
  private final long[] draws = new long[ROWS];

  private final int[] drawLogarithms = new int[ROWS];
  private final int[] logarithms = new int[ROWS];
  private final int[] levels = new int[ROWS];

  /** By {@code unit << 8 | row}. */
  private final long[] weights = new long[2 * ROWS];

  private final ItemList spare = new ItemList();
  private final ItemList candidates = new ItemList();

  /** The lowest level of a record that passes, in the top field. */
  static int cutOf(long threshold) {
    double steps = (1 << FRACTION_BITS) * Math.log((double) Math.max(1, threshold)) / Math.log(2);
    return level((int) Math.ceil(steps - LOGARITHM_ERROR));
  }

  /** Of twice an unsigned number, to base 2, and linear between the powers of 2. It is 0 for 0. */
  private static int logarithm(int value) {
    int zeros = Integer.numberOfLeadingZeros(value);
    return ((Integer.SIZE - 1 - zeros) << FRACTION_BITS)
        + (value << zeros >>> (Integer.SIZE - 1 - FRACTION_BITS));
  }

  private static int level(int logarithm) {
    return Math.min(Math.max(logarithm >> 1, 0), (1 << LEVEL_BITS) - 1)
        << (Integer.SIZE - 1 - LEVEL_BITS);
  }

  /**
   * After the records have been classified.
   *
   * @param seed secret, and used once
   * @param unfiltered whether the sums without a filter take part
   */
  void select(
      RecordBatch batch,
      int from,
      int to,
      long seed,
      boolean unfiltered,
      boolean filtered,
      SampledBatch into) {
    SamplingThresholds thresholds = requireNonNull(into.rules).thresholds;
    drawAll(seed, from, to, draws);
    putUpperHalves(draws, from, to, drawLogarithms);
    putLogarithms(from, to, drawLogarithms);
    Arrays.fill(levels, 0);
    for (int unit = 0; unit < 2; unit++) {
      long[] column = unit == 0 ? batch.bytes : batch.packets;
      System.arraycopy(column, from, weights, unit * ROWS + from, to - from);
      putSaturated(column, from, to, logarithms);
      putLogarithms(from, to, logarithms);
      addLevels(logarithms, drawLogarithms, unit * FIELD_BITS, from, to, levels);
    }
    candidates.size = 0;
    if (unfiltered) {
      thresholds.sieve().siftAll(levels, from, to, spare, candidates);
    }
    if (filtered) {
      thresholds.sieve().siftHits(levels, into.hits, into.hitCount, spare, candidates);
    }
    into.makeRoomForSums(candidates.size);
    into.sumCount = pick(thresholds.withUnits, into.sums, into.sumWeights);
  }

  private static void drawAll(long seed, int from, int to, long[] draws) {
    for (int row = from; row < to; row++) {
      draws[row] = Hashing.scramble(seed + STEPS[row]) >>> 1;
    }
  }

  /** Rounding a draw down can only raise a level. */
  private static void putUpperHalves(long[] draws, int from, int to, int[] halves) {
    for (int row = from; row < to; row++) {
      halves[row] = (int) (draws[row] >>> Integer.SIZE);
    }
  }

  /** A weight that does not fit gets the largest that does, and so the highest level. */
  private static void putSaturated(long[] weights, int from, int to, int[] unsigned) {
    for (int row = from; row < to; row++) {
      unsigned[row] = (int) weights[row] | -(int) (weights[row] >>> Integer.SIZE) >> 31;
    }
  }

  private static void putLogarithms(int from, int to, int[] values) {
    for (int row = from; row < to; row++) {
      values[row] = logarithm(values[row]);
    }
  }

  private static void addLevels(
      int[] ofWeights, int[] ofDraws, int shift, int from, int to, int[] levels) {
    int ofOne = (Integer.SIZE - 1) << FRACTION_BITS;
    for (int row = from; row < to; row++) {
      levels[row] |= level(ofWeights[row] - ofDraws[row] + ofOne) >>> shift;
    }
  }

  private int pick(long[] withUnits, int[] sums, long[] lifted) {
    int[] items = candidates.items;
    long[] uniform = draws;
    long[] weightOf = weights;
    int end = 0;
    for (int i = 0, count = candidates.size; i < count; i++) {
      int item = items[i];
      long both = withUnits[item >>> 8];
      int unit = (int) both & 1;
      long weight = weightOf[unit << 8 | (item & 0xff)];
      sums[end] = item << 1 | unit;
      lifted[end] = SamplingThresholds.lift(both >>> 1, weight);
      end += (int) ((Math.multiplyHigh(uniform[item & 0xff], both - unit) - weight) >>> 63);
    }
    return end;
  }
}
