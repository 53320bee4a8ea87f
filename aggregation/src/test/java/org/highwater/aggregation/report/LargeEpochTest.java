package org.highwater.aggregation.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.AnswerLog;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.Member;
import org.highwater.core.plan.Measurement;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.wire.codec.Messages;
import org.highwater.wire.frame.BlockBuilder;
import org.highwater.wire.frame.FrameBuilder;
import org.highwater.wire.frame.KeyLayout;
import org.highwater.wire.frame.ReplicatedFrame;
import org.highwater.wire.message.Downstream;
import org.highwater.wire.message.MergeMessage;
import org.highwater.wire.message.PeerMessage;
import org.highwater.wire.message.Scans;
import org.highwater.wire.message.SwitchStatus;
import org.highwater.wire.message.Upstream;
import org.highwater.wire.tls.Identity;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The first node has more than it can merge alone. */
class LargeEpochTest {

  /** All workers stand still until 2.9 s after the close. */
  @Test
  void itsFirstAnswersWaitForTheMergeAndAreWhole() {
    ReportNodeFixture cluster = new ReportNodeFixture();
    DeviceSet fleet = DeviceSet.parse("0-21");
    cluster.catalog =
        new Catalog(cluster.catalog.plan(), fleet, cluster.catalog.members(), Set.of());
    cluster.run(100);
    cluster.workersStalled = true;
    cluster.honest.receive(FuzzTargets.HONEST_FRAME);
    cluster.hostile.receive(FuzzTargets.HONEST_FRAME);
    for (int id = 2; id < fleet.size(); id++) {
      sendAMegabyte(cluster, "a", id);
    }

    cluster.run(3_700);
    assertThat(cluster.answers).isEmpty();
    cluster.workersStalled = false;
    cluster.run(3_000);

    for (PlannedQuery query : FuzzTargets.PLAN.queries()) {
      assertThat(cluster.latest(query.number(), FuzzTargets.EPOCH))
          .isEqualTo(new AnswerLog.Published(0, fleet));
    }
  }

  /** The node "a" is the initiator. */
  @ParameterizedTest
  @ValueSource(strings = {"a", "c"})
  void aParticipantsPauseStartsNoSecondMergeWhileTheFirstCanStillEnd(String paused) {
    assertThat(mergesAfterAPause(paused, 500)).isOne();
  }

  /** The honest switch forces the cutoff, and no report has a spare copy. */
  @ParameterizedTest
  @CsvSource({"c, 300", "c, 900", "c, 1400", "c, 1750", "a, 300", "a, 900", "a, 1400", "a, 1750"})
  void aStallOfASecondCostsNoSwitchThoughTheEpochWaitsUntilTheCutoff(String stalled, int atMs) {
    ReportNodeFixture cluster = largeCluster(UnaryOperator.identity());
    cluster.betweenNodes = LargeEpochTest::withoutCopy;

    for (long ms; (ms = cluster.sinceCloseMs(FuzzTargets.EPOCH)) < 2_850; cluster.run(50)) {
      cluster.paused = ms >= atMs && ms < atMs + 1_000 ? stalled : "";
      SwitchStatus.Builder status =
          cluster.statusOf(true, 1).setPlanVersion(FuzzTargets.PLAN.version());
      cluster.honest.receive(Messages.control(Upstream.newBuilder().setStatus(status).build()));
    }

    for (PlannedQuery query : FuzzTargets.PLAN.queries()) {
      assertThat(
              cluster.answers.stream().filter(each -> each.query() == query.number()).findFirst())
          .map(Answer::contributors)
          .contains(DeviceSet.parse("1-23"));
    }
  }

  @Test
  void aParticipantThatStaysSilentIsReplaced() {
    assertThat(mergesAfterAPause("c", 1_700)).isGreaterThan(1);
  }

  @Test
  void aShortPauseInMidEpochMovesNoSwitch() {
    ReportNodeFixture cluster = answeredCluster(2_000);
    cluster.paused = "c";
    cluster.run(550);
    cluster.paused = "";
    cluster.run(2_000);

    assertThat(wereSwitchesToldToMove(cluster)).isFalse();
  }

