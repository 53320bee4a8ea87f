package org.highwater.agent.sample;

import static java.util.Objects.requireNonNull;

import java.util.SplittableRandom;
import org.highwater.agent.classify.Classifier;
import org.highwater.core.flow.RecordBatch;

/**
 * The part of a record's way that needs no counter: its classes, the sampling thresholds that it
 * passes, and its pairs that are sampled. Each thread that selects has its own.
 */
public final class BatchSampler {
  private final Classifier.Scratch scratch = new Classifier.Scratch();
  private final Classifier.Sink matches = this::matched;
  private final Classifier.Sink cachedMatches;
  private final ThresholdSampler sums;
  private final PairHashSampler pairs = new PairHashSampler();

  @SuppressWarnings("NullAway.Init")
  private SampledBatch selection;

  /**
   * @param random secret, and used by no other thread
   */
  public BatchSampler(SplittableRandom random) {
    sums = new ThresholdSampler(random);
    cachedMatches = sums::offer;
  }

  /**
   * @param rules null to select nothing
   */
  public void select(RecordBatch batch, int from, int to, SamplingRules rules, SampledBatch into) {
    selection = into;
    into.clear(rules);
    if (rules == null) {
      return;
    }
    if (rules.cached != PreAggregatedSums.ALL) {
      sums.begin(batch, from, to, into);
    }
    if (!rules.cached.unfiltered) {
      sums.offerAll(from, to);
    }
    pairs.begin(batch, from, to, into);
    rules.compiled.classifier.classify(batch, from, to, scratch, matches);
    sums.finish();
    pairs.finish();
    if (rules.compiled.widePairsOfClass != null) {
      ExtendedPairHashSampler.pick(batch, from, to, into);
    }
  }

  /** From flows that have waited, and only for these sums. */
  public void selectCached(
      RecordBatch flows, SamplingRules rules, PreAggregatedSums which, SampledBatch into) {
    into.clear(rules);
    sums.begin(flows, 0, flows.size, into);
    if (which.unfiltered) {
      sums.offerAll(0, flows.size);
    }
    if (which.filtered) {
      rules.compiled.classifier.classify(flows, 0, flows.size, scratch, cachedMatches);
    }
    sums.finish();
  }

  private void matched(int[] hits, int count) {
    selection.addHits(hits, count);
    if (!requireNonNull(selection.rules).cached.filtered) {
      sums.offer(hits, count);
    }
    pairs.offer(hits, count);
  }
}
