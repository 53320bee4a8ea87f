package org.highwater.consensus.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.highwater.consensus.recovery.LogPosition;
import org.highwater.consensus.recovery.NodeStatus;
import org.highwater.consensus.recovery.RaftMembers;
import org.highwater.consensus.recovery.StatusPoll;
import org.junit.jupiter.api.Test;

/** One letter is one coordinator. */
class MembershipChangesTest {
  @Test
  void addsBeforeItRemoves() {
    assertThat(MembershipChanges.nextStep(roster("abc", ""), roster("abd", ""), atWork("abcd")))
        .contains(roster("abcd", ""));
  }

  @Test
  void neverAddsOneThatDoesNotAnswer() {
    assertThat(MembershipChanges.nextStep(roster("abc", ""), roster("abcd", ""), atWork("abc")))
        .isEmpty();
  }

  @Test
  void removesADeadVoter() {
    assertThat(MembershipChanges.nextStep(roster("abc", ""), roster("ab", ""), atWork("ab")))
        .contains(roster("ab", ""));
  }

  @Test
  void keepsAVoterThatTheMajorityNeeds() {
    assertThat(MembershipChanges.nextStep(roster("abc", ""), roster("ac", ""), atWork("ab")))
        .isEmpty();
  }

  @Test
  void changesARoleInTwoSteps() {
    RaftMembers wanted = roster("abc", "");
    assertThat(MembershipChanges.nextStep(roster("ab", "c"), wanted, atWork("abc")))
        .contains(roster("ab", ""));
    assertThat(MembershipChanges.nextStep(roster("ab", ""), wanted, atWork("abc")))
        .contains(wanted);
  }

  @Test
  void ignoresACatalogThatIsStillEmpty() {
    assertThat(MembershipChanges.settled(roster("abc", ""), MembershipChanges.rosterOf(List.of())))
        .isTrue();
  }

  private static RaftMembers roster(String voters, String listeners) {
    return new RaftMembers(addresses(voters), Map.of(), addresses(listeners));
  }

  private static Map<String, String> addresses(String letters) {
    return letters.chars().mapToObj(Character::toString).collect(Collectors.toMap(n -> n, n -> n));
  }

  private static StatusPoll atWork(String letters) {
    NodeStatus.Stage stage = NodeStatus.Stage.RECOVERED;
    return new StatusPoll(
        Arrays.stream(letters.split(""))
            .map(
                n ->
                    new NodeStatus(
                        n,
                        stage,
                        true,
                        1,
                        1,
                        LogPosition.NONE,
                        RaftMembers.NONE,
                        false,
                        false,
                        List.of()))
            .collect(Collectors.toMap(NodeStatus::name, standing -> standing)),
        Set.of());
  }
}
