package org.highwater.wire.process;

import java.util.Objects;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a service after an error that only a new process mends: memory has run out, or a class has
 * failed to load and never will. The JVM's ExitOnOutOfMemoryError covers neither direct buffers nor
 * threads. Netty and the executors swallow errors, so their callers {@link #check} them.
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
          check(failure);
          LOG.error("The thread {} has failed", thread.getName(), failure);
        });
  }

  /** Halts, as in a crash, if that failure or one of its causes is fatal. */
  public static void check(Throwable failure) {
    if (isService
        && Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
            .limit(MAX_CAUSES)
            .anyMatch(
                cause -> cause instanceof OutOfMemoryError || cause instanceof LinkageError)) {
      try {
        LOG.error("This process cannot go on, and ends so that it can be started again", failure);
      } finally {
        Runtime.getRuntime().halt(EXIT_STATUS);
      }
    }
  }
}
