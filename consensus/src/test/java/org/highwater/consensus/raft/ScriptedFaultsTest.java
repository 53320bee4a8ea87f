package org.highwater.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.highwater.consensus.seats.Run;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Chosen faults against the real recovery code, in virtual time. */
class ScriptedFaultsTest {
  private static final SimulatedMachine.Disk EMPTY = SimulatedMachine.Disk.EMPTY;

  private final SimulatedCluster cluster = new SimulatedCluster(3, 1);
  private final SimulatedMachine a = cluster.machines.get(0);
  private final SimulatedMachine b = cluster.machines.get(1);
  private final SimulatedMachine c = cluster.machines.get(2);

  @Test
  void twoProcessesThatOnlyRestartNeedNoThird() {
    cluster.machines.forEach(SimulatedMachine::kill);
    a.start();
    b.start();
    cluster.assertAllServe();
  }

  @Test
  void aRebootBesideADeadVoterWaitsUntilAnEmptyMachineTakesThatSeat() {
    c.kill();
    b.rebootWith(b.disk);
    assertWaits(b, "c, which may hold saved data");

    cluster.add("c", EMPTY);
    cluster.assertAllServe();
  }

  @Test
  void fiveVotersOutlastADeathAndAReboot() {
    SimulatedCluster five = new SimulatedCluster(5, 1);
    five.machines.get(0).kill();
    five.machines.get(1).rebootWith(EMPTY);
    five.assertAllServe();
  }

  @Test
  void anOldDiskDoesNotReachItsMark() {
    SimulatedMachine.Disk old = b.disk;
    saveWithoutCAndLoseA();
    b.restartWith(old);
    assertWaits(b, "a, which may hold saved data");

    a.start();
    cluster.assertAllServe();
  }

  @Test
  void allRebootAndOnlyTheNewestLogIsElected() {
    saveWithoutCAndLoseA();
    b.rebootWith(EMPTY);
    c.rebootWith(c.disk);
    a.rebootWith(a.disk);
    cluster.runUntil(
        () -> b.disk.term() > 0 && c.waitingFor().isEmpty(), SimulatedCluster.PATIENCE_MS);
    a.pause();
    cluster.run(SimulatedCluster.PATIENCE_MS);

    a.start();
    cluster.assertAllServe();
  }

  @Test
  void mostDisksLostIsForAnOperator() {
    a.rebootWith(EMPTY);
    b.restartWith(EMPTY);
    assertWaits(a, "a majority of disks lost");
  }

  @Test
  void mostDisksLostNeedNoOperatorIfTheirMarksShowThatTheLastDiskHasAllThatWasSaved() {
    cluster.isolate(a);
    cluster.isolate(b);
    cluster.run(1_000);
    c.store(
        Stream.of(a.disk, b.disk, c.disk)
            .max(Comparator.comparing(SimulatedMachine.Disk::last))
            .orElseThrow()
            .log());
    cluster.heal();
    a.restartWith(EMPTY);
    b.restartWith(EMPTY);
    cluster.assertAllServe();
  }

  @Test
  void asTheyDoNotIfItIsBehind() {
    saveWithoutCAndLoseA();
    a.restartWith(EMPTY);
    b.restartWith(EMPTY);
    assertWaits(a, "knows to be saved");
  }

  @Test
  void aSecondMachineWaitsWhileTheHolderIsHeard() {
    SimulatedMachine second = cluster.add("c", EMPTY);
    cluster.run(SimulatedCluster.PATIENCE_MS);
    assertThat(second.waitingFor()).contains("still hears another process named c");
    assertThat(c.serves()).isTrue();
  }

  @Test
  void aReplacedMachineThatWakesMakesNoMajorityAndCompletesNoRollCall() {
    SimulatedMachine.Disk old = a.disk;
    c.pause();
    SimulatedMachine successor = cluster.add("c", EMPTY);
    cluster.runUntil(successor::serves, SimulatedCluster.PATIENCE_MS);
    b.kill();
    assertThat(cluster.saves()).isTrue();
    a.kill();
    successor.kill();

    b.start();
    c.start();
    assertWaits(c, "the disk of c has been replaced");
    a.rebootWith(old);
    assertWaits(a, "the disk of c has been replaced");

    c.kill();
    successor.start();
    cluster.assertAllServe();
  }

  /** D-3. */
  @Test
  void aReplacedMachineLeavesTheSeatToASuccessorThatPausesAgainAndAgain() {
    SimulatedMachine successor = replaceCAndWakeIt();
    for (int i = 0; i < 10; i++) {
      successor.pause();
      cluster.run(8_000);
      assertKeepsTheSeat(successor);
    }
  }

