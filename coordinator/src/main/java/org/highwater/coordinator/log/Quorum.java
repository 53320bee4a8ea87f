package org.highwater.coordinator.log;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.server.DivisionInfo;
import org.highwater.core.time.TimeBudget;

/**
 * What a leader knows of its followers, and the reads that depend on it.
 *
 * <p>Ratis's linearizable read skips the round of heartbeats when nothing was committed since the
 * last round, so a leader that was deposed while frozen would vouch for stale state. Here every
 * read waits for heartbeats sent after it arrived.
 */
final class Quorum {
  private static final long RESPONSIVE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
  private static final long ALIVE_NANOS = TimeUnit.MILLISECONDS.toNanos(TimeBudget.SILENCE_MS);

  /** What a leader knows of one follower. */
  interface Follower {
    String name();

    long term();

    long matchIndex();

    long acceptedNanos();

    void beatNow();
  }

  private record Read(long term, long index, long askedNanos, CompletableFuture<Long> result) {}

  private final RaftNode node;
  private final Set<Follower> pulses = ConcurrentHashMap.newKeySet();
  private final Deque<Read> reads = new ArrayDeque<>();

  Quorum(RaftNode node) {
    this.node = node;
  }

  void add(Follower pulse) {
    pulses.add(pulse);
  }

  void remove(Follower pulse) {
    pulses.remove(pulse);
  }

  /** The latest moment at which a majority is known to have accepted this node in that term. */
  long heardNanos(long term) {
    long heard = System.nanoTime();
    for (Set<String> voters : node.roster().electorates()) {
      long[] times = voters.stream().mapToLong(name -> heardFrom(name, term)).sorted().toArray();
      heard = Math.min(heard, times.length == 0 ? Heartbeat.NEVER : times[(times.length - 1) / 2]);
    }
    return heard;
  }

  private long heardFrom(String name, long term) {
    long heard = name.equals(node.name()) ? Long.MAX_VALUE : Heartbeat.NEVER;
    for (Follower pulse : pulses) {
      if (pulse.term() == term && pulse.name().equals(name)) {
        heard = Math.max(heard, pulse.acceptedNanos());
      }
    }
    return heard;
  }

  /** An index at or after everything that any leader has committed so far. */
  CompletableFuture<Long> readIndex() {
    CompletableFuture<Long> result = new CompletableFuture<>();
    synchronized (this) {
      long term = node.info().getCurrentTerm();
      if (!node.info().isLeaderReady()) {
        return CompletableFuture.failedFuture(new IOException("not the leader"));
      }
      reads.add(new Read(term, node.commitIndex(), System.nanoTime(), result));
    }
    pulses.forEach(Follower::beatNow);
    review();
    return result;
  }

  synchronized void review() {
    DivisionInfo info = node.info();
    long term = info.getCurrentTerm();
    long heard = info.isLeaderReady() ? heardNanos(term) : Heartbeat.NEVER;
    boolean leading = info.isLeader() && info.isAlive() && info.getCurrentTerm() == term;
    if (leading && heard != Heartbeat.NEVER) {
      node.touch().record(heard, node.commitIndex());
    }
    for (Read read; (read = reads.peek()) != null; reads.remove()) {
      if (!leading || read.term() != term) {
        read.result().completeExceptionally(new IOException("no longer the leader"));
      } else if (heard >= read.askedNanos()) {
        read.result().complete(read.index());
      } else {
        break;
      }
    }
  }

  /** Whether the other voters that have answered lately are a majority without this one. */
  boolean othersCanElect() {
    Set<String> voters = node.roster().voters().keySet();
    long since = System.nanoTime() - ALIVE_NANOS;
    long alive =
        pulses.stream()
            .filter(pulse -> pulse.acceptedNanos() > since)
            .map(Follower::name)
            .filter(voters::contains)
            .distinct()
            .count();
    return alive > voters.size() / 2;
  }

  /** The voter best placed to lead instead. */
  Optional<Follower> successor() {
    Set<String> voters = node.roster().voters().keySet();
    long since = System.nanoTime() - RESPONSIVE_NANOS;
    return pulses.stream()
        .filter(pulse -> voters.contains(pulse.name()) && pulse.acceptedNanos() > since)
        .max(Comparator.comparingLong(Follower::matchIndex));
  }
}
