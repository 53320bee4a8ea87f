package org.highwater.lab.command;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.highwater.cli.exit.CommandException;
import org.highwater.lab.compare.BytesComparison;
import org.highwater.lab.compare.SideBySideRun;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.launch.LabSpec;
import org.highwater.lab.launch.SwitchTraffic;
import org.highwater.lab.traffic.Workload;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code compare} command. Measure Highwater against packet sampling on the same traffic. */
@Command(
    name = "compare",
    sortOptions = false,
    description = "Measure Highwater against packet sampling on the same traffic.")
final class CompareCommand implements Callable<Integer> {
  /** What is compared. */
  enum Subject {
    PMACCT,
    BYTES
  }

  @Spec CommandSpec spec;

  @Parameters(
      arity = "0..1",
      paramLabel = "WHAT",
      description =
          "pmacct: keys, bytes, CPU and wait against nfacctd, which must be installed, and lossless"
              + " samplers. bytes: upstream bytes against sampling tuned to the same accuracy.")
  Subject subject = Subject.PMACCT;

  @Mixin GeneratedTrafficOptions generated;

  @Option(names = "--epochs", paramLabel = "N", description = "How many are measured.")
  int epochs = 12;

  @Option(
      names = "--samples-per-second",
      paramLabel = "N",
      description = "The most that pmacct is sent, so that it keeps up.")
  int samplesPerSecond = 150_000;

  @Option(
      names = "--sets",
      split = ",",
      paramLabel = "SET",
      description = "For bytes: which of the mix's sums to measure, one set after another.")
  List<String> sets = List.of("none", "heavy-prefixes", "unfiltered", "all");

  @Option(names = "--dir", paramLabel = "DIR", description = "Default: a new temporary one.")
  Path directory;

  @Option(
      names = "--cluster",
      paramLabel = "CLUSTER_JSON",
      description = "For bytes: use this running cluster, and the workload in the file.")
  Path clusterFile;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (clusterFile != null) {
      compareOnRunningCluster();
      return 0;
    }
    if (generated.profile == null) {
      generated.profile =
          subject == Subject.BYTES ? "wide" : "wide,switches=200,spread-proportional,spread-scan";
    }
    if (directory == null) {
      directory = Files.createTempDirectory("highwater-compare-");
    }
    Workload workload = generated.workload();
    LabSpec lab =
        new LabSpec(directory, new SwitchTraffic.Generated(workload))
            .switchesPerProcess(workload.profile().switchesPerProcess())
            .progress(System.err::println);
    PrintWriter out = spec.commandLine().getOut();
    System.err.println("starting " + workload + " in " + directory);
    if (subject == Subject.BYTES) {
      BytesComparison comparison = new BytesComparison(workload, sets);
      TemporaryCluster.use(lab, directory, cluster -> comparison.run(cluster, epochs, out));
    } else {
      SideBySideRun comparison = new SideBySideRun(workload, epochs, samplesPerSecond);
      TemporaryCluster.use(lab, directory, cluster -> comparison.run(cluster, directory));
      comparison.print(out);
    }
    return 0;
  }

  private void compareOnRunningCluster() throws IOException, InterruptedException {
    if (subject != Subject.BYTES) {
      throw new CommandException(ExitCode.USAGE, "only bytes can be compared on a running cluster");
    }
    Cluster cluster =
        Cluster.open(
            requireNonNull(
                Files.isDirectory(clusterFile)
                    ? clusterFile
                    : clusterFile.toRealPath().getParent()));
    Workload workload =
        cluster
            .workload()
            .orElseThrow(() -> new CommandException("that cluster plays traces, not a workload"));
    new BytesComparison(workload, sets).run(cluster, epochs, spec.commandLine().getOut());
  }
}
