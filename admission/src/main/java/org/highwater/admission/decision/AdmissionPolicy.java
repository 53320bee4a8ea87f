package org.highwater.admission.decision;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.highwater.admission.AdmissionSettings;
import org.highwater.admission.BudgetLimits;
import org.highwater.admission.Shortage;
import org.highwater.admission.cost.CostModel;
import org.highwater.admission.cost.Reservations;
import org.highwater.admission.stats.ExportLag;
import org.highwater.admission.stats.OutlierLimit;
import org.highwater.admission.stats.SampleHistory;
import org.highwater.admission.traffic.FilteredTrafficCache;
import org.highwater.admission.traffic.MatchedTraffic;
import org.highwater.admission.traffic.SampledInputs;
import org.highwater.admission.traffic.TrafficSnapshot;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.budget.Budget;
import org.highwater.core.budget.Cost;
import org.highwater.core.budget.EnvelopeIncrease;
import org.highwater.core.budget.ListVerdict;
import org.highwater.core.budget.Offers;
import org.highwater.core.budget.Verdict;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.list.PrefixList;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.planner.Planner;
import org.highwater.core.query.Query;
import org.highwater.core.query.QueryRequest;
import org.jspecify.annotations.Nullable;

/** Admission's decisions, with no thread or clock of its own. Safe for any thread. */
public final class AdmissionPolicy {
  /** This allows some 18,000 of the 2⁶⁴ secrets to fail. See docs/accuracy.md. */
  private static final double LEAST_DELTA = 1e-15;

  /** Switches whose figures may be false, and the policy that takes them for true. */
  private record Doubt(DeviceSet switches, AdmissionPolicy ifTrue) {
    boolean concerns(Query query) {
      return switches.stream().anyMatch(query.filter()::includesDevice);
    }
  }

  /** The statistics of whole epochs. Their snapshot is made when a quota first needs it. */
  private static final class WholeEpochs {
    private final List<TrafficStats> stats;
    private @Nullable TrafficSnapshot snapshot;

    WholeEpochs(List<TrafficStats> stats) {
      this.stats = stats;
    }

    synchronized TrafficSnapshot snapshot(DeviceSet enrolled, AdmissionSettings settings) {
      if (snapshot == null) {
        snapshot = new TrafficSnapshot(stats, List.of(), enrolled, settings, null);
      }
      return snapshot;
    }
  }

  private final AdmissionSettings settings;
  private final CostModel model = new CostModel();
  private final EnvelopeGrowth growth;
  private final ExportLag lag = new ExportLag();
  private final SampleHistory history = new SampleHistory();
  private Reservations reservations;
  private volatile @Nullable Doubt doubt;
  private volatile boolean keepsRoomForFollowUps;

  /** Null unless there are forecasts beside them. */
  private volatile @Nullable WholeEpochs sealedIfForecast;

  private volatile SampledInputs newestInputs = SampledInputs.of(List.of());

  public AdmissionPolicy(AdmissionSettings settings) {
    this.settings = settings;
    growth = new EnvelopeGrowth(settings.headroom());
    reservations =
        Reservations.of(
            model,
            new TrafficSnapshot(List.of(), List.of(), Catalog.EMPTY.enrolled(), settings, null),
            Plan.NONE);
  }

  /** A copy at this catalog's plan, which may then be shown plans that are not saved. */
  AdmissionPolicy fork(Catalog catalog) {
    AdmissionPolicy copy = new AdmissionPolicy(settings);
    copy.reservations = standing(catalog).with(catalog.plan());
    copy.newestInputs = newestInputs;
    copy.sealedIfForecast = sealedIfForecast;
    Doubt present = doubt;
    copy.doubt =
        present == null ? null : new Doubt(present.switches(), present.ifTrue().fork(catalog));
    copy.keepsRoomForFollowUps = keepsRoomForFollowUps;
    return copy;
  }

