package org.highwater.lab.chaos;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.time.Epochs;
import org.highwater.lab.backlog.BacklogWatch;
import org.highwater.lab.backlog.UnhealthySetup;
import org.highwater.lab.history.RecordFiles;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.launch.LabSpec;
import org.highwater.lab.launch.SwitchTraffic;
import org.highwater.lab.sites.Sites;
import org.highwater.lab.switches.Input;
import org.highwater.lab.traffic.Event;
import org.highwater.lab.traffic.Workload;

/**
 * Starts a cluster, breaks it again and again under the standard mix, and records what its clients
 * see. The seed fixes the traffic, the order of the faults, their moments in the epoch and their
 * lengths; who leads at the time is up to the cluster.
 *
 * @param kinds dealt like a deck of cards, so that each comes once before any comes twice
 * @param live whether traffic reaches the switches through pipes and sockets, some of them flawed
 * @param attack whether an attacker floods the API and misuses a switch's key all the while
 * @param windows whether windows, limits and thresholds by label stand beside the mix
 * @param unhealthy whether the fleet has the {@link UnhealthySetup}
 */
public record Chaos(
    Path directory,
    long seed,
    int coordinators,
    Workload traffic,
    int switchesPerProcess,
    int queries,
    List<FaultKind> kinds,
    int faults,
    boolean isolate,
    boolean live,
    boolean attack,
    boolean windows,
    Sites sites,
    boolean unhealthy) {

  /** A storm a minute. With the next constant, a third of the epochs are storms. */
  private static final int STORM_EVERY_EPOCHS = 12;

  private static final int STORM_EPOCHS = 4;

  /** How many epochs of storms are scheduled for each fault. */
  private static final int EPOCHS_PER_FAULT = 6;

  /**
   * A switch on flow exports seals an epoch up to 25 s late, and admission needs its statistics.
   */
  private static final int EPOCHS_TO_EXPORTS_STATS = 8;

  /** Below this many an epoch, compiling each restarted process costs more than the traffic. */
  private static final int LIGHT_RECORDS = 1_000_000;

  public Chaos {
    if (coordinators < 3) {
      throw new IllegalArgumentException("faults need at least 3 coordinators");
    }
    if (attack && isolate) {
      throw new IllegalArgumentException(
          "--isolate puts the switches' port out of an attacker's reach");
    }
    if (unhealthy && (live || attack || kinds.contains(FaultKind.FORCED_START))) {
      throw new IllegalArgumentException(
          "--unhealthy goes with neither --live, --attack nor forced-start");
    }
    for (FaultKind kind : kinds) {
      if (!kind.isPossible(isolate, sites)) {
        throw new IllegalArgumentException(
            kind + (kind.needsSites() ? " needs --sites" : " needs --isolate, as root"));
      }
    }
  }

  /** With the standard mix alone, in one site. */
  public Chaos(
      Path directory,
      long seed,
      int coordinators,
      Workload traffic,
      int switchesPerProcess,
      int queries,
      List<FaultKind> kinds,
      int faults,
      boolean isolate,
      boolean live,
      boolean attack) {
    this(
        directory,
        seed,
        coordinators,
        traffic,
        switchesPerProcess,
        queries,
        kinds,
        faults,
        isolate,
        live,
        attack,
        false,
        Sites.ONE,
        false);
  }

  /** Leaves nothing running. The logs stay in the directory, beside the record. */
  public RecordFiles run(Consumer<String> progress) throws IOException, InterruptedException {
    Workload workload = withStorms();
    RecordFiles files = new RecordFiles(directory.resolve("record"));
    LabSpec spec =
        new LabSpec(directory, new SwitchTraffic.Generated(workload, input()))
            .coordinators(coordinators)
            .switchesPerProcess(switchesPerProcess)
            .isolate(isolate)
            .sites(sites)
            .progress(progress);
    if (unhealthy) {
      new UnhealthySetup(traffic.switches()).applyTo(spec, DeviceSet.EMPTY, queries);
    }
    if (traffic.nominalRecords() < LIGHT_RECORDS) {
      spec.lightLoad();
    }
    try (Cluster cluster = Cluster.up(spec);
        Disks disks = new Disks(cluster);
        Clients clients =
            new Clients(
                Target.read(directory.resolve("cluster.json")), workload, live, queries, files)) {
      Thread cleaner = new Thread(() -> abandon(cluster, disks));
      Runtime.getRuntime().addShutdownHook(cleaner);
      if (attack) {
        clients.addAttacker(directory);
      }
      // Admission sizes its envelopes by recent traffic, so it is shown a whole epoch first.
      sleepUntilClose(live ? EPOCHS_TO_EXPORTS_STATS : 2);
      clients.start();
      sleepUntilClose(3);
      try (BacklogWatch backlogs =
          unhealthy ? new BacklogWatch(cluster.apis(), cluster.token()) : null) {
        inject(cluster, disks, clients, files, progress);
        if (backlogs != null) {
          clients.addBacklogs(
              backlogs.awaitFinished(Epochs.at(System.currentTimeMillis()), progress));
        }
      }
      sleepUntilClose(2);
      clients.finish(seed);
      Runtime.getRuntime().removeShutdownHook(cleaner);
    }
    return files;
  }

  private Input input() {
    if (!live) {
      return Input.DIRECT;
    }
    return attack ? Input.FLAWED_LIVE_WITH_HELD_FLOWS : Input.FLAWED_LIVE;
  }

  private void inject(
      Cluster cluster, Disks disks, Clients clients, RecordFiles files, Consumer<String> progress)
      throws IOException, InterruptedException {
    Random random = new Random(seed);
    List<FaultKind> deck = new ArrayList<>();
    for (int number = 1; number <= faults; number++) {
      if (deck.isEmpty()) {
        deck.addAll(kinds);
        Collections.shuffle(deck, random);
      }
      FaultKind kind = deck.remove(0);
      progress.accept("%s fault %d of %d: %s".formatted(Instant.now(), number, faults, kind));
      FaultContext stage =
          new FaultContext(cluster, disks, clients, files, number, kind, random.nextLong());
      if (windows && number == 1) {
        new ChangeFaults(stage).useWindows();
      }
      kind.inject(stage);
      if (!stage.awaitRecovery()) {
        progress.accept("the cluster did not recover; no more faults");
        return;
      }
      // Two faults in one epoch would excuse more than either does.
      sleepUntilClose(1);
      Thread.sleep(500);
    }
  }

  /** A third of the epochs, and so of the faults, fall in a storm. */
  private Workload withStorms() {
    Workload workload = traffic;
    long first = Epochs.at(System.currentTimeMillis()) + STORM_EVERY_EPOCHS;
    for (int after = 0; after < faults * EPOCHS_PER_FAULT; after += STORM_EVERY_EPOCHS) {
      workload = workload.with(new Event(Event.Kind.STORM_UP, first + after, STORM_EPOCHS));
    }
    return workload;
  }

  private static void sleepUntilClose(int closes) throws InterruptedException {
    long nowMs = System.currentTimeMillis();
    Thread.sleep(Epochs.startMs(Epochs.at(nowMs) + closes) - nowMs);
  }

  private static void abandon(Cluster cluster, Disks disks) {
    try (cluster) {
      disks.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
