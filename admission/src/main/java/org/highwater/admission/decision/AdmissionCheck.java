package org.highwater.admission.decision;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.IntStream;
import org.highwater.admission.BudgetLimits;
import org.highwater.admission.Shortage;
import org.highwater.admission.cost.CostModel;
import org.highwater.admission.cost.CpuCost;
import org.highwater.admission.cost.Reservations;
import org.highwater.admission.cost.SwitchLoads;
import org.highwater.admission.cost.ThresholdEnvelope;
import org.highwater.admission.traffic.FilteredTraffic;
import org.highwater.admission.traffic.SampledInputs;
import org.highwater.admission.traffic.TrafficSnapshot;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.bound.ListingCutoff;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.budget.Budget;
import org.highwater.core.budget.CapacityClaim;
import org.highwater.core.budget.Cost;
import org.highwater.core.budget.WindowMemory;
import org.highwater.core.early.EarlySettings;
import org.highwater.core.history.HistoryCost;
import org.highwater.core.plan.Budgets;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Measurement;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.planner.Planner;
import org.highwater.core.query.Filter;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.jspecify.annotations.Nullable;

/**
 * Prices one query, and tries it against the {@link FreeCapacity} of every budget at every place.
 */
final class AdmissionCheck {
  /** A filter's prefixes and ranges. */
  private static final int MAX_ENTRIES_A_QUERY = 4096;

  /** With no traffic to go by, a share that needs more counters than this is refused. */
  private static final double MAX_COUNTERS_UNSEEN = 50.0 * Budgets.COUNTERS;

  /** A query of unseen traffic is assessed again if more than these are saved ahead of it. */
  private static final int MAX_OVERTAKING = 1_024;

  /** A threshold that samples support has some hundreds of them, so this leaves less than one. */
  private static final double EXACT_EPSILON_PART = 0.001;

  /** As a part of any budget. It is an even part of that for each of 500 queries. */
  private static final double WORTH_OF_FIRST_EPOCHS = 0.002;

  /** The most of any budget that exact labels may take. It is room for some thousands. */
  private static final double EXACT_LABELS_PART = 0.15;

  /**
   * What the version that an edit replaces was promised, or a follow-up's part of the room that is
   * kept for those. The query may take that much however full the budgets are, and whatever a
   * newcomer would be allowed.
   *
   * @param least as in the {@link Proposal}
   */
  record Released(Load load, int reserves, Envelope least) {}

  interface Load {
    double at(Budget budget, int place);
  }

  final Envelope envelope;
  final SwitchLoads added;

  /** What it would take with a measurement of its own. */
  final SwitchLoads alone;

  final Query query;
  private final Reservations standing;
  final SampledInputs inputs;
  private final boolean stands;
  private final BudgetLimits limits;
  private final FilteredTraffic matching;

  /** Whether it is cheaper on a measurement of its own than on one that could serve it. */
  final boolean ownMeasurement;

  /** The standing queries whose measurement could serve it. */
  private final List<PlannedQuery> sharing;

  /** What is promised to those; null if there are none. */
  private final @Nullable SwitchLoads shared;

  private final SwitchLoads forEveryRecord;
  private final CostModel model;
  private final PairSampling sampling;
  private final @Nullable Released released;
  private final FreeCapacity free;

  AdmissionCheck(
      Query query,
      Reservations standing,
      SampledInputs inputs,
      CostModel model,
      BudgetLimits limits,
      @Nullable Released released) {
    this(query, standing, inputs, model, limits, released, null, standing.snapshot.places, null);
  }

  /** A query that {@code others} lacks, on the measurement that it has, with a larger envelope. */
  static AdmissionCheck ofRaised(
      PlannedQuery raised, Reservations others, CostModel model, BudgetLimits limits) {
    return new AdmissionCheck(
        raised.query(),
        others,
        others.snapshot.sampledInputs,
        model,
        limits,
        null,
        null,
        others.snapshot.places,
        raised);
  }

