package org.highwater.aggregation.answer;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.DoubleToLongFunction;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.highwater.aggregation.answer.KeyListing.Finding;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.answer.Rank;
import org.highwater.core.bound.Bound;
import org.highwater.core.bound.DistinctBound;
import org.highwater.core.bound.ListingCutoff;
import org.highwater.core.bound.LossMargin;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.bound.SampledSumBound;
import org.highwater.core.bound.SumBound;
import org.highwater.core.bound.ThresholdRange;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.plan.KeyThresholds;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.highwater.core.time.Epochs;
import org.jspecify.annotations.Nullable;

/** Turns what an epoch's contributors declared and reported into answers. No I/O. */
public final class AnswerBuilder {

  /**
   * A degraded answer lists no key that was observed below this part of its threshold. Once the
   * declared error is near the threshold, the best cutoff falls to 1, and every key of the network
   * would be counted. The stated epsilon is computed from the cutoff that is used, so it stays
   * true, and it rises by about this part.
   */
  private static final double FLOOR_PART = 0.25;

  /**
   * A distinct count with fewer pairs has no floor, since counting and listing all of its keys
   * takes little time.
   */
  private static final int MANY_PAIRS = ListingCutoff.MAX_KEYS;

  /**
   * The range of its floor. A sketch prunes no keys below the one, and nearly all that it can at
   * the other.
   */
  private static final int MIN_FLOOR_COUPONS = 6;

  private static final int MAX_FLOOR_COUPONS = 64;

  /**
   * One answer that is wanted.
   *
   * @param previous the contributors of the revision before; null for revision 0
   * @param base that revision, if the merge has only the switches that are to be added to it
   */
  public record Wanted(
      PlannedQuery query, int revision, @Nullable DeviceSet previous, @Nullable Answer base) {
    public Wanted(PlannedQuery query, int revision, @Nullable DeviceSet previous) {
      this(query, revision, previous, null);
    }
  }

  /**
   * What follows from the contributors' declarations, before any key is counted.
   *
   * @param most no key's value in the records is larger
   * @param bound on the traffic that the switches read; null if there is nothing to look for
   * @param epsilon what listing from the cutoff achieves; no number if that could not be computed
   */
  public record Question(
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
    public boolean needsKeys() {
      return cutoff > 0 && isAnswerable() && cutoff != ListingCutoff.NO_KEYS;
    }

    public boolean isAnswerable() {
      return !Double.isNaN(epsilon);
    }

    Question withCutoff(long from) {
      return new Question(
          wanted, basis, declared, losses, total, threshold, most, bound, from, epsilon);
    }

    /** The same question of a distinct count, with another bound. */
    public Question boundedBy(Bound other) {
      long from = losses.margin().cutoff(other, threshold, wanted.query().query().epsilon());
      return new Question(
          wanted,
          basis,
          declared,
          losses,
          total,
          threshold,
          most,
          other,
          from,
          losses.margin().epsilonAt(other, threshold, from));
    }

    /**
     * The same question of a distinct count whose pairs were hashed in so many ways. It keeps its
     * cutoff, so that keys which may be above the threshold are still found.
     */
    public Question hashedIn(long ways) {
      if (ways <= 1 || bound == null) {
        return this;
      }
      Bound repeated = new Bound.Repeated(bound, ways);
      return new Question(
          wanted,
          basis,
          declared,
          losses,
          total,
          threshold,
          most,
          repeated,
          cutoff,
          losses.margin().epsilonAt(repeated, threshold, cutoff));
    }

    /** The contributors that make the answer's totals estimates. */
    public DeviceSet inexact() {
      return basis.sampled().behind(wanted.query().query()).plus(losses.inexactTotals());
    }
  }

