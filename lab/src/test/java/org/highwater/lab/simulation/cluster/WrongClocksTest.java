package org.highwater.lab.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.highwater.core.time.Epochs;
import org.highwater.lab.simulation.world.Host;
import org.highwater.lab.simulation.world.Timeline;
import org.highwater.state.message.Caller;
import org.highwater.state.message.Command;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

/** The cluster's time while many clocks are wrong at once. */
@Tag("slow")
class WrongClocksTest {
  private static final int WRONG_MS = 600_000;

  private Timeline timeline;
  private SimulatedCluster cluster;
  private List<Host> mostVoters;
  private boolean isEarlierRelease;

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void mostVotersAndAFewSwitchesThatAreFastOnlyHoldUpChanges(int voters) {
    start(voters);
    step(cluster.switches.subList(0, (cluster.switches.size() - 1) / 2), WRONG_MS);
    step(mostVoters, WRONG_MS);
    assertRightTimeFor(70_000);
    assertThat(cluster.coordinators).noneMatch(CoordinatorProcess::knowsTime);

    step(mostVoters, -WRONG_MS);
    assertRightTimeFor(4_000);
    assertThat(cluster.coordinators).allMatch(CoordinatorProcess::knowsTime);
  }

  @ParameterizedTest(name = "the voters restart in turn: {0}")
  @ValueSource(booleans = {false, true})
  void oneFastSwitchVouchesForNoFastVotersWhileTheRestAreAway(boolean restart) {
    start(3);
    assertThat(cluster.switches).hasSizeGreaterThan(2);
    cluster.switches.stream().skip(1).forEach(host -> cluster.network.crash(host, false));
    for (Host host : restart ? cluster.coordinatorHosts() : List.<Host>of()) {
      cluster.network.crash(host, false);
      host.start();
      timeline.runUntil(timeline.nowMs() + 10_000);
    }
    cluster.switches.getFirst().stepClock(WRONG_MS);
    step(mostVoters, WRONG_MS);
    assertRightTimeFor(70_000);

    step(mostVoters, -WRONG_MS);
    assertRightTimeFor(4_000);
    assertThat(cluster.coordinators).allMatch(CoordinatorProcess::knowsTime);
  }

  @Test
  void smallStepsDoNotAddUp() {
    start(3);
    for (int second = 0; second < 100; second++) {
      step(mostVoters, 100);
      timeline.runUntil(timeline.nowMs() + 1_000);
      assertThat(errorMs()).isLessThan(550);
    }
  }

  @Test
  void theSwitchesTimeOutlastsThemAndARestart() {
    start(3);
    cluster.switches.forEach(host -> cluster.network.crash(host, false));
    step(cluster.coordinatorHosts(), WRONG_MS);
    for (Host host : cluster.coordinatorHosts()) {
      cluster.network.crash(host, false);
      host.start();
      timeline.runUntil(timeline.nowMs() + 10_000);
    }
    assertRightTimeFor(70_000);
  }

  @ParameterizedTest(name = "{0} switches are left")
  @ValueSource(ints = {0, 1})
  void aVoterThatStallsAsItLearnsTheSwitchesTimeIsNotLeftBehind(int left) {
    start(3);
    cluster.switches.stream().skip(left).forEach(host -> cluster.network.crash(host, false));
    Host host = cluster.coordinatorHosts().getFirst();
    cluster.network.crash(host, false);
    host.start();
    for (int stall = 0; stall < 40; stall++) {
      host.pause(900);
      timeline.runUntil(timeline.nowMs() + 910);
    }
    timeline.runUntil(timeline.nowMs() + 3_000);
    assertRightTimeFor(1_000);
    assertThat(cluster.coordinators).allMatch(CoordinatorProcess::knowsTime);
  }

  @Test
  void fastVotersThatStartWithoutTheRightOneNeverTrustTheirClocks() {
    start(3);
    cluster.coordinatorHosts().forEach(host -> cluster.network.crash(host, false));
    step(mostVoters, WRONG_MS);
    mostVoters.forEach(Host::start);
    for (int ms = 0; ms < 20_000; ms += 4) {
      timeline.runUntil(timeline.nowMs() + 4);
      assertThat(cluster.coordinators.get(2).knowsTime()).isFalse();
    }
    assertThat(cluster.coordinators.get(2).timeMs() - timeline.nowMs()).isBetween(-250L, 250L);
  }

