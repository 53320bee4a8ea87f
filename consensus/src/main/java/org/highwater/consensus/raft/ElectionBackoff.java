package org.highwater.consensus.raft;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Slows elections down when they come in a row. Ratis's timeouts are fixed, and on starved
 * processors or a link that drops packets, each winner is deposed before it has committed anything.
 * So after several new terms, this node backs no challenger until the last winner has been silent
 * for longer. Only trial votes are withheld, which to Raft is a lost message.
 */
final class ElectionBackoff {
  private static final int MEMORY_MS = 30_000;

  /** A failover may take a split vote. */
  private static final int USUAL_TERMS = 2;

  private static final int STEP_MS = 500;
  private static final int MAX_MS = 1_000;

  private final Deque<Long> termsBeganMs = new ArrayDeque<>();
  private long term;
  private long heardMs;

  /** This node is in that term. */
  synchronized void sawTerm(long latest, long nowMs) {
    if (latest > term) {
      term = latest;
      heardMs = nowMs;
      termsBeganMs.add(nowMs);
    }
  }

  synchronized void heardLeader(long ofTerm, long nowMs) {
    sawTerm(ofTerm, nowMs);
    heardMs = nowMs;
  }

  synchronized boolean withholdsTrialVote(long nowMs) {
    return nowMs - heardMs < patienceMs(nowMs);
  }

  /** How much longer than usual a leader and its followers may not hear each other. */
  synchronized int patienceMs(long nowMs) {
    termsBeganMs.removeIf(beganMs -> nowMs - beganMs > MEMORY_MS);
    return Math.max(0, Math.min(MAX_MS, STEP_MS * (termsBeganMs.size() - USUAL_TERMS)));
  }
}
