package org.highwater.aggregation.report;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Hands what switches send to the owning thread, a slice at a time. However much is waiting, ticks
 * and peers' messages get their turn between slices, so an overloaded coordinator does not look
 * dead. Its port bounds it, by reading no more from a socket whose messages are waiting here.
 */
final class SwitchInbox implements Executor {
  /** Chosen by judgement: so many messages take well under a tick. */
  private static final int SLICE = 128;

  private final Queue<Runnable> waiting = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean scheduled = new AtomicBoolean();
  private final Executor owner;

  SwitchInbox(Executor owner) {
    this.owner = owner;
  }

  @Override
  public void execute(Runnable task) {
    waiting.add(task);
    schedule();
  }

  private void schedule() {
    if (!waiting.isEmpty() && scheduled.compareAndSet(false, true)) {
      owner.execute(this::runSlice);
    }
  }

  private void runSlice() {
    try {
      Runnable task;
      for (int run = 0; run < SLICE && (task = waiting.poll()) != null; run++) {
        task.run();
      }
    } finally {
      scheduled.set(false);
      schedule();
    }
  }
}
