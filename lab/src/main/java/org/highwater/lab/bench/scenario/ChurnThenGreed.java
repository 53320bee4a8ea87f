package org.highwater.lab.bench.scenario;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.highwater.core.query.Field;
import org.highwater.core.query.Filter;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.highwater.lab.bench.drive.Operators;
import org.highwater.lab.bench.drive.Submission;
import org.highwater.lab.bench.drive.Submission.Purpose;
import org.highwater.lab.bench.drive.WallClock;
import org.highwater.lab.bench.score.Check;
import org.highwater.lab.bench.score.Figures;
import org.highwater.lab.bench.score.Outcome;
import org.highwater.lab.mix.StandardMix;
import org.highwater.lab.traffic.Workload;

/**
 * Ten minutes of churn, then greedy queries until nothing more fits. They stand for a while, are
 * cancelled, and must then fit again.
 */
final class ChurnThenGreed implements Scenario {
  /** Ever cheaper, to fill what the more expensive ones left. */
  private static final int[] THRESHOLD_FACTORS = {1, 4, 16};

  /** After this many refusals in a row, the network counts as full. Chosen by judgement. */
  private static final int REFUSALS_IN_A_ROW = 6;

  private static final int MAX_GREEDY = 3_000;
  private static final int EPOCHS_FULL = 4;

  /** How long to wait for cancelled queries to free their capacity. */
  private static final int EPOCHS_TO_RELEASE = 3;

  private final List<Submission> greedy = new ArrayList<>();
  private final List<Submission> again = new ArrayList<>();
  private boolean filled;

  @Override
  public Defaults defaults() {
    return Defaults.wide(120);
  }

  @Override
  public void afterChurn(Operators operators, Workload workload) throws InterruptedException {
    filled = fill((n, query) -> submit(operators, n, query), greedy);
    WallClock.epochs(1 + EPOCHS_FULL);
    greedy.forEach(operators::cancel);
    WallClock.epochs(EPOCHS_TO_RELEASE);
    for (int i = 0; i < greedy.size(); i++) {
      again.add(submit(operators, i, greedy.get(i).query()));
    }
    WallClock.epochs(2);
  }

  @Override
  public List<Check> criteria(Outcome outcome, Figures figures) {
    long degraded =
        outcome.measured().stream()
            .filter(due -> due.submission().purpose() != Purpose.PROBE && !due.isOk())
            .count();
    return List.of(
        Criteria.allAdmitted(figures),
        Criteria.onTime(figures),
        Check.of("no standing query degraded", degraded == 0, "%d answers not ok", degraded),
        Criteria.nearlyAllOk(figures),
        Check.of("greedy queries are refused in the end", filled, "%d fitted", greedy.size()),
        Readmission.check(greedy, again));
  }

  /** Adds the greedy queries that fit to the list, and returns whether the network is then full. */
  static boolean fill(BiFunction<Integer, Query, Submission> submit, List<Submission> admitted) {
    int offered = 0;
    int refusals = 0;
    for (int thresholdFactor : THRESHOLD_FACTORS) {
      for (refusals = 0; refusals < REFUSALS_IN_A_ROW && offered < MAX_GREEDY; offered++) {
        Submission submission = submit.apply(offered, greedy(offered, thresholdFactor));
        refusals = submission.isAdmitted() ? 0 : refusals + 1;
        if (submission.isAdmitted()) {
          admitted.add(submission);
        }
      }
    }
    return refusals == REFUSALS_IN_A_ROW;
  }

  private static Submission submit(Operators operators, int n, Query query) {
    return operators.submit(Purpose.PROBE, n % StandardMix.OPERATORS, query);
  }

  /** Unfiltered, with keys that no two share: sums of either kind, and distinct counts, in turn. */
  private static Query greedy(int n, int thresholdFactor) {
    int v4Length = 32 - n / 3 % 12;
    KeyPart src = KeyPart.prefix(Field.SRC_IP, v4Length, 127 - n / 36);
    KeyPart dst = KeyPart.prefix(Field.DST_IP, v4Length, 127 - n / 36);
    boolean distinct = n % 3 == 2;
    return new Query(
        "greedy-" + n,
        List.of(n % 3 == 0 ? dst : src),
        distinct
            ? Measure.distinct(List.of(KeyPart.whole(Field.DST_IP)))
            : n % 3 == 0 ? Measure.BYTES : Measure.PACKETS,
        Filter.ALL,
        distinct
            ? Threshold.absolute(2_000 * thresholdFactor)
            : Threshold.shareOfTotal(0.001 * thresholdFactor),
        distinct ? 0.25 : 0.05,
        Query.DEFAULT_DELTA);
  }
}