  /**
   * Takes in new traffic, and prices the standing queries again unless it is a large fleet's and
   * steady. Assessments go on meanwhile, with the old.
   */
  public void refresh(List<TrafficStats> recent, Catalog catalog) {
    Reservations before = standing(catalog);
    List<TrafficStats> sealed = recent.stream().filter(stats -> !stats.forecast()).toList();
    boolean hasForecasts = sealed.size() < recent.size();
    // It is set before the forecasts are used, and cleared after they are gone.
    if (hasForecasts) {
      sealedIfForecast = new WholeEpochs(sealed);
    }
    TrafficSnapshot snapshot =
        new TrafficSnapshot(
            lag.upToDate(recent),
            history.before(recent),
            catalog.enrolled(),
            settings,
            before.snapshot);
    Reservations refreshed =
        snapshot.hasPlacesOf(before.snapshot)
            ? before.carriedOverTo(snapshot)
            : Reservations.of(model, snapshot, catalog.plan());
    // Most of what changed during the refresh is caught up with before anyone has to wait for it.
    Plan latest = standing(catalog).plan;
    refreshed = refreshed.with(latest);
    synchronized (this) {
      reservations = refreshed;
    }
    if (!hasForecasts) {
      sealedIfForecast = null;
    }
    growth.retain(latest);
  }

  /** The same, with a second set of prices while any switch is doubted. */
  void refresh(OutlierLimit recent, Catalog catalog) {
    Doubt before = doubt;
    if (recent.doubted().isEmpty()) {
      refresh(recent.winsorised(), catalog);
      doubt = null;
      return;
    }
    AdmissionPolicy ifTrue = before == null ? new AdmissionPolicy(settings) : before.ifTrue();
    ifTrue.refresh(recent.believed(), catalog);
    doubt = new Doubt(recent.doubted(), ifTrue);
    refresh(recent.winsorised(), catalog);
  }

  /** Has verdicts allow for a coarser sampling at once, however long a refresh takes. */
  void noteSampling(List<TrafficStats> fresh) {
    newestInputs = SampledInputs.of(fresh);
  }

  /** As {@link Admission#lookUp}. */
  void lookUp(List<Query> queries, Catalog catalog) {
    Reservations standing = standing(catalog);
    queries.subList(0, Math.min(queries.size(), FilteredTrafficCache.KEPT)).parallelStream()
        .forEach(query -> standing.matching(Planner.measurementFor(query, -1, Plan.NONE)));
  }

  /** A new query, from a caller without a quota. */
  public Verdict assess(Query query, Catalog catalog) {
    return assess(Proposal.of(query), catalog);
  }

  public Verdict assess(Proposal proposal, Catalog catalog) {
    return verdictOf(check(proposal, catalog, null), proposal, catalog);
  }

  /** As {@link Admission#choose}. */
  public Query choose(
      QueryRequest request, OptionalLong replaces, double maxShare, Catalog catalog) {
    return request.isComplete()
        ? request.draft()
        : QueryChoice.of(
            request,
            check(new Proposal(request.draft(), replaces, maxShare), catalog, null),
            maxShare);
  }

  /** Whether other queries must leave room for the follow-ups of incidents from now on. */
  public void keepRoomForFollowUps(boolean keeps) {
    keepsRoomForFollowUps = keeps;
  }

  /**
   * A follow-up may take whatever any query could, or a part of what is left of the room that is
   * kept.
   *
   * @param taken by the follow-ups that stand
   */
  public Verdict assessFollowUp(Query query, Cost taken, Catalog catalog) {
    BudgetLimits limits = limits(catalog);
    AdmissionCheck.Released part =
        new AdmissionCheck.Released(
            (budget, place) ->
                (limits.keptForFollowUps(budget) - taken.toArray()[budget.ordinal()]) / 2,
            0,
            Envelope.NOTHING);
    Proposal proposal = Proposal.of(query);
    return verdictOf(check(proposal, catalog, part), proposal, catalog);
  }

