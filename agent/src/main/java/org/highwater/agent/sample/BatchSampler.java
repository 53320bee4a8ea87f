package org.highwater.agent.sample;

import java.util.SplittableRandom;
import org.highwater.agent.classify.Classifier;
import org.highwater.core.flow.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * The part of a record's way that needs no counter: its classes, the sampling thresholds that it
 * passes, and its pairs that are sampled. One thread at a time uses a sampler.
 */
public final class BatchSampler {
  /** A thread's working space, which holds nothing between calls. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Stages(
      Classifier.Scratch classes, ThresholdSampler sums, PairHashSampler pairs, long[] draws) {}

  private static final ThreadLocal<Stages> STAGES =
      ThreadLocal.withInitial(
          () ->
              new Stages(
                  new Classifier.Scratch(),
                  new ThresholdSampler(),
                  new PairHashSampler(),
                  new long[RecordBatch.CAPACITY]));

  private final SplittableRandom random;

  /**
   * @param random secret, and used by no other thread
   */
  public BatchSampler(SplittableRandom random) {
    this.random = random;
  }

  public void select(RecordBatch batch, int from, int to, SamplingRules rules, SampledBatch into) {
    select(batch, from, to, null, rules, into);
  }

  /**
   * @param drawn by row, the draws with which the records passed a gate; null to make new ones
   */
  public void select(
      RecordBatch batch,
      int from,
      int to,
      long @Nullable [] drawn,
      SamplingRules rules,
      SampledBatch into) {
    into.clear(rules);
    Stages stages = STAGES.get();
    rules.compiled.classifier.classify(batch, from, to, stages.classes, into.hitSink);
    if (!rules.cached && rules.compiled.sums.length > 0) {
      stages.sums.select(batch, from, to, drawn == null ? draw(from, to, stages) : drawn, into);
    }
    if (rules.compiled.pairs.length > 0) {
      stages.pairs.select(batch, from, to, into);
    }
  }

  /** From flows that have waited, and only for sums. */
  public void selectCached(RecordBatch flows, SamplingRules rules, SampledBatch into) {
    into.clear(rules);
    Stages stages = STAGES.get();
    rules.compiled.classifier.classify(flows, 0, flows.size, stages.classes, into.hitSink);
    stages.sums.select(flows, 0, flows.size, draw(0, flows.size, stages), into);
  }

  private long[] draw(int from, int to, Stages stages) {
    Draws.drawAll(random.nextLong(), 0, from, to, stages.draws);
    return stages.draws;
  }
}
