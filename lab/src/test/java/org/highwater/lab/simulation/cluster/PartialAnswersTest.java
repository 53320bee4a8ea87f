package org.highwater.lab.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.highwater.core.answer.Answer;
import org.highwater.core.time.Epochs;
import org.highwater.lab.check.Findings;
import org.highwater.lab.check.Promise;
import org.highwater.lab.simulation.fault.FaultKind;
import org.highwater.lab.simulation.fault.Faults;
import org.highwater.lab.simulation.invariant.Evidence;
import org.highwater.lab.simulation.invariant.Invariant;
import org.highwater.lab.simulation.world.Host;
import org.highwater.lab.simulation.world.Timeline;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What a late switch costs in spare copies and writes. Seed 4 has three coordinators, and 7 five.
 */
@Tag("slow")
class PartialAnswersTest {
  private static final long FIRST = Epochs.at(Timeline.START_MS) + 6;

  private final Timeline timeline = new Timeline(null);
  private SimulatedCluster cluster;

  /** The switch is known to be slow once it has been late twice. */
  @Test
  void anAnswerThatLacksASlowSwitchHasNobodysReportsCopiedOrWritten() {
    start(Scenario.FLOODED_FLEET, 1, FIRST - 3);
    for (long epoch = FIRST - 3; epoch <= FIRST; epoch++) {
      timeline.at(Epochs.closeMs(epoch) - 50, () -> cluster.switches.get(7).pause(1_500));
    }
    timeline.runUntil(Epochs.closeMs(FIRST) - 100);
    double copiedBefore = copiedBytes();
    int savesBefore = saves();
    timeline.runUntil(Epochs.closeMs(FIRST + 1) - 100);

    long query = cluster.seen.queries.keySet().iterator().next();
    assertThat(cluster.seen.revisions(query, FIRST))
        .extracting(revision -> revision.contributors().contains(7))
        .containsExactly(false, true);
    assertThat(copiedBytes()).isEqualTo(copiedBefore);
    assertThat(saves()).isEqualTo(savesBefore);
  }

  /** No copy was made of the dead switch's report, so the slow one can only extend the answer. */
  @Test
  void aSlowSwitchIsRevisedOnTimeThoughAnotherDiesWithItsHome() {
    long last = FIRST - 1;
    start(Scenario.FLOODED_FLEET, 1, last - 2);
    for (long epoch = last - 2; epoch <= last; epoch++) {
      timeline.at(Epochs.closeMs(epoch) - 50, () -> cluster.switches.get(7).pause(1_500));
    }
    timeline.runUntil(Epochs.closeMs(last) + 900);
    cluster.coordinators.stream()
        .filter(each -> each.isHomeOf(20))
        .forEach(home -> cluster.network.crash(home.host, false));
    cluster.network.crash(cluster.switches.get(20), false);
    timeline.runUntil(Epochs.closeMs(last) + 1_450 + Epochs.REVISION_MS);

    long query = cluster.seen.queries.keySet().iterator().next();
    assertThat(cluster.seen.revisions(query, last))
        .allMatch(revision -> revision.answer().status() == Answer.Status.OK)
        .extracting(revision -> revision.answer().missing().toString())
        .containsExactly("7", "");
    Findings findings = new Evidence(cluster, new Faults()).check(Invariant.ofTruth());
    assertThat(findings.checked()).containsKey(Promise.BOUND);
    assertThat(findings.broken()).doesNotContainKey(Promise.BOUND);
  }

  @ParameterizedTest
  @ValueSource(longs = {4, 7})
  void aSwitchThatStaysAwayHasEverybodysReportsCopiedAndWritten(long seed) {
    start(Scenario.STANDARD, seed, FIRST);
    double copiedBefore = copiedBytes();
    int savesBefore = saves();
    timeline.runUntil(Epochs.closeMs(FIRST) - 100);
    cluster.switches.get(2).pause(20_000);
    timeline.runUntil(Epochs.closeMs(FIRST) + 1_500);

    assertThat(copiedBytes()).isGreaterThan(copiedBefore);
    assertThat(saves()).isGreaterThan(savesBefore);
  }

  /** Each of the three coordinators takes in 8 MB an epoch. */
  @Test
  void largeEpochsAreWrittenOnlyOnceAShortageOfProcessorsHasEnded() {
    start(Scenario.FULL_LINKS, 4, FIRST);
    for (int atMs = 0; atMs < 15_000; atMs += 1_250) {
      timeline.after(atMs, () -> cluster.coordinatorHosts().forEach(host -> host.pause(220)));
    }
    timeline.runUntil(Epochs.startMs(FIRST + 1));
    int savesBefore = saves();
    cluster.switches.get(2).pause(40_000);
    timeline.runUntil(Epochs.startMs(FIRST + 3));
    assertThat(saves()).isEqualTo(savesBefore);

    timeline.runUntil(Epochs.startMs(FIRST + 6));
    assertThat(saves()).isGreaterThan(savesBefore);
  }

