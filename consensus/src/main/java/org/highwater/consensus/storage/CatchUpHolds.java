package org.highwater.consensus.storage;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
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

  /**
   * On a short disk a hold delays the room that answers need. A follower may then pause for this
   * long, or for as long as it has made progress, since a load takes about as long as its copy.
   * Chosen by hand.
   */
  static final long SHORT_LEASE_MS = 60_000;

  /** How much room the leader's disk has for holds. */
  enum Room {
    AMPLE,
    /** Only for followers that make progress. */
    SHORT,
    /** The log itself needs what is left. */
    NONE
  }

  private record Hold(long index, long beganMs, long renewedMs, boolean hasMoved) {
    Hold movedTo(long next, long nowMs) {
      return new Hold(next, beganMs, nowMs, true);
    }

    boolean isMoving(long nowMs) {
      return hasMoved && nowMs - renewedMs <= Math.max(SHORT_LEASE_MS, renewedMs - beganMs);
    }
  }

  private final Map<String, Hold> byFollower = new HashMap<>();
  private final Clock clock;
  private final Supplier<Room> room;

  CatchUpHolds(Clock clock, Supplier<Room> room) {
    this.clock = clock;
    this.room = room;
  }

  /** Keeps the snapshot at this index, if there is one, and the entries after it. */
  public synchronized void hold(String follower, long index) {
    long nowMs = clock.monotonicMs();
    byFollower.put(follower, new Hold(index, nowMs, nowMs, false));
  }

  /** The follower has answered a chunk of the snapshot that is held for it. */
  public synchronized void renew(String follower) {
    byFollower.computeIfPresent(
        follower, (name, hold) -> hold.movedTo(hold.index(), clock.monotonicMs()));
  }

  /**
   * The follower has the log up to this index. Its hold ends once that reaches the latest snapshot.
   */
  public synchronized void advance(String follower, long index, long latestSnapshotIndex) {
    Hold hold = byFollower.get(follower);
    if (hold != null && index > hold.index()) {
      byFollower.put(follower, hold.movedTo(index, clock.monotonicMs()));
    }
    if (index >= latestSnapshotIndex) {
      byFollower.remove(follower);
    }
  }

  /** The indexes that are held now. */
  public synchronized Set<Long> indexes() {
    long nowMs = clock.monotonicMs();
    byFollower.values().removeIf(hold -> nowMs - hold.renewedMs() > LEASE_MS);
    if (byFollower.isEmpty()) {
      return Set.of();
    }
    Predicate<Hold> isKept =
        switch (room.get()) {
          case AMPLE -> hold -> true;
          case SHORT -> hold -> hold.isMoving(nowMs);
          case NONE -> hold -> false;
        };
    return byFollower.values().stream().filter(isKept).map(Hold::index).collect(Collectors.toSet());
  }

  /** A new run of the Raft server has no follower yet. */
  public synchronized void clear() {
    byFollower.clear();
  }
}
