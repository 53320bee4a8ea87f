package org.highwater.aggregation.report;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Catalog;
import org.highwater.wire.codec.Messages;
import org.highwater.wire.message.MergeMessage;
import org.highwater.wire.message.PeerMessage;
import org.highwater.wire.message.Upstream;
import org.highwater.wire.tls.Identity;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All switches are at home at "a" until the close. */
class MovedReportsTest {
  private static final DeviceSet FLEET = DeviceSet.parse("0-2");

  private final ReportNodeFixture cluster = new ReportNodeFixture(List.of("a", "b", "c", "d"));
  private final Set<Long> merges = new HashSet<>();
  private final List<ReportNodeFixture.Link> links = new ArrayList<>();
  private boolean losesCopies;

  @ParameterizedTest
  @ValueSource(strings = {"b", "c", "d"})
  void theStandingMergeTakesInASwitchThatReportsElsewhere(String newHome) {
    runToTheClose();
    links.get(0).receive(FuzzTargets.HONEST_FRAME);
    links.get(1).receive(FuzzTargets.HONEST_FRAME);
    cluster.run(200);
    report(2, newHome);
    cluster.run(300);

    assertWholeAnswers();
    assertThat(merges).hasSize(1);
  }

  @Test
  void aReportThatComesToBothHomesCountsOnce() {
    runToTheClose();
    report(2, "b");
    cluster.run(200);
    links.forEach(link -> link.receive(FuzzTargets.HONEST_FRAME));
    cluster.run(300);

    assertWholeAnswers();
    assertThat(merges).hasSize(1);
  }

  @Test
  void theMergeIsRequestedAgainIfTheReportDoesNotGetThere() {
    runToTheClose();
    losesCopies = true;
    links.get(0).receive(FuzzTargets.HONEST_FRAME);
    links.get(1).receive(FuzzTargets.HONEST_FRAME);
    report(2, "b");
    cluster.run(300);

    assertWholeAnswers();
    assertThat(merges).hasSize(2);
  }

  private void runToTheClose() {
    cluster.catalog =
        new Catalog(cluster.catalog.plan(), FLEET, cluster.catalog.members(), Set.of());
    cluster.betweenNodes = this::watch;
    cluster.run(50);
    links.addAll(List.of(cluster.honest, cluster.hostile, connect(2, "a")));
    for (int aheadMs = 850; aheadMs > 0; aheadMs -= 50) {
      links.forEach(link -> link.receive(statusWithThePlan()));
      cluster.run(50);
    }
  }

  private byte[] watch(byte[] message) {
    if (Messages.isFrame(message)) {
      PeerMessage padding =
          PeerMessage.newBuilder()
              .setMerge(MergeMessage.newBuilder().setPadding(ByteString.EMPTY))
              .build();
      return losesCopies ? Messages.control(padding) : message;
    }
    MergeMessage step = Messages.parseControl(message, PeerMessage.parser()).getMerge();
    if (step.hasRequest()) {
      merges.add(step.getMerge());
    }
    return message;
  }

  private ReportNodeFixture.Link connect(int id, String node) {
    return cluster
    .new Link(cluster.nodes.get(node).switches(), Identity.Role.SWITCH, "switch-" + id, _ -> {});
  }

  private void report(int id, String node) {
    ReportNodeFixture.Link link = connect(id, node);
    link.receive(statusWithThePlan());
    link.receive(FuzzTargets.HONEST_FRAME);
  }

  private byte[] statusWithThePlan() {
    return Messages.control(
        Upstream.newBuilder()
            .setStatus(cluster.statusOf(true, 1).setPlanVersion(2).setPlanBaseVersion(1))
            .build());
  }

  private void assertWholeAnswers() {
    assertThat(cluster.answers)
        .hasSameSizeAs(FuzzTargets.PLAN.queries())
        .allSatisfy(answer -> assertThat(answer.contributors()).isEqualTo(FLEET));
  }
}
