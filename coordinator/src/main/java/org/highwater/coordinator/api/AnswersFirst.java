package org.highwater.coordinator.api;

import java.util.concurrent.locks.LockSupport;
import org.highwater.coordinator.api.call.Backend;
import org.highwater.core.catalog.Fleet;
import org.highwater.core.time.Epochs;
import org.highwater.state.machine.ClusterState;

/**
 * Holds back a backlog of planning requests while an epoch is being published. Each change of the
 * plan costs time on the threads that answers need, so a rush would otherwise delay them by seconds
 * on full cores. See journal/isolation-between-users.md.
 */
public final class AnswersFirst implements Runnable {
  /** Lets the requests that have begun finish before the close. */
  private static final int BEFORE_CLOSE_MS = 250;

  private static final long POLL_NANOS = 25_000_000;

  private final Backend backend;

  AnswersFirst(Backend backend) {
    this.backend = backend;
  }

  /** Returns when the closing epoch has all its answers, or is past its deadline. */
  @Override
  public synchronized void run() {
    while (isPublishing(backend.state(), backend.fleet())
        && !Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(POLL_NANOS);
    }
  }

  /** Whether the closing epoch lacks answers, and is not yet past its deadline. */
  public static boolean isPublishing(ClusterState state, Fleet fleet) {
    long nowMs = fleet.clusterTimeMs();
    long closing = Epochs.at(nowMs + BEFORE_CLOSE_MS) - 1;
    return nowMs < Epochs.closeMs(closing) + Epochs.DEADLINE_MS
        && state.firstUnpublishedEpoch() == closing;
  }
}
