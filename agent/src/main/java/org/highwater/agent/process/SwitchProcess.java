package org.highwater.agent.process;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.highwater.agent.SwitchHost;
import org.highwater.agent.SwitchSettings;
import org.highwater.agent.config.SwitchConfig;
import org.highwater.agent.warmup.WarmUp;
import org.highwater.core.time.Clock;
import org.highwater.traffic.Sources;
import org.highwater.traffic.TraceException;
import org.highwater.traffic.decode.UnsuitableInputException;
import org.highwater.wire.config.ConfigException;

/**
 * The main class of {@code highwater switch --config FILE}. It stands apart from the rest of the
 * command line so that a switch's memory holds none of that.
 */
public final class SwitchProcess {
  private static final int FAILED = 1;
  private static final int BAD_CONFIGURATION = 2;

  private SwitchProcess() {}

  /** The only argument is the configuration file. */
  public static void main(String[] args) {
    System.exit(run(Path.of(args[0])));
  }

  /** Returns only when the switch has failed, with the exit code. */
  public static int run(Path configuration) {
    return host(
        () -> {
          List<SwitchConfig> configs = SwitchConfig.load(configuration);
          // Before the source is opened, as live input would be lost meanwhile.
          WarmUp.run();
          Sources sources = new Sources(Clock.SYSTEM);
          List<SwitchSettings> switches = new ArrayList<>();
          for (SwitchConfig config : configs) {
            switches.add(open(config, sources, configuration));
          }
          return switches;
        },
        Runtime.getRuntime().availableProcessors());
  }

  /** Returns only when every switch has failed, with the exit code, having said why in a line. */
  public static int run(Callable<List<SwitchSettings>> switches, int threads) {
    return host(
        () -> {
          WarmUp.run();
          return switches.call();
        },
        threads);
  }

  private static int host(Callable<List<SwitchSettings>> switches, int threads) {
    Throwable failure;
    try (SwitchHost host = start(switches.call(), threads)) {
      failure = host.awaitFailure();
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

  private static SwitchHost start(List<SwitchSettings> switches, int mostThreads)
      throws IOException {
    return SwitchHost.start(switches, Math.min(mostThreads, switches.size()));
  }

  /** In the folder that systemd gives a service for its state, or else beside the configuration. */
  private static Path stateFile(SwitchConfig config, Path file, String suffix) {
    String name = "switch-" + config.id() + suffix;
    String folder = System.getenv("STATE_DIRECTORY");
    return folder == null ? file.resolveSibling(name) : Path.of(folder, name);
  }

  private static SwitchSettings open(SwitchConfig config, Sources sources, Path file)
      throws IOException {
    try {
      return new SwitchSettings(
          config.id(),
          config.coordinators(),
          config.tls(),
          sources.open(
              config.source(),
              config.options(),
              config.maxSamplingRate(),
              stateFile(config, file, ".streams")),
          config.revokedSerials(),
          stateFile(config, file, ".revoked"));
    } catch (IllegalArgumentException e) {
      throw new ConfigException(file + ": source: " + e.getMessage());
    }
  }
}
