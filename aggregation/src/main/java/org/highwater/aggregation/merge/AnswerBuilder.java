package org.highwater.aggregation.merge;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.StreamSupport;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.bound.Bound;
import org.highwater.core.bound.DistinctBound;
import org.highwater.core.bound.ListingCutoff;
import org.highwater.core.bound.LossMargin;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.bound.SampledSumBound;
import org.highwater.core.bound.SumBound;
import org.highwater.core.bound.ThresholdRange;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.flow.UnknownFields;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Query;
import org.highwater.core.time.Epochs;
import org.highwater.wire.frame.EpochTrailer;
import org.jspecify.annotations.Nullable;

/** Turns what an epoch's contributors declared and reported into answers. No I/O. */
final class AnswerBuilder {
  private static final int PARALLEL_INTERVALS = 200;

  /**
   * A degraded sum lists no key that was observed below this part of its threshold. Once the
   * declared error is near the threshold, the best cutoff falls to 1, and every key of the network
   * would be counted. The stated epsilon is computed from the cutoff that is used, so it stays
   * true, and it rises by about this part.
   */
  private static final double FLOOR_PART = 0.25;

  /**
   * One answer that is wanted.
   *
   * @param previous the contributors of the revision before; null for revision 0
   */
  record Wanted(PlannedQuery query, int revision, @Nullable DeviceSet previous) {}

  /**
   * What follows from the contributors' declarations, before any key is counted.
   *
   * @param most no key's value in the records is larger
   * @param bound on the traffic that the switches read; null if there is nothing to look for
   * @param epsilon what listing from the cutoff achieves; no number if that could not be computed
   */
  record Question(
      Wanted wanted,
      Basis basis,
      ErrorSummary declared,
      CountedLosses losses,
      @Nullable Long total,
      ThresholdRange threshold,
      double most,
      @Nullable Bound bound,
      long cutoff,
      double epsilon) {
    boolean needsKeys() {
      return bound != null && isAnswerable() && cutoff != ListingCutoff.NO_KEYS;
    }

    boolean isAnswerable() {
      return !Double.isNaN(epsilon);
    }
  }

  /** What the counting adds to that. */
  private record Finding(@Nullable String reason, double epsilon, List<Answer.ListedKey> keys) {}

  /** One set of contributors. */
  record Basis(
      DeviceSet devices,
      long bytes,
      long packets,
      SampledContributors sampled,
      List<Contributor> withLosses) {
    static Basis of(List<Contributor> contributions) {
      BitSet devices = new BitSet();
      long bytes = 0;
      long packets = 0;
      SampledContributors sampled = new SampledContributors();
      for (Contributor each : contributions) {
        devices.set(each.device());
        bytes += Math.min(each.seal().bytes(), Long.MAX_VALUE - bytes);
        packets += Math.min(each.seal().packets(), Long.MAX_VALUE - packets);
        sampled.add(each.device(), each.seal());
      }
      List<Contributor> withLosses =
          contributions.stream().filter(each -> !each.seal().loss().isNone()).toList();
      return new Basis(DeviceSet.copyOf(devices), bytes, packets, sampled, withLosses);
    }
  }

  private final long epoch;
  private final Catalog catalog;
  private final LongSupplier unixMs;

  AnswerBuilder(long epoch, Catalog catalog, LongSupplier unixMs) {
    this.epoch = epoch;
    this.catalog = catalog;
    this.unixMs = unixMs;
  }

  /** With as many keys as any answer may list. */
  Answer answer(Question question, KeyTable keys) {
    return answer(question, keys, ListingCutoff.MAX_KEYS);
  }

  /**
   * @param keys what was observed for every key that reaches the question's cutoff
   * @param maxKeys if more reach it, the cutoff rises
   */
  Answer answer(Question question, KeyTable keys, int maxKeys) {
    Finding finding = find(question, question.basis(), keys, maxKeys);
    if (Double.isNaN(finding.epsilon())) {
      throw new ArithmeticException("an interval is not a number");
    }
    return answer(question, finding, traffic(question.wanted().query(), question.declared()));
  }

  /** Lists nothing and bounds nothing, which is true whatever the traffic was. */
  Answer withoutBound(Question question) {
    return answer(
        question,
        question.basis().devices().isEmpty()
            ? new Finding(null, 0, List.of())
            : new Finding(DegradedReasons.NOT_COMPUTED, Double.POSITIVE_INFINITY, List.of()),
        null);
  }

