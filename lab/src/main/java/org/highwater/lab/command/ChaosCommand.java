package org.highwater.lab.command;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.highwater.cli.exit.CommandException;
import org.highwater.lab.chaos.Chaos;
import org.highwater.lab.chaos.Clients;
import org.highwater.lab.chaos.FaultKind;
import org.highwater.lab.chaos.Target;
import org.highwater.lab.history.RecordFiles;
import org.highwater.lab.mix.StandardMix;
import org.highwater.lab.sites.SiteOptions;
import org.highwater.lab.sites.Sites;
import org.highwater.lab.traffic.Workload;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * The {@code chaos} command. Break a cluster under load, record what its clients see, and check
 * every promise.
 */
@Command(
    name = "chaos",
    sortOptions = false,
    description = {
      "Break a cluster under load, record what its clients see, and check every promise.",
      "Exits with 1 if one was broken. With --cluster it only records, while you cause the faults;"
          + " then run 'lab check'."
    })
final class ChaosCommand implements Callable<Integer> {
  private static final String TRAFFIC = "wide,switches=25,load=0.25";

  @Mixin DirectoryOption directory;

  @Option(
      names = "--seed",
      paramLabel = "S",
      description = "Of faults and traffic; a new one for each run.")
  long seed = ThreadLocalRandom.current().nextInt(1_000_000);

  @Option(names = "--coordinators", paramLabel = "N", description = "3 or 5.")
  int coordinators = 3;

  @Option(names = "--faults", paramLabel = "N", description = "How many (default: each kind once).")
  Integer faults;

  @Option(
      names = "--kinds",
      paramLabel = "KIND",
      split = ",",
      description = "Such as kill-leader,old-disk; if none, all the usual ones that are possible.")
  List<String> kinds = List.of();

  // On, a run has faults of links and disks too. How many more bugs that finds was not measured. It
  // is off because it needs root. Turn it on to test anything that crosses the network. See
  // journal/fault-tests.md.
  @Option(
      names = "--isolate",
      description = "Add cuts, loss, and full and stalled disks. Needs root.")
  boolean isolate;

  // On, EXPORTS and SAMPLES can be checked, a gain that has no figure. It is off because switches
  // on exports are owed only a revision, so the run checks less of revision 0. Turn it on after a
  // change to live input. See journal/runs/fault-check-after-the-rewrite.md.
  @Option(
      names = "--live",
      description = "Feed switches through pipes and IPFIX over UDP, with some bad records.")
  boolean live;

  // On, five more promises are checked. It is off because the attacker never seals, so answers wait
  // for the cutoff (up to 2,411 ms in one run), which hides ordinary waits. Turn it on after a
  // change to a port, a limit or revocation. See "Checks that can fail" in
  // journal/hostile-input.md.
  @Option(
      names = "--attack",
      description =
          "Flood the API and misuse a switch's key meanwhile. With --live, one router also holds"
              + " flows back.")
  boolean attack;

  // On, WINDOWS is checked too, a gain that has no figure. It is off because the oracle then
  // replays
  // each epoch for every window that it is in. Turn it on after a change to merges, revisions or
  // lists. See journal/thresholds-by-label.md.
  @Option(
      names = "--windows",
      description = "Add queries with windows, limits and thresholds by label.")
  boolean windows;

  // On, a run shows whether backlogs end where open epochs outnumber what memory holds. It is off
  // because a run then lasts two minutes longer. Turn it on after a change to aggregation or
  // agent.uplink. See journal/unhealthy-fleet.md.
  @Option(
      names = "--unhealthy",
      description =
          "Have one dead switch, one that lags by a minute, and memory for about 20 epochs.")
  boolean unhealthy;

  @Option(names = "--workload", paramLabel = "SPEC", description = "Default: " + TRAFFIC + ".")
  String workload;

  @Option(
      names = "--switches-per-process",
      paramLabel = "N",
      description = "How many share a process.")
  int switchesPerProcess = 8;

  @Option(names = "--queries", paramLabel = "N", description = "Of the standard mix.")
  int queries = StandardMix.QUERIES;

  @Mixin SiteOptions siteOptions;

  @Mixin OracleOption oracle;

  @Option(
      names = "--cluster",
      paramLabel = "FILE",
      description = "Only record, from the running cluster of this cluster.json.")
  Path cluster;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "With --cluster: how long to record, unless DIR/stop appears first.")
  int seconds = 300;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (cluster != null && unhealthy) {
      throw new CommandException(
          ExitCode.USAGE, "--unhealthy starts a cluster of its own, so leave out --cluster");
    }
    if (cluster != null) {
      record();
      return 0;
    }
    String spec = workload == null ? TRAFFIC : workload;
    Workload traffic = Workload.parse(spec);
    Sites sites = siteOptions.sites();
    boolean isolated = isolate || sites.areSeveral();
    List<FaultKind> chosen =
        kinds.isEmpty()
            ? Stream.of(FaultKind.values())
                .filter(kind -> kind.isUsual() && kind.isPossible(isolated, sites))
                .toList()
            : kinds.stream().map(FaultKind::named).toList();
    Chaos chaos =
        new Chaos(
            directory.path,
            seed,
            coordinators,
            spec.contains(",seed=") ? traffic : traffic.withSeed(seed),
            switchesPerProcess,
            queries,
            chosen,
            faults == null ? chosen.size() : faults,
            isolated,
            live,
            attack,
            windows,
            sites,
            unhealthy);
    return CheckCommand.check(chaos.run(System.err::println), oracle);
  }

  private void record() throws IOException, InterruptedException {
    String spec =
        workload != null
            ? workload
            : RecordFiles.JSON.readTree(cluster.toFile()).path("workload").textValue();
    if (spec == null) {
      throw new CommandException(ExitCode.USAGE, cluster + " names no workload: give --workload");
    }
    Workload traffic = Workload.parse(spec);
    RecordFiles files = new RecordFiles(directory.path.resolve("record"));
    Path stop = directory.path.resolve("stop");
    Files.deleteIfExists(stop);
    try (Clients clients = new Clients(Target.read(cluster), traffic, false, queries, files)) {
      clients.start();
      System.err.println("recording; write each fault as a line of " + files.faults());
      for (int second = 0; second < seconds && Files.notExists(stop); second++) {
        Thread.sleep(1_000);
      }
      clients.finish(traffic.seed());
    }
    System.out.println("Recorded. Next: highwater lab check --dir " + directory.path);
  }
}
