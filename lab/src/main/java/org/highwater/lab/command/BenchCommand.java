package org.highwater.lab.command;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import org.highwater.cli.exit.CommandException;
import org.highwater.core.answer.DeviceSet;
import org.highwater.lab.backlog.UnhealthySetup;
import org.highwater.lab.bench.Bench;
import org.highwater.lab.bench.drive.CoordinatorLoss;
import org.highwater.lab.bench.drive.Stalls;
import org.highwater.lab.bench.drive.WallClock;
import org.highwater.lab.bench.recorded.RecordedBench;
import org.highwater.lab.bench.recorded.RecordedFaultOptions;
import org.highwater.lab.bench.recorded.Recordings;
import org.highwater.lab.bench.scenario.Scenario;
import org.highwater.lab.bench.score.Scorecard;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.launch.FleetDirectory;
import org.highwater.lab.launch.LabSpec;
import org.highwater.lab.launch.Roles;
import org.highwater.lab.launch.SwitchTraffic;
import org.highwater.lab.mix.StandardMix;
import org.highwater.lab.recording.SealDelays;
import org.highwater.lab.sites.SiteOptions;
import org.highwater.lab.sites.Sites;
import org.highwater.lab.switches.Input;
import org.highwater.lab.traffic.Event;
import org.highwater.lab.traffic.Profile;
import org.highwater.lab.traffic.Workload;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * The {@code bench} command. Run a scenario on real processes, check its answers, and print what
 * clients saw.
 */
@Command(
    name = "bench",
    sortOptions = false,
    description = {
      "Run a scenario on real processes, check its answers, and print what clients saw.",
      "Starts a cluster and stops it again, unless --cluster names a running one."
    },
    exitCodeListHeading = "Exit codes:%n",
    exitCodeList = {
      "0:passed",
      "1:a wrong or missing answer, a failed request or a passed budget",
      "3:none of those, but the scenario's own criteria were not met"
    })
final class BenchCommand implements Callable<Integer> {
  private static final int CRITERIA_NOT_MET = 3;
  private static final double FULL_LINK_HEADROOM = 1.25;

  @Parameters(
      arity = "0..1",
      paramLabel = "SCENARIO",
      description =
          "standard, before-traffic, spread (or spread-even, spread-proportional, spread-scan),"
              + " storm-up, storm-down, storm-tenfold, botnet, churn, dense, dense-distinct, live or soak.")
  String scenarioName = "standard";

  @Mixin GeneratedTrafficOptions generated;

  // On, a few cores play a fleet that no one machine can run. It is off because a recording does
  // not
  // react to tuning or churn. Turn it on to load the coordinators; see journal/recorded-loads.md.
  @Option(
      names = "--recorded",
      description = "Play recorded reports to the coordinators. They are recorded on first use.")
  boolean recorded;

  // On, a recorded run shows the report path alone, at about a third of the rough fleet's
  // wait. It is off because real fleets are rough. Turn it on to time one change to the merge; see
  // journal/rough-fleet.md.
  @Option(
      names = "--smooth",
      description = "With --recorded: no switch seals late, and coordinators keep all their time.")
  boolean smooth;

  @Option(
      names = "--late-ms",
      paramLabel = "MS",
      description =
          "With --recorded: one switch in a thousand always seals so late. Default: "
              + SealDelays.USUAL_ALWAYS_LATE_MS
              + ".")
  Integer lateMs;

  @Mixin RecordedFaultOptions recordedFaults;
  @Mixin SiteOptions siteOptions;

  @Option(names = "--recordings", paramLabel = "DIR", description = "Default: run/recordings.")
  Path recordings = Path.of("run/recordings");

  @Option(
      names = "--keep-recording",
      description = "Plays a recording that other code made. Use it only if reports are unchanged.")
  boolean keepRecording;

  @Option(
      names = "--fault",
      paramLabel = "FAULT",
      description =
          "kill-leader, kill-one (a follower), kill-two (both) or lose-site (the leader's), just before a close;"
              + " or cut-then-kill-all: a site for 27 s, and later all coordinators.")
  @Nullable CoordinatorLoss fault;

