package org.highwater.lab.timeline;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code lab timeline} command. */
@Command(
    name = "timeline",
    description = "Show where the time goes between a close and its answers.",
    subcommands = {TimelineCommand.Sample.class, TimelineCommand.Show.class})
public final class TimelineCommand {
  @Command(name = "sample", description = "Record what this machine's processors do.")
  static final class Sample implements Callable<Integer> {
    @Parameters(paramLabel = "DIR", description = "The folder of this machine's recordings.")
    Path directory;

    @Option(names = "--seconds", paramLabel = "S", description = "Default: ${DEFAULT-VALUE}.")
    int seconds = 600;

    @Override
    public Integer call() throws IOException, InterruptedException {
      Path file = Files.createDirectories(directory).resolve("machine" + MachineTimes.SUFFIX);
      MachineTimes.sample(file, Duration.ofSeconds(seconds));
      return 0;
    }
  }

  @Command(name = "show", description = "Print the table of phases.")
  static final class Show implements Callable<Integer> {
    @Parameters(
        paramLabel = "DIR",
        description = "Flight recordings (*.jfr) and samples, in a folder for each machine.")
    Path directory;

    @Option(names = "--from-epoch", paramLabel = "E")
    long first;

    @Option(names = "--to-epoch", paramLabel = "E")
    long last = Long.MAX_VALUE;

    @Option(names = "--each", description = "Print a row for each epoch instead.")
    boolean each;

    @Override
    public Integer call() throws IOException {
      TimelineTable table = TimelineTable.read(directory);
      PrintWriter out = new PrintWriter(System.out, true, UTF_8);
      if (each) {
        table.printEpochs(first, last, out);
      } else {
        table.printPhases(first, last, out);
      }
      return 0;
    }
  }
}