  /** D-3. */
  @Test
  void theTimeThatAVoterSleptIsNoPartOfTheSuccessorsSilence() {
    SimulatedMachine successor = replaceCAndWakeIt();
    successor.pause();
    cluster.run(2_000);
    a.pause();
    cluster.run(60_000);
    a.start();
    cluster.run(2_000);
    assertKeepsTheSeat(successor);
  }

  @Test
  void aReplacedMachineReturnsToASeatThatStaysVacant() {
    replaceCAndWakeIt().kill();
    cluster.assertAllServe();
  }

  private SimulatedMachine replaceCAndWakeIt() {
    c.pause();
    SimulatedMachine successor = cluster.add("c", EMPTY);
    cluster.runUntil(successor::serves, SimulatedCluster.PATIENCE_MS);
    c.start();
    assertKeepsTheSeat(successor);
    return successor;
  }

  private void assertKeepsTheSeat(SimulatedMachine successor) {
    successor.start();
    cluster.run(5_000);
    assertThat(successor.serves()).as("%s serves", successor).isTrue();
    assertThat(c.serves()).isFalse();
  }

  @Test
  void halfOfFourSeatsThatMissedAReplacementSaveNothingWithAnEmptyDisk() {
    SimulatedCluster four = new SimulatedCluster(4, 1);
    List<SimulatedMachine> informed = new ArrayList<>(four.machines.subList(0, 2));
    List<SimulatedMachine> uninformed = List.copyOf(four.machines.subList(2, 4));
    uninformed.forEach(SimulatedMachine::kill);
    informed.add(four.add("c", EMPTY));
    four.run(SimulatedCluster.PATIENCE_MS);

    informed.forEach(SimulatedMachine::kill);
    uninformed.forEach(SimulatedMachine::start);
    informed.getFirst().rebootWith(EMPTY);
    assertThat(four.saves()).isFalse();

    informed.get(1).start();
    four.assertAllServe();
  }

  @Test
  void aCopyFromBeforeAnEmptyDiskIsNotDisplacedOnTheMachineThatRemembersBoth() {
    SimulatedMachine.Disk old = b.disk;
    b.restartWith(EMPTY);
    cluster.assertAllServe();

    a.rebootWith(a.disk);
    b.restartWith(old);
    cluster.assertAllServe();
  }

  @Test
  void aPowerCutNeedsNoOperatorThoughOneDiskIsACopyFromBeforeItWasEmptied() {
    cluster.hasSwitch = true;
    SimulatedMachine.Disk old = b.disk;
    b.restartWith(EMPTY);
    cluster.assertAllServe();

    cluster.machines.forEach(one -> one.rebootWith(one == b ? old : one.disk));
    assertThat(cluster.allServe() && cluster.saves())
        .as("whether all serve, where a waits for %s", a.waitingFor())
        .isTrue();
  }

  @Test
  void aCopyFromBeforeAnEmptyDiskDoesNotHideWhatASwitchKnowsToBeSaved() {
    cluster.hasSwitch = true;
    SimulatedMachine.Disk oldest = b.disk;
    b.restartWith(EMPTY);
    cluster.assertAllServe();
    cluster.run(2_000);
    List<SimulatedMachine.Disk> old = List.of(a.disk, oldest, c.disk);
    cluster.run(2_000);

    for (int i = 0; i < old.size(); i++) {
      cluster.machines.get(i).rebootWith(old.get(i));
    }
    assertWaits(c, "which switch 0 knows to be saved");
  }

  @Test
  void twoMachinesThatArePutBackAreBothFoundOutByTheThird() {
    cluster.machines.forEach(SimulatedMachine::kill);
    List<SimulatedMachine.Image> images = List.of(b.image(), c.image());
    cluster.machines.forEach(SimulatedMachine::start);
    cluster.run(30_000);

    cluster.cut(b, c);
    b.putBack(images.get(0));
    c.putBack(images.get(1));
    cluster.run(5_000);
    cluster.heal();
    cluster.assertAllServe();
  }

  /** L-5601. In that time each of the two polls the third once, and gets its reply. */
  @Test
  void twoMachinesThatArePutBackAreEndedByTheThirdsFirstReply() {
    putBackTwoAndLetThemMeetTheThirdFirstFor(600);
  }

  @Test
  @ExpectedToFail(
      value = "L-5601: the two can elect and commit before the third's first reply arrives",
      withExceptions = AssertionError.class)
  void twoMachinesThatArePutBackDoNotOutvoteTheThirdWhenAllLinksComeUpAtOnce() {
    putBackTwoAndLetThemMeetTheThirdFirstFor(0);
  }

