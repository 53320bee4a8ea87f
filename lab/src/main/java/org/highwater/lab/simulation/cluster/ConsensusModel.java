package org.highwater.lab.simulation.cluster;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.highwater.core.time.TimeBudget;
import org.highwater.lab.simulation.world.Host;
import org.highwater.lab.simulation.world.Network;
import org.highwater.lab.simulation.world.Timeline;
import org.highwater.state.machine.ClusterState;
import org.jspecify.annotations.Nullable;

/**
 * A model of the replicated log, in place of Ratis: one order of commands, which grows only while a
 * leader reaches a majority. It has commit delays, elections as long as those measured, lost
 * replies, and replicas that lag.
 */
public final class ConsensusModel {
  private static final int WATCH_MS = 25;

  /** A node whose round trips take longer can neither keep the lead nor win it. */
  private static final int ELECTION_TIMEOUT_MS = 300;

  /** Raft deposes no leader, and fails no election, for a pause within its shortest timeout. */
  private static final int UNNOTICED_PAUSE_MS = ELECTION_TIMEOUT_MS / 2;

  /** With the next constant, the range of the elections that were measured on the real log. */
  private static final int SHORTEST_ELECTION_MS = 250;

  private static final int LONGEST_ELECTION_MS = 800;
  private static final int HAND_OVER_MS = 100;

  /** Far more often than in practice, so that each run has some retries. */
  private static final int LOST_REPLIES_ONE_IN = 40;

  /** If it is set, every election takes as long as the longest that was measured. */
  public boolean electsSlowly;

  private final Timeline timeline;
  private final Network network;
  private final SplittableRandom random;
  private final List<Host> voters;
  private final Observations seen;
  private final List<byte[]> entries = new ArrayList<>();
  private final Map<Host, Replica> replicas = new LinkedHashMap<>();
  private @Nullable Host leader;
  private @Nullable Host successor;
  private long electionEndsMs;
  private long term;
  private int clusters = 1;

  /** When the leader last had a majority. */
  private long ledMs;

  ConsensusModel(
      Timeline timeline,
      Network network,
      SplittableRandom random,
      List<Host> voters,
      Observations seen) {
    this.timeline = timeline;
    this.network = network;
    this.random = random;
    this.voters = voters;
    this.seen = seen;
    timeline.after(0, this::watch);
  }

  /** Null during an election. */
  public @Nullable Host leader() {
    return leader;
  }

  void join(Host host, Replica replica) {
    replicas.put(host, replica);
  }

  private void watch() {
    ledMs = leader == null || canLead(leader, UNNOTICED_PAUSE_MS) ? timeline.nowMs() : ledMs;
    if (leader != null && !canLead(leader, UNNOTICED_PAUSE_MS) && !isWaitedFor(leader)) {
      leader = null;
      electionEndsMs = Long.MAX_VALUE;
      timeline.tell(() -> "the log has no leader");
    }
    if (leader == null) {
      seen.leaderless.add(timeline.nowMs());
      elect();
    }
    replicate();
    timeline.after(WATCH_MS, this::watch);
  }

  /**
   * Whether a leader that has no majority stays all the same. It steps down when its own patience
   * is over, and is replaced when that of a majority is.
   */
  private boolean isWaitedFor(Host host) {
    long unheardMs = timeline.nowMs() - ledMs;
    Predicate<Host> patient =
        voter -> replicas.containsKey(voter) && unheardMs < replicas.get(voter).patienceMs;
    return host.ranWithin(Integer.MAX_VALUE)
        && patient.test(host)
        && voters.stream().filter(patient).count() > voters.size() / 2;
  }

  /** The leader stops at once, and a voter that it reaches leads after a round of votes. */
  void handOver(Host from) {
    handOver(from, any -> true);
  }

  void handOver(Host from, Predicate<Host> wanted) {
    List<Host> successors =
        voters.stream()
            .filter(
                each -> each != from && wanted.test(each) && talk(from, each) && canLead(each, 0))
            .toList();
    if (leader == from && !successors.isEmpty()) {
      leader = null;
      successor = successors.get(random.nextInt(successors.size()));
      electionEndsMs =
          timeline.nowMs()
              + Math.min(LONGEST_ELECTION_MS, transitMs(from, successor) + HAND_OVER_MS);
      timeline.tell(() -> from + " hands the lead to " + successor);
    }
  }

