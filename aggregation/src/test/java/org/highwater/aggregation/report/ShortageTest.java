package org.highwater.aggregation.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.highwater.core.answer.Answer;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.codec.Messages;
import org.highwater.wire.message.Downstream;
import org.highwater.wire.message.MergeMessage;
import org.highwater.wire.message.PeerMessage;
import org.highwater.wire.message.Upstream;
import org.junit.jupiter.api.Test;

/**
 * What coordinators put off when they lack processor time. Each case begins 900 ms before a close.
 */
class ShortageTest {
  private static final int UNTIL_CLOSE_MS = 900;

  private final ReportNodeFixture cluster = new ReportNodeFixture();

  @Test
  void aCoordinatorThatIsBehindItsSwitchesIsSentNoSpareCopiesUntilItHasCaughtUp() {
    ReportNodeFixture three = new ReportNodeFixture(List.of("a", "b", "c"));
    List<byte[]> sent = new ArrayList<>();
    three.betweenNodes =
        message -> {
          sent.add(message);
          return message;
        };
    three.nodes.values().forEach(node -> node.setInboxWaitMs(300));
    three.run(300);
    three.honest.receive(FuzzTargets.HONEST_FRAME);
    three.run(300);
    assertThat(sent).noneMatch(Messages::isFrame);

    three.nodes.values().forEach(node -> node.setInboxWaitMs(0));
    three.run(300);
    assertThat(sent).anyMatch(Messages::isFrame);
  }

  @Test
  void aCoordinatorThatIsBehindItsSwitchesAllowsNoLateFramesUntilItHasCaughtUp() {
    cluster.nodes.get("a").setInboxWaitMs(300);
    cluster.honest.receive(
        Messages.control(
            Upstream.newBuilder()
                .setStatus(
                    Messages.parseControl(cluster.status(true, 1), Upstream.parser())
                        .getStatus()
                        .toBuilder()
                        .setBackfillBytes(10_000))
                .build()));
    cluster.run(500);
    assertThat(backfillCredit()).isZero();

    cluster.nodes.get("a").setInboxWaitMs(0);
    cluster.run(500);
    assertThat(backfillCredit()).isPositive();
  }

  private long backfillCredit() {
    return cluster.toHonest.stream()
        .mapToLong(each -> Messages.parseControl(each, Downstream.parser()).getBackfillCredit())
        .sum();
  }

  @Test
  void coordinatorsThatAreAllFarBehindAreOverloadedAndUseTheLastResortSooner() {
    cluster.nodes.values().forEach(node -> node.setInboxWaitMs(400));
    cluster.workersStalled = true;
    cluster.run(UNTIL_CLOSE_MS + Epochs.DEADLINE_MS);

    long usualMs = Epochs.closeMs(FuzzTargets.EPOCH) + TimeBudget.DEFAULT.schedule().lastResortMs();
    assertThat(cluster.answers).isNotEmpty().allMatch(answer -> answer.publishedAtMs() <= usualMs);
  }

  @Test
  void theLastResortTakesSwitchesThatAreDecodedOnlyAfterItsTimeForThat() {
    cluster.betweenNodes = ShortageTest::withoutMerges;
    cluster.workersStalled = true;
    cluster.honest.receive(FuzzTargets.HONEST_FRAME);
    cluster.run(UNTIL_CLOSE_MS + TimeBudget.DEFAULT.schedule().lastResortMs() - 300);
    cluster.workersStalled = false;
    cluster.run(600);

    assertThat(cluster.answers)
        .isNotEmpty()
        .noneMatch(answer -> answer.status() == Answer.Status.NO_DATA);
  }

  private static byte[] withoutMerges(byte[] message) {
    if (Messages.isFrame(message)) {
      return message;
    }
    PeerMessage parsed = Messages.parseControl(message, PeerMessage.parser());
    return parsed.hasMerge()
        ? Messages.control(parsed.toBuilder().setMerge(MergeMessage.getDefaultInstance()).build())
        : message;
  }
}
