package org.highwater.consensus.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.UnknownFieldSet;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.LifeCycle;
import org.highwater.consensus.recovery.DiskContents;
import org.highwater.consensus.recovery.LogPosition;
import org.highwater.consensus.recovery.RaftMembers;
import org.highwater.consensus.recovery.Trail;
import org.highwater.consensus.seats.Run;
import org.highwater.consensus.storage.LogDisk;
import org.highwater.consensus.transport.MessageKind;

/**
 * A Ratis server from its start to its end, as the classes around it use it: its state, the
 * requests that can be made of it, and its first failure. It holds no policy. Safe for any thread.
 */
public final class RatisServer {
  /** Far longer than a snapshot takes, which is mostly hard links. Chosen by hand. */
  private static final int SNAPSHOT_TIMEOUT_MS = 60_000;

  /** How long to wait for a server that is closing itself. Chosen by hand. */
  private static final int CLOSE_TIMEOUT_MS = 10_000;

  /** A field's number that Ratis's own requests do not use. */
  private static final int CLAIM_FIELD = 1_000;

  private final NodeContext context;
  private final Run run;
  private final Predicate<String> mayCall;
  private final RaftPeerId id;
  private final ClientId client = ClientId.randomId();
  private final AtomicLong lastCall = new AtomicLong();
  private final AtomicReference<Throwable> failure = new AtomicReference<>();
  private final AtomicReference<Throwable> suspicion = new AtomicReference<>();

  /** Ratis is built from parts that need this object, so this is filled in by {@link #start}. */
  private final CompletableFuture<RaftServer.Division> built = new CompletableFuture<>();

  private volatile boolean started;

  RatisServer(NodeContext context, Predicate<String> mayCall) {
    this.mayCall = mayCall;
    this.context = context;
    this.run = context.seats().run();
    this.id = RaftPeerId.valueOf(name());
  }

  /**
   * @param members whom to know if the disk names nobody
   */
  void start(
      RaftMembers members,
      RatisStateMachine stateMachine,
      RpcType rpc,
      Parameters parameters,
      ElectionBackoff backoff)
      throws IOException {
    List<RaftPeer> peers = new ArrayList<>(members.votingPeers());
    peers.addAll(members.listeningPeers());
    RaftServer server =
        RaftServer.newBuilder()
            .setServerId(id)
            .setGroup(RaftGroup.valueOf(LogDisk.GROUP, peers))
            .setStateMachine(stateMachine)
            .setProperties(RatisProperties.of(context.disk(), rpc))
            .setParameters(parameters)
            .setOption(RaftStorage.StartupOption.RECOVER)
            .build();
    built.complete(server.getDivision(LogDisk.GROUP));
    try {
      RatisProperties.followBackoff(division(), backoff, context.links()::longestRoundTripMs);
      server.start();
      started = true;
      RatisWorkarounds.stopListenerTimer(division());
      // A sole voter may already lead, and commits under this lock.
      synchronized (division()) {
        RatisWorkarounds.keepCommitIndexRising(log());
      }
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  /** A leader's own copy counts toward a commit, so it raises its mark before it tells of one. */
  void markCommitted(long index) {
    context.mark().onCommitted(LogPosition.of(log().getTermIndex(index)));
  }

  /** Adds what this node has applied up to that entry. Raft compares only terms and indexes. */
  AppendEntriesRequestProto withClaim(AppendEntriesRequestProto request, long index) {
    Optional<Trail.Claim> claim = context.replica().trail().claimUpTo(index);
    if (claim.isEmpty()) {
      return request;
    }
    UnknownFieldSet.Field field =
        UnknownFieldSet.Field.newBuilder()
            .addLengthDelimited(UnsafeByteOperations.unsafeWrap(claim.get().encode()))
            .build();
    return request.toBuilder()
        .setUnknownFields(UnknownFieldSet.newBuilder().addField(CLAIM_FIELD, field).build())
        .build();
  }

  /** Whether its sender has applied other commands than this node. */
  boolean contradicts(AppendEntriesRequestProto request) {
    return request.getUnknownFields().getField(CLAIM_FIELD).getLengthDelimitedList().stream()
        .flatMap(bytes -> Trail.Claim.decode(bytes.toByteArray()).stream())
        .anyMatch(context.replica().trail()::contradicts);
  }

  /** Calls another coordinator, as the run that started this server. */
  CompletableFuture<byte[]> callPeer(String peer, MessageKind kind, byte[] body) {
    return mayCall.test(peer)
        ? context.links().call(peer, kind, run, body)
        : CompletableFuture.failedFuture(new IOException("this node keeps apart from " + peer));
  }

  CompletableFuture<RaftClientReply> submit(byte[] command) throws IOException {
    return succeeded(
        rpc()
            .submitClientRequestAsync(
                RaftClientRequest.newBuilder()
                    .setClientId(client)
                    .setServerId(id)
                    .setGroupId(LogDisk.GROUP)
                    .setCallId(lastCall.incrementAndGet())
                    .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(command)))
                    .setType(RaftClientRequest.writeRequestType())
                    .build()));
  }