  @Option(names = "--queries", paramLabel = "N", description = "Default: 500, or 2,000 on growth.")
  Integer queries;

  // On, a run shows what sliding windows cost. It is off because the standard mix is fixed. Turn it
  // on after a change to aggregation.window; see journal/sliding-windows.md.
  @Option(names = "--windows", paramLabel = "N", description = "Add so many queries with windows.")
  int windows;

  @Option(names = "--epochs", paramLabel = "N", description = "Default: the scenario's own.")
  Integer epochs;

  @Option(names = "--warm-up", paramLabel = "EPOCHS", description = "Checked, but not measured.")
  int warmUpEpochs = 4;

  // On, every epoch runs the same plan, so runs compare more closely, by how much was not measured.
  // It is off because the standard load has queries that come and go. Turn it on to time the packet
  // path, as journal/packet-path.md does.
  @Option(names = "--no-churn", description = "Leave the mix as it is.")
  boolean noChurn;

  @Option(
      names = "--oracle-seconds",
      paramLabel = "S",
      description =
          "How long to go on checking whole answers after the run. Default: 30, but a recording is counted to its end.")
  Integer oracleSeconds;

  @Option(names = "--json", paramLabel = "FILE", description = "Default: bench.json in DIR.")
  Path json;

  @Option(
      names = "--cluster",
      paramLabel = "CLUSTER_JSON",
      description = "Use this running cluster. Its workload is the one in the file, unless given.")
  Path clusterFile;

  @Option(
      names = "--first-epoch",
      paramLabel = "EPOCH",
      description = "With --recorded and --cluster: the one that 'fleet play' is given.")
  Long firstEpoch;

  @Option(
      names = "--dead",
      paramLabel = "IDS",
      description = "Switches that are dead, such as 7,100-139. They are not started.")
  String deadIds = "";

  @Option(names = "--dead-share", paramLabel = "SHARE", description = "Choose them at random.")
  double deadShare;

  // On, a run shows whether backlogs end where open epochs outnumber what memory holds. It is off
  // because a run then lasts two minutes longer. Turn it on after a change to aggregation or
  // agent.uplink. See journal/unhealthy-fleet.md.
  @Option(
      names = "--unhealthy",
      description =
          "Have one dead switch, one that lags by a minute, and memory for about 20 epochs.")
  boolean unhealthy;

  @Option(names = "--dir", paramLabel = "DIR", description = "Default: a new temporary one.")
  @Nullable Path directory;

  @Option(
      names = "--coordinators",
      paramLabel = "N",
      description = "How many vote. Default: 3, or 5 for kill-two.")
  Integer coordinators;

  @Option(names = "--non-voters", paramLabel = "N", description = "How many more do not.")
  int nonVoters;

  @Option(
      names = "--aggregators",
      paramLabel = "N",
      description = "As --non-voters, but the voters then take no reports.")
  int aggregators;

  @Option(names = "--switches-per-process", paramLabel = "N", description = "Default: by profile.")
  Integer switchesPerProcess;

  @Option(
      names = "--headroom",
      paramLabel = "FACTOR",
      description = "Default: 2; 1.25 on full links.")
  Double headroom;

  @Option(
      names = "--retention",
      paramLabel = "SECONDS",
      description = "Default: 3600; 120 for soak.")
  Integer retentionSeconds;

  @Option(
      names = "--start-seconds",
      paramLabel = "S",
      description = "The time allowed for the cluster's start when events are scheduled.")
  Integer startSeconds;

  @Option(names = "--coordinator-jvm", paramLabel = "OPTION", description = "Repeatable.")
  List<String> coordinatorJvm = new ArrayList<>();

