package org.highwater.aggregation.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.highwater.aggregation.report.ReportNodeFixture.Link;
import org.highwater.core.catalog.Catalog;
import org.highwater.wire.codec.Messages;
import org.highwater.wire.frame.FrameBuilder;
import org.highwater.wire.frame.FrameHead;
import org.highwater.wire.message.StatsMessage;
import org.highwater.wire.message.SwitchStatus;
import org.highwater.wire.message.Upstream;
import org.highwater.wire.tls.Identity;
import org.junit.jupiter.api.Test;

/** Two incarnations of switch 1 are heard, at a node where no other is, just before a close. */
class DuplicateSwitchTest {
  private final ReportNodeFixture cluster = new ReportNodeFixture();

  @Test
  void aSwitchThatRunsTwiceIsMissingAndSaysWhy() {
    connect(1, 0);
    Link second = connect(2, 0);
    StatsMessage.Builder stats = StatsMessage.newBuilder().setEpoch(FuzzTargets.EPOCH);
    second.receive(
        Messages.control(Upstream.newBuilder().setStats(stats.setSamplingRate(1)).build()));

    assertThat(isInAnswersAfterReportOf(second)).containsOnly(false);
    assertThat(cluster.nodes.get("b").fleet().devices().get(1).problem())
        .startsWith("duplicate_switch");
  }

  @Test
  void aSwitchThatRunsTwiceIsMissingThoughOneRunsClockIsAnHourSlow() {
    for (int turn = 0; turn < 2; turn++) {
      connect(1, 3_600_000);
      connect(2, 0);
    }
    connect(1, 3_600_000);

    assertThat(isInAnswersAfterReportOf(connect(2, 0))).containsOnly(false);
  }

  @Test
  void aSwitchThatRunsTwiceIsMissingThoughItsRunsHaveNoCoordinatorInCommon() {
    assertThat(isInAnswersAfterConnectingToTwoHomesAs(1, 2)).containsOnly(false);
  }

  @Test
  void aSwitchThatOnlyChangesHomesCounts() {
    assertThat(isInAnswersAfterConnectingToTwoHomesAs(1, 1)).containsOnly(true);
  }

  private List<Boolean> isInAnswersAfterConnectingToTwoHomesAs(long first, long second) {
    connect("a", first, status -> status.setPlanVersion(1));
    Link link = connect(second, status -> status.setPlanVersion(1));
    cluster.run(400);
    return isInAnswersAfterReportOf(link);
  }

  @Test
  void aSwitchThatOnlyReconnectsCounts() {
    connect(1, 0);

    assertThat(isInAnswersAfterReportOf(connect(1, 0))).containsOnly(true);
  }

  @Test
  void aRestartedSwitchCountsThoughItsPredecessorsLastWordsArriveLate() {
    connect(1, 8_000);
    connect(2, 0);
    connect(1, 7_000);

    assertThat(isInAnswersAfterReportOf(connect(2, 0))).containsOnly(true);
  }

  @Test
  void aSwitchThatForecastsFromTheEpochOfItsRestartCounts() {
    connect(1, status -> status.setRunningMs(60_000).setUnixMs(status.getUnixMs() - 6_000));
    Link second = connect(2, 0);
    StatsMessage.Builder stats =
        StatsMessage.newBuilder().setEpoch(FuzzTargets.EPOCH - 1).setForecast(true);
    second.receive(
        Messages.control(Upstream.newBuilder().setStats(stats.setSamplingRate(1)).build()));

    assertThat(isInAnswersAfterReportOf(second)).containsOnly(true);
  }

  @Test
  void aSwitchWhoseRivalHasBeenRevokedCounts() {
    cluster.connectHostile(BigInteger.TWO, 2);
    cluster.run(50);
    Catalog was = cluster.catalog;
    cluster.catalog =
        new Catalog(was.plan(), was.enrolled(), was.members(), Set.of(BigInteger.TWO));
    cluster.run(100);

    assertThat(isInAnswersAfterReportOf(cluster.connectHostile(BigInteger.ONE, 1)))
        .containsOnly(true);
  }

  @Test
  void aSwitchIsMissingIfItsRivalIsFirstHeardAfterTheCloseButBeganBefore() {
    cluster.run(1_000);
    connect(1, status -> status.setRunningMs(60_000));

    assertThat(isInAnswersAfterReportOf(connect(2, 0))).containsOnly(false);
  }

  @Test
  void aSwitchIsMissingIfARivalThatWasSilentSpeaksAgain() {
    assertThat(isInAnswersAfterReportOf(connect(2, status -> status.setHasRival(true))))
        .containsOnly(false);
    connect(1, status -> status.setRunningMs(60_000));
    cluster.run(40_000);

    assertThat(cluster.answers).noneMatch(answer -> answer.contributors().contains(1));
  }

  /** Both ran in the epoch before, and only the second has spoken in this one. */
  @Test
  void aRivalThatPausesIsNotTakenForDead() {
    connect(1, status -> status.setRunningMs(60_000).setUnixMs(status.getUnixMs() - 6_000));
    Link second = connect(2, 0);
    StatsMessage.Builder stats = StatsMessage.newBuilder().setEpoch(FuzzTargets.EPOCH - 1);
    second.receive(
        Messages.control(Upstream.newBuilder().setStats(stats.setSamplingRate(1)).build()));

    assertThat(isInAnswersAfterReportOf(second)).containsOnly(false);
  }

  @Test
  void theReportIsOnlyLateIfTheRivalStaysSilent() {
    assertThat(isInAnswersAfterReportOf(connect(2, status -> status.setHasRival(true))))
        .containsOnly(false);
    cluster.run(30_000);

    assertThat(cluster.answers.getLast().contributors().contains(1)).isTrue();
  }

  @Test
  void aSwitchThatHasOutlivedItsRivalRestartsAsAnyOther() {
    connect(2, status -> status.setHasRival(true));
    cluster.run(35_000);
    connect(2, 0);
    cluster.run(10_000);
    Link successor = connect(3, 0);
    long epoch = FuzzTargets.EPOCH + 9;
    FrameBuilder frames = new FrameBuilder((_, frame, _) -> successor.receive(frame));
    frames.open(epoch);
    frames.seal(FrameHead.read(FuzzTargets.HONEST_FRAME).seal());
    cluster.run(100);

    assertThat(cluster.pools.get("b").usedBytes()).as("its seal is stored at once").isPositive();
  }

  private Link connect(long incarnation, int datedAgoMs) {
    return connect(incarnation, status -> status.setUnixMs(status.getUnixMs() - datedAgoMs));
  }

  private Link connect(long incarnation, UnaryOperator<SwitchStatus.Builder> change) {
    return connect("b", incarnation, change);
  }

  private Link connect(String node, long incarnation, UnaryOperator<SwitchStatus.Builder> change) {
    Link link =
        cluster
        .new Link(cluster.nodes.get(node).switches(), Identity.Role.SWITCH, "switch-1", _ -> {});
    Upstream.Builder first =
        Messages.parseControl(cluster.status(true, incarnation), Upstream.parser()).toBuilder();
    first.setStatus(change.apply(first.getStatus().toBuilder()));
    link.receive(Messages.control(first.build()));
    return link;
  }

  private List<Boolean> isInAnswersAfterReportOf(Link link) {
    link.receive(FuzzTargets.HONEST_FRAME);
    cluster.run(6_000);
    return cluster.answers.stream().map(answer -> answer.contributors().contains(1)).toList();
  }
}
