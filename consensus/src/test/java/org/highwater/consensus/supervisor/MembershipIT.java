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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
class MembershipIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void replacesTheLeadersMachineAndThatOfANonVoter() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      Node replaced = cluster.leader();
      Node steady = cluster.others(replaced).get(0);
      cluster.write(steady, 10, 1_000);
      Node listener = cluster.newNode(false);
      listener.start();
      awaitWaitingFor(listener, "to add n3");
      cluster.want(cluster.nodes);
      cluster.assertNothingLost();

      replaced.stop();
      Node voter = cluster.replace(replaced);
      cluster.replace(listener);
      cluster.startAll();
      cluster.want(cluster.nodes);
      cluster.assertNothingLost();

      // The new machine must now be able to make up a majority.
      steady.kill();
      cluster.write(voter, 10, 1_000);
      cluster.assertNothingLost();
    }
  }

  /** The leader is the only voter, so no election can mend it. */
  @Test
  void aNonVoterThatIsDownWhileAnotherIsAddedIsSentTheLogAgain() throws Exception {
    try (Cluster cluster = new Cluster(directory, 1).form()) {
      Node leader = cluster.leader();
      Node first = cluster.newNode(false);
      first.start();
      cluster.want(cluster.nodes);
      cluster.assertNothingLost();
      first.kill();

      cluster.newNode(false).start();
      cluster.want(cluster.nodes);
      cluster.write(leader, 3, 0);
      cluster.assertNothingLost();
      first.start();
      cluster.assertNothingLost();
    }
  }

  /**
   * L-45. Nothing is committed until the follower is back, so a removal that begins spans an
   * election.
   */
  @ParameterizedTest(name = "with its disk: {0}")
  @ValueSource(booleans = {true, false})
  void aNonVoterWhoseRemovalSpannedAnElectionCanBeAddedAgain(boolean keepsDisk) throws Exception {
    try (Cluster cluster = new Cluster(directory, 2).form()) {
      List<Node> voters = List.copyOf(cluster.nodes);
      Node removed = cluster.newNode(false);
      removed.start();
      Cluster.await("a removal to begin", () -> leavesARemovalUnfinished(cluster, voters));
      cluster.startAll();
      cluster.want(voters);
      cluster.write(voters.get(0), 3, 0);

      if (!keepsDisk) {
        removed.powerOff();
        removed.wipe();
        removed.start();
        awaitWaitingFor(removed, "to add n2");
      }
      cluster.want(cluster.nodes);
      cluster.write(removed, 3, 0);
      cluster.assertNothingLost();
    }
  }

  /** On a busy machine the leader may step down before it begins. */
  private static boolean leavesARemovalUnfinished(Cluster cluster, List<Node> voters)
      throws Exception {
    cluster.startAll();
    cluster.want(cluster.nodes);
    awaitInTouch(cluster.nodes);
    Node leader = cluster.leader();
    int before = leader.output().length();
    cluster.others(leader).get(0).kill();
    cluster.want(voters);
    Cluster.await("it to step down", () -> !leader.ask("leader").join().equals(leader.name));
    return leader.output().indexOf("Changing the non-voters to {}", before) >= 0;
  }

  @Test
  void restartsOneAtATimeHandingOverTheLead() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      StringBuilder said = new StringBuilder();
      for (int i = 0; i < 3; i++) {
        Node leader = cluster.leader();
        var meanwhile = cluster.append(cluster.others(leader).get(0), 1_000, Cluster.PATIENCE_MS);
        leader.stop();
        meanwhile.join();
        leader.start();
        awaitInTouch(cluster.nodes);
        said.append(leader.output());
      }
      assertThat(said).contains("receive transferLeadership");
      cluster.assertNothingLost();
    }
  }

  @Test
  void aFollowerThatHearsTheLeaderButCannotAppendIsOutOfTouch() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      // A leader needs no connection to append, and on a busy machine the lead may move.
      cluster.nodes.forEach(node -> node.ask("mute true").join());
      Cluster.await(
          "a follower to say that its requests fail",
          () -> cluster.nodes.stream().anyMatch(n -> n.waitingFor().contains("reach the leader")));
      Cluster.await(
          "the leader to append all the same",
          () -> cluster.append(cluster.leader(), 10, 1_000).handle((at, e) -> e == null).join());

      cluster.nodes.forEach(node -> node.ask("mute false").join());
      awaitInTouch(cluster.nodes);
      cluster.nodes.forEach(node -> cluster.write(node, 1, 10));
      cluster.assertNothingLost();
    }
  }

  @Test
  void aLeaderThatIsAskedToYieldDoesSo() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      Node yielding = cluster.leader();
      Node writer = cluster.others(yielding).get(0);
      Cluster.await(
          "another leader",
          () -> {
            yielding.ask("yield").join();
            cluster.write(writer, 5, 1_000);
            return !writer.ask("leader").join().equals(yielding.name);
          });
      cluster.write(yielding, 1, 10);
      cluster.assertNothingLost();
    }
  }

  /** L-47. The only other voter cannot catch up, and so refuses to lead. */
  @Test
  void aLeaderWhoseSuccessorRefusesAtOnceGoesOnSaving() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      cluster.write(cluster.leader(), 3, 0);
      Node refusing = cluster.others(cluster.leader()).get(0);
      refusing.powerOff();
      refusing.wipe();
      refusing.start();
      refusing.ask("jam true").join();
      awaitWaitingFor(refusing, "to catch up");
      cluster.nodes.forEach(node -> node.ask("patience 4000").join());
      Node leader = cluster.leader();
      cluster.others(leader).stream().filter(node -> node != refusing).forEach(Node::kill);

      leader.ask("lose-races").join();
      Cluster.await(
          "a transfer",
          () ->
              leader.ask("yield").join().isEmpty()
                  && leader.output().contains("sendStartLeaderElection"));
      cluster.write(leader, 3, 0);

      refusing.ask("jam false").join();
      cluster.assertNothingLost();
    }
  }

  @Test
  void aLeaderThatCannotApplyGivesWay() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      Node jammed = cluster.leader();
      jammed.ask("jam true").join();
      cluster.write(cluster.others(jammed).get(0), 5, 0);
      awaitWaitingFor(jammed, "to catch up");
      jammed.ask("jam false").join();
      cluster.assertNothingLost();
    }
  }

  @Test
  void aNodeThatCannotApplyDoesNotKeepALeadThatItWins() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      Node sound = cluster.leader();
      List<Node> jammed = cluster.others(sound);
      jammed.forEach(node -> node.ask("jam true").join());
      cluster.write(sound, 5, 0);

      sound.freeze();
      Cluster.await(
          "a jammed leader",
          () -> jammed.stream().anyMatch(node -> node.ask("leader").join().equals(node.name)));
      sound.thaw();
      cluster.write(sound, 5, 0);

      jammed.forEach(node -> node.ask("jam false").join());
      cluster.assertNothingLost();
    }
  }

  @Test
  void aNodeThatHasYetToCatchUpDoesNotKeepALeadThatItWins() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      Node sound = cluster.leader();
      List<Node> jammed = cluster.others(sound);
      cluster.write(sound, 5, 0);
      jammed.forEach(Node::kill);
      sound.freeze();
      for (Node node : jammed) {
        node.start();
        node.ask("jam true").join();
      }
      Cluster.await(
          "a jammed leader",
          () -> jammed.stream().anyMatch(node -> node.ask("leader").join().equals(node.name)));

      sound.thaw();
      cluster.write(sound, 5, 0);
      jammed.forEach(node -> node.ask("jam false").join());
      cluster.assertNothingLost();
    }
  }
}
