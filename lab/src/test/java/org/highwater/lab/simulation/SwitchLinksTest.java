package org.highwater.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.highwater.lab.simulation.cluster.CoordinatorProcess;
import org.highwater.lab.simulation.cluster.Operator;
import org.highwater.lab.simulation.cluster.Scenario;
import org.highwater.lab.simulation.cluster.SimulatedCluster;
import org.highwater.lab.simulation.cluster.Uplinks;
import org.highwater.lab.simulation.world.Host;
import org.highwater.lab.simulation.world.NetworkPath;
import org.highwater.lab.simulation.world.Timeline;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What switches' connections cost, when all is well and around a coordinator's failure. */
@Tag("slow")
class SwitchLinksTest {
  /** By then switches have closed the connections that they needed only at the start. */
  private static final long FIRST = Epochs.at(Timeline.START_MS) + 8;

  private static final int EPOCHS = 6;

  private final List<String> trace = new ArrayList<>();
  private final Timeline timeline = new Timeline(trace::add);
  private SimulatedCluster cluster;

  /** Seed 4 has three coordinators, and seed 7 has five. */
  @ParameterizedTest
  @ValueSource(longs = {4, 7})
  void aLightSwitchExchangesFewerThanTwentyMessagesAnEpoch(long seed) {
    start(Scenario.STANDARD, seed);
    Uplinks.Use use = cluster.seen.uplinks.of(cluster.switches.getLast());
    long before = use.messagesExchanged();
    timeline.runUntil(Epochs.startMs(FIRST + EPOCHS));

    assertThat((use.messagesExchanged() - before) / (double) EPOCHS).isStrictlyBetween(8.0, 20.0);
  }

  @Test
  void aFailureCostsNoHandshakeAndAReturnNoneUntilTheCutoff() {
    start(Scenario.FULL_LINKS, 7);
    timeline.runUntil(Epochs.closeMs(FIRST) - 50);
    cluster.coordinatorHosts().subList(0, 2).forEach(host -> cluster.network.crash(host, false));
    trace.clear();

    timeline.runUntil(Epochs.closeMs(FIRST + 1) - 1_000);
    cluster.coordinatorHosts().forEach(Host::start);

    // Clocks are up to 25 ms off.
    timeline.runUntil(Epochs.closeMs(FIRST + 1) + TimeBudget.DEFAULT.schedule().cutoffMs() - 25);
    assertThat(handshakes()).isZero();

    timeline.runUntil(Epochs.closeMs(FIRST + 2));
    assertThat(handshakes()).isEqualTo(cluster.switches.size() * 3L * 2 / 5);
  }

  @Test
  void aCoordinatorThatReturnsGetsItsSwitchesBackGraduallyAndJustAfterCloses() {
    start(Scenario.FULL_LINKS, 4);
    CoordinatorProcess lost = cluster.coordinators.get(1);
    long share = switchesAt(lost);
    cluster.network.crash(lost.host, false);
    timeline.after(6_000, lost.host::start);
    timeline.runUntil(Epochs.startMs(FIRST + 2));

    long inMidEpoch = 0;
    for (long epoch = FIRST + 2; epoch < FIRST + 2 + EPOCHS; epoch++) {
      long atStart = switchesAt(lost);
      timeline.runUntil(Epochs.startMs(epoch) + 1_200);
      long early = switchesAt(lost);
      timeline.runUntil(Epochs.closeMs(epoch));
      inMidEpoch += switchesAt(lost) - early;
      assertThat(switchesAt(lost) - atStart).isLessThan(share);
    }

    assertThat(switchesAt(lost)).isEqualTo(share).isEqualTo(cluster.switches.size() / 3);
    assertThat(inMidEpoch).isZero();
  }

  /**
   * The first cut loses a seal once, and the second loses its first retransmission too. The seal is
   * then at the home 600 ms after the close.
   */
  @ParameterizedTest
  @ValueSource(ints = {150, 400})
  void aSwitchStaysWithAHomeToWhichItsSealHadToBeSentAgain(int cutMs) {
    start(Scenario.STANDARD, 4);
    CoordinatorProcess home = cluster.coordinators.getFirst();
    int device = cluster.enrolled().stream().filter(home::isHomeOf).max().orElseThrow();
    NetworkPath way = cluster.network.way(cluster.switches.get(device), home.host);
    timeline.runUntil(Epochs.closeMs(FIRST) - 30);
    way.cuts++;
    timeline.after(cutMs, () -> way.cuts--);

    for (int ms = 0; ms < Epochs.DEADLINE_MS; ms += 100) {
      timeline.runUntil(Epochs.closeMs(FIRST) + ms);
      assertThat(home.isHomeOf(device)).as("at home %d ms after the close", ms).isTrue();
    }
  }

  private long switchesAt(CoordinatorProcess coordinator) {
    return cluster.enrolled().stream().filter(coordinator::isHomeOf).count();
  }

  private long handshakes() {
    return trace.stream().filter(line -> line.matches(".* switch-.* connects to .*")).count();
  }

  private void start(Scenario scenario, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    cluster = new SimulatedCluster(scenario, timeline, random.split());
    new Operator(cluster, random.split()).workUntil(Timeline.START_MS);
    cluster.narrowLinks(100, host -> host.outbound);
    timeline.runUntil(Epochs.startMs(FIRST));
  }
}
