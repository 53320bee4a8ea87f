package org.highwater.consensus.transport;

import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a task at intervals, and goes on after it has thrown. An executor alone would end the task
 * for good, and log nothing.
 */
public final class PeriodicTask implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(PeriodicTask.class);

  private final Runnable task;
  private boolean failing;

  private PeriodicTask(Runnable task) {
    this.task = task;
  }

  /** Runs the task now, and then with this delay between runs. */
  public static Future<?> start(ScheduledExecutorService executor, int delayMs, Runnable task) {
    return executor.scheduleWithFixedDelay(
        new PeriodicTask(task), 0, delayMs, TimeUnit.MILLISECONDS);
  }

  @Override
  public void run() {
    try {
      task.run();
      failing = false;
    } catch (RuntimeException | Error e) {
      if (!failing) {
        LOG.error("A periodic task of the log failed, and will run again", e);
      }
      failing = true;
    }
  }
}
