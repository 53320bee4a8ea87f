package org.highwater.lab.chaos;

import static org.highwater.lab.chaos.ProcessFaults.killAnd;
import static org.highwater.lab.chaos.ProcessFaults.names;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.highwater.core.time.Epochs;
import org.highwater.lab.history.Fault.Forgetful;

/** Coordinators that return with less than they had, or cannot write. */
final class DiskFaults {
  /** A coordinator takes a snapshot within an epoch of applying this many. */
  private static final int ENTRIES_PER_SNAPSHOT = 1_024;

  private static final int SNAPSHOT_LIMIT_MS = 60_000;

  private DiskFaults() {}

  static void empty(FaultContext stage) throws IOException, InterruptedException {
    List<String> victim = stage.anyCoordinator();
    killAnd(stage, victim, () -> stage.disks.empty(victim.get(0)));
  }

  static void torn(FaultContext stage) throws IOException, InterruptedException {
    List<String> victim = stage.anyCoordinator();
    killAnd(stage, victim, () -> stage.disks.tear(victim.get(0), stage.random));
  }

  static void corrupt(FaultContext stage) throws IOException, InterruptedException {
    List<String> victim = stage.anyCoordinator();
    killAnd(stage, victim, () -> stage.disks.corrupt(victim.get(0), stage.random));
  }

  /** One file at a time, since damage to one would hide whether the next is checked. */
  static void flipBits(FaultContext stage) throws IOException, InterruptedException {
    String victim = stage.anyCoordinator().get(0);
    List<String> kinds = new ArrayList<>();
    killAnd(stage, List.of(victim), () -> kinds.addAll(stage.disks.kindsOfFile(victim)));
    for (String kind : kinds) {
      stage.awaitReady(List.of(victim));
      killAnd(stage, List.of(victim), () -> stage.disks.flipBit(victim, kind, stage.random));
    }
  }

  /** Kills one as it takes a snapshot. It then loses its disk, and is killed as it receives one. */
  static void killAtSnapshot(FaultContext stage) throws IOException, InterruptedException {
    String victim = stage.anyCoordinator().get(0);
    String leader = stage.leader().get(0);
    Set<Path> before = stage.disks.snapshotFolders(victim);
    for (int i = 0;
        i < ENTRIES_PER_SNAPSHOT && stage.disks.snapshotFolders(victim).equals(before);
        i++) {
      stage.clients.api().addIdleEntry(leader);
    }
    killAtNextSnapshot(stage, victim, before, () -> {});
    stage.awaitRecovery();
    killAtNextSnapshot(
        stage,
        victim,
        Set.of(),
        () -> {
          stage.cluster.kill(victim);
          stage.disks.empty(victim);
          stage.cluster.restart(victim);
        });
  }

  private static void killAtNextSnapshot(
      FaultContext stage, String victim, Set<Path> before, FaultContext.Action first)
      throws IOException, InterruptedException {
    stage.impair(
        List.of(victim),
        Forgetful.KILLED,
        () -> {
          first.run();
          for (int ms = 0; stage.disks.snapshotFolders(victim).equals(before); ms++) {
            if (ms > SNAPSHOT_LIMIT_MS) {
              throw new IOException(victim + " began no snapshot");
            }
            Thread.sleep(1);
          }
          stage.cluster.kill(victim);
          stage.cluster.restart(victim);
        });
  }

  static void old(FaultContext stage) throws IOException, InterruptedException {
    List<String> victim = stage.anyCoordinator();
    copy(stage, victim.get(0));
    Thread.sleep(Epochs.LENGTH_MS);
    killAnd(stage, victim, () -> stage.disks.restoreCopy(victim.get(0)));
  }

  static void oldWhileAway(FaultContext stage, boolean reboots)
      throws IOException, InterruptedException {
    forgetWhileAway(stage, reboots, victim -> copy(stage, victim), stage.disks::restoreCopy);
  }

  static void emptyWhileAway(FaultContext stage, boolean reboots)
      throws IOException, InterruptedException {
    forgetWhileAway(stage, reboots, victim -> {}, stage.disks::empty);
  }

