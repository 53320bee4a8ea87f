package org.highwater.admission.decision;

import java.util.function.LongSupplier;
import org.highwater.admission.stats.StatsCoverage;

/**
 * Whether verdicts may rest on the present snapshot. A pause of the process ends that trust, since
 * a storm may have begun meanwhile. It shows as a gap in the ticks, so a request sees it even if it
 * is the first thing to run afterwards. Safe for any thread.
 */
final class SnapshotTrust {
  private final LongSupplier monotonicMs;
  private long tickedMs;
  private long untilMs = Long.MIN_VALUE;

  /** Whether there has been a pause since the present look at the statistics began. */
  private boolean paused;

  SnapshotTrust(LongSupplier monotonicMs) {
    this.monotonicMs = monotonicMs;
    tickedMs = monotonicMs.getAsLong();
  }

  /** Call it several times a second, from a thread that does no long work. */
  synchronized void tick() {
    long nowMs = monotonicMs.getAsLong();
    if (nowMs - tickedMs > StatsCoverage.GAP_MS) {
      paused = true;
      withdraw();
    }
    tickedMs = nowMs;
  }

  /** Returns whether the process was paused since the look before began. */
  synchronized boolean beginLook() {
    tick();
    boolean wasPaused = paused;
    paused = false;
    return wasPaused;
  }

  /** Ends a look that found the snapshot whole and up to date. */
  synchronized void renew() {
    tick();
    if (!paused) {
      untilMs = tickedMs + StatsCoverage.TRUSTED_MS;
      notifyAll();
    }
  }

  synchronized void withdraw() {
    untilMs = Long.MIN_VALUE;
  }

  synchronized boolean holds() {
    tick();
    return tickedMs <= untilMs;
  }

  /** As {@link #holds}, but waits up to so long for it. */
  synchronized boolean await(long timeoutMs) {
    long deadlineMs = monotonicMs.getAsLong() + timeoutMs;
    try {
      while (!holds() && tickedMs < deadlineMs) {
        wait(deadlineMs - tickedMs);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return holds();
  }
}