  private void elect() {
    List<Host> candidates =
        voters.stream().filter(each -> canLead(each, UNNOTICED_PAUSE_MS)).toList();
    if (candidates.isEmpty()) {
      // A stall holds an election up. Only a longer absence makes it begin anew.
      boolean isHeldUp =
          electionEndsMs != Long.MAX_VALUE
              && voters.stream().anyMatch(each -> canLead(each, ELECTION_TIMEOUT_MS));
      electionEndsMs = isHeldUp ? electionEndsMs + WATCH_MS : Long.MAX_VALUE;
    } else if (electionEndsMs == Long.MAX_VALUE) {
      electionEndsMs =
          timeline.nowMs()
              + (electsSlowly
                  ? LONGEST_ELECTION_MS
                  : random.nextInt(SHORTEST_ELECTION_MS, LONGEST_ELECTION_MS));
    } else if (timeline.nowMs() >= electionEndsMs) {
      Host winner =
          candidates.contains(successor)
              ? successor
              : candidates.get(random.nextInt(candidates.size()));
      if (!requireNonNull(winner).isRunning()) {
        return;
      }
      leader = winner;
      successor = null;
      term++;
      timeline.tell(() -> leader + " leads the log");
    }
  }

  /**
   * @param pauseMs a pause shorter than this is no obstacle
   */
  private boolean canLead(Host host, int pauseMs) {
    int votes = 0;
    for (Host voter : voters) {
      int delayMs = network.way(host, voter).delayMs + network.way(voter, host).delayMs;
      boolean reached =
          host.ranWithin(pauseMs) && voter.ranWithin(pauseMs) && network.connects(host, voter);
      votes += reached && delayMs < ELECTION_TIMEOUT_MS ? 1 : 0;
    }
    return votes > voters.size() / 2;
  }

  private boolean talk(Host one, Host other) {
    return one.isRunning() && other.isRunning() && network.connects(one, other);
  }

  boolean follows(Host host) {
    return leader != null && talk(host, leader);
  }

  /** A follower that has just stalled reads them when it wakes, whether or not the leader runs. */
  private boolean isSentEntries(Host host) {
    return leader != null
        && leader.isRunning()
        && host.ranWithin(TimeBudget.SILENCE_MS)
        && network.connects(host, leader);
  }

  private void replicate() {
    replicas.forEach(
        (host, replica) -> {
          if (replica.offered < entries.size() && isSentEntries(host)) {
            int size = entries.size();
            replica.offered = size;
            long lagMs = transitMs(requireNonNull(leader), host) + random.nextInt(20);
            host.after(lagMs, () -> replica.applyUpTo(entries, size));
          }
        });
  }

  /** One attempt. It may commit without a reply. */
  void send(Host from, byte[] command, Consumer<byte[]> onReply) {
    Host asked = leader;
    if (asked == null || !network.connects(from, asked)) {
      return;
    }
    Runnable commit =
        () -> {
          byte[] reply = commit(command);
          if (network.connects(from, asked) && random.nextInt(LOST_REPLIES_ONE_IN) > 0) {
            from.after(transitMs(asked, from), () -> onReply.accept(reply));
          }
        };
    long askedTerm = term;
    timeline.after(
        transitMs(from, asked) + roundToMajorityMs() + random.nextInt(2, 30),
        () -> awaitMajority(askedTerm, new HashSet<>(), commit));
  }

  /**
   * The leader must run to read an entry, then enough followers, and then the leader again. They
   * need not run at the same moment, since a process that stands still reads its sockets when it
   * wakes.
   *
   * @param holders the voters that have the entry
   */
  private void awaitMajority(long askedTerm, Set<Host> holders, Runnable commit) {
    Host asked = leader;
    if (asked == null || term != askedTerm) {
      return;
    }
    if (asked.isRunning() || !holders.isEmpty()) {
      voters.stream()
          .filter(voter -> voter.isRunning() && network.connects(asked, voter))
          .forEach(holders::add);
    }
    if (asked.isRunning() && holders.size() > voters.size() / 2) {
      commit.run();
    } else {
      timeline.after(1, () -> awaitMajority(askedTerm, holders, commit));
    }
  }

  byte[] commit(byte[] command) {
    entries.add(command);
    timeline.addToHash(Arrays.hashCode(command));
    replicate();
    return seen.commit(entries.size(), command);
  }

  String cluster() {
    return "%016x".formatted(clusters);
  }

  /** The successor goes on in the same log, where an empty entry stands for its founding. */
  void foundSuccessor() {
    clusters++;
    commit(new byte[0]);
  }

  static byte[] apply(ClusterState state, long index, byte[] entry) {
    if (entry.length == 0) {
      state.foundFromSeal(state.catalog().members());
      return entry;
    }
    return state.apply(index, entry);
  }

  private long roundToMajorityMs() {
    return voters.stream()
        .mapToLong(
            voter -> follows(voter) ? 2 * transitMs(requireNonNull(leader), voter) : WATCH_MS)
        .sorted()
        .toArray()[voters.size() / 2];
  }

  private long transitMs(Host from, Host to) {
    return from == to ? 0 : network.transitMs(network.way(from, to)) + network.queueMs(from, to);
  }
}