  @Test
  void oneLateLinkMovesNoSwitchEvenJustBeforeAClose() {
    ReportNodeFixture cluster = answeredCluster(4_100);
    cluster.cutBetween = Set.of("b", "c");
    cluster.run(500);
    cluster.cutBetween = Set.of();
    cluster.run(1_000);

    assertThat(wereSwitchesToldToMove(cluster)).isFalse();
  }

  @Test
  void switchesMoveOnceACoordinatorOrALinkIsSilent() {
    ReportNodeFixture paused = answeredCluster(2_000);
    paused.paused = "c";
    paused.run(950);
    ReportNodeFixture cut = answeredCluster(2_000);
    cut.cutBetween = Set.of("b", "c");
    cut.run(950);

    assertThat(List.of(paused, cut)).allMatch(LargeEpochTest::wereSwitchesToldToMove);
  }

  @Test
  void aPauseJustBeforeACloseMovesSwitchesOnlyOnceItIsASilence() {
    ReportNodeFixture cluster = answeredCluster(4_100);
    cluster.paused = "c";
    cluster.run(550);
    assertThat(wereSwitchesToldToMove(cluster)).isFalse();

    cluster.run(300);
    assertThat(wereSwitchesToldToMove(cluster)).isTrue();
  }

  /** So long after the close of a large epoch that has its answers. */
  private static ReportNodeFixture answeredCluster(int sinceCloseMs) {
    ReportNodeFixture cluster = largeCluster(UnaryOperator.identity());
    cluster.run(900);
    cluster.honest.receive(FuzzTargets.HONEST_FRAME);
    cluster.run(sinceCloseMs - 100);
    assertThat(cluster.answers).isNotEmpty();
    cluster.honest.receive(cluster.status(true, 1));
    cluster.toHonest.clear();
    return cluster;
  }

  private static boolean wereSwitchesToldToMove(ReportNodeFixture cluster) {
    return cluster.toHonest.stream()
        .map(message -> Messages.parseControl(message, Downstream.parser()))
        .anyMatch(news -> news.getExcludedCount() > 0);
  }

  /** The merge never ends here, since the log commits nothing. */
  @Test
  void spareCopiesWaitForItsMergeUntilTheDeadline() {
    ReportNodeFixture cluster = largeCluster(UnaryOperator.identity());
    cluster.dropsProposals = true;
    cluster.run(900);
    cluster.honest.receive(FuzzTargets.HONEST_FRAME);
    cluster.run(300);
    assertThat(cluster.proposedAnswers).isPositive();
    AtomicInteger copies = new AtomicInteger();
    cluster.betweenNodes =
        message -> {
          copies.addAndGet(Messages.isFrame(message) ? 1 : 0);
          return message;
        };

    sendAMegabyte(cluster, "a", 4, FuzzTargets.EPOCH + 1);
    cluster.run(2_300);
    assertThat(copies).hasValue(0);
    cluster.run(700);
    assertThat(copies).hasPositiveValue();
  }

  @Test
  void itsLinksToOtherSitesAreWarmedOnceBeforeTheClose() {
    assertThat(paddingBytes(member -> member.name().equals("c") ? member.inSite("far") : member))
        .isEqualTo(3 << 20);
    assertThat(paddingBytes(UnaryOperator.identity())).isZero();
  }

  /**
   * TCP would otherwise keep the rate that it measured while a new link's padding was held back.
   */
  @Test
  void aLinkExpectsTheMergeWellAfterItsPaddingAndBeforeTheFirstCounts() {
    ReportNodeFixture cluster =
        largeCluster(member -> member.name().equals("c") ? member.inSite("far") : member);
    List<Long> expectedMs = new ArrayList<>();
    cluster.honest.receive(FuzzTargets.HONEST_FRAME);
    cluster.run(3_000);
    cluster.onBurstExpected = () -> expectedMs.add(cluster.sinceCloseMs(FuzzTargets.EPOCH + 1));
    for (int id = 4; id < 24; id++) {
      sendAMegabyte(cluster, "a", id, FuzzTargets.EPOCH + 1);
    }

    cluster.run(3_000);

    assertThat(expectedMs).singleElement().matches(ms -> ms > -500 && ms < -250);
  }

