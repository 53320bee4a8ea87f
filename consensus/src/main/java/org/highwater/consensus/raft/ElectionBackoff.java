package org.highwater.consensus.raft;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicInteger;
import org.highwater.core.time.Epochs;

/**
 * Lengthens the election timeout when elections come in a row. Ratis's timeouts are fixed, and on
 * starved processors or a lossy link, each winner is deposed before it has committed anything. So
 * after several short terms, this node withholds its pre-vote until the last winner has been silent
 * for longer.
 *
 * <p>It also lengthens the rounds of voting while terms pass with no winner, as they do when a vote
 * takes longer to sync than a round lasts. A node that {@linkplain #onStart starts} has just timed
 * its disk, and allows for that before any round has failed.
 *
 * <p>The report path sees an overload before any election has failed, and then asks for the same
 * {@linkplain #setPatience patience} in advance.
 *
 * <p>The constants were chosen by hand.
 */
final class ElectionBackoff {
  private static final int WINDOW_MS = 30_000;

  /** A term that has lasted through a close and its merge shows that elections are not in a row. */
  private static final int STABLE_MS = 3 * Epochs.LENGTH_MS / 2;

  /** A failover may take a split vote. */
  private static final int FREE_TERMS = 2;

  private static final int STEP_MS = 500;
  private static final int MAX_EXTRA_MS = 1_000;

  /** Rounds then last up to 4 s longer. */
  private static final int MAX_DOUBLINGS = 3;

  private final Deque<Long> termsBeganMs = new ArrayDeque<>();
  private long term;
  private long heardMs;
  private long countedTerm;
  private int leaderlessTerms;
  private int syncAllowanceMs;
  private volatile boolean wonSlowly;
  private volatile int patienceMs;
  private final AtomicInteger snapshotsInTransit = new AtomicInteger();

  /** Every timeout is at least this much longer, until a leader has lasted. */
  synchronized void onStart(int syncAllowanceMs) {
    this.syncAllowanceMs = syncAllowanceMs;
  }

  void setPatience(int ms) {
    patienceMs = ms;
  }

  int patienceMs() {
    return patienceMs;
  }

  void onSnapshotBegun() {
    snapshotsInTransit.incrementAndGet();
  }

  void onSnapshotEnded() {
    snapshotsInTransit.decrementAndGet();
  }

  /**
   * How much longer than usual a leader waits for a majority's replies. A follower that is writing
   * a snapshot answers no heartbeat, and a new leader would begin its copy again.
   */
  int leadersPatienceMs() {
    if (wonSlowly) {
      return STEP_MS << MAX_DOUBLINGS;
    }
    return Math.max(patienceMs, snapshotsInTransit.get() > 0 ? MAX_EXTRA_MS : 0);
  }

  /** This node is in that term. */
  synchronized void onTerm(long latest, long nowMs) {
    if (latest > term) {
      term = latest;
      heardMs = nowMs;
      termsBeganMs.add(nowMs);
    }
  }

  synchronized void onLeaderHeard(long ofTerm, long nowMs) {
    onTerm(ofTerm, nowMs);
    countedTerm = Math.max(countedTerm, ofTerm);
    heardMs = nowMs;
    if (!termsBeganMs.isEmpty() && nowMs - termsBeganMs.getLast() > STABLE_MS) {
      termsBeganMs.clear();
    }
    if (termsBeganMs.isEmpty()) {
      syncAllowanceMs = 0;
    }
    // A winner that needed longer rounds needs longer to hear from its followers too.
    wonSlowly = !termsBeganMs.isEmpty() && (wonSlowly || leaderlessTerms > FREE_TERMS);
    leaderlessTerms = 0;
  }

  synchronized boolean withholdsPreVote(long nowMs) {
    return nowMs - heardMs < extraTimeoutMs(nowMs);
  }

  /** How much longer than usual a leader and its followers may not hear each other. */
  synchronized int extraTimeoutMs(long nowMs) {
    termsBeganMs.removeIf(beganMs -> nowMs - beganMs > WINDOW_MS);
    return Math.max(
        Math.max(patienceMs, syncAllowanceMs),
        Math.min(MAX_EXTRA_MS, STEP_MS * (termsBeganMs.size() - FREE_TERMS)));
  }

  /** How much longer than usual a round of voting, and the wait before it, may be in this term. */
  synchronized int extraRoundMs(long currentTerm) {
    if (currentTerm > countedTerm) {
      // The term in which this node starts is not a failed election.
      leaderlessTerms += countedTerm == 0 ? 0 : 1;
      countedTerm = currentTerm;
    }
    return extraRoundMs();
  }

  /** How much longer than usual a leader may go without a majority's replies, for all reasons. */
  synchronized int allowanceMs(long nowMs) {
    return extraTimeoutMs(nowMs) + extraRoundMs() + leadersPatienceMs();
  }

  private int extraRoundMs() {
    int failed = leaderlessTerms - FREE_TERMS;
    return Math.max(
        syncAllowanceMs, failed <= 0 ? 0 : STEP_MS << Math.min(failed - 1, MAX_DOUBLINGS));
  }
}