  @Test
  void aFastVoterThatDiesWhileTheRightOneIsPausedMovesNothing() {
    start(3);
    mostVoters.get(1).stepClock(WRONG_MS);
    cluster.coordinatorHosts().get(0).pause(4_000);
    timeline.after(500, () -> cluster.network.crash(mostVoters.get(1), false));
    timeline.after(2_000, () -> mostVoters.get(0).stepClock(WRONG_MS));
    assertRightTimeFor(15_000);
    assertThat(cluster.coordinators.get(0).knowsTime()).isTrue();
  }

  /** By their time, a new query would begin before it was asked for. */
  @Test
  void mostVotersThatAreSlowNameNoEpoch() {
    start(3);
    step(mostVoters, -WRONG_MS);
    for (int ms = 0; ms < 70_000; ms += 10) {
      timeline.runUntil(timeline.nowMs() + 10);
      assertThat(cluster.coordinators.get(0).knowsTime()).isEqualTo(errorMs() > -250);
    }
    step(mostVoters, WRONG_MS);
    timeline.runUntil(timeline.nowMs() + 1_000);
    assertRightTimeFor(1_000);
    assertThat(cluster.coordinators).allMatch(CoordinatorProcess::knowsTime);
  }

  @ParameterizedTest
  @ValueSource(ints = {-WRONG_MS, WRONG_MS})
  void oneVoterAndHalfOfTheSwitchesCostNothingBesideADeadVoter(int wrongMs) {
    start(3);
    cluster.network.crash(mostVoters.get(1), false);
    timeline.runUntil(timeline.nowMs() + 5_000);
    step(cluster.switches.subList(0, cluster.switches.size() / 2), wrongMs);
    mostVoters.get(0).stepClock(wrongMs);
    assertRightTimeFor(70_000);
    assertThat(cluster.coordinators.get(0).knowsTime()).isTrue();
  }

  /** K-23. */
  @CartesianTest(name = "{0} switches are left, {1} ms fast, the power was cut: {2}")
  void votersThatAllStartFastPublishNothingBeforeTheyHearMostSwitches(
      @Values(ints = {0, 1}) int switchesLeft,
      @Values(ints = {20_000, WRONG_MS}) int fastMs,
      @Values(booleans = {false, true}) boolean powerCut) {
    stopAllAndStartTheVoters(switchesLeft, 1_000, fastMs, powerCut);
    assertThat(lastPublishedEpoch()).isLessThan(Epochs.at(timeline.nowMs()));
    assertThat(cluster.coordinators).noneMatch(CoordinatorProcess::knowsTime);

    cluster.switches.forEach(Host::start);
    timeline.runUntil(timeline.nowMs() + 20_000);
    assertPublishesThePresent();
  }

  @ParameterizedTest(name = "all then start after a power cut: {0}")
  @ValueSource(booleans = {false, true})
  void halfOfTheSwitchesVouchForNoFastVoters(boolean powerCut) {
    startWithQueries();
    if (cluster.switches.size() % 2 == 1) {
      cluster.network.crash(cluster.switches.getLast(), false);
    }
    List<Host> running = cluster.switches.subList(0, cluster.switches.size() / 2 * 2);
    step(running.subList(0, running.size() / 2), WRONG_MS);
    step(cluster.coordinatorHosts(), WRONG_MS);
    if (powerCut) {
      List<Host> all =
          Stream.concat(running.stream(), cluster.coordinatorHosts().stream()).toList();
      all.forEach(host -> cluster.network.crash(host, true));
      all.forEach(Host::start);
    }
    timeline.runUntil(timeline.nowMs() + 70_000);
    assertPublishesThePresent();
  }

  @Test
  void afterALongStopOneSwitchIsEnoughToPublishEveryEpoch() {
    stopAllAndStartTheVoters(0, 200_000, 0, false);
    cluster.switches.getFirst().start();
    timeline.runUntil(timeline.nowMs() + 20_000);
    assertPublishesThePresent();
  }

