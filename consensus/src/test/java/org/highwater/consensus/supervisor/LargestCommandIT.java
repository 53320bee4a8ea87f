package org.highwater.consensus.supervisor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class LargestCommandIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  /** A follower forwards it, the leader replicates it, and each reads it again from its disk. */
  @Test
  void whatTheSenderAllowsEveryLinkAndDiskCarries() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      Node follower = cluster.others(cluster.leader()).get(0);
      int ballastBytes = RatisLog.MAX_COMMAND_BYTES - "edge ".length();
      assertThatThrownBy(follower.append("over", ballastBytes + 1, Cluster.PATIENCE_MS)::join)
          .hasMessageContaining("a command of");
      follower.append("edge", ballastBytes, Cluster.PATIENCE_MS).join();
      for (Node node : cluster.running()) {
        node.kill();
        node.start();
        assertThat(node.read()).contains("edge").doesNotContain("over");
      }
    }
  }
}
