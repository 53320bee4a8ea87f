package org.highwater.lab.flood;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code flood} command. */
@Command(
    name = "flood",
    sortOptions = false,
    showDefaultValues = true,
    description = {
      "Time floods of ten times a threshold to a webhook, and check every early notice.",
      "Fails if a notice is false or, without faults, if over one try in 20 takes over 2 s."
    })
public final class FloodCommand implements Callable<Integer> {

  @Spec CommandSpec spec;

  @Option(names = "--dir", required = true, paramLabel = "DIR", description = "For its files.")
  Path directory;

  @Option(
      names = "--input",
      description = "One of ${COMPLETION-CANDIDATES}. CAPTURE needs root and tcpreplay.")
  FloodInput input = FloodInput.SFLOW;

  @Option(names = "--switches", paramLabel = "N", description = "A spread flood enters at all.")
  int switches = 16;

  @Option(names = "--tries", paramLabel = "N", description = "Of each shape. Each takes an epoch.")
  int tries = 20;

  @Option(
      names = "--background",
      paramLabel = "N",
      description = "Other packets or samples a second at each switch.")
  int background = 100;

  @Option(
      names = "--mix",
      paramLabel = "WORKLOAD",
      description = "First submit its standard mix. The traffic stays the trial's own.")
  @Nullable String mix;

  @Option(names = "--faults", description = "Kill and pause coordinators and switches meanwhile.")
  boolean faults;

  @Option(
      names = "--fastnetmon",
      paramLabel = "SECONDS",
      description = "Time FastNetMon instead, with this time of averaging. Its own default is 5.")
  int fastNetMon;

  @Option(names = "--seed", description = "Of the floods' moments and the samples.")
  long seed = ThreadLocalRandom.current().nextInt(1_000_000);

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (switches < 1 || tries < 1 || background < 1) {
      throw new ParameterException(spec.commandLine(), "counts must be at least 1");
    }
    if (fastNetMon > 0 && input != FloodInput.SFLOW && (input == FloodInput.PCAP || switches > 1)) {
      throw new ParameterException(
          spec.commandLine(), "--fastnetmon needs SFLOW, or CAPTURE at one switch");
    }
    FloodTrial.Settings settings =
        new FloodTrial.Settings(input, switches, tries, background, mix, faults, fastNetMon, seed);
    System.out.println(settings);
    try (FloodTrial trial = new FloodTrial(settings, directory)) {
      Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(trial)));
      FloodResult result = trial.run();
      System.out.println(result);
      return result.falseNotices().isEmpty() && (faults || result.isInTime()) ? 0 : 1;
    }
  }

  private static void stop(FloodTrial trial) {
    try {
      trial.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
