package org.highwater.lab.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.highwater.core.time.Epochs;
import org.highwater.lab.simulation.cluster.Observations.Revision;
import org.highwater.lab.simulation.cluster.Operator;
import org.highwater.lab.simulation.cluster.Scenario;
import org.highwater.lab.simulation.cluster.SimulatedCluster;
import org.highwater.lab.simulation.world.Host;
import org.highwater.lab.simulation.world.Timeline;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a coordinator's absence from the view costs. Seed 7 has five coordinators. */
@Tag("slow")
class SuspicionTest {
  private static final long EPOCH = Epochs.at(Timeline.START_MS) + 2;

  private Timeline timeline = new Timeline(null);
  private SimulatedCluster cluster;

  @ParameterizedTest
  @ValueSource(ints = {-900, -50, 1_500})
  void aStallOfHalfASecondMovesNoSwitch(int sinceCloseMs) {
    start(Scenario.SITES, 7, sinceCloseMs);
    List<Host> before = homes();
    before.getFirst().pause(500);
    timeline.runUntil(timeline.nowMs() + 2_000);

    assertThat(homes()).isEqualTo(before);
  }

  /** Each step of a merge takes 100 ms, so that the stalls meet all of them. */
  @ParameterizedTest
  @ValueSource(ints = {0, 150, 300, 450, 600})
  void aStallOfASecondCostsNoSwitchAndHoldsNobodyOut(int sinceCloseMs) {
    start(Scenario.SITES, 7, -1);
    cluster.coordinators.forEach(each -> each.taskMs = 100);
    timeline.runUntil(Epochs.closeMs(EPOCH) + sinceCloseMs);
    homes().getFirst().pause(1_000);
    timeline.runUntil(timeline.nowMs() + 1_600);

    assertThat(cluster.seen.metrics)
        .allMatch(each -> each.get("highwater.view.members").gauge().value() == 5);
    assertWholeAnswersOnTime();
  }

  @ParameterizedTest
  @ValueSource(ints = {-900, -50, 300, 600})
  void aHomeThatFreezesNearACloseCostsNoSwitch(int sinceCloseMs) {
    start(Scenario.FULL_UPLINKS, 7, Math.min(-1, sinceCloseMs));
    cluster.coordinators.forEach(each -> each.taskMs = 100);
    timeline.runUntil(Epochs.closeMs(EPOCH) + sinceCloseMs);
    homes().getFirst().pause(60_000);

    assertWholeAnswersOnTime();
  }

  /** It is never silent, since it runs for 100 ms after each stall of 400. */
  @Test
  void aHomeThatKeepsStallingLosesItsSwitches() {
    start(Scenario.STANDARD, 7, 1_000);
    Host home = homes().getFirst();
    for (int atMs = 0; atMs < 2_000; atMs += 500) {
      timeline.after(atMs, () -> home.pause(400));
    }
    timeline.runUntil(timeline.nowMs() + 2_500);

    assertThat(homes()).doesNotContain(home);
  }

  /** The leader and its neighbour can send nothing to the other site of two coordinators. */
  @Test
  void theLeadLeavesASiteThatIsOutOfTheViewInOneStep() {
    List<Integer> changes = new ArrayList<>();
    for (long seed = 1; seed <= 40; seed++) {
      start(Scenario.FAR_SITES, seed, -3 * Epochs.LENGTH_MS);
      if (cluster.coordinators.size() == 5) {
        timeline.runUntil(Epochs.closeMs(EPOCH - 1) + 126);
        int leadersSite = cluster.coordinatorHosts().indexOf(cluster.consensus.leader()) % 3;
        if (leadersSite < 2) {
          List<Host> far = cluster.siteOf(cluster.coordinatorHosts().get(1 - leadersSite));
          for (Host from : cluster.siteOf(requireNonNull(cluster.consensus.leader()))) {
            far.forEach(to -> cluster.network.way(from, to).cuts++);
          }
          changes.add(changesOfLeaderUntil(Epochs.closeMs(EPOCH - 1) + Epochs.DEADLINE_MS));
        }
      }
    }

    assertThat(changes).contains(1).allMatch(each -> each <= 1);
  }

  @Test
  @ExpectedToFail(
      value = "PF-1903: at 280 ms, a cut in mid-merge leaves no time to notice it and merge again",
      withExceptions = AssertionError.class)
  void aOneWayCutFromTheLeadersSiteCostsNoDeadlineOverLongRoundTrips() {
    for (int sinceCloseMs = 100; sinceCloseMs <= 600; sinceCloseMs += 100) {
      start(Scenario.FAR_SITES, 7, -2 * Epochs.LENGTH_MS);
      for (Host from : cluster.coordinatorHosts()) {
        cluster.coordinatorHosts().stream()
            .filter(to -> !cluster.siteOf(from).contains(to))
            .forEach(to -> cluster.network.way(from, to).delayMs = 140);
      }
      timeline.runUntil(Epochs.closeMs(EPOCH) + sinceCloseMs);
      List<Host> near = cluster.siteOf(requireNonNull(cluster.consensus.leader()));
      Host far =
          cluster.coordinatorHosts().stream()
              .filter(each -> !near.contains(each))
              .findFirst()
              .orElseThrow();
      near.forEach(from -> cluster.siteOf(far).forEach(to -> cluster.network.way(from, to).cuts++));

      assertWholeAnswersOnTime();
    }
  }

  private int changesOfLeaderUntil(long endMs) {
    int changes = 0;
    Host last = cluster.consensus.leader();
    while (timeline.nowMs() < endMs) {
      timeline.runUntil(timeline.nowMs() + 1);
      Host leader = cluster.consensus.leader();
      if (leader != null && leader != last) {
        last = leader;
        changes++;
      }
    }
    return changes;
  }

  private void start(Scenario scenario, long seed, int sinceCloseMs) {
    timeline = new Timeline(null);
    SplittableRandom random = new SplittableRandom(seed);
    cluster = new SimulatedCluster(scenario, timeline, random.split());
    new Operator(cluster, random.split()).workUntil(Timeline.START_MS);
    timeline.runUntil(Epochs.closeMs(EPOCH) + sinceCloseMs);
  }

  /** By switch, the coordinators that take themselves for its home. */
  private List<Host> homes() {
    return cluster.enrolled().stream()
        .boxed()
        .flatMap(device -> cluster.coordinators.stream().filter(each -> each.isHomeOf(device)))
        .map(each -> each.host)
        .toList();
  }

  private void assertWholeAnswersOnTime() {
    timeline.runUntil(Epochs.closeMs(EPOCH) + Epochs.DEADLINE_MS);
    assertThat(cluster.seen.queries).isNotEmpty();
    for (long query : cluster.seen.queries.keySet()) {
      List<Revision> revisions = cluster.seen.revisions(query, EPOCH);
      assertThat(revisions).isNotEmpty();
      assertThat(revisions.getFirst().contributors()).isEqualTo(cluster.enrolled());
      assertThat(revisions.getFirst().readMs().keySet())
          .containsAll(cluster.coordinatorHosts().stream().filter(Host::isRunning).toList());
    }
  }
}
