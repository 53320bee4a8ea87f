package org.highwater.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.time.Epochs;
import org.highwater.lab.simulation.cluster.Observations;
import org.highwater.lab.simulation.cluster.Operator;
import org.highwater.lab.simulation.cluster.Scenario;
import org.highwater.lab.simulation.cluster.SimulatedCluster;
import org.highwater.lab.simulation.world.Host;
import org.highwater.lab.simulation.world.Timeline;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The majority is lost in the very millisecond in which a first epoch is fixed. The switches have a
 * submitted query by then, but have yet to hear of one that does not await them, as in a restore.
 */
@Tag("slow")
class SavedAtTheLastMomentTest {
  private final Timeline timeline = new Timeline(null);
  private SimulatedCluster cluster;
  private PlannedQuery query;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void coordinatorsThatRestartJustBeforeItsFirstEpochAreWaitedFor(long seed) {
    runUntilAQueryIsSaved(seed, false);

    for (Host host : cluster.coordinatorHosts()) {
      cluster.network.crash(host, false);
      timeline.at(Epochs.startMs(query.firstEpoch()) - 1_200, host::start);
    }

    assertThatItsFirstAnswerHasEverySwitch();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void theOneCoordinatorThatIsLeftHandsItOut(long seed) {
    runUntilAQueryIsSaved(seed, false);

    List<Host> others = new ArrayList<>(cluster.coordinatorHosts());
    Host leader = cluster.consensus.leader();
    others.remove(leader);
    for (Host host : others) {
      cluster.network.crash(host, false);
      timeline.at(Epochs.closeMs(query.firstEpoch()), host::start);
    }

    assertThatItsFirstAnswerHasEverySwitch();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void aSubmittedQueryNeedsNoCoordinatorAfterIts201(long seed) {
    runUntilAQueryIsSaved(seed, true);

    for (Host host : cluster.coordinatorHosts()) {
      cluster.network.crash(host, false);
      timeline.at(Epochs.closeMs(query.firstEpoch()), host::start);
    }

    assertThatItsFirstAnswerHasEverySwitch();
  }

  private void runUntilAQueryIsSaved(long seed, boolean awaitsSwitches) {
    SplittableRandom random = new SplittableRandom(seed);
    cluster = new SimulatedCluster(Scenario.STANDARD, timeline, random.split());
    new Operator(cluster, random.split())
        .awaitingSwitches(awaitsSwitches)
        .aimAt(List.of(Timeline.START_MS + 11_000));
    while (cluster.seen.queries.isEmpty()) {
      timeline.runUntil(timeline.nowMs() + 1);
    }
    query = cluster.seen.queries.values().iterator().next().planned();
  }

  private void assertThatItsFirstAnswerHasEverySwitch() {
    timeline.runUntil(Epochs.closeMs(query.firstEpoch()) + Epochs.LATE_REPORT_MS);
    List<Observations.Revision> revisions =
        cluster.seen.revisions(query.number(), query.firstEpoch());

    assertThat(revisions.get(revisions.size() - 1).answer().contributors())
        .isEqualTo(cluster.enrolled());
  }
}
