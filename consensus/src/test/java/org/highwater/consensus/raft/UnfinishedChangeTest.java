package org.highwater.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Collectors;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.ProtoUtils;
import org.highwater.consensus.LogSettings;
import org.highwater.consensus.ReplicatedState;
import org.highwater.consensus.recovery.LogPosition;
import org.highwater.consensus.recovery.RaftMembers;
import org.highwater.consensus.storage.LogDisk;
import org.highwater.consensus.storage.RevokedSerials;
import org.highwater.consensus.transport.LinkServer;
import org.highwater.consensus.transport.Links;
import org.highwater.consensus.transport.MessageKind;
import org.highwater.consensus.transport.PeerAuthorizer;
import org.highwater.core.catalog.Member;
import org.highwater.core.time.Clock;
import org.highwater.identity.Authority;
import org.highwater.wire.tls.Credentials;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Elections amid a change of voters. One letter is one coordinator. The voters were a and b, of
 * which a is a real Raft server. Its entry 2 begins the change, and is not known to be saved.
 */
@Timeout(60)
class UnfinishedChangeTest {
  private static final long HISTORY = 1;
  private static final String ADDRESS = "localhost:1";

  @TempDir Path directory;

  private Authority authority;
  private NodeContext context;
  private RaftNode a;

  @BeforeEach
  void start() throws IOException {
    authority = Authority.create(directory);
    Credentials own = coordinator("a");
    Path data = Files.createDirectory(directory.resolve("data"));
    Replica replica = new Replica(emptyState());
    LogDisk disk = new LogDisk(data, Clock.SYSTEM);
    disk.beginHistory(
        new Lineage(HISTORY, HISTORY, Set.of()),
        new LogPosition(1, 1),
        voters("ab"),
        state -> replica.saveTo(Files.createDirectory(state)));
    Links links = new Links(PeerAuthorizer.of(own, serial -> false), ADDRESS, Clock.SYSTEM);
    Member self = new Member("a", ADDRESS, ADDRESS, ADDRESS, "http://" + ADDRESS, true);
    context =
        new NodeContext(
            new LogSettings("a", data, Optional.empty(), List.of(self), own, serial -> false),
            disk,
            new BootstrapRequests(data),
            replica,
            links,
            new DurabilityMarkSender(links),
            new CrashObserver(false),
            new RevokedSerials(data, Set::of, serials -> {}),
            LogMeters.in(new SimpleMeterRegistry()),
            Clock.SYSTEM);
    a = newServer();
  }

  @AfterEach
  void stop() throws IOException {
    a.close();
    context.links().close();
  }

  @Test
  void aVoterThatStaysVotesAfterItsServerRestarts() throws IOException {
    beginChangeTo("abc");
    assertThat(votesForBAfterARestart()).isTrue();
  }

  /** The supervisor restarts it so whenever it times out, and b cannot win without its vote. */
  @Test
  @ExpectedToFail("L-48: a voter that is being removed stops voting while its vote is needed")
  void soDoesOneThatIsBeingRemoved() throws IOException {
    beginChangeTo("b");
    assertThat(votesForBAfterARestart()).isTrue();
  }

  /** Otherwise a and c can save entries, though no disk of b's need have heard of c. */
  @Test
  @Tag("slow")
  void aNewLeaderNeedsTheFormerVotersUntilTheyHaveSavedTheChange() throws Exception {
    beginChangeTo("abc");
    try (Peer b = new Peer("b");
        Peer c = new Peer("c")) {
      b.takesEntries = false;
      connect(b, c);
      c.awaitRepliesThrough(3);
      assertThat(a.server().commitIndex()).isEqualTo(1);
      assertThat(c.toldOfAMajority).isFalse();

      b.takesEntries = true;
      awaitCommit(3);
    }
  }

  /** Its log then ends in an entry that names only the new voters, so the vote of c is enough. */
  @Test
  @Tag("slow")
  void andSoDoesTheLeaderAfterIt() throws Exception {
    beginChangeTo("abc");
    try (Peer b = new Peer("b");
        Peer c = new Peer("c")) {
      b.takesEntries = false;
      c.takesEntries = false;
      connect(b, c);
      awaitFlush(3);
      a.close();
      b.votes = false;
      c.takesEntries = true;
      a = newServer();
      c.awaitRepliesThrough(4);
      assertThat(a.server().commitIndex()).isEqualTo(1);

      b.takesEntries = true;
      awaitCommit(4);
    }
  }

  @Test
  @Tag("slow")
  void onceTheChangeIsSavedAnyMajorityOfTheNewVotersWillDo() throws Exception {
    beginChangeTo("abc");
    try (Peer b = new Peer("b");
        Peer c = new Peer("c")) {
      connect(b, c);
      while (a.server().submit(new byte[0]).handle((reply, failure) -> failure != null).get()) {
        Thread.sleep(10);
      }
      long next = a.server().log().getNextIndex();
      awaitFlush(next - 1);
      a.close();
      b.votes = false;
      b.takesEntries = false;
      a = newServer();
      awaitCommit(next);
    }
  }

  /**
   * If a then loses its disk, b knows of no such term, and c stays out for being in a later one.
   */
  @Test
  @Tag("slow")
  @ExpectedToFail("L-49: the newcomer's vote is enough before the former voters have the change")
  void untilThenTheNewcomersVoteWinsNoElection() throws Exception {
    beginChangeTo("abc");
    try (Peer b = new Peer("b");
        Peer c = new Peer("c")) {
      b.takesEntries = false;
      connect(b, c);
      c.awaitRepliesThrough(3);
      awaitFlush(3);
      a.close();
      b.votes = false;
      a = newServer();
      for (int waits = 0; waits < 3_000; waits++) {
        assertThat(a.server().info().isLeader()).isFalse();
        Thread.sleep(10);
      }
    }
  }

