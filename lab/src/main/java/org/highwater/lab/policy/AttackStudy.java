package org.highwater.lab.policy;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import org.highwater.core.answer.Answer;
import org.highwater.core.plan.Envelope;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.highwater.lab.mix.Examples;
import org.highwater.lab.traffic.Event;
import org.highwater.lab.traffic.EventRecords;
import org.highwater.lab.traffic.Workload;

/** The three spread attacks in their first epoch, and what fixed local thresholds make of them. */
public final class AttackStudy {
  /** Operators commonly alert where one switch alone sees this part of the threshold. */
  private static final double[] LOCAL_PARTS = {0.01, 0.001};

  private final Study study;
  private final MarkdownTable table;

  public AttackStudy(Study study) {
    this.study = study;
    table =
        new MarkdownTable(
            study.out(),
            "attack",
            "policy",
            "attack listed",
            "decoys listed",
            "epsilon",
            "kB",
            "kB, busiest switch");
  }

  /** Whether our policy listed every attack and no decoy. */
  public boolean run() {
    Query prefixes = Examples.HEAVY_PREFIXES;
    Threshold absolute = Threshold.absolute(EventRecords.evenThreshold(study.workload()));
    Query even =
        new Query(
            "even", prefixes.key(), prefixes.measure(), prefixes.filter(), absolute, 0.1, 1e-6);
    Query proportional = prefixes.withThreshold(0.00025).withEpsilon(0.25);
    boolean first =
        attack(Event.Kind.SPREAD_EVEN, even, EventRecords.EVEN_VICTIM, "198.19.1[789]\\..*");
    boolean second =
        attack(
            Event.Kind.SPREAD_PROPORTIONAL,
            proportional,
            EventRecords.PROPORTIONAL_VICTIM,
            "198.19.3[345]\\..*");
    boolean third =
        attack(
            Event.Kind.SPREAD_SCAN,
            Examples.SUPERSPREADERS,
            EventRecords.SCANNER,
            "198.18.0.1[789]");
    return first && second && third;
  }

  private boolean attack(Event.Kind kind, Query query, String victim, String decoys) {
    Map<Query, Envelope> planned = Comparison.envelopes(study, study.workload(), List.of(query));
    Workload attacked = study.workload().with(new Event(kind, study.epochs(), 1));
    EpochResult ours = study.check(attacked, Comparison.run(study, attacked, Policy.OURS, planned));
    boolean right = row(kind, "ours", ours, victim, decoys);
    if (query.measure().isDistinct()) {
      // A switch sees one destination, so the only local threshold that lets it through is none.
      EpochResult exact = Comparison.run(study, attacked, Policy.EXACT, planned);
      row(kind, "no local threshold: every pair", study.check(attacked, exact), victim, decoys);
      return right;
    }
    EpochResult fixed =
        study.check(attacked, Comparison.run(study, attacked, Policy.FIXED, planned));
    row(kind, "fixed, low enough for the bound", fixed, victim, decoys);
    for (double part : LOCAL_PARTS) {
      PolicyRun coarse = new PolicyRun(attacked, Policy.FIXED, study.headroom());
      planned.forEach(coarse::install);
      coarse.fixLocalThresholdsAt(part);
      EpochResult outcome = null;
      for (int epoch = 0; epoch <= study.epochs(); epoch++) {
        outcome = coarse.run();
      }
      row(
          kind,
          "fixed at " + 100 * part + "% of the threshold",
          requireNonNull(outcome),
          victim,
          decoys);
    }
    return right;
  }

  private boolean row(
      Event.Kind kind, String policy, EpochResult outcome, String victim, String decoys) {
    Answer answer = outcome.claims().get(0).answer();
    // A wide bound lists every key that it cannot rule out; an alert needs the threshold's band.
    double floor = answer.threshold() * (1 - outcome.claims().get(0).query().epsilon());
    List<String> keys =
        answer.keys().stream()
            .filter(key -> answer.status() == Answer.Status.OK || key.lower() >= floor)
            .map(key -> key.key().get(0).toString())
            .toList();
    long decoysListed = keys.stream().filter(key -> key.matches(decoys)).count();
    table.row(
        kind,
        policy,
        keys.contains(victim) ? "yes" : "no",
        decoysListed,
        answer.epsilon(),
        outcome.frameBytes() / 1000,
        outcome.busiestFrameBytes() / 1000);
    return keys.contains(victim) && decoysListed == 0 && answer.status() == Answer.Status.OK;
  }
}
