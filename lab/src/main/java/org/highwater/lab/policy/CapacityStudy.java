package org.highwater.lab.policy;

import static java.util.Objects.requireNonNull;
import static org.highwater.lab.policy.AdmissionStudy.reserved;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import org.highwater.admission.decision.Capacity;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.budget.Budget;
import org.highwater.core.budget.Verdict;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.plan.Budgets;
import org.highwater.core.query.Query;
import org.highwater.lab.mix.MixSeats;
import org.highwater.lab.mix.StandardMix;
import org.highwater.lab.oracle.Demand;
import org.highwater.lab.oracle.Oracle.Claim;
import org.highwater.lab.oracle.Replay;
import org.highwater.lab.traffic.Event;
import org.highwater.lab.traffic.Workload;

/**
 * Follows how much of the mix stands: as it is submitted, after ten minutes' churn, at the traffic
 * that the headroom promised, through a storm of 30 epochs' churn, and afterwards. A phase's
 * arrivals are spread over the epochs that the study runs for it. Envelopes are raised as
 * coordinators would.
 */
public final class CapacityStudy {
  /** Ten minutes of churn, at one query a second. */
  private static final int CALM_ARRIVALS = 600;

  /** Thirty epochs of churn, at one query a second. */
  private static final int STORM_ARRIVALS = 150;

  /**
   * Of the headroom. A switch's traffic varies by 5%, so this keeps most inside their envelopes.
   */
  private static final double NEARLY_ALL = 0.95;

  /**
   * What came of it.
   *
   * @param admitted of the mix, as it was first submitted
   * @param fewestInStorm standing queries
   * @param lowEnvelopes those that were below the traffic of the epoch before their first
   * @param notOkInside answers that were not ok although their traffic was inside their envelope
   */
  public record Result(
      int admitted,
      int afterChurn,
      int fewestInStorm,
      int envelopes,
      int lowEnvelopes,
      int notOkInside) {}

  private final Study study;
  private final PolicyRun simulation;
  private final MixSeats mix;
  private final MarkdownTable table;
  private final Set<Query> issued = new HashSet<>();
  private final Map<String, List<String>> notes = new TreeMap<>();
  private boolean confined;
  private int refused;
  private int envelopes;
  private int lowEnvelopes;
  private int notOkInside;

  public CapacityStudy(Study study) {
    this.study = study;
    simulation = study.warm(study.workload());
    mix = new MixSeats(study.workload(), study.queries(), simulation::cancel);
    table =
        new MarkdownTable(
            study.out(),
            "phase",
            "refused",
            "standing",
            "ok",
            "outside envelope",
            "raised",
            "counters reserved",
            "needed",
            "uplink kB reserved",
            "used",
            "closing kB reserved",
            "million reports reserved",
            "merged",
            "most of a switch's reserved counters needed",
            "of its reserved uplink used");
  }

  public Result run() {
    Workload usual = study.workload();
    mix.initial().forEach(entry -> seat("mix", entry));
    int admitted = runPhase("mix", usual, 0);
    runPhase("churn", usual, CALM_ARRIVALS);
    int afterChurn = simulation.capacity().queries();
    runPhase("times the headroom", usual.withLoad(usual.load() * study.headroom()), 0);
    Workload storm = usual.with(new Event(Event.Kind.STORM_UP, simulation.epoch(), Event.FOREVER));
    runEpoch("storm", storm);
    int fewestInStorm = runPhase("storm", storm, STORM_ARRIVALS);
    // Admission remembers three epochs.
    for (int epoch = 0; epoch < 3; epoch++) {
      runEpoch("calm again", usual);
    }
    runPhase("churn again", usual, CALM_ARRIVALS);
    return summarize(admitted, afterChurn, fewestInStorm);
  }

  /**
   * Tests whether what is reserved is enough. A switch's tables and filters grow into any counters
   * that are free, so what it holds says little. In the last phase it has only those reserved.
   */
  public Result runConfined() {
    Workload usual = study.workload();
    mix.initial().forEach(entry -> seat("mix", entry));
    int admitted = runPhase("mix", usual, 0);
    int afterChurn = runPhase("churn", usual, CALM_ARRIVALS);
    Workload high = usual.withLoad(usual.load() * study.headroom() * NEARLY_ALL);
    runPhase("nearly the headroom", high, 0);
    confined = true;
    return summarize(admitted, afterChurn, runPhase("only the reserved counters", high, 0));
  }

  private Result summarize(int admitted, int afterChurn, int fewestInStorm) {
    Result result =
        new Result(admitted, afterChurn, fewestInStorm, envelopes, lowEnvelopes, notOkInside);
    study.out().println();
    notes.forEach(
        (what, names) ->
            study
                .out()
                .printf(
                    "%d x %s: %s%n",
                    names.size(), what, names.subList(0, Math.min(8, names.size()))));
    study.out().println(result);
    return result;
  }

