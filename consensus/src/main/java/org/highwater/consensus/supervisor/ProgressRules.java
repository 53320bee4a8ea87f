package org.highwater.consensus.supervisor;

import org.highwater.consensus.raft.RaftNode.Progress;
import org.highwater.consensus.raft.RaftNode.Role;

/**
 * Judges a Raft server by whether it gets anywhere. Each rule names some work that is waiting, and
 * the number that moves when such work is done. No I/O. For one thread.
 *
 * <p>Only time in which this process ran counts, so one that wakes blames nobody for its own pause.
 * The limits were chosen by hand, not measured.
 */
final class ProgressRules {
  /** With {@link Progress#allowanceMs}, this is what Ratis itself allows when it does look. */
  private static final int NO_MAJORITY_MS = 700;

  /** A leader whose own disk is behind a follower's for this long transfers the lead. */
  private static final int SLOW_DISK_MS = 700;

  /** Where all disks are slow, the lead would otherwise go round and round. */
  private static final int SLOW_DISK_GAP_MS = 15_000;

  private static final int STUCK_MS = 1_500;

  /** Longer than a round of voting, and than the two syncs of a vote on any usable disk. */
  private static final int NO_ELECTION_MS = 5_000;

  /** A longer gap between two readings was a pause of this process. */
  private static final int MAX_GAP_MS = 100;

  /** What is wrong with the server. */
  enum Verdict {
    SOUND,
    /** It leads, but no majority follows. */
    NO_MAJORITY,
    /** It leads, but writes or applies more slowly than another voter could. */
    SLOW,
    /** It leads, writes or applies nothing, and cannot name a successor or has tried in vain. */
    STUCK,
    /** It has stopped standing, or cannot save its term. */
    NO_ELECTION
  }

  private final Stall following = new Stall();
  private final Stall trailing = new Stall();
  private final Stall writing = new Stall();
  private final Stall applying = new Stall();
  private final Stall committing = new Stall();
  private final Stall electing = new Stall();
  private long readMs;
  private long awakeMs;
  private long nextSlowDiskMs;
  private long transferTerm = -1;
  private boolean commitsNothing;

  Verdict judge(Progress now, long nowMs) {
    awakeMs += Math.clamp(nowMs - readMs, 0, MAX_GAP_MS);
    readMs = nowMs;
    boolean leads = now.role() == Role.ELECTED || now.role() == Role.LEADER;
    // Ratis commits nothing that the leader has not synced, however many followers have it.
    boolean trails = leads && now.successorIndex().orElse(-1) > now.synced();
    following.note(leads, now.quorumNanos());
    trailing.note(trails && now.role() == Role.LEADER, 0);
    writing.note(trails, now.synced());
    applying.note(leads && now.committed() > now.applied(), now.applied());
    committing.note(leads && now.appended() > now.committed(), now.committed());
    electing.note(
        now.role() == Role.CANDIDATE || now.term() > now.savedTerm(),
        now.votesAsked() + now.savedTerm());

    commitsNothing = committing.exceeds(STUCK_MS + now.allowanceMs());
    if (electing.expires(NO_ELECTION_MS + now.allowanceMs())) {
      return Verdict.NO_ELECTION;
    }
    if (following.expires(NO_MAJORITY_MS + now.allowanceMs())) {
      return Verdict.NO_MAJORITY;
    }
    return now.successorIndex().isPresent() ? judgeBesideSuccessor(now) : Verdict.SOUND;
  }

  private Verdict judgeBesideSuccessor(Progress now) {
    boolean isStuck =
        applying.expires(STUCK_MS + now.patienceMs())
            || writing.expires(STUCK_MS + now.allowanceMs());
    if (isStuck && (now.role() == Role.ELECTED || now.term() == transferTerm)) {
      return Verdict.STUCK;
    }
    if (isStuck
        || (awakeMs >= nextSlowDiskMs && trailing.expires(SLOW_DISK_MS + now.patienceMs()))) {
      transferTerm = now.term();
      nextSlowDiskMs = awakeMs + SLOW_DISK_GAP_MS;
      return Verdict.SLOW;
    }
    return Verdict.SOUND;
  }

  /** Whether it leads and has long had entries to commit, whoever is to blame. */
  boolean commitsNothing() {
    return commitsNothing;
  }

  /** The time for which work has waited while a number stood still. */
  private final class Stall {
    private long position;
    private long sinceMs;

    void note(boolean isWaiting, long latest) {
      if (!isWaiting || latest != position) {
        sinceMs = awakeMs;
      }
      position = latest;
    }

    boolean exceeds(int limitMs) {
      return awakeMs - sinceMs > limitMs;
    }

    /** It then begins anew, so that a remedy has time to work. */
    boolean expires(int limitMs) {
      boolean isOver = exceeds(limitMs);
      if (isOver) {
        sinceMs = awakeMs;
      }
      return isOver;
    }
  }
}
