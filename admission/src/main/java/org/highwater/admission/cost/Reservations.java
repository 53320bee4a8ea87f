package org.highwater.admission.cost;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.highwater.admission.traffic.DistinctKeyCurve;
import org.highwater.admission.traffic.FilteredTraffic;
import org.highwater.admission.traffic.FilteredTrafficCache;
import org.highwater.admission.traffic.TrafficSnapshot;
import org.highwater.core.budget.Budget;
import org.highwater.core.budget.Cost;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.plan.Budgets;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.KeyThresholds;
import org.highwater.core.plan.ListVersion;
import org.highwater.core.plan.Measurement;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Query;
import org.jspecify.annotations.Nullable;

/**
 * What a plan's standing queries hold, given one snapshot. Each is promised what it reserved for
 * its envelope, so a quiet hour frees nothing, and a new sample only says at which switches. One
 * whose traffic is beyond its envelope uses more than that while there is room, but has no claim to
 * it. Immutable.
 */
public final class Reservations {
  /**
   * A switch's word on what it uses raises what is promised there to at most this, so that a false
   * one does not shut out cheap queries. If it is true, the switch degrades what overruns first. On
   * {@code wide} and {@code kestrel}, no switch has sent twice the model's figure in steady
   * traffic.
   */
  private static final double MAX_PROMISED_TIMES_MODEL = 3;

  /** Two small samples of the same traffic can price a query this many times apart. */
  private static final double SAMPLING_NOISE = 4;

  /**
   * With n matching rows, they differ by less than this over the root of n. A standing query is
   * held at its reservation until its price has risen by more.
   */
  private static final double NOISE_OF_ONE_ROW = 12;

  /** An epoch with this part of a switch's recent peak is typical: four times the usual noise. */
  private static final double TYPICAL_PART = 0.8;

  private static final Set<Budget> GUARANTEED =
      Set.of(Budget.ANSWER_KEYS, Budget.WINDOW_MEMORY, Budget.HISTORY);

  /**
   * What the work for every record depends on.
   *
   * @param labels those that switches look up
   * @param growth how many times today's traffic the widest envelope allows. A cancel lowers it
   *     only with the next snapshot
   */
  private record EveryRecord(Set<KeyPart> labels, double growth) {
    SwitchLoads load(TrafficSnapshot snapshot) {
      return CpuCost.ofEveryRecord(snapshot, labels.size(), growth);
    }
  }

  /**
   * What one measurement's standing queries were charged.
   *
   * @param growth how many times today's traffic their widest envelope allows
   */
  private record Charge(
      List<PlannedQuery> queries, double growth, SwitchLoads promised, SwitchLoads held) {
    void addTo(ReservedCapacity toPromised, ReservedCapacity toHeld, int times) {
      boolean distinct = queries.get(0).query().measure().isDistinct();
      toPromised.add(promised, distinct, times);
      toHeld.add(held, distinct, times);
      if (allTook(reserves -> reserves != 0)) {
        SwitchLoads taken = promised.only(budget -> allTook(budget::isAmong));
        toPromised.ofReserve().add(taken, times);
        if (allTook(reserves -> (reserves & Budget.TAKEN_IN_STORM) != 0)) {
          toPromised.ofStorm().add(taken, times);
        }
      }
    }

    private boolean allTook(IntPredicate reserves) {
      return queries.stream()
          .allMatch(each -> reserves.test(each.envelope().reserved().reserves()));
    }
  }

  /** The model's figure for a measurement in the snapshot's epoch. */
  private record Use(SwitchLoads today, boolean isDistinct, boolean isInside) {}

  /** A measurement has a charge if it stands, and a use if it ran in the snapshot's epoch. */
  private record Priced(long id, @Nullable Charge charge, @Nullable Use use) {}

  /** The charges by measurement, and their totals with the work for every record. */
  private record Ledger(
      Map<Long, Charge> charges,
      EveryRecord everyRecord,
      ReservedCapacity promised,
      ReservedCapacity held) {}

