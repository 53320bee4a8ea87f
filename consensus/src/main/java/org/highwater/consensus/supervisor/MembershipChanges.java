package org.highwater.consensus.supervisor;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.highwater.consensus.recovery.NodeStatus;
import org.highwater.consensus.recovery.RaftMembers;
import org.highwater.consensus.recovery.StatusPoll;
import org.highwater.core.catalog.Member;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the next step from the log's members to the wanted ones. No I/O. A step changes one
 * member, and is taken only if a majority of the result is at work. A change of role is a removal
 * and then an addition.
 */
final class MembershipChanges {
  private MembershipChanges() {}

  static RaftMembers membersOf(List<Member> members) {
    Map<Boolean, Map<String, String>> byRole =
        members.stream()
            .collect(
                Collectors.partitioningBy(
                    Member::voter, Collectors.toMap(Member::name, Member::logAddress)));
    return new RaftMembers(
        requireNonNull(byRole.get(true)), Map.of(), requireNonNull(byRole.get(false)));
  }

  static boolean isComplete(RaftMembers current, RaftMembers wanted) {
    return wanted.voters().isEmpty()
        || (current.voters().keySet().equals(wanted.voters().keySet())
            && current.listeners().keySet().equals(wanted.listeners().keySet()));
  }

  static Optional<RaftMembers> nextStep(RaftMembers current, RaftMembers wanted, StatusPoll poll) {
    // Additions come first, so that a replacement never lowers the number of copies.
    for (String name : wanted.everyone().keySet()) {
      NodeStatus status = poll.present().get(name);
      if (!current.everyone().containsKey(name)
          && status != null
          && status.history() == poll.history()
          && status.stage() != NodeStatus.Stage.WAITING) {
        RaftMembers next = with(current, name, wanted);
        // The newcomer can only finish its recovery as a member, so it is counted in advance.
        if (hasMajority(next, poll, name)) {
          return Optional.of(next);
        }
      }
    }
    for (String name : current.everyone().keySet()) {
      Map<String, String> sameRole =
          current.voters().containsKey(name) ? wanted.voters() : wanted.listeners();
      RaftMembers next = with(current, name, RaftMembers.NONE);
      if (!sameRole.containsKey(name) && hasMajority(next, poll, null)) {
        return Optional.of(next);
      }
    }
    return Optional.empty();
  }

  private static boolean hasMajority(RaftMembers next, StatusPoll poll, @Nullable String newcomer) {
    Set<String> others = new TreeSet<>(next.voters().keySet());
    int joining = newcomer != null && others.remove(newcomer) ? 1 : 0;
    return poll.recoveredAmong(others) + joining > next.voters().size() / 2;
  }

  /** The current members, with this one added, changed or removed to match the source. */
  private static RaftMembers with(RaftMembers current, String name, RaftMembers source) {
    Map<String, String> voters = new HashMap<>(current.voters());
    Map<String, String> listeners = new HashMap<>(current.listeners());
    voters.compute(name, (key, old) -> source.voters().get(name));
    listeners.compute(name, (key, old) -> source.listeners().get(name));
    return new RaftMembers(voters, Map.of(), listeners);
  }
}
