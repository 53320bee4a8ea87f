package org.highwater.consensus.supervisor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.consensus.supervisor.Cluster.awaitInTouch;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Faults after which Ratis still runs, and by itself gets nowhere. */
@Execution(ExecutionMode.CONCURRENT)
class ProgressIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  /** L-107. A directory is in the way of the file to which a vote is first written. */
  @Test
  void votersThatFailedToSaveAVoteStandAgain() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      cluster.write(cluster.leader(), 3, 0);
      cluster.assertNothingLost();
      Node leader = cluster.leader();
      List<Path> obstacles = new ArrayList<>();
      for (Node node : cluster.others(leader)) {
        obstacles.add(
            Files.createDirectory(node.file("raft-meta").resolveSibling("raft-meta.tmp")));
      }
      leader.kill();
      Thread.sleep(8_000);
      for (Path obstacle : obstacles) {
        Files.deleteIfExists(obstacle);
      }
      cluster.assertNothingLost();
    }
  }

  /** L-105 and L-113. Its heartbeats go on, so nobody else stands. */
  @Test
  void aLeaderWhoseStateAndSupervisorBothStandStillGivesWay() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      Node stuck = cluster.leader();
      stuck.ask("hold-supervisor true").join();
      stuck.ask("jam true").join();
      cluster.write(cluster.others(stuck).getFirst(), 5, 0);

      stuck.ask("jam false").join();
      stuck.ask("hold-supervisor false").join();
      cluster.assertNothingLost();
    }
  }

  /** D-2. The non-voter's replies keep Ratis from ever counting its majority. */
  @Test
  void aLeaderThatOnlyANonVoterFollowsStepsDown() throws Exception {
    try (Cluster cluster = new Cluster(directory, 2).form()) {
      cluster.newNode(false).start();
      cluster.want(cluster.nodes);
      awaitInTouch(cluster.nodes);
      // The allowances for a start and for its elections end meanwhile.
      Thread.sleep(8_000);
      Node leader = cluster.leader();
      cluster.others(leader).getFirst().kill();

      Cluster.assertSavesNothing(leader, 8_000);
      assertThat(leader.ask("leader").join()).isNotEqualTo(leader.name);
      cluster.startAll();
      cluster.assertNothingLost();
    }
  }
}
