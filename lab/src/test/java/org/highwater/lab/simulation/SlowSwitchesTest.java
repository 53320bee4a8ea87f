package org.highwater.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.time.Epochs;
import org.highwater.lab.simulation.cluster.Observations.Revision;
import org.highwater.lab.simulation.cluster.Operator;
import org.highwater.lab.simulation.cluster.Scenario;
import org.highwater.lab.simulation.cluster.SimulatedCluster;
import org.highwater.lab.simulation.fault.Faults;
import org.highwater.lab.simulation.invariant.Evidence;
import org.highwater.lab.simulation.invariant.Invariant;
import org.highwater.lab.simulation.world.Timeline;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** In a fleet of 3,000, switch 0 carries a flood, and the others carry little. */
@Tag("slow")
class SlowSwitchesTest {
  private static final int LATE_MS = 1_000;
  private static final int SMALL = 7;
  private static final int FLOODED = 0;

  private final Timeline timeline = new Timeline(null);
  private final SplittableRandom random = new SplittableRandom(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(Scenario.FLOODED_FLEET, timeline, random);
  private final long first = Epochs.at(timeline.nowMs()) + 3;

  @Test
  void aSmallSlowSwitchDelaysNoAnswerUntilAFloodedOneIsSlowToo() {
    new Operator(cluster, random).workUntil(timeline.nowMs());
    IntStream.range(0, 5).forEach(i -> sealLate(SMALL, first + i));
    IntStream.range(2, 5).forEach(i -> sealLate(FLOODED, first + i));
    timeline.runUntil(Epochs.closeMs(first + 4) + Epochs.DEADLINE_MS);

    for (long epoch : new long[] {first, first + 1, first + 4}) {
      assertThat(revisions(epoch).getFirst().contributors()).isEqualTo(cluster.enrolled());
    }
    for (long epoch : new long[] {first + 2, first + 3}) {
      assertThat(revisions(epoch).getFirst().contributors())
          .isEqualTo(cluster.enrolled().minus(DeviceSet.parse("" + SMALL)));
      assertThat(revisions(epoch).getLast().contributors()).isEqualTo(cluster.enrolled());
      assertThat(revisions(epoch).getLast().readMs().values())
          .allMatch(readMs -> readMs < Epochs.closeMs(epoch) + LATE_MS + 1_000);
    }
    // The pauses are no faults to the checker, so only the rule for slow switches excuses one.
    assertThat(new Evidence(cluster, new Faults()).check(Invariant.all()).violations()).isEmpty();
  }

  /** The flooded switch is less late than the small one, so an answer may lack that alone. */
  private void sealLate(int device, long epoch) {
    int lateMs = device == SMALL ? LATE_MS : 600;
    timeline.after(
        Epochs.closeMs(epoch) - 50 - timeline.nowMs(),
        () -> cluster.switches.get(device).pause(50 + lateMs));
  }

  private List<Revision> revisions(long epoch) {
    return cluster.seen.revisions(cluster.seen.queries.keySet().iterator().next(), epoch);
  }
}
