package org.highwater.aggregation.answer;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toSet;
import static org.highwater.aggregation.answer.KeyListing.part;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.highwater.aggregation.answer.AnswerBuilder.Basis;
import org.highwater.aggregation.answer.AnswerBuilder.Question;
import org.highwater.aggregation.answer.AnswerBuilder.Wanted;
import org.highwater.aggregation.answer.KeyListing.Finding;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.Answer.ListedKey;
import org.highwater.core.bound.ListingCutoff;
import org.highwater.core.bound.ThresholdRange;
import org.highwater.core.json.Prefixes;
import org.highwater.core.plan.KeyThresholds;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Query;
import org.jspecify.annotations.Nullable;

/**
 * Adds late switches to a published answer, without the reports that it was made from. The answer
 * bounds every key, listed or not, and so do the late reports. Interval arithmetic gives a bound
 * over both, which is wider than a merge of all reports would give. docs/accuracy.md has the proof.
 */
public final class AnswerExtension {
  /**
   * The published answer has spent all of delta. So small a part more leaves it the same double.
   */
  private static final double DELTA_PART = 0x1p-54;

  /** Late keys are counted down to this part of the error that the query allows. */
  private static final double FLOOR_PART = 0.125;

  private final Answer base;
  private final Query query;
  private final Finding late;
  private final OutdatedReports outdated;
  private final KeyThresholds thresholds;
  private final ThresholdRange threshold;

  /**
   * @param late every key of the late switches that reaches the question's cutoff
   */
  AnswerExtension(Question question, Finding late, KeyThresholds thresholds) {
    base = requireNonNull(question.wanted().base());
    query = question.wanted().query().query();
    this.late = late;
    outdated = question.basis().outdated();
    this.thresholds = thresholds;
    threshold = thresholdOfBoth(question);
  }

  /** What a merge of the late switches alone must find. */
  public static Question ask(Wanted wanted, Basis basis, ErrorSummary declared) {
    Query query = wanted.query().query();
    if (DELTA_PART * query.delta() < Double.MIN_NORMAL) {
      return AnswerBuilder.unanswerable(wanted, basis, declared);
    }
    Question own = AnswerBuilder.ask(wanted, basis, declared, DELTA_PART);
    if (own.bound() == null) {
      return own;
    }
    double floor = FLOOR_PART * query.epsilon() * thresholdOfBoth(own).stated();
    long cutoff =
        Math.max(
            ListingCutoff.best(own.bound(), Math.max(1, floor)).cutoff(),
            declared.mass() / ListingCutoff.MAX_KEYS);
    return own.withCutoff(Math.min(own.cutoff(), cutoff));
  }

  /** Every key of the late switches that reaches the question's cutoff. */
  static Finding lateKeys(
      Question question, KeyListing.Observations late, KeyListing.KeyTexts texts) {
    return KeyListing.candidates(
        question,
        late instanceof PrefixSums range
            ? range.nested(prefixesOf(requireNonNull(question.wanted().base()).keys()))
            : late,
        texts);
  }

  private static NavigableSet<Prefix> prefixesOf(List<ListedKey> keys) {
    NavigableSet<Prefix> prefixes = new TreeSet<>(Prefix.WIDEST_FIRST_BY_ADDRESS);
    keys.forEach(key -> prefixes.add(prefixOf(key)));
    return prefixes;
  }

  private static Prefix prefixOf(ListedKey key) {
    return Prefixes.parse((String) key.key().getFirst()).orElseThrow();
  }

  /** Those of a range's keys that strictly contain none of the others. */
  private static List<ListedKey> containingNone(List<ListedKey> others, List<ListedKey> keys) {
    NavigableSet<Prefix> inner = prefixesOf(others);
    return keys.stream()
        .filter(
            key -> {
              Prefix prefix = prefixOf(key);
              Prefix next = inner.higher(prefix);
              return next == null || !prefix.covers(next);
            })
        .toList();
  }

  private static ThresholdRange thresholdOfBoth(Question question) {
    ThresholdRange added = question.losses().margin().widen(question.threshold());
    if (question.total() == null) {
      return added;
    }
    ThresholdRange before = shareOf(requireNonNull(question.wanted().base()));
    return new ThresholdRange(
        before.least() + added.least(),
        before.stated() + added.stated(),
        before.most() + added.most());
  }

  /**
   * Where an answer's true threshold lies. If its total is an estimate, one cutoff served both ends
   * of that range within its epsilon, which limits their ratio. A full top N has no such cutoff.
   */
  private static ThresholdRange shareOf(Answer answer) {
    double stated = answer.threshold();
    double epsilon = answer.epsilon();
    if (answer.sampled().isEmpty()) {
      return ThresholdRange.exactly(stated);
    }
    if (epsilon >= 1 || answer.unlistedUpper() != null) {
      return new ThresholdRange(0, stated, Double.MAX_VALUE);
    }
    return new ThresholdRange(
        Math.max(0, (1 - epsilon) * stated - 1) / (1 + epsilon),
        stated,
        ((1 + epsilon) * stated + 1) / (1 - epsilon));
  }

