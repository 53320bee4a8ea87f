package org.highwater.consensus.recovery;

import java.math.BigInteger;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Whose word a node went on with, when it was admitted without hearing enough voters to be sure
 * that none of them is revoked. Its log may then be forged. So it and the voters that it has not
 * heard take nothing from each other, until it has heard what they know. No I/O.
 *
 * @param sources the certificates that it believed, with their names
 * @param unheard the configured voters that may know better
 */
public record Reliance(Map<BigInteger, String> sources, Set<String> unheard) {
  public static final Reliance NONE = new Reliance(Map.of(), Set.of());

  public Reliance {
    sources = Map.copyOf(sources);
    unheard = Set.copyOf(unheard);
  }

  /** After this poll has admitted the node. */
  public Reliance admittedBy(StatusPoll poll, String self, Set<String> configuredVoters) {
    Map<BigInteger, String> believed = new HashMap<>(sources);
    poll.believed().forEach(reply -> believed.put(reply.serial(), reply.status().name()));
    Set<String> absent = new TreeSet<>(unheard);
    List<String> absentNow = poll.absentAmong(configuredVoters);
    if (!areFew(absentNow.size(), self, configuredVoters)) {
      absent.addAll(absentNow);
    }
    return believed.isEmpty() || absent.isEmpty() ? NONE : new Reliance(believed, absent);
  }

  /** Without those that have now answered, and have nothing against the sources. */
  public Reliance after(StatusPoll poll, String self, long history, Set<String> configuredVoters) {
    Set<String> left = new TreeSet<>(unheard);
    left.retainAll(configuredVoters);
    poll.believed().stream()
        .map(StatusPoll.Reply::status)
        .filter(witness -> !accuses(witness, history))
        .forEach(witness -> left.remove(witness.name()));
    boolean heardEnough =
        left.size() < unheard.size() && areFew(left.size(), self, configuredVoters);
    return left.isEmpty() || heardEnough ? NONE : new Reliance(sources, left);
  }

  /**
   * Whether one of those unheard shows that a source was revoked and taken out of the log. Nothing
   * can then have been saved through that source, so this node's log is of no worth. A revocation
   * alone shows less: it may never have been committed, while this node and the source went on.
   */
  public boolean isRefutedBy(StatusPoll poll, long history) {
    return poll.present().values().stream()
        .filter(witness -> unheard.contains(witness.name()) && accuses(witness, history))
        .filter(witness -> !witness.members().voters().isEmpty())
        .anyMatch(
            witness ->
                witness.revoked().stream()
                    .map(sources::get)
                    .anyMatch(
                        name -> name != null && !witness.members().everyone().containsKey(name)));
  }

  /** Between histories, the lineage decides. */
  private boolean accuses(NodeStatus witness, long history) {
    return witness.history() == history
        && !witness.diskLost()
        && !Collections.disjoint(witness.revoked(), sources.keySet());
  }

  /** Whether the other voters overlap every majority without so many of them. */
  private static boolean areFew(int absent, String self, Set<String> voters) {
    return absent + (voters.contains(self) ? 1 : 0) <= voters.size() / 2;
  }
}
