package org.highwater.lab.command;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.time.TimeBudget;
import org.highwater.lab.bench.recorded.FleetPart;
import org.highwater.lab.bench.recorded.FleetRecorder;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.launch.FleetDirectory;
import org.highwater.lab.launch.FleetMachine;
import org.highwater.lab.launch.FleetMachine.Usage;
import org.highwater.lab.launch.Roles;
import org.highwater.lab.recording.Playlist;
import org.highwater.lab.recording.SealDelays;
import org.highwater.lab.traffic.Workload;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A lab on many machines. Each command acts on the machine that it is run on. */
@Command(
    name = "fleet",
    description = {
      "Run a lab on many machines.",
      "Prepare a directory, copy it to each machine, and start that machine's part there."
    },
    subcommands = {
      FleetCommand.Prepare.class,
      FleetCommand.StartCoordinator.class,
      FleetCommand.StartSwitches.class,
      FleetCommand.Admit.class,
      FleetCommand.Tally.class,
      FleetCommand.RecordPart.class,
      FleetCommand.Play.class,
      FleetCommand.Wait.class,
      FleetCommand.ShowUsage.class,
      FleetCommand.Stop.class,
    })
final class FleetCommand {
  private static final String DATA = "This machine's data directory.";
  private static final String PART = "Every Nth switch from id K on; at most about 4,000.";

  @Command(
      name = "prepare",
      description = "Write a fleet's authority, certificates and cluster.json.")
  static final class Prepare implements Callable<Integer> {
    @Mixin DirectoryOption directory;

    @Option(
        names = "--coordinators",
        required = true,
        split = ",",
        paramLabel = "HOST:PORT",
        description = "The voters. Each takes its port, for the API, and the next three.")
    List<String> voters;

    @Option(
        names = "--non-voters",
        split = ",",
        paramLabel = "HOST:PORT",
        description = "Numbered after the voters.")
    List<String> nonVoters = new ArrayList<>();

    @Option(
        names = "--aggregators",
        split = ",",
        paramLabel = "HOST:PORT",
        description = "As --non-voters, but the voters then take no reports.")
    List<String> aggregators = new ArrayList<>();

    @Option(
        names = "--round-trip-ms",
        paramLabel = "MS",
        description = "The longest round trip between two machines. Default: ${DEFAULT-VALUE}.")
    int roundTripMs = TimeBudget.DEFAULT.roundTripMs();

    @Option(
        names = "--sites",
        split = ",",
        paramLabel = "N|NAME",
        description =
            "How many sites to deal the coordinators over in turn, or the site of each coordinator in their order. Switches find their nearest.")
    List<String> sites = new ArrayList<>();

    @Mixin GeneratedTrafficOptions traffic;
    @Mixin CoordinatorOptions options;

    @Override
    public Integer call() throws IOException {
      Workload workload = traffic.workload();
      FleetDirectory.prepare(
          directory.path,
          Stream.of(voters, nonVoters, aggregators).flatMap(List::stream).toList(),
          Roles.of(voters.size(), nonVoters.size(), aggregators.size()),
          sites,
          workload,
          options.headroom,
          options.retentionSeconds,
          roundTripMs);
      System.out.println("Prepared " + directory.path + " for " + workload + ".");
      return 0;
    }
  }

  /** What both kinds of process need. */
  static final class StartOptions {
    @Mixin DirectoryOption directory;

    @Option(names = "--data", required = true, paramLabel = "DIR", description = DATA)
    Path data;

    @Option(
        names = "--logs",
        paramLabel = "DIR",
        description = "Default: logs/ in the data directory.")
    Path logs;

    @Option(names = "--jvm", paramLabel = "OPTION", description = "A JVM option; repeatable.")
    List<String> jvm = new ArrayList<>();
  }

  @Command(name = "coordinator", description = "Start or restart one coordinator here.")
  static final class StartCoordinator implements Callable<Integer> {
    @Mixin StartOptions start;

    @Option(
        names = "--index",
        required = true,
        paramLabel = "N",
        description = "Its place in the list, from 0.")
    int index;

    @Option(
        names = "--new",
        description = "Form a new cluster. Leave out to restart, with any disk.")
    boolean isNew;

    @Override
    public Integer call() throws IOException {
      new FleetMachine(start.data, start.logs)
          .startCoordinator(FleetDirectory.open(start.directory.path), index, isNew, start.jvm);
      return 0;
    }
  }

  @Command(
      name = "switches",
      description = "Start switches here, and wait until they are connected.")
  static final class StartSwitches implements Callable<Integer> {
    @Mixin StartOptions start;

    @Option(
        names = "--range",
        required = true,
        paramLabel = "A-B",
        description = "Their ids. Running ones are left alone.")
    String range;

    @Option(names = "--switches-per-process", paramLabel = "N")
    int perProcess = 1;

    @Option(names = "--workload", paramLabel = "SPEC", description = "Instead of the prepared one.")
    String workload;

    @Option(names = "--lagging", paramLabel = "IDS", description = "These seal a minute late.")
    String lagging = "";

    @Override
    public Integer call() throws IOException {
      FleetDirectory fleet = FleetDirectory.open(start.directory.path);
      int started =
          new FleetMachine(start.data, start.logs)
              .startSwitches(
                  fleet,
                  DeviceSet.parse(range),
                  perProcess,
                  workload == null ? fleet.workload() : Workload.parse(workload),
                  DeviceSet.parse(lagging),
                  start.jvm,
                  System.err::println);
      System.out.println("Started " + started + " processes.");
      return 0;
    }
  }

  @Command(
      name = "admit",
      description = "Make the plan of a recorded run, before the directory is copied.")
  static final class Admit implements Callable<Integer> {
    @Mixin DirectoryOption directory;

