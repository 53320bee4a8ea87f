package org.highwater.consensus.recovery;

import java.math.BigInteger;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a node may believe after a {@link StatusRound}. No I/O.
 *
 * @param present those that answered and are believed, and the one that asked
 * @param absences what is known of the others
 * @param history the one that the node which asked belongs in, by {@link HistoryChoice}
 * @param lineage what that node is to record if it has to join that history
 * @param believed the replies of the others present, and of those that have yet to hear this node
 */
public record StatusPoll(
    Map<String, NodeStatus> present,
    Map<String, Absence> absences,
    long history,
    Lineage lineage,
    List<Reply> believed) {

  /** A status, and the serial number of the certificate that it came with. */
  public record Reply(BigInteger serial, NodeStatus status) {}

  /** Why a node is not present. */
  public enum Absence {
    /** Its host says that no process is there. */
    REFUSING,
    /** The last attempt to connect failed in another way. */
    OUT_OF_REACH,
    /** It answers, but has to hear this node before its word counts here. */
    NOT_YET_COUNTED,
    /** Someone knows that its certificate is revoked, or one that its history came through. */
    DISTRUSTED
  }

  /**
   * Leaves out every reply that any other gives reason to distrust. A node that has missed a
   * revocation cannot tell which of two that accuse each other is right, so it believes neither.
   */
  public static StatusPoll of(
      NodeStatus self,
      Set<String> configuredVoters,
      List<Reply> replies,
      Map<String, Absence> known) {
    long usual = heldByMost(self, replies, configuredVoters);
    List<Reply> heard = replies.stream().filter(reply -> !accuses(self, reply, usual)).toList();
    // One that has yet to hear this node may have been told anything: see Reliance.
    Predicate<Reply> counts = reply -> !reply.status().unheard().contains(self.name());
    List<Reply> trusted =
        heard.stream()
            .filter(
                reply ->
                    heard.stream()
                        .filter(counts)
                        .noneMatch(other -> accuses(other.status(), reply, usual)))
            .toList();
    List<Reply> believed = trusted.stream().filter(counts).toList();
    NodeStatus own =
        believed.stream().anyMatch(reply -> disowns(reply.status(), self, usual))
            ? self.withoutLog()
            : self;
    Map<String, NodeStatus> present = new TreeMap<>(Map.of(own.name(), own));
    believed.forEach(reply -> present.put(reply.status().name(), reply.status()));
    Map<String, Absence> absences = new HashMap<>(known);
    replies.forEach(reply -> absences.put(reply.status().name(), Absence.DISTRUSTED));
    trusted.forEach(reply -> absences.put(reply.status().name(), Absence.NOT_YET_COUNTED));
    absences.keySet().removeAll(present.keySet());
    long history = HistoryChoice.of(own, configuredVoters, present.values());
    Lineage lineage =
        believed.stream()
            .filter(reply -> reply.status().history() == history && own.history() != history)
            .min(
                Comparator.comparing((Reply reply) -> reply.status().diskLost())
                    .thenComparing(reply -> reply.status().lineage().sources().size()))
            .map(reply -> reply.status().lineage().through(reply.serial()))
            .orElse(own.lineage());
    return new StatusPoll(present, absences, history, lineage, trusted);
  }

  /** The history that most of the configured voters say they are in, or 0. */
  private static long heldByMost(NodeStatus self, List<Reply> replies, Set<String> voters) {
    return Stream.concat(Stream.of(self), replies.stream().map(Reply::status))
        .collect(Collectors.groupingBy(NodeStatus::history))
        .entrySet()
        .stream()
        .filter(holders -> HistoryChoice.isHeldByMost(holders.getValue(), voters))
        .mapToLong(Map.Entry::getKey)
        .findAny()
        .orElse(0);
  }

  private static boolean accuses(NodeStatus witness, Reply reply, long usual) {
    return witness.revoked().contains(reply.serial()) || disowns(witness, reply.status(), usual);
  }

  /**
   * Whether the other's history came through a certificate that was revoked in the history which it
   * claims to replace or, if it is of another cluster, in the usual one, which most voters hold.
   * Otherwise a node that was misled would mislead the rest, or have them revoke what it was told.
   */
  private static boolean disowns(NodeStatus witness, NodeStatus other, long usual) {
    boolean isStray =
        usual != 0
            && witness.history() == usual
            && other.history() != usual
            && !witness.lineage().supersedes(other.lineage());
    return (isStray || other.lineage().supersedes(witness.lineage()))
        && !Collections.disjoint(witness.revoked(), other.lineage().sources());
  }

  /** The serial numbers that any of those present knows to be revoked. */
  public Set<BigInteger> revoked() {
    return present.values().stream()
        .flatMap(status -> status.revoked().stream())
        .collect(Collectors.toSet());
  }

  /** The most up-to-date log of that history. */
  public NodeStatus newest() {
    return present.values().stream()
        .filter(status -> status.history() == history)
        .max((a, b) -> a.last().compareTo(b.last()))
        .orElseThrow();
  }

  public long recoveredAmong(Set<String> names) {
    return names.stream()
        .map(present::get)
        .filter(
            one ->
                one != null
                    && one.history() == history
                    && one.stage() == NodeStatus.Stage.RECOVERED)
        .count();
  }

  public List<String> absentAmong(Set<String> names) {
    return names.stream().filter(name -> !present.containsKey(name)).sorted().toList();
  }
}
