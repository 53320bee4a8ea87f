package org.highwater.lab.policy;

import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.plan.Envelope;
import org.highwater.core.query.Query;
import org.highwater.lab.mix.StandardMix;
import org.highwater.lab.traffic.Workload;

/**
 * One trace and the same budgets through many policies. Only the mix's sums take part, since fixed
 * thresholds, packet sampling and polling cannot answer a distinct count at all. Nothing is
 * refused, so a policy that overruns a budget shows it as degraded answers.
 */
public final class Comparison {
  private Comparison() {}

  /** Each policy's last epoch. */
  public static Map<Policy, EpochResult> run(Study study, List<Policy> policies) {
    Workload workload = study.workload();
    List<Query> sums =
        StandardMix.queries(workload, study.queries()).stream()
            .filter(query -> !query.measure().isDistinct())
            .toList();
    Map<Query, Envelope> envelopes = envelopes(study, workload, sums);
    MarkdownTable table =
        new MarkdownTable(
            study.out(),
            "policy",
            "ok of " + sums.size(),
            "MB an epoch",
            "kB, busiest switch",
            "ms to drain",
            "million reports",
            "counters needed");
    Map<Policy, EpochResult> outcomes = new EnumMap<>(Policy.class);
    for (Policy policy : policies) {
      EpochResult outcome = study.check(workload, run(study, workload, policy, envelopes));
      outcomes.put(policy, outcome);
      long down = outcome.downstreamBytes() / 1_000_000;
      table.row(
          policy.description() + (down > 0 ? " (and " + down + " MB down)" : ""),
          outcome.ok(),
          outcome.frameBytes() / 1e6,
          outcome.busiestFrameBytes() / 1000,
          outcome.drainMs(),
          outcome.reports() / 1e6,
          outcome.highest(TrafficStats::countersNeeded));
    }
    if (outcomes.containsKey(Policy.OURS)) {
      PacketSampling sampling = PacketSampling.fillingTheBusiestLink(outcomes.get(Policy.OURS));
      table.row(
          "uniform packet sampling, 1 in " + sampling.rate() + " (by its bound; not run)",
          sampling.answerable().size(),
          sampling.bytes() / 1e6,
          sampling.busiestBytes() / 1000,
          0,
          sampling.samples() / 1e6,
          0);
      envelopes.keySet().retainAll(sampling.answerable());
      EpochResult same = run(study, workload, Policy.OURS, envelopes);
      table.row(
          "ours, on just the queries that sampling can answer",
          same.ok(),
          same.frameBytes() / 1e6,
          same.busiestFrameBytes() / 1000,
          same.drainMs(),
          same.reports() / 1e6,
          same.highest(TrafficStats::countersNeeded));
    }
    return outcomes;
  }

  /** What admission would state for each query. */
  static Map<Query, Envelope> envelopes(Study study, Workload workload, List<Query> queries) {
    PolicyRun empty = study.warm(workload);
    Map<Query, Envelope> envelopes = new LinkedHashMap<>();
    queries.forEach(query -> envelopes.put(query, empty.assess(query).envelope()));
    return envelopes;
  }

  /** The last of the study's epochs, after one more for the policy to learn the traffic. */
  static EpochResult run(
      Study study, Workload workload, Policy policy, Map<Query, Envelope> queries) {
    PolicyRun simulation = new PolicyRun(workload, policy, study.headroom());
    queries.forEach(simulation::install);
    for (int epoch = 0; epoch < study.epochs(); epoch++) {
      simulation.run();
    }
    return simulation.run();
  }
}
