package org.highwater.aggregation.answer;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.function.Function;
import org.highwater.aggregation.answer.AnswerBuilder.Basis;
import org.highwater.aggregation.answer.AnswerBuilder.Question;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.bound.SampledSumBound;
import org.highwater.core.query.Query;

/**
 * Leaves out of an answer the switches with sampled input that sampled none of its traffic, if it
 * would be degraded with them and is {@code ok} without. They are then {@code missing}, and the
 * answer is true of the others. Safe for any thread.
 *
 * <p>No switch is left out for the error that it declares. One that a flood has run out of counters
 * declares the same as one that lies, and leaving it out would hide the flood
 * (journal/runs/proof-reviews.md).
 */
public final class Exclusions {
  private final Counter exclusions;

  public Exclusions(MeterRegistry metrics) {
    exclusions =
        Counter.builder("highwater.answers.exclusions")
            .description("Answers that left out sampled switches which had no matching sample")
            .register(metrics);
  }

  /**
   * The same question, or the one to ask in its place of fewer contributors.
   *
   * @param without gives the question's contributors less some switches
   */
  public Question apply(Question all, Function<DeviceSet, Basis> without) {
    Query query = all.wanted().query().query();
    if (all.epsilon() <= query.epsilon()) {
      return all;
    }
    SampledContributors sampled = all.basis().sampled();
    DeviceSet excluded = sampled.withoutMatches(query, all.declared());
    DeviceSet previous = all.wanted().previous();
    if (excluded.isEmpty()
        || excluded.containsAll(all.basis().devices())
        || (previous != null && !previous.intersect(excluded).isEmpty())) {
      return all;
    }
    // The samples chose this set of strata, so the bounds of all such sets must hold at once.
    double deltaPart = SampledSumBound.EXCLUSION_PART / ((1L << sampled.strata(query)) - 1);
    if (deltaPart * query.delta() < Double.MIN_NORMAL) {
      // The product has lost digits, and may have been rounded up.
      return all;
    }
    Question fewer =
        AnswerBuilder.ask(
            all.wanted(),
            without.apply(excluded).leavingOut(excluded).with(all.basis().outdated()),
            all.declared().withoutSealsOf(sampled.samplingOf(excluded).jumboBytes()),
            deltaPart);
    if (fewer.epsilon() <= query.epsilon()) {
      exclusions.increment();
      return fewer;
    }
    return all;
  }
}
