package org.highwater.agent.process;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.highwater.agent.SwitchHost;
import org.highwater.agent.SwitchSettings;
import org.highwater.agent.config.SwitchConfig;
import org.highwater.agent.warmup.WarmUp;
import org.highwater.traffic.TraceException;
import org.highwater.traffic.decode.UnsuitableInputException;
import org.highwater.wire.config.ConfigException;
import org.highwater.wire.config.FileStamp;
import org.highwater.wire.process.FatalErrors;

/**
 * The main class of {@code highwater switch --config FILE}. It stands apart from the rest of the
 * command line so that a switch's memory holds none of that.
 */
public final class SwitchProcess {
  private static final int FAILED = 1;
  private static final int BAD_CONFIGURATION = 2;

  /** Checking a thousand routers' certificates takes seconds of processor time. */
  private static final int RETRY_SECONDS = 5;

  private SwitchProcess() {}

  /** The only argument is the configuration file. */
  public static void main(String[] args) {
    FatalErrors.endThisProcess();
    System.exit(run(Path.of(args[0])));
  }

  /** Returns only when the switch has failed, with the exit code. */
  public static int run(Path configuration) {
    return exitCodeOf(() -> follow(configuration));
  }

  /** Returns only when every switch has failed, with the exit code, having said why in a line. */
  public static int run(Callable<List<SwitchSettings>> switches, int threads) {
    return exitCodeOf(
        () -> {
          WarmUp.run();
          HeapTrimmer.start();
          List<SwitchSettings> opened = switches.call();
          try (SwitchHost host = new SwitchHost(Math.min(threads, opened.size()))) {
            host.add(opened);
            return host.failure().join();
          }
        });
  }

  private static Throwable follow(Path file) throws Exception {
    List<FileStamp> stamp = FileStamp.of(List.of(file));
    List<SwitchConfig> configs = SwitchConfig.load(file);
    // Before the source is opened, as live input would be lost meanwhile.
    WarmUp.run();
    HeapTrimmer.start();
    try (SwitchHost host = new SwitchHost(Runtime.getRuntime().availableProcessors())) {
      ConfiguredSwitches switches = new ConfiguredSwitches(file, stamp, configs, host);
      while (true) {
        try {
          return host.failure().get(switches.follow() ? 1 : RETRY_SECONDS, TimeUnit.SECONDS);
        } catch (TimeoutException stillRunning) {
          // It is time for another look at the file.
        }
      }
    }
  }

  /**
   * @param switches runs them, and returns or throws what stopped them
   */
  private static int exitCodeOf(Callable<Throwable> switches) {
    Throwable failure;
    try {
      failure = switches.call();
    } catch (Exception e) {
      failure = e;
    }
    if (failure instanceof UncheckedIOException wrapped) {
      failure = wrapped.getCause();
    }
    if (failure instanceof NoSuchFileException missing) {
      System.err.println("highwater: " + missing.getFile() + ": no such file");
    } else if (failure instanceof IOException
        || failure instanceof TraceException
        || failure instanceof IllegalArgumentException) {
      System.err.println("highwater: " + failure.getMessage());
    } else {
      System.err.println("highwater: " + failure);
      requireNonNull(failure).printStackTrace();
    }
    return failure instanceof ConfigException || failure instanceof UnsuitableInputException
        ? BAD_CONFIGURATION
        : FAILED;
  }
}