  /**
   * @param like a fit of the same filter, key and measure, whose look-ups are used again; or null
   * @param given its measurement and envelope; null to choose them
   */
  private AdmissionCheck(
      Query query,
      Reservations standing,
      SampledInputs inputs,
      CostModel model,
      BudgetLimits limits,
      @Nullable Released released,
      @Nullable AdmissionCheck like,
      int[] places,
      @Nullable PlannedQuery given) {
    query = standing.plan.atLeastThreshold(query, PlannedQuery.STANDING);
    this.query = query;
    this.standing = standing;
    this.inputs = inputs;
    stands = given != null;
    this.model = model;
    this.limits = limits;
    this.released = released;
    TrafficSnapshot snapshot = standing.snapshot;
    int enrolled = standing.plan.switches();
    sampling = Planner.samplingFor(query);
    if (like != null && like.sampling == sampling) {
      matching = like.matching;
      sharing = like.sharing;
      shared = like.shared;
    } else {
      Measurement measurement =
          given != null ? given.measurement() : Planner.measurementFor(query, -1, standing.plan);
      matching = standing.matching(measurement);
      sharing = standing.sharing(measurement);
      shared =
          sharing.isEmpty() ? null : standing.promisedAt(sharing, standing.widestGrowth(sharing));
    }
    envelope =
        given != null
            ? given.envelope()
            : withExactLabels(
                bestOf(
                    inputs.divisions(
                        query,
                        matching,
                        CpuCost.chooseSampling(query, estimatedEnvelope(), matching)),
                    places),
                places);
    double growth = matching.growthWithin(envelope);
    alone = model.of(query, envelope, matching, growth, snapshot.growth, enrolled, places);
    SwitchLoads joined = shared == null ? alone : addedBySharing(shared, growth, places);
    ownMeasurement =
        given == null && shared != null && !isPlanFull() && weight(alone) < weight(joined);
    added = ownMeasurement ? alone : joined;
    forEveryRecord = like != null ? like.forEveryRecord : standing.addedForEveryRecord(query);
    added.add(forEveryRecord, 1);
    free = new FreeCapacity(standing, limits, query.measure().isDistinct(), added);
  }

  int switches() {
    return standing.plan.switches();
  }

  /** The cheapest, but one that is ok from its first epoch on may cost a little more. */
  private Envelope bestOf(List<Envelope> divisions, int[] places) {
    return divisions.size() == 1
        ? divisions.getFirst()
        : Collections.min(
            divisions,
            Comparator.comparingDouble(
                each ->
                    costAlone(each, places).shareOf(limits::of)
                        + (each.needsFullWindow() ? WORTH_OF_FIRST_EPOCHS : 0)));
  }

  private Cost costAlone(Envelope within, int[] places) {
    return model
        .of(
            query,
            within,
            matching,
            matching.growthWithin(within),
            standing.snapshot.growth,
            standing.plan.switches(),
            places)
        .highest();
  }

  /**
   * Samples force a high threshold on an epoch, but minutes of them resolve far smaller labels. So
   * for a series of labels, switches count every sample, if that is cheap and there is ample room.
   */
  private Envelope withExactLabels(Envelope usual, int[] places) {
    if (!query.isKept()
        || !usual.leavesRoomForSampling()
        || !matching.seen
        || !query.key().stream().allMatch(KeyPart::isLabel)) {
      return usual;
    }
    Envelope exact = usual.withEpsilonPart(EXACT_EPSILON_PART);
    Cost cost = costAlone(exact, places);
    return cost.shareOf(limits::of) <= EXACT_LABELS_PART
            && cost.plus(standing.held.all().highest()).shareOf(limits::of) <= 0.5
        ? exact
        : usual;
  }

