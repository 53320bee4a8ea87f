package org.highwater.lab.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.highwater.agent.Switch;
import org.highwater.aggregation.report.ReportNode;
import org.highwater.core.json.Prefixes;
import org.highwater.core.list.PrefixList;
import org.highwater.lab.simulation.world.Host;
import org.highwater.lab.simulation.world.Timeline;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.message.Caller;
import org.highwater.state.message.Command;
import org.highwater.state.message.SavedList;
import org.highwater.state.message.Submit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Nothing in a switch or in a coordinator's report path grows with the queries, lists, epochs and
 * connections that have come and gone. The replicated state has its retention, and its own tests.
 */
@Tag("slow")
class GrowthTest {
  private static final int ROUND_S = 240;
  private static final int STANDING = 10;

  /** A fourth of the epochs between the two looks, and a twentieth of the queries. */
  private static final int SLACK = 35;

  private Timeline timeline;
  private SimulatedCluster cluster;
  private int requests;
  private long queries;

  @Test
  void whatIsHeldAfterFourRoundsOfChurnAndAbsenceIsWhatWasHeldAfterOne() throws Exception {
    long seed = 0;
    do {
      timeline = new Timeline(null);
      cluster = new SimulatedCluster(Scenario.STANDARD, timeline, new SplittableRandom(++seed));
    } while (cluster.coordinators.size() != 3
        || cluster.enrolled().stream().anyMatch(cluster.traffic::isBusy));
    timeline.runUntil(Timeline.START_MS + 4_000);

    round();
    Holdings early = held();
    for (int round = 0; round < 3; round++) {
      round();
    }
    Holdings late = held();

    assertThat(cluster.seen.answers.keySet()).anyMatch(slot -> slot.query() > queries - 20);
    assertThat(late.elements).containsKeys("Plan.queries", "SendBuffer.epochs", "Ingest.sessions");
    assertThat(late.elements)
        .allSatisfy(
            (field, size) ->
                assertThat(size)
                    .as(field)
                    .isLessThanOrEqualTo(early.elements.getOrDefault(field, 0L) * 5 / 4 + SLACK));
    assertThat(late.objects.size()).isLessThan(early.objects.size() * 5 / 4);
    assertThat(late.arrayCells).isLessThan(early.arrayCells * 3 / 2);
  }

  /** Two switches are away for longer than a cancelled query stays in the plan. */
  private void round() {
    cluster.switches.get(0).pause(120_000);
    cutOff(cluster.switches.get(1), 1);
    timeline.after(120_000, () -> cutOff(cluster.switches.get(1), -1));
    for (int second = 0; second < ROUND_S; second++) {
      if (second % 10 == 0) {
        putList();
      }
      submit();
      if (queries > STANDING) {
        commit(Command.newBuilder().setCancel(queries - STANDING));
      }
      timeline.runUntil(timeline.nowMs() + 1_000);
    }
  }

  private void cutOff(Host host, int by) {
    for (Host coordinator : cluster.coordinatorHosts()) {
      cluster.network.way(host, coordinator).cuts += by;
      cluster.network.way(coordinator, host).cuts += by;
    }
  }

  private Holdings held() throws IllegalAccessException {
    List<Object> programs =
        new Holdings(List.of(cluster), type -> type != Observations.class)
            .objects.stream()
                .filter(each -> each instanceof Switch || each instanceof ReportNode)
                .toList();
    return new Holdings(
        programs,
        type -> type != ClusterState.class && !type.getName().startsWith("org.highwater.lab"));
  }

  private void putList() {
    PrefixList list =
        PrefixList.of(Map.of(Prefixes.parse("0.0.0.0/0").orElseThrow(), "label-" + requests));
    ByteString content = ByteString.copyFrom(list.encoded());
    commit(
        Command.newBuilder().setPutList(SavedList.newBuilder().setName("l").setContent(content)));
  }

  /** Each has a filter of its own, and so a measurement. */
  private void submit() {
    String json =
        "{'key': ['%s'], 'measure': %s, 'filter': {'dst_port': [[0, %d]]}, 'threshold': {'absolute': 1000}, 'epsilon': 0.25}"
            .formatted(
                queries % 3 == 0 ? "src_ip@l" : "src_ip",
                queries % 2 == 0 ? "'bytes'" : "{'distinct': ['dst_ip']}",
                60_000 + ++queries);
    commit(
        Command.newBuilder()
            .setSubmit(
                Submit.newBuilder()
                    .setQueryJson(ByteString.copyFromUtf8(json.replace('\'', '"')))
                    .setAssessedPlanVersion(Timeline.START_MS)
                    .setEnvelopeTotal(1e6)
                    .setEnvelopeBusiestSwitch(1e6)));
  }

  private void commit(Command.Builder command) {
    Caller.Builder caller =
        Caller.newBuilder().setRequest("request-" + requests++).setToken(cluster.seen.tokenId());
    cluster.consensus.commit(
        command.setCaller(caller).setTimestampMs(timeline.nowMs()).build().toByteArray());
  }
}
