package org.highwater.consensus.recovery;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import org.highwater.consensus.seats.ClusterIdentity;

/**
 * Decides which cluster an empty disk enters, or that it forms one. A disk with a log has no such
 * choice: it leaves its cluster only on an operator's order. No I/O.
 */
final class ClusterChoice {
  private ClusterChoice() {}

  /**
   * @param configuredVoters those in this node's configuration file
   * @param ordered the id of the cluster that an operator has told it to join
   * @param answers this node's first
   */
  static StartDecision decide(
      String self, Set<String> configuredVoters, OptionalLong ordered, List<NodeStatus> answers) {
    List<ClusterIdentity> found =
        answers.stream()
            .filter(one -> one.log().holdsLog())
            .map(NodeStatus::cluster)
            .distinct()
            .toList();
    List<StartDecision> decisions =
        found.stream()
            .filter(
                one ->
                    ordered.isPresent()
                        ? one.isMeantBy(ordered.getAsLong())
                        : seatsMost(one, configuredVoters))
            .map(one -> RollCall.decide(one, answers))
            .toList();
    List<StartDecision> admitting =
        decisions.stream().filter(StartDecision.Admit.class::isInstance).toList();
    if (admitting.size() == 1) {
      return admitting.get(0);
    } else if (decisions.size() == 1) {
      return decisions.get(0);
    } else if (ordered.isPresent()) {
      return new StartDecision.Wait(
          "a coordinator of cluster %s, which it was told to join"
              .formatted(ClusterIdentity.format(ordered.getAsLong())));
    } else if (!found.isEmpty()) {
      return new StartDecision.Wait(
          "an operator to say which cluster this empty disk belongs in: its file lists the voters %s, and it finds %s. See \"highwater coordinator join\""
              .formatted(new TreeSet<>(configuredVoters), found));
    }
    return form(self, configuredVoters, answers);
  }

  private static boolean seatsMost(ClusterIdentity cluster, Set<String> voters) {
    return cluster.seats().stream().filter(voters::contains).count() > voters.size() / 2;
  }

  /** The first by name of those that were told to form the cluster does so. */
  private static StartDecision form(String self, Set<String> voters, List<NodeStatus> answers) {
    Set<String> absent = new TreeSet<>(voters);
    answers.forEach(one -> absent.remove(one.name()));
    String names = String.join(" and ", absent);
    Optional<String> first =
        answers.stream()
            .filter(NodeStatus::forming)
            .map(NodeStatus::name)
            .filter(voters::contains)
            .min(String::compareTo);
    if (first.isEmpty()) {
      return new StartDecision.Wait(
          "a cluster to join: this disk holds no log, nor does that of any coordinator that answers"
              + (absent.isEmpty() ? "" : " (" + names + " did not)")
              + ". A new cluster is formed by \"highwater coordinator init\"");
    }
    if (!absent.isEmpty()) {
      return new StartDecision.Wait(names + ": forming a cluster takes all of its voters");
    }
    return first.get().equals(self)
        ? new StartDecision.FormCluster()
        : new StartDecision.Wait(first.get() + " to form the cluster");
  }
}
