package org.highwater.consensus.supervisor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.consensus.supervisor.Cluster.awaitWaitingFor;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.highwater.identity.Authority;
import org.highwater.identity.NodeCertificate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** L-2: a coordinator whose certificate is revoked keeps running, on real processes. */
@Execution(ExecutionMode.CONCURRENT)
class RevokedIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void aRevokedCoordinatorCountsForNothingWithThoseThatHeardEvenAfterTheyReboot() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      Node a = cluster.nodes.get(0);
      Node b = cluster.nodes.get(1);
      Node revoked = cluster.nodes.get(2);
      revoke(a, serialOf(revoked));
      cluster.write(a, 5, 0);
      List.of(a, b).forEach(Node::read);
      Cluster.assertSavesNothing(revoked);

      for (Node node : List.of(a, b)) {
        node.powerOff();
        node.start();
        awaitWaitingFor(node, "the certificate of n2 is revoked");
      }
      Cluster.assertSavesNothing(a);

      revoked.kill();
      cluster.renewCertificate(revoked);
      revoked.start();
      cluster.assertNothingLost();
      a.kill();
      cluster.write(revoked, 5, 0);
      cluster.assertNothingLost();
    }
  }

  @Test
  void aRevokedCoordinatorThatIsForcedToStartMisleadsNoDisk() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      Node a = cluster.nodes.get(0);
      Node b = cluster.nodes.get(1);
      Node revoked = cluster.nodes.get(2);
      a.kill();
      Path unaware = a.copyDisk();
      a.start();
      revoked.kill();
      revoke(a, serialOf(revoked));
      cluster.write(a, 5, 0);
      Node successor = cluster.replace(revoked);
      cluster.renewCertificate(successor);
      successor.start();
      cluster.assertNothingLost();
      cluster.nodes.forEach(Node::powerOff);

      revoked.members = Cluster.describe(List.of(revoked));
      revoked.recover();
      revoked.start();
      revoke(revoked, serialOf(b), "A".repeat(96));
      revoked.ask("members " + Cluster.describe(List.of(a, b, revoked))).join();

      a.wipe();
      a.start();
      awaitWaitingFor(a, "an operator to say which cluster");
      a.powerOff();
      a.swapDisk(unaware);
      a.start();
      awaitWaitingFor(a, "the disk of n2 belongs to cluster");

      b.start();
      successor.start();
      cluster.assertNothingLost();
      assertThat(a.disk.resolve("revoked"))
          .content()
          .contains(serialOf(revoked))
          .doesNotContain(serialOf(b));
    }
  }

  @Test
  void aRevokedCoordinatorMakesNoMajorityWithAnOldOrEmptyDisk() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      Node sound = cluster.nodes.get(0);
      Node unaware = cluster.nodes.get(1);
      Node revoked = cluster.nodes.get(2);
      unaware.kill();
      Path old = unaware.copyDisk();
      unaware.start();
      revoked.kill();
      revoke(sound, serialOf(revoked));
      cluster.write(sound, 5, 0);
      sound.kill();
      unaware.powerOff();
      revoked.start();

      unaware.wipe();
      unaware.start();
      awaitWaitingFor(unaware, "for n0, which may hold saved data");
      unaware.powerOff();
      unaware.swapDisk(old);
      unaware.start();
      awaitWaitingFor(unaware, "for n0, which may hold saved data");
      Cluster.assertSavesNothing(revoked);

      revoked.kill();
      cluster.renewCertificate(revoked);
      cluster.startAll();
      cluster.assertNothingLost();
    }
  }

  @Test
  void aVoterThatMissedTwoNewCertificatesMakesAMajorityAndLearnsOfThem() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      Node away = cluster.nodes.get(2);
      away.kill();
      List<String> serials = new ArrayList<>();
      for (Node node : cluster.others(away)) {
        serials.add(serialOf(node));
        node.kill();
        cluster.renewCertificate(node);
        node.start();
        revoke(node, serials.getLast());
        cluster.write(node, 5, 0);
        cluster.assertNothingLost();
      }
      cluster.nodes.get(0).kill();
      away.start();
      cluster.write(away, 5, 0);
      cluster.assertNothingLost();
      assertThat(away.disk.resolve("revoked")).content().contains(serials);
      assertThat(cluster.nodes).noneMatch(node -> Files.exists(node.disk.resolve("set-aside")));
    }
  }

  /** As after a kill before the revocation was applied. */
  @Test
  void aRevocationThatIsOnlyInTheLogOutlastsAStartBesideItsHolder() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      Node a = cluster.nodes.get(0);
      Node b = cluster.nodes.get(1);
      Node revoked = cluster.nodes.get(2);
      revoked.kill();
      revoke(a, serialOf(revoked));
      cluster.write(a, 5, 0);
      a.kill();
      b.kill();
      Files.deleteIfExists(a.disk.resolve("revoked"));
      revoked.start();
      a.start();
      Cluster.await("it to apply its log", () -> Files.exists(a.disk.resolve("revoked")));
      Cluster.assertSavesNothing(revoked);
      revoked.kill();
      b.start();
      cluster.assertNothingLost();
      assertThat(a.read()).doesNotContain("unacknowledged");
      assertThat(a.disk.resolve("revoked")).content().contains(serialOf(revoked));
    }
  }

  /** The last entries are left on one disk, which was away when the non-voter was retired. */
  @Test
  void aRetiredNonVoterCostsNoNodeItsLog() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      Node holder = cluster.nodes.get(0);
      Node behind = cluster.nodes.get(1);
      Node lost = cluster.nodes.get(2);
      Node retired = cluster.newNode(false);
      retired.start();
      cluster.want(cluster.nodes);
      cluster.write(holder, 5, 0);
      cluster.assertNothingLost();
      behind.kill();
      holder.kill();
      holder.start();
      cluster.assertNothingLost();
      holder.kill();
      behind.start();
      cluster.assertNothingLost();

      retired.powerOff();
      cluster.nodes.remove(retired);
      cluster.want(cluster.nodes);
      revoke(lost, serialOf(retired));
      cluster.write(lost, 5, 0);
      behind.read();
      behind.kill();
      holder.start();
      cluster.write(holder, 5, 0);
      cluster.assertNothingLost();
      lost.kill();
      behind.start();
      cluster.assertNothingLost();
      assertThat(cluster.nodes).noneMatch(node -> Files.exists(node.disk.resolve("set-aside")));
    }
  }

  private void revoke(Node through, String serial) throws IOException {
    Authority authority = Authority.load(directory.resolve("authority"));
    revoke(through, serial, authority.revoke(new BigInteger(serial, 16)).signature());
  }

  private static void revoke(Node through, String serial, String signature) {
    through.append(RecordingState.REVOKE + serial + ":" + signature, 0, Cluster.PATIENCE_MS).join();
  }

  private static String serialOf(Node node) throws Exception {
    return NodeCertificate.read(node.credentials.certificate()).identity().serial().toString(16);
  }
}
