package org.highwater.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.highwater.core.answer.Answer;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.highwater.lab.simulation.cluster.Observations.Revision;
import org.highwater.lab.simulation.cluster.Operator;
import org.highwater.lab.simulation.cluster.Scenario;
import org.highwater.lab.simulation.cluster.SimulatedCluster;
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

/** What is published when a merge cannot end in time. Seed 4 has three coordinators, and 7 five. */
@Tag("slow")
class LastResortTest {
  private static final long FIRST = Epochs.at(Timeline.START_MS) + 3;
  private static final int EPOCHS = 6;

  /** Not even a provisional merge ends in time if each of its tasks takes so long. */
  private static final int HOPELESS_TASK_MS = 550;

  /** With these it mostly does, so it races with the last resort. */
  private static final int BORDERLINE_TASK_MS = 470;

  /** With these it nearly always ends just before the last resort. */
  private static final int TIGHT_TASK_MS = 400;

  private Timeline timeline;
  private SimulatedCluster cluster;

  @ParameterizedTest
  @ValueSource(longs = {4, 7})
  void aSlowMergeGivesWayToSomeSwitchesAndAReasonAndRevisionsAddTheRest(long seed) {
    assertThat(answersOvertakenOnTime(seed, HOPELESS_TASK_MS)).isPositive();
  }

  @Test
  void aMergeThatAlmostEndsInTimeAlsoGivesWayToSomeSwitches() {
    assertThat(
            answersOvertakenOnTime(4, BORDERLINE_TASK_MS)
                + answersOvertakenOnTime(7, BORDERLINE_TASK_MS))
        .isPositive();
  }

  @ParameterizedTest
  @ValueSource(longs = {4, 7})
  void answersAreOnTimeAndAreCompletedWhenMergesJustEndInTime(long seed) {
    answersOvertakenOnTime(seed, TIGHT_TASK_MS);
  }

  /** Checks every answer, and returns how many were the last resort's. */
  private int answersOvertakenOnTime(long seed, int taskMs) {
    start(seed, Scenario.FULL_UPLINKS);
    slowDown(0);
    cluster.coordinators.forEach(each -> each.taskMs = taskMs);
    timeline.runUntil(Epochs.startMs(FIRST + EPOCHS + 4));

    int overtaken = 0;
    for (List<Revision> revisions : revisions()) {
      Answer first = revisions.get(0).answer();
      assertOnTime(revisions.get(0));
      assertThat(first.contributors().size()).isPositive();
      if (first.reason() != null && first.reason().contains("could merge alone")) {
        overtaken++;
      }
      assertThat(revisions.getLast().answer().missing().size()).isZero();
    }
    assertThat(uses()).isGreaterThanOrEqualTo(overtaken);
    return overtaken;
  }

  @ParameterizedTest
  @ValueSource(longs = {4, 7})
  void aMergeThatIsTooSlowOnlyFromTheCutoffGivesWayToAProvisionalOne(long seed) {
    start(seed, Scenario.FULL_UPLINKS);
    slowDown(300);
    timeline.runUntil(Epochs.startMs(FIRST + EPOCHS + 4));

    for (List<Revision> revisions : revisions()) {
      assertOnTime(revisions.get(0));
      assertThat(revisions.get(0).answer().contributors().size()).isPositive();
      assertThat(String.valueOf(revisions.get(0).answer().reason())).doesNotContain("alone");
      assertThat(revisions.getLast().answer().missing().size()).isZero();
    }
    List<Integer> releasesMs =
        List.of(
            TimeBudget.DEFAULT.schedule().cutoffMs(), TimeBudget.DEFAULT.schedule().lastResortMs());
    assertThat(revisions())
        .as("held answers are proposed right at the cutoff or the last resort")
        .map(revisions -> revisions.get(0).answer())
        .map(first -> first.publishedAtMs() - Epochs.closeMs(first.epoch()))
        .anyMatch(
            ms ->
                releasesMs.stream()
                    .anyMatch(atMs -> ms >= atMs && ms - atMs <= TimeBudget.HEARTBEAT_MS));
  }

