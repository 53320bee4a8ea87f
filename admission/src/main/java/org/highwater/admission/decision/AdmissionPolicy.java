package org.highwater.admission.decision;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;
import org.highwater.admission.AdmissionSettings;
import org.highwater.admission.BudgetLimits;
import org.highwater.admission.Shortage;
import org.highwater.admission.cost.CostModel;
import org.highwater.admission.cost.Reservations;
import org.highwater.admission.stats.ExportLag;
import org.highwater.admission.stats.SampleHistory;
import org.highwater.admission.traffic.MatchedTraffic;
import org.highwater.admission.traffic.SampledInputs;
import org.highwater.admission.traffic.TrafficSnapshot;
import org.highwater.core.answer.Answer;
import org.highwater.core.bound.ListingCutoff;
import org.highwater.core.budget.Budget;
import org.highwater.core.budget.Cost;
import org.highwater.core.budget.EnvelopeIncrease;
import org.highwater.core.budget.ListVerdict;
import org.highwater.core.budget.Offers;
import org.highwater.core.budget.Verdict;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.list.PrefixList;
import org.highwater.core.plan.ListVersion;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Query;
import org.highwater.core.query.QueryIds;

/** Admission's decisions, with no thread or clock of its own. Safe for any thread. */
public final class AdmissionPolicy {
  private final AdmissionSettings settings;
  private final CostModel model = new CostModel();
  private final EnvelopeGrowth growth;
  private final ExportLag lag = new ExportLag();
  private final SampleHistory history = new SampleHistory();
  private Reservations reservations;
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
    return copy;
  }

  /**
   * Takes in new traffic, and prices the standing queries again unless it is a large fleet's and
   * steady. Assessments go on meanwhile, with the old.
   */
  public void refresh(List<TrafficStats> recent, Catalog catalog) {
    Reservations before = standing(catalog);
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
    growth.retain(latest);
  }

  /** Has verdicts allow for a coarser sampling at once, however long a refresh takes. */
  void noteSampling(List<TrafficStats> fresh) {
    newestInputs = SampledInputs.of(fresh);
  }

  /** A new query, from a caller without a quota. */
  public Verdict assess(Query query, Catalog catalog) {
    return assess(Proposal.of(query), catalog);
  }

  public Verdict assess(Proposal proposal, Catalog catalog) {
    AdmissionCheck fit = check(proposal, catalog);
    Shortage shortage = fit.shortage(1);
    if (shortage == null) {
      Cost alone = fit.alone.highest();
      return new Verdict.Admitted(
          fit.envelope.withReservation(alone.counters(), alone.uplinkBytes(), fit.needsReserve()),
          fit.claim(),
          fit.ownMeasurement);
    }
    Offers offers = CounterOffers.to(fit, proposal.maxShare(), catalog.enrolled());
    return new Verdict.Refused(
        fit.envelope,
        fit.added.highest(),
        shortage.budget(),
        shortage.needed(),
        shortage.available(),
        shortage.kept(),
        shortage.sentence() + " " + offers.sentence(),
        offers);
  }

  /** For a query that fits the budgets, but not its caller's quota. */
  public Offers offers(Proposal proposal, Catalog catalog) {
    return CounterOffers.to(check(proposal, catalog), proposal.maxShare(), catalog.enrolled());
  }

  /** The largest part of any budget that this cost takes. */
  public double shareOf(Cost cost, Catalog catalog) {
    return cost.shareOf(limits(catalog)::of);
  }

  private AdmissionCheck check(Proposal proposal, Catalog catalog) {
    Reservations others = standing(catalog);
    AdmissionCheck.Released released = null;
    if (proposal.replaces().isPresent()) {
      long number = proposal.replaces().getAsLong();
      Reservations all = others;
      others = all.with(all.plan.asIfCancelled(number));
      released =
          new AdmissionCheck.Released(
              all.promised.all().copy().add(others.promised.all(), -1),
              all.plan.standing().stream()
                  .anyMatch(
                      each -> each.number() == number && each.envelope().reserved().fromReserve()));
    }
    SampledInputs inputs =
        others.snapshot.sampledInputs.orCoarser(newestInputs, catalog.enrolled());
    return new AdmissionCheck(proposal.query(), others, inputs, model, limits(catalog), released);
  }

  /**
   * Whether a prefix list may be given these entries. More labels, or prefixes that match other
   * traffic, can make the standing queries that use it cost more at the same envelopes.
   */
  public ListVerdict assessList(String name, PrefixList entries, Catalog catalog) {
    Reservations before = standing(catalog);
    Reservations after =
        before.with(
            before.plan.withList(
                new ListVersion(0, name, 0, 0, PlannedQuery.STANDING, 0, entries)));
    long[] room = new long[Budget.COSTED.size()];
    Arrays.fill(room, Long.MAX_VALUE);
    for (Budget budget : Budget.COSTED) {
      long limit = limits(catalog).of(budget);
      for (int place : after.promised.all().places(budget)) {
        double needed = after.promised.all().at(budget, place);
        double added = needed - before.promised.all().at(budget, place);
        // As for a new query, what is cheap may go ahead on a switch that is full.
        if (added <= BudgetLimits.CHEAP_PART * limit) {
          continue;
        }
        if (needed > limit) {
          String objection =
              String.format(
                  Locale.ROOT,
                  "With these entries the queries that use %s would need %,.0f more %s, and %,.0f of %,d are free. Cancel or loosen those queries first.",
                  name,
                  added,
                  budget.unit(),
                  Math.max(0, limit - needed + added),
                  limit);
          return new ListVerdict(Optional.of(objection), Optional.empty());
        }
        room[budget.ordinal()] = Math.min(room[budget.ordinal()], (long) (limit - needed));
      }
    }
    boolean cheap = Arrays.stream(room).allMatch(left -> left == Long.MAX_VALUE);
    return new ListVerdict(
        objectionToKeys(name, before, after),
        cheap ? Optional.empty() : Optional.of(Cost.of(room)));
  }

  private static Optional<String> objectionToKeys(
      String name, Reservations before, Reservations after) {
    for (PlannedQuery user : after.plan.standing()) {
      if (user.uses(name)) {
        double keys = after.listedKeys(user);
        if (keys > ListingCutoff.MAX_KEYS && keys > before.listedKeys(user)) {
          return Optional.of(
              String.format(
                  Locale.ROOT,
                  "With these entries the answers of %s would list about %,.0f keys, and one answer can list %,d. Cancel or loosen that query first.",
                  QueryIds.of(user.number()),
                  keys,
                  ListingCutoff.MAX_KEYS));
        }
      }
    }
    return Optional.empty();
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
        settings.keysOnDisk());
  }

  private static long highest(TrafficSnapshot snapshot, ToLongFunction<TrafficStats> amount) {
    long highest = -1;
    for (TrafficStats stats : snapshot.newest) {
      highest = stats == null ? highest : Math.max(highest, amount.applyAsLong(stats));
    }
    return highest;
  }
}
