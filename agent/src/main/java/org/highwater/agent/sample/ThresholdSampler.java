package org.highwater.agent.sample;

import static java.util.Objects.requireNonNull;
import static org.highwater.agent.sample.SampledBatch.SLOT_SHIFT;

import java.util.SplittableRandom;
import org.highwater.agent.plan.CompiledPlan;
import org.highwater.agent.plan.SlotLists;
import org.highwater.core.flow.RecordBatch;

/**
 * Picks, for each sum that is not {@linkplain CompiledPlan#unfilteredHeaderSums plain}, the records
 * that pass its {@link SamplingThresholds sampling threshold}. One draw for a record serves all
 * measurements, as each has a bound of its own.
 *
 * <p>Whether a record passes is as good as random to the branch predictor, so every step here
 * appends to a list and then moves its end by 0 or 1.
 */
final class ThresholdSampler {
  private static final int ROWS = RecordBatch.CAPACITY;
  private static final int WEIGHT_BITS = (1 << SLOT_SHIFT) - 1;

  private final SplittableRandom random;

  /**
   * By {@code row << 1 | unit}: the highest {@link SamplingThresholds#bar} that the record passes.
   */
  private final long[] reach = new long[2 * ROWS];

  /** Items whose slot is still one of the compiled plan's lists, and then a place in it. */
  private final int[] candidates = new int[4 * ROWS];

  private final int[] allRows = new int[ROWS];

  private int candidateCount;

  @SuppressWarnings("NullAway.Init")
  private SampledBatch selection;

  @SuppressWarnings("NullAway.Init")
  private SamplingThresholds thresholds;

  @SuppressWarnings("NullAway.Init")
  private SlotLists lists;

  ThresholdSampler(SplittableRandom random) {
    this.random = random;
  }

  /** Draws each record's luck. */
  void begin(RecordBatch batch, int from, int to, SampledBatch into) {
    selection = into;
    thresholds = requireNonNull(into.rules).thresholds;
    lists = into.rules.compiled.sumLists;
    for (int row = from; row < to; row++) {
      double stretch = 0x1p53 / ((random.nextLong() >>> 11) + 1);
      reach[2 * row] =
          Math.min(
              SamplingThresholds.bar(batch.bytes[row] * stretch), SamplingThresholds.CLOSED - 1);
      reach[2 * row + 1] =
          Math.min(
              SamplingThresholds.bar(batch.packets[row] * stretch), SamplingThresholds.CLOSED - 1);
    }
  }

  /** Offers records to the sums without a filter that are not plain, if there are any. */
  void offerAll(int from, int to) {
    CompiledPlan compiled = requireNonNull(selection.rules).compiled;
    if (compiled.hasWideSums) {
      for (int row = from; row < to; row++) {
        allRows[row - from] = (compiled.classes - 1) << 8 | row;
      }
      offer(allRows, to - from);
    }
  }

  /** Offers records to the measurements of their classes. */
  void offer(int[] hits, int count) {
    if (candidateCount + 2 * count >= candidates.length) {
      finish();
    }
    byte[] least = thresholds.leastSteps;
    int end = candidateCount;
    for (int i = 0; i < count; i++) {
      int list = 2 * (hits[i] >>> 8);
      int at = 2 * (hits[i] & 0xff);
      int item = list << SLOT_SHIFT | at;
      candidates[end] = item;
      end += ((least[list] & 0xff) - SamplingThresholds.step(reach[at]) - 1) >>> 31;
      candidates[end] = item + (1 << SLOT_SHIFT | 1);
      end += ((least[list + 1] & 0xff) - SamplingThresholds.step(reach[at + 1]) - 1) >>> 31;
    }
    candidateCount = end;
  }

  /** Walks the candidates' lists, all in step. */
  void finish() {
    for (int i = 0; i < candidateCount; i++) {
      int start = lists.starts()[candidates[i] >>> SLOT_SHIFT];
      candidates[i] = start << SLOT_SHIFT | (candidates[i] & WEIGHT_BITS);
    }
    while (candidateCount > 0) {
      candidateCount = step(candidateCount);
    }
  }

  private int step(int count) {
    int[] entries = lists.entries();
    long[] bars = thresholds.bars;
    int[] passed = selection.sumsWithRoom(count);
    int end = selection.sumCount;
    int left = 0;
    for (int i = 0; i < count; i++) {
      int candidate = candidates[i];
      int entry = entries[candidate >>> SLOT_SHIFT];
      int at = candidate & WEIGHT_BITS;
      passed[end] = entry >>> 1 << SLOT_SHIFT | at;
      end += passes(bars[entry >>> 1], reach[at]);
      candidates[left] = candidate + (1 << SLOT_SHIFT);
      left += entry & 1;
    }
    selection.sumCount = end;
    return left;
  }

  private static int passes(long threshold, long reach) {
    return (int) (~(reach - threshold) >>> 63);
  }
}
