package org.highwater.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.highwater.core.plan.Budgets;
import org.highwater.core.time.Epochs;
import org.highwater.lab.check.Promise;
import org.highwater.lab.simulation.cluster.Floods;
import org.highwater.lab.simulation.cluster.Operator;
import org.highwater.lab.simulation.cluster.Question;
import org.highwater.lab.simulation.cluster.Scenario;
import org.highwater.lab.simulation.cluster.SimulatedCluster;
import org.highwater.lab.simulation.fault.FaultKind;
import org.highwater.lab.simulation.world.Host;
import org.highwater.lab.simulation.world.Timeline;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class EarlyNoticesTest {

  @Test
  void noticesAreTrueUnderFaultsAndPromptBetweenThem() {
    Sweep sweep =
        Sweep.run(1, 12, Scenario.FLOODS, FaultKind.of(Scenario.STANDARD), 2, failure -> {});

    assertThat(sweep.failures()).isEmpty();
    assertThat(sweep.checks().get(Promise.NOTICE_TRUE)).isGreaterThan(400);
    assertThat(sweep.checks().get(Promise.NOTICE_COMES)).isGreaterThan(100);
  }

  @Test
  void aFloodOverThreeThousandSwitchesIsNoticedInTimeWithFewMessages() {
    int floods = Integer.getInteger("highwater.simulation.floods", 2);
    Timeline timeline = new Timeline(null);
    SplittableRandom random = new SplittableRandom(1);
    SimulatedCluster cluster = new SimulatedCluster(Scenario.FLOODED_FLEET, timeline, random);
    new Operator(cluster, random).workUntil(timeline.nowMs());
    long first = Epochs.at(timeline.nowMs()) + 3;

    timeline.runUntil(Epochs.startMs(first));
    List<Long> bytesBefore =
        cluster.switches.stream()
            .map(device -> cluster.seen.uplinks.of(device).totalBytes())
            .toList();
    timeline.runUntil(Epochs.startMs(first + floods) + 2_000);

    for (long epoch = first; epoch < first + floods; epoch++) {
      long startMs = cluster.traffic.floods.startMs(epoch);
      for (Host coordinator : cluster.coordinatorHosts()) {
        assertThat(cluster.seen.noticedMs(coordinator, Floods.victimOf(epoch)) - startMs)
            .isBetween(550L, 1_900L);
      }
    }
    assertThat(cluster.seen.notices)
        .allSatisfy(
            noticed ->
                assertThat(Question.keyOf(noticed.notice().key()))
                    .isIn(
                        Floods.victimOf(noticed.notice().epoch()),
                        Floods.victimOf(noticed.notice().epoch() - 1)));
    double messages =
        cluster.seen.metrics.stream()
            .mapToDouble(metrics -> metrics.counter("highwater.early.reports").count())
            .sum();
    assertThat(messages / cluster.switches.size() / (floods + 2))
        .as("of a switch in an epoch")
        .isLessThan(20);
    for (int id = 0; id < bytesBefore.size(); id++) {
      assertThat(
              cluster.seen.uplinks.of(cluster.switches.get(id)).totalBytes() - bytesBefore.get(id))
          .as("all that a switch sends meanwhile")
          .isLessThan(Budgets.UPLINK_BYTES_PER_SECOND / 20L * floods);
      assertThat(cluster.seen.uplinks.of(cluster.switches.get(id)).peakBytesPerSecond())
          .isLessThanOrEqualTo(Budgets.UPLINK_BYTES_PER_SECOND);
    }
  }
}
