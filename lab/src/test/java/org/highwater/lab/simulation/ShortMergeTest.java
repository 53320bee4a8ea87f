package org.highwater.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.highwater.core.time.Epochs;
import org.highwater.lab.simulation.cluster.Operator;
import org.highwater.lab.simulation.cluster.Scenario;
import org.highwater.lab.simulation.cluster.SimulatedCluster;
import org.highwater.lab.simulation.world.Host;
import org.highwater.lab.simulation.world.Timeline;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts a calm merge's trips between sites, by how much longer it takes when they are longer. */
@Tag("slow")
class ShortMergeTest {
  private static final long FIRST = Epochs.at(Timeline.START_MS) + 4;
  private static final int EPOCHS = 6;
  private static final int LONG_WAY_MS = 50;

  /** Seed 4 has three coordinators, and 7 five. */
  @ParameterizedTest
  @ValueSource(longs = {4, 7})
  void answersAreProposedThreeTripsAfterTheLastSeal(long seed) {
    double trips = (meanProposalMs(seed, LONG_WAY_MS) - meanProposalMs(seed, 0)) / LONG_WAY_MS;
    assertThat(trips).isBetween(1.0, 3.5);
  }

  /** From the close until an epoch's last answer. Only the ways between coordinators differ. */
  private static double meanProposalMs(long seed, int oneWayMs) {
    SplittableRandom random = new SplittableRandom(seed);
    Timeline timeline = new Timeline(null);
    SimulatedCluster cluster = new SimulatedCluster(Scenario.SITES, timeline, random.split());
    List<Host> coordinators = cluster.coordinatorHosts();
    for (Host from : coordinators) {
      for (Host to : coordinators) {
        cluster.network.way(from, to).delayMs = cluster.siteOf(from).contains(to) ? 0 : oneWayMs;
      }
    }
    new Operator(cluster, random.split()).workUntil(Timeline.START_MS);
    timeline.runUntil(Epochs.closeMs(FIRST + EPOCHS));
    return LongStream.range(FIRST, FIRST + EPOCHS)
        .map(epoch -> lastProposalMs(cluster, epoch) - Epochs.closeMs(epoch))
        .average()
        .orElseThrow();
  }

  private static long lastProposalMs(SimulatedCluster cluster, long epoch) {
    return cluster.seen.queries.keySet().stream()
        .mapToLong(
            query -> cluster.seen.revisions(query, epoch).getFirst().answer().publishedAtMs())
        .max()
        .orElseThrow();
  }
}
