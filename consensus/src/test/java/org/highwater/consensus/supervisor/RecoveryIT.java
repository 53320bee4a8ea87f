package org.highwater.consensus.supervisor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.highwater.consensus.supervisor.Cluster.awaitWaitingFor;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Real processes lose their lives and their disks, and the cluster loses nothing. */
@Execution(ExecutionMode.CONCURRENT)
class RecoveryIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void outlivesKilledAndFrozenLeaders() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      Node killed = cluster.leader();
      cluster.write(cluster.others(killed).get(0), 20, 50_000);
      killed.kill();
      cluster.write(cluster.others(killed).get(0), 20, 50_000);
      killed.start();
      cluster.assertNothingLost();

      Node frozen = cluster.leader();
      frozen.read();
      frozen.freeze();
      cluster.write(cluster.others(frozen).get(0), 20, 100);
      var readWhileDeposed = frozen.ask("read " + Cluster.PATIENCE_MS);
      frozen.thaw();
      assertThat(readWhileDeposed.join().split(",")).hasSizeGreaterThanOrEqualTo(60);
      cluster.assertNothingLost();
      assertThat(frozen.output()).doesNotContain("Failed to step down");
    }
  }

  @Test
  void aDeadNodeHoldsUpOnlySoManyBytesOfTheLog() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      Node leader = cluster.leader();
      Node dead = cluster.others(leader).get(0);
      dead.kill();
      for (int i = 0; i < 5; i++) {
        cluster.write(leader, 50, 1 << 20);
      }
      // 128 MB for the dead node, and at most 64 since the last snapshot.
      for (Node node : cluster.running()) {
        Cluster.await("a purge", () -> node.logBytes() < 200 << 20);
      }
      dead.start();
      cluster.assertNothingLost();
    }
  }

  @Test
  void emptyOldAndCorruptDisksAreMadeGoodByTheMajority() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      Node victim = cluster.leader();
      Node other = cluster.others(victim).get(0);
      victim.kill();
      Path old = victim.copyDisk();
      // Enough for a snapshot, and for the entries before it to be purged.
      cluster.write(other, 70, 1 << 20);
      for (int i = 0; i < 3; i++) {
        cluster.write(other, 1_000, 0);
      }
      for (Node node : cluster.running()) {
        Cluster.await("a snapshot", () -> node.output().contains("Took a snapshot"));
      }
      victim.wipe();
      victim.start();
      cluster.assertNothingLost();

      victim.kill();
      victim.swapDisk(old);
      victim.start();
      cluster.assertNothingLost();

      for (String file : List.of("notes", "raft-meta", "raft-meta.conf", "log_inprogress_.*")) {
        cluster.write(other, 5, 1_000);
        victim.read();
        victim.kill();
        byte[] content = Files.readAllBytes(victim.file(file));
        Arrays.fill(
            content, content.length > 100 ? 20 : 0, Math.min(content.length, 200), (byte) 7);
        Files.write(victim.file(file), content);
        victim.start();
        cluster.assertNothingLost();
      }
      assertThat(victim.disk.resolve("set-aside")).isNotEmptyDirectory();
    }
  }

  @Test
  void aSoleVoterBuildsADamagedStateAgainFromItsLog() throws Exception {
    try (Cluster cluster = new Cluster(directory, 1).form()) {
      Node node = cluster.leader();
      cluster.write(node, 5, 0);
      node.ask("spoil").join();

      cluster.write(node, 1_020, 0);

      Cluster.await("a snapshot to find it", () -> node.output().contains("The log failed"));
      Cluster.await("the state to be loaded", () -> node.output().contains("Resuming"));
      cluster.assertNothingLost();
    }
  }

  @Test
  void anOldDiskWaitsForTheOnlyCurrentNode() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      Node current = cluster.leader();
      Node rolledBack = cluster.others(current).get(0);
      Node behind = cluster.others(current).get(1);
      cluster.write(current, 3, 0);
      rolledBack.freeze();
      Path old = rolledBack.copyDisk();
      rolledBack.thaw();
      behind.powerOff();
      cluster.write(current, 3, 0);
      current.kill();
      rolledBack.kill();
      rolledBack.swapDisk(old);

      rolledBack.start();
      behind.start();
      awaitWaitingFor(rolledBack, current.name + ", which may hold saved data");
      awaitWaitingFor(behind, current.name + ", which may hold saved data");
      awaitWaitingFor(behind, current.name + " is out of reach (");
      assertThatThrownBy(() -> behind.append("never", 0, 1_000).join())
          .hasMessageContaining("Timeout");

      current.start();
      cluster.assertNothingLost();
    }
  }

  @Test
  void aSurvivorThatMissedWritesDoesNotVouchForAnOldDisk() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      Node current = cluster.leader();
      Node rolledBack = cluster.others(current).get(0);
      Node survivor = cluster.others(current).get(1);
      rolledBack.freeze();
      Path old = rolledBack.copyDisk();
      rolledBack.thaw();
      cluster.write(current, 1, 0);
      survivor.freeze();
      // More than the sockets to the survivor can hold.
      cluster.write(current, 24, 1 << 20);
      current.kill();
      rolledBack.kill();
      rolledBack.swapDisk(old);
      survivor.thaw();

      rolledBack.start();
      awaitWaitingFor(rolledBack, "highwater coordinator recover");
      assertThatThrownBy(() -> survivor.append("never", 0, 1_000).join())
          .hasMessageContaining("Timeout");

      current.start();
      cluster.assertNothingLost();
    }
  }

  @Test
  void processesThatOnlyRestartGoOnBesideADeadVoter() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      Node dead = cluster.leader();
      Node restarted = cluster.others(dead).get(0);
      Node survivor = cluster.others(dead).get(1);
      cluster.write(survivor, 10, 0);
      dead.kill();
      restarted.kill();
      awaitWaitingFor(survivor, "majority");
      restarted.start();
      cluster.write(survivor, 10, 0);
      cluster.assertNothingLost();

      survivor.stop();
      survivor.start();
      cluster.write(restarted, 10, 0);
      cluster.assertNothingLost();
    }
  }

  @Test
  void twoOfThreeKilledProcessesGoOnButNotOnceOneHasRebooted() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      Node a = cluster.nodes.get(0);
      Node b = cluster.nodes.get(1);
      cluster.write(a, 5, 0);
      cluster.nodes.forEach(Node::kill);
      a.start();
      b.start();
      cluster.write(a, 5, 0);
      cluster.assertNothingLost();

      b.powerOff();
      b.start();
      awaitWaitingFor(b, "for n2, which may hold saved data");
      Cluster.assertSavesNothing(a);
      cluster.replace(cluster.nodes.get(2)).start();
      cluster.assertNothingLost();
    }
  }

  @Test
  void theWholeClusterStartsFromTornTails() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      cluster.write(cluster.leader(), 10, 1_000);
      cluster.nodes.forEach(Node::read);
      cluster.nodes.forEach(Node::kill);
      for (Node node : cluster.nodes) {
        Path segment = node.file("log_inprogress_.*");
        byte[] content = Files.readAllBytes(segment);
        int end = content.length;
        while (content[end - 1] == 0) {
          end--;
        }
        // The start of an entry of 100 bytes. The checksum before it may end in zeros.
        content[end + 4] = 100;
        content[end + 5] = 8;
        Files.write(segment, content);
        node.start();
      }
      cluster.assertNothingLost();
      cluster.write(cluster.leader(), 10, 1_000);
    }
  }

  /** The segment alone looks like a write whose later sectors reached the disk first. */
  @Test
  void aZeroedSectorAmidSavedEntriesIsNotCutOff() throws Exception {
    try (Cluster cluster = new Cluster(directory, 1).form()) {
      Node node = cluster.leader();
      cluster.write(node, 10, 1_000);
      node.powerOff();
      Path segment = node.file("log_inprogress_.*");
      byte[] sound = Files.readAllBytes(segment);
      for (int sector : new int[] {0, 8}) {
        byte[] damaged = sound.clone();
        Arrays.fill(damaged, sector * 512, (sector + 1) * 512, (byte) 0);
        Files.write(segment, damaged);
        node.start();
        awaitWaitingFor(node, "knows to be saved");
        node.powerOff();
        assertThat(segment).hasBinaryContent(damaged);
      }
      Files.write(segment, sound);
      node.start();
      cluster.assertNothingLost();
    }
  }

  @Test
  void onlyAnOperatorCanAcceptTheLossOfAMajorityOfDisks() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      Node kept = cluster.leader();
      cluster.write(kept, 10, 0);
      cluster.nodes.forEach(Node::powerOff);
      for (Node node : cluster.others(kept)) {
        node.wipe();
        node.start();
      }
      awaitWaitingFor(cluster.others(kept).get(0), "a cluster to join");
      kept.start();
      awaitWaitingFor(kept, "a majority of disks lost");

      String lost = kept.cluster();
      kept.stop();
      assertThat(kept.recover()).isNotEqualTo(lost);
      kept.start();
      cluster.assertNothingLost();
      Cluster.await("all to vote", () -> kept.ask("voters").join().equals("n0,n1,n2"));
      kept.kill();
      cluster.write(cluster.running().get(0), 10, 0);
      cluster.assertNothingLost();
    }
  }

  @Test
  void noneIsNeededIfTheirMarksShowThatTheLastDiskHasEverything() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      Node kept = cluster.nodes.get(0);
      cluster.write(kept, 10, 0);
      kept.read();
      cluster.others(kept).forEach(Node::kill);
      for (Node node : cluster.others(kept)) {
        node.wipe();
      }
      cluster.startAll();
      cluster.assertNothingLost();
    }
  }

  @Test
  void aBackupFormsANewClusterThatOldDisksJoinOnlyOnAnOrder() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      Node first = cluster.leader();
      cluster.write(first, 10, 0);
      Path backup = directory.resolve("backup");
      first.ask("backup " + backup).join();
      first.append("after-the-backup", 0, Cluster.PATIENCE_MS).join();
      cluster.nodes.forEach(Node::kill);

      first.wipe();
      String id = first.restore(backup);
      cluster.startAll();
      awaitWaitingFor(first, "highwater coordinator join");
      assertThat(cluster.others(first).get(0).read()).contains("after-the-backup");

      Cluster.join(cluster.others(first), id);
      cluster.write(first, 10, 0);
      cluster.assertNothingLost();
      assertThat(cluster.others(first).get(0).read()).doesNotContain("after-the-backup");
    }
  }

  @Test
  void aFullDiskIsReportedAndOutlasted() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3)) {
      Node small = cluster.nodes.get(0);
      String mount = Files.createDirectories(small.disk).toString();
      assumeTrue(run("mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", mount), "cannot mount");
      try {
        cluster.form();
        Path ballast = small.disk.resolve("ballast");
        assertThatThrownBy(() -> fill(ballast)).isInstanceOf(IOException.class);
        cluster.write(cluster.nodes.get(1), 4, 1 << 20);
        awaitWaitingFor(small, "is full");
        Files.delete(ballast);
        cluster.assertNothingLost();
      } finally {
        small.kill();
        run("umount", mount);
      }
    }
  }

  private static void fill(Path file) throws IOException {
    try (OutputStream out = Files.newOutputStream(file)) {
      for (int i = 0; i < 1_000; i++) {
        out.write(new byte[1 << 16]);
      }
    }
  }

  private static boolean run(String... command) {
    try {
      return new ProcessBuilder(command).start().onExit().join().exitValue() == 0;
    } catch (IOException absent) {
      return false;
    }
  }
}
