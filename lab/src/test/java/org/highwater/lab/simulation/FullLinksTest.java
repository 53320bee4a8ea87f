package org.highwater.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.highwater.core.time.Epochs;
import org.highwater.lab.simulation.cluster.Observations;
import org.highwater.lab.simulation.cluster.Operator;
import org.highwater.lab.simulation.cluster.Scenario;
import org.highwater.lab.simulation.cluster.SimulatedCluster;
import org.highwater.lab.simulation.world.Host;
import org.highwater.lab.simulation.world.Timeline;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Coordinators whose links cannot carry all that they are offered. A capacity of 1 is what one
 * coordinator's own switches send. Seed 4 has three coordinators, and seed 7 has five.
 */
@Tag("slow")
class FullLinksTest {
  private static final int EPOCHS = 5;
  private static final double AMPLE = 100;

  private final Timeline timeline = new Timeline(null);
  private SimulatedCluster cluster;
  private long epoch = Epochs.at(Timeline.START_MS) + 2;

  /** Spare copies once filled these links, and healthy coordinators took each other for faulty. */
  @ParameterizedTest
  @CsvSource({"4, 0.4, 100", "4, 0.7, 100", "4, 1.2, 100", "4, 1.5, 1.5", "7, 0.7, 100", "7, 2, 2"})
  void spareCopiesYieldSoThatEverySwitchIsOnTimeAndNobodyIsExcluded(
      long seed, double outbound, double inbound) {
    start(seed);
    double exclusionsAtStart = exclusions();
    setCapacity(outbound, inbound);

    for (int i = 0; i < EPOCHS; i++) {
      assertThat(runEpochOnTime()).isEqualTo(cluster.switches.size());
    }
    assertThat(exclusions()).isEqualTo(exclusionsAtStart);
  }

  /** Behind a long queue, only the window for spare copies keeps the heartbeats on time. */
  @Test
  void spareCopiesDoNotFillALongQueue() {
    start(4);
    cluster.coordinatorHosts().forEach(host -> host.outbound.bufferMs = 2_000);
    double exclusionsAtStart = exclusions();
    setCapacity(0.7, AMPLE);

    for (int i = 0; i < EPOCHS; i++) {
      assertThat(runEpochOnTime()).isEqualTo(cluster.switches.size());
    }
    assertThat(exclusions()).isEqualTo(exclusionsAtStart);
  }

  @ParameterizedTest
  @CsvSource({"4, 0.7", "7, 1.2"})
  void linksThatCannotTakeInTheReportsCostContributorsOnlyWhileTheyAreNarrow(
      long seed, double capacity) {
    start(seed);
    setCapacity(capacity, capacity);
    for (int i = 0; i < EPOCHS; i++) {
      runEpochOnTime();
    }

    setCapacity(AMPLE, AMPLE);
    runEpochOnTime();

    assertThat(runEpochOnTime()).isEqualTo(cluster.switches.size());
  }

  @Test
  void fiveCoordinatorsRecoverFromLinksThatCarryOnlyPartOfTheReports() {
    start(7);
    setCapacity(0.7, 0.7);
    epoch += EPOCHS;
    timeline.runUntil(Epochs.startMs(epoch));

    setCapacity(AMPLE, AMPLE);
    runEpochOnTime();

    assertThat(runEpochOnTime()).isEqualTo(cluster.switches.size());
  }

  @Test
  void fiveCoordinatorsKeepTheDeadlineOnLinksThatCarryOnlyPartOfTheReports() {
    linksThatCannotTakeInTheReportsCostContributorsOnlyWhileTheyAreNarrow(7, 0.7);
  }

  @ParameterizedTest
  @CsvSource({"4, 0.4", "7, 0.7", "7, 2"})
  void linksThatDropPacketsKeepTheViewAndSomeSwitches(long seed, double capacity) {
    start(seed);
    setCapacity(capacity, capacity);
    for (Host host : cluster.coordinatorHosts()) {
      host.inbound.dropPercent = 10;
      host.outbound.dropPercent = 10;
    }
    for (int i = 0; i < EPOCHS; i++) {
      assertThat(runEpochOnTime()).isPositive();
    }

    // Without pacing there were 57 to 139 in eight epochs.
    assertThat(exclusions()).isLessThan(30);
  }

  private void start(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    cluster = new SimulatedCluster(Scenario.FULL_LINKS, timeline, random.split());
    new Operator(cluster, random.split()).workUntil(Timeline.START_MS);
    setCapacity(AMPLE, AMPLE);
    timeline.runUntil(Epochs.startMs(epoch));
  }

  private void setCapacity(double outbound, double inbound) {
    cluster.narrowLinks(outbound, host -> host.outbound);
    cluster.narrowLinks(inbound, host -> host.inbound);
  }

  /**
   * Requires every answer on every coordinator at the deadline, and returns the fewest switches.
   */
  private int runEpochOnTime() {
    timeline.runUntil(Epochs.closeMs(epoch) + Epochs.DEADLINE_MS);
    List<Integer> contributors =
        cluster.seen.queries.keySet().stream()
            .map(
                query -> {
                  List<Observations.Revision> revisions = cluster.seen.revisions(query, epoch);
                  assertThat(revisions).as(Timeline.epochLabel(epoch)).isNotEmpty();
                  assertThat(revisions.get(0).readMs()).hasSameSizeAs(cluster.coordinators);
                  return revisions.get(0).answer().contributors().size();
                })
            .toList();
    epoch++;
    return Collections.min(contributors);
  }

  private double exclusions() {
    return cluster.seen.metrics.stream()
        .mapToDouble(each -> each.counter("highwater.view.exclusions").count())
        .sum();
  }
}
