package org.highwater.lab.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.highwater.core.answer.Answer;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Epochs;
import org.highwater.lab.check.Findings;
import org.highwater.lab.check.Promise;
import org.highwater.lab.simulation.cluster.Observations.Revision;
import org.highwater.lab.simulation.fault.FaultKind;
import org.highwater.lab.simulation.fault.Faults;
import org.highwater.lab.simulation.invariant.Evidence;
import org.highwater.lab.simulation.invariant.Invariant;
import org.highwater.lab.simulation.world.Host;
import org.highwater.lab.simulation.world.Timeline;
import org.highwater.traffic.InputQuality;
import org.highwater.traffic.RecordSource;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Every switch has a standby collector. With sites, the two often have different homes. */
@Tag("slow")
class StandbyCollectorsTest {
  private static final int SEEDS = Integer.getInteger("highwater.simulation.seeds", 2);
  private static final long FIRST = Epochs.at(Timeline.START_MS) + 3;
  private static final long LAST = FIRST + 9;

  private final Timeline timeline = new Timeline(null);
  private final List<Host> standbys = new ArrayList<>();

  /** The first so many have every epoch whole. */
  private int soundRouters;

  /** Of the next collectors to start. Those that lose any samples have sampled input. */
  private int lostSamples;

  private SplittableRandom random;
  private SimulatedCluster cluster;

  static List<Object[]> runs() {
    List<Object[]> runs = new ArrayList<>();
    for (Scenario scenario :
        List.of(Scenario.STANDARD, Scenario.SITES, Scenario.WINDOWS, Scenario.CHANGES)) {
      LongStream.rangeClosed(1, SEEDS).forEach(seed -> runs.add(new Object[] {scenario, seed}));
    }
    return runs;
  }

  /** Each is killed at some moment of an epoch, or loses its power, and later comes back. */
  @ParameterizedTest
  @MethodSource("runs")
  void collectorsThatDieInTurnCostNoFirstAnswerASwitch(Scenario scenario, long seed) {
    form(scenario, seed, _ -> false);
    startStandbys(_ -> false);
    killAndRestart(cluster.switches, FIRST);
    killAndRestart(standbys, FIRST + 5);
    new Operator(cluster, random.split()).workUntil(Timeline.START_MS);

    timeline.runUntil(Epochs.closeMs(LAST) + Epochs.DEADLINE_MS);

    assertThat(firstAnswers()).allMatch(first -> first.contributors().equals(cluster.enrolled()));
    assertThat(firstAnswers()).allMatch(first -> first.answer().status() == Answer.Status.OK);
    assertTrueAnswers(new Faults());
  }

  /** The faults of the simulation strike coordinators, links and first collectors. */
  @ParameterizedTest
  @MethodSource("runs")
  void nothingCountsTwiceThroughFailoversAndRevisions(Scenario scenario, long seed) {
    form(scenario, seed, epoch -> epoch % 5 == 0);
    Faults faults = new Faults(cluster, FaultKind.of(scenario), random.split());
    Operator operator = new Operator(cluster, random.split());
    operator.workUntil(faults.endMs());
    operator.aimAt(faults.turnsMs());
    startStandbys(epoch -> epoch % 3 == 0);
    for (long atMs = timeline.nowMs(); atMs < faults.endMs(); atMs += 4_000) {
      Host standby = standbys.get(random.nextInt(standbys.size()));
      timeline.at(atMs + random.nextInt(4_000), () -> standby.pause(random.nextInt(8_000)));
    }

    timeline.runUntil(faults.endMs() + 19_000);

    assertTrueAnswers(faults);
  }

  @ParameterizedTest
  @CsvSource({"STANDARD, 4", "STANDARD, 7", "SITES, 2", "SITES, 3"})
  void aPartialReportIsNoReasonToGoOnWithoutTheStandbys(Scenario scenario, long seed) {
    form(scenario, seed, _ -> true);
    startStandbys(_ -> false);
    for (long epoch = FIRST; epoch <= LAST; epoch++) {
      timeline.at(Epochs.closeMs(epoch) - 50, () -> standbys.getLast().pause(700));
    }
    new Operator(cluster, random.split()).workUntil(Timeline.START_MS);

    timeline.runUntil(Epochs.closeMs(LAST) + Epochs.DEADLINE_MS);

    assertThat(firstAnswers()).allMatch(first -> first.contributors().equals(cluster.enrolled()));
    assertTrueAnswers(new Faults());
  }

