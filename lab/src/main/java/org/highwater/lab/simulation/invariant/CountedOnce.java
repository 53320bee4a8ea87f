package org.highwater.lab.simulation.invariant;

/**
 * A share's total is exact, so one record lost or counted twice shows, however often it was sent.
 */
final class CountedOnce implements Invariant {
  @Override
  public void check(Evidence run, Findings findings) {
    run.forEachAnswer(
        (owed, answer) -> {
          if (answer.total() != null) {
            long total = run.truth(owed, answer).total();
            findings.require(
                answer.total() == total,
                () -> owed + " has a total of " + answer.total() + ", not " + total);
          }
        });
  }
}