  @Test
  void workersThatMakeNothingInTimeStillLeaveAnAnswer() {
    start(4, Scenario.STANDARD);
    slowDown(30_000);
    timeline.runUntil(Epochs.startMs(FIRST + EPOCHS + 1));

    revisions().forEach(revisions -> assertOnTime(revisions.get(0)));
  }

  @ParameterizedTest
  @ValueSource(longs = {4, 7})
  void calmTrafficNeverNeedsItEvenWithASwitchThatForcesTheCutoff(long seed) {
    start(seed, Scenario.FULL_UPLINKS);
    double atStart = uses();
    slowDown(0);
    timeline.runUntil(Epochs.startMs(FIRST + EPOCHS + 1));

    assertThat(uses()).isEqualTo(atStart);
  }

  /** The coordinators are cold, and their log comes back at various moments after the close. */
  @Test
  void anEpochThatClosedJustBeforeTheEndOfAnOutageWaitsForAWholeMerge() {
    long closeMs = Epochs.closeMs(FIRST + 2);
    int runs = 0;
    for (int aheadMs = 100; aheadMs <= 700; aheadMs += 100) {
      start(4, Scenario.STANDARD);
      timeline.runUntil(closeMs - 8_000);
      cluster.coordinatorHosts().forEach(host -> cluster.network.crash(host, false));
      cluster.coordinators.forEach(each -> each.mergeDelayMs = 3_000);
      timeline.runUntil(closeMs - aheadMs);
      cluster.coordinatorHosts().forEach(Host::start);
      timeline.runUntil(closeMs + Epochs.DEADLINE_MS);
      cluster.coordinators.forEach(each -> each.mergeDelayMs = 0);
      timeline.runUntil(closeMs + 20_000);

      if (hadNoLeader(closeMs - aheadMs, closeMs)) {
        runs++;
        assertThat(cluster.seen.revisions(1, FIRST + 2).get(0).answer().contributors())
            .as("revision 0, after a start %d ms before the close", aheadMs)
            .isEqualTo(cluster.enrolled());
      }
    }
    assertThat(runs).isGreaterThan(2);
  }

  /** They come back amid stalls, and are at work when the next epoch is about to close. */
  @Test
  void anEpochThatClosedLongBeforeAnOutageEndedWaitsForAWholeMergeDespiteOverload() {
    long closeMs = Epochs.closeMs(FIRST + 2);
    for (int afterMs = 500; afterMs <= 2_000; afterMs += 500) {
      start(4, Scenario.STANDARD);
      timeline.runUntil(closeMs - 8_000);
      cluster.coordinatorHosts().forEach(host -> cluster.network.crash(host, false));
      cluster.coordinators.forEach(each -> each.taskMs = 1_000);
      timeline.runUntil(closeMs + afterMs);
      cluster.coordinatorHosts().forEach(Host::start);
      for (long atMs : new long[] {2_800, 3_300, 3_800}) {
        timeline.runUntil(closeMs + atMs);
        cluster.coordinatorHosts().forEach(host -> host.pause(300));
      }
      timeline.runUntil(closeMs + Epochs.LENGTH_MS);
      cluster.coordinators.forEach(each -> each.taskMs = 0);
      timeline.runUntil(closeMs + 20_000);

      assertThat(cluster.seen.revisions(1, FIRST + 2).get(0).answer().contributors())
          .as("revision 0, after a start %d ms after the close", afterMs)
          .isEqualTo(cluster.enrolled());
    }
  }

  @Test
  void aCoordinatorThatStartedWithAFastClockStillHasIt() {
    start(4, Scenario.STANDARD);
    Host restarted = cluster.coordinatorHosts().get(0);
    cluster.network.crash(restarted, false);
    timeline.runUntil(timeline.nowMs() + 8_000);
    restarted.stepClock(3_600_000);
    restarted.start();
    timeline.runUntil(timeline.nowMs() + 5_000);
    restarted.stepClock(-3_600_000);
    timeline.runUntil(Epochs.startMs(FIRST + 6) - 1_000);
    cluster.coordinators.forEach(each -> each.mergeDelayMs += 30_000);
    timeline.runUntil(Epochs.startMs(FIRST + 10) + 1_000);

    MeterRegistry latest = cluster.seen.metrics.get(cluster.seen.metrics.size() - 1);
    assertThat(latest.find("highwater.answers.last.resort").counters())
        .anyMatch(counter -> counter.count() > 0);
  }