  /** A revision must have strictly more contributors than the one before. */
  static boolean improves(Wanted wanted, DeviceSet devices) {
    return wanted.previous() == null || devices.isStrictSupersetOf(wanted.previous());
  }

  /**
   * Nearly always one group: they differ only by a switch with an old plan, another version of a
   * prefix list, sampled input, or unknown fields.
   */
  Map<List<Contributor>, List<PlannedQuery>> byContributors(
      List<PlannedQuery> queries, List<Contributor> complete) {
    Map<List<Contributor>, List<PlannedQuery>> groups = new LinkedHashMap<>();
    long oldest = complete.stream().mapToLong(each -> each.seal().planVersion()).min().orElse(0);
    boolean plain = complete.stream().allMatch(each -> isPlain(each.seal()));
    List<PlannedQuery> ofAll = new ArrayList<>();
    for (PlannedQuery each : queries) {
      ActiveListVersions lists = new ActiveListVersions(each, catalog.plan(), epoch);
      if (plain && lists.isEmpty() && oldest >= each.addedVersion()) {
        ofAll.add(each);
      } else {
        groups
            .computeIfAbsent(
                complete.stream()
                    .filter(from -> measured(from, each) && lists.wereUsedFor(from.seal()))
                    .toList(),
                unused -> new ArrayList<>())
            .add(each);
      }
    }
    if (!ofAll.isEmpty()) {
      groups.computeIfAbsent(complete, unused -> new ArrayList<>()).addAll(ofAll);
    }
    return groups;
  }

  private boolean isPlain(EpochTrailer seal) {
    return seal.planBaseVersion() == catalog.plan().baseVersion()
        && seal.samplingRate() == 1
        && seal.unknownFields() == UnknownFields.NONE
        && hasSecret(seal);
  }

  /** Pairs that were sampled by different secrets cannot be counted together. */
  private boolean hasSecret(EpochTrailer seal) {
    return seal.secretVersion() == catalog.plan().secrets().inForce(epoch).version();
  }

  /**
   * A switch is no contributor to a query that it did not know, that needs every packet, or that
   * reads a field which its input did not show in some uncounted or sampled packets.
   */
  private boolean measured(Contributor from, PlannedQuery planned) {
    EpochTrailer seal = from.seal();
    Query query = planned.query();
    boolean needsEveryPacket =
        query.measure().isDistinct() && query.filter().includesDevice(from.device());
    int unknown =
        seal.unknownFields()
            | (seal.sampling().isSampled() ? seal.loss().unreadFields() : UnknownFields.NONE);
    return seal.planBaseVersion() == catalog.plan().baseVersion()
        && seal.planVersion() >= planned.addedVersion()
        && (hasSecret(seal) || !query.measure().isDistinct())
        && (seal.samplingRate() == 1 || !needsEveryPacket)
        && (unknown == UnknownFields.NONE
            || (unknown & UnknownFields.readBy(query, from.device())) == 0);
  }

  private Answer answer(Question question, Finding finding, Answer.@Nullable Traffic traffic) {
    Basis basis = question.basis();
    DeviceSet missing = catalog.enrolled().minus(basis.devices());
    Wanted wanted = question.wanted();
    long now = Math.max(unixMs.getAsLong(), Epochs.closeMs(epoch));
    Answer.Status status =
        basis.devices().isEmpty()
            ? Answer.Status.NO_DATA
            : finding.reason() == null ? Answer.Status.OK : Answer.Status.DEGRADED;
    ActiveListVersions lists = new ActiveListVersions(wanted.query(), catalog.plan(), epoch);
    return new Answer(
        wanted.query().number(),
        epoch,
        wanted.revision(),
        status,
        finding.reason(),
        now,
        wanted.revision() == 0 && now > Epochs.closeMs(epoch) + Epochs.DEADLINE_MS,
        basis.devices(),
        missing,
        question.total(),
        question.threshold().stated(),
        finding.epsilon(),
        wanted.query().query().delta(),
        lists.labelled(finding.keys()),
        traffic,
        lists.numbers(),
        basis.sampled().behind(wanted.query().query()).plus(question.losses().inexactTotals()),
        wanted.query().queryVersion());
  }

