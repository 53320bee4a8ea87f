package org.highwater.aggregation.answer;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.StreamSupport;
import org.highwater.aggregation.answer.AnswerBuilder.Question;
import org.highwater.core.answer.Answer.ListedKey;
import org.highwater.core.bound.Bound;
import org.highwater.core.bound.ListingCutoff;
import org.highwater.core.bound.LossMargin;
import org.highwater.core.bound.SampledSumBound;
import org.highwater.core.bound.ThresholdRange;
import org.highwater.core.plan.KeyThresholds;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Query;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the keys that one answer lists, and works out the epsilon that this choice achieves.
 *
 * <p>A {@link Bound} holds for all keys and all observations at once. So keys may be chosen by any
 * rule, even one that looks at the observations, at no cost in delta: by one cutoff, by rank, or
 * each by its own threshold. docs/accuracy.md has the proofs.
 */
public final class KeyListing {
  private static final int PARALLEL_INTERVALS = 200;

  /** Keeps rounding, here and in a reader's own arithmetic, on the safe side. */
  private static final double SAFE_SIDE = 1 + 1e-9;

  /** What was observed for every key that reaches the question's cutoff. */
  public interface Observations {
    /** As {@link KeyTable#top}. */
    KeyTable.Top top(long cutoff, int maxKeys);
  }

  /** Turns an observed key into the key that an answer shows, or into nothing if it is made up. */
  public interface KeyTexts {
    Optional<List<Object>> of(List<Object> observed);
  }

  /**
   * What the counting adds to a question.
   *
   * @param reason null unless the answer is degraded
   * @param keys by falling estimate
   * @param unlistedUpper no other key's true value is larger
   */
  public record Finding(
      @Nullable String reason, double epsilon, List<ListedKey> keys, double unlistedUpper) {}

  private final Question question;
  private final Query query;
  private final Bound bound;
  private final LossMargin margin;
  private final ThresholdRange threshold;
  private final KeyTexts texts;
  private final int missing;

  KeyListing(Question question, Bound bound, KeyTexts texts, int missing) {
    this.missing = missing;
    this.question = question;
    this.bound = bound;
    this.texts = texts;
    query = question.wanted().query().query();
    margin = question.losses().margin();
    threshold = question.threshold();
  }

  /**
   * @param question for a threshold by label, about the least threshold
   * @param maxKeys if more should be listed, epsilon rises
   * @param enrolled how many switches there are
   */
  public static Finding find(
      Question question,
      Observations observations,
      int maxKeys,
      KeyTexts texts,
      KeyThresholds thresholds,
      int enrolled) {
    Query query = question.wanted().query().query();
    if (question.bound() == null) {
      return nothing(question);
    }
    KeyListing listing =
        new KeyListing(
            question, question.bound(), texts, enrolled - question.basis().devices().size());
    if (query.threshold().byLabel() != null) {
      return listing.byLabel(
          observations.top(question.cutoff(), ListingCutoff.MAX_KEYS), thresholds, maxKeys);
    }
    KeyTable.Top top = observations.top(question.cutoff(), (int) query.listedOf(maxKeys));
    List<ListedKey> keys = listing.withIntervals(top);
    if (query.hasLimit() && keys.size() == query.limit()) {
      return listing.byRank(top, keys);
    }
    return question.bound() instanceof Bound.Repeated
        ? listing.byIntervals(top, keys, maxKeys)
        : listing.byCutoff(top, keys, maxKeys);
  }

  /**
   * For a bound whose zone of doubt is wider than was asked. Only a key that really lies in it
   * costs accuracy.
   */
  private Finding byIntervals(KeyTable.Top top, List<ListedKey> keys, int maxKeys) {
    double stated = threshold.stated();
    double epsilon =
        keys.stream()
            .mapToDouble(key -> part(stated - key.lower(), stated))
            .reduce(part(upperBelow(top) - stated, stated), Math::max);
    return finding(keys, epsilon, top, top.cutoff() > question.cutoff() ? maxKeys : null);
  }

  /** Every key that reaches the question's cutoff, and a bound on all others. */
  static Finding candidates(Question question, Observations observations, KeyTexts texts) {
    if (question.bound() == null) {
      return nothing(question);
    }
    KeyListing listing = new KeyListing(question, question.bound(), texts, 0);
    KeyTable.Top top = observations.top(question.cutoff(), ListingCutoff.MAX_KEYS);
    return new Finding(null, 0, listing.withIntervals(top), listing.upperBelow(top));
  }

