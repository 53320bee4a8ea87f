package org.highwater.lab.windows;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.highwater.core.budget.Verdict;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.highwater.lab.mix.StandardMix;
import org.highwater.lab.oracle.Oracle.Claim;
import org.highwater.lab.policy.EpochResult;
import org.highwater.lab.policy.MarkdownTable;
import org.highwater.lab.policy.PolicyRun;
import org.highwater.lab.policy.Study;

/**
 * Submits the mix's sums over a window of the study's epochs, with the same shares and rates, and
 * runs until that is full. The oracle recounts the full window.
 */
public final class WindowStudy {
  /**
   * What came of it.
   *
   * @param forFullWindow those of the admitted that were promised nothing before it
   * @param notOk answers that were promised to be ok, and were not
   */
  public record Result(int sums, int admitted, int forFullWindow, int notOk, int listedKeys) {}

  private WindowStudy() {}

  public static Result run(Study study) {
    PolicyRun network = study.warm(study.workload());
    List<Query> sums =
        new StandardMix(study.workload(), study.queries())
            .initial().stream()
                .map(StandardMix.Entry::query)
                .filter(query -> !query.measure().isDistinct())
                .map(query -> over(study.epochs(), query))
                .toList();
    Set<Query> forFullWindow = new HashSet<>();
    Map<String, Integer> refusals = new TreeMap<>();
    for (Query query : sums) {
      Verdict verdict = network.submit(query);
      if (verdict instanceof Verdict.Refused refusal) {
        refusals.merge(refusal.budget().label(), 1, Integer::sum);
      } else if (verdict.envelope().needsFullWindow()) {
        forFullWindow.add(query);
      }
    }
    study.out().printf("Refused, of %d sums: %s%n%n", sums.size(), refusals);
    MarkdownTable table =
        new MarkdownTable(study.out(), "epochs", "queries", "ok", "promised but not ok", "reports");
    int notOk = 0;
    for (int filled = 1; ; filled++) {
      EpochResult outcome = network.run();
      boolean full = filled >= study.epochs();
      List<Claim> broken =
          outcome.notOk().stream()
              .filter(claim -> full || !forFullWindow.contains(claim.query()))
              .toList();
      notOk += broken.size();
      table.row(filled, outcome.claims().size(), outcome.ok(), broken.size(), outcome.reports());
      if (full) {
        broken.forEach(claim -> note(study, claim));
        study.check(study.workload(), outcome);
        Result result =
            new Result(
                sums.size(),
                outcome.claims().size(),
                forFullWindow.size(),
                notOk,
                outcome.listedKeys());
        study.out().printf("%n%s%n", result);
        return result;
      }
    }
  }

  private static Query over(int epochs, Query query) {
    Query longer = query.withWindowEpochs(epochs);
    return switch (query.threshold()) {
      case Threshold.Absolute _ -> longer.withThreshold(epochs * query.threshold().value());
      case Threshold.Share _ -> longer;
    };
  }

  private static void note(Study study, Claim claim) {
    study
        .out()
        .printf(
            "%s has an epsilon of %.3f for %s: %s%n",
            claim.query().name(),
            claim.answer().epsilon(),
            claim.query().epsilon(),
            claim.answer().reason());
  }
}
