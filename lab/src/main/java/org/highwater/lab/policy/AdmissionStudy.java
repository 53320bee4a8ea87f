package org.highwater.lab.policy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.highwater.admission.decision.Capacity;
import org.highwater.core.budget.Budget;
import org.highwater.core.budget.Verdict;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.query.Filter;
import org.highwater.core.query.Query;
import org.highwater.core.query.Range;
import org.highwater.core.time.Epochs;
import org.highwater.lab.mix.MixSeats;
import org.highwater.lab.mix.StandardMix;
import org.highwater.lab.oracle.Oracle.Claim;

/**
 * Checks admission against what then happens: submits the mix, churns it, fills what is left with
 * greedy queries, and cancels those again. A workload with a start epoch gets its mix while it is
 * idle.
 */
public final class AdmissionStudy {
  /** The greedy stop after this many refusals in a row. */
  private static final int REFUSALS = 25;

  private static final int CHURN_AN_EPOCH = Epochs.LENGTH_MS / 1000;

  /**
   * What came of it.
   *
   * @param refused of the mix and its replacements
   * @param notOk answers of all admitted queries
   */
  public record Result(int refused, int answers, int notOk, int greedy, int greedyAgain) {}

  private final Study study;
  private final PolicyRun simulation;
  private final MixSeats mix;
  private final MarkdownTable table;
  private final Map<String, Integer> notes = new TreeMap<>();
  private final List<Long> assessNanos = new ArrayList<>();
  private int refused;
  private int answers;
  private int notOk;

  public AdmissionStudy(Study study) {
    this.study = study;
    simulation = study.warm(study.workload());
    mix = new MixSeats(study.workload(), study.queries(), simulation::cancel);
    table =
        new MarkdownTable(
            study.out(),
            "epoch",
            "phase",
            "queries",
            "ok",
            "counters reserved",
            "needed",
            "uplink kB reserved",
            "used",
            "closing kB reserved",
            "left at close",
            "million reports reserved",
            "merged",
            "keys reserved",
            "listed");
  }

  public Result run() {
    mix.initial().forEach(this::seat);
    runEpochs("mix", false);
    runEpochs("churn", true);
    List<Query> greedy = fill();
    runEpochs("full", false);
    greedy.forEach(simulation::cancel);
    runEpochs("cancelled", false);
    Result result = new Result(refused, answers, notOk, greedy.size(), fill().size());
    long[] nanos = assessNanos.stream().mapToLong(Long::longValue).sorted().toArray();
    study.out().println();
    notes.forEach((note, count) -> study.out().printf("%d x %s%n", count, note));
    study
        .out()
        .printf(
            "%s%nAn assessment took %.2f ms at the median and %.1f ms at p99.%n",
            result, nanos[nanos.length / 2] / 1e6, nanos[nanos.length * 99 / 100] / 1e6);
    return result;
  }

  private void seat(StandardMix.Entry entry) {
    if (submit(mix.take(entry)) instanceof Verdict.Refused refusal) {
      refused++;
      notes.merge("refused for " + refusal.budget().label(), 1, Integer::sum);
    }
  }

  private Verdict submit(Query query) {
    long start = System.nanoTime();
    Verdict verdict = simulation.submit(query);
    assessNanos.add(System.nanoTime() - start);
    return verdict;
  }

  /** Unfiltered queries of the mix, made stricter and kept from sharing, until none fits. */
  private List<Query> fill() {
    List<Query> models = mix.queries().stream().filter(q -> q.filter().equals(Filter.ALL)).toList();
    List<Query> admitted = new ArrayList<>();
    for (int n = 0, inARow = 0; inARow < REFUSALS && n < 2_000; n++) {
      Query model = models.get(n % models.size());
      List<Range> nearlyAll = List.of(new Range(0, 65_534 - n));
      Query greedy =
          new Query(
              "greedy-" + n,
              model.key(),
              model.measure(),
              new Filter(List.of(), List.of(), nearlyAll, List.of(), List.of(), 0, 0),
              model.threshold(),
              model.epsilon() / 2,
              model.delta());
      boolean fits = submit(greedy) instanceof Verdict.Admitted;
      inARow = fits ? 0 : inARow + 1;
      if (fits) {
        admitted.add(greedy);
      }
    }
    return admitted;
  }

  private void runEpochs(String phase, boolean churning) {
    for (int done = 0; done < study.epochs(); done++) {
      for (int i = 0; churning && mix.canChurn() && i < CHURN_AN_EPOCH; i++) {
        seat(mix.nextArrival());
      }
      Capacity capacity = simulation.capacity();
      long epoch = simulation.epoch();
      EpochResult outcome = study.check(study.workload(), simulation.run());
      answers += outcome.claims().size();
      notOk += outcome.notOk().size();
      outcome.notOk().stream().limit(3).forEach(claim -> note(epoch, claim));
      table.row(
          epoch,
          phase,
          outcome.claims().size(),
          outcome.ok(),
          reserved(capacity, Budget.COUNTERS),
          outcome.highest(TrafficStats::countersNeeded),
          reserved(capacity, Budget.UPLINK) / 1000,
          outcome.highest(TrafficStats::reportBytes) / 1000,
          reserved(capacity, Budget.CLOSING_BURST) / 1000,
          outcome.drainMs() * VirtualSwitch.DRAIN_BYTES_PER_MS / 1000,
          reserved(capacity, Budget.MERGE) / 1e6,
          outcome.reports() / 1e6,
          reserved(capacity, Budget.ANSWER_KEYS),
          outcome.listedKeys());
    }
  }

  private void note(long epoch, Claim claim) {
    notes.put(
        "epoch %d, %s, epsilon %.3f for %s: %s"
            .formatted(
                epoch,
                claim.query().name(),
                claim.answer().epsilon(),
                claim.query().epsilon(),
                claim.answer().reason()),
        1);
  }

  static long reserved(Capacity capacity, Budget budget) {
    return capacity.budgets().get(budget.ordinal()).reserved();
  }
}
