package org.highwater.aggregation.merge;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.highwater.aggregation.merge.AnswerBuilder.Basis;
import org.highwater.aggregation.merge.AnswerBuilder.Question;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.bound.SampledSumBound;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.QueryIds;
import org.highwater.wire.message.Declaration;
import org.highwater.wire.message.Outlier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Leaves a switch out of an answer that it would degrade while adding little traffic to it. The
 * switch is then {@code missing}, and the answer is true of the others. Two kinds are left out, and
 * only if the answer is {@code ok} without them:
 *
 * <ul>
 *   <li>switches with sampled input that sampled none of the query's traffic;
 *   <li>one switch whose declared error more than doubles the query's epsilon, although the traffic
 *       is inside the envelope and the switch has at most half of it. No working switch does that,
 *       so it is named to the operators.
 * </ul>
 *
 * <p>A switch that claims traffic beyond the envelope always stays, since a flood can enter at one
 * switch. Safe for any thread.
 */
public final class Exclusions {
  private static final Logger LOG = LoggerFactory.getLogger(Exclusions.class);

  /**
   * A switch that is short of counters doubles its own allowed error, which cannot do more than
   * double the answer's. Up to here a wider bound is of more use than a missing switch.
   */
  private static final double MAX_EPSILON_RATIO = 2;

  /** A minute. Each coordinator assembles a given query at least that often. */
  private static final int NAMED_EPOCHS = 12;

  private record Named(long epoch, String why) {}

  private final Map<Integer, Named> named = new ConcurrentHashMap<>();
  private final Counter forSampling;
  private final Counter forError;

  Exclusions(MeterRegistry metrics) {
    forSampling = counter(metrics, "no_matching_samples");
    forError = counter(metrics, "declared_error");
  }

  private static Counter counter(MeterRegistry metrics, String reason) {
    return Counter.builder("highwater.answers.exclusions")
        .description("Answers that left out a switch which would have degraded them, by reason")
        .tag("reason", reason)
        .register(metrics);
  }

  /**
   * The same question, or the one to ask in its place of fewer contributors.
   *
   * @param declarations each participant's, for this query
   * @param without gives the question's contributors less some switches
   */
  Question apply(
      long epoch,
      Question all,
      List<Declaration> declarations,
      Function<DeviceSet, Basis> without) {
    double asked = all.wanted().query().query().epsilon();
    if (all.epsilon() <= asked) {
      return all;
    }
    DeviceSet unmatched =
        all.basis().sampled().withoutMatches(all.wanted().query().query(), all.declared());
    Question fewer = ask(all, unmatched, all.declared(), without);
    if (fewer != null) {
      forSampling.increment();
      return fewer;
    }
    for (int from = 0; from < declarations.size(); from++) {
      for (Outlier outlier : declarations.get(from).getOutliersList()) {
        ErrorSummary others = ErrorSummary.parse(outlier.getOthers());
        for (int other = 0; other < declarations.size(); other++) {
          if (other != from) {
            others.add(ErrorSummary.parse(declarations.get(other).getDeclared()));
          }
        }
        if (all.epsilon() > MAX_EPSILON_RATIO * asked
            && isMinorInsideEnvelope(
                all.wanted().query(), ErrorSummary.parse(outlier.getOwn()), others)) {
          fewer = ask(all, DeviceSet.parse(Integer.toString(outlier.getDevice())), others, without);
          if (fewer != null) {
            name(outlier.getDevice(), epoch, all);
            return fewer;
          }
        }
      }
    }
    return all;
  }

  /** Null unless some switch is left, none was in the revision before, and the answer is ok. */
  private static @Nullable Question ask(
      Question all, DeviceSet excluded, ErrorSummary declared, Function<DeviceSet, Basis> without) {
    DeviceSet previous = all.wanted().previous();
    if (excluded.isEmpty()
        || excluded.containsAll(all.basis().devices())
        || (previous != null && !previous.intersect(excluded).isEmpty())) {
      return null;
    }
    Question fewer =
        AnswerBuilder.ask(
            all.wanted(), without.apply(excluded), declared, SampledSumBound.EXCLUSION_PART);
    return fewer.epsilon() <= all.wanted().query().query().epsilon() ? fewer : null;
  }

  private static boolean isMinorInsideEnvelope(
      PlannedQuery query, ErrorSummary own, ErrorSummary others) {
    double its = (double) AnswerBuilder.traffic(query, own).total();
    double theirs = (double) AnswerBuilder.traffic(query, others).total();
    Envelope envelope = query.envelope();
    return its <= theirs && its <= envelope.busiestSwitch() && its + theirs <= envelope.total();
  }

  private void name(int device, long epoch, Question all) {
    forError.increment();
    String why =
        String.format(
            Locale.ROOT,
            "Switch %d declared an error that would have taken %s from an epsilon of %.2g to %.2g"
                + " inside its envelope, and was left out of that answer."
                + " If this goes on, revoke its certificate.",
            device,
            QueryIds.of(all.wanted().query().number()),
            all.wanted().query().query().epsilon(),
            all.epsilon());
    Named before = named.put(device, new Named(epoch, why));
    if (before == null || before.epoch() < epoch - NAMED_EPOCHS) {
      LOG.warn("{}", why);
    }
  }

  /** For each switch that was lately left out for its declared error, a sentence that says so. */
  public Map<Integer, String> namedAt(long epoch) {
    Map<Integer, String> recent = new TreeMap<>();
    named.forEach(
        (device, last) -> {
          if (last.epoch() >= epoch - NAMED_EPOCHS) {
            recent.put(device, last.why());
          }
        });
    return recent;
  }
}
