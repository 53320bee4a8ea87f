package org.highwater.consensus.supervisor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.highwater.consensus.supervisor.Cluster.awaitWaitingFor;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.highwater.consensus.raft.BootstrapRequests;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * Several clusters under the same names, on real processes. No log is given up without an order.
 */
@Execution(ExecutionMode.CONCURRENT)
class ClustersIT {
  private static final String STRAY = "highwater coordinator join";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void aMajorityThatMissedAForcedStartKeepsItsOwnIdUntilItIsToldToJoin() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      Node forced = cluster.nodes.get(0);
      List<Node> others = cluster.others(forced);
      String first = forced.cluster();
      cluster.write(forced, 5, 0);
      forced.read();
      forced.kill();
      forced.members = Cluster.describe(List.of(forced));
      String second = forced.recover();
      forced.start();
      cluster.write(forced, 5, 0);

      for (Node other : others) {
        other.append("beside", 0, Cluster.PATIENCE_MS).join();
        assertThat(other.cluster()).isEqualTo(first).isNotEqualTo(second);
      }
      forced.powerOff();
      forced.start();
      assertThat(forced.read()).hasSize(10);

      Cluster.join(others, second);
      cluster.want(cluster.nodes);
      cluster.assertNothingLost();
      assertThat(cluster.nodes).allMatch(node -> node.cluster().equals(second));
      assertThat(others.get(0).disk.resolve("set-aside")).isNotEmptyDirectory();
    }
  }

  /** L-40. */
  @Test
  void aStartThatIsForcedAtAReplacedAddressTakesOverNothingAndIsJoinedOnAnOrder() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      Node old = cluster.nodes.get(2);
      cluster.write(old, 2, 0);
      old.read();
      old.kill();
      Node moved = MovedVoterIT.move(cluster, old);
      List<Node> others = cluster.others(moved);

      cluster.nodes.forEach(Node::powerOff);
      String forced = old.recover();
      old.start();
      for (Node other : others) {
        other.start();
      }
      awaitWaitingFor(old, STRAY);
      moved.start();
      cluster.assertNothingLost();

      moved.kill();
      Cluster.join(others, forced);
      others.get(0).append("joined", 0, Cluster.PATIENCE_MS).join();
      assertThat(old.read()).containsExactlyInAnyOrder("note-1", "note-2", "joined");
      assertThat(others)
          .allMatch(node -> node.read().equals(old.read()) && node.cluster().equals(forced));
    }
  }

  /** L-43: two restores. */
  @Test
  void twoRestoresOfOneBackupServeNothingUntilOneIsChosen() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      Node a = cluster.nodes.get(0);
      Node b = cluster.nodes.get(1);
      cluster.write(a, 5, 0);
      a.read();
      Path backup = directory.resolve("backup");
      a.ask("backup " + backup).join();
      for (Node node : cluster.nodes) {
        node.kill();
        node.wipe();
      }
      String chosen = a.restore(backup);
      assertThat(b.restore(backup)).isNotEqualTo(chosen);
      cluster.startAll();
      for (Node node : cluster.nodes) {
        awaitWaitingFor(node, STRAY);
      }
      Cluster.assertSavesNothing(a);

      Cluster.join(List.of(b), chosen);
      cluster.assertNothingLost();
      assertThat(cluster.nodes).allMatch(node -> node.cluster().equals(chosen));
    }
  }

  /** L-43: the stray disk is from a trial with one coordinator, which was once forced to start. */
  @Test
  void aStrayDiskTakesOverNeitherStartingNodesNorAnEmptyOne() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form();
        Cluster trial = new Cluster(Files.createDirectory(directory.resolve("trial")), 1).form()) {
      Node stray = cluster.nodes.get(0);
      String id = stray.cluster();
      cluster.write(stray, 5, 0);
      cluster.nodes.forEach(Node::read);
      cluster.nodes.forEach(Node::powerOff);
      trial.nodes.get(0).kill();
      trial.nodes.get(0).recover();
      stray.swapDisk(trial.nodes.get(0).copyDisk());
      Node emptied = cluster.nodes.get(2);
      Path own = emptied.copyDisk();
      emptied.wipe();
      cluster.startAll();
      assertThat(stray.read()).isEmpty();
      assertThat(stray.cluster()).isNotEqualTo(id);
      for (Node other : cluster.others(stray)) {
        awaitWaitingFor(other, "the disk of n0 belongs to cluster " + stray.cluster());
      }

      emptied.kill();
      emptied.swapDisk(own);
      emptied.start();
      Cluster.join(List.of(stray), id);
      cluster.assertNothingLost();
    }
  }

  @Test
  void theMarksOfAnEarlierClusterDoNotHinderANewOne() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      Node node = cluster.nodes.get(0);
      String earlier = node.cluster();
      node.append("earlier", 0, Cluster.PATIENCE_MS).join();
      for (Node each : cluster.nodes) {
        each.kill();
        each.wipe();
      }
      node.start();
      awaitWaitingFor(node, "a cluster to join");
      assertThat(node.cluster()).isEmpty();
      node.kill();

      cluster.form();
      assertThat(node.cluster()).isNotEqualTo(earlier);
      assertThat(node.read()).isEmpty();
    }
  }

  @Test
  void aMistypedOrderSetsNothingAsideAndARunningNodeFoundsNothing() throws Exception {
    try (Cluster cluster = new Cluster(directory, 1).form()) {
      Node node = cluster.nodes.get(0);
      String id = node.cluster();
      cluster.write(node, 3, 0);
      assertThatThrownBy(node::recover).hasMessageContaining("stop the coordinator");
      assertThatThrownBy(() -> new BootstrapRequests(node.disk).join("beef"))
          .hasMessageContaining("not a cluster id");

      Cluster.join(cluster.nodes, "0123456789abcdef");
      awaitWaitingFor(node, "a coordinator of cluster 0123456789abcdef");
      Cluster.join(cluster.nodes, id);
      cluster.assertNothingLost();
      assertThat(node.disk.resolve("set-aside")).doesNotExist();
    }
  }
}
