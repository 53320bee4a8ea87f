package org.highwater.lab.simulation.cluster;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.DiskRoom;
import org.highwater.core.history.Point;
import org.highwater.core.json.Prefixes;
import org.highwater.core.list.PrefixList;
import org.highwater.core.plan.Budgets;
import org.highwater.core.plan.ListVersion;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.planner.Planner;
import org.highwater.core.query.Filter;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.highwater.core.time.Epochs;
import org.highwater.lab.oracle.SeriesRules;
import org.highwater.lab.simulation.world.Host;
import org.highwater.lab.simulation.world.Timeline;
import org.highwater.state.history.SeriesReader;
import org.highwater.state.history.StepFiles;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.message.Caller;
import org.highwater.state.message.Command;
import org.highwater.state.message.RotateSecret;
import org.highwater.state.message.SavedList;
import org.highwater.state.message.Submit;
import org.highwater.state.model.AdmissionCodec;
import org.highwater.state.model.StoredQuery;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What becomes of healthy switches' reports while three coordinators restart or are away. */
@Tag("slow")
class OutagesTest {
  private static final long FIRST = Epochs.at(Timeline.START_MS);
  private static final long EPOCH = FIRST + 3;

  /** After a cut of so many epochs, its first ones are finished. */
  private static final int BEYOND_A_CLAIM = 128;

  private Timeline timeline;
  private SimulatedCluster cluster;
  private int requests;

  /** See {@link CoordinatorProcess#turnMs}. */
  private int turnMs;

  @Test
  void aLateReportIsRevisedAfterOneRestart() {
    assertThat(missingAfterRestarts(1)).isEmpty();
  }

  @Test
  void aLateReportIsRevisedAfterARollingRestart() {
    assertThat(missingAfterRestarts(3)).isEmpty();
  }

  @Test
  void aLateReportIsRevisedAfterAllCoordinatorsWereKilled() {
    start(Scenario.STANDARD);
    submit("src_ip");
    reportLate(0, 20_000);
    restartAll(3_000);
    timeline.runUntil(Epochs.closeMs(EPOCH) + 29_000);

    assertThat(missingFrom(EPOCH, EPOCH)).isEmpty();
  }

  /** Switch 1 has crashed, and so has lost its frames. */
  @Test
  void coordinatorsThatRestartInTurnHandTheReportsOn() {
    start(Scenario.STANDARD);
    submit("src_ip");
    reportLate(0, 20_000);
    cluster.network.crash(cluster.switches.get(1), false);
    for (CoordinatorProcess coordinator : cluster.coordinators) {
      cluster.network.crash(coordinator.host, false);
      timeline.runUntil(timeline.nowMs() + 500);
      coordinator.host.start();
      do {
        timeline.runUntil(timeline.nowMs() + 1);
      } while (!coordinator.isReady());
    }
    timeline.runUntil(Epochs.closeMs(EPOCH) + 29_000);

    assertThat(missingFrom(EPOCH, EPOCH)).isEmpty();
  }

  /** A dead switch's two holders restart in turn. In some of the cases the third leads the log. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aRestartedCoordinatorIsNotReadyBeforeASlowPeerHasHandedTheReportsOn(int dead) {
    start(Scenario.STANDARD);
    submit("src_ip");
    reportLate((dead + 1) % 3, 20_000);
    cluster.network.crash(cluster.switches.get(dead), false);
    CoordinatorProcess first = cluster.coordinators.get(dead);
    Host second = cluster.coordinatorHosts().get((dead + 1) % 3);
    cluster.network.crash(first.host, false);
    List<Host> both = List.of(first.host, second);
    cut(both, both, 1);
    timeline.after(3_000, () -> cut(both, both, -1));
    timeline.after(500, first.host::start);
    do {
      timeline.runUntil(timeline.nowMs() + 1);
    } while (!first.isReady());
    cluster.network.crash(second, false);
    timeline.after(500, second::start);
    timeline.runUntil(Epochs.closeMs(EPOCH) + 29_000);

    assertThat(missingFrom(EPOCH, EPOCH)).isEmpty();
  }

  @Test
  void aLateReportIsRevisedThoughAContributorAndAllItsHoldersWereKilled() {
    start(Scenario.STANDARD);
    submit("src_ip");
    reportLate(0, 20_000);
    cluster.network.crash(cluster.switches.get(1), false);
    restartAll(3_000);
    timeline.runUntil(Epochs.closeMs(EPOCH) + 60_000);

    assertThat(missingFrom(EPOCH, EPOCH)).isEmpty();
  }

  /** The longer pause makes the first answer come at once, and the shorter one at the cutoff. */
  @ParameterizedTest
  @ValueSource(ints = {500, 4_000})
  void aLateReportIsRevisedThoughALightSwitchAndItsHomeDieForGoodWithTheFirstAnswer(
      int pausedBeforeCloseMs) {
    start(Scenario.STANDARD);
    submit("src_ip");
    long epoch = EPOCH + 2;
    timeline.runUntil(Epochs.closeMs(epoch) - pausedBeforeCloseMs);
    cluster.switches.get(0).pause(20_000);
    while (cluster.seen.revisions(1, epoch).isEmpty()) {
      timeline.runUntil(timeline.nowMs() + 1);
    }
    cluster.network.crash(homeOf(1), false);
    cluster.network.crash(cluster.switches.get(1), false);
    timeline.runUntil(Epochs.closeMs(epoch) + 30_000);

    assertThat(missingFrom(epoch, epoch)).isEmpty();
  }

  @Test
  void lightSwitchesAreNotCopiedWhileEveryAnswerHasThemAll() {
    start(Scenario.STANDARD);
    submit("src_ip");
    timeline.runUntil(Epochs.startMs(EPOCH + 1));
    double before = copiedBytes();
    timeline.runUntil(Epochs.startMs(EPOCH + 4));
    assertThat(copiedBytes()).isEqualTo(before);

    cluster.switches.get(0).pause(20_000);
    timeline.runUntil(Epochs.startMs(EPOCH + 6));
    assertThat(copiedBytes()).isGreaterThan(before);
  }

  private double copiedBytes() {
    return cluster.seen.metrics.stream()
        .mapToDouble(each -> each.counter("highwater.peer.sent.bytes").count())
        .sum();
  }

  private Host homeOf(int device) {
    return cluster.coordinators.stream()
        .filter(each -> each.isHomeOf(device))
        .findAny()
        .orElseThrow()
        .host;
  }

  /** Only one of the dead switch's holders returns. */
  @ParameterizedTest
  @ValueSource(ints = {-120_000, 120_000})
  void aLateReportIsRevisedThoughADeadSwitchsHolderReturnsWithAWrongClock(int byMs) {
    start(Scenario.STANDARD);
    submit("src_ip");
    reportLate(0, 20_000);
    cluster.network.crash(cluster.switches.get(1), false);
    List<Host> hosts = cluster.coordinatorHosts();
    hosts.forEach(host -> cluster.network.crash(host, false));
    hosts.get(1).stepClock(byMs);
    hosts.subList(0, 2).forEach(host -> timeline.after(3_000, host::start));
    timeline.runUntil(Epochs.closeMs(EPOCH) + 60_000);

    assertThat(missingFrom(EPOCH, EPOCH)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 4_000})
  void aLateReportIsRevisedThoughAContributorAndItsHoldersAreKilledAtTheFirstAnswer(
      int pausedBeforeCloseMs) {
    assertThat(missingAfterDeathsWithTheFirstAnswer(pausedBeforeCloseMs, false)).isEmpty();
  }

  @Test
  void aLateReportIsRevisedThoughAContributorAndItsHoldersLosePowerAtTheFirstAnswer() {
    assertThat(missingAfterDeathsWithTheFirstAnswer(1_000, true)).isEmpty();
  }

  private List<String> missingAfterDeathsWithTheFirstAnswer(
      int pausedBeforeCloseMs, boolean powerLoss) {
    start(Scenario.STANDARD);
    submit("src_ip");
    timeline.runUntil(Epochs.closeMs(EPOCH) - pausedBeforeCloseMs);
    cluster.switches.get(0).pause(20_000);
    while (cluster.seen.revisions(1, EPOCH).isEmpty()) {
      timeline.runUntil(timeline.nowMs() + 1);
    }
    cluster.network.crash(cluster.switches.get(1), powerLoss);
    for (Host host : cluster.coordinatorHosts()) {
      cluster.network.crash(host, powerLoss);
      timeline.after(3_000, host::start);
    }
    timeline.runUntil(Epochs.closeMs(EPOCH) + 60_000);
    return missingFrom(EPOCH, EPOCH);
  }

  /** A switch that restarted in the outage has nothing of its epochs, and is awaited in vain. */
  @Test
  void aBacklogIsAnsweredThoughTheCoordinatorsKeepStalling() {
    start(Scenario.STANDARD);
    submit("src_ip");
    timeline.runUntil(Epochs.startMs(EPOCH) + 2_000);
    long backMs = timeline.nowMs() + 20_000;
    for (Host host : cluster.coordinatorHosts()) {
      host.pause(20_000);
      for (int stall = 1; stall <= 5; stall++) {
        timeline.after(19_000 + 4_500L * stall, () -> host.pause(1_000));
      }
    }
    cluster.network.crash(cluster.switches.get(0), false);
    timeline.after(10_000, cluster.switches.get(0)::start);
    timeline.runUntil(backMs + 13_000);

    assertThat(cluster.seen.revisions(1, EPOCH)).isNotEmpty();
    assertThat(cluster.seen.revisions(1, EPOCH).getFirst().answer().missing().size()).isOne();
  }