  /** The third leads, so it has all that is saved. The cluster throws if they commit over that. */
  private static void putBackTwoAndLetThemMeetTheThirdFirstFor(long ms) {
    for (int seed = 0; seed < 20; seed++) {
      SimulatedCluster three = new SimulatedCluster(3, seed);
      three.run(3_000);
      List<SimulatedMachine> two =
          three.machines.stream().filter(one -> !one.process().orElseThrow().leads()).toList();
      assertThat(two).hasSize(2);
      List<SimulatedMachine.Image> images = two.stream().map(SimulatedMachine::image).toList();
      three.run(17_000);

      for (int i = 0; i < two.size(); i++) {
        three.isolate(two.get(i));
        two.get(i).putBack(images.get(i));
      }
      three.run(8_000);
      three.heal();
      three.cut(two.get(0), two.get(1));
      three.cut(two.get(1), two.get(0));
      three.run(ms);
      three.heal();
      three.assertAllServe();
    }
  }

  @Test
  void aRebootedVoterIsNotAdmittedOnTheWordOfOneThatAnotherHasSeenToLoseTime() {
    SimulatedMachine.Image image = b.image();
    Run run = b.seatTable().own();
    cluster.run(3_000);
    b.putBack(image);
    c.rebootWith(c.disk);

    cluster.runUntil(() -> c.process().orElseThrow().isAdmitted(), SimulatedCluster.PATIENCE_MS);
    assertThat(c.seatTable().runs().get(1)).as("the run of b").isGreaterThan(run);
    cluster.assertAllServe();
  }

  @Test
  void oneMarkShowsThatEveryDiskWasPutBack() {
    List<SimulatedMachine.Disk> old = List.of(a.disk, b.disk, c.disk);
    cluster.run(2_000);
    a.restartWith(old.get(0));
    b.rebootWith(old.get(1));
    c.rebootWith(old.get(2));
    assertWaits(c, "which a knows to be saved");
  }

  @Test
  void aLongPauseEndsNoRun() {
    b.pause();
    cluster.run(60_000);
    a.kill();
    b.start();
    cluster.assertAllServe();
  }

  @Test
  void aMachineThatIsPutBackWithItsMemoryIsGivenAwayByItsClock() {
    SimulatedMachine.Image image = b.image();
    saveWithoutCAndLoseA();
    b.putBack(image);
    assertWaits(b, "a, which may hold saved data");

    a.start();
    cluster.assertAllServe();
  }

  /** Limit A. The three machines start from the same disks in both histories. */
  @ParameterizedTest(name = "more was saved: {0}")
  @ValueSource(booleans = {false, true})
  void rebootedMachinesCannotTellThatEveryDiskIsOld(boolean moreWasSaved) {
    List<SimulatedMachine.Disk> disks = List.of(a.disk, b.disk, c.disk);
    cluster.run(moreWasSaved ? 2_000 : 0);
    for (int i = 0; i < disks.size(); i++) {
      cluster.machines.get(i).rebootWith(disks.get(i));
    }
    assertGoesOn(cluster, moreWasSaved);
  }

  /** K-22. The two machines that answer are the same in both histories, so both must wait. */
  @ParameterizedTest(name = "a later machine ran: {0}")
  @ValueSource(booleans = {false, true})
  void anEmptyDiskWaitsSinceTheOnlyOtherSeatMayHaveHadALaterMachine(boolean oneRan) {
    SimulatedCluster two = new SimulatedCluster(2, 1);
    SimulatedMachine replaced = two.machines.get(1);
    replaced.kill();
    if (oneRan) {
      two.add("b", EMPTY);
      two.run(SimulatedCluster.PATIENCE_MS);
    }
    two.machines.forEach(SimulatedMachine::kill);
    two.run(1_000);
    two.machines.get(0).rebootWith(EMPTY);
    replaced.start();
    assertThat(two.saves()).isFalse();
    assertThat(two.machines.get(0).waitingFor()).contains("one of two disks lost");
  }

  @Test
  void oneOfTwoDisksMayBeLostWhileItsMachineRemembers() {
    SimulatedCluster two = new SimulatedCluster(2, 1);
    two.machines.get(0).restartWith(EMPTY);
    two.assertAllServe();
    two.machines.forEach(machine -> machine.rebootWith(machine.disk));
    two.assertAllServe();
  }

