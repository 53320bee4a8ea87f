package org.highwater.lab.policy;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.budget.Budget;
import org.highwater.core.budget.Verdict;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.plan.Envelope;
import org.highwater.core.query.Query;
import org.highwater.lab.mix.StandardMix;
import org.highwater.lab.oracle.Demand;
import org.highwater.lab.oracle.Oracle.Claim;
import org.highwater.lab.oracle.Replay;
import org.highwater.lab.traffic.Event;
import org.highwater.lab.traffic.Workload;

/**
 * Checks admission against its envelopes: submits the mix, and then really runs it at the traffic
 * that the headroom promised, through storms beyond that, with an outage's backlog, and through a
 * collapse. Each epoch is also merged without a third of the switches.
 */
public final class EnvelopeStudy {
  /** After the first storm only the first part of the mix is kept. */
  private static final int KEPT_ONE_IN = 10;

  private final Study study;
  private final PolicyRun simulation;
  private final Map<Query, Envelope> envelopes = new HashMap<>();
  private final List<String> notes = new ArrayList<>();
  private final MarkdownTable table;
  private int broken;

  public EnvelopeStudy(Study study) {
    this.study = study;
    simulation = study.warm(study.workload());
    table =
        new MarkdownTable(
            study.out(),
            "traffic",
            "queries",
            "ok",
            "sums not ok",
            "not ok inside their envelope",
            "the same, without a third",
            "worst epsilon, times that asked",
            "counters needed",
            "uplink kB",
            "ms to drain",
            "million reports");
  }

  /** Returns how many answers were not ok although their traffic was inside their envelope. */
  public int run() {
    Workload usual = study.workload();
    List<Query> mix = StandardMix.queries(usual, study.queries());
    mix.forEach(this::submit);
    for (Budget budget : List.of(Budget.COUNTERS, Budget.UPLINK, Budget.MERGE)) {
      long reserved = simulation.capacity().budgets().get(budget.ordinal()).reserved();
      notes.add("reserved of %s: %,d".formatted(budget.label(), reserved));
    }
    runEpochs("as admitted", usual);
    runEpochs("times the headroom", usual.withLoad(usual.load() * study.headroom()));
    runEpochs("as admitted", usual);
    runEpochs("storm, tripled", usual.with(stormNow(Event.Kind.STORM_UP)));
    // What is admitted in a storm is inside its envelope in the next, beside others that are not.
    List<Query> renewed = mix.subList(mix.size() / KEPT_ONE_IN, mix.size());
    renewed.forEach(simulation::cancel);
    renewed.forEach(envelopes::remove);
    renewed.stream().filter(query -> query.name().hashCode() % 3 == 0).forEach(this::submit);
    runEpochs("as admitted", usual);
    renewed.stream().filter(query -> !envelopes.containsKey(query)).forEach(this::submit);
    runEpochs("refilled", usual);
    simulation.holdUp();
    runEpochs("storm after an outage", usual.with(stormNow(Event.Kind.STORM_UP)));
    runEpochs("as admitted", usual);
    runEpochs("storm, a fifth", usual.with(stormNow(Event.Kind.STORM_DOWN)));
    study.out().println();
    notes.forEach(study.out()::println);
    return broken;
  }

  private void submit(Query query) {
    Verdict verdict = simulation.submit(query);
    if (verdict instanceof Verdict.Refused refusal) {
      notes.add(query.name() + " was refused for " + refusal.budget().label());
    } else {
      envelopes.put(query, verdict.envelope());
    }
  }

  private Event stormNow(Event.Kind kind) {
    return new Event(kind, simulation.epoch(), Event.FOREVER);
  }

  private void runEpochs(String phase, Workload traffic) {
    for (int done = 0; done < study.epochs(); done++) {
      long epoch = simulation.epoch();
      EpochResult outcome = study.check(traffic, simulation.run(traffic));
      int inside = countInside(outcome.notOk(), traffic, epoch);
      int insideWithout = countInside(degradedWithoutAThird(epoch), traffic, epoch);
      broken += inside + insideWithout;
      table.row(
          phase,
          outcome.claims().size(),
          outcome.ok(),
          outcome.notOk().stream().filter(claim -> !claim.query().measure().isDistinct()).count(),
          inside,
          insideWithout,
          outcome.claims().stream()
              .mapToDouble(claim -> claim.answer().epsilon() / claim.query().epsilon())
              .max()
              .orElse(0),
          outcome.highest(TrafficStats::countersNeeded),
          outcome.highest(TrafficStats::reportBytes) / 1000,
          outcome.drainMs(),
          outcome.reports() / 1e6);
    }
  }

  private List<Claim> degradedWithoutAThird(long epoch) {
    int third = study.workload().switches() / 3;
    long first = epoch % 3 * third;
    return simulation.without(DeviceSet.parse(first + "-" + (first + third))).stream()
        .filter(claim -> claim.answer().status() == Answer.Status.DEGRADED)
        .toList();
  }

  private int countInside(List<Claim> claims, Workload traffic, long epoch) {
    DeviceSet all = DeviceSet.parse("0-" + (traffic.switches() - 1));
    List<Demand> demands =
        Demand.of(Replay.of(traffic), epoch, all, claims.stream().map(Claim::query).toList());
    int inside = 0;
    for (int i = 0; i < claims.size(); i++) {
      Query query = claims.get(i).query();
      Answer answer = claims.get(i).answer();
      if (demands.get(i).isInside(requireNonNull(envelopes.get(query)))) {
        inside++;
        notes.add(
            "epoch %d, %s, inside its envelope, from switches %s: epsilon %.3f for %s; %s"
                .formatted(
                    epoch,
                    query.name(),
                    answer.contributors(),
                    answer.epsilon(),
                    query.epsilon(),
                    answer.reason()));
      }
    }
    return inside;
  }
}
