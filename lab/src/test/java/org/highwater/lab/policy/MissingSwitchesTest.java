package org.highwater.lab.policy;

import static org.assertj.core.api.Assertions.assertThat;

import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.query.Threshold;
import org.highwater.lab.mix.StandardMix;
import org.highwater.lab.traffic.Workload;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class MissingSwitchesTest {
  /** Random errors were once priced for a threshold that then fell by a third. */
  @Test
  void sharesOfALargeFleetStayOkWithoutAThirdOfIt() {
    Workload workload = Workload.parse("wide,seed=1,switches=1000,load=0.2");
    PolicyRun run = new PolicyRun(workload, Policy.OURS, 2);
    run.run();
    StandardMix.queries(workload, 100).stream()
        .filter(query -> query.threshold() instanceof Threshold.Share)
        .forEach(run::submit);
    run.run();

    assertThat(run.without(DeviceSet.parse("0-332")))
        .hasSizeGreaterThan(50)
        .allMatch(claim -> claim.answer().status() == Answer.Status.OK);
  }
}
