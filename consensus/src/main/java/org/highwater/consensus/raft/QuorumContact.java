package org.highwater.consensus.raft;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.highwater.core.time.Clock;

/**
 * Knows whether this node has lately had proof that a majority follows its leader, and whether it
 * has applied what was committed then. That decides whether it reports itself ready. It is no
 * lease: a read never relies on it. Safe for any thread.
 */
public final class QuorumContact {
  /** Longer than the 720 ms allowed for an election, so that a failover does not show. */
  private static final long MAX_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(1_000);

  /** A state that is further behind the commits is not served. Chosen by hand: half an epoch. */
  private static final long MAX_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(2_500);

  private record Proof(long nanos, long commit) {}

  private final LongSupplier appliedIndex;
  private final Clock clock;
  private final Deque<Proof> unapplied = new ArrayDeque<>();
  private long contactNanos = Heartbeat.NEVER;
  private long currentNanos = Heartbeat.NEVER;

  QuorumContact(LongSupplier appliedIndex, Clock clock) {
    this.appliedIndex = appliedIndex;
    this.clock = clock;
  }

  /** At that moment a majority followed a leader that had committed no more than this. */
  synchronized void onQuorum(long nanos, long commit) {
    if (nanos > contactNanos && nanos <= clock.monotonicNanos()) {
      contactNanos = nanos;
      unapplied.add(new Proof(nanos, commit));
      advance();
    }
  }

  public synchronized boolean inContact() {
    return contactNanos > clock.monotonicNanos() - MAX_SILENCE_NANOS;
  }

  public synchronized boolean isCurrent() {
    advance();
    return currentNanos > clock.monotonicNanos() - MAX_LAG_NANOS;
  }

  private void advance() {
    long tooOld = clock.monotonicNanos() - MAX_LAG_NANOS;
    for (Proof proof; (proof = unapplied.peek()) != null; unapplied.remove()) {
      if (proof.commit() <= appliedIndex.getAsLong()) {
        currentNanos = proof.nanos();
      } else if (proof.nanos() > tooOld) {
        break;
      }
    }
  }
}