  /** The same answer, for a proposal at this time and with this reason. */
  static Answer proposedAt(long unixMs, Answer answer, @Nullable String reason) {
    long closeMs = Epochs.closeMs(answer.epoch());
    return new Answer(
        answer.query(),
        answer.epoch(),
        answer.revision(),
        answer.status(),
        reason,
        Math.max(unixMs, closeMs),
        answer.revision() == 0 && unixMs > closeMs + Epochs.DEADLINE_MS,
        answer.contributors(),
        answer.missing(),
        answer.total(),
        answer.threshold(),
        answer.epsilon(),
        answer.delta(),
        answer.keys(),
        answer.traffic(),
        answer.lists(),
        answer.sampled(),
        answer.version());
  }

  static Answer.Traffic traffic(PlannedQuery planned, ErrorSummary declared) {
    if (!planned.query().measure().isDistinct()) {
      return new Answer.Traffic(declared.mass(), declared.busiestMass());
    }
    double sampled = PairSampling.of(planned.measurement()).reportedPart(declared.level());
    return new Answer.Traffic(
        Math.round(declared.mass() / sampled), Math.round(declared.busiestMass() / sampled));
  }

  static Question ask(Wanted wanted, Basis basis, ErrorSummary declared) {
    return ask(wanted, basis, declared, 1);
  }

  /**
   * @param deltaPart the part of the query's delta with which the bound may fail
   */
  static Question ask(Wanted wanted, Basis basis, ErrorSummary declared, double deltaPart) {
    PlannedQuery planned = wanted.query();
    Query query = planned.query().withDelta(deltaPart * planned.query().delta());
    boolean bytes = query.measure().kind() == Measure.Kind.BYTES;
    Long total = total(query, basis, declared);
    double threshold = query.threshold().value() * (total == null ? 1 : total);
    CountedLosses losses = new CountedLosses(query, basis.withLosses());
    LossMargin margin = losses.margin();
    ThresholdRange range = ThresholdRange.exactly(threshold);
    Bound bound;
    if (!basis.sampled().behind(query).isEmpty()) {
      SampledSumBound sampled =
          basis.sampled().bound(query, declared, bytes ? basis.bytes() : basis.packets());
      range =
          new ThresholdRange(sampled.threshold().least(), threshold, sampled.threshold().most());
      bound = sampled;
    } else if (margin.missed() == 0
        && (threshold == 0 || (declared.mass() == 0 && declared.level() == 0))) {
      return new Question(wanted, basis, declared, losses, total, range, 0, null, 0, 0);
    } else {
      bound =
          boundOf(
              planned, query, declared, threshold == 0 ? 1 : threshold, (double) declared.mass());
    }
    long cutoff = margin.cutoff(bound, range, query.epsilon());
    double epsilon = margin.epsilonAt(bound, range, cutoff);
    long floor = (long) Math.min(ListingCutoff.EXACT_BELOW, FLOOR_PART * threshold);
    if (!query.measure().isDistinct() && epsilon > query.epsilon() && cutoff < floor) {
      cutoff = floor;
      epsilon = margin.epsilonAt(bound, range, cutoff);
    }
    return new Question(
        wanted,
        basis,
        declared,
        losses,
        total,
        range,
        Math.floor(bound.most()),
        bound,
        cutoff,
        epsilon);
  }

  /** In place of a question whose bound could not be computed. */
  static Question unanswerable(Wanted wanted, Basis basis, ErrorSummary declared) {
    Query query = wanted.query().query();
    Long total = total(query, basis, declared);
    double threshold = query.threshold().value() * (total == null ? 1 : total);
    CountedLosses losses = new CountedLosses(query, basis.withLosses());
    ThresholdRange range = ThresholdRange.exactly(threshold);
    return new Question(wanted, basis, declared, losses, total, range, 0, null, 0, Double.NaN);
  }

  private static @Nullable Long total(Query query, Basis basis, ErrorSummary declared) {
    return switch (query.threshold().basis()) {
      case ABSOLUTE -> null;
      case MATCHED -> declared.mass();
      case TOTAL -> query.measure().kind() == Measure.Kind.BYTES ? basis.bytes() : basis.packets();
    };
  }