  private boolean hadNoLeader(long fromMs, long untilMs) {
    return LongStream.iterate(fromMs, ms -> ms <= untilMs, ms -> ms + 25)
        .noneMatch(ms -> cluster.seen.leaderless.subSet(ms, ms + 25).isEmpty());
  }

  /** Faults on top leave some logs behind, and new queries keep coming. */
  @Test
  void itsAnswersAreTrueAndFinalThroughFaults() {
    answersAreTrueAndFinalThroughFaults(HOPELESS_TASK_MS);
  }

  @Test
  void lastResortAnswersThatRaceWithAMergeAreTrueAndFinalThroughFaults() {
    answersAreTrueAndFinalThroughFaults(BORDERLINE_TASK_MS);
  }

  @Test
  void answersAreTrueAndFinalThroughFaultsWhenMergesJustEndInTime() {
    answersAreTrueAndFinalThroughFaults(TIGHT_TASK_MS);
  }

  private void answersAreTrueAndFinalThroughFaults(int slowTaskMs) {

    double uses = 0;
    for (long seed = 1; seed <= 36; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      timeline = new Timeline(null);
      cluster = new SimulatedCluster(Scenario.STANDARD, timeline, random.split());
      Faults faults = new Faults(cluster, FaultKind.of(Scenario.STANDARD), random.split());
      Operator operator = new Operator(cluster, random.split());
      operator.workUntil(faults.endMs());
      operator.aimAt(faults.turnsMs());
      slowDown(300);
      // Odd seeds are answered by provisional merges, and even ones by each coordinator alone.
      int taskMs = seed % 2 == 0 ? slowTaskMs : 0;
      cluster.coordinators.forEach(each -> each.taskMs += taskMs);
      timeline.runUntil(faults.endMs());
      cluster.coordinators.forEach(each -> each.taskMs -= taskMs);
      cluster.coordinators.forEach(each -> each.mergeDelayMs -= 300);
      timeline.runUntil(faults.endMs() + 25_000);
      uses += uses();

      assertThat(new Evidence(cluster, faults).check(Invariant.ofSavedAndTrueAnswers()).broken())
          .as("seed %d", seed)
          .isEmpty();
    }
    assertThat(uses).isGreaterThan(100);
  }

  private void start(long seed, Scenario scenario) {
    SplittableRandom random = new SplittableRandom(seed);
    timeline = new Timeline(null);
    cluster = new SimulatedCluster(scenario, timeline, random.split());
    new Operator(cluster, random.split()).workUntil(Timeline.START_MS);
    timeline.runUntil(Epochs.startMs(FIRST) - 1_000);
  }

  /** One slow switch forces the cutoff, and all workers are equally slow. */
  private void slowDown(int mergeDelayMs) {
    cluster.coordinators.forEach(each -> each.mergeDelayMs += mergeDelayMs);
    cluster.forceCutoffs(2, Long.MAX_VALUE);
  }

  private List<List<Revision>> revisions() {
    List<List<Revision>> all =
        cluster.seen.answers.entrySet().stream()
            .filter(
                slot -> slot.getKey().epoch() >= FIRST && slot.getKey().epoch() < FIRST + EPOCHS)
            .map(slot -> slot.getValue())
            .toList();
    assertThat(all).isNotEmpty().hasSize(EPOCHS * cluster.seen.queries.size());
    return all;
  }

  private void assertOnTime(Revision first) {
    long deadlineMs = Epochs.closeMs(first.answer().epoch()) + Epochs.DEADLINE_MS;
    assertThat(first.readMs().values())
        .hasSameSizeAs(cluster.coordinators)
        .allMatch(readMs -> readMs <= deadlineMs);
  }

  private double uses() {
    return cluster.seen.metrics.stream()
        .flatMap(each -> each.find("highwater.answers.last.resort").counters().stream())
        .mapToDouble(Counter::count)
        .sum();
  }
}
