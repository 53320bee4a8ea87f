package org.highwater.lab.policy;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.highwater.admission.AdmissionSettings;
import org.highwater.admission.decision.AdmissionPolicy;
import org.highwater.admission.decision.Capacity;
import org.highwater.agent.plan.CompiledPlan;
import org.highwater.agent.plan.SumSlot;
import org.highwater.aggregation.merge.LocalMerge;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.bound.PairLevels;
import org.highwater.core.budget.Budget;
import org.highwater.core.budget.Cost;
import org.highwater.core.budget.EnvelopeIncrease;
import org.highwater.core.budget.Verdict;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.FleetChanges;
import org.highwater.core.catalog.Member;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Measurement;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.planner.Planner;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.highwater.lab.oracle.Oracle.Claim;
import org.highwater.lab.traffic.Profile;
import org.highwater.lab.traffic.Workload;
import org.jspecify.annotations.Nullable;

/**
 * A whole network in virtual time, under one policy: the product's admission, meters, tuner and
 * coordinators, with no sockets, log or failures between them. Works on all threads of the common
 * pool, and gives the same result for the same seed.
 */
public final class PolicyRun {
  private static final int STATS_EPOCHS = 3;

  private final Workload workload;
  private final Policy policy;
  private final AdmissionPolicy admission;
  private final VirtualFleet fleet;
  private final List<VirtualSwitch> switches;
  private final List<PlannedQuery> queries = new ArrayList<>();
  private final Deque<List<TrafficStats>> stats = new ArrayDeque<>();
  private final Map<Long, Double> lastThresholds = new HashMap<>();
  private final Map<Long, Cost> reserved = new HashMap<>();
  private final PairLevels levels = new PairLevels();
  private final DeviceSet enrolled;
  private final List<Member> members;
  private final long secret;
  private long version = 1;
  private long epoch;
  private boolean refreshed;
  private double localPart;
  private @Nullable LocalMerge lastWithWindows;

  public PolicyRun(Workload workload, Policy policy, double headroom) {
    this.workload = workload;
    this.policy = policy;
    admission = new AdmissionPolicy(AdmissionSettings.withHeadroom(headroom));
    SplittableRandom random = new SplittableRandom(~workload.seed());
    secret = random.nextLong();
    fleet = new VirtualFleet(workload, 1, 0, policy, random);
    switches = fleet.switches;
    enrolled = DeviceSet.parse("0-" + (workload.switches() - 1));
    members =
        IntStream.range(0, workload.profile() == Profile.KESTREL ? 5 : 3)
            .mapToObj(index -> new Member("coordinator-" + index, "", "", "", "", true))
            .toList();
  }

  /** Each epoch has other traffic. Call it before the first has run. */
  public PolicyRun startingAt(long firstEpoch) {
    epoch = firstEpoch;
    return this;
  }

  /** The epoch that runs next. */
  public long epoch() {
    return epoch;
  }

  public Verdict assess(Query query) {
    return refreshed().assess(query, catalog());
  }

  /** Assesses the query, and adds it to the plan if it fits. */
  public Verdict submit(Query query) {
    Verdict verdict = assess(query);
    if (verdict instanceof Verdict.Admitted admitted) {
      reserved.put(version, verdict.cost());
      install(query, verdict.envelope(), admitted.ownMeasurement());
    }
    return verdict;
  }

  /** Adds a query whether it fits or not. */
  public void install(Query query, Envelope envelope) {
    install(query, envelope, false);
  }

  private void install(Query query, Envelope envelope, boolean ownMeasurement) {
    Plan sharedWith = ownMeasurement || policy == Policy.NO_SHARING ? Plan.NONE : catalog().plan();
    long number = version++;
    Measurement measurement = Planner.measurementFor(query, number, sharedWith);
    queries.add(
        new PlannedQuery(
            number, query, measurement, envelope, epoch, PlannedQuery.STANDING, version, version));
  }

  /** Takes effect from the next epoch. */
  public void cancel(Query query) {
    version++;
    queries.replaceAll(
        was ->
            was.query().equals(query) && was.lastEpoch() == PlannedQuery.STANDING
                ? new PlannedQuery(
                    was.number(),
                    query,
                    was.measurement(),
                    was.envelope(),
                    was.firstEpoch(),
                    epoch - 1,
                    was.addedVersion(),
                    version)
                : was);
  }

  /**
   * For fixed thresholds: sets each to this part of the query's, whatever that does to the bound.
   */
  void fixLocalThresholdsAt(double part) {
    localPart = part;
  }

  /** Leaves every switch with the backlog of a long outage. */
  void holdUp() {
    switches.forEach(VirtualSwitch::holdUp);
  }

  /** One epoch that the switches measure with full send buffers, and without any tuning. */
  EpochResult runInOutage(Workload traffic) {
    holdUp();
    fleet.coordinatorsDown = true;
    EpochResult result = run(traffic);
    fleet.coordinatorsDown = false;
    return result;
  }

  /** The last epoch's answers, had these switches failed at its close. */
  List<Claim> without(DeviceSet failed) {
    return merge(catalog().plan(), epoch - 1, enrolled.minus(failed)).claims();
  }

  public Plan plan() {
    return catalog().plan();
  }

  public Capacity capacity() {
    return refreshed().capacity(catalog());
  }

