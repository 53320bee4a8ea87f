package org.highwater.consensus.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Seeded faults while every node writes and reads. Each round strikes any number of nodes at once,
 * and harms the disks of at most a minority. Afterwards the cluster must come back by itself, with
 * every acknowledged note in its place, and no read may have missed an earlier acknowledgement.
 *
 * <p>For a long run: {@code -Dlog.rounds=100 -Dlog.voters=5 -Dlog.seed=2}.
 */
@Execution(ExecutionMode.CONCURRENT)
class RandomFaultsIT {
  private enum Fault {
    KILL,
    STOP,
    FREEZE,
    WIPE,
    ROLL_BACK
  }

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final Random random = new Random(Long.getLong("log.seed", 1));
  private final Map<Node, Path> oldDisks = new HashMap<>();

  @ParameterizedTest(name = "with reboots: {0}")
  @ValueSource(booleans = {false, true})
  void nothingAcknowledgedIsLostOrMissed(boolean reboots) throws Exception {
    try (Cluster cluster = new Cluster(directory, Integer.getInteger("log.voters", 3)).form();
        Workload load = new Workload(cluster)) {
      for (int round = Integer.getInteger("log.rounds", 3); round > 0; round--) {
        Thread.sleep(random.nextInt(500));
        String faults = strike(cluster, reboots);
        long started = System.nanoTime();
        cluster.assertNothingLost();
        System.out.printf(
            ">> %s: whole after %d ms, %d notes%n",
            faults, (System.nanoTime() - started) / 1_000_000, cluster.acknowledgedCount());
        assertThat(load.staleReads()).isEmpty();
      }
    }
  }

  private String strike(Cluster cluster, boolean reboots) throws Exception {
    List<Node> victims = new ArrayList<>(cluster.nodes);
    Collections.shuffle(victims, random);
    victims = victims.subList(0, 1 + random.nextInt(victims.size()));
    int disksLeftToHarm = cluster.nodes.size() / 2;
    Map<Node, Fault> faults = new HashMap<>();
    for (Node victim : victims) {
      Fault fault = Fault.values()[random.nextInt(Fault.values().length)];
      if (fault.compareTo(Fault.WIPE) >= 0 && disksLeftToHarm-- <= 0) {
        fault = Fault.KILL;
      }
      faults.put(victim, fault);
      inflict(fault, victim);
      if (reboots && !victim.running()) {
        victim.powerOff();
      }
      Thread.sleep(random.nextInt(3) == 0 ? 0 : random.nextInt(700));
    }
    String description = victims.stream().map(node -> faults.get(node) + " " + node).toList() + "";
    Collections.shuffle(victims, random);
    for (Node victim : victims) {
      if (victim.running()) {
        victim.thaw();
      } else {
        victim.start();
      }
      Thread.sleep(random.nextInt(3) == 0 ? 0 : random.nextInt(3_000));
    }
    return description;
  }

  private void inflict(Fault fault, Node victim) throws IOException {
    switch (fault) {
      case FREEZE -> victim.freeze();
      case STOP -> victim.stop();
      default -> victim.kill();
    }
    if (fault == Fault.ROLL_BACK && oldDisks.containsKey(victim)) {
      victim.swapDisk(oldDisks.remove(victim));
    } else if (fault == Fault.WIPE) {
      victim.wipe();
    } else if (!victim.running() && !oldDisks.containsKey(victim)) {
      oldDisks.put(victim, victim.copyDisk());
    }
  }
}