  private static Finding find(Question question, Basis basis, KeyTable observations, int maxKeys) {
    Bound bound = question.bound();
    if (bound == null) {
      return new Finding(null, 0, List.of());
    }
    PlannedQuery planned = question.wanted().query();
    ThresholdRange threshold = question.threshold();
    LossMargin margin = question.losses().margin();
    long cutoff = question.cutoff();
    KeyTable.Top top = observations.top(cutoff, maxKeys);
    long leastListed =
        top.keys().stream().mapToLong(KeyTable.Observed::value).reduce(top.cutoff(), Math::min);
    double epsilon =
        Math.max(
            margin.epsilonAt(bound, threshold, top.cutoff()),
            margin.epsilonAt(bound, threshold, leastListed));

    List<Answer.ListedKey> keys = new ArrayList<>(top.keys().size());
    Map<Long, Answer.ListedKey> intervals = intervals(top, bound, question.most());
    double widest = 0;
    for (KeyTable.Observed observed : top.keys()) {
      Answer.ListedKey listed =
          listed(question, observed, requireNonNull(intervals.get(observed.value())));
      widest =
          Math.max(
              widest,
              (listed.upper() - listed.lower()) / Math.max(threshold.stated(), listed.estimate()));
      keys.add(listed);
    }
    keys.sort(Comparator.comparingDouble(Answer.ListedKey::estimate).reversed());
    epsilon = Math.max(epsilon, widest / ListingCutoff.WIDTH_FACTOR * (1 + 1e-9));
    ErrorSummary declared = question.declared();
    if (epsilon <= planned.query().epsilon()) {
      return new Finding(null, epsilon, keys);
    }
    boolean tooManyKeys = top.cutoff() > cutoff;
    if (tooManyKeys && maxKeys < ListingCutoff.MAX_KEYS) {
      return new Finding(DegradedReasons.beyondAllowance(maxKeys), epsilon, keys);
    }
    String reason =
        bound instanceof SampledSumBound && !tooManyKeys
            ? basis.sampled().describe(planned.query())
            : DegradedReasons.why(planned, declared, tooManyKeys);
    if (!margin.isNone() && !tooManyKeys) {
      boolean onlyCause =
          threshold.epsilonAt(bound, threshold.cutoff(bound)) <= planned.query().epsilon();
      reason = question.losses().describe() + (onlyCause ? "" : "; also, " + reason);
    }
    return new Finding(reason, epsilon, keys);
  }

  /** Adjusts the interval of all keys with this observation by what is known of this one. */
  private static Answer.ListedKey listed(
      Question question, KeyTable.Observed observed, Answer.ListedKey interval) {
    double lower = interval.lower();
    if (question.bound() instanceof SampledSumBound sampled) {
      double byStratum = sampled.lowerByStratum(observed.value(), observed.sampled());
      lower = Math.max(lower, Math.min(interval.upper(), byStratum));
    }
    LossMargin margin = question.losses().marginOf(observed.key());
    return new Answer.ListedKey(
        observed.key(),
        Math.max(lower, interval.estimate()),
        margin.lower(lower),
        margin.upper(interval.upper()));
  }

  /**
   * By observed value. A distinct count's take tens of microseconds each, so many are shared out.
   */
  private static Map<Long, Answer.ListedKey> intervals(KeyTable.Top top, Bound bound, double most) {
    long[] values = top.keys().stream().mapToLong(KeyTable.Observed::value).distinct().toArray();
    boolean slow = bound instanceof DistinctBound && values.length > PARALLEL_INTERVALS;
    return StreamSupport.stream(Arrays.spliterator(values), slow)
        .collect(Collectors.toMap(value -> value, value -> interval(value, bound, most)));
  }

  private static Answer.ListedKey interval(long observed, Bound bound, double most) {
    double upper = Math.min(most, bound.upper(observed));
    double lower = Math.min(upper, bound.lower(observed));
    if (upper >= ListingCutoff.EXACT_BELOW) {
      upper *= 1 + ListingCutoff.ROUNDING;
      lower *= 1 - ListingCutoff.ROUNDING;
    }
    double estimate = Math.max(lower, Math.min(upper, bound.estimate(observed)));
    return new Answer.ListedKey(List.of(), estimate, lower, upper);
  }

  private static Bound boundOf(
      PlannedQuery planned, Query query, ErrorSummary declared, double threshold, double mass) {
    if (query.measure().isDistinct()) {
      PairSampling sampling = PairSampling.of(planned.measurement());
      return new DistinctBound(
          sampling,
          declared.level(),
          declared.startLevel(),
          mass,
          declared.noise().slack(),
          query.delta(),
          threshold);
    }
    return new SumBound(declared.noise(), mass, threshold, query.epsilon(), query.delta());
  }
}
