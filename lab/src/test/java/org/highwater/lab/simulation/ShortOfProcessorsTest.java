package org.highwater.lab.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Counter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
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

/** Coordinators that all lack processors. Seed 4 has three of them, and seed 7 has five. */
@Tag("slow")
class ShortOfProcessorsTest {
  private static final long FIRST = Epochs.at(Timeline.START_MS) + 3;
  private static final int EPOCHS = 8;

  private Timeline timeline = new Timeline(null);
  private SimulatedCluster cluster;

  /** One slow switch forces the cutoff, from which the merge would not end in time. */
  @ParameterizedTest
  @ValueSource(longs = {4, 7})
  void slowMergesNeedNoLastResortEvenAtTheirOnset(long seed) {
    start(Scenario.FULL_LINKS, seed);
    cluster.forceCutoffs(2, FIRST + EPOCHS);
    cluster.coordinators.forEach(each -> each.taskMs = 150);
    double usesBefore = count("highwater.answers.last.resort");
    timeline.runUntil(Epochs.closeMs(FIRST + EPOCHS) - 1);
    cluster.coordinators.forEach(each -> each.taskMs = 0);
    timeline.runUntil(Epochs.closeMs(FIRST + EPOCHS + 3));

    assertThat(count("highwater.answers.last.resort")).isEqualTo(usesBefore);
    int all = cluster.switches.size();
    for (long epoch = FIRST; epoch < FIRST + EPOCHS; epoch++) {
      assertThat(waitMs(epoch)).isLessThanOrEqualTo(Epochs.DEADLINE_MS);
      assertThat(contributorsTo(epoch)).isGreaterThan(all * 9 / 10);
    }
    assertThat(contributorsTo(FIRST + EPOCHS + 1)).isEqualTo(all);
  }

  /** It seals after the usual cutoff, until its clock is set right. */
  @Test
  void slowMergesDoNotWaitForASwitchThatIsAlwaysLate() {
    start(Scenario.STANDARD, 7);
    cluster.switches.get(2).stepClock(-1_900);
    cluster.coordinators.forEach(each -> each.taskMs = 150);
    timeline.runUntil(Epochs.closeMs(FIRST + 5) - 1_000);
    cluster.switches.get(2).stepClock(1_900);
    timeline.runUntil(Epochs.closeMs(FIRST + EPOCHS));

    assertThat(Math.min(waitMs(FIRST + 3), waitMs(FIRST + 4)))
        .isLessThan(TimeBudget.DEFAULT.schedule().cutoffMs());
    assertThat(contributorsTo(FIRST + 4)).isEqualTo(cluster.switches.size() - 1);
    assertThat(contributorsTo(FIRST + 6)).isEqualTo(cluster.switches.size());
  }

  @Test
  void aMergeThatIsUnexpectedlySlowCostsNoSwitchThatWasOnTime() {
    for (long seed = 1; seed <= 20; seed++) {
      timeline = new Timeline(null);
      start(Scenario.FULL_LINKS, seed);
      cluster.forceCutoffs(2, Long.MAX_VALUE);
      cluster.coordinators.forEach(each -> each.taskMs = 150);
      timeline.runUntil(Epochs.closeMs(FIRST + 1));

      assertThat(contributorsTo(FIRST)).isEqualTo(cluster.switches.size() - 1);
    }
  }

