package org.highwater.lab.simulation.invariant;

import org.highwater.core.answer.Answer;
import org.highwater.lab.oracle.CountedReports;

/** No revision changes or differs between coordinators, and each adds reports to the last. */
final class Final implements Invariant {
  @Override
  public void check(Evidence run, Findings findings) {
    findings.require(run.seen.disagreements.isEmpty(), run.seen.disagreements::toString);
    run.seen.answers.forEach(
        (slot, revisions) -> {
          for (int i = 0; i < revisions.size(); i++) {
            Answer answer = revisions.get(i).answer();
            findings.require(answer.revision() == i, () -> slot + " repeats or skips a revision");
            findings.require(
                i == 0
                    || CountedReports.of(answer)
                        .isStrictSupersetOf(CountedReports.of(revisions.get(i - 1).answer())),
                () -> slot + " has a revision that adds nobody, or drops somebody");
          }
        });
  }
}