  /**
   * Real use less the model's figure for the same epoch and queries, scaled to what is held.
   *
   * @param inside the part of it that is put down to queries inside their envelope
   */
  private record ModelError(SwitchLoads all, SwitchLoads inside) {}

  public final TrafficSnapshot snapshot;
  public final Plan plan;

  /** At the envelopes, with the model's known error taken out. */
  public final ReservedCapacity promised;

  /** The same, but at today's traffic for the queries that are beyond their envelope. */
  public final ReservedCapacity held;

  /** What traffic beyond the envelopes adds to each budget, at the place where that is most. */
  public final Cost overrun;

  private final CostModel model;
  private final FilteredTrafficCache filteredTraffic;
  private final Ledger ledger;
  private final ModelError error;
  private final int queries;

  private Reservations(
      CostModel model,
      FilteredTrafficCache filteredTraffic,
      Plan plan,
      Ledger ledger,
      ModelError error) {
    this.model = model;
    this.filteredTraffic = filteredTraffic;
    this.snapshot = filteredTraffic.snapshot;
    this.plan = plan;
    this.ledger = ledger;
    this.error = error;
    queries = plan.standing().size();
    promised = ledger.promised.corrected(error.inside, MAX_PROMISED_TIMES_MODEL);
    held = ledger.held.corrected(error.all, Double.POSITIVE_INFINITY);
    overrun = ledger.held.all().copy().add(ledger.promised.all(), -1).highest();
  }

  /** Prices every query afresh, on several threads. Each measurement takes milliseconds. */
  public static Reservations of(CostModel model, TrafficSnapshot snapshot, Plan plan) {
    FilteredTrafficCache filteredTraffic = new FilteredTrafficCache(snapshot);
    SwitchLoads none = new SwitchLoads(snapshot);
    ReservedCapacity nothing = new ReservedCapacity(none, none, none, none);
    Reservations empty =
        new Reservations(
            model,
            filteredTraffic,
            plan,
            new Ledger(Map.of(), new EveryRecord(Set.of(), 1), nothing, nothing),
            new ModelError(none, none));
    Map<Long, List<PlannedQuery>> standing = group(holding(plan, snapshot));
    Map<Long, List<PlannedQuery>> ran = group(plan.activeIn(snapshot.epoch));
    Map<Long, Charge> charges = new HashMap<>();
    SwitchLoads expected = none.copy();
    SwitchLoads expectedInside = none.copy();
    SwitchLoads expectedOfPairs = none.copy();
    SwitchLoads heldForThose = none.copy();
    // They are added up in one order, so the totals do not depend on the threads.
    for (Priced each :
        List.copyOf(union(standing, ran)).parallelStream()
            .map(id -> empty.price(id, standing.get(id), ran.get(id)))
            .toList()) {
      Charge charge = each.charge();
      if (charge != null) {
        charges.put(each.id(), charge);
      }
      Use use = each.use();
      if (use != null) {
        expected.add(use.today(), 1);
        expectedOfPairs.add(use.today(), use.isDistinct() ? 1 : 0);
        expectedInside.add(use.today(), use.isInside() ? 1 : 0);
        heldForThose.add(charge == null ? use.today() : charge.held, 1);
      }
    }
    double widest = charges.values().stream().mapToDouble(Charge::growth).max().orElse(1);
    EveryRecord everyRecord = new EveryRecord(labelsOf(standing), widest);
    ReservedCapacity promised = nothing.copy();
    promised.add(everyRecord.load(snapshot), false, 1);
    ReservedCapacity held = promised.copy();
    charges.values().forEach(charge -> charge.addTo(promised, held, 1));
    SwitchLoads error = error(snapshot, expected, expectedOfPairs, heldForThose);
    return new Reservations(
        model,
        filteredTraffic,
        plan,
        new Ledger(charges, everyRecord, promised, held),
        new ModelError(error, partOf(error, expectedInside, expected)));
  }

  private Priced price(
      long id, @Nullable List<PlannedQuery> standing, @Nullable List<PlannedQuery> ran) {
    return new Priced(
        id,
        standing == null ? null : charge(standing),
        ran == null
            ? null
            : new Use(
                today(ran), ran.get(0).query().measure().isDistinct(), widestGrowth(ran) >= 1));
  }

