package org.highwater.aggregation.report;

import static org.assertj.core.api.Assertions.assertThat;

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

/**
 * The first node has more than it can merge alone, and all workers stand still until 2.9 s after
 * the close.
 */
class LargeEpochTest {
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
      sendAMegabyte(cluster, id);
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

  private static void sendAMegabyte(ReportNodeFixture cluster, int id) {
    ReportNodeFixture.Link link =
        cluster
        .new Link(cluster.nodes.get("a").switches(), Identity.Role.SWITCH, "switch-" + id, _ -> {});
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
