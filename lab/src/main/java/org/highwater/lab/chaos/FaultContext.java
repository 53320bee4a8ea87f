package org.highwater.lab.chaos;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.highwater.core.time.Epochs;
import org.highwater.lab.history.Entry.Crash;
import org.highwater.lab.history.Fault;
import org.highwater.lab.history.Fault.Forgetful;
import org.highwater.lab.history.RecordFiles;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.launch.LabProcess;

/** What one fault works with: whom to aim at, when to strike, and how to write down what it did. */
final class FaultContext {
  /**
   * How long to wait for recovery. It is more than the checker allows, so that the checker decides.
   */
  private static final long RECOVERY_LIMIT_MS = 90_000;

  final Cluster cluster;
  final Disks disks;
  final Random random;
  final Clients clients;
  private final RecordFiles files;
  private final int number;
  private final FaultKind kind;

  interface Action {
    void run() throws IOException, InterruptedException;
  }

  FaultContext(
      Cluster cluster,
      Disks disks,
      Clients clients,
      RecordFiles files,
      int number,
      FaultKind kind,
      long seed) {
    this.cluster = cluster;
    this.disks = disks;
    this.clients = clients;
    this.files = files;
    this.number = number;
    this.kind = kind;
    this.random = new Random(seed);
  }

  Operators operators() {
    return clients.operators();
  }

  List<String> coordinators() {
    return cluster.coordinators().stream().map(LabProcess::name).toList();
  }

  /** The leader, and then the followers in a random order. */
  List<String> leaderFirst() throws InterruptedException {
    List<String> names = new ArrayList<>(coordinators());
    Collections.shuffle(names, random);
    for (String asked : names) {
      int leader = names.indexOf(clients.api().leader(asked).orElse(""));
      if (leader >= 0) {
        Collections.swap(names, 0, leader);
        break;
      }
    }
    return names;
  }

  List<String> leader() throws InterruptedException {
    return leaderFirst().subList(0, 1);
  }

  List<String> follower() throws InterruptedException {
    return leaderFirst().subList(1, 2);
  }

  List<String> anyCoordinator() throws InterruptedException {
    return random.nextBoolean() ? leader() : follower();
  }

  /** As many as can be spared, the leader among them. */
  List<String> minority() throws InterruptedException {
    return leaderFirst().subList(0, (coordinators().size() - 1) / 2);
  }

  List<String> switchProcesses() {
    return cluster.switchProcesses().stream().map(LabProcess::name).toList();
  }

  /** The last process, which has the fewest switches. */
  List<String> oneSwitch() {
    return List.of(switchProcesses().get(switchProcesses().size() - 1));
  }

  List<String> thirdOfSwitches() {
    List<String> names = new ArrayList<>(switchProcesses());
    Collections.shuffle(names, random);
    int count = 1;
    while (cluster.switchesOf(names.subList(0, count)).size()
        < cluster.switchesOf(names).size() / 3) {
      count++;
    }
    return names.subList(0, count);
  }

  List<String> others(List<String> all, List<String> without) {
    return all.stream().filter(name -> !without.contains(name)).toList();
  }

  long between(long leastMs, long mostMs) {
    return leastMs + (long) (random.nextDouble() * (mostMs - leastMs));
  }

  /**
   * Waits for the moment to strike: three times in four while an epoch is being sealed, merged and
   * committed, and otherwise anywhere in it.
   */
  void aim() throws InterruptedException {
    long afterCloseMs = random.nextInt(4) > 0 ? between(-200, 400) : between(0, Epochs.LENGTH_MS);
    Thread.sleep(Math.floorMod(afterCloseMs - System.currentTimeMillis(), Epochs.LENGTH_MS));
  }

  /** Runs an action, and writes down that these processes were out of order meanwhile. */
  void impair(List<String> processes, Forgetful forgetful, Action action)
      throws IOException, InterruptedException {
    long startMs = System.currentTimeMillis();
    action.run();
    files.append(
        new Fault(
            number,
            kind.toString(),
            startMs,
            System.currentTimeMillis(),
            processes.stream().filter(coordinators()::contains).toList(),
            cluster.switchesOf(processes).toString(),
            cluster.switchesOf(processes).isEmpty() ? Forgetful.NO : forgetful));
  }

  /** Returns false if the cluster does not recover, which the checker then reports. */
  boolean awaitRecovery() throws IOException, InterruptedException {
    return awaitReady(coordinators(), this::reviveCrashed);
  }

  /** While others are still down. If these do not get ready, the checker reports that. */
  void awaitReady(List<String> names) throws IOException, InterruptedException {
    awaitReady(names, () -> {});
  }

  private boolean awaitReady(List<String> names, Action meanwhile)
      throws IOException, InterruptedException {
    long limitMs = System.currentTimeMillis() + RECOVERY_LIMIT_MS;
    for (String coordinator : names) {
      do {
        meanwhile.run();
        if (System.currentTimeMillis() > limitMs) {
          return false;
        }
        Thread.sleep(50);
      } while (!clients.api().isReady(coordinator));
    }
    return true;
  }

  private void reviveCrashed() throws IOException, InterruptedException {
    for (LabProcess process : cluster.processes()) {
      if (cluster.handle(process.name()).isEmpty()) {
        // A process that has only just been started does not show its command yet.
        Thread.sleep(1_000);
        if (cluster.handle(process.name()).isEmpty()) {
          clients.recording().add(new Crash(process.name(), System.currentTimeMillis()));
          impair(List.of(process.name()), Forgetful.KILLED, () -> cluster.restart(process.name()));
        }
      }
    }
  }
}