  /**
   * The standing queries, each at the least threshold at which it will still be counted. After a
   * list has raised its least limit, switches count a window as finely as before until the earlier
   * epochs have left it.
   */
  private static List<PlannedQuery> holding(Plan plan, TrafficSnapshot snapshot) {
    return plan.standing().stream()
        .map(
            each -> {
              PlannedQuery now = plan.atLeastThreshold(each, snapshot.epoch + 1);
              return KeyThresholds.windowedColumn(each.query()).isPresent()
                      && now.query().threshold().value() < each.query().threshold().value()
                  ? now
                  : each;
            })
        .toList();
  }

  /** The same charges, with new queries priced from a later snapshot that has the same places. */
  public Reservations carriedOverTo(TrafficSnapshot later) {
    return new Reservations(model, new FilteredTrafficCache(later), plan, ledger, error);
  }

  /** The same snapshot with another plan. Prices only the measurements that differ. */
  public Reservations with(Plan other) {
    Map<Long, List<PlannedQuery>> standing = group(holding(other, snapshot));
    List<String> changedLists =
        other.lists().stream()
            .map(ListVersion::name)
            .filter(name -> !plan.newestList(name).equals(other.newestList(name)))
            .toList();
    ReservedCapacity newPromised = ledger.promised.copy();
    ReservedCapacity newHeld = ledger.held.copy();
    Map<Long, Charge> charges = HashMap.newHashMap(standing.size());
    ledger.charges.forEach(
        (id, charge) -> {
          if (charge.queries.equals(standing.get(id))
              && other.switches() == plan.switches()
              && !usesAny(charge.queries, changedLists)) {
            charges.put(id, charge);
          } else {
            charge.addTo(newPromised, newHeld, -1);
          }
        });
    Reservations pricing = new Reservations(model, filteredTraffic, other, ledger, error);
    double widest = ledger.everyRecord.growth();
    for (Map.Entry<Long, List<PlannedQuery>> sharing : standing.entrySet()) {
      if (!charges.containsKey(sharing.getKey())) {
        Charge charge = pricing.charge(sharing.getValue());
        charges.put(sharing.getKey(), charge);
        charge.addTo(newPromised, newHeld, 1);
        widest = Math.max(widest, charge.growth);
      }
    }
    EveryRecord next = new EveryRecord(labelsOf(standing), widest);
    SwitchLoads more = next.load(snapshot).add(ledger.everyRecord.load(snapshot), -1);
    newPromised.add(more, false, 1);
    newHeld.add(more, false, 1);
    return new Reservations(
        model, filteredTraffic, other, new Ledger(charges, next, newPromised, newHeld), error);
  }

  /** As another sample might have it: the standing queries hold more, by this part. */
  public Reservations higherBy(double part) {
    Ledger higher =
        new Ledger(
            ledger.charges,
            ledger.everyRecord,
            ledger.promised.plusPart(part),
            ledger.held.plusPart(part));
    return new Reservations(model, filteredTraffic, plan, higher, error);
  }

  /** Uplink that a switch really uses beyond the model's figure, with headroom. */
  public double unmodelledBytes(int place) {
    return Math.max(0, error.all.at(Budget.UPLINK, place));
  }

  public int queries() {
    return queries;
  }

  public int measurements() {
    return ledger.charges.size();
  }

  /**
   * What a new query adds to the work for every record: labels that no standing query has switches
   * look up, and the records by which its headroom passes all their envelopes.
   */
  public SwitchLoads addedForEveryRecord(Query query) {
    EveryRecord everyRecord = ledger.everyRecord;
    Set<KeyPart> labels = new HashSet<>(everyRecord.labels());
    labels.addAll(CpuCost.labelsOf(Stream.of(query.effectiveFilter())));
    return new EveryRecord(labels, Math.max(everyRecord.growth(), snapshot.growth))
        .load(snapshot)
        .add(everyRecord.load(snapshot), -1);
  }