  @Test
  void itsNewQueriesNeedNoSecondRoundOfSketches() {
    ReportNodeFixture cluster = largeCluster(UnaryOperator.identity());
    List<Scans> scans = new ArrayList<>();
    cluster.betweenNodes =
        message -> {
          if (stepIn(message).hasScans()) {
            scans.add(stepIn(message).getScans());
          }
          return message;
        };
    cluster.run(900);
    cluster.honest.receive(FuzzTargets.HONEST_FRAME);

    cluster.run(300);

    assertThat(scans).isNotEmpty().allMatch(each -> each.getShards() == each.getGuessedShards());
  }

  /** Puts a frame that the receiver has already in a spare copy's place. */
  private static byte[] withoutCopy(byte[] message) {
    return Messages.isFrame(message)
        ? ReplicatedFrame.write(
            1, 1, 1, ReplicatedFrame.read(message).number(), FuzzTargets.HONEST_FRAME)
        : message;
  }

  private static MergeMessage stepIn(byte[] message) {
    return Messages.isFrame(message)
        ? MergeMessage.getDefaultInstance()
        : Messages.parseControl(message, PeerMessage.parser()).getMerge();
  }

  /** The next epoch is large at "a" alone. */
  private static int paddingBytes(UnaryOperator<Member> placed) {
    ReportNodeFixture cluster = largeCluster(placed);
    AtomicInteger bytes = new AtomicInteger();
    cluster.betweenNodes =
        message -> {
          bytes.addAndGet(stepIn(message).getPadding().size());
          return message;
        };
    cluster.honest.receive(FuzzTargets.HONEST_FRAME);
    cluster.run(3_000);
    for (int id = 4; id < 24; id++) {
      sendAMegabyte(cluster, "a", id, FuzzTargets.EPOCH + 1);
    }
    cluster.run(2_500);
    return bytes.get();
  }

  /** Every switch but the honest one has reported, 800 ms before the close. */
  private static ReportNodeFixture largeCluster(UnaryOperator<Member> placed) {
    ReportNodeFixture cluster = new ReportNodeFixture(List.of("a", "b", "c"));
    DeviceSet fleet = DeviceSet.parse("0-23");
    List<Member> members = cluster.catalog.members().stream().map(placed).toList();
    cluster.catalog = new Catalog(cluster.catalog.plan(), fleet, members, Set.of());
    cluster.run(100);
    cluster.hostile.receive(FuzzTargets.HONEST_FRAME);
    for (int id = 2; id < fleet.size(); id++) {
      sendAMegabyte(cluster, id == 2 ? "b" : id == 3 ? "c" : "a", id);
    }
    return cluster;
  }

  /** How many merges propose answers while the first one waits for the log. */
  private static int mergesAfterAPause(String node, int pauseMs) {
    ReportNodeFixture cluster = largeCluster(UnaryOperator.identity());
    cluster.dropsProposals = true;
    cluster.run(900);
    cluster.honest.receive(FuzzTargets.HONEST_FRAME);
    cluster.run(300);
    int queries = FuzzTargets.PLAN.queries().size();
    assertThat(cluster.proposedAnswers).isEqualTo(queries);

    cluster.paused = node;
    cluster.run(pauseMs);
    cluster.paused = "";
    cluster.run(1_700 - pauseMs);
    return cluster.proposedAnswers / queries;
  }

  private static void sendAMegabyte(ReportNodeFixture cluster, String home, int id) {
    sendAMegabyte(cluster, home, id, FuzzTargets.EPOCH);
  }

  private static void sendAMegabyte(ReportNodeFixture cluster, String home, int id, long epoch) {
    ReportNodeFixture.Link link =
        cluster
        .new Link(
            cluster.nodes.get(home).switches(), Identity.Role.SWITCH, "switch-" + id, _ -> {});
    link.receive(cluster.status(true, 1));
    FrameBuilder frames = new FrameBuilder((_, frame, _) -> link.receive(frame));
    frames.open(epoch);
    Measurement sum = FuzzTargets.PLAN.queries().getFirst().measurement();
    KeyLayout layout = new KeyLayout(sum.key());
    BlockBuilder block = new BlockBuilder();
    for (int report = 0; report < 250_000; report++) {
      block.addV4(layout, 0, 0, 1);
      if (block.size() > BlockBuilder.FULL_BYTES) {
        frames.add(sum.id(), block, 1, null);
      }
    }
    frames.seal(FuzzTargets.SEAL);
  }
}
