package org.highwater.aggregation.report;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.process.FatalErrors;

/**
 * Hands what switches send to the owning thread, which collects it at each tick, so that no message
 * has to wake it. It takes a slice at a time. However much is waiting, ticks and peers' messages
 * get their turn between slices, so an overloaded coordinator does not look dead. Its port bounds
 * it, by reading no more from a socket whose messages are waiting here.
 */
final class SwitchInbox implements Executor {
  /** Chosen by judgement: so many messages take well under a tick. */
  private static final int SLICE = 128;

  private final Queue<Runnable> waiting = new ConcurrentLinkedQueue<>();

  private final Executor owner;

  /** An empty task, which waits its turn like a message. These belong to the owning thread. */
  private boolean probing;

  private boolean draining;
  private long probeWaitMs;
  private long lastWaitMs;
  private long askedMs;

  SwitchInbox(Executor owner) {
    this.owner = owner;
  }

  @Override
  public void execute(Runnable task) {
    waiting.add(task);
  }

  /**
   * How long messages wait here, without the time in which the owning thread stood still. That
   * thread calls it at every tick.
   */
  long waitMs(long nowMs) {
    if (probing) {
      probeWaitMs += Math.min(TimeBudget.HEARTBEAT_MS, nowMs - askedMs);
    } else {
      lastWaitMs = probeWaitMs;
      probeWaitMs = 0;
      probing = true;
      execute(() -> probing = false);
    }
    askedMs = nowMs;
    return Math.max(lastWaitMs, probeWaitMs);
  }

  /** Takes a slice now, and the rest between the owning thread's other tasks. */
  void drain() {
    if (!draining) {
      runSlice();
    }
  }

  private void runSlice() {
    Runnable task;
    for (int run = 0; run < SLICE && (task = waiting.poll()) != null; run++) {
      FatalErrors.runIsolated(task);
    }
    draining = !waiting.isEmpty();
    if (draining) {
      owner.execute(this::runSlice);
    }
  }
}