  public CompletableFuture<RaftClientReply> changeMembers(RaftMembers next) throws IOException {
    return succeeded(
        rpc()
            .setConfigurationAsync(
                new SetConfigurationRequest(
                    client,
                    id,
                    LogDisk.GROUP,
                    lastCall.incrementAndGet(),
                    next.votingPeers(),
                    next.listeningPeers())));
  }

  /** With no successor, the leader only steps down. */
  CompletableFuture<RaftClientReply> transferLeadership(Optional<String> successor, int timeoutMs)
      throws IOException {
    RaftPeerId next = successor.map(RaftPeerId::valueOf).orElse(null);
    return rpc()
        .transferLeadershipAsync(
            new TransferLeadershipRequest(
                client, id, LogDisk.GROUP, lastCall.incrementAndGet(), next, timeoutMs));
  }

  public CompletableFuture<?> takeSnapshot() {
    return rpc()
        .snapshotManagementAsync(
            SnapshotManagementRequest.newCreate(
                client, id, LogDisk.GROUP, lastCall.incrementAndGet(), SNAPSHOT_TIMEOUT_MS, 1));
  }

  private static CompletableFuture<RaftClientReply> succeeded(
      CompletableFuture<RaftClientReply> request) {
    return request.thenApply(
        reply -> {
          if (!reply.isSuccess()) {
            throw new CompletionException(reply.getException());
          }
          return reply;
        });
  }

  /** Has the supervisor restart this server. */
  public void fail(Throwable cause) {
    failure.compareAndSet(null, cause);
  }

  /** A file of a snapshot could not be read as it was written. The log itself may be sound. */
  void suspectDisk(Throwable cause) {
    suspicion.set(cause);
  }

  /** The last such failure since the previous call. */
  public Optional<Throwable> takeDiskSuspicion() {
    return Optional.ofNullable(suspicion.getAndSet(null));
  }

  /** Ratis closes a follower that times out and finds that it is no longer a voter. */
  public boolean wasRemoved() {
    return failure.get() == null && !info().isAlive() && !members().voters().containsKey(name());
  }

  public Optional<Throwable> failure() {
    if (!info().isAlive() || !log().isOpened()) {
      fail(new IOException("the Raft server closed itself"));
    }
    return Optional.ofNullable(failure.get());
  }

  /** Throws IllegalStateException once the server has closed. */
  public DiskContents contents() {
    SnapshotInfo snapshot = division().getStateMachine().getLatestSnapshot();
    LogPosition last = LogPosition.of(log().getLastEntryTermIndex());
    last = snapshot == null ? last : last.max(LogPosition.of(snapshot.getTermIndex()));
    return new DiskContents(info().getCurrentTerm(), last, members());
  }

  public Optional<String> leader() {
    return Optional.ofNullable(info().getLeaderId()).map(RaftPeerId::toString);
  }

  public RaftMembers members() {
    return RaftMembers.of(division().getRaftConf());
  }

  /** The term on the disk, as last written. The one in memory rises before that. */
  long savedTerm() {
    try {
      return log().loadMetadata().getTerm();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns once the disk has that term, which this node has entered, or a later one. */
  void saveTerm(long term) throws IOException {
    if (savedTerm() < term) {
      RatisWorkarounds.saveTerm(division());
    }
  }

  public long commitIndex() {
    return log().getLastCommittedIndex();
  }

  public String name() {
    return context.settings().name();
  }

  public RaftLog log() {
    return division().getRaftLog();
  }

  public DivisionInfo info() {
    return division().getInfo();
  }

  NodeContext context() {
    return context;
  }

  /** Where Raft's requests are delivered. */
  RaftServer rpc() {
    return division().getRaftServer();
  }

  private RaftServer.Division division() {
    return built.join();
  }

  void close() throws IOException {
    if (started) {
      RatisWorkarounds.stopApplying(division());
    }
    division().close();
    // If it was closing itself, that returned at once, with its files still open.
    for (int waitedMs = 0;
        info().getLifeCycleState() == LifeCycle.State.CLOSING && waitedMs < CLOSE_TIMEOUT_MS;
        waitedMs++) {
      LockSupport.parkNanos(1_000_000);
    }
    rpc().close();
  }
}