  private static boolean usesAny(List<PlannedQuery> sharing, List<String> lists) {
    return !lists.isEmpty() && lists.stream().anyMatch(sharing.get(0)::uses);
  }

  private static Set<KeyPart> labelsOf(Map<Long, List<PlannedQuery>> byMeasurement) {
    return CpuCost.labelsOf(
        byMeasurement.values().stream().map(sharing -> sharing.get(0).measurement().filter()));
  }

  public FilteredTraffic matching(Measurement measurement) {
    return filteredTraffic.of(measurement, plan);
  }

  /** The standing queries that a measurement serves. */
  public List<PlannedQuery> sharing(Measurement measurement) {
    Charge charge = ledger.charges.get(measurement.id());
    return charge == null ? List.of() : charge.queries;
  }

  /**
   * How many times today's traffic the widest of these queries' envelopes allows. A switch runs
   * their measurement as the strictest of them needs it, and protects it up to that envelope.
   */
  public double widestGrowth(List<PlannedQuery> sharing) {
    FilteredTraffic matching = matching(sharing.get(0).measurement());
    return sharing.stream()
        .mapToDouble(each -> matching.growthWithin(each.envelope()))
        .max()
        .orElseThrow();
  }

  private Charge charge(List<PlannedQuery> sharing) {
    double within = widestGrowth(sharing);
    SwitchLoads atEnvelope = promisedAt(sharing, within);
    return new Charge(
        sharing, within, atEnvelope, within >= 1 ? atEnvelope : promisedAt(sharing, 1));
  }

  /** What one measurement's queries cost at so many times today's traffic, or any less. */
  public SwitchLoads promisedAt(List<PlannedQuery> sharing, double growth) {
    FilteredTraffic matching = matching(sharing.get(0).measurement());
    SwitchLoads load = null;
    for (PlannedQuery each : sharing) {
      Envelope envelope = each.envelope();
      double within = matching.growthWithin(envelope);
      SwitchLoads own = priceAt(each, matching, growth);
      if (each.query().hasPanes() && growth > Math.max(1, within)) {
        own.withPanesOf(priceAt(each, matching, Math.max(1, within)));
      }
      // What a list's labels cost changes with the list.
      if (growth <= within && each.listNames().isEmpty()) {
        own.scaleTo(envelope.reserved(), 1 / noiseOf(matching), SAMPLING_NOISE);
      }
      if (growth < 1) {
        // Today's traffic is not the kind that it was admitted for, so it says little of that.
        own.limitTo(envelope.reserved(), growth / within);
      }
      load = load == null ? own : load.share(own);
    }
    return requireNonNull(load);
  }

  private static double noiseOf(FilteredTraffic matching) {
    int rows = Math.clamp(matching.rows, 1, DistinctKeyCurve.MAX_DRAWS);
    return Math.min(SAMPLING_NOISE, 1 + NOISE_OF_ONE_ROW / Math.sqrt(rows));
  }

  /** The query's envelope, with the reservation that it would be given today. */
  public Envelope repriced(PlannedQuery query) {
    FilteredTraffic matching = matching(query.measurement());
    Envelope envelope = query.envelope();
    Cost cost = priceAt(query, matching, matching.growthWithin(envelope)).highest();
    return envelope.withReservation(
        cost.counters(), cost.uplinkBytes(), envelope.reserved().reserves());
  }

  private SwitchLoads priceAt(PlannedQuery query, FilteredTraffic matching, double growth) {
    // Traffic that has used up its headroom is not given it again, which would make shares cheaper.
    double wholeGrowth = Math.max(1, Math.min(growth, snapshot.growth));
    return model.of(
        query.query(),
        query.envelope(),
        matching,
        growth,
        wholeGrowth,
        plan.switches(),
        snapshot.places);
  }

