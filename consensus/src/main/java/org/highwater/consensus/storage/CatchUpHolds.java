package org.highwater.consensus.storage;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.highwater.core.time.Clock;

/**
 * What a leader keeps for the followers that are catching up by snapshot: that snapshot, and every
 * entry after it. Otherwise a copy that outlasts the next snapshots would begin again for ever.
 *
 * <p>A hold is a lease (Gray and Cheriton, 1989) that progress renews, so a follower that dies
 * cannot fill the leader's disk. Safe for any thread.
 */
public final class CatchUpHolds {
  /** The follower checks and loads the whole snapshot in this time. Chosen by hand. */
  static final long LEASE_MS = 10 * 60_000;

  private record Hold(long index, long renewedMs) {}

  private final Map<String, Hold> byFollower = new HashMap<>();
  private final Clock clock;
  private final BooleanSupplier diskIsShort;

  /**
   * @param diskIsShort while it is, nothing is held, since the leader's own work comes first
   */
  CatchUpHolds(Clock clock, BooleanSupplier diskIsShort) {
    this.clock = clock;
    this.diskIsShort = diskIsShort;
  }

  /** Keeps the snapshot at this index, if there is one, and the entries after it. */
  public synchronized void hold(String follower, long index) {
    byFollower.put(follower, new Hold(index, clock.monotonicMs()));
  }

  /**
   * The follower has the log up to this index. Its hold ends once that reaches the latest snapshot.
   */
  public synchronized void advance(String follower, long index, long latestSnapshotIndex) {
    Hold hold = byFollower.get(follower);
    if (hold != null && index > hold.index()) {
      hold(follower, index);
    }
    if (index >= latestSnapshotIndex) {
      byFollower.remove(follower);
    }
  }

  /** The indexes that are held now. */
  public synchronized Set<Long> indexes() {
    byFollower.values().removeIf(hold -> clock.monotonicMs() - hold.renewedMs() > LEASE_MS);
    return byFollower.isEmpty() || diskIsShort.getAsBoolean()
        ? Set.of()
        : byFollower.values().stream().map(Hold::index).collect(Collectors.toSet());
  }

  /** A new run of the Raft server has no follower yet. */
  public synchronized void clear() {
    byFollower.clear();
  }
}
