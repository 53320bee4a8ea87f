package org.highwater.wire.process;

import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a task at intervals, and goes on after it has thrown anything but one of the {@link
 * FatalErrors}. An executor alone would end the task for good, and log nothing.
 */
public final class PeriodicTask implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(PeriodicTask.class);

  private final Runnable task;
  private boolean failing;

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
      failing = false;
    } catch (RuntimeException | Error e) {
      FatalErrors.check(e);
      if (!failing) {
        LOG.error("A periodic task failed, and will run again", e);
      }
      failing = true;
    }
  }
}