  /** The elections come too often for the switch that restarted ever to be given up on calmly. */
  @ParameterizedTest
  @ValueSource(ints = {1_900, 3_100})
  void aBacklogIsAnsweredThoughElectionsKeepComing(int everyMs) {
    start(Scenario.STANDARD);
    submit("src_ip");
    submit("dst_port", ", 'window_seconds': 60");
    timeline.runUntil(Epochs.startMs(EPOCH) + 2_000);
    restartAll(100_000);
    cluster.network.crash(cluster.switches.get(0), false);
    timeline.after(90_000, cluster.switches.get(0)::start);
    timeline.runUntil(timeline.nowMs() + 101_000);
    for (int atMs = everyMs; atMs < 30_000; atMs += everyMs) {
      timeline.after(atMs, () -> cluster.coordinatorHosts().forEach(host -> host.pause(800)));
    }
    for (int ledMs = 0; ledMs < 13_000; ledMs += cluster.consensus.leader() == null ? 0 : 10) {
      timeline.runUntil(timeline.nowMs() + 10);
    }

    assertThat(LongStream.range(EPOCH, EPOCH + 20))
        .noneMatch(epoch -> cluster.seen.revisions(1, epoch).isEmpty())
        .noneMatch(epoch -> cluster.seen.revisions(2, epoch).isEmpty());
  }

  /** It has had no room to keep what its former home took, and the links have none for copies. */
  @Test
  void aLateReportThatIsSplitBetweenTwoHomesIsRevised() {
    start(Scenario.FULL_LINKS);
    cluster.narrowLinks(0.4, host -> host.outbound);
    submit("src_ip");
    timeline.runUntil(Epochs.closeMs(EPOCH) - 300);
    List<Host> late = cluster.switches.subList(57, 58);
    List<Host> home = cluster.coordinatorHosts().subList(0, 1);
    cut(late, cluster.coordinatorHosts(), 1);
    timeline.runUntil(timeline.nowMs() + 15_000);
    cut(late, cluster.coordinatorHosts(), -1);
    cut(late, home, 1);
    timeline.runUntil(Epochs.closeMs(EPOCH) + 35_000);

    assertThat(missingFrom(EPOCH, EPOCH)).isEmpty();
  }