  /** L-25. That switch may have been cut off since before the voters' disks were copied. */
  @Test
  void afterAPowerCutASwitchThatKeptRunningDoesNotEndTheWaitForMost() {
    stopAllAndStartTheVoters(1, 200_000, 0, true);
    assertThat(lastPublishedEpoch()).isLessThan(Epochs.at(timeline.nowMs() - 200_000));

    cluster.switches.subList(0, cluster.switches.size() / 2 + 1).forEach(Host::start);
    timeline.runUntil(timeline.nowMs() + 20_000);
    assertPublishesThePresent();
  }

  @Test
  void afterAShortStopThePresentIsPublishedWithoutAnySwitch() {
    stopAllAndStartTheVoters(0, 30_000, 0, false);
    assertPublishesThePresent();
  }

  /** L-606. */
  @Test
  void fastVotersWaitAfterAnUpgradeToo() {
    isEarlierRelease = true;
    stopAllAndStartTheVoters(0, 1_000, 50_000, true);
    assertThat(lastPublishedEpoch()).isLessThan(Epochs.at(timeline.nowMs()));
  }

  /** O-951. */
  @Test
  void fastVotersWaitAfterAnUpgradeThoughTheSwitchesWereStoppedLongBeforeIt() {
    isEarlierRelease = true;
    startWithQueries();
    cluster.switches.forEach(host -> cluster.network.crash(host, false));
    timeline.runUntil(timeline.nowMs() + 200_000);
    cluster.coordinatorHosts().forEach(host -> cluster.network.crash(host, true));
    long stopped = Epochs.at(timeline.nowMs());
    cluster.coordinatorHosts().forEach(Host::start);
    timeline.runUntil(timeline.nowMs() + 30_000);
    assertThat(lastPublishedEpoch()).isLessThan(stopped);

    cluster.switches.forEach(Host::start);
    timeline.runUntil(timeline.nowMs() + 20_000);
    assertPublishesThePresent();
  }

  @Test
  void fastVotersWaitAfterAnUpgradeEvenIfTheirFirstSwitchIsFast() {
    isEarlierRelease = true;
    stopAllAndStartTheVoters(1, 1_000, 50_000, true);
    assertThat(lastPublishedEpoch()).isLessThan(Epochs.at(timeline.nowMs()));

    cluster.switches.forEach(Host::start);
    timeline.runUntil(timeline.nowMs() + 20_000);
    assertPublishesThePresent();
  }

  @Test
  @ExpectedToFail(
      value = "L-602: after a power cut, a minority of the switches gets no answers",
      withExceptions = AssertionError.class)
  void oneRightSwitchIsEnoughAfterEveryMachineHasRebooted() {
    stopAllAndStartTheVoters(0, 20_000, 0, true);
    cluster.switches.getFirst().start();
    timeline.runUntil(timeline.nowMs() + 20_000);
    assertPublishesThePresent();
  }

  @Test
  void aRestartOfAllCoordinatorsWaitsForNoSwitchThoughHalfAreAway() {
    restartTheCoordinatorsWithHalfOfTheSwitches(false);
    assertPublishesThePresent();
  }

  @Test
  @ExpectedToFail(
      value = "K-3035: after a power cut of the coordinators, half of the switches get no answers",
      withExceptions = AssertionError.class)
  void aRebootOfAllCoordinatorsWaitsForNoSwitchThoughHalfAreAway() {
    restartTheCoordinatorsWithHalfOfTheSwitches(true);
    assertPublishesThePresent();
  }

  private void restartTheCoordinatorsWithHalfOfTheSwitches(boolean powerCut) {
    startWithQueries();
    cutBackAndRestartTheVoters(cluster.switches.size() / 2, 500, 0, powerCut);
  }

  /** T-704. */
  @ParameterizedTest(name = "after a stop of {0} ms")
  @ValueSource(ints = {20_000, 200_000})
  void retiringEverySwitchEndsTheWaitThoughSpareIdsAreEnrolled(int stopMs) {
    stopAllAndStartTheVoters(0, stopMs, 0, true);
    commit(Command.newBuilder().setEnrol("1000-1009"));
    commit(Command.newBuilder().setRetire("0-999"));
    timeline.runUntil(timeline.nowMs() + 20_000);
    assertPublishesThePresent();
  }