  /**
   * A shared measurement costs what its strictest query would at its widest envelope. So a loose
   * query with a wide envelope can add far more than it would cost alone.
   */
  private SwitchLoads addedBySharing(SwitchLoads shared, double growth, int[] places) {
    double widest = standing.widestGrowth(sharing);
    TrafficSnapshot snapshot = standing.snapshot;
    int enrolled = standing.plan.switches();
    SwitchLoads together =
        growth > widest
            ? alone.copy().share(standing.promisedAt(sharing, growth))
            : model
                .of(query, envelope, matching, widest, snapshot.growth, enrolled, places)
                .withPanesOf(alone)
                .share(shared);
    return together.add(shared, -1);
  }

  /** The parts of a switch's counters and uplink that a load takes, added up. */
  private double weight(SwitchLoads load) {
    Cost cost = load.highest();
    return (double) cost.counters() / limits.of(Budget.COUNTERS)
        + (double) cost.uplinkBytes() / limits.of(Budget.UPLINK);
  }

  private Envelope estimatedEnvelope() {
    return estimatedEnvelope(standing.queries());
  }

  /** If so many other queries stand. */
  private Envelope estimatedEnvelope(int others) {
    Envelope needed = envelopeForTraffic(others);
    return released == null
        ? needed
        : needed.raisedTo(released.least().withSpread(needed.spread()));
  }

  private Envelope envelopeForTraffic(int others) {
    Envelope estimated = matching.envelope(query.threshold(), standing.snapshot.growth);
    if (matching.seen) {
      return ThresholdEnvelope.cover(query, estimated, standing.snapshot.growth);
    }
    Envelope worstCase = WorstCaseEnvelope.of(query, model, limits, standing, others);
    return worstCase.busiestSwitch() > estimated.busiestSwitch() ? worstCase : estimated;
  }

  /** The same query with another epsilon or threshold. */
  AdmissionCheck loosened(Query other) {
    return loosenedAt(other, standing.snapshot.places);
  }

  /** As {@link #loosened}, at some switches only. What does not fit there does not fit. */
  AdmissionCheck loosenedAt(Query other, int[] places) {
    return new AdmissionCheck(other, standing, inputs, model, limits, released, this, places, null);
  }

  /**
   * The same query without these switches. Empty if it would then watch nothing: no switch that has
   * traffic, or on an idle network no enrolled one.
   */
  Optional<AdmissionCheck> without(DeviceSet leftOut, DeviceSet enrolled) {
    if (leftOut.isEmpty()) {
      return Optional.of(this);
    }
    TrafficSnapshot snapshot = standing.snapshot;
    return query
        .filter()
        .withoutDevices(leftOut)
        .filter(rest -> enrolled.stream().anyMatch(rest::includesDevice))
        .filter(rest -> snapshot.isIdle() || snapshot.switchesIn(rest) > 0)
        .map(
            rest ->
                new AdmissionCheck(
                    query.withFilter(rest), standing, inputs, model, limits, released));
  }

  /** Whether any switch has lately shown traffic that passes the query's filter. */
  boolean matchesTraffic() {
    return matching.seen;
  }

  /** What it would count against a quota. */
  double share() {
    return quotaCost().shareOf(limits::of);
  }

  /** The same for one budget. */
  double share(Budget budget) {
    return (double) quotaCost().toArray()[budget.ordinal()] / limits.of(budget);
  }

  /** The part of a budget that no standing query holds, where this one is tightest. */
  double freePart(Budget budget) {
    return Math.max(
        0, 1 - standing.held.all().at(budget, tightestPlace(budget)) / limits.of(budget));
  }

  /** As {@link FilteredTraffic#atLeast}. */
  double leastMatchingTraffic() {
    return matching.atLeast();
  }

  Cost quotaCost() {
    return added.highest().max(alone.highest());
  }

  /** The same query, if the standing ones held more by this part. */
  AdmissionCheck besideHigher(double part) {
    return new AdmissionCheck(
        query,
        standing.higherBy(part),
        inputs,
        model,
        limits,
        released,
        this,
        standing.snapshot.places,
        null);
  }