  @ParameterizedTest
  @CsvSource({"STANDARD, 4", "STANDARD, 7", "SITES, 2", "SITES, 3"})
  void aRouterThatNeitherCollectorHasWholeIsNotWaitedFor(Scenario scenario, long seed) {
    form(scenario, seed, _ -> true);
    soundRouters = 1;
    startStandbys(_ -> true);
    new Operator(cluster, random.split()).workUntil(Timeline.START_MS);

    timeline.runUntil(Epochs.closeMs(LAST) + Epochs.DEADLINE_MS);

    assertThat(firstAnswers())
        .allMatch(first -> first.contributors().size() == 1)
        .allMatch(first -> first.committedMs() < Epochs.closeMs(first.answer().epoch()) + 1_300);
  }

  @Test
  void aStandbyServesQueriesOfWhichTheFirstCollectorHasNotHeard() {
    assertThat(lastAnswersAfterNewQueriesInACut(LAST + 2))
        .allMatch(last -> last.contributors().equals(cluster.enrolled()));
  }

  @Test
  void aStandbyServesNewQueriesInTheEpochInWhichTheFirstCollectorReturns() {
    assertThat(lastAnswersAfterNewQueriesInACut(FIRST + 4))
        .allMatch(last -> last.contributors().equals(cluster.enrolled()));
  }

  /**
   * Each router's collectors take turns. One is cut off or killed at a random moment while the plan
   * keeps changing, and returns at another. The healthy one's seals are often the later.
   */
  @ParameterizedTest
  @MethodSource("runsWithChanges")
  void oneHealthyCollectorKeepsItsRouterInEveryFirstAnswer(Scenario scenario, long seed) {
    form(scenario, seed, _ -> false);
    startStandbys(_ -> false);
    long endMs = Epochs.closeMs(LAST);
    new Operator(cluster, random.split()).workUntil(endMs);
    for (int router = 0; router < standbys.size(); router++) {
      List<Host> pair = List.of(cluster.switches.get(router), standbys.get(router));
      long fromMs = Epochs.startMs(FIRST) + random.nextInt(Epochs.LENGTH_MS);
      while (fromMs < endMs) {
        int failing = random.nextInt(2);
        long untilMs = fromMs + random.nextInt(1_000, 18_000);
        takeAway(pair.get(failing), fromMs, untilMs);
        Host healthy = pair.get(1 - failing);
        for (long epoch = Epochs.at(fromMs); epoch <= Epochs.at(untilMs) + 1; epoch++) {
          timeline.at(Epochs.closeMs(epoch) - 20, () -> healthy.pause(random.nextInt(300)));
        }
        // It has then had a whole epoch by the newest plan.
        fromMs = Epochs.closeMs(Epochs.at(untilMs) + 2) + random.nextInt(Epochs.LENGTH_MS);
      }
    }

    timeline.runUntil(endMs + 25_000);

    assertThat(firstAnswers()).allMatch(first -> first.contributors().equals(cluster.enrolled()));
    assertThat(firstAnswers()).allMatch(first -> first.answer().status() == Answer.Status.OK);
    assertTrueAnswers(new Faults());
  }

  static List<Object[]> runsWithChanges() {
    List<Object[]> runs = new ArrayList<>();
    for (Scenario scenario :
        List.of(Scenario.STANDARD, Scenario.SITES, Scenario.MANY_SITES, Scenario.CHANGES)) {
      LongStream.rangeClosed(1, SEEDS).forEach(seed -> runs.add(new Object[] {scenario, seed}));
    }
    return runs;
  }

