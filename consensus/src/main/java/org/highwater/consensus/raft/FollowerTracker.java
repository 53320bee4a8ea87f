package org.highwater.consensus.raft;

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
public final class FollowerTracker {
  private static final long RESPONSIVE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
  private static final long ALIVE_NANOS = TimeUnit.MILLISECONDS.toNanos(TimeBudget.SILENCE_MS);

  private record Read(long term, long index, long askedNanos, CompletableFuture<Long> result) {}

  private final RaftNode node;
  private final Set<HeartbeatSender> pulses = ConcurrentHashMap.newKeySet();
  private final Deque<Read> reads = new ArrayDeque<>();

  FollowerTracker(RaftNode node) {
    this.node = node;
  }

  void add(HeartbeatSender pulse) {
    pulses.add(pulse);
  }

  void remove(HeartbeatSender pulse) {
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
    for (HeartbeatSender pulse : pulses) {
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
    pulses.forEach(HeartbeatSender::beatNow);
    review();
    return result;
  }

  public synchronized void review() {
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
  public boolean othersCanElect() {
    Set<String> voters = node.roster().voters().keySet();
    long since = System.nanoTime() - ALIVE_NANOS;
    long alive =
        pulses.stream()
            .filter(pulse -> pulse.acceptedNanos() > since)
            .map(HeartbeatSender::name)
            .filter(voters::contains)
            .distinct()
            .count();
    return alive > voters.size() / 2;
  }

  /** The voter best placed to lead instead. */
  public Optional<HeartbeatSender> successor() {
    Set<String> voters = node.roster().voters().keySet();
    long since = System.nanoTime() - RESPONSIVE_NANOS;
    return pulses.stream()
        .filter(pulse -> voters.contains(pulse.name()) && pulse.acceptedNanos() > since)
        .max(Comparator.comparingLong(HeartbeatSender::matchIndex));
  }
}
