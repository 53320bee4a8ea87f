package org.highwater.aggregation.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.AnswerLog;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.plan.Measurement;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.wire.frame.BlockBuilder;
import org.highwater.wire.frame.FrameBuilder;
import org.highwater.wire.frame.KeyLayout;
import org.highwater.wire.tls.Identity;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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

  /** A pause of 500 ms keeps a node out of the view for 5 s. The node "a" is the initiator. */
  @ParameterizedTest
  @ValueSource(strings = {"a", "c"})
  void aParticipantsPauseStartsNoSecondMergeWhileTheFirstCanStillEnd(String paused) {
    assertThat(mergesAfterAPause(paused, 500)).isOne();
  }

  @Test
  void aParticipantThatStaysSilentIsReplaced() {
    assertThat(mergesAfterAPause("c", 1_700)).isGreaterThan(1);
  }

  /** How many merges propose answers while the first one waits for the log. */
  private static int mergesAfterAPause(String node, int pauseMs) {
    ReportNodeFixture cluster = new ReportNodeFixture(List.of("a", "b", "c"));
    DeviceSet fleet = DeviceSet.parse("0-23");
    cluster.catalog =
        new Catalog(cluster.catalog.plan(), fleet, cluster.catalog.members(), Set.of());
    cluster.dropsProposals = true;
    cluster.run(100);
    cluster.hostile.receive(FuzzTargets.HONEST_FRAME);
    for (int id = 2; id < fleet.size(); id++) {
      sendAMegabyte(cluster, id == 2 ? "b" : id == 3 ? "c" : "a", id);
    }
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
    ReportNodeFixture.Link link =
        cluster
        .new Link(
            cluster.nodes.get(home).switches(), Identity.Role.SWITCH, "switch-" + id, _ -> {});
    link.receive(cluster.status(true, 1));
    FrameBuilder frames = new FrameBuilder((_, frame, _) -> link.receive(frame));
    frames.open(FuzzTargets.EPOCH);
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
