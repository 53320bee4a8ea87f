package org.highwater.consensus.supervisor;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.ProtoUtils;
import org.highwater.consensus.LogSettings;
import org.highwater.consensus.raft.BootstrapRequests;
import org.highwater.consensus.raft.LogMeters;
import org.highwater.consensus.raft.NodeContext;
import org.highwater.consensus.raft.RaftNode;
import org.highwater.consensus.raft.Replica;
import org.highwater.consensus.recovery.DurabilityMark;
import org.highwater.consensus.recovery.LogPosition;
import org.highwater.consensus.recovery.MachineGeneration;
import org.highwater.consensus.seats.ClusterIdentity;
import org.highwater.consensus.seats.Seats;
import org.highwater.consensus.storage.LogDisk;
import org.highwater.consensus.storage.MarkFile;
import org.highwater.consensus.storage.Snapshots;
import org.highwater.consensus.storage.StoredRevocations;
import org.highwater.consensus.transport.Links;
import org.highwater.consensus.transport.MessageKind;
import org.highwater.core.time.Clock;
import org.highwater.identity.Authority;

/** A real Raft server, b, in this process and with no links. A test plays its leader, a. */
final class LoneFollower implements AutoCloseable {
  private static final RaftRpcRequestProto FROM_LEADER =
      RaftRpcRequestProto.newBuilder()
          .setRequestorId(ByteString.copyFromUtf8("a"))
          .setReplyId(ByteString.copyFromUtf8("b"))
          .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(LogDisk.GROUP))
          .build();

  final RecordingState state = new RecordingState();
  final RaftNode node;

  /** The position of the snapshot with which its log begins. */
  final LogPosition founded;

  private final Path directory;
  private final Replica replica = new Replica(state);
  private final MarkFile mark;
  private final Links links;

  LoneFollower(Path directory) throws IOException {
    this.directory = directory;
    Path data = directory.resolve("b");
    LogSettings settings =
        new LogSettings(
            "b",
            data,
            Optional.empty(),
            NodeMain.members("a=1=true,b=2=true"),
            Authority.create(data.resolve("pki"))
                .issueCoordinator("c", List.of(), data.resolve("pki")),
            serial -> false);
    new Founding(settings, new RecordingState(), Clock.SYSTEM).fromNothing(id -> {});
    LogDisk disk = new LogDisk(data, Clock.SYSTEM);
    founded = disk.inspect().last();
    Seats seats = new Seats("b", Clock.SYSTEM);
    links = new Links(null, seats, Clock.SYSTEM);
    mark =
        MarkFile.open(
            directory.resolve("mark"), new MachineGeneration(directory.resolve("vmclock")));
    NodeContext context =
        new NodeContext(
            settings,
            disk,
            new BootstrapRequests(data),
            replica,
            links,
            seats,
            new DurabilityMark(mark),
            new StoredRevocations(data, any -> false, List::of, all -> {}),
            LogMeters.in(new SimpleMeterRegistry()),
            Clock.SYSTEM);
    node =
        new RaftNode(
            context,
            LogPosition.BEYOND,
            MembershipChanges.membersOf(settings.members()),
            peer -> false);
  }

  /** Sends the entries after the previous one up to the last, in the last one's term. */
  CompletableFuture<byte[]> append(LogPosition previous, LogPosition last, long commit) {
    AppendEntriesRequestProto.Builder request =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(FROM_LEADER)
            .setLeaderTerm(last.term())
            .setPreviousLog(TermIndex.valueOf(previous.term(), previous.index()).toProto())
            .setLeaderCommit(commit);
    for (long index = previous.index() + 1; index <= last.index(); index++) {
      request
          .addEntriesBuilder()
          .setTerm(last.term())
          .setIndex(index)
          .getStateMachineLogEntryBuilder()
          .setClientId(ClientId.randomId().toByteString())
          .setLogData(ByteString.copyFromUtf8("note-" + index + " "));
    }
    return node.call("b", MessageKind.APPEND, request.build().toByteArray());
  }

  /** A request that holds a whole snapshot at that position. */
  byte[] snapshotAt(LogPosition at) throws Exception {
    LogDisk leaders = new LogDisk(Files.createDirectory(directory.resolve("a")), Clock.SYSTEM);
    leaders.reset(new ClusterIdentity(1, List.of("a", "b")));
    Snapshots.Snapshot snapshot = leaders.snapshots().take(at, replica::saveTo);
    InstallSnapshotRequestProto.Builder request =
        InstallSnapshotRequestProto.newBuilder()
            .setServerRequest(FROM_LEADER)
            .setLeaderTerm(at.term());
    var chunk =
        request
            .getSnapshotChunkBuilder()
            .setRequestId("whole")
            .setTermIndex(TermIndex.valueOf(at.term(), at.index()).toProto())
            .setDone(true);
    for (Path file : snapshot.files()) {
      byte[] bytes = Files.readAllBytes(file);
      chunk
          .addFileChunksBuilder()
          .setFilename(snapshot.directory().getParent().getParent().relativize(file).toString())
          .setTotalSize(bytes.length)
          .setFileDigest(ByteString.copyFrom(MessageDigest.getInstance("MD5").digest(bytes)))
          .setData(ByteString.copyFrom(bytes))
          .setDone(true);
    }
    return request.build().toByteArray();
  }

  @Override
  public void close() throws IOException {
    try (links;
        mark) {
      node.close();
    }
  }
}
