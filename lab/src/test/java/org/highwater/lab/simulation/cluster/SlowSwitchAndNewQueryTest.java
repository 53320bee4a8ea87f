package org.highwater.lab.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.time.Epochs;
import org.highwater.lab.simulation.world.Timeline;
import org.highwater.state.message.Caller;
import org.highwater.state.message.Command;
import org.highwater.state.message.Submit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** One switch of 3,000 stands still for the first second of every epoch. */
@Tag("slow")
class SlowSwitchAndNewQueryTest {
  private static final int SLOW = 7;

  private final Timeline timeline = new Timeline(null);
  private final SimulatedCluster cluster =
      new SimulatedCluster(Scenario.FLOODED_FLEET, timeline, new SplittableRandom(1));

  @Test
  void aRequestWaitsForALateSwitchOnlyUntilItIsKnownToBeSlow() {
    timeline.runUntil(Timeline.START_MS + 2_000);
    submit(1);
    long first = Epochs.at(timeline.nowMs()) + 2;

    standStillAtTheCloseOf(first);
    assertThat(confirmationMs(2)).isGreaterThan(700);
    standStillAtTheCloseOf(first + 1);
    standStillAtTheCloseOf(first + 2);
    assertThat(confirmationMs(3)).isLessThan(300);

    timeline.runUntil(Epochs.closeMs(first + 4) + Epochs.DEADLINE_MS);
    assertThat(cluster.seen.revisions(3, first + 4).getLast().contributors())
        .isEqualTo(cluster.enrolled());
  }

  private void standStillAtTheCloseOf(long epoch) {
    timeline.runUntil(Epochs.closeMs(epoch) - 50);
    cluster.switches.get(SLOW).pause(1_050);
  }

  private long confirmationMs(int number) {
    long requestMs = timeline.nowMs();
    List<PlannedQuery> confirmed = new ArrayList<>();
    submit(number);
    cluster.coordinators.getFirst().awaitSwitches(number, confirmed::add);
    while (confirmed.isEmpty() && timeline.nowMs() < requestMs + 2_000) {
      timeline.runUntil(timeline.nowMs() + 10);
    }
    return timeline.nowMs() - requestMs;
  }

  private void submit(int number) {
    String json =
        """
        {"key": ["src_ip/%d"], "measure": "bytes", "threshold": {"share": 0.1}, "epsilon": 0.1}"""
            .formatted(8 + number);
    cluster.consensus.commit(
        Command.newBuilder()
            .setSubmit(
                Submit.newBuilder()
                    .setQueryJson(ByteString.copyFromUtf8(json))
                    .setAssessedPlanVersion(Timeline.START_MS)
                    .setEnvelopeTotal(1e9)
                    .setEnvelopeBusiestSwitch(1e9))
            .setAwaitsSwitches(true)
            .setCaller(
                Caller.newBuilder()
                    .setRequest("request-" + number)
                    .setToken(cluster.seen.tokenId()))
            .setTimestampMs(timeline.nowMs())
            .build()
            .toByteArray());
  }
}
