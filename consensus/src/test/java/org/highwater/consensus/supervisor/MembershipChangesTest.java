package org.highwater.consensus.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.highwater.consensus.recovery.RaftMembers;
import org.junit.jupiter.api.Test;

/** One letter is one coordinator. */
class MembershipChangesTest {
  @Test
  void addsBeforeItRemoves() {
    assertThat(next(members("abc", "d"), members("abc", "e"), "abcde"))
        .contains(members("abc", "de"));
  }

  @Test
  void neverAddsOneThatDoesNotAnswer() {
    assertThat(next(members("abc", ""), members("abc", "d"), "abc")).isEmpty();
  }

  @Test
  void removesADeadNonVoter() {
    assertThat(next(members("abc", "d"), members("abc", ""), "ab")).contains(members("abc", ""));
  }

  @Test
  void takesNoSeatAway() {
    assertThat(MembershipChanges.isComplete(members("abc", ""), members("a", "b"))).isTrue();
    assertThat(next(members("abc", ""), members("a", "b"), "abc")).isEmpty();
  }

  @Test
  void givesNoVoteToOneWithoutASeat() {
    assertThat(next(members("abc", ""), members("abcd", ""), "abcd")).contains(members("abc", "d"));
  }

  @Test
  void ignoresACatalogThatIsStillEmpty() {
    assertThat(
            MembershipChanges.isComplete(
                members("abc", "d"), MembershipChanges.membersOf(List.of())))
        .isTrue();
  }

  private static Optional<RaftMembers> next(
      RaftMembers current, RaftMembers wanted, String running) {
    return MembershipChanges.nextStep(current, wanted, addresses(running).keySet());
  }

  private static RaftMembers members(String voters, String listeners) {
    return new RaftMembers(addresses(voters), Map.of(), addresses(listeners));
  }

  private static Map<String, String> addresses(String letters) {
    return letters.chars().mapToObj(Character::toString).collect(Collectors.toMap(n -> n, n -> n));
  }
}