  /** K-22 with four seats. */
  @Test
  void theOnlyHalfThatCouldKnowOfAReplacementMayLoseItsDisks() {
    SimulatedCluster four = new SimulatedCluster(4, 1);
    List<SimulatedMachine> first = List.copyOf(four.machines);
    first.subList(2, 4).forEach(SimulatedMachine::kill);
    four.add("c", EMPTY);
    four.run(SimulatedCluster.PATIENCE_MS);

    four.machines.forEach(SimulatedMachine::kill);
    four.run(1_000);
    first.subList(2, 4).forEach(SimulatedMachine::start);
    first.subList(0, 2).forEach(machine -> machine.rebootWith(EMPTY));
    four.assertAllServe();
  }

  /**
   * Limit B. In both histories b has the same disk and memory, and its clock shows the right time.
   */
  @ParameterizedTest(name = "more was saved: {0}")
  @ValueSource(booleans = {false, true})
  void nobodyCanTellAMachineThatIsPutBackIfItsClockIsMovedOn(boolean moreWasSaved) {
    SimulatedMachine.Image image = b.image();
    cluster.isolate(c);
    if (!moreWasSaved) {
      b.pause();
    }
    cluster.run(3_000);
    a.kill();
    cluster.heal();
    b.putBack(
        new SimulatedMachine.Image(
            image.disk(), image.mark(), b.clock.monotonicMs(), image.takenMs()));
    assertGoesOn(cluster, moreWasSaved);
  }

  /** L-25. */
  @ParameterizedTest(name = "the switch is away: {0}")
  @ValueSource(booleans = {false, true})
  void threeVotersLoseNothingWhileTheSuccessorsDiskExists(boolean isSwitchAway) {
    SimulatedMachine successor = replaceBAndRebootTheFirstThree(EMPTY, isSwitchAway);
    assertWaits(c, isSwitchAway ? "a switch to connect" : "which switch 0 knows to be saved");

    cluster.isSwitchAway = false;
    b.kill();
    successor.start();
    cluster.assertAllServe();
  }

  @Test
  void threeOldDisksWaitWhenASwitchKnowsOfLaterSavedEntries() {
    replaceBAndRebootTheFirstThree(a.disk, false);
    assertWaits(c, "which switch 0 knows to be saved");
  }

  @Test
  void threeOldDisksThatHearNoSwitchSaveNothing() {
    replaceBAndRebootTheFirstThree(a.disk, true);
    assertThat(cluster.saves()).isFalse();
  }

  @ParameterizedTest(name = "a disk is lost: {0}, the switch is late: {1}")
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aPowerCutNeedsNoOperator(boolean isADiskLost, boolean isSwitchLate) {
    cluster.hasSwitch = true;
    cluster.isSwitchAway = isSwitchLate;
    cluster.machines.forEach(one -> one.rebootWith(isADiskLost && one == a ? EMPTY : one.disk));
    if (isSwitchLate) {
      assertWaits(c, "a switch to connect");
      cluster.isSwitchAway = false;
    }
    cluster.assertAllServe();
  }

  @Test
  void oneVoterThatKeptItsMarkSparesTheOthersTheWaitForASwitch() {
    cluster.hasSwitch = true;
    cluster.isSwitchAway = true;
    cluster.machines.forEach(SimulatedMachine::kill);
    a.start();
    List.of(b, c).forEach(one -> one.rebootWith(one.disk));
    cluster.assertAllServe();
  }

  /** Gives b and c the disks that they have now. Returns the successor, which is left off. */
  private SimulatedMachine replaceBAndRebootTheFirstThree(
      SimulatedMachine.Disk ofA, boolean isSwitchAway) {
    List<SimulatedMachine.Disk> old = List.of(ofA, b.disk, c.disk);
    cluster.hasSwitch = true;
    b.kill();
    SimulatedMachine successor = cluster.add("b", EMPTY);
    cluster.assertAllServe();
    cluster.machines.forEach(SimulatedMachine::kill);
    cluster.run(1_000);
    cluster.isSwitchAway = isSwitchAway;
    for (int i = 0; i < old.size(); i++) {
      cluster.machines.get(i).rebootWith(old.get(i));
    }
    return successor;
  }

  private static void assertGoesOn(SimulatedCluster cluster, boolean losingData) {
    if (losingData) {
      assertThatThrownBy(cluster::assertAllServe)
          .hasMessageMatching("(?s).*(was replaced|one leader).*");
    } else {
      cluster.assertAllServe();
    }
  }

  private void saveWithoutCAndLoseA() {
    cluster.isolate(c);
    assertThat(cluster.saves()).isTrue();
    cluster.run(1_000);
    a.kill();
    b.kill();
    cluster.heal();
  }

  private void assertWaits(SimulatedMachine machine, String words) {
    assertThat(cluster.saves()).isFalse();
    assertThat(machine.waitingFor()).contains(words);
  }
}