  /**
   * One set of contributors.
   *
   * @param leftOut other switches that reported, and that {@link Exclusions} took out of it
   */
  public record Basis(
      DeviceSet devices,
      long bytes,
      long packets,
      SampledContributors sampled,
      List<Contributor> withLosses,
      DeviceSet leftOut,
      OutdatedReports outdated) {
    public Basis(
        DeviceSet devices,
        long bytes,
        long packets,
        SampledContributors sampled,
        List<Contributor> withLosses) {
      this(devices, bytes, packets, sampled, withLosses, DeviceSet.EMPTY, OutdatedReports.NONE);
    }

    Basis leavingOut(DeviceSet others) {
      return new Basis(devices, bytes, packets, sampled, withLosses, others, outdated);
    }

    public Basis with(OutdatedReports some) {
      return new Basis(devices, bytes, packets, sampled, withLosses, leftOut, some);
    }

    public static Basis of(List<Contributor> contributions) {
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

    /** Those that saw only samples, or lost packets. */
    public List<Contributor> inexact() {
      return Stream.concat(
              sampled.all().stream(),
              withLosses.stream().filter(each -> !each.seal().sampling().isSampled()))
          .toList();
    }
  }

  private final long epoch;
  private final Catalog catalog;
  private final LongSupplier unixMs;

  public AnswerBuilder(long epoch, Catalog catalog, LongSupplier unixMs) {
    this.epoch = epoch;
    this.catalog = catalog;
    this.unixMs = unixMs;
  }

  public long epoch() {
    return epoch;
  }

  public Catalog catalog() {
    return catalog;
  }

  /** With as many keys as any answer may list. */
  public Answer answer(Question question, Totals keys) {
    return answer(question, keys, ListingCutoff.MAX_KEYS);
  }

  /**
   * @param keys what was observed for every key that reaches the question's cutoff
   * @param maxKeys if more reach it, the cutoff rises
   */
  public Answer answer(Question question, Totals keys, int maxKeys) {
    return answer(question, keys, maxKeys, textsOf(question.wanted().query()));
  }

  /** The same from a window's keys, which have their labels already. */
  public Answer answerOfWindow(Question question, KeyListing.Observations keys, int maxKeys) {
    return question.isAnswerable()
        ? answer(question, keys, maxKeys, Optional::of)
        : withoutBound(question);
  }

  /** Gives the query's keys their labels of this epoch. It is for one thread. */
  public KeyListing.KeyTexts textsOf(PlannedQuery query) {
    return new ActiveListVersions(query, catalog.plan(), epoch)::withLabels;
  }

  private Answer answer(
      Question question, KeyListing.Observations keys, int maxKeys, KeyListing.KeyTexts texts) {
    KeyThresholds thresholds =
        KeyThresholds.in(catalog.plan(), epoch, question.wanted().query().query());
    Finding finding =
        question.wanted().base() == null
            ? KeyListing.find(question, keys, maxKeys, texts, thresholds, catalog.enrolled().size())
            : new AnswerExtension(
                    question, AnswerExtension.lateKeys(question, keys, texts), thresholds)
                .find(maxKeys);
    if (Double.isNaN(finding.epsilon())) {
      throw new ArithmeticException("an interval is not a number");
    }
    return answer(question, finding, traffic(question.wanted().query(), question.declared()));
  }

  /** Lists nothing and bounds nothing, which is true whatever the traffic was. */
  public Answer withoutBound(Question question) {
    return answer(
        question,
        question.basis().devices().isEmpty()
            ? new Finding(null, 0, List.of(), 0)
            : new Finding(
                DegradedReasons.NOT_COMPUTED,
                Double.POSITIVE_INFINITY,
                List.of(),
                Double.POSITIVE_INFINITY),
        null);
  }

  /** A revision must have strictly more contributors than the one before. */
  public static boolean improves(Wanted wanted, DeviceSet devices) {
    DeviceSet previous = wanted.previous();
    if (previous == null || wanted.base() == null) {
      return previous == null || devices.isStrictSupersetOf(previous);
    }
    return devices.intersect(previous).isEmpty() && !wanted.base().leftOut().containsAll(devices);
  }

  /**
   * Nearly always one group: they differ only by a switch with an old plan, another version of a
   * prefix list, sampled input, or unknown fields.
   *
   * @param outdated by query, the switches whose reports count even if they are outdated
   */
  public Map<List<Contributor>, List<PlannedQuery>> byContributors(
      List<PlannedQuery> queries,
      List<Contributor> complete,
      Function<PlannedQuery, IntPredicate> outdated) {
    long oldest = complete.stream().mapToLong(each -> each.seal().planVersion()).min().orElse(0);
    List<Contributor> unusual =
        complete.stream()
            .filter(each -> !ReportFit.isPlain(each.seal(), catalog.plan(), epoch))
            .toList();
    // By the few that are left out, or one unusual switch would have every query walk the fleet.
    Map<BitSet, List<PlannedQuery>> byLeftOut = new LinkedHashMap<>();
    for (PlannedQuery each : queries) {
      ReportFit fit = new ReportFit(each, catalog.plan(), epoch);
      BitSet leftOut = new BitSet();
      for (Contributor from :
          each.listNames().isEmpty() && oldest >= each.measuredSinceVersion()
              ? unusual
              : complete) {
        ReportFit.Fit found = fit.of(from);
        if (found == ReportFit.Fit.UNUSABLE
            || (found == ReportFit.Fit.OUTDATED && !outdated.apply(each).test(from.device()))) {
          leftOut.set(from.device());
        }
      }
      byLeftOut.computeIfAbsent(leftOut, _ -> new ArrayList<>()).add(each);
    }
    Map<List<Contributor>, List<PlannedQuery>> groups = new LinkedHashMap<>();
    byLeftOut.forEach(
        (leftOut, alike) ->
            groups.put(
                complete.stream().filter(from -> !leftOut.get(from.device())).toList(), alike));
    return groups;
  }

  /** An answer that is within its bound still says so if a replaced secret chose its pairs. */
  private static @Nullable String reason(OutdatedReports outdated, Finding finding) {
    return finding.reason() == null && outdated.hasReplacedSecret()
        ? outdated.describe()
            + "; whoever knew the old secret could have chosen traffic that it miscounts"
        : finding.reason();
  }

  private Answer answer(Question question, Finding finding, Answer.@Nullable Traffic traffic) {
    Wanted wanted = question.wanted();
    Query query = wanted.query().query();
    DeviceSet contributors = question.basis().devices();
    DeviceSet inexact = question.inexact();
    Long total = question.total();
    Answer base = wanted.base();
    if (base != null) {
      contributors = contributors.plus(base.contributors());
      inexact = inexact.plus(base.sampled());
      total = total == null ? null : AnswerExtension.sum(total, requireNonNull(base.total()));
      traffic = AnswerExtension.trafficOfBoth(base, traffic);
    }
    if (traffic != null && wanted.query().measurement().lossyFilter()) {
      traffic = covering(traffic, finding.keys(), contributors.size());
    }
    long now = Math.max(unixMs.getAsLong(), Epochs.closeMs(epoch));
    Answer.Status status =
        contributors.isEmpty()
            ? Answer.Status.NO_DATA
            : finding.reason() == null ? Answer.Status.OK : Answer.Status.DEGRADED;
    ActiveListVersions lists = new ActiveListVersions(wanted.query(), catalog.plan(), epoch);
    return new Answer(
        wanted.query().number(),
        epoch,
        wanted.revision(),
        status,
        reason(question.basis().outdated(), finding),
        now,
        wanted.revision() == 0 && now > Epochs.closeMs(epoch) + Epochs.DEADLINE_MS,
        contributors,
        catalog.enrolled().minus(contributors),
        total,
        query.threshold().stated() * (total == null ? 1 : total),
        finding.epsilon(),
        query.delta(),
        query.hasLimit() ? Rank.addedTo(finding.keys(), finding.unlistedUpper()) : finding.keys(),
        traffic,
        lists.numbers(),
        inexact,
        wanted.query().queryVersion(),
        epoch,
        Map.of(),
        query.hasLimit() ? finding.unlistedUpper() : null,
        question.basis().leftOut(),
        null);
  }

  /** A switch cannot tell that a few of its pairs shared reports, but the keys' bounds may. */
  private static Answer.Traffic covering(
      Answer.Traffic traffic, List<Answer.ListedKey> keys, int contributors) {
    long least = (long) Math.ceil(keys.stream().mapToDouble(Answer.ListedKey::lower).sum());
    return least <= traffic.total()
        ? traffic
        : new Answer.Traffic(
            least,
            Math.max(traffic.busiestSwitch(), Math.ceilDiv(least, Math.max(1, contributors))),
            traffic.pricedTotal(),
            traffic.pricedBusiest());
  }

  /** The same answer, for a proposal at this time and with this reason. */
  public static Answer proposedAt(long unixMs, Answer answer, @Nullable String reason) {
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
        answer.version(),
        answer.windowStartEpoch(),
        answer.gaps(),
        answer.unlistedUpper(),
        answer.leftOut(),
        answer.pane());
  }

