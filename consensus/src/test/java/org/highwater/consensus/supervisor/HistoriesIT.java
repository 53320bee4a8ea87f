package org.highwater.consensus.supervisor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.consensus.supervisor.Cluster.awaitInTouch;
import static org.highwater.consensus.supervisor.Cluster.awaitWaitingFor;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.highwater.consensus.raft.BootstrapRequests;
import org.highwater.consensus.storage.LogDisk;
import org.highwater.core.time.Clock;
import org.highwater.identity.NodeCertificate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Which history wins, and who is believed, on real processes. */
class HistoriesIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void aRevokedNodeThatIsForcedToStartMisleadsNoDisk() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      Node a = cluster.nodes.get(0);
      Node b = cluster.nodes.get(1);
      Node revoked = cluster.nodes.remove(2);
      revoked.read();
      revoked.kill();
      try {
        revoke(cluster, revoked);
        cluster.write(a, 5, 0);
        new BootstrapRequests(revoked.disk).forceStart();
        revoked.start();
        awaitInTouch(List.of(revoked));

        // As in a kill before the revocation was applied, it is only in the log.
        a.kill();
        b.kill();
        Files.deleteIfExists(a.disk.resolve("revoked"));
        a.start();
        awaitWaitingFor(a, b.name + ", which may hold saved data");

        // An empty disk does not take its word alone, and then learns from the other.
        a.kill();
        a.wipe();
        a.start();
        awaitWaitingFor(a, b.name + ", which may know of revoked certificates");
        b.start();
        cluster.assertNothingLost();
        assertThat(a.disk.resolve("revoked")).content().contains(serialOf(revoked));
      } finally {
        revoked.kill();
      }
    }
  }

  /** It was away at the revocation, and meets only the revoked one when it returns. */
  @Test
  void aNodeThatWasMisledMisleadsNoOtherAndComesBack() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      Node sound = cluster.nodes.get(0);
      Node misled = cluster.nodes.get(1);
      Node revoked = cluster.nodes.remove(2);
      try {
        misled.read();
        misled.kill();
        Path old = misled.copyDisk();
        misled.start();
        awaitInTouch(cluster.nodes);
        revoked.kill();
        revoke(cluster, revoked);
        cluster.write(sound, 5, 0);
        cluster.nodes.forEach(Node::kill);

        new BootstrapRequests(revoked.disk).forceStart();
        revoked.start();
        awaitInTouch(List.of(revoked));
        revoked.ask("members " + Cluster.describe(List.of(misled, revoked))).join();
        misled.swapDisk(old);
        misled.start();
        awaitInTouch(List.of(misled));

        sound.start();
        awaitInTouch(List.of(sound));
        cluster.assertNothingLost();
      } finally {
        revoked.kill();
      }
    }
  }

  @Test
  void whatARevokedNodeTellsAnOldDiskReplacesNothing() throws Exception {
    assertForgedEntriesReplaceNothing(false);
  }

  @Test
  void norDoesWhatItTellsAnEmptyOne() throws Exception {
    assertForgedEntriesReplaceNothing(true);
  }

  /**
   * The revoked node's lies are made by running the cluster again from copies of its disks. It then
   * says that it saw the sound node die, and has later entries under the same history number.
   */
  private void assertForgedEntriesReplaceNothing(boolean emptied) throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      List<Node> all = List.copyOf(cluster.nodes);
      Node sound = cluster.nodes.get(0);
      Node misled = cluster.nodes.get(1);
      Node revoked = cluster.nodes.remove(2);
      try {
        all.forEach(Node::kill);
        Path soundBefore = sound.copyDisk();
        Path misledBefore = misled.copyDisk();
        startAll(all);
        revoked.kill();
        revoke(cluster, revoked);
        cluster.write(sound, 5, 0);
        all.forEach(Node::kill);
        Path saved = sound.copyDisk();

        sound.swapDisk(soundBefore);
        misled.swapDisk(misledBefore);
        startAll(all);
        sound.kill();
        misled.kill();
        if (emptied) {
          misled.wipe();
        }
        misled.start();
        for (int i = 0; i < 20; i++) {
          misled.append("forged", 0, Cluster.PATIENCE_MS).join();
        }
        // It must remember across a restart whose word it took.
        misled.kill();
        misled.start();
        awaitInTouch(List.of(misled));
        revoked.kill();

        sound.swapDisk(saved);
        sound.start();
        cluster.assertNothingLost();
        assertThat(misled.read()).doesNotContain("forged");
      } finally {
        revoked.kill();
      }
    }
  }

  private static void startAll(List<Node> nodes) throws Exception {
    for (Node node : nodes) {
      node.start();
    }
    awaitInTouch(nodes);
  }

  @Test
  void aRevokedVoterComesBackWithANewCertificate() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      Node renewed = cluster.nodes.get(2);
      renewed.kill();
      revoke(cluster, renewed);
      cluster.renewCertificate(renewed);
      renewed.start();
      cluster.want(cluster.nodes);
      Cluster.await("its vote", () -> renewed.ask("voters").join().equals("n0,n1,n2"));
      cluster.assertNothingLost();
    }
  }

  /** The disks are as an earlier release left them, with no record of their cluster. */
  @Test
  void disksWithoutALineageFormTheirClusterAndFollowItsSnapshot() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      cluster.write(cluster.leader(), 5, 0);
      for (Node node : cluster.nodes) {
        node.kill();
        Files.delete(node.file("lineage"));
        node.start();
        cluster.assertNothingLost();
      }
      Node restored = cluster.nodes.get(0);
      cluster.nodes.forEach(Node::kill);
      new BootstrapRequests(restored.disk).forceStart();
      restored.start();
      awaitInTouch(List.of(restored));
      restored.kill();
      Path snapshot =
          new LogDisk(restored.copyDisk(), Clock.SYSTEM).snapshots().latest().get().directory();
      restored.wipe();
      new BootstrapRequests(restored.disk).restoreFrom(snapshot);
      restored.start();
      cluster.write(restored, 5, 0);

      restored.kill();
      for (Node node : cluster.nodes) {
        node.start();
      }
      cluster.want(cluster.nodes);
      cluster.assertNothingLost();
    }
  }

  @Test
  void aMajorityThatMissedAForcedStartDoesNotGoOnBesideIt() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      Node forced = cluster.nodes.get(0);
      cluster.write(forced, 5, 0);
      forced.read();
      forced.kill();
      List<Node> others = cluster.others(forced);
      awaitInTouch(others);
      new BootstrapRequests(forced.disk).forceStart();
      for (Node other : others) {
        other.freeze();
      }
      forced.start();
      cluster.write(forced, 5, 0);
      forced.freeze();
      for (Node other : others) {
        other.thaw();
      }
      for (Node other : others) {
        other.append("beside", 0, Cluster.PATIENCE_MS).join();
      }
      awaitInTouch(others);

      forced.thaw();
      cluster.want(cluster.nodes);
      Cluster.await("all to vote", () -> forced.ask("voters").join().equals("n0,n1,n2"));
      cluster.assertNothingLost();
    }
  }

  /** Two disks of five are lost, and the disk with the entries is intact. */
  @Test
  void oneOfFiveVotersStaleCrashRecordLosesNothing() throws Exception {
    try (Cluster cluster = new Cluster(directory, 5).form()) {
      Node holder = cluster.nodes.get(0);
      Node observer = cluster.nodes.get(1);
      Node behind = cluster.nodes.get(2);
      List<Node> wiped = cluster.nodes.subList(3, 5);
      cluster.write(holder, 5, 0);
      cluster.nodes.forEach(Node::read);

      holder.kill();
      observer.read();
      observer.freeze();
      holder.start();
      awaitInTouch(cluster.others(observer));
      // Until the others have given up their connections to the one that is frozen.
      Thread.sleep(3_000);
      behind.kill();
      cluster.write(holder, 5, 0);
      holder.kill();
      wiped.forEach(Node::kill);

      observer.thaw();
      for (Node node : wiped) {
        node.wipe();
        node.start();
      }
      behind.start();
      Cluster.await(
          "it to wait for the holder alone",
          () -> behind.waitingFor().startsWith("waiting for " + holder.name + ", which may hold"));
      holder.start();
      cluster.assertNothingLost();
    }
  }

  /** Returns when the log no longer counts on the revoked one. */
  private static void revoke(Cluster cluster, Node revoked) throws Exception {
    Node through = cluster.nodes.get(0);
    cluster.running().forEach(node -> node.ask("members " + node.members).join());
    through.append(RecordingState.REVOKE + serialOf(revoked), 0, Cluster.PATIENCE_MS).join();
    Cluster.await("its removal", () -> through.ask("voters").join().equals("n0,n1"));
    cluster.write(through, 1, 0);
    cluster.running().forEach(Node::read);
  }

  private static String serialOf(Node node) throws Exception {
    return NodeCertificate.read(node.credentials.certificate()).identity().serial().toString(16);
  }
}
