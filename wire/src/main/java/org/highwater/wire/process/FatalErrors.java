package org.highwater.wire.process;

import java.util.Objects;
import java.util.concurrent.RejectedExecutionException;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which failures end a service, so that its supervisor starts a new process.
 *
 * <ul>
 *   <li>A thread that ends with an exception does, since nothing else would do that thread's work.
 *   <li>So does any exception of an {@link #essential} task.
 *   <li>Wherever it is caught, so does a lack of memory, or a class that has failed to load. The
 *       JVM's ExitOnOutOfMemoryError covers neither direct buffers nor threads.
 * </ul>
 */
public final class FatalErrors {
  private static final Logger LOG = LoggerFactory.getLogger(FatalErrors.class);

  /** The status of ExitOnOutOfMemoryError. */
  static final int EXIT_STATUS = 3;

  /** Causes can form a circle. */
  private static final int MAX_CAUSES = 32;

  private static volatile boolean isService;

  private FatalErrors() {}

  /**
   * For a service's main method. A process that only embeds a node, as tests do, is never ended.
   */
  public static void endThisProcess() {
    isService = true;
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          if (failure instanceof RejectedExecutionException) {
            // A process that is closing has executors that take no more work.
            LOG.warn("The thread {} could not hand its work on", thread.getName(), failure);
          } else {
            end(failure);
          }
        });
  }

  /**
   * Wraps a task that the service cannot do without, for an executor that would swallow its
   * exception or stop for good.
   */
  public static Runnable essential(Runnable task) {
    return () -> {
      try {
        task.run();
      } catch (RuntimeException | Error e) {
        end(e);
      }
    };
  }

  /**
   * Runs a task for one client or one switch. Its exception is only logged, so that no request can
   * end the service.
   */
  public static void runIsolated(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      check(e);
      LOG.error("A task failed", e);
    }
  }

  /** Ends the service if memory has run out or a class has failed to load. */
  public static void check(Throwable failure) {
    if (isService
        && Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
            .limit(MAX_CAUSES)
            .anyMatch(
                cause -> cause instanceof OutOfMemoryError || cause instanceof LinkageError)) {
      end(failure);
    }
  }

  /** Halts as in a crash, since a shutdown hook could wait for the thread that has failed. */
  private static void end(Throwable failure) {
    try {
      LOG.error("This process cannot go on, and ends so that it can be started again", failure);
    } finally {
      if (isService) {
        Runtime.getRuntime().halt(EXIT_STATUS);
      }
    }
  }
}