  @Option(names = "--switch-jvm", paramLabel = "OPTION", description = "Repeatable.")
  List<String> switchJvm = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Scenario scenario = Scenario.named(scenarioName);
    if (clusterFile != null && (fault != null || unhealthy || sites().areSeveral())) {
      throw new CommandException(
          ExitCode.USAGE,
          "--fault, --unhealthy and --sites start a cluster of their own, so leave out --cluster");
    }
    if ((clusterFile != null && recorded) != (firstEpoch != null)) {
      throw new CommandException(
          ExitCode.USAGE,
          "--recorded with --cluster needs --first-epoch, and nothing else takes it");
    }
    if (lateMs != null && (!recorded || smooth || lateMs < 0)) {
      throw new CommandException(
          ExitCode.USAGE, "--late-ms is 0 or more, with --recorded and without --smooth");
    }
    coordinators = or(coordinators, fault == null ? 3 : fault.votersNeeded());
    recordedFaults.check(recorded && clusterFile == null, fault != null, coordinators);
    if (fault != null && coordinators < fault.votersNeeded()) {
      throw new CommandException(
          ExitCode.USAGE, fault + " needs at least " + fault.votersNeeded() + " coordinators");
    }
    if (fault != null
        && fault.cutsASite()
        && 2 * Math.ceilDiv(coordinators, sites().count()) >= coordinators) {
      throw new CommandException(
          ExitCode.USAGE, fault + " needs so many --sites that none has half of the voters");
    }
    Scorecard report =
        recorded
            ? (clusterFile == null ? play(scenario) : playOnFleet(scenario))
            : (clusterFile == null ? launch(scenario) : attach(scenario)).score();
    Path file = json == null ? requireNonNull(directory).resolve("bench.json") : json;
    Files.writeString(file, report.json());
    System.err.println("The figures of every epoch are in " + file + ".");
    System.out.print(report.table());
    return !report.keptPromises() ? 1 : report.metCriteria() ? 0 : CRITERIA_NOT_MET;
  }

  private Bench attach(Scenario scenario) throws IOException, InterruptedException {
    if (deadShare != 0) {
      throw new CommandException(ExitCode.USAGE, "name a running cluster's dead with --dead");
    }
    Cluster cluster = runningCluster();
    Workload workload =
        generated.profile != null
            ? Workload.parse(generated.profile)
            : cluster.workload().orElseThrow(() -> new CommandException("--workload is required"));
    Bench bench = new Bench(settings(scenario, workload), workload);
    bench.drive(cluster);
    return bench;
  }

  private Cluster runningCluster() throws IOException {
    directory = Files.isDirectory(clusterFile) ? clusterFile : clusterFile.toRealPath().getParent();
    return Cluster.open(requireNonNull(directory));
  }

  private Scorecard playOnFleet(Scenario scenario) throws IOException, InterruptedException {
    Cluster cluster = runningCluster();
    FleetDirectory fleet = FleetDirectory.open(cluster.directory());
    var bench =
        new RecordedBench(
            settings(scenario, fleet.workload()), fleet, firstEpoch, seals(fleet.workload()));
    bench.drive(cluster, Stalls.NONE);
    return bench.score();
  }

  private SealDelays seals(Workload calm) {
    return smooth
        ? SealDelays.NONE
        : SealDelays.of(calm, or(lateMs, SealDelays.USUAL_ALWAYS_LATE_MS));
  }

  private Bench launch(Scenario scenario) throws IOException, InterruptedException {
    Workload calm = calmWorkload(scenario);
    int startEpochs = or(startSeconds, 20 + calm.switches() / 100) / 5;
    Workload workload =
        scenario.plant(calm, WallClock.epoch() + startEpochs + Bench.epochsToWarm(warmUpEpochs));
    Bench bench = new Bench(settings(scenario, workload), workload);
    LabSpec spec =
        new LabSpec(
                labDirectory(),
                new SwitchTraffic.Generated(
                    workload, scenario.isLive() ? Input.LIVE : Input.DIRECT))
            .switchesPerProcess(scenario.isLive() ? 1 : workload.profile().switchesPerProcess());
    run(spec, scenario, workload, bench::drive);
    return bench;
  }

  private Scorecard play(Scenario scenario) throws IOException, InterruptedException {
    Recordings store = new Recordings(recordings, keepRecording);
    Workload calm = calmWorkload(scenario);
    if (!generated.namesSeed()) {
      calm = calm.withSeed(store.usualSeed(calm.seed()));
    }
    var bench =
        new RecordedBench(
            settings(scenario, calm),
            calm,
            headroom(scenario, calm),
            Roles.of(coordinators, nonVoters, aggregators),
            store,
            recordedFaults.applyTo(seals(calm)));
    run(
        bench.labSpec(labDirectory(), sites()),
        scenario,
        calm,
        cluster -> bench.drive(cluster, recordedFaults.stalls()));
    return bench.score();
  }

  private Workload calmWorkload(Scenario scenario) {
    if (generated.profile == null) {
      generated.profile = scenario.defaultWorkload();
    }
    Workload plain = generated.workload();
    return plain.events().stream().anyMatch(event -> event.kind() == Event.Kind.MARKERS)
        ? plain
        : plain.with(new Event(Event.Kind.MARKERS, 0, Event.FOREVER));
  }

  private Path labDirectory() throws IOException {
    if (directory == null) {
      directory = Files.createTempDirectory("highwater-bench-");
    }
    return directory;
  }

  private void run(LabSpec spec, Scenario scenario, Workload workload, TemporaryCluster.Job job)
      throws IOException, InterruptedException {
    if (switchesPerProcess != null) {
      spec.switchesPerProcess(switchesPerProcess);
    }
    spec.roles(Roles.of(coordinators, nonVoters, aggregators))
        .sites(sites())
        .dead(dead(workload))
        .headroom(headroom(scenario, workload))
        .retentionSeconds(or(retentionSeconds, scenario.defaults().retentionSeconds()))
        .coordinatorJvmOptions(coordinatorJvm)
        .switchJvmOptions(switchJvm)
        .progress(System.err::println);
    if (unhealthy) {
      new UnhealthySetup(workload.switches()).applyTo(spec, dead(workload), queries(workload));
    }
    System.err.println("starting " + workload + " in " + labDirectory());
    TemporaryCluster.use(spec, labDirectory(), job);
  }

  private Sites sites() {
    Sites sites = siteOptions.sites();
    return sites.areSeveral() ? sites.withClientsInLast() : Sites.ONE;
  }

  private double headroom(Scenario scenario, Workload workload) {
    return or(
        headroom,
        workload.profile().hasFullLinks() ? FULL_LINK_HEADROOM : scenario.defaults().headroom());
  }

  private int queries(Workload workload) {
    return or(queries, StandardMix.QUERIES * (workload.profile() == Profile.GROWTH ? 4 : 1));
  }

  private Bench.Settings settings(Scenario scenario, Workload workload) {
    UnhealthySetup setup = unhealthy ? new UnhealthySetup(workload.switches()) : null;
    DeviceSet dead = setup == null ? dead(workload) : dead(workload).plus(setup.dead());
    int stallEpochs = recordedFaults.stalls().epochs();
    return new Bench.Settings(
        scenarioName,
        queries(workload),
        windows,
        warmUpEpochs,
        or(epochs, stallEpochs > 0 ? stallEpochs : scenario.defaults().epochs()),
        !noChurn,
        dead,
        setup == null ? DeviceSet.EMPTY : setup.lagging().minus(dead),
        recorded && clusterFile == null && oracleSeconds == null
            ? RecordedBench.UNTIL_ALL_ARE_COUNTED
            : Duration.ofSeconds(or(oracleSeconds, 30)),
        clusterFile != null,
        fault,
        System.err::println);
  }

  private DeviceSet dead(Workload workload) {
    return DeviceSet.parse(deadIds).plus(randomShare(workload));
  }

  private DeviceSet randomShare(Workload workload) {
    if (!(deadShare >= 0 && deadShare < 0.5)) {
      throw new CommandException(ExitCode.USAGE, "--dead-share must be from 0 to below 0.5");
    }
    BitSet ids = new BitSet();
    new Random(workload.seed())
        .ints(0, workload.switches())
        .distinct()
        .limit(Math.round(deadShare * workload.switches()))
        .forEach(ids::set);
    return DeviceSet.copyOf(ids);
  }

  private static <T> T or(T given, T otherwise) {
    return given == null ? otherwise : given;
  }
}
