package org.highwater.aggregation.report;

import static org.assertj.core.api.Assertions.assertThat;

import org.highwater.core.answer.Answer;
import org.highwater.core.plan.PlannedQuery;
import org.junit.jupiter.api.Test;

/** Both switches report in time, but the workers stand still until the deadline. */
class OvertakenMergeTest {
  private final ReportNodeFixture cluster = new ReportNodeFixture();

  @Test
  void aMergeThatLeftSwitchesOutAndLostToTheLastResortIsFollowedByARevision() {
    cluster.workersStalled = true;
    cluster.honest.receive(FuzzTargets.HONEST_FRAME);
    cluster.hostile.receive(FuzzTargets.HONEST_FRAME);
    cluster.run(3_900);
    assertThat(cluster.answers)
        .isNotEmpty()
        .allMatch(answer -> answer.status() == Answer.Status.NO_DATA);

    cluster.workersStalled = false;
    cluster.run(10_000);

    for (PlannedQuery query : FuzzTargets.PLAN.queries()) {
      assertThat(cluster.latest(query.number(), FuzzTargets.EPOCH).contributors().toString())
          .isEqualTo("0-1");
    }
  }
}
