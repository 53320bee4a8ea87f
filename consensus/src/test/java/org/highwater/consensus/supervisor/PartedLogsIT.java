package org.highwater.consensus.supervisor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.consensus.supervisor.Cluster.awaitInTouch;
import static org.highwater.consensus.supervisor.Cluster.awaitWaitingFor;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Old disks that go on while those who know better are away, and what happens when they meet. */
@Execution(ExecutionMode.CONCURRENT)
class PartedLogsIT {

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void aSoleVoterWhoseMachineRemembersMoreThanItsDiskWaitsForTheRightOne() throws Exception {
    try (Cluster cluster = new Cluster(directory, 1).form()) {
      Node node = cluster.nodes.get(0);
      node.kill();
      Path old = node.copyDisk();
      node.start();
      cluster.write(node, 3, 0);
      node.kill();
      Path right = node.copyDisk();

      node.swapDisk(old);
      node.start();
      awaitWaitingFor(node, "which n0 knows to be saved");
      Cluster.assertSavesNothing(node);

      node.kill();
      node.swapDisk(right);
      node.start();
      cluster.assertNothingLost();
    }
  }

  /** All voters lose what only a non-voter still has, and save other entries in the same term. */
  @Test
  void aNodeWhoseEntriesTheVotersLostNeitherServesNorGivesThemUp() throws Exception {
    try (Cluster cluster = new Cluster(directory, 2).form()) {
      List<Node> voters = List.copyOf(cluster.nodes);
      Node witness = cluster.newNode(false);
      witness.start();
      cluster.want(cluster.nodes);
      awaitInTouch(cluster.nodes);
      cluster.write(witness, 3, 0);
      voters.forEach(Node::kill);
      List<Path> copies = List.of(voters.get(0).copyDisk(), voters.get(1).copyDisk());
      for (Node voter : voters) {
        voter.start();
      }
      witness.append("lost", 0, Cluster.PATIENCE_MS).join();
      witness.read();
      cluster.nodes.forEach(Node::powerOff);
      for (int i = 0; i < voters.size(); i++) {
        voters.get(i).swapDisk(copies.get(i));
        voters.get(i).start();
      }
      cluster.write(voters.get(0), 10, 0);

      witness.start();
      Cluster.await(
          "them to meet",
          () ->
              witness.waitingFor().isEmpty()
                  || (witness.output() + voters.get(0).output()).contains("other entries"));
      cluster.write(voters.get(0), 3, 0);
      assertThat(witness.waitingFor()).isNotEmpty();
      assertThat(voters.get(1).read()).hasSize(16);

      cluster.nodes.forEach(Node::kill);
      witness.voter = true;
      witness.members = Cluster.describe(List.of(witness));
      witness.recover();
      witness.start();
      assertThat(witness.read()).endsWith("lost");
    }
  }
}
