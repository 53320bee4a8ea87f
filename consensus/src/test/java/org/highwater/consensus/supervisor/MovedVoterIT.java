package org.highwater.consensus.supervisor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.consensus.supervisor.Cluster.awaitInTouch;
import static org.highwater.consensus.supervisor.Cluster.awaitWaitingFor;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The third seat gets another machine and address. The others' files keep the old one. */
@Execution(ExecutionMode.CONCURRENT)
class MovedVoterIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void theOthersFindItAfterARebootAndAfterLosingADisk() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      Node a = cluster.nodes.get(0);
      cluster.nodes.get(2).kill();
      move(cluster, cluster.nodes.get(2));

      a.powerOff();
      a.wipe();
      a.start();
      cluster.assertNothingLost();

      cluster.nodes.forEach(Node::powerOff);
      cluster.startAll();
      cluster.assertNothingLost();
    }
  }

  @Test
  void itsOldMachineMakesNoMajority() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      Node a = cluster.nodes.get(0);
      Node b = cluster.nodes.get(1);
      Node old = cluster.nodes.get(2);
      old.freeze();
      Node moved = move(cluster, old);
      b.kill();
      b.start();
      cluster.assertNothingLost();

      a.freeze();
      moved.freeze();
      old.thaw();
      awaitWaitingFor(old, "has been replaced");
      Cluster.assertSavesNothing(b, 10_000);
      a.thaw();
      moved.thaw();
      cluster.assertNothingLost();
    }
  }

  /** D-3. The voter that wakes first has heard nobody lately, and says so to the old machine. */
  @Test
  void aMovedVoterKeepsItsSeatThoughItWakesLast() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      Node a = cluster.nodes.get(0);
      Node old = cluster.nodes.get(2);
      old.freeze();
      Node moved = move(cluster, old);

      a.freeze();
      moved.freeze();
      old.thaw();
      awaitWaitingFor(old, "has been replaced");
      a.thaw();
      Thread.sleep(3_000);
      moved.thaw();
      cluster.assertNothingLost();
    }
  }

  /** L-32. The voter is away from the newcomer's admission on, and so misses all that it saves. */
  @Test
  void anOldMachineMakesNoMajorityWithAVoterThatMissedTheMove() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      Node a = cluster.nodes.get(0);
      Node b = cluster.nodes.get(1);
      Node old = cluster.nodes.get(2);
      cluster.write(a, 3, 0);
      old.freeze();
      Node moved = cluster.replace(old);
      moved.start();
      Cluster.await("its admission", () -> moved.output().contains("Joining in term"));
      b.freeze();
      // More than the sockets to b can hold.
      cluster.write(moved, 24, 1 << 20);
      a.kill();
      moved.kill();
      b.thaw();
      old.thaw();

      awaitWaitingFor(old, "has been replaced");
      Cluster.assertSavesNothing(b, 30_000);
      a.start();
      cluster.assertNothingLost();
    }
  }

  @Test
  void itsOldMachineSaysWhyItWaitsAndTakesTheSeatOnlyOnceThatIsEmpty() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      Node old = cluster.nodes.get(2);
      old.kill();
      Node moved = move(cluster, old);

      old.start();
      awaitWaitingFor(old, "still hears another process named n2");
      cluster.write(moved, 3, 0);
      cluster.assertNothingLost();

      moved.kill();
      cluster.nodes.set(2, old);
      cluster.want(cluster.nodes);
      cluster.assertNothingLost();
    }
  }

  /** PF-302. */
  @Test
  void aMovedVoterKeepsItsSeatThroughALongRebootBesideItsOldMachine() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      Node old = cluster.nodes.get(2);
      old.kill();
      Node moved = move(cluster, old);
      old.start();
      awaitWaitingFor(old, "still hears another process named n2");

      moved.powerOff();
      Thread.sleep(22_000);
      assertThat(old.waitingFor()).isNotEmpty();
      moved.start();
      cluster.assertNothingLost();
    }
  }

  @Test
  void addressesAtWhichNobodyIsCostNoVoter() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      cluster.want(cluster.nodes);
      cluster.write(cluster.leader(), 3, 0);
      String mistyped =
          Cluster.describe(cluster.nodes).replaceAll("=\\d+=", "=" + Cluster.freePort() + "=");
      for (Node node : cluster.nodes) {
        node.ask("members " + mistyped).join();
      }
      for (Node node : cluster.nodes.subList(0, 2)) {
        cluster.write(node, 3, 0);
        node.powerOff();
        node.start();
        cluster.assertNothingLost();
      }
    }
  }

  static Node move(Cluster cluster, Node old) throws Exception {
    Node moved = cluster.replace(old);
    moved.start();
    cluster.want(cluster.nodes);
    awaitInTouch(cluster.nodes);
    cluster.write(moved, 3, 0);
    return moved;
  }
}
