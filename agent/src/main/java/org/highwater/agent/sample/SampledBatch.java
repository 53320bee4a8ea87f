package org.highwater.agent.sample;

import java.util.Arrays;
import org.highwater.agent.classify.Classifier;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link BatchSampler} found in one batch. The lists grow as far as the plan requires, and
 * hold nothing once the batch is measured.
 */
public final class SampledBatch {
  /** A sum's item is {@code slot << SLOT_SHIFT | row << 1 | unit}; the unit of packets is 1. */
  public static final int SLOT_SHIFT = 9;

  final Classifier.Sink hitSink = this::addHits;

  /** Null if nothing was selected. */
  public @Nullable SamplingRules rules;

  /** {@code class << 8 | row}. */
  public int[] hits = {};

  public int hitCount;

  /** The items that passed their sampling thresholds. */
  public int[] sums = {};

  /** What each of those counts as: its weight, or its threshold if that is more. */
  public long[] sumWeights = {};

  public int sumCount;

  /** {@code slot << 8 | row}, for the pairs whose hash is below the rules' cut. */
  public int[] pairs = {};

  public long[] hashes = {};
  public int pairCount;

  /** What the lists hold, at 64 bits each. */
  public int counters() {
    return (hitCount + 3 * (sumCount + pairCount) + 1) / 2;
  }

  void clear(SamplingRules next) {
    rules = next;
    hitCount = 0;
    sumCount = 0;
    pairCount = 0;
  }

  private void addHits(int[] more, int count) {
    hits = withRoom(hits, hitCount + count);
    System.arraycopy(more, 0, hits, hitCount, count);
    hitCount += count;
  }

  void makeRoomForSums(int more) {
    sums = withRoom(sums, sumCount + more);
    sumWeights =
        sumWeights.length < sums.length ? Arrays.copyOf(sumWeights, sums.length) : sumWeights;
  }

  void makeRoomForPairs(int more) {
    pairs = withRoom(pairs, pairCount + more);
    hashes = hashes.length < pairs.length ? Arrays.copyOf(hashes, pairs.length) : hashes;
  }

  private static int[] withRoom(int[] list, int size) {
    return size <= list.length ? list : Arrays.copyOf(list, size + size / 4);
  }
}