  private Verdict verdictOf(AdmissionCheck fit, Proposal proposal, Catalog catalog) {
    if (proposal.query().delta() < LEAST_DELTA) {
      String offer = "Ask for a delta of 1e-15 or more.";
      return new Verdict.Refused(
          fit.envelope,
          fit.added.highest(),
          fit.quotaCost(),
          Budget.ACCURACY,
          0,
          0,
          0,
          "Switches sample by secrets of 64 bits, which cannot make an error so unlikely. " + offer,
          new Offers(OptionalDouble.empty(), OptionalDouble.empty(), Optional.empty(), offer));
    }
    Shortage shortage = fit.shortage(1);
    if (shortage == null) {
      Cost alone = fit.alone.highest();
      return new Verdict.Admitted(
          fit.envelope.withReservation(alone.counters(), alone.uplinkBytes(), fit.reservesNeeded()),
          fit.claim(),
          fit.ownMeasurement,
          fit.quotaCost());
    }
    Offers offers = offersTo(fit, proposal, catalog);
    return new Verdict.Refused(
        fit.envelope,
        fit.added.highest(),
        fit.quotaCost(),
        shortage.budget(),
        shortage.needed(),
        shortage.available(),
        shortage.kept(),
        shortage.sentence() + " " + offers.sentence(),
        offers);
  }

  /** For a query that fits the budgets, but not its caller's quota. */
  public Offers offers(Proposal proposal, Catalog catalog) {
    return offersTo(check(proposal, catalog, null), proposal, catalog);
  }

  /**
   * A doubted switch's figures can fill the coordinators' budgets too, but not for other queries.
   */
  private Offers offersTo(AdmissionCheck fit, Proposal proposal, Catalog catalog) {
    Offers offers = CounterOffers.to(fit, proposal.maxShare(), catalog.enrolled());
    Doubt present = doubt;
    if (present == null
        || !present.concerns(proposal.query())
        || offers.withoutDevices().isPresent()) {
      return offers;
    }
    return proposal
        .query()
        .filter()
        .withoutDevices(present.switches())
        .filter(rest -> catalog.enrolled().stream().anyMatch(rest::includesDevice))
        .map(proposal.query()::withFilter)
        .filter(
            narrowed -> {
              AdmissionCheck without =
                  check(
                      new Proposal(narrowed, proposal.replaces(), proposal.maxShare()),
                      catalog,
                      null);
              return without.shortage(1) == null && without.share() <= proposal.maxShare();
            })
        .map(
            narrowed ->
                new Offers(
                    offers.epsilon(),
                    offers.threshold(),
                    Optional.of(narrowed),
                    "It would fit without switch "
                        + present.switches()
                        + ", which claims far more traffic than any other."))
        .orElse(offers);
  }

  /**
   * What an assessed query counts against its owner's quota. That is saved for good, so it goes by
   * whole epochs: a forecast from an epoch's first moments can be many times too high.
   */
  public double quotaShare(Query query, Verdict verdict, Catalog catalog) {
    double assessed = shareOf(verdict.quotaCost(), catalog);
    WholeEpochs sealed = sealedIfForecast;
    if (sealed == null) {
      return assessed;
    }
    TrafficSnapshot whole = sealed.snapshot(catalog.enrolled(), settings);
    Reservations none = Reservations.of(model, whole, catalog.plan().withQueries(List.of()));
    return Math.min(
        assessed,
        new AdmissionCheck(query, none, whole.sampledInputs, model, limits(catalog), null).share());
  }

  /** The largest part of any budget that this cost takes. */
  public double shareOf(Cost cost, Catalog catalog) {
    return cost.shareOf(limits(catalog)::of);
  }

  private AdmissionCheck check(
      Proposal proposal, Catalog catalog, AdmissionCheck.@Nullable Released released) {
    Query query = proposal.query();
    Reservations others = pricesFor(List.of(query), catalog);
    if (proposal.replaces().isPresent()) {
      long number = proposal.replaces().getAsLong();
      Reservations all = others;
      others = all.with(all.plan.asIfCancelled(number));
      released =
          new AdmissionCheck.Released(
              all.promised.all().copy().add(others.promised.all(), -1)::at,
              all.plan.standing().stream()
                  .filter(each -> each.number() == number)
                  .mapToInt(each -> each.envelope().reserved().reserves())
                  .reduce(0, (one, other) -> one | other),
              proposal.least());
    }
    SampledInputs inputs =
        others.snapshot.sampledInputs.orCoarser(newestInputs, catalog.enrolled());
    return new AdmissionCheck(query, others, inputs, model, limits(catalog), released);
  }

