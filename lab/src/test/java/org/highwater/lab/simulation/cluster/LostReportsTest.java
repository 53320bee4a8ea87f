package org.highwater.lab.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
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
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Switch 0 is late, and switch 1 dies with its holders, under queries of every kind. */
@Tag("slow")
class LostReportsTest {
  private static final long EPOCH = Epochs.at(Timeline.START_MS) + 6;

  private final Timeline timeline = new Timeline(null);
  private SimulatedCluster cluster;
  private Faults faults;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void aLateSwitchIsAddedToTheAnswersThoughAnEarlierReportIsLost(long seed) {
    start(seed);
    awaitTheFirstAnswers();
    loseTheReportOfSwitch1(true);
    timeline.runUntil(Epochs.closeMs(EPOCH) + 16_000 + Epochs.REVISION_MS);

    assertThat(lastRevisions())
        .hasSize(7)
        .allMatch(answer -> answer.missingInLastEpoch().isEmpty());
    assertThatEveryAnswerIsTrue();
  }

  /**
   * After a power cut the coordinators publish nothing until they hear most switches. Seeds 1 and 4
   * have so few that this takes the second late one.
   */
  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "3, false", "4, false", "2, true", "3, true"})
  void aSecondLateSwitchExtendsAnExtendedAnswer(long seed, boolean powerCut) {
    start(seed);
    cluster.switches.get(2).pause(31_000);
    awaitTheFirstAnswers();
    loseTheReportOfSwitch1(powerCut);
    timeline.runUntil(Epochs.closeMs(EPOCH) + 27_000 + Epochs.REVISION_MS);

    assertThat(lastRevisions()).hasSize(7).allMatch(answer -> answer.revision() == 2);
    assertThatEveryAnswerIsTrue();
  }

  @Test
  void aRevisionThatALostReportWidensSaysThatItIsDegradedAndWhy() {
    start(1);
    awaitTheFirstAnswers();
    loseTheReportOfSwitch1(true);
    timeline.runUntil(Epochs.closeMs(EPOCH) + 30_000);

    assertThat(lastRevisions())
        .filteredOn(answer -> answer.status() != Answer.Status.OK)
        .isNotEmpty()
        .allSatisfy(
            answer -> {
              assertThat(answer.status()).isEqualTo(Answer.Status.DEGRADED);
              assertThat(answer.reason()).contains("no longer held");
            });
    assertThatEveryAnswerIsTrue();
  }

  @Test
  void firstAnswersWaitForSlowSpareCopiesSoThatOneHolderMayDie() {
    start(1);
    delayCopies(700);
    awaitTheFirstAnswers();
    killSwitch1AndItsHome();
    timeline.runUntil(Epochs.closeMs(EPOCH) + 30_000);

    assertThatEveryAnswerIsWholeAndOk();
  }

  /** These seeds have five coordinators, so two may fail. */
  @ParameterizedTest
  @ValueSource(longs = {730010, 730012})
  void soDoThoseOfALargeEpochWhileAnAggregatorIsAway(long seed) {
    create(Scenario.WINDOWS, UnaryOperator.identity(), seed);
    cluster.coordinators.forEach(each -> each.largeEpochBytes = 1_000);
    timeline.runUntil(Epochs.closeMs(EPOCH) - 9_000);
    Host away = cluster.coordinators.stream().filter(c -> !c.isHomeOf(1)).toList().getLast().host;
    cluster.network.crash(away, true);
    makeSwitch0Late();
    delayCopies(300);
    awaitTheFirstAnswers();
    killSwitch1AndItsHome();
    timeline.runUntil(Epochs.closeMs(EPOCH) + 16_000 + Epochs.REVISION_MS);

    assertThat(cluster.coordinators).hasSize(5);
    assertThatEveryAnswerIsWholeAndOk();
  }

  /** Each of the three coordinators takes in 8 MB an epoch. */
  @Test
  @ExpectedToFail(
      value = "K-2021: a costly epoch's first answers do not wait for its copies",
      withExceptions = AssertionError.class)
  void aCostlyEpochsRevisionsStayOkThoughOneHolderDies() {
    start(Scenario.FULL_LINKS, UnaryOperator.identity(), 4);
    delayCopies(700);
    awaitTheFirstAnswers();
    killSwitch1AndItsHome();
    timeline.runUntil(Epochs.closeMs(EPOCH) + 60_000);

    assertThat(lastRevisions())
        .isNotEmpty()
        .allMatch(answer -> answer.missingInLastEpoch().isEmpty())
        .allMatch(answer -> answer.status() == Answer.Status.OK);
  }

  @Test
  @ExpectedToFail(
      value = "M-901: an extension waits 30 s for an aggregator that is away",
      withExceptions = AssertionError.class)
  void aCostlyEpochsLateReportIsRevisedInTimeThoughAHolderStaysAway() {
    start(Scenario.FULL_LINKS, UnaryOperator.identity(), 4);
    delayCopies(700);
    awaitTheFirstAnswers();
    killSwitch1AndItsHome();
    timeline.runUntil(Epochs.closeMs(EPOCH) + 18_000 + Epochs.REVISION_MS);

    assertThat(lastRevisions()).allMatch(answer -> answer.contributors().contains(0));
  }

  @Test
  @ExpectedToFail(
      value = "V-3003: a report that found no room on any disk is lost in a restart",
      withExceptions = AssertionError.class)
  void revisionsStayOkThoughNoDiskHasRoomForReports() {
    create(Scenario.WINDOWS, UnaryOperator.identity(), 1);
    cluster.coordinators.forEach(each -> each.disk.limitBytes = 0);
    makeSwitch0Late();
    awaitTheFirstAnswers();
    cluster.network.crash(cluster.switches.get(1), true);
    for (Host host : cluster.coordinatorHosts()) {
      cluster.network.crash(host, false);
      timeline.after(3_000, host::start);
    }
    timeline.runUntil(Epochs.closeMs(EPOCH) + 30_000);

    assertThatEveryAnswerIsWholeAndOk();
  }

  private void delayCopies(int delayMs) {
    for (Host from : cluster.coordinatorHosts()) {
      cluster
          .coordinatorHosts()
          .forEach(to -> cluster.network.way(from, to).frameDelayMs = delayMs);
    }
  }

  private void killSwitch1AndItsHome() {
    cluster.coordinators.stream()
        .filter(each -> each.isHomeOf(1))
        .forEach(home -> cluster.network.crash(home.host, true));
    cluster.network.crash(cluster.switches.get(1), true);
  }

  private void assertThatEveryAnswerIsWholeAndOk() {
    assertThat(lastRevisions())
        .hasSize(7)
        .allMatch(answer -> answer.missingInLastEpoch().isEmpty())
        .allMatch(answer -> answer.status() == Answer.Status.OK);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void aRangeOfPrefixesIsExtendedTwiceAndStaysTrue(long seed) {
    start(Scenario.STANDARD, Operator::askingForRanges, seed);
    cluster.switches.get(2).pause(31_000);
    awaitTheFirstAnswers();
    loseTheReportOfSwitch1(false);
    timeline.runUntil(Epochs.closeMs(EPOCH) + 27_000 + Epochs.REVISION_MS);

    assertThat(lastRevisions())
        .hasSize(6)
        .allMatch(answer -> answer.revision() == 2 && answer.epsilon() < 100);
    assertThatEveryAnswerIsTrue();
  }

  private void start(long seed) {
    start(Scenario.WINDOWS, UnaryOperator.identity(), seed);
  }

  private void start(Scenario scenario, UnaryOperator<Operator> asking, long seed) {
    create(scenario, asking, seed);
    makeSwitch0Late();
  }

  private void create(Scenario scenario, UnaryOperator<Operator> asking, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    cluster = new SimulatedCluster(scenario, timeline, random.split());
    faults = new Faults(cluster, List.of(FaultKind.NUDGE_CLOCK), random.split());
    asking.apply(new Operator(cluster, random.split())).workUntil(Timeline.START_MS);
  }

  private void makeSwitch0Late() {
    timeline.runUntil(Epochs.closeMs(EPOCH) - 4_000);
    cluster.switches.get(0).pause(20_000);
  }

  private void awaitTheFirstAnswers() {
    while (lastRevisions().size() < cluster.seen.queries.size()) {
      timeline.runUntil(timeline.nowMs() + 1);
    }
  }

  private void loseTheReportOfSwitch1(boolean powerCut) {
    cluster.network.crash(cluster.switches.get(1), true);
    for (CoordinatorProcess coordinator : cluster.coordinators) {
      cluster.network.crash(coordinator.host, powerCut);
      coordinator.disk.erase();
      timeline.after(3_000, coordinator.host::start);
    }
  }

  private List<Answer> lastRevisions() {
    return cluster.seen.answers.values().stream()
        .map(revisions -> revisions.getLast().answer())
        .filter(answer -> answer.epoch() == EPOCH)
        .toList();
  }

  private void assertThatEveryAnswerIsTrue() {
    Findings findings = new Evidence(cluster, faults).check(Invariant.ofTruth());
    assertThat(findings.checked()).containsKey(Promise.BOUND);
    assertThat(findings.violations()).isEmpty();
  }
}
