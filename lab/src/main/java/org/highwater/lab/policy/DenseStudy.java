package org.highwater.lab.policy;

import java.util.ArrayList;
import java.util.List;
import org.highwater.core.budget.Verdict;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.query.Query;
import org.highwater.lab.mix.Examples;
import org.highwater.lab.mix.StandardMix;

/** What fits on full links: the two example queries, a tighter distinct count, and the mix. */
public final class DenseStudy {
  private static final double[] EPSILONS = {0.05, 0.25, 0.3, 0.35, 0.4, 0.45, 0.5};

  private DenseStudy() {}

  /** Whether both example queries were admitted and every answer was ok. */
  public static boolean run(Study study) {
    PolicyRun simulation = study.warm(study.workload());
    boolean admitted = simulation.submit(Examples.HEAVY_PREFIXES) instanceof Verdict.Admitted;
    MarkdownTable verdicts =
        new MarkdownTable(study.out(), "over 2,000 destinations at", "uplink kB", "verdict");
    Query tightest = null;
    for (double epsilon : EPSILONS) {
      Query query = Examples.SUPERSPREADERS.withEpsilon(epsilon);
      Verdict verdict = simulation.assess(query);
      String words = verdict instanceof Verdict.Refused refused ? refused.detail() : "fits";
      verdicts.row(epsilon, verdict.cost().uplinkBytes() / 1000, words);
      tightest = tightest == null && verdict instanceof Verdict.Admitted ? query : tightest;
    }
    MarkdownTable table =
        new MarkdownTable(
            study.out(),
            "beside heavy prefixes",
            "queries",
            "ok",
            "uplink kB",
            "ms to drain",
            "counters needed");
    boolean ok = true;
    List<Query> mix = new ArrayList<>(StandardMix.queries(study.workload(), study.queries()));
    mix.removeAll(List.of(Examples.HEAVY_PREFIXES, Examples.SUPERSPREADERS.withEpsilon(0.5)));
    if (tightest != null) {
      simulation.submit(tightest);
      ok = runEpochs(study, simulation, table, "the distinct count at " + tightest.epsilon());
      List<Query> beside = submitAll(simulation, mix);
      ok &=
          runEpochs(study, simulation, table, "and " + beside.size() + " of the mix, in its order");
      beside.forEach(simulation::cancel);
      simulation.cancel(tightest);
    }
    admitted &=
        simulation.submit(Examples.SUPERSPREADERS.withEpsilon(0.5)) instanceof Verdict.Admitted;
    ok &= runEpochs(study, simulation, table, "the distinct count at 0.5");
    int fitted = submitAll(simulation, mix).size();
    ok &= runEpochs(study, simulation, table, "and " + fitted + " of the mix, in its order");
    return admitted && ok;
  }

  /** Returns those that were admitted. */
  private static List<Query> submitAll(PolicyRun simulation, List<Query> queries) {
    List<Query> admitted = new ArrayList<>();
    for (Query query : queries) {
      if (simulation.submit(query) instanceof Verdict.Admitted) {
        admitted.add(query);
      }
    }
    return admitted;
  }

  private static boolean runEpochs(
      Study study, PolicyRun simulation, MarkdownTable table, String what) {
    boolean ok = true;
    for (int epoch = 0; epoch < study.epochs(); epoch++) {
      EpochResult outcome = study.check(study.workload(), simulation.run());
      ok &= outcome.notOk().isEmpty();
      table.row(
          what,
          outcome.claims().size(),
          outcome.ok(),
          outcome.highest(TrafficStats::reportBytes) / 1000,
          outcome.drainMs(),
          outcome.highest(TrafficStats::countersNeeded));
    }
    return ok;
  }
}
