package org.highwater.aggregation.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.List;
import org.highwater.core.answer.DeviceSet;
import org.highwater.wire.frame.EpochTrailer;
import org.highwater.wire.frame.FrameBuilder;
import org.highwater.wire.tls.Identity;
import org.junit.jupiter.api.Test;

/** A switch is in revision 0, and whoever has its key then reports that epoch again. */
class SecondReportTest {
  private static final List<String> THREE = List.of("a", "b", "c");

  @Test
  void itKeepsNoLateSwitchOutOfARevision() {
    // The second node is that switch's only holder.
    ReportNodeFixture cluster = new ReportNodeFixture();
    reportAtTheSecondNode(cluster);
    reportAgainAtTheFirst(cluster);

    assertALateSwitchIsRevised(cluster);
  }

  @Test
  void aSecondReportKeepsNoLateSwitchOutOfARevisionAmongThreeNodes() {
    ReportNodeFixture cluster = new ReportNodeFixture(THREE);
    reportAtTheSecondNode(cluster);
    reportAgainAtTheFirst(cluster);

    assertALateSwitchIsRevised(cluster);
  }

  @Test
  void aRestartOfTheFirstHomeKeepsNoneOutByItself() {
    ReportNodeFixture cluster = new ReportNodeFixture(THREE);
    reportAtTheSecondNode(cluster);
    cluster.restart("b");
    cluster.run(4_000);

    assertALateSwitchIsRevised(cluster);
  }

  @Test
  void aSecondReportAfterARestartOfTheFirstHomeKeepsNoLateSwitchOut() {
    ReportNodeFixture cluster = new ReportNodeFixture(THREE);
    reportAtTheSecondNode(cluster);
    cluster.restart("b");
    cluster.run(4_000);
    reportAgainAtTheFirst(cluster);

    assertALateSwitchIsRevised(cluster);
  }

  private static void reportAtTheSecondNode(ReportNodeFixture cluster) {
    ReportNodeFixture.Link first =
        cluster
        .new Link(cluster.nodes.get("b").switches(), Identity.Role.SWITCH, "switch-1", m -> {});
    first.receive(cluster.status(true, 1));
    first.receive(FuzzTargets.HONEST_FRAME);
    cluster.run(4_000);
    assertThat(lastContributors(cluster)).isEqualTo(DeviceSet.parse("1"));
  }

  private static void reportAgainAtTheFirst(ReportNodeFixture cluster) {
    ReportNodeFixture.Link thief = cluster.connectHostile(BigInteger.TWO, 2);
    FrameBuilder frames = new FrameBuilder((epoch, frame, last) -> thief.receive(frame));
    frames.open(FuzzTargets.EPOCH);
    // By a plan from before the queries, so that it counts for none of them.
    frames.seal(new EpochTrailer(1, 1, 0, 0, 1));
  }

  private static void assertALateSwitchIsRevised(ReportNodeFixture cluster) {
    cluster.honest.receive(cluster.status(true, 1));
    cluster.honest.receive(FuzzTargets.HONEST_FRAME);
    cluster.run(10_000);
    assertThat(lastContributors(cluster)).isEqualTo(DeviceSet.parse("0-1"));
  }

  private static DeviceSet lastContributors(ReportNodeFixture cluster) {
    return cluster.answers.get(cluster.answers.size() - 1).contributors();
  }
}