  /**
   * By number, the keys, memory and disk that some standing queries need inside their envelopes.
   * Coordinators guarantee a query only what the log has of these. One whose traffic is not seen at
   * present is left out, and so keeps what it has.
   */
  public Map<Long, Cost> atCoordinators(Predicate<PlannedQuery> wanted) {
    Map<Long, Cost> costs = new TreeMap<>();
    for (PlannedQuery query : holding(plan, snapshot)) {
      if (wanted.test(query) && matching(query.measurement()).seen) {
        List<PlannedQuery> alone = List.of(query);
        costs.put(
            query.number(),
            promisedAt(alone, widestGrowth(alone)).only(GUARANTEED::contains).highest());
      }
    }
    return costs;
  }

  /** About how many keys the query's answers could list inside its envelope. */
  public double listedKeys(PlannedQuery query) {
    List<PlannedQuery> alone = List.of(query);
    return Math.max(
        promisedAt(alone, widestGrowth(alone)).answerKeys,
        matching(query.measurement()).mostListedKeys(query.query(), query.envelope()));
  }

  private SwitchLoads today(List<PlannedQuery> sharing) {
    FilteredTraffic matching = matching(sharing.get(0).measurement());
    return sharing.stream()
        .map(each -> model.today(each.query(), each.envelope(), matching, plan.switches()))
        .reduce(SwitchLoads::share)
        .orElseThrow();
  }

  private static SwitchLoads error(
      TrafficSnapshot snapshot, SwitchLoads expected, SwitchLoads ofPairs, SwitchLoads held) {
    SwitchLoads error = new SwitchLoads(snapshot);
    for (int at : snapshot.places) {
      TrafficStats stats = snapshot.newest[at];
      if (stats == null || stats.forecast() || stats.epoch() < snapshot.epoch - 1) {
        continue;
      }
      // A table fills whatever counters are free, so only a switch that had to degrade proves a
      // need.
      double counters = stats.countersNeeded() - expected.at(Budget.COUNTERS, at);
      int ofHelpers = snapshot.helpers[at] > 0 ? Budgets.HELPER_COUNTERS : 0;
      error.counters[at] =
          Math.max(ofHelpers + stats.pairSample().size(), stats.throttled() > 0 ? counters : 0);
      double uplink = stats.reportBytes() - expected.uplinkBytes[at];
      boolean typical =
          stats.throttled() == 0 && stats.records() > TYPICAL_PART * snapshot.records[at];
      // In a large fleet some switch always has a bad epoch, and one full switch refuses
      // everything.
      double lasting = Math.max(0, snapshot.lastingReportBytes[at] - expected.uplinkBytes[at]);
      double growth =
          expected.uplinkBytes[at] > 0
              ? Math.min(snapshot.growth, held.uplinkBytes[at] / expected.uplinkBytes[at])
              : snapshot.growth;
      // A sum that reports little today may report much more at other traffic inside its envelope.
      double unused = uplink * ofPairs.uplinkBytes[at] / Math.max(1, expected.uplinkBytes[at]);
      error.uplinkBytes[at] = uplink > 0 ? lasting * Math.max(1, growth) : typical ? unused : 0;
    }
    return error;
  }

  /**
   * At each switch, the error times the part of the reports that {@code some} has of {@code all}.
   */
  private static SwitchLoads partOf(SwitchLoads error, SwitchLoads some, SwitchLoads all) {
    SwitchLoads part = error.copy();
    for (int at = 0; at < part.counters.length; at++) {
      double share = all.uplinkBytes[at] > 0 ? some.uplinkBytes[at] / all.uplinkBytes[at] : 1;
      part.counters[at] *= share;
      part.uplinkBytes[at] *= share;
    }
    return part;
  }

  private static Map<Long, List<PlannedQuery>> group(List<PlannedQuery> queries) {
    Map<Long, List<PlannedQuery>> groups = new HashMap<>();
    for (PlannedQuery query : queries) {
      groups.computeIfAbsent(query.measurement().id(), id -> new ArrayList<>(2)).add(query);
    }
    return groups;
  }

  private static Set<Long> union(Map<Long, ?> some, Map<Long, ?> others) {
    Set<Long> ids = new HashSet<>(some.keySet());
    ids.addAll(others.keySet());
    return ids;
  }
}