  /** The switch where each budget is tightest. */
  IntStream tightestPlaces() {
    return Budget.COSTED.stream()
        .filter(budget -> budget.isPerSwitch() && !standing.snapshot.isIdle())
        .mapToInt(this::tightestPlace);
  }

  /**
   * The worst shortage; null if there is none.
   *
   * @param usable the part of the free room that may be taken
   */
  @Nullable Shortage shortage(double usable) {
    Shortage worst = inItself(usable);
    if (worst != null) {
      return worst;
    }
    double worstRatio = 1;
    for (Budget budget : Budget.COSTED) {
      int place = tightestPlace(budget);
      double ratio = demandRatio(budget, place) / usable;
      boolean standsIn =
          budget == Budget.UPLINK && worst != null && free.isUplinkShortOnlyForCounters(place);
      if (ratio > worstRatio && !standsIn) {
        worstRatio = ratio;
        worst =
            new Shortage(
                budget,
                added.at(budget, place),
                available(budget, place),
                free.keptForCheaper(budget, place),
                where(budget, place));
      }
    }
    return worst == null ? null : worst.described(limits);
  }

  /** The switch where a budget is tightest; empty if the budget is not a switch's. */
  DeviceSet tightestSwitch(Budget budget) {
    boolean ofASwitch = budget.isPerSwitch() && !standing.snapshot.isIdle();
    int device = ofASwitch ? standing.snapshot.device(tightestPlace(budget)) : -1;
    return device < 0 ? DeviceSet.EMPTY : DeviceSet.parse(Integer.toString(device));
  }

  private int tightestPlace(Budget budget) {
    int worst = 0;
    double most = -1;
    for (int place : added.places(budget)) {
      double demandRatio = demandRatio(budget, place);
      if (demandRatio > most) {
        most = demandRatio;
        worst = place;
      }
    }
    return worst;
  }

  /** What is needed over what is free. */
  private double demandRatio(Budget budget, int place) {
    if (budget.isPerSwitch() && isLeftOut(place)) {
      return 0;
    }
    double needed = added.at(budget, place);
    // Less than one counter, byte or key is rounding, or a shared measurement's nothing.
    return needed >= 1 ? needed / Math.max(available(budget, place), 0.5) : 0;
  }

  /**
   * A switch that the filter leaves out does not run the query, so it may be as full as it likes.
   */
  private boolean isLeftOut(int place) {
    return !standing.snapshot.isIdle() && !standing.snapshot.includes(query.filter(), place);
  }

  private double available(Budget budget, int place) {
    return Math.max(
        free.available(budget, place), released == null ? 0 : released.load().at(budget, place));
  }

  /** The budgets that it fits only because some is kept for cheap queries, as a set of bits. */
  int reservesNeeded() {
    int reserves = 0;
    for (Budget budget : Budget.COSTED) {
      for (int place : added.places(budget)) {
        double needed = added.at(budget, place);
        if (needed >= 1
            && !(budget.isPerSwitch() && isLeftOut(place))
            && (released == null
                || budget.isAmong(released.reserves())
                || needed > released.load().at(budget, place))
            && free.needsReserve(budget, place)) {
          reserves |= budget.reserveBit();
          break;
        }
      }
    }
    return reserves != 0 && free.storm ? reserves | Budget.TAKEN_IN_STORM : reserves;
  }

  /** What the state machine must still find true when it saves the query. */
  CapacityClaim claim() {
    return new CapacityClaim(
        standing.plan.version(),
        added.highest(),
        roomLeft(),
        addsMeasurement()
            ? CapacityClaim.Shared.NONE
            : new CapacityClaim.Shared(sharing.get(0).measurement().id(), sharing.size(), spared()),
        addsMeasurement() ? Budgets.MEASUREMENTS : 0,
        fallbacks());
  }

  /**
   * What the shared measurement costs without this query. Each query has its own keys and panes.
   */
  private Cost spared() {
    long[] amounts = requireNonNull(shared).highest().toArray();
    amounts[Budget.ANSWER_KEYS.ordinal()] = 0;
    amounts[Budget.WINDOW_MEMORY.ordinal()] = 0;
    amounts[Budget.HISTORY.ordinal()] = 0;
    return Cost.of(amounts);
  }

