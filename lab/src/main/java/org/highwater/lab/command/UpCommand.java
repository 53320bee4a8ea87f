package org.highwater.lab.command;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.highwater.cli.exit.CommandException;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.launch.LabProcess;
import org.highwater.lab.launch.LabSpec;
import org.highwater.lab.launch.Roles;
import org.highwater.lab.launch.SwitchTraffic;
import org.highwater.lab.sites.SiteOptions;
import org.highwater.lab.traffic.Workload;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code up} command. Start a cluster on this machine, and leave it running. */
@Command(
    name = "up",
    sortOptions = false,
    description = {
      "Start a cluster on this machine, and leave it running.",
      "Returns when every switch is connected. DIR/cluster.json lists the token and processes."
    })
final class UpCommand implements Callable<Integer> {
  @Mixin DirectoryOption directory;

  @Option(names = "--coordinators", paramLabel = "N", description = "How many vote.")
  int coordinators = 3;

  @Option(
      names = "--non-voters",
      paramLabel = "N",
      description = "More coordinators, which do not vote.")
  int nonVoters;

  @Option(
      names = "--aggregators",
      paramLabel = "N",
      description = "As --non-voters, but the voters then take no reports.")
  int aggregators;

  @Option(
      names = "--traces",
      paramLabel = "TRACES",
      description = "Replay this directory's switch-<id>.ipfix, .pcap and .pcapng files.")
  Path traces;

  @Option(
      names = "--shift-ms",
      paramLabel = "N",
      description = "A record stamped t plays at Unix millisecond t + N.")
  long shiftMs;

  @Mixin GeneratedTrafficOptions generated;

  @Option(
      names = "--switches-per-process",
      paramLabel = "N",
      description = "Default: 1 for traces, and a profile's own number.")
  Integer switchesPerProcess;

  // On, processes can be cut off without their knowing, a gain that has no figure. It is off
  // because it needs root. Turn it on to test anything that crosses the network. See
  // journal/fault-tests.md.
  @Option(
      names = "--isolate",
      description = "Give each process a network namespace, for 'lab cut'. Needs root.")
  boolean isolate;

  @Mixin SiteOptions siteOptions;

  @Mixin CoordinatorOptions options;

  @Option(
      names = "--clock-offset",
      paramLabel = "NAME=MS",
      split = ",",
      description = "Set a process's clock ahead, or behind if negative.")
  Map<String, Long> clockOffsetsMs = new LinkedHashMap<>();

  @Option(
      names = "--coordinator-jvm",
      paramLabel = "OPTION",
      description = "A JVM option for coordinators; repeatable.")
  List<String> coordinatorJvm = new ArrayList<>();

  @Option(
      names = "--switch-jvm",
      paramLabel = "OPTION",
      description = "A JVM option for switch processes; repeatable.")
  List<String> switchJvm = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    LabSpec spec =
        withTraffic()
            .roles(Roles.of(coordinators, nonVoters, aggregators))
            .isolate(isolate)
            .sites(siteOptions.sites())
            .headroom(options.headroom)
            .retentionSeconds(options.retentionSeconds)
            .coordinatorJvmOptions(coordinatorJvm)
            .switchJvmOptions(switchJvm)
            .progress(System.err::println);
    if (switchesPerProcess != null) {
      spec.switchesPerProcess(switchesPerProcess);
    }
    clockOffsetsMs.forEach(spec::clockOffset);

    Cluster cluster = Cluster.up(spec);
    List<LabProcess> switchProcesses = cluster.switchProcesses();
    System.out.printf(
        "Up: %d coordinators, and %d switches in %d processes.%n",
        cluster.coordinators().size(),
        switchProcesses.stream()
            .mapToInt(process -> requireNonNull(process.switches()).size())
            .sum(),
        switchProcesses.size());
    cluster.apis().forEach(api -> System.out.println("  " + api));
    System.out.println("The token is in " + cluster.directory().resolve("cluster.json") + ".");
    return 0;
  }

  private LabSpec withTraffic() {
    if ((traces == null) == (generated.profile == null)) {
      throw new CommandException(ExitCode.USAGE, "give either --traces or --profile");
    }
    if (traces != null) {
      return new LabSpec(directory.path, new SwitchTraffic.Replayed(traces, shiftMs));
    }
    Workload workload = generated.workload();
    return new LabSpec(directory.path, new SwitchTraffic.Generated(workload))
        .switchesPerProcess(workload.profile().switchesPerProcess());
  }
}
