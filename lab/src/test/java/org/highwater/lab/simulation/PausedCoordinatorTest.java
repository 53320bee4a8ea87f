package org.highwater.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.highwater.core.time.Epochs;
import org.highwater.lab.simulation.cluster.Scenario;
import org.highwater.lab.simulation.cluster.SimulatedCluster;
import org.highwater.lab.simulation.world.Host;
import org.highwater.lab.simulation.world.Timeline;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One coordinator stands still once, as in a long collection of its heap. */
@Tag("slow")
class PausedCoordinatorTest {
  private static final long FIRST = Epochs.at(Timeline.START_MS) + 3;
  private static final int WATCHED_MS = 12_000;

  /** The view loses the coordinator and regains it, or does not change at all. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPauseTakesACoordinatorOutOfTheViewAtMostOnce(boolean onBusyHosts) {
    List<String> flaps = new ArrayList<>();
    for (long seed = 1; seed <= 40; seed++) {
      Timeline timeline = new Timeline(null);
      SplittableRandom random = new SplittableRandom(seed);
      SimulatedCluster cluster = new SimulatedCluster(Scenario.STANDARD, timeline, random.split());
      timeline.runUntil(Epochs.startMs(FIRST) + random.nextInt(Epochs.LENGTH_MS));
      if (onBusyHosts) {
        cluster.coordinatorHosts().forEach(host -> stealTime(host, timeline, random));
      }
      List<Double> before = viewChanges(cluster);
      int pauseMs = random.nextInt(250, 1_200);
      cluster.coordinatorHosts().get(random.nextInt(cluster.coordinators.size())).pause(pauseMs);
      timeline.runUntil(timeline.nowMs() + WATCHED_MS);

      List<Double> after = viewChanges(cluster);
      for (int i = 0; i < after.size(); i++) {
        double changes = after.get(i) - before.get(i);
        if (changes > 2) {
          flaps.add("seed %d, %d ms: %.0f at node %d".formatted(seed, pauseMs, changes, i));
        }
      }
    }
    assertThat(flaps).isEmpty();
  }

  /** Takes a third of its time, in bursts of up to 80 ms. */
  private static void stealTime(Host host, Timeline timeline, SplittableRandom random) {
    for (long atMs = 0; atMs < WATCHED_MS; ) {
      long stoppedMs = 1 + (long) Math.min(80, 10 * random.nextExponential());
      timeline.after(atMs, () -> host.pause(stoppedMs));
      atMs += stoppedMs + 1 + (long) (20 * random.nextExponential());
    }
  }

  private static List<Double> viewChanges(SimulatedCluster cluster) {
    return cluster.seen.metrics.stream().map(PausedCoordinatorTest::viewChanges).toList();
  }

  private static double viewChanges(MeterRegistry metrics) {
    return metrics.get("highwater.view.changes").counter().count();
  }
}