  /** Returns the fewest queries that stood in any of its epochs. */
  private int runPhase(String phase, Workload traffic, int arrivals) {
    int fewest = Integer.MAX_VALUE;
    for (int done = 0; done < study.epochs(); done++) {
      for (int i = 0; mix.canChurn() && i < arrivals / study.epochs(); i++) {
        seat(phase, mix.nextArrival());
      }
      fewest = Math.min(fewest, runEpoch(phase, traffic));
    }
    return fewest;
  }

  private void seat(String phase, StandardMix.Entry entry) {
    Verdict verdict = simulation.submit(mix.take(entry));
    if (verdict instanceof Verdict.Refused refusal) {
      refused++;
      note(
          "refused for %s in %s".formatted(refusal.budget().label(), phase),
          "%s (%.0f of %.0f)"
              .formatted(entry.query().name(), refusal.needed(), refusal.available()));
    } else {
      issued.add(entry.query());
    }
  }

  private int runEpoch(String phase, Workload traffic) {
    Capacity capacity = simulation.capacity();
    Map<Integer, Long> counters = simulation.reservedBySwitch(Budget.COUNTERS);
    Map<Integer, Long> uplink = simulation.reservedBySwitch(Budget.UPLINK);
    int unreservable =
        Budgets.COUNTERS - (int) capacity.budgets().get(Budget.COUNTERS.ordinal()).limit();
    if (confined) {
      simulation.limitCountersToReserved(unreservable);
    }
    EpochResult outcome = study.check(traffic, simulation.run(traffic));
    long outside =
        outcome.claims().stream().filter(claim -> !isInside(claim, stated(claim))).count();
    checkNewEnvelopes(outcome, traffic);
    checkNotOk(outcome, traffic, phase);
    issued.clear();
    table.row(
        phase,
        refused,
        outcome.claims().size(),
        outcome.ok(),
        outside,
        simulation.raiseEnvelopes(),
        reserved(capacity, Budget.COUNTERS),
        outcome.highest(TrafficStats::countersNeeded),
        reserved(capacity, Budget.UPLINK) / 1000,
        outcome.highest(TrafficStats::reportBytes) / 1000,
        reserved(capacity, Budget.CLOSING_BURST) / 1000,
        reserved(capacity, Budget.MERGE) / 1e6,
        outcome.reports() / 1e6,
        mostUsed(outcome, counters, stats -> stats.countersNeeded() - unreservable),
        mostUsed(outcome, uplink, TrafficStats::reportBytes));
    refused = 0;
    return outcome.claims().size();
  }

  private void checkNewEnvelopes(EpochResult outcome, Workload traffic) {
    List<Claim> first =
        outcome.claims().stream().filter(claim -> issued.contains(claim.query())).toList();
    List<Demand> demands = demands(first, traffic, simulation.epoch() - 2);
    envelopes += first.size();
    for (int i = 0; i < first.size(); i++) {
      if (!isInside(first.get(i), demands.get(i))) {
        lowEnvelopes++;
        note("issued too low", first.get(i).query().name());
      }
    }
  }

  private void checkNotOk(EpochResult outcome, Workload traffic, String phase) {
    List<Claim> notOk = outcome.notOk();
    List<Demand> demands = demands(notOk, traffic, simulation.epoch() - 1);
    for (int i = 0; i < notOk.size(); i++) {
      if (isInside(notOk.get(i), demands.get(i))) {
        notOkInside++;
        note(
            "not ok inside its envelope in " + phase,
            notOk.get(i).query().name() + ": " + notOk.get(i).answer().reason());
      }
    }
  }

  /** The oracle's count for that epoch. Without the oracle, the answers' own traffic stands in. */
  private List<Demand> demands(List<Claim> claims, Workload traffic, long epoch) {
    if (!study.checked()) {
      return claims.stream().map(CapacityStudy::stated).toList();
    }
    DeviceSet all = DeviceSet.parse("0-" + (traffic.switches() - 1));
    return Demand.of(Replay.of(traffic), epoch, all, claims.stream().map(Claim::query).toList());
  }

  private static Demand stated(Claim claim) {
    Answer.Traffic traffic = claim.answer().traffic();
    return new Demand(requireNonNull(traffic).total(), traffic.busiestSwitch());
  }

  private boolean isInside(Claim claim, Demand demand) {
    return demand.isInside(simulation.envelopeOf(claim.answer().query()));
  }

  /** The highest ratio of any switch's use to its own reservation. */
  private static double mostUsed(
      EpochResult outcome, Map<Integer, Long> reserved, ToIntFunction<TrafficStats> used) {
    return outcome.stats().stream()
        .mapToDouble(
            stats -> (double) used.applyAsInt(stats) / reserved.getOrDefault(stats.device(), 1L))
        .max()
        .orElse(0);
  }

  private void note(String what, String name) {
    notes.computeIfAbsent(what, unused -> new ArrayList<>()).add(name);
  }
}
