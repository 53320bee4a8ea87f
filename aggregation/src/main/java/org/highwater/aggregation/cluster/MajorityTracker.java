package org.highwater.aggregation.cluster;

import java.util.Collection;
import org.highwater.core.catalog.Member;
import org.highwater.core.time.Clock;
import org.jspecify.annotations.Nullable;

/** Whether this node reaches a majority of the voters, and since when. */
final class MajorityTracker {
  private final Clock clock;
  private volatile boolean reached;
  private long steadySinceMs;
  private long countedMs;
  private long totalSteadyMs;

  MajorityTracker(Clock clock) {
    this.clock = clock;
  }

  /** {@code self} is null if this node is not a member. */
  void count(@Nullable Member self, Collection<Peer> peers, long now) {
    int reachable = self != null && self.voter() ? 1 : 0;
    int voters = reachable;
    for (Peer peer : peers) {
      if (peer.member.voter()) {
        voters++;
        reachable += peer.reachable ? 1 : 0;
      }
    }
    boolean had = reached;
    reached = self != null && reachable > voters / 2;
    steadySinceMs = reached && had ? steadySinceMs : now;
    totalSteadyMs += reached && had ? now - Math.max(countedMs, steadySinceMs) : 0;
    countedMs = now;
  }

  /** A node that stood still for long knows no more than one that has just come back. */
  void stoodStill(long now) {
    steadySinceMs = now;
  }

  /** Safe for any thread. */
  boolean isReached() {
    return reached;
  }

  long totalSteadyMs() {
    return totalSteadyMs;
  }

  long steadyForMs() {
    return clock.monotonicMs() - steadySinceMs;
  }
}