  private boolean addsMeasurement() {
    return sharing.isEmpty() || ownMeasurement;
  }

  private boolean isPlanFull() {
    return standing.measurements() >= Budgets.MEASUREMENTS;
  }

  /** For a query that is overtaken by none, by one, and by up to each power of two. */
  private List<CapacityClaim.Fallback> fallbacks() {
    List<CapacityClaim.Fallback> fallbacks = new ArrayList<>();
    for (int ahead = 0; !matching.seen && ahead <= MAX_OVERTAKING; ahead = Math.max(1, 2 * ahead)) {
      int others = standing.queries() + ahead;
      Envelope smaller = estimatedEnvelope(others);
      fallbacks.add(new CapacityClaim.Fallback(others, smaller.total(), smaller.busiestSwitch()));
    }
    return fallbacks;
  }

  /** The least room at any place once this query is in. */
  private Cost roomLeft() {
    long[] room = new long[Budget.COSTED.size()];
    for (Budget budget : Budget.COSTED) {
      double least = Double.POSITIVE_INFINITY;
      for (int place : added.places(budget)) {
        least = Math.min(least, free.leftForOthers(budget, place));
      }
      room[budget.ordinal()] = (long) Math.max(0, least);
    }
    return Cost.of(room);
  }

  /** What would rule the query out even if it were the only one. */
  @Nullable Shortage inItself(double usable) {
    int entries = CostModel.filterEntries(query.filter());
    if (entries > MAX_ENTRIES_A_QUERY) {
      return Shortage.of(
          Budget.PLAN_ENTRIES,
          entries,
          MAX_ENTRIES_A_QUERY,
          "Its filter needs %,.0f entries in the plan, and one query may have %,.0f.");
    }
    if (query.threshold().value() < Threshold.LEAST) {
      return Shortage.of(
          Budget.ACCURACY,
          query.threshold().value(),
          Threshold.LEAST,
          "Its threshold is %.3g, and below %.0e an answer could not state its bound.");
    }
    // Whatever switches its filter names, and however much uplink is spare.
    if (addsMeasurement() && isPlanFull()) {
      return Shortage.of(
          Budget.COUNTERS,
          CostModel.FIXED_COUNTERS,
          0,
          "It needs %,.0f counters for a measurement of its own, and %,.0f are free for that: "
              + String.format(Locale.ROOT, "switches hold at most %,d.", Budgets.MEASUREMENTS));
    }
    if (query.early() && earlyCounters(query, envelope) > usable * freeEarlyCounters()) {
      return Shortage.of(
          Budget.COUNTERS,
          earlyCounters(query, envelope),
          freeEarlyCounters(),
          "Its early notices need %,.0f counters on each switch, and %,.0f are free for those.");
    }
    if (!alone.isPriced()) {
      return new Shortage(
          Budget.ACCURACY,
          query.epsilon(),
          1,
          "Its threshold, epsilon or delta is too extreme for its cost to be worked out.");
    }
    // A standing query goes without such switches, and its envelope may still grow.
    Shortage ofFields = stands ? null : inputs.lackingFields.shortage(query);
    if (ofFields != null) {
      return ofFields;
    }
    Shortage ofSamples = inputs.shortage(query, matching, envelope, usable);
    if (ofSamples != null) {
      return ofSamples;
    }
    if (query.measure().isDistinct() && model.ampleLevel(query, 0) == 0) {
      double pairs = Math.max(standing.snapshot.isIdle() ? 0 : 0x1p31, envelope.total());
      double best = CostModel.bestEpsilon(query, pairs);
      if (best > query.epsilon()) {
        return Shortage.of(
            Budget.ACCURACY,
            query.epsilon(),
            best,
            "It asks for an epsilon of %.3g, and reporting every pair would give %.3g.");
      }
    }
    double counters = 1 / (query.epsilon() * query.threshold().value());
    // A filter may match so little of the total that a tiny share of that costs nothing.
    boolean ofItsOwn =
        query.effectiveFilter().equals(Filter.ALL)
            || query.threshold() instanceof Threshold.ShareOfMatched;
    if (standing.snapshot.isIdle()
        && query.threshold() instanceof Threshold.Share
        && ofItsOwn
        && counters > usable * MAX_COUNTERS_UNSEEN) {
      return Shortage.of(
          Budget.COUNTERS,
          counters,
          limits.of(Budget.COUNTERS),
          "This share and epsilon need about %,.0f counters on any busy switch, and there are %,.0f.");
    }
    if (added.answerKeys > usable * ListingCutoff.MAX_KEYS) {
      return Shortage.of(
          Budget.ANSWER_KEYS,
          added.answerKeys,
          ListingCutoff.MAX_KEYS,
          "Its answers would list about %,.0f keys, and one answer can list %,.0f.");
    }
    double mostWindowBytes = (double) WindowMemory.MAX_PANE_BYTES * WindowMemory.panes(query);
    if (alone.windowBytes > usable * mostWindowBytes) {
      return Shortage.of(
          Budget.WINDOW_MEMORY,
          alone.windowBytes,
          mostWindowBytes,
          "Its window needs %,.0f bytes of each coordinator's memory, and one of that length may have %,.0f.");
    }
    double mostHistoryBytes = HistoryCost.bytes(query, HistoryCost.MAX_KEYS);
    if (alone.historyBytes > usable * mostHistoryBytes) {
      return Shortage.of(
          Budget.HISTORY,
          alone.historyBytes,
          mostHistoryBytes,
          "Its series needs %,.0f bytes of each coordinator's disk, and one of that length may have %,.0f.");
    }
    boolean floodMustFit = !FilteredTraffic.isShareOfOtherTraffic(query);
    if (floodMustFit && alone.floodCounters > usable * limits.of(Budget.COUNTERS)) {
      return Shortage.of(
          Budget.COUNTERS,
          alone.floodCounters,
          limits.of(Budget.COUNTERS),
          "Its threshold is too low or its accuracy too fine: if every packet had a new key, it would need %,.0f counters on one switch, and there are %,.0f.");
    }
    if (floodMustFit && alone.floodBytes > usable * limits.of(Budget.UPLINK)) {
      return Shortage.of(
          Budget.UPLINK,
          alone.floodBytes,
          limits.of(Budget.UPLINK),
          "Its threshold is too low or its accuracy too fine: if every packet had a new key, it would need %,.0f report bytes an epoch from one switch, and there are %,.0f.");
    }
    double mostKeys = matching.mostListedKeys(query, envelope);
    if (mostKeys > usable * ListingCutoff.MAX_KEYS) {
      return Shortage.of(
          Budget.ANSWER_KEYS,
          mostKeys,
          ListingCutoff.MAX_KEYS,
          "Traffic inside its envelope could bring %,.0f keys to its threshold, and one answer can list %,.0f.");
    }
    return null;
  }

  /** With no traffic to go by, an envelope is only a guess, and the smallest table may do. */
  private int earlyCounters(Query of, Envelope within) {
    return standing.snapshot.isIdle()
        ? EarlySettings.countersFor(EarlySettings.MIN_ENTRIES)
        : EarlySettings.of(of, within).counters();
  }

  private int freeEarlyCounters() {
    int taken =
        standing.plan.standing().stream()
            .filter(PlannedQuery::givesNotices)
            .mapToInt(each -> earlyCounters(each.query(), each.envelope()))
            .sum();
    return Math.max(0, EarlySettings.MAX_COUNTERS - taken);
  }

  private String where(Budget budget, int place) {
    if (!budget.isPerSwitch()) {
      return "";
    }
    int device = standing.snapshot.isIdle() ? -1 : standing.snapshot.device(place);
    return device < 0 ? "" : " (switch " + device + ")";
  }
}
