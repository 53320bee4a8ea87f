package org.highwater.wire.process;

import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Runs a task at intervals, and goes on after it has thrown anything but one of the {@link
 * FatalErrors}. An executor alone would end the task for good, and log nothing.
 */
public final class PeriodicTask implements Runnable {

  private final Runnable task;

  private PeriodicTask(Runnable task) {
    this.task = task;
  }

  /** Runs the task now, and then with this delay between runs. */
  public static Future<?> start(ScheduledExecutorService executor, long delayMs, Runnable task) {
    return executor.scheduleWithFixedDelay(
        new PeriodicTask(task), 0, delayMs, TimeUnit.MILLISECONDS);
  }

  @Override
  public void run() {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      FatalErrors.check(e);
      RepeatedFailures.OF_THIS_PROCESS.note(
          "A periodic task of the thread " + Thread.currentThread().getName(), e);
    }
  }
}