  /** One switch reports as late as a full uplink does. Merges take 0.8 s, and one takes 2 s. */
  @ParameterizedTest
  @ValueSource(longs = {4, 7})
  void oneLateMergeAmidSlowOnesCostsTheNextEpochsNoSwitch(long seed) {
    start(Scenario.STANDARD, seed);
    cluster.switches.get(2).stepClock(-1_300);
    cluster.coordinators.forEach(each -> each.taskMs = 150);
    timeline.runUntil(Epochs.closeMs(FIRST + 2) - 100);
    cluster.coordinators.forEach(each -> each.taskMs = 400);
    timeline.runUntil(Epochs.closeMs(FIRST + 3) - 1_000);
    cluster.coordinators.forEach(each -> each.taskMs = 150);
    timeline.runUntil(Epochs.closeMs(FIRST + EPOCHS));

    for (long epoch = FIRST + 3; epoch < FIRST + EPOCHS; epoch++) {
      assertThat(contributorsTo(epoch)).isEqualTo(cluster.switches.size());
      assertThat(waitMs(epoch)).isLessThanOrEqualTo(Epochs.DEADLINE_MS);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {4, 7})
  void slowMergesReviseAllTheEpochsOfAPausedSwitchInTime(long seed) {
    start(Scenario.STANDARD, seed);
    cluster.coordinators.forEach(each -> each.taskMs = 110);
    timeline.runUntil(Epochs.closeMs(FIRST + 1) - 100);
    cluster.switches.get(1).pause(28_000);
    timeline.runUntil(timeline.nowMs() + 28_000 + 10_000);

    for (long query : cluster.seen.queries.keySet()) {
      for (long epoch = FIRST + 1; epoch <= FIRST + 6; epoch++) {
        assertThat(cluster.seen.revisions(query, epoch))
            .anyMatch(each -> each.answer().contributors().size() == cluster.switches.size());
      }
    }
  }

  @Test
  void slowMergesReviseAllTheEpochsOfAPausedSwitchInTimeWhileTheDiskIsFilling() {
    start(Scenario.STANDARD, 7);
    cluster.coordinators.forEach(each -> each.keysOnDisk = 1_000);
    cluster.coordinators.forEach(each -> each.taskMs = 110);
    timeline.runUntil(Epochs.closeMs(FIRST + 1) - 100);
    cluster.switches.get(1).pause(24_000);
    timeline.runUntil(timeline.nowMs() + 24_000 + 10_000);

    for (long query : cluster.seen.queries.keySet()) {
      for (long epoch = FIRST + 1; epoch <= FIRST + 5; epoch++) {
        assertThat(cluster.seen.revisions(query, epoch))
            .anyMatch(each -> each.answer().contributors().size() == cluster.switches.size());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1_000})
  void slowMergesReviseASecondPausedSwitchInTime(long keysOnDisk) {
    for (long seed = 4; seed <= 7; seed++) {
      assertRevisedInTime(seed, keysOnDisk, 110, 12_562, 15_441);
      assertRevisedInTime(seed, keysOnDisk, 110, 10_538, 15_463);
    }
  }

  @Test
  void verySlowMergesReviseASecondPausedSwitchInTime() {
    for (long seed = 1; seed <= 10; seed++) {
      assertRevisedInTime(seed, 0, 184, 12_562, 15_441);
      assertRevisedInTime(seed, 1_000, 184, 12_562, 15_441);
      assertRevisedInTime(seed, 0, 213, 10_538, 15_463);
    }
  }

  private void assertRevisedInTime(
      long seed, long keysOnDisk, int taskMs, int firstPauseMs, int secondPauseMs) {
    timeline = new Timeline(null);
    start(Scenario.STANDARD, seed);
    cluster.coordinators.forEach(each -> each.keysOnDisk = keysOnDisk);
    cluster.coordinators.forEach(each -> each.taskMs = taskMs);
    timeline.runUntil(Epochs.closeMs(FIRST + 1) - 100);
    cluster.switches.get(1).pause(firstPauseMs);
    cluster.switches.get(2).pause(secondPauseMs);
    timeline.runUntil(timeline.nowMs() + secondPauseMs + 10_000);

    for (long query : cluster.seen.queries.keySet()) {
      for (long epoch = FIRST + 1; epoch <= FIRST + 4; epoch++) {
        assertThat(cluster.seen.revisions(query, epoch))
            .anyMatch(each -> each.answer().contributors().size() == cluster.switches.size());
      }
    }
  }

  /** No merge can be on time, but each coordinator has the time to merge its own switches. */
  @ParameterizedTest
  @ValueSource(longs = {4, 7})
  void mergesThatCannotBeOnTimeLeaveTheProcessorsToTheLastResort(long seed) {
    start(Scenario.FULL_LINKS, seed);
    cluster.coordinators.forEach(each -> each.turnMs = 80);
    for (Host host : cluster.coordinatorHosts()) {
      for (int atMs = 3_200;
          atMs < EPOCHS * Epochs.LENGTH_MS - 2_000;
          atMs += Epochs.LENGTH_MS / 2) {
        timeline.after(atMs, () -> host.pause(220));
      }
    }
    timeline.runUntil(Epochs.startMs(FIRST + EPOCHS) - 1_000);
    cluster.coordinators.forEach(each -> each.turnMs = 0);
    timeline.runUntil(Epochs.closeMs(FIRST + EPOCHS + 2));

    int all = cluster.switches.size();
    for (long epoch = FIRST + 2; epoch < FIRST + EPOCHS; epoch++) {
      assertThat(waitMs(epoch)).isLessThanOrEqualTo(Epochs.DEADLINE_MS);
      assertThat(contributorsTo(epoch)).isGreaterThanOrEqualTo(all / cluster.coordinators.size());
    }
    assertThat(contributorsTo(FIRST + EPOCHS + 1)).isEqualTo(all);
  }

  @ParameterizedTest
  @ValueSource(longs = {4, 7})
  void quickMergesAmidStallsReviseAllTheEpochsOfAPausedSwitchInTime(long seed) {
    start(Scenario.STANDARD, seed);
    stallBriefly();
    timeline.runUntil(Epochs.closeMs(FIRST + 1) - 100);
    cluster.switches.get(1).pause(28_000);
    timeline.runUntil(timeline.nowMs() + 28_000 + 10_000);

    for (long query : cluster.seen.queries.keySet()) {
      for (long epoch = FIRST + 1; epoch <= FIRST + 6; epoch++) {
        assertThat(cluster.seen.revisions(query, epoch))
            .anyMatch(each -> each.answer().contributors().size() == cluster.switches.size());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {4, 7})
  void oneLateMergeAmidStallsCostsTheNextEpochNoSwitch(long seed) {
    haveLateMergesAmidStalls(seed, 1, 0);
    timeline.runUntil(Epochs.closeMs(FIRST + 4));

    assertThat(contributorsTo(FIRST + 3)).isEqualTo(cluster.switches.size());
  }

  /** Afterwards a merge of first answers takes 1.3 s, but a revision takes over 5 s. */
  @ParameterizedTest
  @ValueSource(longs = {4, 7})
  void mergesAreTriedAgainThoughStallsAndSlowRevisionsGoOn(long seed) {
    haveLateMergesAmidStalls(seed, 2, 330);
    timeline.runUntil(Epochs.closeMs(FIRST + 12));

    assertThat(contributorsTo(FIRST + 4)).isEqualTo(cluster.switches.size());
    assertThat(contributorsTo(FIRST + 10)).isEqualTo(cluster.switches.size());
    assertThat(contributorsTo(FIRST + 11)).isEqualTo(cluster.switches.size());
  }

  /** The first of them is that of {@code FIRST + 2}. */
  private void haveLateMergesAmidStalls(long seed, int merges, int taskMsAfterwards) {
    start(Scenario.STANDARD, seed);
    stallBriefly();
    timeline.runUntil(Epochs.closeMs(FIRST + 2) - 100);
    cluster.coordinators.forEach(each -> each.taskMs = 700);
    timeline.runUntil(Epochs.closeMs(FIRST + 1 + merges) + Epochs.DEADLINE_MS);
    cluster.coordinators.forEach(each -> each.taskMs = taskMsAfterwards);
  }

  /** The least that counts as a shortage of processors. */
  private void stallBriefly() {
    for (Host host : cluster.coordinatorHosts()) {
      for (int atMs = 1_700; atMs < 15 * Epochs.LENGTH_MS; atMs += Epochs.LENGTH_MS / 2) {
        timeline.after(atMs, () -> host.pause(220));
      }
    }
  }

  /** For some of these pauses the merge begins just before the last moment for a scan. */
  @Test
  void anEpochThatClosedInAnOutageGetsAWholeMergeWheneverThatEnds() {
    for (int endMs = 2_180; endMs <= 2_600; endMs += 140) {
      timeline = new Timeline(null);
      start(Scenario.STANDARD, 4);
      cluster.coordinators.forEach(each -> each.taskMs = 300);
      timeline.runUntil(Epochs.closeMs(FIRST) - 2_000);
      for (Host host : cluster.coordinatorHosts().subList(1, 3)) {
        host.pause(2_000 + endMs);
      }
      timeline.runUntil(Epochs.closeMs(FIRST + 3));

      assertThat(contributorsTo(FIRST))
          .as("if the outage ends %d ms after the close", endMs)
          .isEqualTo(cluster.switches.size());
    }
  }

  /** All switches seal after the early cutoff, and well before the usual one. */
  @Test
  void aSlowMergeDoesNotBeginSoonerWithNoSwitch() {
    start(Scenario.STANDARD, 4);
    cluster.switches.forEach(each -> each.stepClock(-1_300));
    cluster.coordinators.forEach(each -> each.taskMs = 190);
    timeline.runUntil(Epochs.closeMs(FIRST + EPOCHS));

    for (long epoch = FIRST + 2; epoch < FIRST + EPOCHS; epoch++) {
      assertThat(contributorsTo(epoch)).isPositive();
    }
  }

  /** Every coordinator stands still for about half of the time, and none for long. */
  @ParameterizedTest
  @ValueSource(longs = {4, 7})
  void stallsUnseatNoLeaderAndMoveNoSwitchOnceTheyAreKnownToBeGeneral(long seed) {
    start(Scenario.STANDARD, seed);
    stall(seed, 600);
    timeline.runUntil(Epochs.startMs(FIRST + 2));
    long knownMs = timeline.nowMs();
    Set<String> homes = new HashSet<>();
    while (timeline.nowMs() < Epochs.startMs(FIRST + EPOCHS)) {
      timeline.runUntil(timeline.nowMs() + 200);
      homes.addAll(homes());
    }
    assertThat(cluster.seen.leaderless.tailSet(knownMs)).isEmpty();
    assertThat(homes).hasSameSizeAs(cluster.switches);

    timeline.runUntil(Epochs.startMs(FIRST + EPOCHS + 4));
    assertThat(contributorsTo(FIRST + EPOCHS + 2)).isEqualTo(cluster.switches.size());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLeaderThatIsLostAmidStallsIsReplaced(boolean killed) {
    long lostMs = loseTheLeaderAmidStalls(7, killed);

    assertThat(cluster.seen.leaderless.ceiling(lostMs))
        .isLessThan(lostMs + TimeBudget.OVERLOADED_ELECTION_MS + TimeBudget.PAUSE_TOLERANCE_MS);
    assertThat(waitMs(FIRST + 3)).isPositive();
    for (long epoch = FIRST + 3; epoch < FIRST + 6; epoch++) {
      assertThat(waitMs(epoch)).isLessThanOrEqualTo(Epochs.DEADLINE_MS);
    }
  }

  @Test
  void aLeaderThatIsKilledAmidStallsCostsNoDeadline() {
    assertThatLosingTheLeaderCostsNoDeadline(LongStream.rangeClosed(1, 40), true);
  }

  @Test
  @Tag("sweep")
  void aLeaderThatFreezesAmidStallsIsReplacedInTimeInEverySeed() {
    LongStream.rangeClosed(1, 1_000)
        .parallel()
        .forEach(
            seed ->
                new ShortOfProcessorsTest()
                    .assertThatLosingTheLeaderCostsNoDeadline(LongStream.of(seed), false));
  }

  private void assertThatLosingTheLeaderCostsNoDeadline(LongStream seeds, boolean killed) {
    for (long seed : seeds.toArray()) {
      loseTheLeaderAmidStalls(seed, killed);
      for (long epoch = FIRST + 3; epoch < FIRST + 6; epoch++) {
        assertThat(waitMs(epoch)).as("seed %d", seed).isLessThanOrEqualTo(Epochs.DEADLINE_MS);
      }
    }
  }

  /** Returns when it was lost. */
  private long loseTheLeaderAmidStalls(long seed, boolean killed) {
    timeline = new Timeline(null);
    start(Scenario.STANDARD, seed);
    stall(seed, 300);
    timeline.runUntil(Epochs.closeMs(FIRST + 3) - 1_000);
    long lostMs = timeline.nowMs();
    Host leader = requireNonNull(cluster.consensus.leader());
    if (killed) {
      cluster.network.crash(leader, false);
    } else {
      leader.pause(60_000);
    }
    timeline.runUntil(Epochs.startMs(FIRST + 7));
    return lostMs;
  }

  private List<String> homes() {
    return cluster.coordinators.stream()
        .flatMap(
            each ->
                cluster.enrolled().stream()
                    .filter(each::isHomeOf)
                    .mapToObj(device -> device + " at " + each.host))
        .toList();
  }

  private void stall(long seed, int longestMs) {
    SplittableRandom random = new SplittableRandom(seed);
    for (Host host : cluster.coordinatorHosts()) {
      for (long atMs = 0; atMs < (EPOCHS + 1) * Epochs.LENGTH_MS; ) {
        int pauseMs = random.nextInt(1, longestMs);
        timeline.after(atMs, () -> host.pause(pauseMs));
        atMs += pauseMs + random.nextInt(5, longestMs);
      }
    }
  }

  private void start(Scenario scenario, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    cluster = new SimulatedCluster(scenario, timeline, random.split());
    new Operator(cluster, random.split()).workUntil(Timeline.START_MS);
    cluster.narrowLinks(100, host -> host.outbound);
    cluster.narrowLinks(100, host -> host.inbound);
    timeline.runUntil(Epochs.startMs(FIRST));
  }

  private double count(String name) {
    return cluster.seen.metrics.stream()
        .flatMap(each -> each.find(name).counters().stream())
        .mapToDouble(Counter::count)
        .sum();
  }

  private List<Revision> firstAnswers(long epoch) {
    assertThat(cluster.seen.queries.keySet())
        .as("every query has an answer for epoch %d", epoch)
        .noneMatch(query -> cluster.seen.revisions(query, epoch).isEmpty());
    return cluster.seen.queries.keySet().stream()
        .map(query -> cluster.seen.revisions(query, epoch).get(0))
        .toList();
  }

  /** From the close until every coordinator that read them had every answer. */
  private long waitMs(long epoch) {
    return firstAnswers(epoch).stream()
            .flatMap(first -> first.readMs().values().stream())
            .reduce(0L, Math::max)
        - Epochs.closeMs(epoch);
  }

  private int contributorsTo(long epoch) {
    return firstAnswers(epoch).stream()
        .mapToInt(first -> first.answer().contributors().size())
        .min()
        .orElseThrow();
  }
}
