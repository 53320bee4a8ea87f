package org.highwater.consensus.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Logs are turned into the previous format, and started on real processes. */
@Execution(ExecutionMode.CONCURRENT)
class UpgradeIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void disksAgreeOnTheirClusterThoughOneIsBehindAndOneIsLost() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      cluster.write(cluster.leader(), 5, 0);
      cluster.nodes.get(0).kill();
      cluster.write(cluster.nodes.get(1), 5, 0);
      for (Node node : cluster.nodes) {
        node.powerOff();
        Files.delete(node.file("seats"));
        Files.writeString(node.file("history"), "format 2 history 1799061730412\n".repeat(2));
      }
      cluster.nodes.get(2).wipe();

      cluster.startAll();
      cluster.assertNothingLost();
      assertThat(cluster.nodes.stream().map(Node::cluster).distinct()).hasSize(1);
      assertThat(cluster.nodes).noneMatch(node -> Files.exists(node.disk.resolve("set-aside")));
    }
  }

  @Test
  void aCopyThatIsUpgradedAgainGetsAnotherId() throws Exception {
    try (Cluster cluster = new Cluster(directory, 1)) {
      Node node = cluster.nodes.get(0);
      // It has never run, so its log lacks this release's first barrier, as one of format 2 does.
      node.founding().fromNothing(id -> {});
      Files.delete(node.file("seats"));
      Files.writeString(node.file("history"), "format 2 history 1799061730412\n".repeat(2));
      Path copy = node.copyDisk();
      node.start();
      cluster.assertNothingLost();
      String first = node.cluster();
      node.powerOff();
      Cluster.join(cluster.nodes, first);
      cluster.assertNothingLost();
      assertThat(node.cluster()).isEqualTo(first);

      node.powerOff();
      node.swapDisk(copy);
      node.start();
      cluster.assertNothingLost();

      assertThat(node.cluster()).isNotEqualTo(first);
    }
  }
}
