package org.highwater.agent.sample;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.stream.LongStream;
import org.highwater.agent.lanes.ItemList;
import org.highwater.agent.lanes.Lanes;
import org.highwater.agent.plan.Sieve;
import org.highwater.core.flow.Hashing;
import org.highwater.core.flow.RecordBatch;

/**
 * Picks, for each sum, the matching records that pass its {@linkplain SamplingThresholds sampling
 * threshold}.
 *
 * <p>This is threshold sampling (Duffield, Lund and Thorup 2005). A record's <em>priority</em> is
 * its weight divided by a uniform draw, and it passes every threshold up to that. One draw serves
 * all sums, as each has a bound of its own. Its two priorities, in half precision, are its levels
 * for the {@link Sieve}, whose candidates are then decided in whole numbers.
 *
 * <p>Each loop over a whole batch is short enough for the compiler to vectorize.
 */
final class ThresholdSampler {
  /** Of the levels, bytes have the top field and packets the other. */
  static final int FIELD_BITS = 16;

  private static final int ROWS = RecordBatch.CAPACITY;
  private static final long[] STEPS = LongStream.range(0, ROWS).map(Hashing::drawStep).toArray();

  /**
   * Brings a priority of 1 to the least normal half-precision number. Those from 2^30 are infinite.
   */
  private static final float SCALE = 0x1p-14f;

  /** By row: uniform in [0, 2^63). */
  private final long[] draws = new long[ROWS];

  private final int[] narrowed = new int[ROWS];
  private final float[] inverses = new float[ROWS];
  private final short[] priorities = new short[ROWS];
  private final int[] levels = new int[ROWS];

  /** By {@code unit << 8 | row}. */
  private final long[] weights = new long[2 * ROWS];

  private final ItemList spare = new ItemList();
  private final ItemList candidates = new ItemList();

  /** The lowest level of a record that passes, in the top field. It allows for rounding. */
  static int cutOf(long threshold) {
    return Float.floatToFloat16(0.998f * SCALE * (float) threshold) << FIELD_BITS
        & ~Lanes.BELOW_CUT;
  }

  /**
   * After the records have been classified.
   *
   * @param seed secret, and used once
   */
  void select(RecordBatch batch, int from, int to, long seed, SampledBatch into) {
    SamplingThresholds thresholds = requireNonNull(into.rules).thresholds;
    drawAll(seed, from, to, draws);
    putUpperHalves(draws, from, to, narrowed);
    putInverses(narrowed, from, to, inverses);
    Arrays.fill(levels, 0);
    for (int unit = 0; unit < 2; unit++) {
      long[] column = unit == 0 ? batch.bytes : batch.packets;
      System.arraycopy(column, from, weights, unit * ROWS + from, to - from);
      putSaturated(column, from, to, narrowed);
      putPriorities(narrowed, inverses, from, to, priorities);
      addLevels(priorities, unit * FIELD_BITS, from, to, levels);
    }
    candidates.size = 0;
    thresholds.sieve().siftAll(levels, from, to, spare, candidates);
    thresholds.sieve().siftHits(levels, into.hits, into.hitCount, spare, candidates);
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

  private static void putInverses(int[] halves, int from, int to, float[] inverses) {
    for (int row = from; row < to; row++) {
      inverses[row] = SCALE * 0x1p31f / (float) halves[row];
    }
  }

  /** A weight that does not fit gets the largest that does, and so the highest level. */
  private static void putSaturated(long[] weights, int from, int to, int[] narrowed) {
    for (int row = from; row < to; row++) {
      narrowed[row] = ((int) weights[row] | -(int) (weights[row] >>> 31) >> 31) & Integer.MAX_VALUE;
    }
  }

  private static void putPriorities(
      int[] weights, float[] inverses, int from, int to, short[] priorities) {
    for (int row = from; row < to; row++) {
      priorities[row] = Float.floatToFloat16((float) weights[row] * inverses[row]);
    }
  }

  private static void addLevels(short[] priorities, int shift, int from, int to, int[] levels) {
    for (int row = from; row < to; row++) {
      levels[row] |= (priorities[row] & Short.MAX_VALUE) << FIELD_BITS >>> shift;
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
      long weight = weightOf[(unit << 8 | (item & 0xff)) & (weightOf.length - 1)];
      sums[end] = item << 1 | unit;
      lifted[end] = SamplingThresholds.lift(both >>> 1, weight);
      end +=
          (int)
              ((Math.multiplyHigh(uniform[item & (uniform.length - 1)], both - unit) - weight)
                  >>> 63);
    }
    return end;
  }
}
