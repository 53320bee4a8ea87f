package org.highwater.consensus.supervisor;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.consensus.supervisor.Cluster.awaitInTouch;
import static org.highwater.consensus.supervisor.Cluster.awaitWaitingFor;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogOutputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.SizeInBytes;
import org.highwater.wire.disk.DurableFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest(name = "it leads: {0}")
  @ValueSource(booleans = {false, true})
  void aNodeWhoseResultsDifferStopsServing(boolean leads) throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      Node odd = leads ? cluster.leader() : cluster.others(cluster.leader()).get(0);
      cluster.write(odd, 3, 0);
      odd.ask("drift").join();
      odd.append("unchecked", 0, Cluster.PATIENCE_MS).join();

      Cluster.awaitWaitingFor(odd, "an operator to choose");
      cluster.write(cluster.others(odd).get(0), 3, 0);

      odd.powerOff();
      odd.wipe();
      odd.start();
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

  /** If it kept them, it would hand them to a follower as committed when it next led. */
  @Test
  void aDeposedLeaderKeepsNoUnsavedEntryBeneathASnapshot() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      Node deposed = cluster.leader();
      List<Node> others = cluster.others(deposed);
      cluster.write(deposed, 3, 0);
      deposed.kill();
      appendUnsavedEntries(deposed.file("log_inprogress_.*"), 5_000);
      // Over 128 MB, so that the others purge the entries that it lacks.
      for (int i = 0; i < 5; i++) {
        cluster.write(others.get(0), 50, 1 << 20);
      }
      for (Node node : others) {
        Cluster.await("a purge", () -> node.logBytes() < 200 << 20);
      }

      deposed.start();
      cluster.write(others.get(0), 3, 0);
      cluster.assertNothingLost();

      assertThat(deposed.output()).contains("successfully install the entire snapshot");
      for (Path file : DurableFiles.children(deposed.file("current"))) {
        assertThat(Files.readString(file, ISO_8859_1).contains("unsaved")).as("%s", file).isFalse();
      }
    }
  }

  /** As a leader does that is cut off with requests in flight. */
  private static void appendUnsavedEntries(Path segment, int count) throws IOException {
    List<LogEntryProto> entries = new ArrayList<>();
    LogSegment.readSegmentFile(
        segment.toFile(),
        LogSegmentPath.matchLogSegment(segment).getStartEnd(),
        SizeInBytes.ONE_MB,
        CorruptionPolicy.EXCEPTION,
        null,
        entries::add);
    LogEntryProto.Builder unsaved = entries.getLast().toBuilder();
    unsaved.getStateMachineLogEntryBuilder().setLogData(ByteString.copyFromUtf8("unsaved"));
    for (int i = 0; i < count; i++) {
      entries.add(unsaved.setIndex(unsaved.getIndex() + 1).build());
    }
    try (SegmentedRaftLogOutputStream out =
        new SegmentedRaftLogOutputStream(
            segment.toFile(), false, 1 << 20, 1 << 20, ByteBuffer.allocateDirect(1 << 20))) {
      for (LogEntryProto entry : entries) {
        out.write(entry);
      }
      out.flush();
    }
  }
}
