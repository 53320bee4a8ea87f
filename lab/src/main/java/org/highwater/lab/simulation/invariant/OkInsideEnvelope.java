package org.highwater.lab.simulation.invariant;

import org.highwater.core.answer.Answer;

/** While the traffic is inside the envelope, no fault may widen a bound beyond what was asked. */
final class OkInsideEnvelope implements Invariant {
  @Override
  public void check(Evidence run, Findings findings) {
    run.forEachAnswer(
        (expected, answer) ->
            findings.require(
                answer.status() != Answer.Status.DEGRADED
                    || run.cluster.traffic.isBeyondEnvelope(expected.epoch()),
                () -> expected + " is degraded: " + answer.reason()));
  }
}
