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
import org.junit.jupiter.api.Test;

/** One letter is one coordinator. */
class MembershipChangesTest {
  @Test
  void addsBeforeItRemoves() {
    assertThat(MembershipChanges.nextStep(members("abc", ""), members("abd", ""), atWork("abcd")))
        .contains(members("abcd", ""));
  }

  @Test
  void neverAddsOneThatDoesNotAnswer() {
    assertThat(MembershipChanges.nextStep(members("abc", ""), members("abcd", ""), atWork("abc")))
        .isEmpty();
  }

  @Test
  void removesADeadVoter() {
    assertThat(MembershipChanges.nextStep(members("abc", ""), members("ab", ""), atWork("ab")))
        .contains(members("ab", ""));
  }

  @Test
  void keepsAVoterThatTheMajorityNeeds() {
    assertThat(MembershipChanges.nextStep(members("abc", ""), members("ac", ""), atWork("ab")))
        .isEmpty();
  }

  @Test
  void changesARoleInTwoSteps() {
    RaftMembers wanted = members("abc", "");
    assertThat(MembershipChanges.nextStep(members("ab", "c"), wanted, atWork("abc")))
        .contains(members("ab", ""));
    assertThat(MembershipChanges.nextStep(members("ab", ""), wanted, atWork("abc")))
        .contains(wanted);
  }

  @Test
  void ignoresACatalogThatIsStillEmpty() {
    assertThat(
            MembershipChanges.isComplete(
                members("abc", ""), MembershipChanges.membersOf(List.of())))
        .isTrue();
  }

  private static RaftMembers members(String voters, String listeners) {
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
                        List.of(),
                        Lineage.NONE,
                        Set.of(),
                        -1,
                        Set.of(),
                        Set.of(),
                        VoterNames.NONE))
            .collect(Collectors.toMap(NodeStatus::name, status -> status)),
        Map.of(),
        1,
        Lineage.NONE,
        List.of());
  }
}