  /** Each of the three coordinators takes in 8 MB an epoch. */
  @Test
  void firstAnswersOfACostlyEpochDoNotWaitForItsCopies() {
    start(Scenario.FULL_LINKS, 4, FIRST);
    cluster.switches.get(2).pause(20_000);
    timeline.runUntil(Epochs.closeMs(FIRST + 1) - 1_000);
    for (Host from : cluster.coordinatorHosts()) {
      cluster.coordinatorHosts().forEach(to -> cluster.network.way(from, to).frameDelayMs = 700);
    }

    assertThat(waitMs(FIRST + 1)).isLessThan(700);
  }

  /** The copies cross between the sites while the merge does. */
  @ParameterizedTest
  @ValueSource(longs = {2, 5})
  void anAbsentSwitchDoesNotDelayALightEpochsFirstAnswers(long seed) {
    start(Scenario.SITES, seed, FIRST);
    long wholeMs = Math.max(waitMs(FIRST), waitMs(FIRST + 1));
    cluster.switches.get(2).pause(20_000);

    assertThat(waitMs(FIRST + 3)).isLessThan(wholeMs + 30);
  }

  /** After a cut of 45 s, switch 3 sends its backlog at under half the rate of switch 2. */
  @Test
  void aCostlyEpochOfABacklogIsRevisedOnceForAllTheSwitchesThatAreSendingIt() {
    timeline.at(timeline.nowMs(), () -> cluster.paddingSendsStatistics = true);
    start(Scenario.FULL_LINKS, 4, FIRST);
    Faults faults = new Faults();
    for (int id : List.of(2, 3)) {
      faults.add(
          cluster,
          FaultKind.CUT_SWITCH,
          id,
          timeline.nowMs() + 1,
          45_000,
          new SplittableRandom(id));
    }
    cluster.switches.get(3).outbound.setBytesPerSecond(170_000);
    timeline.runUntil(Epochs.startMs(FIRST) + 80_000);

    long query = cluster.seen.queries.keySet().iterator().next();
    assertThat(cluster.seen.revisions(query, FIRST))
        .extracting(revision -> revision.answer().missing().toString())
        .containsExactly("2-3", "");
  }

  /** While some switch has yet to say whether it waits for exports, epochs have 100 s. */
  @Test
  void aCostlyEpochIsRevisedOnceForPromptSwitchesThoughExportsAreStillAwaited() {
    start(Scenario.FULL_LINKS, 4, FIRST);
    Faults faults = new Faults();
    for (int id : List.of(2, 3)) {
      faults.add(
          cluster,
          FaultKind.CUT_SWITCH,
          id,
          timeline.nowMs() + 1,
          55_000,
          new SplittableRandom(id));
    }
    cluster.switches.get(3).outbound.setBytesPerSecond(170_000);
    timeline.runUntil(Epochs.startMs(FIRST) + 90_000);

    long query = cluster.seen.queries.keySet().iterator().next();
    assertThat(cluster.seen.revisions(query, FIRST))
        .extracting(revision -> revision.answer().missing().toString())
        .containsExactly("2-3", "");
  }

  private long waitMs(long epoch) {
    long query = cluster.seen.queries.keySet().iterator().next();
    while (cluster.seen.revisions(query, epoch).isEmpty()) {
      timeline.runUntil(timeline.nowMs() + 1);
    }
    return timeline.nowMs() - Epochs.closeMs(epoch);
  }

  private void start(Scenario scenario, long seed, long untilEpoch) {
    SplittableRandom random = new SplittableRandom(seed);
    cluster = new SimulatedCluster(scenario, timeline, random.split());
    new Operator(cluster, random.split()).workUntil(Timeline.START_MS);
    cluster.narrowLinks(100, host -> host.outbound);
    timeline.runUntil(Epochs.startMs(untilEpoch));
  }

  private double copiedBytes() {
    return cluster.seen.metrics.stream()
        .mapToDouble(each -> each.get("highwater.peer.sent.bytes").counter().count())
        .sum();
  }

  private int saves() {
    return cluster.coordinators.stream().mapToInt(each -> each.disk.saves).sum();
  }
}
