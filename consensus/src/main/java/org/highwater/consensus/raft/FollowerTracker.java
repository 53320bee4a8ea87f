package org.highwater.consensus.raft;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.leader.LogAppender;
import org.highwater.core.time.Clock;
import org.highwater.core.time.TimeBudget;

/**
 * What a leader knows of its followers, and the linearizable reads that depend on it (the read
 * index of Ongaro's thesis, 6.4). Safe for any thread.
 *
 * <p>Ratis's own read index skips the round of heartbeats when nothing was committed since the last
 * round, so a leader that was deposed while paused could confirm a stale state. Here every read
 * waits for heartbeats that were sent after it arrived.
 */
public final class FollowerTracker {
  /** A successor must have answered within an election timeout and a round trip. */
  private static final long RESPONSIVE_NANOS =
      TimeUnit.MILLISECONDS.toNanos(TimeBudget.ELECTION_TIMEOUT_MS);

  private static final long ALIVE_NANOS = TimeUnit.MILLISECONDS.toNanos(TimeBudget.SILENCE_MS);

  /** One follower of this node in one term. */
  public interface Follower {
    String name();

    long term();

    /** The last entry that the follower has acknowledged. */
    long matchIndex();

    /** The follower still accepted this leader at some moment after this one. */
    long acceptedNanos();

    void sendHeartbeatNow();

    /** Ratis no longer takes it for a newcomer. */
    void markCaughtUp() throws IOException;
  }

  private record Read(long term, long index, long askedNanos, CompletableFuture<Long> result) {}

  private final RatisServer server;
  private final QuorumContact contact;
  private final Clock clock;
  private final Set<Follower> followers = ConcurrentHashMap.newKeySet();
  private final Deque<Read> reads = new ArrayDeque<>();

  /** The newest for each name. One is among the followers only once its thread runs. */
  private final Map<String, LogAppender> appenders = new ConcurrentHashMap<>();

  private volatile boolean commitOverdue;

  FollowerTracker(RatisServer server, QuorumContact contact) {
    this.server = server;
    this.contact = contact;
    this.clock = server.context().clock();
  }

  void onCreated(LogAppender appender) {
    appenders.put(appender.getFollowerId().toString(), appender);
  }

  void add(Follower follower) {
    followers.add(follower);
  }

  void remove(Follower follower) {
    followers.remove(follower);
  }

  /**
   * Call it before a change of members, while none is under way. Ratis 3.3.0 takes a listener that
   * was added in this term for a newcomer until the term ends. The change would wait for such a
   * one, and if it is down, stop sending the log to all of them.
   */
  public void settleListeners() throws IOException {
    Set<String> listeners = server.members().listeners().keySet();
    for (Follower follower : followers) {
      if (listeners.contains(follower.name())) {
        follower.markCaughtUp();
      }
    }
  }

  /**
   * Call it before a change of members, while none is under way. A leader of Ratis 3.3.0 that is
   * elected during a removal keeps its appender for the removed member. Adding that one again would
   * then fail, and so would every later change in the term.
   */
  public void dropRemoved() {
    Set<String> members = server.members().everyone().keySet();
    appenders.forEach(
        (name, appender) -> {
          if (!members.contains(name) && appenders.remove(name, appender) && appender.isRunning()) {
            // This stops and forgets it, and starts another only for a member.
            appender.getLeaderState().restart(appender);
          }
        });
  }

  /** The latest moment at which a majority is known to have accepted this node in that term. */
  long quorumNanos(long term) {
    long[] times =
        server.members().voters().keySet().stream()
            .mapToLong(name -> heardFrom(name, term))
            .sorted()
            .toArray();
    return times.length == 0
        ? Heartbeat.NEVER
        : Math.min(clock.monotonicNanos(), times[(times.length - 1) / 2]);
  }

  private long heardFrom(String name, long term) {
    long heard = name.equals(server.name()) ? Long.MAX_VALUE : Heartbeat.NEVER;
    for (Follower follower : followers) {
      if (follower.term() == term && follower.name().equals(name)) {
        heard = Math.max(heard, follower.acceptedNanos());
      }
    }
    return heard;
  }

  /** An index at or after everything that any leader has committed so far. */
  CompletableFuture<Long> readIndex() {
    CompletableFuture<Long> result = new CompletableFuture<>();
    synchronized (this) {
      long term = server.info().getCurrentTerm();
      if (!server.info().isLeaderReady()) {
        return CompletableFuture.failedFuture(new IOException("not the leader"));
      }
      reads.add(new Read(term, server.commitIndex(), clock.monotonicNanos(), result));
    }
    followers.forEach(Follower::sendHeartbeatNow);
    review();
    return result;
  }

  /** Whether this leader's next commit should long have come. */
  public void setCommitOverdue(boolean overdue) {
    commitOverdue = overdue;
  }

  /** What a node must have applied to be current. None is, under a leader that commits nothing. */
  long dueIndex() {
    return server.commitIndex() + (commitOverdue ? 1 : 0);
  }

  public synchronized void review() {
    DivisionInfo info = server.info();
    long term = info.getCurrentTerm();
    long heard = info.isLeaderReady() ? quorumNanos(term) : Heartbeat.NEVER;
    boolean leading = info.isLeader() && info.isAlive() && info.getCurrentTerm() == term;
    if (leading && heard != Heartbeat.NEVER) {
      contact.onQuorum(heard, dueIndex());
    }
    for (Read read; (read = reads.peek()) != null; reads.remove()) {
      if (!leading || read.term() != term) {
        read.result().completeExceptionally(new IOException("no longer the leader"));
      } else if (heard > read.askedNanos()) {
        read.result().complete(read.index());
      } else {
        break;
      }
    }
  }

  /** Whether the other voters that have answered lately are a majority without this one. */
  public boolean othersCanElect() {
    Set<String> voters = server.members().voters().keySet();
    long since = clock.monotonicNanos() - ALIVE_NANOS;
    long alive =
        followers.stream()
            .filter(follower -> follower.acceptedNanos() > since)
            .map(Follower::name)
            .filter(voters::contains)
            .distinct()
            .count();
    return alive > voters.size() / 2;
  }

  /** Whether this node and the voters that answer it now are a majority. */
  public boolean hearsMajority(long term) {
    return quorumNanos(term) > clock.monotonicNanos() - RESPONSIVE_NANOS;
  }

  /** The voter best placed to lead instead. */
  public Optional<Follower> successor() {
    Set<String> voters = server.members().voters().keySet();
    return followers.stream()
        .filter(follower -> voters.contains(follower.name()) && isResponsive(follower.name()))
        .max(Comparator.comparingLong(Follower::matchIndex));
  }

  boolean isResponsive(String name) {
    long roundTripNanos =
        TimeUnit.MILLISECONDS.toNanos(server.context().links().longestRoundTripMs());
    long since = clock.monotonicNanos() - RESPONSIVE_NANOS - roundTripNanos;
    return followers.stream()
        .anyMatch(follower -> follower.name().equals(name) && follower.acceptedNanos() > since);
  }
}
