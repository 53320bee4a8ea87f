package org.highwater.consensus.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** In an overload the log keeps a leader that is held up, and replaces one that stays silent. */
class PatienceIT {
  /** Far over the pauses, so that a busy machine cannot stretch one beyond it. */
  private static final int PATIENCE_MS = 4_000;

  /** Over every timeout that the log has when it is not patient. */
  private static final int PAUSE_MS = 900;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void pausesOfTheLeaderOrOfAllItsFollowersUnseatNobodyButAFreezeDoes() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      cluster.nodes.forEach(node -> node.ask("patience " + PATIENCE_MS).join());
      cluster.write(cluster.nodes.get(0), 1, 0);
      Node leader = cluster.leader();
      String term = leader.ask("term").join();

      for (int i = 0; i < 3; i++) {
        pause(List.of(leader), cluster);
        pause(cluster.others(leader), cluster);
      }
      assertThat(cluster.nodes).allMatch(node -> node.ask("term").join().equals(term));

      leader.freeze();
      cluster.write(cluster.others(leader).get(0), 1, 0);
      leader.thaw();
      cluster.assertNothingLost();
    }
  }

  private static void pause(List<Node> nodes, Cluster cluster) throws Exception {
    for (Node node : nodes) {
      node.freeze();
    }
    Thread.sleep(PAUSE_MS);
    for (Node node : nodes) {
      node.thaw();
    }
    cluster.write(nodes.get(0), 1, 0);
  }
}
