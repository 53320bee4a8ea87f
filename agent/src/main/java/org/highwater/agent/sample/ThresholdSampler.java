package org.highwater.agent.sample;

import static java.util.Objects.requireNonNull;
import static org.highwater.agent.sample.SampledBatch.SLOT_SHIFT;

import java.util.SplittableRandom;
import org.highwater.agent.plan.CompiledPlan;
import org.highwater.agent.plan.SlotLists;
import org.highwater.core.flow.Hashing;
import org.highwater.core.flow.RecordBatch;

/**
 * Picks, for each sum but the {@linkplain CompiledPlan#unfilteredHeaderSums unfiltered ones}, the
 * records that pass its {@linkplain SamplingThresholds sampling threshold}.
 *
 * <p>This is threshold sampling (Duffield, Lund and Thorup 2005). A record's <em>priority</em> is
 * its weight divided by a uniform draw, and it passes every threshold up to that. One draw serves
 * all sums, as each has a bound of its own. One subtraction holds a record's two priorities against
 * the lowest thresholds of its class, which rules out most records for all of the class's sums.
 *
 * <p>Whether a record passes is as good as random to the branch predictor, so every step here
 * appends to a list and then moves its end by 0 or 1.
 */
final class ThresholdSampler {
  private static final int ROWS = RecordBatch.CAPACITY;
  private static final int WEIGHT_BITS = (1 << SLOT_SHIFT) - 1;

  private final SplittableRandom random;

  /** By {@code row << 1 | unit}: the record's priority, as {@link SamplingThresholds#ordered}. */
  private final long[] priorities = new long[2 * ROWS];

  /** By row: both priorities, as {@link SamplingThresholds#stepsOf}. */
  private final int[] steps = new int[ROWS];

  /** The hits that may pass for some sum of their class. */
  private final int[] likelyHits = new int[ROWS];

  /** Items whose slot is still a place in the {@link SlotLists}. */
  private final int[] candidates = new int[4 * ROWS];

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

  /** Draws each record's priorities. */
  void begin(RecordBatch batch, int from, int to, SampledBatch into) {
    selection = into;
    thresholds = requireNonNull(into.rules).thresholds;
    lists = into.rules.compiled.sumLists;
    long seed = random.nextLong();
    for (int row = from; row < to; row++) {
      double inverse = 0x1p53 / ((Hashing.draw(seed, row) >>> 11) + 1);
      long ofBytes = SamplingThresholds.ordered(batch.bytes[row] * inverse);
      long ofPackets = SamplingThresholds.ordered(batch.packets[row] * inverse);
      priorities[2 * row] = ofBytes;
      priorities[2 * row + 1] = ofPackets;
      steps[row] = SamplingThresholds.stepsOf(ofBytes, ofPackets);
    }
  }

  /** Offers records to the sums that have no filter but a wide key, if there are any. */
  void offerAll(int from, int to) {
    CompiledPlan compiled = requireNonNull(selection.rules).compiled;
    if (compiled.hasWideSums) {
      for (int row = from; row < to; row++) {
        likelyHits[row - from] = (compiled.classes - 1) << 8 | row;
      }
      offer(likelyHits, to - from);
    }
  }

  /** Offers at most a batch's worth of records to the sums of their classes. */
  void offer(int[] hits, int count) {
    int[] least = thresholds.leastSteps;
    int likely = 0;
    for (int i = 0; i < count; i++) {
      int hit = hits[i];
      likelyHits[likely] = hit;
      likely += -SamplingThresholds.unitsPassing(steps[hit & 0xff], least[hit >>> 8]) >>> 31;
    }
    if (candidateCount + 2 * likely >= candidates.length) {
      finish();
    }
    int[] starts = lists.starts();
    int end = candidateCount;
    for (int i = 0; i < likely; i++) {
      int someClass = likelyHits[i] >>> 8;
      int row = likelyHits[i] & 0xff;
      int units = SamplingThresholds.unitsPassing(steps[row], least[someClass]);
      candidates[end] = starts[2 * someClass] << SLOT_SHIFT | 2 * row;
      end += SamplingThresholds.bytesPass(units);
      candidates[end] = starts[2 * someClass + 1] << SLOT_SHIFT | (2 * row + 1);
      end += SamplingThresholds.packetsPass(units);
    }
    candidateCount = end;
  }

  /** Walks the candidates' lists, all in step. */
  void finish() {
    while (candidateCount > 0) {
      candidateCount = step(candidateCount);
    }
  }

  private int step(int count) {
    int[] entries = lists.entries();
    long[] ofSlot = thresholds.orderedThresholds;
    int[] passed = selection.sumsWithRoom(count);
    int end = selection.sumCount;
    int left = 0;
    for (int i = 0; i < count; i++) {
      int candidate = candidates[i];
      int entry = entries[candidate >>> SLOT_SHIFT];
      int at = candidate & WEIGHT_BITS;
      passed[end] = entry >>> 1 << SLOT_SHIFT | at;
      end += (int) (~(priorities[at] - ofSlot[entry >>> 1]) >>> 63);
      candidates[left] = candidate + (1 << SLOT_SHIFT);
      left += entry & 1;
    }
    selection.sumCount = end;
    return left;
  }
}
