package org.highwater.lab.simulation.invariant;

/**
 * A share's total is exact, so one record lost or counted twice shows, however often it was sent.
 */
final class CountedOnce implements Invariant {
  @Override
  public void check(Evidence run, Findings findings) {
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
}
