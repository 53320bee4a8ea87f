package org.highwater.consensus.raft;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/** When this node last had proof of a majority, and when its state was last known to be current. */
public final class QuorumContact {
  /** Longer than nearly every failover, so that those do not show. */
  private static final long CONTACT_NANOS = TimeUnit.MILLISECONDS.toNanos(1_000);

  private static final long LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(2_500);

  private record Proof(long nanos, long commit) {}

  private final Replica replica;
  private final Deque<Proof> unapplied = new ArrayDeque<>();
  private long contactNanos = Heartbeat.NEVER;
  private long currentNanos = Heartbeat.NEVER;

  QuorumContact(Replica replica) {
    this.replica = replica;
  }

  /** At that moment a majority followed a leader that had committed no more than this. */
  synchronized void record(long nanos, long commit) {
    if (nanos > contactNanos && nanos <= System.nanoTime()) {
      contactNanos = nanos;
      unapplied.add(new Proof(nanos, commit));
      settle();
    }
  }

  public synchronized boolean inContact() {
    return contactNanos > System.nanoTime() - CONTACT_NANOS;
  }

  public synchronized boolean current() {
    settle();
    return currentNanos > System.nanoTime() - LAG_NANOS;
  }

  private void settle() {
    long tooOld = System.nanoTime() - LAG_NANOS;
    for (Proof proof; (proof = unapplied.peek()) != null; unapplied.remove()) {
      if (proof.commit() <= replica.applied()) {
        currentNanos = proof.nanos();
      } else if (proof.nanos() > tooOld) {
        break;
      }
    }
  }
}
