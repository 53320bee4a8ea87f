package org.highwater.consensus.recovery;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Decides when a coordinator that cannot trust its own disk may take part in Raft. No I/O.
 *
 * <p>Raft is safe only if nodes remember their votes and entries. A starting node gets that memory
 * back from the others in one of two ways. Either enough of them never lost theirs, and it follows
 * without voting until it has caught up. Or every voter is accounted for, present or seen to die,
 * and it votes only for a log as new as any of theirs. docs/recovery.md has the argument.
 */
public final class RejoinPolicy {
  private static final String OVERRIDE =
      "To go on without, see \"highwater coordinator recover\" in the runbook";

  private final StatusPoll poll;
  private final long era;
  private final NodeStatus newest;
  private final List<CrashRecord> testimonies;

  private RejoinPolicy(StatusPoll poll) {
    this.poll = poll;
    this.era = poll.era();
    this.newest = poll.newest();
    this.testimonies =
        poll.present().values().stream()
            .filter(witness -> witness.stage() != NodeStatus.Stage.WAITING)
            .flatMap(witness -> witness.testimonies().stream())
            .filter(death -> death.promise().era() == era)
            .toList();
  }

  /** The configured voters are those in this node's configuration file. */
  public static StartDecision decide(String self, Set<String> configuredVoters, StatusPoll poll) {
    return poll.era() == 0
        ? form(self, configuredVoters, poll)
        : new RejoinPolicy(poll).rejoin(self, configuredVoters);
  }

  private static StartDecision form(String self, Set<String> voters, StatusPoll poll) {
    List<String> absent = poll.absentAmong(voters);
    Optional<String> founder =
        poll.present().values().stream()
            .filter(standing -> standing.founding() && voters.contains(standing.name()))
            .map(NodeStatus::name)
            .min(String::compareTo);
    if (founder.isEmpty()) {
      return new StartDecision.Wait(
          "a cluster to join: this disk holds no log, nor does that of any coordinator that"
              + " answers"
              + (absent.isEmpty() ? "" : " (" + names(absent) + " did not)")
              + ". A new cluster is formed by \"highwater coordinator init\"");
    }
    if (!absent.isEmpty()) {
      return new StartDecision.Wait(names(absent) + ": forming a cluster takes all of its voters");
    }
    return founder.get().equals(self)
        ? new StartDecision.Found()
        : new StartDecision.Wait(founder.get() + " to form the cluster");
  }

  private StartDecision rejoin(String self, Set<String> configuredVoters) {
    RaftMembers roster = newest.roster();
    if (roster.voters().isEmpty()) {
      return new StartDecision.Wait("a coordinator that holds the log");
    }
    Set<String> voters = new TreeSet<>();
    roster.electorates().forEach(voters::addAll);
    if (roster.ruledBy(self)) {
      // The disk may date from before the others were added, and nobody else would say so.
      voters.addAll(configuredVoters);
    }
    StartDecision byRollCall = rollCall(voters, roster);
    if (byRollCall instanceof StartDecision.Wait
        && roster.electorates().stream()
            .allMatch(
                electorate -> meetsEveryMajority(poll.recoveredAmong(electorate), electorate))) {
      return new StartDecision.Admit(era, highestTerm(), LogPosition.BEYOND, roster, List.of());
    }
    return byRollCall;
  }

  private StartDecision rollCall(Set<String> voters, RaftMembers roster) {
    List<String> missing = new ArrayList<>();
    List<CrashRecord> reliedOn = new ArrayList<>();
    for (String name : poll.absentAmong(voters)) {
      List<CrashRecord> deaths = deathsOf(name);
      if (deaths.isEmpty()
          || deaths.stream().anyMatch(CrashRecord::returned)
          || !poll.refusing().contains(name)) {
        missing.add(name);
      }
      reliedOn.addAll(deaths);
    }
    if (!missing.isEmpty()) {
      return new StartDecision.Wait(
          names(missing)
              + ", which may hold saved data that no disk here has (the newest log here is on "
              + newest.name()
              + "). "
              + OVERRIDE);
    }
    for (CrashRecord death : testimonies) {
      if (voters.contains(death.name()) && !newest.last().reaches(death.promise().entry())) {
        return new StartDecision.Wait(
            "a disk with %s, which %s answered for when it stopped (the newest log here is on %s, up to %s). %s"
                .formatted(
                    death.promise().entry(), death.name(), newest.name(), newest.last(), OVERRIDE));
      }
    }
    for (Set<String> electorate : roster.electorates()) {
      Set<String> lost =
          electorate.stream()
              .filter(this::lostUnseen)
              .collect(Collectors.toCollection(TreeSet::new));
      if (!newest.founding() && !meetsEveryMajority(electorate.size() - lost.size(), electorate)) {
        return new StartDecision.Wait(
            "the disks of %s: with a majority of disks lost, the newest log left (on %s) may lack saved data. %s"
                .formatted(String.join(" and ", lost), newest.name(), OVERRIDE));
      }
    }
    return new StartDecision.Admit(era, highestTerm(), newest.last(), roster, reliedOn);
  }

  /** It has lost its disk, and nobody knows what was on it. */
  private boolean lostUnseen(String name) {
    NodeStatus standing = poll.present().get(name);
    return standing != null
        && (standing.diskLost() || standing.era() != era)
        && deathsOf(name).isEmpty();
  }

  private List<CrashRecord> deathsOf(String name) {
    return testimonies.stream().filter(death -> death.name().equals(name)).toList();
  }

  private long highestTerm() {
    long term = 0;
    for (NodeStatus standing : poll.present().values()) {
      term = standing.era() == era ? Math.max(term, standing.term()) : term;
    }
    for (CrashRecord death : testimonies) {
      term = Math.max(term, death.promise().term());
    }
    return term;
  }

  private static boolean meetsEveryMajority(long count, Set<String> electorate) {
    return count + (electorate.size() / 2 + 1) > electorate.size();
  }

  private static String names(List<String> names) {
    return String.join(" and ", names);
  }
}