  public static Answer.Traffic traffic(PlannedQuery planned, ErrorSummary declared) {
    return planned.query().measure().isDistinct()
        ? declared.trafficInPairs()
        : new Answer.Traffic(declared.mass(), declared.busiestMass());
  }

  public static Question ask(Wanted wanted, Basis basis, ErrorSummary declared) {
    return ask(wanted, basis, declared, 1);
  }

  /**
   * @param deltaPart the part of the query's delta with which the bound may fail
   */
  public static Question ask(Wanted wanted, Basis basis, ErrorSummary declared, double deltaPart) {
    PlannedQuery planned = wanted.query();
    Query query = planned.query().withDelta(deltaPart * planned.query().delta());
    boolean bytes = query.measure().kind() == Measure.Kind.BYTES;
    Long total = total(query, basis, declared);
    double threshold = query.threshold().value() * (total == null ? 1 : total);
    CountedLosses losses = new CountedLosses(query, basis.withLosses(), basis.outdated());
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
    long floor = floorOf(planned, declared, threshold);
    if (epsilon > query.epsilon() && cutoff < floor) {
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
            epsilon)
        .hashedIn(basis.outdated().hashings());
  }

  /** The lowest cutoff of a degraded answer. */
  private static long floorOf(PlannedQuery planned, ErrorSummary declared, double threshold) {
    if (!planned.query().measure().isDistinct()) {
      return (long) Math.min(ListingCutoff.EXACT_BELOW, FLOOR_PART * threshold);
    }
    double sampled = PairSampling.of(planned.measurement()).reportedPart(declared.level());
    // Where most pairs are sampled, a few coupons do say something about a key.
    int least = sampled < FLOOR_PART ? MIN_FLOOR_COUPONS : 1;
    return declared.mass() < MANY_PAIRS
        ? 1
        : Math.clamp(Math.round(FLOOR_PART * threshold * sampled), least, MAX_FLOOR_COUPONS);
  }

