package org.highwater.lab.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.highwater.core.time.Epochs;
import org.highwater.lab.simulation.cluster.Operator;
import org.highwater.lab.simulation.cluster.Scenario;
import org.highwater.lab.simulation.cluster.SimulatedCluster;
import org.highwater.lab.simulation.world.Timeline;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The log's leader freezes during a merge, and the election is one of the longest. From the epoch
 * {@link #FIRST}, the coordinators' links carry only 70% of the reports.
 */
@Tag("slow")
class FrozenLeaderTest {
  private static final long FIRST = Epochs.at(Timeline.START_MS) + 3;
  private static final Set<Long> SEEDS_WITH_THE_SLOWEST_MERGES = Set.of(1L, 10L, 33L, 35L);

  @Test
  void aLeaderThatFreezesOnPacedLinksCostsNoDeadline() {
    LongStream.rangeClosed(1, 40)
        .parallel()
        .forEach(seed -> freezeAtEachMoment(seed, FIRST + 1, firstFreezeMs(seed)));
  }

  private static int firstFreezeMs(long seed) {
    return SEEDS_WITH_THE_SLOWEST_MERGES.contains(seed) ? 1_200 : 1_550;
  }

  /** About half of the seeds fail, if the freeze is in the merge's last 100 ms. */
  @Test
  @ExpectedToFail(
      value = "K-3: in the first epoch on narrow links a merge ends too late for a long election",
      withExceptions = AssertionError.class)
  void aLeaderThatFreezesInTheFirstEpochOnPacedLinksCostsNoDeadline() {
    LongStream.rangeClosed(1, 40).forEach(seed -> freezeAtEachMoment(seed, FIRST, 1_650));
  }

  /** A seed replays exactly, so once a freeze comes after all answers, every later one does too. */
  private void freezeAtEachMoment(long seed, long epoch, int fromMs) {
    for (int atMs = fromMs; atMs <= Epochs.DEADLINE_MS; atMs += 50) {
      Timeline timeline = new Timeline(null);
      SimulatedCluster cluster = start(seed, timeline);
      timeline.runUntil(Epochs.closeMs(epoch) + atMs);
      if (isAnswered(cluster, epoch)) {
        return;
      }
      requireNonNull(cluster.consensus.leader()).pause(60_000);
      timeline.runUntil(Epochs.closeMs(epoch) + Epochs.DEADLINE_MS);

      assertThat(isAnswered(cluster, epoch))
          .as("seed %d is on time after a freeze %d ms after the close", seed, atMs)
          .isTrue();
    }
  }

  private boolean isAnswered(SimulatedCluster cluster, long epoch) {
    return cluster.seen.queries.keySet().stream()
        .noneMatch(query -> cluster.seen.revisions(query, epoch).isEmpty());
  }

  private SimulatedCluster start(long seed, Timeline timeline) {
    SplittableRandom random = new SplittableRandom(seed);
    SimulatedCluster cluster = new SimulatedCluster(Scenario.FULL_LINKS, timeline, random.split());
    new Operator(cluster, random.split()).workUntil(Timeline.START_MS);
    setCapacity(cluster, 100);
    timeline.runUntil(Epochs.startMs(FIRST));
    cluster.consensus.electsSlowly = true;
    setCapacity(cluster, 0.7);
    return cluster;
  }

  private void setCapacity(SimulatedCluster cluster, double capacity) {
    cluster.narrowLinks(capacity, host -> host.outbound);
    cluster.narrowLinks(capacity, host -> host.inbound);
  }
}
