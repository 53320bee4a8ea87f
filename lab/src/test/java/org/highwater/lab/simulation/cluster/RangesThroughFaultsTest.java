package org.highwater.lab.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.highwater.lab.simulation.fault.FaultKind;
import org.highwater.lab.simulation.fault.Faults;
import org.highwater.lab.simulation.invariant.Evidence;
import org.highwater.lab.simulation.invariant.Invariant;
import org.highwater.lab.simulation.world.Timeline;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Ranges of prefixes stand among the queries, and every revision is held to exact counts. */
@Tag("slow")
class RangesThroughFaultsTest {
  private static final int SEEDS = Integer.getInteger("highwater.seeds", 8);
  private static final int CALM_MS = 30_000;

  @Test
  void rangesKeepEveryPromiseThroughSeededFaults() {
    assertThat(
            LongStream.rangeClosed(1, SEEDS)
                .parallel()
                .boxed()
                .flatMap(seed -> run(seed).stream().limit(3).map(fault -> seed + ": " + fault))
                .toList())
        .isEmpty();
  }

  private static List<String> run(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Timeline timeline = new Timeline(null);
    SimulatedCluster cluster = new SimulatedCluster(Scenario.STANDARD, timeline, random.split());
    Faults faults = new Faults(cluster, FaultKind.of(Scenario.STANDARD), random.split());
    Operator operator = new Operator(cluster, random.split()).askingForRanges();
    operator.workUntil(faults.endMs());
    operator.aimAt(faults.turnsMs());
    timeline.runUntil(faults.endMs() + CALM_MS);

    assertThat(cluster.seen.queries.values()).anyMatch(asked -> asked.question() == Question.RANGE);
    return Evidence.afterBacklogs(cluster, faults)
        .check(Invariant.of(Scenario.STANDARD))
        .violations();
  }
}