  private static Finding nothing(Question question) {
    // A duplicate filter may have held back all pairs of a small key.
    boolean isDistinct = question.wanted().query().query().measure().isDistinct();
    return new Finding(null, 0, List.of(), isDistinct ? question.threshold().stated() : 0);
  }

  private Finding byCutoff(KeyTable.Top top, List<ListedKey> keys, int maxKeys) {
    long leastListed =
        top.keys().stream().mapToLong(KeyTable.Observed::value).reduce(top.cutoff(), Math::min);
    double epsilon =
        Math.max(
            margin.epsilonAt(bound, threshold, top.cutoff()),
            margin.epsilonAt(bound, threshold, leastListed));
    return finding(keys, epsilon, top, top.cutoff() > question.cutoff() ? maxKeys : null);
  }

  /** A full list of the largest keys. Its bound is about their order, and not about the floor. */
  private Finding byRank(KeyTable.Top top, List<ListedKey> keys) {
    double epsilon = epsilonOfRanks(keys, upperBelow(top), margin.widen(threshold));
    // A series is promised its accuracy wherever its answers are ok, and that goes by the floor.
    return finding(
        keys, query.isKept() ? Math.max(epsilon, question.epsilon()) : epsilon, top, null);
  }

  static double epsilonOfRanks(List<ListedKey> keys, double unlistedUpper, ThresholdRange floor) {
    double leastLower = keys.stream().mapToDouble(ListedKey::lower).min().orElseThrow();
    double edge = Math.max(floor.least(), leastLower);
    return Math.max(
        part(floor.most() - leastLower, floor.most()),
        part(unlistedUpper - edge, edge) / ListingCutoff.WIDTH_FACTOR);
  }

  /** Lists a key if the middle of its interval reaches its own threshold. */
  private Finding byLabel(KeyTable.Top candidates, KeyThresholds thresholds, int maxKeys) {
    List<ListedKey> all = new ArrayList<>();
    for (ListedKey key : withIntervals(candidates)) {
      all.add(
          new ListedKey(
              key.key(), key.estimate(), key.lower(), key.upper(), thresholds.of(key.key())));
    }
    all.sort(Comparator.comparingDouble(this::timesItsThreshold).reversed());
    int reaching = (int) all.stream().filter(key -> timesItsThreshold(key) >= 1).count();
    int listed = Math.min(reaching, maxKeys);
    // A key that is no candidate may have the least threshold.
    double epsilon = part(upperBelow(candidates) - threshold.least(), threshold.least());
    for (int rank = 0; rank < all.size(); rank++) {
      ListedKey key = all.get(rank);
      double own = thresholdOf(key);
      epsilon = Math.max(epsilon, part(rank < listed ? own - key.lower() : key.upper() - own, own));
    }
    Integer cutAt =
        reaching > maxKeys
            ? Integer.valueOf(maxKeys)
            : candidates.cutoff() > question.cutoff() ? ListingCutoff.MAX_KEYS : null;
    return finding(all.subList(0, listed), epsilon, candidates, cutAt);
  }

  private double timesItsThreshold(ListedKey key) {
    return (key.lower() + key.upper()) / (2 * thresholdOf(key));
  }

  private double thresholdOf(ListedKey key) {
    return key.threshold() == null ? threshold.stated() : key.threshold();
  }

  /** An excess as a part of a whole, rounded up; 0 if there is no excess. */
  static double part(double excess, double whole) {
    return excess <= 0 ? 0 : excess / whole * SAFE_SIDE + ListingCutoff.ROUNDING;
  }

  /** The largest true value of a key that is not among these. */
  private double upperBelow(KeyTable.Top top) {
    return margin.upper(
        top.cutoff() == ListingCutoff.NO_KEYS
            ? question.most() * (1 + ListingCutoff.ROUNDING)
            : interval(top.cutoff() - 1).upper());
  }

