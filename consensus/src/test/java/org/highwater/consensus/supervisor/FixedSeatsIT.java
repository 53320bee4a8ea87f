package org.highwater.consensus.supervisor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.consensus.supervisor.Cluster.awaitInTouch;
import static org.highwater.consensus.supervisor.Cluster.awaitWaitingFor;

import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** What changes of the voters once did to the log, tried on real processes with fixed seats. */
@Execution(ExecutionMode.CONCURRENT)
class FixedSeatsIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  /** L-25. The machines' marks are all that remembers the later saves. */
  @Test
  void anOldDiskAnEmptyOneAndAReplacedMachineDoNotReviveTheirLog() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      List<Node> first = startThreeOldOrEmptyDisks(cluster, Node::kill);

      awaitWaitingFor(first.get(0), "the disk of n1 has been replaced");
      Cluster.assertSavesNothing(first.get(1));
      first.get(1).kill();
      cluster.startAll();
      cluster.assertNothingLost();
    }
  }

  /**
   * What remains of L-25 is limit A. This log has no switches, so three rebooted machines see the
   * same as if nothing had been saved since, and must go on. The disk that knows better keeps its
   * log, and says so.
   */
  @Test
  void bothLogsAreKeptIfThreeRebootedMachinesReviveTheirOldOne() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      List<Node> first = startThreeOldOrEmptyDisks(cluster, Node::powerOff);
      for (int i = 0; i < 20; i++) {
        first.get(0).append("parted", 0, Cluster.PATIENCE_MS).join();
      }

      Node witness = cluster.nodes.get(1);
      witness.start();
      awaitWaitingFor(witness, "an operator to choose");
      witness.kill();
      first.forEach(Node::kill);
      Cluster.join(cluster.others(witness), witness.recover());
      witness.start();
      cluster.assertNothingLost();
    }
  }

  @Test
  void anOrderToJoinIsObeyedThoughOnlyTheFounderKnowsItsAddress() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      Node old = cluster.nodes.get(1);
      cluster.write(old, 3, 0);
      cluster.assertNothingLost();
      cluster.nodes.forEach(Node::kill);
      Node founder = cluster.replace(old);
      founder.swapDisk(old.copyDisk());

      Cluster.join(cluster.others(founder), founder.recover());
      founder.start();
      cluster.assertNothingLost();
    }
  }

  /** Returns the first three machines. The second has a successor, which is left off. */
  private static List<Node> startThreeOldOrEmptyDisks(Cluster cluster, Consumer<Node> end)
      throws Exception {
    List<Node> first = List.copyOf(cluster.nodes);
    Node a = first.get(0);
    cluster.write(a, 3, 0);
    a.kill();
    Path old = a.copyDisk();
    a.start();
    awaitInTouch(first);
    end.accept(first.get(1));
    MovedVoterIT.move(cluster, first.get(1));
    cluster.assertNothingLost();
    cluster.nodes.forEach(end);
    a.swapDisk(old);
    first.get(2).wipe();
    for (Node node : first) {
      node.start();
    }
    return first;
  }

  /** L-27. */
  @Test
  void anImageFromBeforeGrowthRunsAsAnotherClusterAndHarmsNobody() throws Exception {
    try (Cluster cluster = new Cluster(directory, 1).form()) {
      Node first = cluster.nodes.get(0);
      String small = first.cluster();
      String alone = first.members;
      cluster.write(first, 3, 0);
      first.kill();
      Path image = first.copyDisk();
      List<Node> added = List.of(cluster.newNode(true), cluster.newNode(true));
      cluster.nodes.forEach(node -> node.members = Cluster.describe(cluster.nodes));
      String grown = first.founding().fromCommittedLog(id -> {});
      cluster.startAll();
      cluster.write(first, 3, 0);
      cluster.assertNothingLost();

      cluster.nodes.forEach(Node::kill);
      first.powerOff();
      first.swapDisk(image);
      first.members = alone;
      first.start();
      first.append("alone", 0, Cluster.PATIENCE_MS).join();
      assertThat(first.cluster()).isEqualTo(small).isNotEqualTo(grown);

      cluster.startAll();
      cluster.write(added.get(0), 3, 0);
      assertThat(added).allMatch(node -> node.cluster().equals(grown));
      assertThat(first.read()).hasSize(4).endsWith("alone");

      first.members = Cluster.describe(cluster.nodes);
      Cluster.join(List.of(first), grown);
      cluster.assertNothingLost();
      assertThat(first.read()).doesNotContain("alone");
    }
  }

  /** L-48. Non-voters are the only members that still change. */
  @Test
  void aLeaderThatIsKilledAmidAChangeOfMembersIsReplaced() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      List<Node> voters = List.copyOf(cluster.nodes);
      Node added = cluster.newNode(true);
      added.start();
      awaitWaitingFor(added, "to add n3");

      for (List<Node> members : List.of(cluster.nodes, voters.subList(0, 2))) {
        Node leader = cluster.leader();
        int before = leader.output().length();
        cluster.want(members);
        Cluster.await(
            "the change to begin, or the lead to move",
            () ->
                leader.output().indexOf("Changing the non-voters", before) >= 0
                    || cluster.leader() != leader);
        leader.kill();
        Node other = cluster.others(leader).get(0);
        cluster.write(other, 3, 0);
        assertThat(other.ask("voters").join()).isEqualTo("n0,n1,n2");
        leader.start();
        cluster.want(members);
        awaitInTouch(members);
      }
      awaitWaitingFor(added, "to add n3");
      added.kill();
      cluster.assertNothingLost();
    }
  }

  /** L-49. Every file and the wanted members name a third voter, but the cluster has two seats. */
  @Test
  void aNewcomerWithoutASeatMakesNoMajorityAndStaysInWhenADiskIsLost() throws Exception {
    try (Cluster cluster = new Cluster(directory, 2).form()) {
      Node a = cluster.nodes.get(0);
      Node b = cluster.nodes.get(1);
      Node newcomer = cluster.newNode(true);
      cluster.nodes.forEach(node -> node.members = newcomer.members);
      newcomer.start();
      cluster.want(cluster.nodes);
      cluster.write(newcomer, 3, 0);
      cluster.assertNothingLost();

      b.kill();
      Cluster.assertSavesNothing(a);
      // With two seats, only its mark lets a machine that has lost its disk return by itself.
      a.kill();
      cluster.others(a).forEach(Node::powerOff);
      a.wipe();
      a.start();
      b.start();
      cluster.write(a, 3, 0);
      awaitInTouch(List.of(a));

      cluster.nodes.forEach(Node::powerOff);
      cluster.startAll();
      cluster.assertNothingLost();

      cluster.nodes.forEach(Node::powerOff);
      a.wipe();
      a.start();
      b.start();
      awaitWaitingFor(a, "one of two disks lost");
      b.kill();
      Cluster.join(cluster.others(b), b.recover());
      b.start();
      cluster.write(a, 3, 0);
      cluster.assertNothingLost();
    }
  }

  @Test
  void aFileThatNamesOtherVotersNeitherHoldsUpNorHastensAStart() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      List<Node> seated = List.copyOf(cluster.nodes);
      Node a = seated.get(0);
      cluster.write(a, 3, 10);
      seated.forEach(Node::powerOff);
      a.members = Cluster.describe(List.of(a));
      seated.get(1).members =
          Cluster.describe(List.of(seated.get(1), cluster.newNode(true), cluster.newNode(true)));
      seated.get(2).wipe();

      a.start();
      awaitWaitingFor(a, "n1 and n2, which may hold saved data");
      seated.get(1).start();
      seated.get(2).start();
      cluster.assertNothingLost();
    }
  }
}