  /**
   * Asks only for keys, and has no bound.
   *
   * @param cutoffAt given the threshold that these contributors have
   */
  public static Question askForKeys(
      Wanted wanted, Basis basis, ErrorSummary declared, DoubleToLongFunction cutoffAt) {
    Question of = unanswerable(wanted, basis, declared);
    long cutoff = cutoffAt.applyAsLong(of.threshold().stated());
    return new Question(
        wanted, basis, declared, of.losses(), of.total(), of.threshold(), 0, null, cutoff, 0);
  }

  /** In place of a question whose bound could not be computed. */
  public static Question unanswerable(Wanted wanted, Basis basis, ErrorSummary declared) {
    Query query = wanted.query().query();
    Long total = total(query, basis, declared);
    double threshold = query.threshold().value() * (total == null ? 1 : total);
    CountedLosses losses = new CountedLosses(query, basis.withLosses(), basis.outdated());
    ThresholdRange range = ThresholdRange.exactly(threshold);
    return new Question(wanted, basis, declared, losses, total, range, 0, null, 0, Double.NaN);
  }

  private static @Nullable Long total(Query query, Basis basis, ErrorSummary declared) {
    return switch (query.threshold()) {
      case Threshold.Absolute _ -> null;
      case Threshold.ShareOfMatched _ -> declared.mass();
      case Threshold.ShareOfTotal _ ->
          query.measure().kind() == Measure.Kind.BYTES ? basis.bytes() : basis.packets();
    };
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
          declared.droppedCoupons(),
          query.delta(),
          threshold);
    }
    return new SumBound(
        declared.noise(), mass, threshold, query.epsilon(), query.deltaOfEachLength());
  }
}
