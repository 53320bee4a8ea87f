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

  /** Eight levels to an octave: the exponent of a double, and three bits more. */
  private static final int LEVEL_SHIFT = 49;

  private static final int LEVEL_BITS = 9;
  private static final long ONE = Double.doubleToRawLongBits(1);
  private static final long TWO_TO_THE_52 = Double.doubleToRawLongBits(0x1p52);

  /** By row: uniform in [0, 2^63). */
  private final long[] draws = new long[ROWS];

  private final double[] inverses = new double[ROWS];
  private final int[] logarithms = new int[ROWS];
  private final int[] levels = new int[ROWS];

  /** By {@code unit << 8 | row}. */
  private final long[] weights = new long[2 * ROWS];

  private final ItemList spare = new ItemList();
  private final ItemList candidates = new ItemList();

  /** The lowest level of a record that passes, in the top field. It allows for rounding. */
  static int cutOf(long threshold) {
    return level(logarithm(0.999 * (double) threshold));
  }

  private static int logarithm(double priority) {
    return (int) (Double.doubleToRawLongBits(priority) >>> LEVEL_SHIFT);
  }

  private static int level(int logarithm) {
    int aboveOne = logarithm - (int) (ONE >>> LEVEL_SHIFT);
    return Math.min(Math.max(aboveOne, 0), (1 << LEVEL_BITS) - 1)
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
    invertAll(draws, from, to, inverses);
    Arrays.fill(levels, 0);
    for (int unit = 0; unit < 2; unit++) {
      long[] column = unit == 0 ? batch.bytes : batch.packets;
      System.arraycopy(column, from, weights, unit * ROWS + from, to - from);
      putLogarithms(column, inverses, from, to, logarithms);
      addLevels(logarithms, unit * FIELD_BITS, from, to, levels);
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

  /**
   * A draw is rounded down, so no priority is too low. AVX2 cannot convert a long, but can this.
   */
  private static void invertAll(long[] draws, int from, int to, double[] inverses) {
    for (int row = from; row < to; row++) {
      inverses[row] = 1 / (Double.longBitsToDouble(draws[row] >>> 11 | ONE) - 1);
    }
  }

  /** A meter takes no weight of over 50 bits. */
  private static void putLogarithms(
      long[] weights, double[] inverses, int from, int to, int[] logarithms) {
    for (int row = from; row < to; row++) {
      double weight = Double.longBitsToDouble(weights[row] | TWO_TO_THE_52) - 0x1p52;
      logarithms[row] = logarithm(weight * inverses[row]);
    }
  }

  private static void addLevels(int[] logarithms, int shift, int from, int to, int[] levels) {
    for (int row = from; row < to; row++) {
      levels[row] |= level(logarithms[row]) >>> shift;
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
