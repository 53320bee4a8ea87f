package org.highwater.lab.command;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.highwater.core.json.QueryJson;
import org.highwater.core.time.Epochs;
import org.highwater.lab.mix.StandardMix;
import org.highwater.lab.traffic.TraceWriter;
import org.highwater.lab.traffic.Workload;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * The {@code generate} command. Write a workload as IPFIX traces, one for each switch, with its
 * queries.
 */
@Command(
    name = "generate",
    description = "Write a workload as IPFIX traces, one for each switch, with its queries.")
final class GenerateCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(names = "--out", required = true, paramLabel = "DIR", description = "Where to write.")
  private Path out;

  @Option(
      names = "--workload",
      paramLabel = "SPEC",
      defaultValue = "demo,seed=1",
      description =
          "A profile with its settings and events, such as wide,seed=7,switches=200,flood=6+3."
              + " The traces begin at its start epoch, 0 by default.")
  private String workloadSpec;

  @Option(names = "--epochs", defaultValue = "12", description = "How many epochs of 5 s.")
  private int epochs;

  @Option(
      names = "--queries",
      defaultValue = "500",
      description = "How many queries of the standard mix to write to queries.jsonl.")
  private int queries;

  @Override
  public Integer call() throws IOException {
    Workload workload = Workload.parse(workloadSpec);
    long records = TraceWriter.write(workload, epochs, out);
    writeMix(workload, queries, out.resolve("queries.jsonl"));
    PrintWriter stdout = spec.commandLine().getOut();
    stdout.printf("Wrote %,d records of %d switches to %s.%n", records, workload.switches(), out);
    long firstEpoch = Epochs.at(System.currentTimeMillis()) + 6;
    stdout.printf(
        "To play them from about 30 s from now: highwater lab up --dir DIR --traces %s"
            + " --shift-ms %d%n",
        out, Epochs.startMs(firstEpoch - workload.startEpoch()));
    return 0;
  }

  static void writeMix(Workload workload, int queries, Path file) throws IOException {
    Files.write(
        file,
        StandardMix.queries(workload, queries).stream()
            .map(query -> QueryJson.write(query).toString())
            .toList());
  }
}