  /**
   * @param ofChoice the epsilon that the choice of keys achieves, leaving their widths aside
   * @param cutAt how many keys there was room for, if that was too few; otherwise null
   */
  private Finding finding(
      List<ListedKey> keys, double ofChoice, KeyTable.Top top, @Nullable Integer cutAt) {
    double widest = 0;
    for (ListedKey key : keys) {
      widest =
          Math.max(
              widest, (key.upper() - key.lower()) / Math.max(thresholdOf(key), key.estimate()));
    }
    double epsilon = Math.max(ofChoice, widest / ListingCutoff.WIDTH_FACTOR * SAFE_SIDE);
    return new Finding(
        epsilon <= query.epsilon() ? null : reason(cutAt),
        epsilon,
        keys.stream().sorted(Comparator.comparingDouble(ListedKey::estimate).reversed()).toList(),
        query.hasLimit() ? upperBelow(top) : Double.POSITIVE_INFINITY);
  }

  private String reason(@Nullable Integer cutAt) {
    PlannedQuery planned = question.wanted().query();
    if (cutAt != null) {
      return cutAt < ListingCutoff.MAX_KEYS
          ? DegradedReasons.beyondAllowance(cutAt)
          : DegradedReasons.tooManyKeys(planned);
    }
    OutdatedReports outdated = question.basis().outdated();
    if (!outdated.devices().isEmpty()) {
      return outdated.describe()
          + "; "
          + (margin.isNone()
              ? DegradedReasons.traffic(planned, question.declared())
              : question.losses().describe());
    }
    String reason =
        bound instanceof SampledSumBound
            ? question.basis().sampled().describe(query, question.declared())
            : DegradedReasons.why(planned, question.declared(), missing);
    if (margin.isNone()) {
      return reason;
    }
    boolean onlyCause = threshold.epsilonAt(bound, threshold.cutoff(bound)) <= query.epsilon();
    return question.losses().describe() + (onlyCause ? "" : "; also, " + reason);
  }

  private List<ListedKey> withIntervals(KeyTable.Top top) {
    Map<Long, ListedKey> intervals = intervals(top);
    List<ListedKey> keys = new ArrayList<>(top.keys().size());
    for (KeyTable.Observed observed : top.keys()) {
      texts
          .of(observed.key())
          .ifPresent(
              shown ->
                  keys.add(
                      listed(shown, observed, requireNonNull(intervals.get(observed.value())))));
    }
    return keys;
  }

  /** Adjusts the interval of all keys with this observation by what is known of this one. */
  ListedKey listed(List<Object> shown, KeyTable.Observed observed, ListedKey interval) {
    double lower = interval.lower();
    if (question.bound() instanceof SampledSumBound sampled) {
      double byStratum = sampled.lowerByStratum(observed.value(), observed.sampled());
      lower = Math.max(lower, Math.min(interval.upper(), byStratum));
    }
    LossMargin own = question.losses().marginOf(observed.key());
    ListedKey key =
        new ListedKey(
            shown,
            Math.max(lower, interval.estimate()),
            own.lower(lower),
            own.upper(interval.upper()));
    return observed.largestPart() < 0
        ? key
        : key.withPartUpper(
            Math.min(key.upper(), margin.upper(interval(observed.largestPart()).upper())));
  }

  /**
   * By observed value. A distinct count's take tens of microseconds each, so many are shared out.
   */
  private Map<Long, ListedKey> intervals(KeyTable.Top top) {
    long[] values = top.keys().stream().mapToLong(KeyTable.Observed::value).distinct().toArray();
    boolean slow = query.measure().isDistinct() && values.length > PARALLEL_INTERVALS;
    return StreamSupport.stream(Arrays.spliterator(values), slow)
        .collect(Collectors.toMap(value -> value, value -> interval(value)));
  }

  private ListedKey interval(long observed) {
    return interval(observed, observed);
  }

  /** For a key that was observed at anything from one amount to another. */
  ListedKey interval(long observed, long mostObserved) {
    double upper = Math.min(question.most(), bound.upper(mostObserved));
    double lower = Math.min(upper, bound.lower(observed));
    if (upper >= ListingCutoff.EXACT_BELOW) {
      upper *= 1 + ListingCutoff.ROUNDING;
      lower *= 1 - ListingCutoff.ROUNDING;
    }
    double estimate = Math.max(lower, Math.min(upper, bound.estimate(observed)));
    return new ListedKey(List.of(), estimate, lower, upper);
  }
}