  private void connect(Peer b, Peer c) {
    context.links().connectTo(Map.of("b", Set.of(b.address), "c", Set.of(c.address)));
  }

  /** A leader sends entries before it has written them, and drops those unwritten at a close. */
  private void awaitFlush(long index) throws InterruptedException {
    while (a.server().log().getFlushIndex() < index) {
      Thread.sleep(10);
    }
  }

  private void awaitCommit(long index) throws InterruptedException {
    while (a.server().commitIndex() < index) {
      Thread.sleep(10);
    }
  }

  /** Another voter, which agrees to whatever it answers. */
  private final class Peer implements AutoCloseable {
    private final RaftRpcReplyProto success;
    private final String address;
    private final LinkServer server;
    private final BlockingQueue<Long> acknowledged = new LinkedBlockingQueue<>();
    private volatile boolean votes = true;
    private volatile boolean takesEntries = true;
    private volatile boolean toldOfAMajority;

    Peer(String name) throws IOException {
      success =
          RaftRpcReplyProto.newBuilder()
              .setReplyId(RaftPeerId.valueOf(name).toByteString())
              .setSuccess(true)
              .build();
      PeerAuthorizer authorizer = PeerAuthorizer.of(coordinator(name), serial -> false);
      int port;
      try (ServerSocket free = new ServerSocket(0)) {
        port = free.getLocalPort();
      }
      address = "localhost:" + port;
      server =
          new LinkServer(
              new InetSocketAddress("localhost", port),
              authorizer,
              (peer, at) -> false,
              (peer, kind, history, body) -> {
                try {
                  return CompletableFuture.completedFuture(answer(kind, body));
                } catch (IOException e) {
                  return CompletableFuture.failedFuture(e);
                }
              },
              new CrashObserver(false),
              reason -> {});
    }

    private byte[] answer(MessageKind kind, byte[] body) throws IOException {
      if (kind == MessageKind.VOTE && votes) {
        return RequestVoteReplyProto.newBuilder().setServerReply(success).build().toByteArray();
      }
      if (kind == MessageKind.HEARTBEAT && takesEntries) {
        if (Heartbeat.decode(body).quorumNanos() != Heartbeat.NEVER) {
          toldOfAMajority = true;
        }
        return new Heartbeat.Reply(true, 0, 0).encode();
      }
      if (kind == MessageKind.APPEND && takesEntries) {
        AppendEntriesRequestProto request = AppendEntriesRequestProto.parseFrom(body);
        acknowledged.add(request.getPreviousLog().getIndex() + request.getEntriesCount());
        return AppendEntriesReplyProto.newBuilder()
            .setServerReply(success)
            .setFollowerCommit(request.getLeaderCommit())
            .build()
            .toByteArray();
      }
      throw new IOException("it has crashed");
    }

    /** An idle leader asks again only after it has taken the last reply, and waited a while. */
    void awaitRepliesThrough(long index) throws InterruptedException {
      for (int replies = 0; replies < 5; ) {
        replies += acknowledged.take() >= index ? 1 : 0;
      }
    }

    @Override
    public void close() throws IOException {
      server.close();
    }
  }

  private void beginChangeTo(String letters) {
    AppendEntriesRequestProto request =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(fromB())
            .setLeaderTerm(2)
            .setLeaderCommit(1)
            .setPreviousLog(TermIndex.valueOf(1, 1).toProto())
            .addEntries(
                LogEntryProto.newBuilder()
                    .setTerm(2)
                    .setIndex(2)
                    .setConfigurationEntry(
                        RaftConfigurationProto.newBuilder()
                            .addAllOldPeers(peers("ab"))
                            .addAllPeers(peers(letters))))
            .build();
    a.call("a", MessageKind.APPEND, request.toByteArray()).join();
  }

  private boolean votesForBAfterARestart() throws IOException {
    a.close();
    a = newServer();
    RequestVoteRequestProto request =
        RequestVoteRequestProto.newBuilder()
            .setServerRequest(fromB())
            .setCandidateTerm(3)
            .setCandidateLastEntry(TermIndex.valueOf(2, 2).toProto())
            .build();
    byte[] reply = a.call("a", MessageKind.VOTE, request.toByteArray()).join();
    return RequestVoteReplyProto.parseFrom(reply).getServerReply().getSuccess();
  }

  private RaftNode newServer() throws IOException {
    return new RaftNode(context, HISTORY, LogPosition.NONE, RaftMembers.NONE, peer -> true);
  }

  private Credentials coordinator(String name) throws IOException {
    return authority.issueCoordinator(name, List.of(), directory);
  }

  private static RaftRpcRequestProto.Builder fromB() {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(RaftPeerId.valueOf("b").toByteString())
        .setReplyId(RaftPeerId.valueOf("a").toByteString())
        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(LogDisk.GROUP));
  }

  private static Iterable<RaftPeerProto> peers(String letters) {
    return ProtoUtils.toRaftPeerProtos(voters(letters).votingPeers());
  }

  private static RaftMembers voters(String letters) {
    Map<String, String> addresses =
        letters
            .chars()
            .mapToObj(Character::toString)
            .collect(Collectors.toMap(n -> n, n -> ADDRESS));
    return new RaftMembers(addresses, Map.of(), Map.of());
  }

  private static ReplicatedState emptyState() {
    return (ReplicatedState)
        Proxy.newProxyInstance(
            UnfinishedChangeTest.class.getClassLoader(),
            new Class<?>[] {ReplicatedState.class},
            (state, method, arguments) -> method.getReturnType() == Set.class ? Set.of() : null);
  }
}