  /** Whether a prefix list may be given this content. */
  public ListVerdict assessList(String name, PrefixList entries, Catalog catalog) {
    List<Query> users =
        catalog.plan().standing().stream()
            .filter(each -> each.uses(name))
            .map(PlannedQuery::query)
            .toList();
    return new ListAssessment(name, entries, pricesFor(users, catalog), model, limits(catalog))
        .verdict();
  }

  /** Takes note of the matching traffic that an answer states. */
  public void hear(Answer answer) {
    growth.hear(answer);
  }

  /** From this version's newest answer that was heard; empty if there has been none. */
  public Optional<MatchedTraffic> trafficOf(PlannedQuery version) {
    return growth.trafficOf(version);
  }

  /** Larger envelopes for the queries that have used up most of theirs, as far as they fit. */
  public Optional<EnvelopeIncrease> raise(Catalog catalog) {
    Reservations standing = standing(catalog);
    growth.retain(standing.plan);
    return growth.propose(standing, model, limits(catalog));
  }

  public Optional<EnvelopeIncrease> earlyForAlerts(Set<Long> alerting, Catalog catalog) {
    return EarlyForAlerts.propose(alerting, standing(catalog), model, limits(catalog));
  }

  /** What is held of a switch's budget, by the id of each switch that has traffic. */
  public Map<Integer, Long> reservedBySwitch(Budget budget, Catalog catalog) {
    Reservations standing = standing(catalog);
    Map<Integer, Long> reserved = new HashMap<>();
    for (int place : standing.snapshot.places) {
      long amount = Math.round(standing.held.all().at(budget, place));
      standing.snapshot.devices(place).forEach(device -> reserved.put(device, amount));
    }
    return reserved;
  }

  public Capacity capacity(Catalog catalog) {
    Reservations standing = standing(catalog);
    TrafficSnapshot snapshot = standing.snapshot;
    List<Capacity.Use> uses = new ArrayList<>();
    for (Budget budget : Budget.COSTED) {
      int place = standing.held.all().fullestPlace(budget);
      long reserved = Math.round(standing.held.all().at(budget, place));
      long measured =
          switch (budget) {
            case COUNTERS -> highest(snapshot, TrafficStats::countersNeeded);
            case UPLINK -> highest(snapshot, TrafficStats::reportBytes);
            case PLAN_ENTRIES -> reserved;
            default -> -1;
          };
      int device = budget.isPerSwitch() && !snapshot.isIdle() ? snapshot.device(place) : -1;
      uses.add(new Capacity.Use(budget, limits(catalog).of(budget), reserved, measured, device));
    }
    return new Capacity(snapshot.epoch, standing.queries(), standing.measurements(), uses);
  }

  private Reservations pricesFor(List<Query> queries, Catalog catalog) {
    Doubt present = doubt;
    boolean isConcerned = present != null && queries.stream().anyMatch(present::concerns);
    return (isConcerned ? requireNonNull(present).ifTrue() : this).standing(catalog);
  }

  /** With the catalog's plan, or a newer one that another caller has brought. */
  private synchronized Reservations standing(Catalog catalog) {
    Plan plan = catalog.plan();
    if (plan.version() > reservations.plan.version()
        || plan.baseVersion() != reservations.plan.baseVersion()) {
      reservations = reservations.with(plan);
    }
    return reservations;
  }

  long mergeCapacity(Catalog catalog) {
    return limits(catalog).of(Budget.MERGE);
  }

  private BudgetLimits limits(Catalog catalog) {
    return new BudgetLimits(
        settings.mergeReportsPerSecond(),
        settings.reportsWithinDeadline(catalog.members()),
        catalog.aggregators().size(),
        catalog.enrolled().size(),
        settings.disk(),
        keepsRoomForFollowUps);
  }

  private static long highest(TrafficSnapshot snapshot, ToLongFunction<TrafficStats> amount) {
    long highest = -1;
    for (TrafficStats stats : snapshot.newest) {
      highest = stats == null ? highest : Math.max(highest, amount.applyAsLong(stats));
    }
    return highest;
  }
}
