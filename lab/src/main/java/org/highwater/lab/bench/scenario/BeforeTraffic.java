package org.highwater.lab.bench.scenario;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.highwater.lab.bench.drive.Submission;
import org.highwater.lab.bench.score.Check;
import org.highwater.lab.bench.score.Figures;
import org.highwater.lab.bench.score.Outcome;
import org.highwater.lab.traffic.Workload;

/** The mix is admitted to an idle network. Measuring begins with the first epoch of traffic. */
final class BeforeTraffic implements Scenario {
  @Override
  public Defaults defaults() {
    return Defaults.wide(24);
  }

  @Override
  public Workload plant(Workload workload, long epoch) {
    return workload.withStartEpoch(epoch);
  }

  @Override
  public List<Check> criteria(Outcome outcome, Figures figures) {
    long start = outcome.workload().startEpoch();
    long late =
        outcome.submitted(Submission.Purpose.MIX).stream()
            .filter(one -> one.isAdmitted() && requireNonNull(one.saved()).firstEpoch() > start)
            .count();
    List<Check> checks = new ArrayList<>(new Standard().criteria(outcome, figures));
    checks.add(
        Check.of(
            "the mix stood before the traffic began",
            late == 0 && outcome.firstEpoch() == start,
            "%d queries began later; %.1f%% ok in the first epoch",
            late,
            100 * Outcome.shareOk(outcome.between(start, start))));
    return checks;
  }
}
