package org.highwater.lab.simulation.invariant;

import org.highwater.lab.check.Findings;
import org.highwater.lab.check.Promise;
import org.highwater.lab.oracle.CountedReports;
import org.highwater.lab.simulation.cluster.Floods;
import org.highwater.lab.simulation.cluster.Observations;
import org.highwater.lab.simulation.cluster.Question;

/** Every early notice's lower end is above the pass mark, and at most the key's true value. */
final class NoticesAreTrue implements Invariant {
  @Override
  public void check(Evidence run, Findings findings) {
    for (Observations.Noticed noticed : run.seen.notices) {
      long lower = noticed.notice().lower();
      long value =
          run.truth(
                  Question.FLOODED,
                  CountedReports.of(noticed.notice().epoch(), run.cluster.enrolled()))
              .values()
              .get(Question.keyOf(noticed.notice().key()));
      findings.check(
          Promise.NOTICE_TRUE,
          Floods.PASS_MARK < lower && lower <= value,
          "%s is truly %d",
          noticed,
          value);
    }
  }
}
