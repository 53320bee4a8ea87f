package org.highwater.lab.simulation.invariant;

import java.util.stream.Stream;
import org.highwater.core.answer.Answer;
import org.highwater.core.time.Epochs;
import org.highwater.lab.simulation.cluster.Scenario;

/** While the traffic is inside the envelope, no fault may widen a bound beyond what was asked. */
final class OkInsideEnvelope implements Invariant {
  @Override
  public void check(Evidence run, Findings findings) {
    run.forEachAnswer(
        (expected, answer) ->
            findings.require(
                answer.status() != Answer.Status.DEGRADED
                    || isWidenedByAnOutdatedReport(run, answer)
                    || run.cluster.traffic.isBeyondEnvelope(expected.epoch()),
                () -> expected + " is degraded: " + answer.reason()));
  }

  /**
   * A switch cannot measure by a secret or a list that it has not heard of: see docs/protocol.md.
   */
  private static boolean isWidenedByAnOutdatedReport(Evidence run, Answer answer) {
    return run.cluster.scenario == Scenario.CHANGES
        && answer.revision() > 0
        && String.valueOf(answer.reason()).contains("had not heard of")
        && !run.faults
            .during(Epochs.startMs(answer.windowStartEpoch()), Epochs.closeMs(answer.epoch()))
            .isEmpty()
        && Stream.of("a pair may have been counted", "by an older version of a prefix list")
            .anyMatch(String.valueOf(answer.reason())::contains);
  }
}
