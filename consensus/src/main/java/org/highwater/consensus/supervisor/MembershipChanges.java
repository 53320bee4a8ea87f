package org.highwater.consensus.supervisor;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.highwater.consensus.recovery.RaftMembers;
import org.highwater.core.catalog.Member;

/**
 * Chooses the next step from the log's non-voters to the wanted ones. The voters never change. No
 * I/O.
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
    return wanted.everyone().isEmpty()
        || current.listeners().keySet().equals(listeners(current, wanted).keySet());
  }

  /**
   * Adds or removes one non-voter.
   *
   * @param running those that take part in Raft now. Ratis would wait for any other newcomer
   */
  static Optional<RaftMembers> nextStep(
      RaftMembers current, RaftMembers wanted, Set<String> running) {
    Map<String, String> goal = listeners(current, wanted);
    Map<String, String> next = new TreeMap<>(current.listeners());
    Optional<String> changed =
        Stream.concat(
                goal.keySet().stream()
                    .filter(name -> !next.containsKey(name) && running.contains(name)),
                next.keySet().stream().filter(name -> !goal.containsKey(name)))
            .findFirst();
    changed.ifPresent(name -> next.compute(name, (key, old) -> goal.get(name)));
    return changed.map(name -> new RaftMembers(current.voters(), Map.of(), next));
  }

  private static Map<String, String> listeners(RaftMembers current, RaftMembers wanted) {
    Map<String, String> listeners = new TreeMap<>(wanted.everyone());
    listeners.keySet().removeAll(current.voters().keySet());
    return listeners;
  }
}
