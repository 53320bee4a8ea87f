package org.highwater.aggregation.cluster;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.highwater.core.catalog.Member;
import org.highwater.core.time.Clock;
import org.jspecify.annotations.Nullable;

/**
 * Whether this node reaches a majority of the voters, and since when. It also keeps the cluster's
 * time: the latest that a majority of the voters' clocks has reached.
 */
final class MajorityTracker {
  private final Clock clock;
  private volatile boolean reached;
  private volatile boolean knowsTime;
  private long steadySinceMs;

  /** Less the monotonic time, so that a step of this node's clock cannot close an epoch. */
  private volatile long clusterOffsetMs;

  MajorityTracker(Clock clock) {
    this.clock = clock;
    clusterOffsetMs = clock.unixMs() - clock.monotonicMs();
  }

  /** {@code self} is null if this node is not a member. */
  void count(@Nullable Member self, Collection<Peer> peers, long now) {
    long own = clock.unixMs() - clock.monotonicMs();
    List<Long> offsets = new ArrayList<>(self != null && self.voter() ? List.of(own) : List.of());
    int reachable = offsets.size();
    int voters = reachable;
    for (Peer peer : peers) {
      if (peer.member.voter()) {
        voters++;
        reachable += peer.reachable ? 1 : 0;
        // An unreachable peer's clock still runs as it did.
        if (peer.offset.isKnown()) {
          offsets.add(peer.offset.get());
        }
      }
    }
    boolean had = reached;
    reached = self != null && reachable > voters / 2;
    steadySinceMs = reached && had ? steadySinceMs : now;
    if (reached) {
      offsets.sort(Comparator.reverseOrder());
      clusterOffsetMs = offsets.get(voters / 2);
      knowsTime = true;
    }
  }

  /** A node that stood still for long knows no more than one that has just come back. */
  void stoodStill(long now) {
    steadySinceMs = now;
  }

  /** Safe for any thread. Until this is true, the time is that of this node's own clock. */
  boolean knowsTime() {
    return knowsTime;
  }

  /** Safe for any thread. */
  boolean isReached() {
    return reached;
  }

  long steadyForMs() {
    return clock.monotonicMs() - steadySinceMs;
  }

  /** Safe for any thread. */
  long clusterTimeMs() {
    return clock.monotonicMs() + clusterOffsetMs;
  }
}
