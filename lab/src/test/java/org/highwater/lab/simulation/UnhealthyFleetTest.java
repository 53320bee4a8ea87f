package org.highwater.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.lab.simulation.cluster.UnhealthyFleet.BUSY;
import static org.highwater.lab.simulation.cluster.UnhealthyFleet.LAGGING;
import static org.highwater.lab.simulation.cluster.UnhealthyFleet.MIDDLING;
import static org.highwater.lab.simulation.cluster.UnhealthyFleet.POOL_EPOCHS;
import static org.highwater.lab.simulation.fault.FaultKind.CUT_SITE;
import static org.highwater.lab.simulation.fault.FaultKind.CUT_SWITCH;
import static org.highwater.lab.simulation.fault.FaultKind.FULL_DISKS;
import static org.highwater.lab.simulation.fault.FaultKind.KILL_ALL_COORDINATORS;
import static org.highwater.lab.simulation.fault.FaultKind.NARROW_UPLINK;
import static org.highwater.lab.simulation.fault.FaultKind.PAUSE_COORDINATOR;
import static org.highwater.lab.simulation.fault.FaultKind.SLOW_VOTER_CLOCKS;
import static org.highwater.lab.simulation.fault.FaultKind.SUSPEND_VOTERS;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.highwater.lab.check.Promise;
import org.highwater.lab.simulation.cluster.Scenario;
import org.highwater.lab.simulation.cluster.UnhealthyFleet;
import org.highwater.lab.simulation.cluster.UnhealthyFleet.Lag;
import org.highwater.lab.simulation.fault.FaultKind;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Backlogs beside a dead switch, a lagging one and a small pool. Each case has only as much of that
 * as it needs. {@code -Dseeds=20} runs more seeds of each.
 */
@Tag("slow")
class UnhealthyFleetTest {
  private static final long SEEDS = Long.getLong("seeds", 1);
  private static final int AMPLE = 500;
  private static final int ANY = 2;

  private static final UnhealthyFleet UNHEALTHY =
      new UnhealthyFleet(true, Lag.EXPORTS, POOL_EPOCHS, 60);
  private static final UnhealthyFleet ONE_DEAD =
      new UnhealthyFleet(true, Lag.NONE, POOL_EPOCHS, 50);
  private static final UnhealthyFleet ONE_LAGGING =
      new UnhealthyFleet(false, Lag.EXPORTS, AMPLE, 30);
  private static final UnhealthyFleet WHOLE = new UnhealthyFleet(false, Lag.NONE, AMPLE, 30);

  @Test
  void aShortCutCostsAnUnhealthyFleetNothing() {
    assertNothingIsLost(UNHEALTHY, run -> run.then(CUT_SWITCH, ANY, 3_000));
  }

  @Test
  void aWholeFleetWithAmpleMemoryLosesNothingInAnOutageOfThreeMinutes() {
    assertNothingIsLost(WHOLE, run -> run.then(KILL_ALL_COORDINATORS, ANY, 170_000));
  }

  @Test
  void currentAnswersAreWholeWhileAnOutagesBacklogIsSent() {
    assertKept(
        Promise.PRESENT,
        new UnhealthyFleet(true, Lag.NONE, POOL_EPOCHS, 5),
        run -> run.then(KILL_ALL_COORDINATORS, ANY, 290_000));
  }

  @Test
  void aBusySwitchLosesNothingInACutBesideADeadSwitch() {
    assertNothingIsLost(
        new UnhealthyFleet(true, Lag.NONE, POOL_EPOCHS, 72),
        run -> run.then(CUT_SWITCH, BUSY, 27_000));
  }

  /** Its reports take 96% of what the pacer lets through, and its backlog gets a frame an epoch. */
  @Test
  void aSwitchWhoseUplinkIsAllButFullLosesNothingInACutBesideADeadSwitch() {
    assertNothingIsLost(
        new UnhealthyFleet(true, Lag.NONE, POOL_EPOCHS, 80),
        run -> run.then(CUT_SWITCH, BUSY, 27_000).sparingOneIn(70));
  }

  @Test
  void fullDisksLoseNoReport() {
    assertNothingIsLost(
        new UnhealthyFleet(false, Lag.NONE, POOL_EPOCHS, 30),
        run -> run.then(FULL_DISKS, ANY, 200_000));
  }

  @Test
  void anOutageOfThreeMinutesLosesNoReport() {
    assertNothingIsLost(ONE_DEAD, run -> run.then(KILL_ALL_COORDINATORS, ANY, 170_000));
  }

  @Test
  void aPausedCoordinatorGetsSwitchesBackWhileOldEpochsAreOpen() {
    assertKept(
        Promise.HOMES,
        new UnhealthyFleet(false, Lag.NONE, POOL_EPOCHS, 50),
        run ->
            run.then(NARROW_UPLINK, BUSY, 160_000)
                .after(-40_000)
                .then(PAUSE_COORDINATOR, ANY, 3_000));
  }

  @Test
  void aSecondCutLosesNothingOfTheFirstOnesBacklog() {
    assertNothingIsLost(
        WHOLE,
        run ->
            run.then(CUT_SWITCH, MIDDLING, 27_000).after(7_000).then(CUT_SWITCH, MIDDLING, 27_000));
  }

  @Test
  void aSwitchThatWaitsForExportsLosesNothingInACut() {
    assertNothingIsLost(ONE_LAGGING, run -> run.then(CUT_SWITCH, LAGGING, 28_000));
  }

  @Test
  void aSiteThatIsBackForASecondLosesNothing() {
    assertNothingIsLost(
        WHOLE, run -> run.then(CUT_SITE, ANY, 60_000).after(1_000).then(CUT_SITE, ANY, 20_000));
  }

