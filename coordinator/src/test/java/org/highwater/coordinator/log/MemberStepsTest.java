package org.highwater.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.highwater.coordinator.log.recovery.Poll;
import org.highwater.coordinator.log.recovery.Position;
import org.highwater.coordinator.log.recovery.RaftMembers;
import org.highwater.coordinator.log.recovery.Standing;
import org.junit.jupiter.api.Test;

/** One letter is one coordinator. */
class MemberStepsTest {
  @Test
  void addsBeforeItRemoves() {
    assertThat(MemberSteps.nextStep(roster("abc", ""), roster("abd", ""), atWork("abcd")))
        .contains(roster("abcd", ""));
  }

  @Test
  void neverAddsOneThatDoesNotAnswer() {
    assertThat(MemberSteps.nextStep(roster("abc", ""), roster("abcd", ""), atWork("abc")))
        .isEmpty();
  }

  @Test
  void removesADeadVoter() {
    assertThat(MemberSteps.nextStep(roster("abc", ""), roster("ab", ""), atWork("ab")))
        .contains(roster("ab", ""));
  }

  @Test
  void keepsAVoterThatTheMajorityNeeds() {
    assertThat(MemberSteps.nextStep(roster("abc", ""), roster("ac", ""), atWork("ab"))).isEmpty();
  }

  @Test
  void changesARoleInTwoSteps() {
    RaftMembers wanted = roster("abc", "");
    assertThat(MemberSteps.nextStep(roster("ab", "c"), wanted, atWork("abc")))
        .contains(roster("ab", ""));
    assertThat(MemberSteps.nextStep(roster("ab", ""), wanted, atWork("abc"))).contains(wanted);
  }

  @Test
  void ignoresACatalogThatIsStillEmpty() {
    assertThat(MemberSteps.settled(roster("abc", ""), MemberSteps.rosterOf(List.of()))).isTrue();
  }

  private static RaftMembers roster(String voters, String listeners) {
    return new RaftMembers(addresses(voters), Map.of(), addresses(listeners));
  }

  private static Map<String, String> addresses(String letters) {
    return letters.chars().mapToObj(Character::toString).collect(Collectors.toMap(n -> n, n -> n));
  }

  private static Poll atWork(String letters) {
    Standing.Stage stage = Standing.Stage.RECOVERED;
    return new Poll(
        Arrays.stream(letters.split(""))
            .map(
                n ->
                    new Standing(
                        n,
                        stage,
                        true,
                        1,
                        1,
                        Position.NONE,
                        RaftMembers.NONE,
                        false,
                        false,
                        List.of()))
            .collect(Collectors.toMap(Standing::name, standing -> standing)),
        Set.of());
  }
}
