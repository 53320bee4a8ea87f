package org.highwater.lab.policy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.highwater.coordinator.admit.Budget;
import org.highwater.coordinator.admit.Verdict;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.flow.SwitchCensus;
import org.highwater.core.plan.Envelope;
import org.highwater.core.query.Query;
import org.highwater.lab.mix.StandardMix;
import org.highwater.lab.oracle.Demand;
import org.highwater.lab.oracle.Oracle.Claim;
import org.highwater.lab.oracle.Replay;
import org.highwater.lab.traffic.Event;
import org.highwater.lab.traffic.Workload;

/**
 * Holds admission to its envelopes: submits the mix, and then really runs it at the traffic that
 * the headroom promised, through a storm beyond that, and through a collapse.
 */
public final class EnvelopeStudy {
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
            "counters needed",
            "uplink kB",
            "million reports");
  }

  /** Returns how many answers were not ok although their traffic was inside their envelope. */
  public int run() {
    Workload usual = study.workload();
    for (Query query : StandardMix.queries(usual, study.queries())) {
      Verdict verdict = simulation.submit(query);
      envelopes.put(query, verdict.envelope());
      if (verdict instanceof Verdict.Refused refusal) {
        notes.add(query.name() + " was refused for " + refusal.budget().label());
      }
    }
    for (Budget budget : List.of(Budget.COUNTERS, Budget.UPLINK, Budget.MERGE)) {
      long reserved = simulation.capacity().budgets().get(budget.ordinal()).reserved();
      notes.add("reserved of %s: %,d".formatted(budget.label(), reserved));
    }
    runEpochs("as admitted", usual);
    runEpochs("times the headroom", usual.withLoad(usual.load() * study.headroom()));
    runEpochs("as admitted", usual);
    runEpochs("storm, tripled", usual.with(stormNow(Event.Kind.STORM_UP)));
    runEpochs("as admitted", usual);
    runEpochs("storm, a fifth", usual.with(stormNow(Event.Kind.STORM_DOWN)));
    study.out().println();
    notes.forEach(study.out()::println);
    return broken;
  }

  private Event stormNow(Event.Kind kind) {
    return new Event(kind, simulation.epoch(), Event.FOREVER);
  }

  private void runEpochs(String phase, Workload traffic) {
    for (int done = 0; done < study.epochs(); done++) {
      long epoch = simulation.epoch();
      EpochResult outcome = study.check(traffic, simulation.run(traffic));
      int inside = countInside(outcome.notOk(), traffic, epoch);
      broken += inside;
      table.row(
          phase,
          outcome.claims().size(),
          outcome.ok(),
          outcome.notOk().stream().filter(claim -> !claim.query().measure().isDistinct()).count(),
          inside,
          outcome.highest(SwitchCensus::countersNeeded),
          outcome.highest(SwitchCensus::reportBytes) / 1000,
          outcome.reports() / 1e6);
    }
  }

  private int countInside(List<Claim> claims, Workload traffic, long epoch) {
    if (claims.isEmpty()) {
      return 0;
    }
    DeviceSet all = DeviceSet.parse("0-" + (traffic.switches() - 1));
    List<Demand> demands =
        Demand.of(Replay.of(traffic), epoch, all, claims.stream().map(Claim::query).toList());
    int inside = 0;
    for (int i = 0; i < claims.size(); i++) {
      Query query = claims.get(i).query();
      Envelope envelope = envelopes.get(query);
      if (demands.get(i).total() <= envelope.total()
          && demands.get(i).busiestSwitch() <= envelope.busiestSwitch()) {
        inside++;
        notes.add(
            "epoch %d, %s, inside its envelope: epsilon %.3f for %s"
                .formatted(epoch, query.name(), claims.get(i).answer().epsilon(), query.epsilon()));
      }
    }
    return inside;
  }
}