  private void commit(Command.Builder command) {
    Caller.Builder caller =
        Caller.newBuilder()
            .setRequest(command.getKindCase().name())
            .setToken(cluster.seen.tokenId());
    cluster.consensus.commit(command.setCaller(caller).build().toByteArray());
  }

  /** L-607. */
  @Test
  void aFastSwitchThatChangesHomesCountsOnce() {
    startWithQueries();
    List<Host> few = cluster.switches.subList(0, cluster.switches.size() / 2);
    cluster.switches.forEach(host -> cluster.network.crash(host, true));
    cluster.coordinatorHosts().forEach(host -> cluster.network.crash(host, true));
    for (List<Host> hosts : List.of(few, cluster.coordinatorHosts())) {
      step(hosts, 90_000);
      hosts.forEach(Host::start);
    }
    for (Host host : cluster.coordinatorHosts()) {
      timeline.runUntil(timeline.nowMs() + 20_000);
      host.pause(1_500);
    }
    timeline.runUntil(timeline.nowMs() + 20_000);
    assertThat(lastPublishedEpoch()).isLessThan(Epochs.at(timeline.nowMs()));
  }

  private void assertPublishesThePresent() {
    long present = Epochs.at(timeline.nowMs());
    assertThat(lastPublishedEpoch()).isBetween(present - 2, present - 1);
  }

  private void startWithQueries() {
    start(3);
    new Operator(cluster, new SplittableRandom(1)).workUntil(timeline.nowMs() + 10_000);
    timeline.runUntil(timeline.nowMs() + 30_000);
  }

  private void stopAllAndStartTheVoters(
      int switchesLeft, int stopMs, int fastMs, boolean powerCut) {
    startWithQueries();
    cutBackAndRestartTheVoters(switchesLeft, stopMs, fastMs, powerCut);
  }

  private void cutBackAndRestartTheVoters(
      int switchesLeft, int stopMs, int fastMs, boolean powerCut) {
    cluster.switches.stream()
        .skip(switchesLeft)
        .forEach(host -> cluster.network.crash(host, false));
    cluster.coordinatorHosts().forEach(host -> cluster.network.crash(host, powerCut));
    timeline.runUntil(timeline.nowMs() + stopMs);
    step(cluster.switches.subList(0, switchesLeft), fastMs);
    step(cluster.coordinatorHosts(), fastMs);
    cluster.coordinatorHosts().forEach(Host::start);
    timeline.runUntil(timeline.nowMs() + 30_000);
  }

  private long lastPublishedEpoch() {
    return cluster.seen.answers.keySet().stream()
        .mapToLong(Observations.Slot::epoch)
        .max()
        .orElseThrow();
  }

  @Test
  void slowClocksAtAllSwitchesCountAfterAMinute() {
    assertSlowSwitchesCountWithin(65_000);
  }

  @Test
  void slowClocksAtAllSwitchesCountWithinTwoEpochs() {
    assertSlowSwitchesCountWithin(10_000);
  }

  private void assertSlowSwitchesCountWithin(int ms) {
    start(3);
    step(cluster.switches, -10_000);
    timeline.runUntil(timeline.nowMs() + ms);

    assertThat(cluster.coordinators).noneMatch(CoordinatorProcess::knowsTime);
  }

  private void assertRightTimeFor(int forMs) {
    for (int ms = 0; ms < forMs; ms += 4) {
      timeline.runUntil(timeline.nowMs() + 4);
      assertThat(errorMs()).isBetween(-250L, 250L);
    }
  }

  private long errorMs() {
    return cluster.coordinators.get(0).timeMs() - timeline.nowMs();
  }

  private static void step(List<Host> hosts, int byMs) {
    hosts.forEach(host -> host.stepClock(byMs));
  }

  private void start(int voters) {
    long seed = 0;
    do {
      timeline = new Timeline(null);
      cluster = new SimulatedCluster(Scenario.STANDARD, timeline, new SplittableRandom(++seed));
    } while (cluster.coordinators.size() != voters
        || cluster.enrolled().stream().anyMatch(cluster.traffic::isBusy));
    cluster.coordinators.forEach(one -> one.namesSwitches = !isEarlierRelease);
    mostVoters = cluster.coordinatorHosts().subList(voters / 2, voters);
    timeline.runUntil(Timeline.START_MS + 5_000);
  }
}