    @Option(
        names = "--queries",
        required = true,
        paramLabel = "N",
        description = "Of the standard mix.")
    int queries;

    @Override
    public Integer call() throws IOException {
      if (queries < 1) {
        throw new IllegalArgumentException("--queries must be at least 1");
      }
      int admitted =
          FleetRecorder.admit(FleetDirectory.open(directory.path), queries, System.err::println);
      System.out.println("Admitted " + admitted + " of " + queries + " queries.");
      return 0;
    }
  }

  @Command(
      name = "tally",
      description = "Count this machine's switches' traffic, for the others' recordings.")
  static final class Tally implements Callable<Integer> {
    @Mixin DirectoryOption directory;

    @Option(names = "--part", required = true, paramLabel = "K/N", description = PART)
    String part;

    @Option(
        names = "--tallies",
        required = true,
        paramLabel = "DIR",
        description = "Where its file goes.")
    Path tallies;

    @Override
    public Integer call() throws IOException {
      FleetRecorder.tally(
          FleetDirectory.open(directory.path), FleetPart.parse(part), tallies, System.err::println);
      return 0;
    }
  }

  @Command(name = "record", description = "Record the reports of this machine's switches.")
  static final class RecordPart implements Callable<Integer> {
    @Mixin DirectoryOption directory;

    @Option(names = "--data", required = true, paramLabel = "DIR", description = DATA)
    Path data;

    @Option(names = "--part", required = true, paramLabel = "K/N", description = PART)
    String part;

    @Option(
        names = "--tallies",
        required = true,
        paramLabel = "DIR",
        description = "With the file of every other part.")
    Path tallies;

    @Override
    public Integer call() throws IOException {
      FleetRecorder.record(
          FleetDirectory.open(directory.path),
          FleetPart.parse(part),
          tallies,
          new FleetMachine(data, null).recording(),
          System.err::println);
      return 0;
    }
  }

  @Command(
      name = "play",
      description = "Connect the switches that were recorded here, and play their reports.")
  static final class Play implements Callable<Integer> {
    @Mixin StartOptions start;

    @Option(names = "--part", required = true, paramLabel = "K/N", description = PART)
    String part;

    @Option(
        names = "--first-epoch",
        required = true,
        paramLabel = "EPOCH",
        description = "Unix time over 5 s; the same on every machine.")
    long firstEpoch;

    @Option(names = "--smooth", description = "No switch seals late.")
    boolean smooth;

    @Override
    public Integer call() throws IOException {
      FleetDirectory fleet = FleetDirectory.open(start.directory.path);
      int started =
          new FleetMachine(start.data, start.logs)
              .startPlayers(
                  fleet,
                  FleetPart.parse(part).among(fleet.workload().switches()),
                  Playlist.calmFrom(firstEpoch),
                  smooth
                      ? SealDelays.NONE
                      : SealDelays.of(fleet.workload(), SealDelays.USUAL_ALWAYS_LATE_MS),
                  start.jvm);
      System.out.println("Started " + started + " processes.");
      return 0;
    }
  }

  @Command(name = "wait", description = "Wait until every coordinator sees every switch.")
  static final class Wait implements Callable<Integer> {
    @Mixin DirectoryOption directory;

    @Override
    public Integer call() throws IOException {
      Cluster.open(directory.path).awaitHealthy();
      return 0;
    }
  }

  @Command(name = "usage", description = "Show the memory and CPU time of the processes here.")
  static final class ShowUsage implements Callable<Integer> {
    @Option(names = "--data", required = true, paramLabel = "DIR", description = DATA)
    Path data;

    @Option(names = "--json", description = "List every process.")
    boolean json;

    @Override
    public Integer call() throws IOException {
      List<Usage> usage = new FleetMachine(data, null).usage();
      if (json) {
        System.out.println(toJson(usage));
      } else if (usage.isEmpty()) {
        System.out.println("Nothing is running.");
      } else {
        summarise("coordinator", usage);
        summarise("switch", usage);
      }
      return 0;
    }

    private static void summarise(String role, List<Usage> all) {
      List<Usage> usage = all.stream().filter(each -> each.name().startsWith(role)).toList();
      if (!usage.isEmpty()) {
        System.out.printf(
            "%d %s processes: resident %.1f MB median, %.1f MB largest, %.1f MB largest ever;"
                + " %.1f s of CPU in all%n",
            usage.size(),
            role,
            sorted(usage, Usage::residentBytes)[usage.size() / 2] / 1e6,
            sorted(usage, Usage::residentBytes)[usage.size() - 1] / 1e6,
            sorted(usage, Usage::peakResidentBytes)[usage.size() - 1] / 1e6,
            usage.stream().mapToLong(each -> each.cpuTime().toMillis()).sum() / 1e3);
      }
    }

    private static long[] sorted(List<Usage> usage, ToLongFunction<Usage> figure) {
      return usage.stream().mapToLong(figure).sorted().toArray();
    }

    private static ArrayNode toJson(List<Usage> usage) {
      ArrayNode list = JsonNodeFactory.instance.arrayNode();
      for (Usage each : usage) {
        list.addObject()
            .put("name", each.name())
            .put("pid", each.pid())
            .put("resident_bytes", each.residentBytes())
            .put("peak_resident_bytes", each.peakResidentBytes())
            .put("cpu_ms", each.cpuTime().toMillis());
      }
      return list;
    }
  }

  @Command(name = "stop", description = "Stop the processes here, and keep their files.")
  static final class Stop implements Callable<Integer> {
    @Option(names = "--data", required = true, paramLabel = "DIR", description = DATA)
    Path data;

    @Override
    public Integer call() throws IOException {
      System.out.println("Stopped " + Cluster.down(data) + " processes.");
      return 0;
    }
  }
}