  @Test
  void aSwitchThatWaitsForExportsLosesNothingInItsSitesCut() {
    assertNothingIsLost(ONE_LAGGING, run -> run.then(CUT_SITE, LAGGING, 60_000));
  }

  @Test
  void slowClocksAtMostVotersLoseNoReport() {
    assertNothingIsLost(WHOLE, run -> run.then(SLOW_VOTER_CLOCKS, ANY, 30_000));
  }

  @Test
  void suspendedVotersLoseNoReport() {
    assertNothingIsLost(WHOLE, run -> run.then(SUSPEND_VOTERS, ANY, 70_000));
  }

  @Test
  void aSwitchLosesNothingInACutOfUpToNinetySeconds() {
    assertNothingIsLost(WHOLE, run -> run.then(CUT_SWITCH, ANY, 60_000));
    assertNothingIsLost(WHOLE, run -> run.then(CUT_SWITCH, ANY, 90_000));
  }

  @Test
  void aSwitchLosesNothingInACutOfFiveMinutes() {
    assertNothingIsLost(WHOLE, run -> run.then(CUT_SWITCH, ANY, 300_000));
  }

  /** The coordinators have dropped the cut's epochs, and ask every switch for them again. */
  @Test
  void aSwitchLosesNothingInACutOfNineAndAHalfMinutesBesideADeadSwitch() {
    assertNothingIsLost(
        new UnhealthyFleet(true, Lag.NONE, POOL_EPOCHS, 30),
        run -> run.then(CUT_SWITCH, ANY, 570_000));
  }

  @Test
  @ExpectedToFail(
      value = "K-3015: a cut of over ten minutes loses all but its last 40 s",
      withExceptions = AssertionError.class)
  void aSwitchLosesNothingInACutOfElevenMinutes() {
    assertNothingIsLost(
        new UnhealthyFleet(false, Lag.NONE, AMPLE, 5), run -> run.then(CUT_SWITCH, ANY, 660_000));
  }

  @Test
  void anUnhealthyFleetLosesNothingInASitesCutAndAKillOfAllCoordinators() {
    assertNothingIsLost(
        UNHEALTHY,
        run ->
            run.then(CUT_SITE, BUSY, 27_000).after(50_000).then(KILL_ALL_COORDINATORS, ANY, 4_000));
  }

  @Test
  void aSwitchThatIsAMinuteBehindIsInEveryLastRevision() {
    assertNothingIsLost(
        new UnhealthyFleet(false, Lag.BEHIND, AMPLE, 30), run -> run.then(CUT_SWITCH, ANY, 3_000));
  }

  @Test
  void lastRevisionsAreNotDegraded() {
    assertKept(Promise.ENVELOPE, ONE_DEAD, run -> run.then(KILL_ALL_COORDINATORS, ANY, 120_000));
  }

  /**
   * The pools have no room for spare copies, and the lagging switch's reports come while a third of
   * the contributors are out of reach.
   */
  @Test
  void lastRevisionsAreNotDegradedByASitesCutBesideALaggingSwitch() {
    assertKept(
        Promise.ENVELOPE,
        new UnhealthyFleet(false, Lag.EXPORTS, POOL_EPOCHS / 2, 30),
        run -> run.then(CUT_SITE, 2, 55_000));
  }

  @Test
  void withAmpleDisksNoReportIsDroppedThroughASitesCutAndAKillOfAllCoordinators() {
    BacklogRun run =
        new BacklogRun(1, UNHEALTHY.withAmpleDisks(), null)
            .then(CUT_SITE, BUSY, 27_000)
            .after(50_000)
            .then(KILL_ALL_COORDINATORS, ANY, 4_000);

    assertThat(violations(run.finish())).isEmpty();
    assertThat(run.evictions()).isZero();
  }

  @Test
  void anUnhealthyFleetLosesNothingThroughSeededFaults() {
    Scenario scenario = Scenario.UNHEALTHY_FLEET;
    assertThat(
            LongStream.rangeClosed(1, 2 * SEEDS)
                .parallel()
                .mapToObj(seed -> Simulation.run(seed, scenario, FaultKind.of(scenario), null))
                .flatMap(result -> violations(result).stream()))
        .filteredOn(UnhealthyFleetTest::isNotOfAccuracy)
        .isEmpty();
  }

  /** Every check holds, but perhaps that of accuracy, which has a test of its own. */
  private static void assertNothingIsLost(UnhealthyFleet fleet, UnaryOperator<BacklogRun> faults) {
    assertThat(violations(Promise.NOT_LOST, fleet, faults))
        .filteredOn(UnhealthyFleetTest::isNotOfAccuracy)
        .isEmpty();
  }

  private static void assertKept(
      Promise promise, UnhealthyFleet fleet, UnaryOperator<BacklogRun> faults) {
    assertThat(violations(promise, fleet, faults))
        .filteredOn(each -> each.contains(promise + ": "))
        .isEmpty();
  }

  private static boolean isNotOfAccuracy(String violation) {
    return !violation.contains(Promise.ENVELOPE + ": ");
  }

  private static List<String> violations(
      Promise checked, UnhealthyFleet fleet, UnaryOperator<BacklogRun> faults) {
    return LongStream.rangeClosed(1, SEEDS)
        .parallel()
        .mapToObj(seed -> faults.apply(new BacklogRun(seed, fleet, null)).finish())
        .flatMap(
            result -> {
              // No assertion, so that a test which is expected to fail cannot fail in this way.
              if (!result.checks().containsKey(checked)) {
                throw new IllegalStateException(
                    checked + " was not checked: " + violations(result));
              }
              return violations(result).stream();
            })
        .toList();
  }

  private static List<String> violations(Simulation.Result result) {
    return result.violations().stream().map(each -> "seed " + result.seed() + ", " + each).toList();
  }
}