  @ParameterizedTest
  @CsvSource({"STANDARD, 1", "SITES, 2", "SITES, 3"})
  void twoOutdatedCollectorsDoNotWaitForEachOther(Scenario scenario, long seed) {
    form(scenario, seed, _ -> false);
    startStandbys(_ -> false);
    Operator operator = new Operator(cluster, random.split());
    operator.workUntil(Timeline.START_MS);
    timeline.runUntil(Epochs.startMs(FIRST + 1));
    for (Host collector : List.of(cluster.switches.getFirst(), standbys.getFirst())) {
      cut(collector, 1);
      timeline.at(Epochs.startMs(FIRST + 4) + 2_600, () -> cut(collector, -1));
    }
    operator.workUntil(Timeline.START_MS);

    timeline.runUntil(Epochs.closeMs(LAST));

    Revision ofOldQuery = cluster.seen.revisions(1, FIRST + 4).getFirst();
    assertThat(ofOldQuery.contributors()).isEqualTo(cluster.enrolled());
    assertThat(ofOldQuery.committedMs()).isLessThan(Epochs.closeMs(FIRST + 4) + 1_300);
    assertThat(cluster.seen.revisions(6, FIRST + 4).getLast().contributors())
        .isNotEqualTo(cluster.enrolled());
  }

  @Test
  void anOutdatedReportCountsIfTheOtherCollectorDiesBeforeItSeals() {
    timeline.at(
        Epochs.closeMs(FIRST + 4) + 500, () -> cluster.network.crash(standbys.getFirst(), true));

    assertThat(lastAnswersAfterNewQueriesInACut(FIRST + 4).subList(0, 3))
        .allMatch(last -> last.contributors().equals(cluster.enrolled()));
  }

  /** The standbys seal later, and lose nothing. So no answer may name a switch as sampled. */
  @ParameterizedTest
  @CsvSource({"STANDARD, 4", "SITES, 2", "MANY_SITES, 3"})
  void aReportThatLostSamplesGivesWayToOneThatDidNot(Scenario scenario, long seed) {
    runLosing(scenario, seed, 500, 0, 300);

    assertThat(firstAnswers())
        .allMatch(first -> first.contributors().equals(cluster.enrolled()))
        .allMatch(first -> first.answer().sampled().isEmpty());
    assertTrueAnswers(new Faults());
  }

  @ParameterizedTest
  @CsvSource({"STANDARD, 4, 500", "SITES, 2, 50", "MANY_SITES, 3, 5000"})
  void twoLossyCollectorsDoNotWaitForEachOther(Scenario scenario, long seed, int ofStandbys) {
    runLosing(scenario, seed, 500, ofStandbys, 0);

    assertThat(firstAnswersOfShares())
        .allMatch(first -> first.contributors().equals(cluster.enrolled()))
        .allMatch(first -> first.committedMs() < Epochs.closeMs(first.answer().epoch()) + 1_300);
  }

  @ParameterizedTest
  @CsvSource({"STANDARD, 4", "SITES, 2", "MANY_SITES, 3"})
  void aLossyCollectorDoesNotWaitForADeadOne(Scenario scenario, long seed) {
    timeline.at(
        Epochs.startMs(FIRST) + 1_000,
        () -> standbys.forEach(standby -> cluster.network.crash(standby, true)));
    runLosing(scenario, seed, 500, 0, 0);

    assertThat(firstAnswersOfShares())
        .allMatch(first -> first.contributors().equals(cluster.enrolled()));
  }

  /** Distinct counts leave sampled switches out. */
  private List<Revision> firstAnswersOfShares() {
    List<Revision> shares =
        firstAnswers().stream().filter(first -> first.answer().total() != null).toList();
    assertThat(shares).isNotEmpty();
    return shares;
  }

  private void runLosing(Scenario scenario, long seed, int ofFirst, int ofStandbys, int pauseMs) {
    lostSamples = ofFirst;
    form(scenario, seed, _ -> false);
    cluster.switches.forEach(host -> host.allowSampling(2));
    timeline.runUntil(Timeline.START_MS + 1_600);
    lostSamples = ofStandbys;
    startStandbys(_ -> false);
    standbys.forEach(host -> host.allowSampling(2));
    for (long epoch = FIRST; pauseMs > 0 && epoch <= LAST; epoch++) {
      timeline.at(Epochs.closeMs(epoch) - 50, () -> standbys.forEach(each -> each.pause(pauseMs)));
    }
    new Operator(cluster, random.split()).workUntil(Timeline.START_MS);
    timeline.runUntil(Epochs.closeMs(LAST) + Epochs.DEADLINE_MS);
  }

