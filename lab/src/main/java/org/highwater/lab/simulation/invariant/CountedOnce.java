package org.highwater.lab.simulation.invariant;

import java.util.List;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.lab.oracle.WindowRules;

/**
 * A share's total is exact, so one record lost or counted twice shows, however often it was sent. A
 * window keeps every report that an earlier answer counted.
 */
final class CountedOnce implements Invariant {
  @Override
  public void check(Evidence run, Findings findings) {
    run.seen.queries.values().stream()
        .filter(asked -> asked.planned().query().hasWindow())
        .forEach(asked -> checkWindows(asked.planned(), run, findings));
    run.forEachAnswer(
        (expected, answer) -> {
          if (answer.total() != null) {
            long total = run.truth(expected, answer).total();
            findings.require(
                answer.total() == total,
                () -> expected + " has a total of " + answer.total() + ", not " + total);
          }
        });
  }

  private static void checkWindows(PlannedQuery planned, Evidence run, Findings findings) {
    List<WindowRules.Published> revisions =
        run.seen.answers.values().stream()
            .flatMap(List::stream)
            .filter(revision -> revision.answer().query() == planned.number())
            .map(revision -> new WindowRules.Published(revision.answer(), revision.committedMs()))
            .toList();
    List<String> faults =
        WindowRules.faults(
            planned.query(), planned.firstEpoch(), run.seen.restartEpochs(planned), revisions);
    findings.require(faults.isEmpty(), () -> faults.get(0));
  }
}
