package org.highwater.consensus.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * Bad disks and new machines, while clients write and read through every node. Snapshots have many
 * chunks here, as those of a real store do.
 */
@Execution(ExecutionMode.CONCURRENT)
class UnderLoadIT {
  private static final int SNAPSHOT_MEGABYTES = 12;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void theLeaderLosesItsDiskInEveryWay() throws Exception {
    try (Cluster cluster = form();
        Workload load = new Workload(cluster)) {
      for (String file : List.of("notes", "raft-meta", "raft-meta.conf", "history", "seats")) {
        Node victim = cluster.leader();
        victim.kill();
        overwrite(victim.file(file));
        victim.start();
        assertWhole(cluster, load);
      }

      Node victim = cluster.leader();
      victim.kill();
      Path old = victim.copyDisk();
      victim.wipe();
      victim.start();
      assertWhole(cluster, load);

      victim.kill();
      victim.swapDisk(old);
      victim.start();
      assertWhole(cluster, load);
    }
  }

  @Test
  void theLeaderIsKilledWhileItSendsASnapshot() throws Exception {
    try (Cluster cluster = form();
        Workload load = new Workload(cluster)) {
      Node leader = cluster.leader();
      Node wiped = cluster.others(leader).get(0);
      wiped.kill();
      wiped.wipe();
      startUntilItReceivesASnapshot(wiped);
      leader.kill();
      leader.start();
      assertWhole(cluster, load);
    }
  }

  /** The leader keeps trying meanwhile, so the node can return in the middle of an attempt. */
  @Test
  void aNodeIsKilledAgainAndAgainWhileItReceivesASnapshot() throws Exception {
    try (Cluster cluster = form();
        Workload load = new Workload(cluster)) {
      Node wiped = cluster.others(cluster.leader()).get(0);
      for (int i = 0; i < 8; i++) {
        wiped.kill();
        wiped.wipe();
        startUntilItReceivesASnapshot(wiped);
      }
      assertWhole(cluster, load);
      assertThat(wiped.output().lines().filter(line -> line.contains("installSnapshot failed")))
          .isEmpty();
    }
  }

  @Test
  void everyVoterIsReplacedAndALeaderIsKilledDuringEachChange() throws Exception {
    try (Cluster cluster = form();
        Workload load = new Workload(cluster)) {
      for (Node replaced : List.copyOf(cluster.nodes)) {
        replaced.stop();
        Node added = cluster.replace(replaced);
        Node killed = cluster.leader();
        added.start();
        load.addClient(added);
        Cluster.await("the copy to begin", () -> added.output().contains("installSnapshot"));
        killed.kill();
        killed.start();
        assertWhole(cluster, load);
      }
    }
  }

  private Cluster form() throws Exception {
    Cluster cluster = new Cluster(directory, 3);
    cluster.nodes.forEach(node -> node.snapshotMegabytes = SNAPSHOT_MEGABYTES);
    return cluster.form();
  }

  private static void startUntilItReceivesASnapshot(Node node) throws Exception {
    int before = node.output().length();
    node.start();
    Cluster.await("a snapshot", () -> node.output().indexOf("installSnapshot", before) >= 0);
  }

  /** Waits for more writes first, so that a cluster which commits nothing cannot pass. */
  private static void assertWhole(Cluster cluster, Workload load) throws Exception {
    int before = cluster.acknowledgedCount();
    Cluster.await("more writes", () -> cluster.acknowledgedCount() > before + 20);
    cluster.assertNothingLost();
    assertThat(load.staleReads()).isEmpty();
  }

  private static void overwrite(Path file) throws IOException {
    byte[] garbage = new byte[(int) Math.max(1, Files.size(file))];
    Arrays.fill(garbage, (byte) 7);
    Files.write(file, garbage);
  }
}