  Map<Integer, Long> reservedBySwitch(Budget budget) {
    return refreshed().reservedBySwitch(budget, catalog());
  }

  /** Leaves each switch only the counters that are reserved there, and so many besides. */
  void limitCountersToReserved(int besides) {
    reservedBySwitch(Budget.COUNTERS)
        .forEach((id, reserved) -> switches.get(id).limitCounters(reserved.intValue() + besides));
  }

  Envelope envelopeOf(long number) {
    return queries.stream()
        .filter(query -> query.number() == number)
        .findAny()
        .orElseThrow()
        .envelope();
  }

  /** Raises what the last epoch's answers call for, and returns how many envelopes grew. */
  public int raiseEnvelopes() {
    Map<Long, Envelope> raised =
        refreshed().raise(catalog()).map(EnvelopeIncrease::envelopes).orElse(Map.of());
    version++;
    queries.replaceAll(
        was ->
            raised.containsKey(was.number())
                ? was.withEnvelope(raised.get(was.number()), version)
                : was);
    return raised.size();
  }

  public EpochResult run() {
    return run(workload);
  }

  /** One epoch of other traffic through the same switches. */
  public EpochResult run(Workload traffic) {
    Plan plan = catalog().plan();
    fleet.run(traffic, epoch, plan, compile(plan.activeIn(epoch)));
    EpochResult outcome = merge(plan, epoch, enrolled);
    outcome
        .claims()
        .forEach(claim -> lastThresholds.put(claim.answer().query(), claim.answer().threshold()));
    outcome.claims().forEach(claim -> admission.hear(claim.answer()));
    stats.addLast(outcome.stats());
    if (stats.size() > STATS_EPOCHS) {
      stats.removeFirst();
    }
    refreshed = false;
    epoch++;
    queries.removeIf(query -> query.lastEpoch() < epoch - STATS_EPOCHS);
    return outcome;
  }

  private AdmissionPolicy refreshed() {
    if (!refreshed) {
      refreshed = true;
      admission.refresh(stats.stream().flatMap(List::stream).toList(), catalog());
    }
    return admission;
  }

  private Catalog catalog() {
    Plan plan = new Plan(version, 1, 0, secret, switches.size(), queries);
    return new Catalog(plan, enrolled, members, Set.of());
  }

  private CompiledPlan compile(List<PlannedQuery> active) {
    CompiledPlan program =
        new CompiledPlan(
            active,
            policy == Policy.EXACT ? planned -> 0 : levels.within(active, switches.size()),
            switches.size());
    if (policy != Policy.OURS) {
      for (SumSlot slot : program.sums) {
        int index = 0;
        for (PlannedQuery planned : active) {
          if (planned.measurement().id() == slot.id()) {
            double fixed =
                switch (planned.query().threshold()) {
                  case Threshold.Absolute _ -> planned.query().threshold().value();
                  case Threshold.Share _ -> 0;
                };
            double last = lastThresholds.getOrDefault(planned.number(), fixed);
            slot.allowances()[index++] = new BaselineErrorBudget(policy, planned, last, localPart);
          }
        }
      }
    }
    return program;
  }

  /** Windows carry on from the last epoch's merge, so with them each epoch is merged only once. */
  private LocalMerge mergeOf(Plan plan, long ofEpoch) {
    if (plan.activeIn(ofEpoch).stream().noneMatch(planned -> planned.query().hasWindow())) {
      lastWithWindows = null;
      Catalog catalog = new Catalog(plan, enrolled, List.of(), Set.of());
      return LocalMerge.onAllCores(ofEpoch, catalog, secret + ofEpoch);
    }
    Catalog catalog = new Catalog(plan, enrolled, List.of(), Set.of(), FleetChanges.NONE, reserved);
    if (lastWithWindows == null) {
      lastWithWindows = LocalMerge.onAllCores(ofEpoch, catalog, secret + ofEpoch);
    } else {
      lastWithWindows.close();
      lastWithWindows = lastWithWindows.next(catalog);
    }
    return lastWithWindows;
  }

  private EpochResult merge(Plan plan, long ofEpoch, DeviceSet contributors) {
    List<PlannedQuery> active = plan.activeIn(ofEpoch);
    Map<Long, Query> byNumber = new HashMap<>();
    active.forEach(planned -> byNumber.put(planned.number(), planned.query()));
    LocalMerge merge = mergeOf(plan, ofEpoch);
    contributors.stream()
        .forEach(id -> switches.get(id).frames.forEach(frame -> merge.add(id, frame)));
    List<Claim> claims =
        merge.merge().stream()
            .map(answer -> new Claim(requireNonNull(byNumber.get(answer.query())), answer))
            .toList();
    List<TrafficStats> all = switches.stream().map(each -> each.stats).toList();
    if (policy == Policy.POLLING) {
      return Polling.outcome(switches, active, claims, all);
    }
    long busiest =
        switches.stream()
            .mapToLong(each -> each.frames.stream().mapToLong(frame -> frame.length).sum())
            .max()
            .orElse(0);
    long backlog = switches.stream().mapToLong(each -> each.backlog).max().orElse(0);
    long drainMs = backlog / VirtualSwitch.DRAIN_BYTES_PER_MS;
    return new EpochResult(claims, all, merge.bytes(), busiest, drainMs, merge.reports(), 0);
  }
}