  private void takeAway(Host collector, long fromMs, long untilMs) {
    if (random.nextInt(4) == 0) {
      timeline.at(fromMs, () -> cluster.network.crash(collector, random.nextBoolean()));
      timeline.at(untilMs, collector::start);
    } else {
      timeline.at(fromMs, () -> cut(collector, 1));
      timeline.at(untilMs, () -> cut(collector, -1));
    }
  }

  /** Those of FIRST + 4, whose close finds the standby paused, so that its report is the later. */
  private List<Revision> lastAnswersAfterNewQueriesInACut(long returnEpoch) {
    form(Scenario.STANDARD, 1, _ -> false);
    startStandbys(_ -> false);
    Operator operator = new Operator(cluster, random.split());
    operator.workUntil(Timeline.START_MS);
    timeline.runUntil(Epochs.startMs(FIRST + 1));
    cut(cluster.switches.getFirst(), 1);
    operator.workUntil(Timeline.START_MS);
    timeline.at(Epochs.startMs(returnEpoch) + 2_500, () -> cut(cluster.switches.getFirst(), -1));
    timeline.at(Epochs.closeMs(FIRST + 4) - 50, () -> standbys.getFirst().pause(1_200));

    timeline.runUntil(Epochs.closeMs(LAST));

    return LongStream.rangeClosed(1, 6)
        .mapToObj(query -> cluster.seen.revisions(query, FIRST + 4).getLast())
        .toList();
  }

  private void cut(Host collector, int cuts) {
    for (Host coordinator : cluster.coordinatorHosts()) {
      cluster.network.way(collector, coordinator).cuts += cuts;
      cluster.network.way(coordinator, collector).cuts += cuts;
    }
  }

  private void form(Scenario scenario, long seed, LongPredicate isIncomplete) {
    random = new SplittableRandom(seed);
    cluster = new SimulatedCluster(scenario, timeline, random.split());
    cluster.sources = id -> sourceOf(id, isIncomplete);
  }

  /** Once the first collectors have their sources. */
  private void startStandbys(LongPredicate isIncomplete) {
    timeline.runUntil(Timeline.START_MS + 1_600);
    cluster.sources = id -> sourceOf(id, isIncomplete);
    cluster.enrolled().stream()
        .forEach(id -> standbys.add(cluster.startStandbyOf(id, random.split())));
  }

  private void killAndRestart(List<Host> hosts, long epoch) {
    long atMs = Epochs.startMs(epoch) + random.nextInt(Epochs.LENGTH_MS);
    boolean losesPower = random.nextBoolean();
    for (Host host : hosts) {
      timeline.at(atMs, () -> cluster.network.crash(host, losesPower));
      timeline.at(atMs + random.nextInt(10_000), host::start);
    }
  }

  private RecordSource sourceOf(int id, LongPredicate isIncomplete) {
    RecordSource traffic = cluster.traffic.sourceOf(id);
    InputSampling sampling =
        lostSamples == 0 ? InputSampling.NONE : new InputSampling(2, 1_500, 0, 2L * lostSamples);
    return new RecordSource() {
      @Override
      public void read(RecordBatch batch) {
        traffic.read(batch);
      }

      @Override
      public void skipTo(long unixMs) {
        traffic.skipTo(unixMs);
      }

      @Override
      public InputQuality quality(long epoch) {
        return new InputQuality(id < soundRouters || !isIncomplete.test(epoch), sampling);
      }

      @Override
      public void close() {}
    };
  }

  private List<Revision> firstAnswers() {
    List<Revision> all = new ArrayList<>();
    cluster.seen.answers.forEach(
        (slot, revisions) -> {
          if (slot.epoch() >= FIRST && slot.epoch() <= LAST) {
            all.add(revisions.getFirst());
          }
        });
    assertThat(all).hasSizeGreaterThanOrEqualTo((int) (LAST - FIRST));
    return all;
  }

  private void assertTrueAnswers(Faults faults) {
    Findings findings = new Evidence(cluster, faults).check(Invariant.ofSavedAndTrueAnswers());
    assertThat(findings.checked()).containsKey(Promise.BOUND);
    assertThat(findings.violations()).isEmpty();
  }
}
