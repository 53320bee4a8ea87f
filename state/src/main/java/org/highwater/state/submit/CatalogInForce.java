package org.highwater.state.submit;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.Member;

/**
 * The catalog with the log's seats as its voters, so that the report path has a majority whenever
 * the log has. The two differ only in a cluster that was upgraded from format 2 while a change of
 * its voters was still waiting. Safe for any thread.
 */
final class CatalogInForce {
  private Catalog wanted = Catalog.EMPTY;
  private Set<String> voters = Set.of();
  private Catalog inForce = Catalog.EMPTY;

  /**
   * Returns the same object for as long as nothing changes.
   *
   * @param removed each of these stays a member until the log has dropped its vote
   * @param logVoters empty while they are not known, when the last that were known still count
   */
  synchronized Catalog of(Catalog latest, List<Member> removed, Set<String> logVoters) {
    Set<String> current = logVoters.isEmpty() ? voters : logVoters;
    if (latest != wanted || !current.equals(voters)) {
      wanted = latest;
      voters = current;
      inForce = voters.isEmpty() || latest.members().isEmpty() ? latest : withLogVoters(removed);
    }
    return inForce;
  }

  private Catalog withLogVoters(List<Member> removed) {
    Map<String, Member> members = new TreeMap<>();
    removed.stream()
        .filter(member -> voters.contains(member.name()))
        .forEach(member -> members.put(member.name(), member));
    wanted.members().forEach(member -> members.put(member.name(), member));
    return wanted.withMembers(
        members.values().stream()
            .map(member -> member.withVote(voters.contains(member.name())))
            .toList());
  }
}
