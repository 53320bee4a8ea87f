package org.highwater.consensus.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.consensus.recovery.NodeStatus.Stage.RECOVERED;
import static org.highwater.consensus.recovery.NodeStatus.Stage.WAITING;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** The node that asks is always "a", of the voters a, b and c. */
class RejoinPolicyTest {
  private static final long ERA = 7;
  private static final RaftMembers THREE =
      new RaftMembers(Map.of("a", "a:1", "b", "b:1", "c", "c:1"), Map.of(), Map.of());

  @Test
  void aWorkingMajorityAdmitsAnyDisk() {
    StartDecision verdict = decide(Set.of(), empty("a", false), working("b", 9), working("c", 8));
    assertThat(verdict).isEqualTo(new StartDecision.Admit(ERA, 3, at(9), THREE, List.of()));
  }

  @Test
  void withAVoterUnaccountedForItFollowsButDoesNotVote() {
    RaftMembers five =
        new RaftMembers(Map.of("a", "", "b", "", "c", "", "d", "", "e", ""), Map.of(), Map.of());
    NodeStatus[] present =
        Arrays.stream(new String[] {"a", "b", "c", "d"})
            .map(n -> standing(n, n.equals("a") ? WAITING : RECOVERED, ERA, at(5), five))
            .toArray(NodeStatus[]::new);
    assertThat(decide(Set.of(), present))
        .isEqualTo(new StartDecision.Admit(ERA, 3, LogPosition.BEYOND, five, List.of()));
  }

  @Test
  void twoStartingNodesWaitForTheThird() {
    assertWaits(decide(Set.of("c"), starting("a", 5), starting("b", 5)), "c, which may hold");
  }

  @Test
  void oneWorkingNodeIsNotEnough() {
    assertWaits(decide(Set.of("c"), starting("a", 5), working("b", 5)), "c, which may hold");
  }

  @Test
  void aWholeClusterElectsOnlyItsNewestLog() {
    StartDecision verdict = decide(Set.of(), starting("a", 2), empty("b", false), starting("c", 6));
    assertThat(verdict).isEqualTo(new StartDecision.Admit(ERA, 3, at(6), THREE, List.of()));
  }

  @Test
  void aMajorityOfLostDisksIsForTheOperator() {
    assertWaits(
        decide(Set.of(), empty("a", false), empty("b", false), starting("c", 6)), "of a and b");
  }

  @Test
  void aWitnessedDeathStandsInForTheDead() {
    CrashRecord death = death("c", 6, false);
    assertThat(decide(Set.of("c"), starting("a", 6), working("b", 5, death)))
        .isEqualTo(new StartDecision.Admit(ERA, 4, at(6), THREE, List.of(death)));
  }

  @Test
  void butNotIfTheDeadHeldMore() {
    NodeStatus witness = working("b", 5, death("c", 6, false));
    assertWaits(decide(Set.of("c"), starting("a", 4), witness), "entry 6 of term 3");
  }

  @Test
  void norIfItWasHeardFromSince() {
    NodeStatus witness = working("b", 6, death("c", 6, true));
    assertWaits(decide(Set.of("c"), starting("a", 6), witness), "c, which may hold");
  }

  @Test
  void norIfItsHostIsSilent() {
    NodeStatus witness = working("b", 6, death("c", 6, false));
    assertWaits(decide(Set.of(), starting("a", 6), witness), "c, which may hold");
  }

  @Test
  void aDiskFromWhenItWasTheOnlyVoterProvesNothing() {
    RaftMembers alone = new RaftMembers(Map.of("a", "a:1"), Map.of(), Map.of());
    assertWaits(decide(Set.of(), standing("a", WAITING, ERA, at(5), alone)), "b and c");
  }

  @Test
  void aDiskFromAnotherClusterDoesNotTakeOver() {
    NodeStatus foreign = standing("a", WAITING, ERA + 1, at(99), THREE);
    assertThat(decide(Set.of(), foreign, working("b", 5), working("c", 5)))
        .isEqualTo(new StartDecision.Admit(ERA, 3, at(5), THREE, List.of()));
    assertWaits(decide(Set.of(), foreign, starting("b", 5), starting("c", 5)), "of b and c");
  }

  @Test
  void emptyDisksFormAClusterOnlyByOrderAndAllTogether() {
    NodeStatus b = empty("b", false);
    NodeStatus c = empty("c", false);
    assertWaits(decide(Set.of(), empty("a", false), b, c), "coordinator init");
    assertWaits(decide(Set.of("c"), empty("a", true), b), "c: forming");
    assertThat(decide(Set.of(), empty("a", true), b, c)).isEqualTo(new StartDecision.Found());
    assertThat(decide(Set.of(), empty("a", true), b, starting("c", 5)))
        .isInstanceOf(StartDecision.Wait.class);
  }

  private static void assertWaits(StartDecision verdict, String words) {
    assertThat(verdict)
        .isInstanceOfSatisfying(
            StartDecision.Wait.class, wait -> assertThat(wait.reason()).contains(words));
  }

  private static StartDecision decide(Set<String> refusing, NodeStatus... present) {
    Map<String, NodeStatus> byName =
        Arrays.stream(present).collect(Collectors.toMap(NodeStatus::name, standing -> standing));
    return RejoinPolicy.decide("a", THREE.voters().keySet(), new StatusPoll(byName, refusing));
  }

  private static LogPosition at(long index) {
    return new LogPosition(3, index);
  }

  private static CrashRecord death(String name, long index, boolean returned) {
    return new CrashRecord(name, new DurabilityMark(ERA, 4, at(index)), returned);
  }

  private static NodeStatus empty(String name, boolean founding) {
    return new NodeStatus(
        name, WAITING, false, 0, 0, LogPosition.NONE, RaftMembers.NONE, true, founding, List.of());
  }

  private static NodeStatus starting(String name, long index) {
    return standing(name, WAITING, ERA, at(index), THREE);
  }

  private static NodeStatus working(String name, long index, CrashRecord... seen) {
    return standing(name, RECOVERED, ERA, at(index), THREE, seen);
  }

  private static NodeStatus standing(
      String name,
      NodeStatus.Stage stage,
      long era,
      LogPosition last,
      RaftMembers roster,
      CrashRecord... seen) {
    return new NodeStatus(name, stage, false, era, 3, last, roster, false, false, List.of(seen));
  }
}