  /** Lists the keys whose estimates reach their thresholds, and works out what that achieves. */
  Finding find(int maxKeys) {
    List<ListedKey> listed = new ArrayList<>();
    double unlistedUpper = upperInBase(threshold.stated()) + late.unlistedUpper();
    double ofUnlisted = part(unlistedUpper - threshold.least(), threshold.least());
    double ofListed =
        part(threshold.most() - threshold.least(), threshold.most() + threshold.least());
    Set<List<Object>> published = base.keys().stream().map(ListedKey::key).collect(toSet());
    // A published prefix stays, since nothing bounds the wider ones that it was listed for.
    Predicate<ListedKey> isDue =
        key ->
            key.estimate() >= requireNonNullElse(key.threshold(), threshold.stated())
                || (query.isRange() && published.contains(key.key()));
    List<ListedKey> candidates = candidates();
    if (query.isRange()) {
      candidates = containingNone(candidates.stream().filter(isDue).toList(), candidates);
      if (candidates.stream().filter(isDue).count() > maxKeys) {
        ofUnlisted = Double.POSITIVE_INFINITY;
      }
    }
    for (ListedKey key : candidates) {
      ThresholdRange own =
          key.threshold() == null ? threshold : ThresholdRange.exactly(key.threshold());
      if (isDue.test(key) && listed.size() < query.listedOf(maxKeys)) {
        listed.add(key);
        double width = part(key.upper() - key.lower(), Math.max(own.stated(), key.estimate()));
        ofListed = Math.max(ofListed, part(own.most() - key.lower(), own.most()));
        ofListed = Math.max(ofListed, width / ListingCutoff.WIDTH_FACTOR);
      } else {
        unlistedUpper = Math.max(unlistedUpper, key.upper());
        ofUnlisted = Math.max(ofUnlisted, part(key.upper() - own.least(), own.least()));
      }
    }
    if (query.hasLimit() && listed.size() == query.limit()) {
      ofUnlisted = KeyListing.epsilonOfRanks(listed, unlistedUpper, threshold);
    }
    double epsilon = Math.max(ofListed, ofUnlisted);
    return new Finding(
        epsilon <= query.epsilon() ? null : DegradedReasons.ofExtension(base, outdated),
        epsilon,
        listed,
        unlistedUpper);
  }

  /** The keys that either side lists, by falling estimate. */
  private List<ListedKey> candidates() {
    Map<List<Object>, ListedKey> added = new LinkedHashMap<>();
    late.keys().forEach(key -> added.put(key.key(), key));
    List<ListedKey> all = new ArrayList<>();
    for (ListedKey key : base.keys()) {
      ListedKey more = added.remove(key.key());
      all.add(
          both(key, more == null ? new ListedKey(key.key(), 0, 0, late.unlistedUpper()) : more));
    }
    added.forEach(
        (key, more) ->
            all.add(both(new ListedKey(key, 0, 0, upperInBase(thresholds.of(key))), more)));
    all.sort(Comparator.comparingDouble(ListedKey::estimate).reversed());
    return all;
  }

  /**
   * The largest value of a key that the published answer does not list.
   *
   * @param ofLabel its threshold, if that goes by label
   */
  private double upperInBase(double ofLabel) {
    if (base.unlistedUpper() != null) {
      return base.unlistedUpper();
    }
    return base.epsilon() >= Double.MAX_VALUE
        ? Double.POSITIVE_INFINITY
        : (1 + base.epsilon()) * (isByLabel() ? ofLabel : base.threshold());
  }

  /** The same item of a distinct count may be on both sides. */
  private ListedKey both(ListedKey one, ListedKey other) {
    boolean overlap = query.measure().isDistinct();
    double lower = overlap ? Math.max(one.lower(), other.lower()) : one.lower() + other.lower();
    double upper = one.upper() + other.upper();
    double rounding = upper < ListingCutoff.EXACT_BELOW ? 0 : ListingCutoff.ROUNDING;
    return new ListedKey(
        one.key(),
        overlap ? Math.max(one.estimate(), other.estimate()) : one.estimate() + other.estimate(),
        lower * (1 - rounding),
        upper * (1 + rounding),
        isByLabel() ? thresholds.of(one.key()) : null);
  }

  private boolean isByLabel() {
    return query.threshold().byLabel() != null;
  }

  static Answer.@Nullable Traffic trafficOfBoth(Answer base, Answer.@Nullable Traffic added) {
    Answer.Traffic before = base.traffic();
    return before == null || added == null
        ? null
        : new Answer.Traffic(
            sum(before.total(), added.total()),
            Math.max(before.busiestSwitch(), added.busiestSwitch()),
            sum(before.pricedTotal(), added.pricedTotal()),
            Math.max(before.pricedBusiest(), added.pricedBusiest()));
  }

  static long sum(long one, long other) {
    return one + Math.min(other, Long.MAX_VALUE - one);
  }
}
