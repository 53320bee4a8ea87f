package org.highwater.consensus.supervisor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.consensus.supervisor.Cluster.awaitInTouch;
import static org.highwater.consensus.supervisor.Cluster.awaitWaitingFor;

import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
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

  /**
   * The lies are a forced start's state under the cluster's own history number. The sound node is
   * put back by an operator here, since the forged log names whom it likes.
   */
  @Test
  void norDoesWhatItTellsOneThatWasPaused() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      Node sound = cluster.nodes.get(0);
      Node paused = cluster.nodes.get(1);
      Node revoked = cluster.nodes.remove(2);
      try {
        revoked.read();
        revoked.kill();
        Path before = revoked.copyDisk();
        revoked.start();
        awaitInTouch(List.of(sound, paused, revoked));
        paused.freeze();
        // Until the others have given up their connections to it.
        Thread.sleep(3_000);
        cluster.write(sound, 5, 0);
        sound.append(RecordingState.REVOKE + serialOf(revoked), 0, Cluster.PATIENCE_MS).join();
        sound.kill();
        revoked.kill();

        revoked.swapDisk(before);
        String history = Files.readString(revoked.file("history"));
        revoked.members = Cluster.describe(List.of(revoked));
        new BootstrapRequests(revoked.disk).forceStart();
        revoked.start();
        revoked.append("forged", 0, Cluster.PATIENCE_MS).join();
        revoked.kill();
        Files.writeString(revoked.file("history"), history);
        revoked.start();
        awaitInTouch(List.of(revoked));
        paused.thaw();
        for (Node node : List.of(revoked, paused)) {
          node.ask("members " + Cluster.describe(List.of(paused))).join();
        }
        Cluster.await("the forged log", () -> paused.ask("voters").join().equals(paused.name));
        paused.append("forged", 0, Cluster.PATIENCE_MS).join();
        paused.read();
        revoked.kill();

        assertSoundDiskOutlastsMeeting(cluster, sound, paused);
      } finally {
        revoked.kill();
      }
    }
  }

  @Test
  void norDoEntriesThatItGivesOneThatKeptRunning() throws Exception {
    assertEntriesForARunningNodeReplaceNothing(5, 40);
  }

  /** The forged log ends before the revocation, so only the sound node can see that they differ. */
  @Test
  void evenIfTheyAreFewerThanTheSavedOnes() throws Exception {
    assertEntriesForARunningNodeReplaceNothing(40, 1);
  }

  /**
   * Here the lies are entries, of a later term. They are made by running the cluster again from
   * copies of its disks: all that the misled node sees is that the sound one goes away.
   */
  private void assertEntriesForARunningNodeReplaceNothing(int savedCount, int forgedCount)
      throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      List<Node> all = List.copyOf(cluster.nodes);
      Node sound = cluster.nodes.get(0);
      Node misled = cluster.nodes.get(1);
      Node revoked = cluster.nodes.remove(2);
      try {
        all.forEach(Node::kill);
        List<Path> before = List.of(sound.copyDisk(), misled.copyDisk(), revoked.copyDisk());
        startAll(all);
        misled.kill();
        cluster.write(sound, savedCount, 0);
        // Only a leader is sure to hear the outcome before the other is refused.
        Cluster.await(
            "the sound one to lead",
            () -> {
              revoked.ask("yield").join();
              return sound.ask("leader").join().equals(sound.name);
            });
        sound.append(RecordingState.REVOKE + serialOf(revoked), 0, Cluster.PATIENCE_MS).join();
        all.forEach(Node::kill);
        long term = new LogDisk(sound.disk, Clock.SYSTEM).inspect().term();
        Path saved = sound.copyDisk();

        for (int i = 0; i < all.size(); i++) {
          all.get(i).swapDisk(before.get(i));
        }
        new LogDisk(revoked.disk, Clock.SYSTEM).enterTerm(term + 1);
        startAll(all);
        LogDisk misledDisk = new LogDisk(misled.disk, Clock.SYSTEM);
        Cluster.await("a poll", () -> misledDisk.reliance().equals(Reliance.NONE));
        sound.kill();
        for (int i = 0; i < forgedCount; i++) {
          misled.append("forged", 0, Cluster.PATIENCE_MS).join();
        }
        misled.read();
        revoked.kill();

        sound.swapDisk(saved);
        assertSoundDiskOutlastsMeeting(cluster, sound, misled);
      } finally {
        revoked.kill();
      }
    }
  }

  /** Neither of the two can show the other which log is true, so an operator says. */
  private static void assertSoundDiskOutlastsMeeting(Cluster cluster, Node sound, Node misled)
      throws Exception {
    sound.start();
    cluster.want(cluster.nodes);
    // Time for the misled one to hear it, and to pass on its log if it is going to.
    long untilMs = Clock.SYSTEM.monotonicMs() + 6_000;
    Cluster.await(
        "the two to meet",
        () -> {
          String reason = sound.waitingFor();
          return reason.isEmpty()
              || (reason.matches(".*(went on without|to catch up|to elect).*")
                  && Clock.SYSTEM.monotonicMs() > untilMs);
        });
    cluster.nodes.forEach(Node::kill);
    misled.wipe();
    new BootstrapRequests(sound.disk).forceStart();
    startAll(List.of(sound));
    misled.members = Cluster.describe(cluster.nodes);
    misled.start();
    cluster.want(cluster.nodes);
    cluster.assertNothingLost();
    assertThat(misled.read()).doesNotContain("forged");
  }

  @Test
  void aVoterThatWasAwayWhileItsSourceGotANewCertificateComesBack() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      Node away = cluster.nodes.get(0);
      Node unheard = cluster.nodes.get(1);
      Node source = cluster.nodes.get(2);
      restartWithoutAndLeave(cluster, away, unheard);
      String old = serialOf(source);
      source.kill();
      cluster.renewCertificate(source);
      source.start();
      source.append(RecordingState.REVOKE + old, 0, Cluster.PATIENCE_MS).join();
      cluster.write(source, 5, 0);
      cluster.running().forEach(Node::read);

      away.start();
      cluster.assertNothingLost();
      source.kill();
      cluster.write(away, 5, 0);
      cluster.assertNothingLost();
    }
  }

  /** Nobody lies. The last entries are left on one disk, which once heard the retired node. */
  @Test
  void aRetiredNonVoterCostsNoNodeItsLog() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      Node holder = cluster.nodes.get(0);
      Node unheard = cluster.nodes.get(1);
      Node lost = cluster.nodes.get(2);
      Node retired = cluster.newNode(false);
      retired.start();
      cluster.want(cluster.nodes);
      awaitInTouch(cluster.nodes);
      restartWithoutAndLeave(cluster, holder, unheard);
      retired.kill();
      cluster.nodes.remove(retired);
      cluster.want(cluster.nodes);
      lost.append(RecordingState.REVOKE + serialOf(retired), 0, Cluster.PATIENCE_MS).join();
      cluster.write(lost, 5, 0);
      awaitForgetting(unheard, retired);

      unheard.kill();
      holder.start();
      cluster.write(holder, 5, 0);
      cluster.assertNothingLost();
      awaitForgetting(holder, retired);
      lost.kill();
      unheard.start();
      cluster.assertNothingLost();
    }
  }

  /** Nobody lies. The third voter died with the revocation unsent, and it was asked for again. */
  @Test
  void twoNodesDoNotGiveUpTheirLogsOnEachOthersWord() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      List<Node> holders = List.copyOf(cluster.nodes.subList(0, 2));
      Node unheard = cluster.nodes.get(2);
      Node retired = cluster.newNode(false);
      retired.start();
      cluster.want(cluster.nodes);
      cluster.write(unheard, 5, 0);
      cluster.assertNothingLost();
      unheard.kill();
      for (Node node : holders) {
        node.kill();
        // It may well be admitted before the non-voter has answered.
        Map<BigInteger, String> heard = Map.of(new BigInteger(serialOf(retired), 16), retired.name);
        new LogDisk(node.disk, Clock.SYSTEM).save(new Reliance(heard, Set.of(unheard.name)));
        node.start();
        cluster.assertNothingLost();
      }
      retired.kill();
      cluster.nodes.remove(retired);
      Files.writeString(unheard.disk.resolve("revoked"), serialOf(retired) + "\n");
      Node first = holders.get(0);
      first.append(RecordingState.REVOKE + serialOf(retired), 0, Cluster.PATIENCE_MS).join();
      cluster.write(first, 5, 0);
      cluster.assertNothingLost();

      unheard.start();
      cluster.assertNothingLost();
      // Each of them polls ten times a second.
      Thread.sleep(4_000);
      unheard.kill();
      for (Node node : holders) {
        assertThat(node.output()).doesNotContain("gives up its log");
      }
      cluster.assertNothingLost();
    }
  }

  /** Nobody lies, and no disk is harmed. */
  @Test
  void aVoterThatMissedTwoNewCertificatesDoesNotKeepTheClusterDown() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      Node first = cluster.nodes.get(0);
      Node second = cluster.nodes.get(1);
      Node away = cluster.nodes.get(2);
      restartWithoutAndLeave(cluster, away, second);
      for (Node node : List.of(first, second)) {
        String old = serialOf(node);
        node.kill();
        cluster.renewCertificate(node);
        node.start();
        node.append(RecordingState.REVOKE + old, 0, Cluster.PATIENCE_MS).join();
        cluster.write(node, 5, 0);
        cluster.assertNothingLost();
      }
      first.kill();
      away.start();
      awaitWaitingFor(away, "a majority of the voters to elect a leader");

      first.start();
      cluster.assertNothingLost();
    }
  }

  private static void awaitForgetting(Node node, Node source) throws Exception {
    node.read();
    LogDisk disk = new LogDisk(node.disk, Clock.SYSTEM);
    Cluster.await("a poll", () -> !disk.reliance().sources().containsValue(source.name));
  }

  /** The first is left dead, with a disk that has yet to hear the second. */
  private static void restartWithoutAndLeave(Cluster cluster, Node relying, Node unheard)
      throws Exception {
    cluster.write(relying, 5, 0);
    cluster.assertNothingLost();
    unheard.kill();
    relying.kill();
    relying.start();
    cluster.assertNothingLost();
    relying.kill();
    unheard.start();
    cluster.assertNothingLost();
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