  /** A new machine takes a seat and saves queries. Then the old one is back, with disk and mark. */
  static void wakeReplaced(FaultContext stage) throws IOException, InterruptedException {
    Path oldMark = stage.cluster.directory().resolve("replaced.mark");
    Step replace =
        victim -> {
          killAnd(
              stage,
              List.of(victim),
              () -> {
                stage.disks.copy(victim);
                stage.disks.empty(victim);
                Files.move(
                    stage.cluster.mark(victim), oldMark, StandardCopyOption.REPLACE_EXISTING);
              });
          stage.awaitRecovery();
        };
    Step wake =
        victim -> {
          stage.disks.restoreCopy(victim);
          Files.move(oldMark, stage.cluster.mark(victim));
        };
    forgetWhileAway(stage, true, replace, wake);
  }

  private interface Step {
    void run(String coordinator) throws IOException, InterruptedException;
  }

  /**
   * The trap for a replicated log. A bare majority acknowledges some queries. One of it forgets
   * them and the rest of it goes away, so that those who remain are a majority that knows nothing.
   */
  private static void forgetWhileAway(
      FaultContext stage, boolean losesMark, Step prepare, Step forget)
      throws IOException, InterruptedException {
    List<String> order = stage.leaderFirst();
    int spare = (order.size() - 1) / 2;
    List<String> current = order.subList(0, spare);
    String forgetful = order.get(spare);
    List<String> behind = order.subList(spare + 1, order.size());
    prepare.run(forgetful);
    stage.impair(
        behind,
        Forgetful.NO,
        () -> {
          stage.cluster.kill(names(behind));
          Thread.sleep(Epochs.LENGTH_MS);
          killAnd(
              stage,
              current,
              () ->
                  stage.impair(
                      List.of(forgetful),
                      Forgetful.NO,
                      () -> {
                        stage.cluster.kill(forgetful);
                        if (losesMark) {
                          stage.cluster.powerOff(forgetful);
                        }
                        forget.run(forgetful);
                        stage.cluster.restart(names(stage.others(order, current)));
                        Thread.sleep(15_000);
                      }));
        });
  }

  static void full(FaultContext stage) throws IOException, InterruptedException {
    String victim = onOwnVolume(stage);
    stage.impair(
        List.of(victim),
        Forgetful.NO,
        () -> {
          stage.disks.fill(victim);
          Thread.sleep(15_000);
          stage.disks.makeRoom(victim);
        });
  }

  static void stalled(FaultContext stage) throws IOException, InterruptedException {
    String victim = onOwnVolume(stage);
    stage.impair(
        List.of(victim),
        Forgetful.NO,
        () -> {
          stage.disks.freeze(victim);
          Thread.sleep(stage.between(4_000, 8_000));
          stage.disks.thaw(victim);
        });
  }

  /** Every coordinator loses its memory, and with it whatever it has not synced. */
  static void cutPower(FaultContext stage) throws IOException, InterruptedException {
    for (String name : stage.coordinators()) {
      giveOwnVolume(stage, name);
    }
    killAnd(
        stage,
        stage.coordinators(),
        () -> {
          stage.cluster.powerOff(names(stage.coordinators()));
          for (String name : stage.coordinators()) {
            stage.disks.loseUnsyncedWrites(name);
          }
        });
  }

  /** The leader if it has a volume already, since the restart that gives it one deposes it. */
  private static String onOwnVolume(FaultContext stage) throws IOException, InterruptedException {
    String victim = stage.leader().get(0);
    giveOwnVolume(stage, victim);
    stage.aim();
    return victim;
  }

  private static void giveOwnVolume(FaultContext stage, String victim)
      throws IOException, InterruptedException {
    if (!stage.disks.hasOwnVolume(victim)) {
      killAnd(stage, List.of(victim), () -> stage.disks.giveOwnVolume(victim));
      stage.awaitRecovery();
    }
  }

  private static void copy(FaultContext stage, String victim)
      throws IOException, InterruptedException {
    stage.impair(
        List.of(victim),
        Forgetful.NO,
        () -> {
          stage.cluster.pause(victim);
          stage.disks.copy(victim);
          stage.cluster.resume(victim);
        });
    stage.awaitRecovery();
  }
}