  /** The epoch's 40 s end while the coordinators are down. */
  @Test
  void aReportThatIs29SecondsLateOutlivesAShortOutage() {
    start(Scenario.STANDARD);
    submit("src_ip");
    reportLate(0, 30_000);
    timeline.runUntil(Epochs.closeMs(EPOCH) + 29_500);
    restartAll(10_000);
    timeline.runUntil(Epochs.closeMs(EPOCH) + 50_000);

    assertThat(missingFrom(EPOCH, EPOCH)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEpochThatWasOpenBeforeAnOutageHasItsWholeTimeAfterwards(boolean killed) {
    start(Scenario.STANDARD);
    submit("src_ip");
    long epoch = EPOCH + 12;
    timeline.runUntil(Epochs.closeMs(epoch) - 2_000);
    cluster.switches.get(0).pause(120_000 + 29_000);
    if (killed) {
      restartAll(120_000);
    } else {
      cut(cluster.coordinatorHosts(), cluster.coordinatorHosts(), 1);
      timeline.after(
          120_000, () -> cut(cluster.coordinatorHosts(), cluster.coordinatorHosts(), -1));
    }
    timeline.runUntil(timeline.nowMs() + 160_000);

    assertThat(missingFrom(epoch, epoch + 28)).isEmpty();
  }

  /** In the longer cut, the version that the switch measures leaves the plan. */
  @ParameterizedTest
  @ValueSource(ints = {4, 40})
  void aSwitchThatIsCutOffWhileAQueryIsRenamedIsInItsRevisions(int epochs) {
    assertThat(missingAfterAnEditInACut(epochs, query -> query.withName("other"))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 40})
  void aSwitchThatIsCutOffWhileAThresholdIsLoweredALittleIsInTheRevisions(int epochs) {
    assertThat(missingAfterAnEditInACut(epochs, query -> query.withThreshold(0.099))).isEmpty();
  }

  /** These thresholds need a lossy, a compact and an exact filter. */
  @ParameterizedTest
  @CsvSource({"2000, 200", "2000, 10", "200, 10", "10, 200", "10, 2000"})
  void aCutOffSwitchThatRanAnotherDuplicateFilterIsInTheRevisions(int before, int after) {
    start(Scenario.STANDARD);
    submitJson(Question.PAIRS.json().replace(":10}", ":" + before + "}"), before == 2000);
    submit("src_ip");

    // Another switch comes later still, when no merge of all reports can have both.
    timeline.at(Epochs.startMs(EPOCH + 4), () -> cluster.switches.get(1).pause(18_000));
    assertThat(missingAfterTheFirstQueryIsEditedInACut(4, query -> query.withThreshold(after)))
        .isEmpty();
    assertThat(cluster.seen.plan().queries()).noneMatch(each -> each.measurement().id() == 1);
    assertThat(cluster.seen.revisions(1, EPOCH + 3).getLast().committedMs())
        .isLessThan(Epochs.closeMs(EPOCH + 4) + Epochs.REVISION_MS);
    assertThat(cluster.seen.revisions(2, EPOCH + 4))
        .allMatch(each -> each.answer().status() == Answer.Status.OK);
    assertThat(cluster.seen.revisions(1, EPOCH + 4))
        .hasSize(3)
        .allSatisfy(each -> assertThatItIsTrue(Question.PAIRS, each.answer(), _ -> true));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aCutOffSwitchThatMissedAFilterWhichOnlyLeavesOutASwitchIsInTheRevisions(int leftOut) {
    Filter others = Filter.ALL.withoutDevices(DeviceSet.parse("" + leftOut)).orElseThrow();

    assertThat(missingAfterAnEditInACut(4, query -> query.withFilter(others))).isEmpty();
    assertThatItIsTrue(
        Question.SOURCES,
        cluster.seen.revisions(1, EPOCH + 4).getLast().answer(),
        id -> id != leftOut);
  }

  /** By then the version that the switch measures has left the plan. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aCutOffSwitchIsInTheRevisionsMinutesAfterItMissedAFilterThatLeavesOutASwitch(int leftOut) {
    Filter others = Filter.ALL.withoutDevices(DeviceSet.parse("" + leftOut)).orElseThrow();

    assertThat(missingAfterAnEditInACut(24, query -> query.withFilter(others))).isEmpty();
    assertThatItIsTrue(
        Question.SOURCES,
        cluster.seen.revisions(1, EPOCH + 24).getLast().answer(),
        id -> id != leftOut);
  }

  @Test
  void aCutOffSwitchIsInTheRevisionsMinutesAfterItMissedANewDuplicateFilter() {
    start(Scenario.STANDARD);
    submitJson(Question.PAIRS.json().replace(":10}", ":2000}"), true);

    assertThat(missingAfterTheFirstQueryIsEditedInACut(24, query -> query.withThreshold(10)))
        .isEmpty();
    assertThatItIsTrue(
        Question.PAIRS, cluster.seen.revisions(1, EPOCH + 24).getLast().answer(), _ -> true);
  }

  @Test
  void aCutOffSwitchThatItsOldFilterLeftOutIsMissingFromTheRevisions() {
    assertThat(
            missingAfterAnEditInACut(
                4, ", 'filter': {'device': [[1, 99]]}", query -> query.withFilter(Filter.ALL)))
        .hasSize(3)
        .allMatch(each -> each.endsWith("lacks 0"));
  }

  @ParameterizedTest
  @ValueSource(ints = {-500, 500})
  void aSwitchThatIsStillFetchingAListThatItMissedLosesNoEpoch(int healMs) {
    start(Scenario.STANDARD);
    putList("zenith");
    submit("src_ip@customers");
    cluster.switches.get(0).inbound.setBytesPerSecond(300_000);

    assertThat(missingAfterACutWith(healMs, () -> putList(largeList()), 30_000)).isEmpty();
    assertThat(newestList().firstEpoch()).isBetween(EPOCH, EPOCH + 5);
  }

  @Test
  void aSwitchThatWakesToALargeListWaitsForIt() {
    start(Scenario.STANDARD);
    putList("zenith");
    submitJson(
        "{'key': ['src_ip'], 'measure': 'bytes', 'threshold': {'share': 0.1, 'of': 'matched'},"
            + " 'epsilon': 0.1, 'filter': {'src_ip@customers': ['zenith']}}");
    cluster.switches.get(0).inbound.setBytesPerSecond(300_000);
    timeline.runUntil(Epochs.startMs(EPOCH));
    cluster.switches.get(0).pause(24_000);
    putList(largeList());
    timeline.runUntil(timeline.nowMs() + 70_000);

    assertThat(newestList().firstEpoch()).isBetween(EPOCH, EPOCH + 3);
    assertThat(missingFrom(EPOCH, EPOCH + 8)).isEmpty();
  }

  @Test
  void aRestartedSwitchFetchesTheListsInUseFirst() {
    start(Scenario.STANDARD);
    putList("zenith");
    submit("src_ip@customers");
    timeline.runUntil(Epochs.startMs(EPOCH));
    putList("unused", largeList());
    putList("idle", largeList());
    timeline.runUntil(timeline.nowMs() + 1_000);
    putList("acme");
    long epoch = EPOCH + 8;
    Host restarted = cluster.switches.get(0);
    timeline.runUntil(Epochs.startMs(epoch) - 500);
    cluster.network.crash(restarted, false);
    restarted.start();
    timeline.runUntil(timeline.nowMs() + 30_000);

    assertThat(cluster.seen.plan().newestList("unused")).isPresent();
    assertThat(newestList().firstEpoch()).isBetween(EPOCH, epoch);
    assertThat(missingFrom(epoch, epoch + 2)).isEmpty();
    assertThat(cluster.seen.revisions(1, epoch)).hasSize(1);
  }

  private static PrefixList largeList() {
    Map<Prefix, String> entries = new HashMap<>();
    new SplittableRandom(1)
        .longs(99_000)
        .forEach(n -> entries.put(new Prefix(false, 0, n >>> 32, 32), Long.toHexString(n)));
    return PrefixList.of(entries);
  }

  @Test
  @ExpectedToFail(
      value = "K-3037: a second process is taken for dead only after 30 s",
      withExceptions = AssertionError.class)
  void aSwitchIsInFirstAnswersAgainSoonAfterASecondProcessHasEnded() {
    start(Scenario.STANDARD);
    submit("src_ip");
    timeline.runUntil(Epochs.startMs(EPOCH) + 2_900);
    Host second = cluster.startDuplicateOf(0, new SplittableRandom(0));
    timeline.runUntil(Epochs.startMs(EPOCH + 2) + 3_000);
    cluster.network.crash(second, false);
    timeline.runUntil(Epochs.closeMs(EPOCH + 4) + Epochs.DEADLINE_MS);

    assertThat(missingFrom(EPOCH + 4, EPOCH + 4)).isEmpty();
  }

  /** In the odd cases, every coordinator then restarts, and forgets the second process. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aSecondProcessCostsItsSwitchExactlyTheEpochsInWhichBothRan(int seed) {
    start(Scenario.STANDARD);
    submit("src_ip");
    timeline.runUntil(Epochs.startMs(EPOCH) + 2_900);
    Host second = cluster.startDuplicateOf(0, new SplittableRandom(seed));
    timeline.runUntil(Epochs.startMs(EPOCH + 2) + 3_000);
    cluster.network.crash(second, seed < 2);
    timeline.runUntil(timeline.nowMs() + 1_000);
    if (seed % 2 == 1) {
      restartAll(1_000);
    }
    timeline.runUntil(timeline.nowMs() + 70_000);

    assertThat(missingFrom(EPOCH, EPOCH + 2)).hasSize(3);
    assertThat(missingFrom(EPOCH - 1, EPOCH + 10)).hasSize(3);
  }

  @Test
  void twoOtherProcessesInTurnCostTheirSwitchTheEpochsOfBothThoughAllSavedReportsAreLost() {
    start(Scenario.STANDARD);
    submit("src_ip");
    for (int turn = 0; turn < 2; turn++) {
      timeline.runUntil(Epochs.startMs(EPOCH + 2L * turn) + 2_900);
      Host other = cluster.startDuplicateOf(0, new SplittableRandom(turn));
      timeline.runUntil(Epochs.startMs(EPOCH + 2L * turn + 1) + 3_000);
      cluster.network.crash(other, false);
    }
    timeline.runUntil(timeline.nowMs() + 1_000);
    restartAll(1_000);
    cluster.coordinators.forEach(coordinator -> coordinator.disk.erase());
    timeline.runUntil(timeline.nowMs() + 70_000);

    assertThat(missingFrom(EPOCH, EPOCH + 3)).hasSize(4);
  }

  @Test
  void aSwitchThatMissedSixtyEditsIsRevisedInTime() {
    start(Scenario.STANDARD);
    submit("src_ip");
    Runnable edits =
        () ->
            IntStream.range(0, 60)
                .forEach(n -> timeline.after(400L * n, () -> leaveOutOfTheFirstQuery(100 + n)));

    assertThat(missingAfterACutWith(0, edits, 3_000 + Epochs.REVISION_MS)).isEmpty();
  }

  @Test
  void aSwitchThatMissedSixteenEditsMinutesAgoIsRevisedInTime() {
    assertThat(missingLongAfterEdits(16, 24)).isEmpty();
    assertThat(missingLongAfterEdits(16, BEYOND_A_CLAIM)).isEmpty();
  }

  @Test
  void aSwitchThatMissedSeventeenMeasurementsIsMissingUntilItHasThePlan() {
    assertThat(missingLongAfterEdits(17, BEYOND_A_CLAIM))
        .hasSize(3)
        .allMatch(each -> each.endsWith("lacks 0"));
    timeline.runUntil(timeline.nowMs() + Epochs.LENGTH_MS);
    assertThat(missingFrom(EPOCH + BEYOND_A_CLAIM + 2, EPOCH + BEYOND_A_CLAIM + 2)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "PF-18: only 16 superseded measurements are kept",
      withExceptions = AssertionError.class)
  void aSwitchThatMissedSeventeenEditsOverTenMinutesAgoIsRevisedInTime() {
    assertThat(missingLongAfterEdits(17, BEYOND_A_CLAIM)).isEmpty();
  }

  @Test
  void aSwitchThatMissedSeventeenEditsMinutesAgoIsRevisedInTime() {
    assertThat(missingLongAfterEdits(17, 24)).isEmpty();
  }

  private List<String> missingLongAfterEdits(int edits, int cutEpochs) {
    start(Scenario.STANDARD);
    submit("src_ip");
    timeline.runUntil(Epochs.startMs(EPOCH));
    cutOffUntil(0, Epochs.closeMs(EPOCH + cutEpochs));
    for (int n = 0; n < edits; n++) {
      leaveOutOfTheFirstQuery(100 + n);
      timeline.runUntil(timeline.nowMs() + 400);
    }
    timeline.runUntil(Epochs.closeMs(EPOCH + cutEpochs) + Epochs.REVISION_MS);
    return missingFrom(EPOCH + cutEpochs - 2, EPOCH + cutEpochs);
  }

  @Test
  void aDeadSwitchDoesNotDelayTheRevisionsOfThoseThatMissedEdits() {
    start(Scenario.STANDARD);
    submit("src_ip");
    cluster.network.crash(cluster.switches.getLast(), false);
    long healMs = Epochs.closeMs(EPOCH + 5);
    for (int away = 0; away < 3; away++) {
      timeline.runUntil(Epochs.startMs(EPOCH) + 2_000L * away);
      cutOffUntil(away, healMs);
      leaveOutOfTheFirstQuery(100 + away);
    }
    timeline.runUntil(healMs + Epochs.REVISION_MS);

    assertThat(missingFrom(EPOCH + 3, EPOCH + 5))
        .hasSize(3)
        .allMatch(each -> each.endsWith("lacks " + (cluster.switches.size() - 1)));
  }

  /** Switch 0 is cut off through edits of the filter and of the threshold's kind. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 100})
  void aSeriesCountsEachEpochByItsOwnVersionThoughASwitchMissedTheEdits(
      int leftOut, @TempDir Path noFiles) throws IOException {
    start(Scenario.STANDARD);
    submit("src_ip", ", 'keep_days': 1");
    timeline.runUntil(Epochs.startMs(EPOCH));
    cutOffUntil(0, Epochs.closeMs(EPOCH + 5));
    leaveOutOfTheFirstQuery(leftOut);
    timeline.runUntil(Epochs.startMs(EPOCH + 3));
    editTheFirstQuery(query -> query.withThreshold(Threshold.absolute(200_000)));
    timeline.runUntil(Epochs.startMs(EPOCH + 14));
    editTheFirstQuery(query -> query.withFilter(Filter.ALL));
    timeline.runUntil(Epochs.startMs(EPOCH + 90));

    ClusterState state = cluster.seen.state();
    StoredQuery stored = state.queries().find(1).orElseThrow();
    Function<Answer, Map<Long, Long>> exact =
        answer ->
            Question.SOURCES
                .count(
                    answer.contributors().stream()
                        .filter(stored.at(answer.epoch()).query().filter()::includesDevice)
                        .boxed()
                        .flatMap(id -> cluster.traffic.flows(id, answer.epoch()).stream())
                        .toList())
                .values();
    assertThat(stored.versions()).hasSize(4);
    assertThat(missingFrom(EPOCH + 3, EPOCH + 20)).isEmpty();
    for (int minutes : List.of(1, 5)) {
      List<Point> points =
          new SeriesReader(
                  state.history().of(stored.planned()),
                  new StepFiles(noFiles, state.unwrittenSteps()),
                  0,
                  Long.MAX_VALUE,
                  minutes,
                  state.history().completeBelowMinute(stored.planned()))
              .points(SeriesReader.Selection.ALL);
      assertThat(points).isNotEmpty();
      for (Point point : points) {
        long first = Epochs.at(point.startMs());
        List<Answer> answers =
            LongStream.range(Math.max(first, stored.planned().firstEpoch()), first + 12L * minutes)
                .mapToObj(epoch -> cluster.seen.revisions(1, epoch).getLast().answer())
                .toList();
        assertThat(SeriesRules.faults(point, answers, 0.1, exact, Question::keyOf)).isEmpty();
      }
    }
  }

  private void cutOffUntil(int device, long healMs) {
    List<Host> away = List.of(cluster.switches.get(device));
    cut(away, cluster.coordinatorHosts(), 1);
    cut(cluster.coordinatorHosts(), away, 1);
    timeline.at(healMs, () -> cut(away, cluster.coordinatorHosts(), -1));
    timeline.at(healMs, () -> cut(cluster.coordinatorHosts(), away, -1));
  }

  private void leaveOutOfTheFirstQuery(int device) {
    Filter others = Filter.ALL.withoutDevices(DeviceSet.parse("" + device)).orElseThrow();
    editTheFirstQuery(query -> query.withFilter(others));
  }

  private List<String> missingAfterACutWith(int healMs, Runnable change, int thenMs) {
    timeline.runUntil(Epochs.startMs(EPOCH));
    List<Host> away = cluster.switches.subList(0, 1);
    cut(away, cluster.coordinatorHosts(), 1);
    cut(cluster.coordinatorHosts(), away, 1);
    change.run();
    timeline.runUntil(Epochs.startMs(EPOCH + 7) + healMs);
    cut(away, cluster.coordinatorHosts(), -1);
    cut(cluster.coordinatorHosts(), away, -1);
    timeline.runUntil(timeline.nowMs() + thenMs);
    return missingFrom(EPOCH + 5, EPOCH + 8);
  }

  private void editTheFirstQuery(UnaryOperator<Query> edit) {
    PlannedQuery base = cluster.seen.plan().versionsOf(1).getLast();
    Query edited = edit.apply(base.query());
    Command.Builder command =
        AdmissionCodec.editKeepingReservation(base, edited, cluster.seen.plan().version());
    if (!Planner.measurementFor(edited, 0, cluster.seen.plan()).equals(base.measurement())) {
      Submit.Builder assessed =
          command.getEdit().getSubmit().toBuilder()
              .setLossyFilter(Planner.wantsLossyFilter(edited))
              .setEnvelopeTotal(1e9)
              .setEnvelopeBusiestSwitch(1e9);
      command = AdmissionCodec.edit(base, Command.newBuilder().setSubmit(assessed));
    }
    commit(
        command.setCaller(
            Caller.newBuilder().setRules(ClusterState.RULES).setLastChange(Long.MAX_VALUE)));
  }

  private void assertThatItIsTrue(Question question, Answer answer, IntPredicate inFilter) {
    Map<Long, Long> unlisted =
        new HashMap<>(
            question
                .count(
                    answer.contributors().stream()
                        .filter(inFilter)
                        .boxed()
                        .flatMap(id -> cluster.traffic.flows(id, answer.epoch()).stream())
                        .toList())
                .values());
    assertThat(unlisted).isNotEmpty();
    for (Answer.ListedKey key : answer.keys()) {
      assertThat((double) requireNonNull(unlisted.remove(Question.keyOf(key))))
          .isBetween(key.lower(), key.upper())
          .isGreaterThanOrEqualTo((1 - answer.epsilon()) * answer.threshold());
    }
    assertThat(unlisted.values())
        .allMatch(value -> value <= (1 + answer.epsilon()) * answer.threshold());
  }

  @ParameterizedTest
  @ValueSource(ints = {6_000, 25_000})
  void aSwitchAtAFullUplinkLosesNoEpochInACut(int cutMs) {
    assertThat(missingAfterABusySwitchIsCutOffFor(cutMs)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {9_700, 13_000, 16_500})
  void noEpochIsLostWhileRestartedCoordinatorsCatchUp(int rejoinMs) {
    start(Scenario.FULL_UPLINKS);
    new Operator(cluster, new SplittableRandom(1)).workUntil(Timeline.START_MS);
    timeline.runUntil(Epochs.closeMs(EPOCH) + 2_900);
    cluster.coordinators.forEach(each -> each.rejoinMs = rejoinMs);
    restartAll(3_000);
    timeline.runUntil(timeline.nowMs() + 45_000);

    assertThat(missingFrom(EPOCH, EPOCH + 6)).isEmpty();
  }

  private List<String> missingAfterABusySwitchIsCutOffFor(int cutMs) {
    start(Scenario.FULL_UPLINKS);
    new Operator(cluster, new SplittableRandom(1)).workUntil(Timeline.START_MS);
    timeline.runUntil(Epochs.closeMs(EPOCH) + 2_000);
    List<Host> away = cluster.switches.subList(0, 1);
    cut(away, cluster.coordinatorHosts(), 1);
    timeline.runUntil(timeline.nowMs() + cutMs);
    cut(away, cluster.coordinatorHosts(), -1);
    timeline.runUntil(timeline.nowMs() + 90_000);
    return missingFrom(EPOCH + 1, EPOCH + 8);
  }

  @Test
  void aWindowHasASwitchThatWasCutOffWhileItsThresholdWasLoweredALittle() {
    assertThat(
            missingAfterAnEditInACut(
                4, ", 'window_seconds': 60", query -> query.withThreshold(0.099)))
        .isEmpty();
    assertThat(cluster.seen.revisions(1, EPOCH + 8).getFirst().answer().gaps()).isEmpty();
  }

  private List<String> missingAfterAnEditInACut(int epochs, UnaryOperator<Query> edit) {
    return missingAfterAnEditInACut(epochs, "", edit);
  }

  private List<String> missingAfterAnEditInACut(
      int epochs, String moreFields, UnaryOperator<Query> edit) {
    start(Scenario.STANDARD);
    submit("src_ip", moreFields);
    return missingAfterTheFirstQueryIsEditedInACut(epochs, edit);
  }

  private List<String> missingAfterTheFirstQueryIsEditedInACut(
      int epochs, UnaryOperator<Query> edit) {
    timeline.runUntil(Epochs.startMs(EPOCH));
    List<Host> away = cluster.switches.subList(0, 1);
    cut(away, cluster.coordinatorHosts(), 1);
    cut(cluster.coordinatorHosts(), away, 1);
    editTheFirstQuery(edit);
    long last = EPOCH + epochs;
    timeline.runUntil(Epochs.closeMs(last));
    cut(away, cluster.coordinatorHosts(), -1);
    cut(cluster.coordinatorHosts(), away, -1);
    timeline.runUntil(timeline.nowMs() + 30_000);

    assertThat(cluster.seen.plan().activeIn(last).getFirst().queryVersion()).isEqualTo(2);
    return missingFrom(last - 2, last);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aSwitchThatRestartsInAnOutageMeasuresTheRestOfIt(int restarted) {
    start(Scenario.STANDARD);
    submit("src_ip");
    timeline.runUntil(Epochs.closeMs(EPOCH) + 2_000);
    for (Host host : cluster.coordinatorHosts().subList(0, 2)) {
      cluster.network.crash(host, false);
      timeline.after(90_000, host::start);
    }
    cluster.network.crash(cluster.switches.get(restarted), false);
    timeline.after(3_000, cluster.switches.get(restarted)::start);
    timeline.runUntil(timeline.nowMs() + 130_000);

    assertThat(missingFrom(EPOCH + 3, EPOCH + 18)).isEmpty();
  }

  /**
   * Both holders of a dead switch's reports are taken out of the report path, one after the other.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aLateReportIsRevisedThoughTheOthersHoldersWereDrained(int dead) {
    start(Scenario.STANDARD);
    submit("src_ip");
    reportLate((dead + 1) % 3, 20_000);
    cluster.network.crash(cluster.switches.get(dead), false);
    for (int holder = dead; holder < dead + 2; holder++) {
      drain(holder % 3);
      timeline.runUntil(timeline.nowMs() + 2_000);
    }
    timeline.runUntil(Epochs.closeMs(EPOCH) + 29_000);

    assertThat(cluster.coordinators.get((dead + 2) % 3).isHomeOf((dead + 1) % 3)).isTrue();
    assertThat(missingFrom(EPOCH, EPOCH)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aWindowsRevisionHasTheLateReportsOfItsEarlierEpochsToo(int paused) {
    start(Scenario.STANDARD);
    submit("src_ip", ", 'window_seconds': 15");
    timeline.runUntil(Epochs.startMs(EPOCH) + 1_500);
    cluster.switches.get(paused).pause(22_000);
    timeline.runUntil(timeline.nowMs() + 32_000);

    for (long epoch = EPOCH; epoch < EPOCH + 4; epoch++) {
      Answer last = cluster.seen.revisions(1, epoch).getLast().answer();
      assertThat(last.contributors()).isEqualTo(cluster.enrolled());
      assertThat(last.gaps()).isEmpty();
    }
  }

  @Test
  void aBusySwitchLosesNoEpochWhileOneCoordinatorIsLeft() {
    start(Scenario.FULL_UPLINKS);
    new Operator(cluster, new SplittableRandom(1)).workUntil(Timeline.START_MS);
    timeline.runUntil(Epochs.closeMs(EPOCH) + 2_000);
    for (Host holder : cluster.coordinatorHosts().subList(0, 2)) {
      cluster.network.crash(holder, false);
      timeline.after(40_000, holder::start);
    }
    timeline.runUntil(timeline.nowMs() + 65_000);

    assertThat(missingFrom(EPOCH + 1, EPOCH + 8)).isEmpty();
  }

  @Test
  void aBusySwitchLosesNoEpochThoughTheCoordinatorThatIsLeftHasRestarted() {
    start(Scenario.FULL_UPLINKS);
    new Operator(cluster, new SplittableRandom(1)).workUntil(Timeline.START_MS);
    timeline.runUntil(Epochs.closeMs(EPOCH) + 2_000);
    for (Host holder : cluster.coordinatorHosts().subList(0, 2)) {
      cluster.network.crash(holder, false);
      timeline.after(40_000, holder::start);
    }
    Host left = cluster.coordinatorHosts().get(2);
    cluster.network.crash(left, false);
    timeline.after(1_000, left::start);
    timeline.runUntil(timeline.nowMs() + 100_000);

    assertThat(missingFrom(EPOCH + 1, EPOCH + 8)).isEmpty();
  }

  /** What the restarted one takes is of no use until it has caught up, and its disk may be full. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aBusySwitchLosesNoEpochToACoordinatorThatCannotCatchUp(int stuck) {
    start(Scenario.FULL_UPLINKS);
    new Operator(cluster, new SplittableRandom(1)).workUntil(Timeline.START_MS);
    timeline.runUntil(Epochs.closeMs(EPOCH) + 2_000);
    cluster.coordinators.get(stuck).rejoinMs = 600_000;
    for (int index = 0; index < 2; index++) {
      Host holder = cluster.coordinatorHosts().get(index);
      cluster.network.crash(holder, false);
      timeline.after(index == stuck ? 100 : 40_000, holder::start);
    }
    timeline.runUntil(timeline.nowMs() + 65_000);

    assertThat(missingFrom(EPOCH + 1, EPOCH + 8)).isEmpty();
  }

  /** It has the busy switches' frames, which they would have to send again to the others. */
  @Test
  void theCoordinatorThatStoredThroughAnOutageIsNotLeftOutAfterIt() {
    start(Scenario.FULL_UPLINKS);
    new Operator(cluster, new SplittableRandom(1)).workUntil(Timeline.START_MS);
    timeline.runUntil(Epochs.closeMs(EPOCH + 1) - 6_500);
    cluster.coordinatorHosts().subList(0, 2).forEach(host -> host.pause(6_000));
    timeline.runUntil(Epochs.closeMs(EPOCH + 1) + Epochs.DEADLINE_MS);

    assertThat(cluster.coordinators.get(2).isHomeOf(0)).isTrue();
    assertThat(cluster.seen.revisions(1, EPOCH + 1).get(0).answer().missing().isEmpty()).isTrue();
  }

  @Test
  void aLateReportIsRevisedThoughTheMajorityIsThenAwayForSixMinutes() {
    assertThat(missingAfterTheMajorityIsAwayFor(360_000)).isEmpty();
  }

  @Test
  void aListThatWasReplacedWellBeforeAnOutageCostsNoSwitch() {
    assertThat(missingAfterOutage(1_500, () -> putList("acme"))).isEmpty();
    assertThat(cluster.seen.revisions(1, EPOCH + 1).get(0).answer().lists())
        .containsEntry("customers", 2);
  }

  @Test
  void aListThatWasReplacedJustBeforeAnOutageCostsNoSwitch() {
    assertThat(missingAfterOutage(0, () -> putList("acme"))).isEmpty();
    assertThat(cluster.seen.revisions(1, EPOCH + 7).get(0).answer().lists())
        .containsEntry("customers", 2);
  }

  @Test
  void aQueryThatWasSavedWellBeforeAnOutageHasEverySwitch() {
    assertThat(missingAfterOutage(1_500, () -> submit("dst_ip"))).isEmpty();
    assertThat(cluster.seen.revisions(2, EPOCH + 1)).isNotEmpty();
  }

  @Test
  void aQueryThatWasSavedJustBeforeAnOutageHasEverySwitch() {
    assertThat(missingAfterOutage(0, () -> submit("dst_ip"))).isEmpty();
    assertThat(cluster.seen.revisions(2, EPOCH + 6)).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 20, 30, 45, 60, 80, 120})
  void aQueryThatWasOnItsWayToTheSwitchesAtAnOutageHasEverySwitch(int afterMs) {
    assertThat(missingAfterOutage(afterMs, () -> submit("dst_ip"))).isEmpty();
  }

  /** Its queries are saved at many moments of an epoch, from when the switch fails. */
  @ParameterizedTest
  @ValueSource(strings = {"paused", "dead", "cut off", "deaf", "slow"})
  void aFailedSwitchHoldsUpNoQueryForLong(String fault) {
    start(Scenario.STANDARD);
    timeline.runUntil(Epochs.startMs(EPOCH));
    Host failed = cluster.switches.get(0);
    switch (fault) {
      case "paused" -> failed.pause(60_000);
      case "dead" -> cluster.network.crash(failed, false);
      case "cut off" -> cut(List.of(failed), cluster.coordinatorHosts(), 1);
      case "deaf" -> cut(cluster.coordinatorHosts(), List.of(failed), 1);
      default ->
          IntStream.range(0, 20)
              .forEach(n -> timeline.after(1_400L * n, () -> failed.pause(1_350)));
    }
    for (int number = 1; number <= 10; number++) {
      long requestMs = timeline.nowMs();
      List<PlannedQuery> confirmed = new ArrayList<>();
      submit("src_ip/" + (8 + number));
      cluster.coordinators.get(number % 3).awaitSwitches(number, confirmed::add);
      while (confirmed.isEmpty() && timeline.nowMs() < requestMs + 2_000) {
        timeline.runUntil(timeline.nowMs() + 10);
      }

      assertThat(confirmed).as("query %d within a client's first attempt", number).hasSize(1);
      assertThat(Epochs.startMs(confirmed.get(0).firstEpoch()))
          .isBetween(timeline.nowMs(), timeline.nowMs() + 10_000);
      timeline.runUntil(timeline.nowMs() + 700);
    }
  }

  /** The leader has never heard the third clock, so it alone takes its own for the cluster's. */
  @Test
  void aQueryIsNotLeftPendingByALeaderWhoseClockIsSlow() {
    start(Scenario.STANDARD);
    submit("src_ip");
    Host slow = cluster.coordinatorHosts().get(0);
    cluster.network.crash(cluster.coordinatorHosts().get(2), false);
    do {
      cluster.network.crash(slow, false);
      timeline.after(500, slow::start);
      timeline.runUntil(timeline.nowMs() + 10_000);
    } while (cluster.consensus.leader() != slow);
    slow.stepClock(-20_000);
    timeline.runUntil(timeline.nowMs() + 10_000);
    submit("dst_ip");
    timeline.runUntil(timeline.nowMs() + 60_000);

    long epoch = Epochs.at(timeline.nowMs() - 40_000);
    assertThat(cluster.seen.revisions(1, epoch)).isNotEmpty();
    assertThat(cluster.seen.revisions(2, epoch)).isNotEmpty();
  }

  @Test
  void aListThatGotItsFirstEpochJustBeforeAnOutageCostsNoSwitch() {
    Runnable change =
        () -> {
          putList("acme");
          for (int ms = 0; ms < 1_000 && newestList().isPending(); ms++) {
            timeline.runUntil(timeline.nowMs() + 1);
          }
        };
    assertThat(missingAfterOutage(0, change)).isEmpty();
  }

  @Test
  void aSwitchThatWasCutOffReachesTheRevisionsOfAListsQuery() {
    assertThat(missingAfterASwitchIsCutOff(6, () -> {})).isEmpty();
  }

  /** In the longer cut, the version that the switch measures by leaves the plan. */
  @ParameterizedTest
  @ValueSource(ints = {6, 40})
  void aCutOffSwitchReachesTheRevisionsOfAQueryWhoseListWasReplacedMeanwhile(int epochs) {
    assertThat(missingAfterASwitchIsCutOff(epochs, () -> putList("acme"))).isEmpty();
  }

  @Test
  void aSwitchThatIsCutOffDuringARevocationReachesTheRevisionsOfADistinctCount() {
    startWithADistinctCount("");
    List<Host> away = cluster.switches.subList(0, 1);
    cut(away, cluster.coordinatorHosts(), 1);
    cut(cluster.coordinatorHosts(), away, 1);
    revoke();
    timeline.runUntil(Epochs.closeMs(EPOCH + 3));
    cut(away, cluster.coordinatorHosts(), -1);
    cut(cluster.coordinatorHosts(), away, -1);
    timeline.runUntil(timeline.nowMs() + 20_000);

    assertThat(missingFrom(EPOCH, EPOCH + 4)).isEmpty();
    assertThat(cluster.seen.revisions(1, EPOCH + 2).getLast().answer().reason())
        .contains("switch 0 had not heard of the new hash secret");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", 'window_seconds': 15"})
  void anOutageJustAfterARevocationLeavesDistinctCountsWhole(String window) {
    startWithADistinctCount(window);
    revoke();
    cluster.coordinatorHosts().forEach(host -> host.pause(18_000));
    timeline.runUntil(timeline.nowMs() + 40_000);

    assertThat(cluster.seen.plan().secrets().inForce(EPOCH + 1).firstEpoch()).isEqualTo(EPOCH + 1);
    for (long epoch = EPOCH + 1; epoch <= EPOCH + 3; epoch++) {
      Answer first = cluster.seen.revisions(1, epoch).getFirst().answer();
      assertThat(first.contributors()).isEqualTo(cluster.enrolled());
      assertThat(first.gaps()).isEmpty();
      assertThat(first.status()).isEqualTo(Answer.Status.OK);
    }
  }

  private void startWithADistinctCount(String moreFields) {
    start(Scenario.STANDARD);
    submitJson(
        "{'key': ['src_ip'], 'measure': {'distinct': ['dst_ip']}, 'threshold': {'absolute': 25}, 'epsilon': 0.25%s}"
            .formatted(moreFields));
    timeline.runUntil(Epochs.startMs(EPOCH) + 1_500);
  }

  private void revoke() {
    commit(Command.newBuilder().setRevokeCertificate("ab"));
    commit(
        Command.newBuilder()
            .setRotateSecret(RotateSecret.newBuilder().setExposures(1).setSecret(7)));
  }

  /** The change comes just after the cut has begun. */
  private List<String> missingAfterASwitchIsCutOff(int epochs, Runnable change) {
    start(Scenario.STANDARD);
    putList("zenith");
    submit("src_ip@customers");
    timeline.runUntil(Epochs.startMs(EPOCH) + 1_000);
    List<Host> away = cluster.switches.subList(0, 1);
    cut(away, cluster.coordinatorHosts(), 1);
    cut(cluster.coordinatorHosts(), away, 1);
    timeline.runUntil(timeline.nowMs() + 500);
    change.run();
    timeline.runUntil(Epochs.startMs(EPOCH + epochs) + 1_000);
    cut(away, cluster.coordinatorHosts(), -1);
    cut(cluster.coordinatorHosts(), away, -1);
    timeline.runUntil(timeline.nowMs() + 40_000);
    return missingFrom(EPOCH + epochs - 4, EPOCH + epochs - 1);
  }

  @Test
  void aBusySwitchLosesNoEpochWhileItsCoordinatorsCannotReachEachOther() {
    start(Scenario.FULL_UPLINKS);
    new Operator(cluster, new SplittableRandom(1)).workUntil(Timeline.START_MS);
    timeline.runUntil(Epochs.closeMs(EPOCH) + 2_000);
    cut(cluster.coordinatorHosts(), cluster.coordinatorHosts(), 1);
    timeline.runUntil(timeline.nowMs() + 60_000);
    cut(cluster.coordinatorHosts(), cluster.coordinatorHosts(), -1);
    timeline.runUntil(timeline.nowMs() + 120_000);

    assertThat(missingFrom(EPOCH + 1, EPOCH + 12)).isEmpty();
  }

  @Test
  void aLateReportIsRevisedThoughTheMajorityIsThenAwayForAMinute() {
    assertThat(missingAfterTheMajorityIsAwayFor(60_000)).isEmpty();
  }

  private List<String> missingAfterTheMajorityIsAwayFor(int awayMs) {
    start(Scenario.STANDARD);
    submit("src_ip");
    timeline.runUntil(Epochs.closeMs(EPOCH) - 500);
    cluster.switches.get(0).pause(6_000);
    timeline.runUntil(Epochs.closeMs(EPOCH) + 4_000);
    cut(cluster.coordinatorHosts(), cluster.coordinatorHosts(), 1);
    timeline.runUntil(timeline.nowMs() + awayMs);
    cut(cluster.coordinatorHosts(), cluster.coordinatorHosts(), -1);
    timeline.runUntil(timeline.nowMs() + 60_000);
    return missingFrom(EPOCH, EPOCH);
  }

  @Test
  void theEpochsOfSixMinutesOutageArePublishedWithin13Seconds() {
    assertThat(unpublished13SecondsAfterAnOutageOf(72)).isEmpty();
  }

  @Test
  void theEpochsOfAnHoursOutageArePublishedWithin13Seconds() {
    assertThat(unpublished13SecondsAfterAnOutageOf(700)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "K-36: a backlog's work grows with the outage",
      withExceptions = AssertionError.class)
  void theEpochsOfAnHoursOutageArePublishedWithin13SecondsOnOneSlowProcessor() {
    turnMs = 2;
    theEpochsOfAnHoursOutageArePublishedWithin13Seconds();
  }

  private LongStream unpublished13SecondsAfterAnOutageOf(int epochs) {
    start(Scenario.STANDARD);
    submit("src_ip");
    timeline.runUntil(Epochs.closeMs(EPOCH) + 2_000);
    cluster.network.crash(cluster.switches.get(0), false);
    restartAll(epochs * Epochs.LENGTH_MS);
    timeline.runUntil(timeline.nowMs() + (long) epochs * Epochs.LENGTH_MS);
    while (cluster.consensus.leader() == null) {
      timeline.runUntil(timeline.nowMs() + 10);
    }
    timeline.runUntil(timeline.nowMs() + 13_000);
    return LongStream.range(EPOCH, EPOCH + epochs)
        .filter(epoch -> cluster.seen.revisions(1, epoch).isEmpty());
  }

  @Test
  void aBacklogThatTakesMinutesToSendIsRevised() {
    start(Scenario.STANDARD);
    IntStream.rangeClosed(21, 32).forEach(length -> submit("src_ip/" + length));
    timeline.runUntil(Epochs.closeMs(EPOCH) + 2_000);
    restartAll(1_800_000);
    timeline.runUntil(timeline.nowMs() + 1_799_000);
    List<Host> slow = cluster.switches.subList(0, 1);
    slow.getFirst().outbound.setBytesPerSecond(2_000);
    timeline.runUntil(timeline.nowMs() + 120_000);
    slow.getFirst().outbound.setBytesPerSecond(Budgets.UPLINK_BYTES_PER_SECOND);
    timeline.runUntil(timeline.nowMs() + 30_000);

    assertThat(missingFrom(EPOCH + 1, EPOCH + 358)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aSwitchThatIsCutOffWithACoordinatorLosesNoEpoch(int index) {
    start(Scenario.STANDARD);
    submit("src_ip");
    cutOffASwitchWithACoordinator(index, 90_000);
    timeline.runUntil(timeline.nowMs() + 30_000);

    assertThat(missingFrom(EPOCH, EPOCH + 18)).isEmpty();
  }

  private void cutOffASwitchWithACoordinator(int index, int forMs) {
    timeline.runUntil(Epochs.closeMs(EPOCH) + 2_000);
    List<Host> away = List.of(cluster.coordinatorHosts().get(index), cluster.switches.get(0));
    List<Host> others = new ArrayList<>(cluster.coordinatorHosts());
    others.addAll(cluster.switches);
    others.removeAll(away);
    cut(away, others, 1);
    cut(others, away, 1);
    timeline.runUntil(timeline.nowMs() + forMs);
    cut(away, others, -1);
    cut(others, away, -1);
  }

  @Test
  void aWindowsNewestEpochIsRevisedWithinTenSecondsOfALongCut() {
    start(Scenario.STANDARD);
    submit("src_ip", ", 'window_seconds': 60");
    cutOffASwitchWithACoordinator(0, 300_000);
    timeline.runUntil(timeline.nowMs() + 15_000);

    assertThat(missingFrom(EPOCH + 58, EPOCH + 58)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "T-402: a backlog's work grows with the cut",
      withExceptions = AssertionError.class)
  void aWindowsNewestEpochIsRevisedWithinTenSecondsOfALongCutOnOneSlowProcessor() {
    turnMs = 10;
    aWindowsNewestEpochIsRevisedWithinTenSecondsOfALongCut();
  }

  @Test
  void aWindowLosesNoEpochToALongCut() {
    start(Scenario.STANDARD);
    submit("src_ip", ", 'window_seconds': 60");
    cutOffASwitchWithACoordinator(0, 300_000);
    timeline.runUntil(timeline.nowMs() + 90_000);

    assertThat(missingFrom(EPOCH, EPOCH + 60)).isEmpty();
  }

  @Test
  void noEpochIsLostWhileTheVotersWorkWithoutAnAggregator() {
    start(Scenario.STANDARD);
    submit("src_ip");
    drain(0);
    drain(1);
    timeline.runUntil(Epochs.closeMs(EPOCH) + 2_000);
    cluster.coordinatorHosts().get(2).pause(100_000);
    timeline.runUntil(timeline.nowMs() + 140_000);

    assertThat(missingFrom(EPOCH, EPOCH + 20)).isEmpty();
  }

  @Test
  void noEpochOfAWindowIsLostWhileTheVotersWorkWithoutAnAggregator() {
    start(Scenario.STANDARD);
    submit("src_ip", ", 'window_seconds': 60");
    drain(0);
    drain(1);
    timeline.runUntil(Epochs.closeMs(EPOCH) + 2_000);
    cluster.coordinatorHosts().get(2).pause(100_000);
    timeline.runUntil(timeline.nowMs() + 140_000);

    assertThat(missingFrom(EPOCH, EPOCH + 20)).isEmpty();
  }

  @Test
  void aRevisionWaitsForRoomOnTheDisksForFiveMinutes() {
    start(Scenario.STANDARD);
    submit("src_ip");
    setMostDisks(DiskRoom.NO_REVISIONS);
    reportLate(0, 5_000);
    timeline.runUntil(timeline.nowMs() + 300_000);
    setMostDisks(DiskRoom.AMPLE);
    timeline.runUntil(timeline.nowMs() + 10_000);

    assertThat(missingFrom(EPOCH, EPOCH)).isEmpty();
  }

  @Test
  void aSwitchThatPausesInAnOutageSkipsNoEpoch() {
    start(Scenario.STANDARD);
    submit("src_ip");
    timeline.runUntil(Epochs.closeMs(EPOCH) + 2_000);
    restartAll(75_000);
    cluster.switches.get(0).pause(62_000);
    timeline.runUntil(timeline.nowMs() + 110_000);

    assertThat(missingFrom(EPOCH, EPOCH + 15)).isEmpty();
  }

  @Test
  void aDeadSwitchKeepsNoEpochUnsettledBeyondItsTime() {
    start(Scenario.STANDARD);
    submit("src_ip");
    timeline.runUntil(Epochs.startMs(EPOCH));
    cluster.network.crash(cluster.switches.get(0), false);
    timeline.runUntil(Epochs.startMs(EPOCH) + 99_000);
    assertThat(cluster.coordinators).noneMatch(each -> each.hasSettled(EPOCH));
    timeline.runUntil(Epochs.startMs(EPOCH) + 107_000);
    assertThat(cluster.coordinators).allMatch(each -> each.hasSettled(EPOCH));

    // Its claim has ended, so later epochs have only the time that any late report gets.
    long later = EPOCH + 20;
    timeline.runUntil(Epochs.closeMs(later) + 39_000);
    assertThat(cluster.coordinators).noneMatch(each -> each.hasSettled(later));
    timeline.runUntil(Epochs.closeMs(later) + 47_000);
    assertThat(cluster.coordinators).allMatch(each -> each.hasSettled(later));
  }

  @Test
  void aDeadSwitchKeepsNoEpochOpenBeyondTenMinutes() {
    start(Scenario.STANDARD);
    submit("src_ip");
    timeline.runUntil(Epochs.startMs(EPOCH));
    cluster.network.crash(cluster.switches.get(0), false);
    timeline.runUntil(Epochs.startMs(EPOCH) + 599_000);
    assertThat(cluster.coordinators).noneMatch(each -> each.hasFinished(EPOCH));
    timeline.runUntil(Epochs.startMs(EPOCH) + 607_000);
    assertThat(cluster.coordinators).allMatch(each -> each.hasFinished(EPOCH));

    long later = EPOCH + 120;
    timeline.runUntil(Epochs.closeMs(later) + 47_000);
    assertThat(cluster.coordinators).allMatch(each -> each.hasFinished(later));
  }

  @Test
  void aLongCutDelaysNoSeriesAndCostsOtherQueriesNothing() {
    start(Scenario.STANDARD);
    submit("src_ip");
    submit("dst_ip", ", 'keep_days': 1");
    timeline.runUntil(Epochs.startMs(EPOCH));
    long healMs = Epochs.startMs(EPOCH + 48);
    cutOffUntil(0, healMs);
    long minute = Epochs.startMs(EPOCH) / 60_000;
    timeline.runUntil((minute + 1) * 60_000 + 120_000);
    PlannedQuery kept = cluster.seen.plan().versionsOf(2).getLast();
    assertThat(cluster.seen.state().history().completeBelowMinute(kept)).isGreaterThan(minute);

    timeline.runUntil(healMs + 60_000);

    for (long epoch = EPOCH; epoch < EPOCH + 48; epoch++) {
      assertThat(cluster.seen.revisions(1, epoch).getLast().answer().missing()).hasToString("");
    }
    assertThat(cluster.seen.revisions(2, EPOCH)).hasSize(1);
    assertThat(missingFrom(EPOCH + 42, EPOCH + 48)).isEmpty();
    assertThat(cluster.coordinators).allMatch(each -> each.hasFinished(EPOCH + 48));
  }

  @Test
  void aSwitchThatDiesWhileACoordinatorIsDownKeepsNoEpochUnsettledForLonger() {
    start(Scenario.STANDARD);
    submit("src_ip");
    cluster.network.crash(cluster.coordinatorHosts().get(2), false);
    timeline.runUntil(Epochs.startMs(EPOCH + 2));

    cluster.network.crash(cluster.switches.get(0), false);

    timeline.runUntil(Epochs.startMs(EPOCH + 2) + 107_000);
    assertThat(cluster.coordinators.subList(0, 2)).allMatch(each -> each.hasSettled(EPOCH + 2));
  }

  @Test
  void aRestartBesideADeadCoordinatorLosesNothingOfALongCutAndDelaysNoSeries() {
    start(Scenario.STANDARD);
    submit("src_ip");
    timeline.runUntil(Epochs.startMs(EPOCH + 2));
    cutOffUntil(0, Epochs.startMs(EPOCH + 60));
    timeline.runUntil(Epochs.startMs(EPOCH + 30));
    cluster.coordinatorHosts().forEach(host -> cluster.network.crash(host, false));
    cluster.coordinatorHosts().subList(0, 2).forEach(Host::start);

    timeline.runUntil(Epochs.startMs(EPOCH + 30) + 110_000);
    assertThat(cluster.coordinators.subList(0, 2)).allMatch(each -> each.hasSettled(EPOCH + 30));
    timeline.runUntil(Epochs.startMs(EPOCH + 70));
    assertThat(missingFrom(EPOCH + 2, EPOCH + 60)).isEmpty();
  }

  @Test
  void aRestartBesideALongDeadSwitchAndADeadCoordinatorKeepsNoEpochUnsettledForLonger() {
    start(Scenario.STANDARD);
    submit("src_ip");
    cluster.network.crash(cluster.switches.get(0), false);
    timeline.runUntil(Epochs.startMs(EPOCH + 30));
    cluster.coordinatorHosts().forEach(host -> cluster.network.crash(host, false));

    cluster.coordinatorHosts().subList(0, 2).forEach(Host::start);

    timeline.runUntil(Epochs.startMs(EPOCH + 30) + 110_000);
    assertThat(cluster.coordinators.subList(0, 2)).allMatch(each -> each.hasSettled(EPOCH + 30));
  }

  @Test
  void aSwitchThatIsCutOffWithACoordinatorLosesNoEpochThoughTheOthersRestart() {
    start(Scenario.STANDARD);
    submit("src_ip");
    for (Host host : cluster.coordinatorHosts().subList(1, 3)) {
      timeline.at(Epochs.startMs(EPOCH + 16), () -> cluster.network.crash(host, false));
      timeline.at(Epochs.startMs(EPOCH + 17), host::start);
    }

    cutOffASwitchWithACoordinator(0, 240_000);

    timeline.runUntil(timeline.nowMs() + 30_000);
    assertThat(missingFrom(EPOCH, EPOCH + 48)).isEmpty();
  }

  @Test
  void aCancelledWindowGivesItsMemoryBackThoughItsEpochsAreOpen() {
    start(Scenario.STANDARD);
    submit("src_ip", ", 'window_seconds': 60");
    timeline.runUntil(Epochs.startMs(EPOCH));
    cutOffUntil(0, Epochs.startMs(EPOCH + 8));
    timeline.runUntil(Epochs.startMs(EPOCH + 2));
    assertThat(windowBytes()).isPositive();

    commit(Command.newBuilder().setCancel(1));

    timeline.runUntil(Epochs.startMs(EPOCH + 7));
    assertThat(windowBytes()).isZero();
    timeline.runUntil(Epochs.startMs(EPOCH + 11));
    assertThat(missingFrom(EPOCH, EPOCH + 1)).isEmpty();
  }

  private double windowBytes() {
    return cluster.seen.metrics.stream()
        .mapToDouble(each -> each.get("highwater.windows.memory").gauge().value())
        .sum();
  }

  @Test
  void oneFullDiskHoldsNothingUp() {
    start(Scenario.STANDARD);
    submit("src_ip");
    cluster.coordinators.get(0).diskRoom = DiskRoom.NO_ANSWERS;
    timeline.runUntil(Epochs.closeMs(EPOCH) + Epochs.DEADLINE_MS);
    assertThat(missingFrom(EPOCH, EPOCH)).isEmpty();
  }

  @Test
  void revisionsWaitForRoomOnMostDisksBeforeFirstAnswersDo() {
    start(Scenario.STANDARD);
    submit("src_ip");
    setMostDisks(DiskRoom.NO_REVISIONS);
    reportLate(0, 5_000);
    timeline.runUntil(Epochs.closeMs(EPOCH + 12) + Epochs.DEADLINE_MS);
    assertThat(cluster.seen.revisions(1, EPOCH)).hasSize(1);
    assertThat(missingFrom(EPOCH + 2, EPOCH + 12)).isEmpty();

    setMostDisks(DiskRoom.NO_NEW_QUERIES);
    timeline.runUntil(timeline.nowMs() + 10_000);
    assertThat(missingFrom(EPOCH, EPOCH)).isEmpty();
  }

  @Test
  void answersWaitForRoomAndTheOldestGetsItFirst() {
    start(Scenario.STANDARD);
    submit("src_ip");
    timeline.runUntil(Epochs.closeMs(EPOCH) - 1_500);
    setMostDisks(DiskRoom.NO_ANSWERS);
    timeline.runUntil(Epochs.closeMs(EPOCH + 20));
    assertThat(LongStream.rangeClosed(EPOCH, EPOCH + 20))
        .allMatch(epoch -> cluster.seen.revisions(1, epoch).isEmpty());

    setMostDisks(DiskRoom.NO_REVISIONS);
    timeline.runUntil(timeline.nowMs() + 20_000);
    assertThat(missingFrom(EPOCH, EPOCH + 23)).isEmpty();
    assertThat(
            LongStream.rangeClosed(EPOCH, EPOCH + 23)
                .map(epoch -> cluster.seen.revisions(1, epoch).get(0).committedMs()))
        .isSorted();
  }

  private void setMostDisks(DiskRoom room) {
    cluster.coordinators.subList(1, 3).forEach(each -> each.diskRoom = room);
  }

  @Test
  void aFullUplinkKeepsWithinItsBudgetOnTheWire() {
    assertThat(fullestSecondWithCutsOf(0))
        .isBetween(200_000L, (long) Budgets.UPLINK_BYTES_PER_SECOND);
  }

  @Test
  void whatWaitedInASocketKeepsWithinTheBudgetOnTheWire() {
    assertThat(fullestSecondWithCutsOf(300)).isLessThanOrEqualTo(Budgets.UPLINK_BYTES_PER_SECOND);
  }

  @Test
  void aSwitchWhoseClockIsHoursSlowIsShownWithItsOffset() {
    start(Scenario.STANDARD);
    Host slow = cluster.switches.get(0);
    cluster.network.crash(slow, false);
    slow.stepClock(-7_200_000);
    slow.start();
    timeline.runUntil(timeline.nowMs() + 20_000);

    for (CoordinatorProcess coordinator : cluster.coordinators) {
      assertThat(coordinator.devices().get(0).clockOffsetMs()).isBetween(-7_200_500L, -7_199_500L);
      assertThat(coordinator.devices().get(1).clockOffsetMs()).isBetween(-500L, 500L);
    }
  }

  @Test
  void aRestartedCoordinatorLearnsTheTrafficOfAConnectedSwitch() {
    assertThat(whoKnowsASwitchAfterARestart(false)).containsExactly(true, true, true);
  }

  @Test
  void aRestartedCoordinatorLearnsTheTrafficOfASwitchThatIsAway() {
    assertThat(whoKnowsASwitchAfterARestart(true)).containsExactly(true, true, true);
  }

  @Test
  void threeCoordinatorsThatStartTogetherOutvoteASlowClock() {
    assertThat(timeErrorAfterAStartOf(3)).isBetween(-250L, 250L);
  }

  /** A query's first epoch is the next by that time, so it then begins before the request. */
  @Test
  void twoCoordinatorsThatStartTogetherDoNotFollowASlowClock() {
    assertThat(timeErrorAfterAStartOf(2)).isBetween(-250L, 250L);
  }

  /** One switch agrees with it, and the others do not. */
  @Test
  void twoCoordinatorsThatStartTogetherDoNotFollowAFastClock() {
    start(Scenario.STANDARD);
    cluster.switches.get(0).stepClock(10_000);
    assertThat(timeErrorAfterARestart(2, 10_000)).isBetween(-250L, 250L);
  }

  @Test
  void twoCoordinatorsThatStartTogetherDoNotFollowSwitchesThatAreAllFast() {
    start(Scenario.STANDARD);
    cluster.switches.forEach(host -> host.stepClock(10_000));
    assertThat(timeErrorAfterARestart(2, -10_000)).isBetween(-250L, 250L);
  }

  @Test
  void withNoSwitchToDecideTheyStampNoQuery() {
    start(Scenario.STANDARD);
    cluster.switches.forEach(host -> cluster.network.crash(host, false));
    timeErrorAfterARestart(2, -10_000);
    assertThat(cluster.coordinators.get(0).knowsTime()).isFalse();

    cluster.switches.forEach(Host::start);
    timeline.runUntil(timeline.nowMs() + 5_000);
    assertThat(cluster.coordinators.get(0).knowsTime()).isTrue();
    assertThat(cluster.coordinators.get(0).timeMs() - timeline.nowMs()).isBetween(-250L, 250L);
  }

  /** Of the clocks that still run, one coordinator's is fast, and all the others are right. */
  @Test
  void aDeadVotersFastClockDoesNotHelpAnotherToMoveTheTime() {
    start(Scenario.STANDARD);
    List<Host> hosts = cluster.coordinatorHosts();
    hosts.get(2).stepClock(60_000);
    timeline.runUntil(timeline.nowMs() + 5_000);
    cluster.network.crash(hosts.get(2), false);
    timeline.runUntil(timeline.nowMs() + 30_000);
    hosts.get(1).stepClock(60_000);
    timeline.runUntil(timeline.nowMs() + 1_000);
    assertThat(cluster.coordinators.get(0).timeMs() - timeline.nowMs()).isBetween(-250L, 250L);
  }

  @Test
  void aDeadVotersSlowClockDoesNotHelpAnotherToMoveTheTime() {
    stepOneClockAfterADeath(-60_000, -60_000);
    timeline.runUntil(timeline.nowMs() + 10_000);
    assertThat(cluster.coordinators.get(0).timeMs() - timeline.nowMs()).isBetween(-250L, 250L);
    assertThat(cluster.coordinators.get(1).timeMs() - timeline.nowMs()).isBetween(-250L, 250L);
  }

  /** After a pause it takes every peer for reachable, the dead one too. */
  @Test
  void aDeadVotersFastClockNeverMovesTheTimeAfterTheRightVoterStoodStill() {
    stepOneClockAfterADeath(60_000, 60_000);
    timeline.after(5_000, () -> cluster.coordinatorHosts().get(0).pause(4_000));
    for (int step = 0; step < 1_500; step++) {
      timeline.runUntil(timeline.nowMs() + 10);
      assertThat(cluster.coordinators.get(0).timeMs() - timeline.nowMs()).isBetween(-250L, 250L);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {-60_000, 60_000})
  void aDeadVotersRightClockStillOutvotesAWrongOneWithNoSwitchToAsk(int stepMs) {
    stepOneClockAfterADeath(0, 0);
    cluster.switches.forEach(host -> cluster.network.crash(host, false));
    cluster.coordinatorHosts().get(1).stepClock(stepMs);
    for (int step = 0; step < 1_500; step++) {
      timeline.runUntil(timeline.nowMs() + 10);
      assertThat(cluster.coordinators.get(0).knowsTime()).isTrue();
      assertThat(cluster.coordinators.get(0).timeMs() - timeline.nowMs()).isBetween(-250L, 250L);
    }
  }

  @Test
  void twoFastVotersThatBothRunDoNotMoveTheTime() {
    start(Scenario.STANDARD);
    cluster.coordinatorHosts().subList(1, 3).forEach(host -> host.stepClock(60_000));
    timeline.runUntil(timeline.nowMs() + 1_000);
    assertThat(cluster.coordinators.get(0).timeMs() - timeline.nowMs()).isBetween(-250L, 250L);
  }

  /** The third voter's clock is stepped before its death, and the second's well after it. */
  private void stepOneClockAfterADeath(int deadMs, int runningMs) {
    start(Scenario.STANDARD);
    List<Host> hosts = cluster.coordinatorHosts();
    hosts.get(2).stepClock(deadMs);
    timeline.runUntil(timeline.nowMs() + 15_000);
    cluster.network.crash(hosts.get(2), false);
    timeline.runUntil(timeline.nowMs() + 15_000);
    hosts.get(1).stepClock(runningMs);
  }

  private long timeErrorAfterAStartOf(int coordinators) {
    start(Scenario.STANDARD);
    return timeErrorAfterARestart(coordinators, -10_000);
  }

  private long timeErrorAfterARestart(int coordinators, int stepMs) {
    List<Host> hosts = cluster.coordinatorHosts();
    hosts.forEach(host -> cluster.network.crash(host, false));
    hosts.get(1).stepClock(stepMs);
    hosts.subList(0, coordinators).forEach(Host::start);
    timeline.runUntil(timeline.nowMs() + 15_000);
    return cluster.coordinators.get(0).timeMs() - timeline.nowMs();
  }

  /** For each coordinator, whether admission has that switch's statistics. */
  private List<Boolean> whoKnowsASwitchAfterARestart(boolean away) {
    start(Scenario.STANDARD);
    timeline.runUntil(Epochs.closeMs(EPOCH) + 2_500);
    if (away) {
      cluster.network.crash(cluster.switches.get(0), false);
    }
    Host restarted = cluster.coordinatorHosts().get(0);
    cluster.network.crash(restarted, false);
    timeline.after(3_000, restarted::start);
    timeline.runUntil(timeline.nowMs() + 15_000);
    return cluster.coordinators.stream()
        .map(coordinator -> coordinator.devices().get(0).stats() != null)
        .toList();
  }

  /** Pauses the switch from a second before the close, and runs until revision 0 is out. */
  private void reportLate(int device, int pauseMs) {
    timeline.runUntil(Epochs.closeMs(EPOCH) - 1_000);
    cluster.switches.get(device).pause(pauseMs);
    timeline.runUntil(Epochs.closeMs(EPOCH) + 2_500);
  }

  @Test
  void aWindowIsOnTimeAndWholeAfterAMinutesOutage() {
    assertThatAWindowIsOnTimeAndWholeAfter(12);
  }

  @Test
  void aWindowIsOnTimeAndWholeAfterHalfAnHoursOutage() {
    assertThatAWindowIsOnTimeAndWholeAfter(360);
  }

  @Test
  @ExpectedToFail(
      value = "W-1: a window's newest answer waits for its whole backlog",
      withExceptions = AssertionError.class)
  void aWindowIsOnTimeAndWholeAfterHalfAnHoursOutageOnOneSlowProcessor() {
    turnMs = 2;
    aWindowIsOnTimeAndWholeAfterHalfAnHoursOutage();
  }

  private void assertThatAWindowIsOnTimeAndWholeAfter(int outageEpochs) {
    start(Scenario.STANDARD);
    submit("src_ip", ", 'window_seconds': 300");
    timeline.runUntil(Epochs.closeMs(EPOCH) + 4_000);
    restartAll(outageEpochs * Epochs.LENGTH_MS);
    long epoch = EPOCH + outageEpochs + 2;
    timeline.runUntil(Epochs.closeMs(epoch) + Epochs.DEADLINE_MS);

    assertThat(cluster.seen.revisions(1, epoch)).isNotEmpty();
    assertThat(cluster.seen.revisions(1, epoch).getFirst().answer().gaps()).isEmpty();
  }

  private void restartAll(int afterMs) {
    for (Host host : cluster.coordinatorHosts()) {
      cluster.network.crash(host, false);
      timeline.after(afterMs, host::start);
    }
  }

  /** One switch reports 19 s after the close, as one that waits for flow exports does. */
  private List<String> missingAfterRestarts(int restarts) {
    start(Scenario.STANDARD);
    submit("src_ip");
    reportLate(0, 20_000);
    for (Host host : cluster.coordinatorHosts().subList(0, restarts)) {
      cluster.network.crash(host, false);
      timeline.after(500, host::start);
      timeline.runUntil(timeline.nowMs() + 5_000);
    }
    timeline.runUntil(Epochs.closeMs(EPOCH) + 60_000);
    return missingFrom(EPOCH, EPOCH);
  }

  /** All coordinators pause for 18 s, this long after the change. */
  private List<String> missingAfterOutage(int afterMs, Runnable change) {
    start(Scenario.STANDARD);
    putList("zenith");
    submit("src_ip@customers");
    timeline.runUntil(Epochs.startMs(EPOCH) + 1_500);
    change.run();
    timeline.runUntil(timeline.nowMs() + afterMs);
    cluster.coordinatorHosts().forEach(host -> host.pause(18_000));
    timeline.runUntil(timeline.nowMs() + 80_000);
    return missingFrom(EPOCH + 1, EPOCH + 3);
  }

  /** A busy switch's path stalls once in every epoch of a storm, too briefly for a failover. */
  private long fullestSecondWithCutsOf(int cutMs) {
    start(Scenario.FULL_UPLINKS);
    new Operator(cluster, new SplittableRandom(1)).workUntil(Timeline.START_MS);
    List<Host> busy = cluster.switches.subList(0, 1);
    for (int n = 0; n < 4; n++) {
      timeline.runUntil(Epochs.startMs(FIRST + 2 + n) + 1_500 + 500L * n);
      cut(busy, cluster.coordinatorHosts(), 1);
      timeline.runUntil(timeline.nowMs() + cutMs);
      cut(busy, cluster.coordinatorHosts(), -1);
    }
    timeline.runUntil(timeline.nowMs() + 5_000);
    return cluster.seen.uplinks.arrivedFrom(busy.get(0)).peakBytesPerSecond();
  }

  /** Describes the answers of these epochs whose last revision lacks a switch. */
  private List<String> missingFrom(long firstEpoch, long lastEpoch) {
    LongStream.rangeClosed(firstEpoch, lastEpoch)
        .forEach(epoch -> assertThat(cluster.seen.revisions(1, epoch)).isNotEmpty());
    return cluster.seen.answers.values().stream()
        .map(revisions -> revisions.get(revisions.size() - 1).answer())
        .filter(last -> last.epoch() >= firstEpoch && last.epoch() <= lastEpoch)
        .filter(last -> !last.missing().isEmpty())
        .map(OutagesTest::describe)
        .toList();
  }

  private static String describe(Answer answer) {
    return new Observations.Slot(answer.query(), answer.epoch()) + " lacks " + answer.missing();
  }

  /** Takes the first seed with three coordinators, and no busy switch but the scenario's. */
  private void start(Scenario scenario) {
    long seed = 0;
    do {
      timeline = new Timeline(null);
      cluster = new SimulatedCluster(scenario, timeline, new SplittableRandom(++seed));
    } while (cluster.coordinators.size() != 3
        || (scenario == Scenario.STANDARD
            && cluster.enrolled().stream().anyMatch(cluster.traffic::isBusy)));
    cluster.coordinators.forEach(each -> each.turnMs = turnMs);
    timeline.runUntil(Timeline.START_MS + 2_000);
  }

  private void cut(List<Host> senders, List<Host> receivers, int by) {
    for (Host from : senders) {
      receivers.stream()
          .filter(to -> to != from)
          .forEach(to -> cluster.network.way(from, to).cuts += by);
    }
  }

  private void drain(int index) {
    commit(
        Command.newBuilder()
            .setPutMember(
                cluster.coordinators.get(index).member().toBuilder().setTakesNoReports(true)));
  }

  private ListVersion newestList() {
    return cluster.seen.plan().newestList("customers").orElseThrow();
  }

  private void putList(String label) {
    putList(PrefixList.of(Map.of(Prefixes.parse("0.0.0.0/0").orElseThrow(), label)));
  }

  private void putList(PrefixList list) {
    putList("customers", list);
  }

  private void putList(String name, PrefixList list) {
    commit(
        Command.newBuilder()
            .setPutList(
                SavedList.newBuilder()
                    .setName(name)
                    .setContent(ByteString.copyFrom(list.encoded()))));
  }

  private void submit(String key) {
    submit(key, "");
  }

  private void submit(String key, String moreFields) {
    String json =
        "{'key': ['%s'], 'measure': 'bytes', 'threshold': {'share': 0.1}, 'epsilon': 0.1%s}"
            .formatted(key, moreFields);
    submitJson(json);
  }

  private void submitJson(String json) {
    submitJson(json, false);
  }

  private void submitJson(String json, boolean lossyFilter) {
    commit(
        Command.newBuilder()
            .setSubmit(
                Submit.newBuilder()
                    .setQueryJson(ByteString.copyFromUtf8(json.replace('\'', '"')))
                    .setLossyFilter(lossyFilter)
                    .setAssessedPlanVersion(Timeline.START_MS)
                    .setEnvelopeTotal(1e9)
                    .setEnvelopeBusiestSwitch(1e9)));
  }

  private void commit(Command.Builder command) {
    Caller.Builder caller =
        command.getCaller().toBuilder()
            .setRequest("request-" + requests++)
            .setToken(cluster.seen.tokenId());
    cluster.consensus.commit(
        command
            .setAwaitsSwitches(true)
            .setCaller(caller)
            .setTimestampMs(timeline.nowMs())
            .build()
            .toByteArray());
  }
}
