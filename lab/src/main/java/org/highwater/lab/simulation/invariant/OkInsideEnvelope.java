package org.highwater.lab.simulation.invariant;

import org.highwater.core.answer.Answer;

/** The traffic never leaves the envelope, so no fault may widen a bound beyond what was asked. */
final class OkInsideEnvelope implements Invariant {
  @Override
  public void check(Evidence run, Findings findings) {
    run.forEachAnswer(
        (expected, answer) ->
            findings.require(
                answer.status() != Answer.Status.DEGRADED,
                () -> expected + " is degraded: " + answer.reason()));
  }
}
