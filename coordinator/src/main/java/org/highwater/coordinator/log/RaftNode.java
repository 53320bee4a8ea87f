package org.highwater.coordinator.log;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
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
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.LifeCycle;
import org.highwater.coordinator.log.disk.Contents;
import org.highwater.coordinator.log.disk.LogDisk;
import org.highwater.coordinator.log.link.Kind;
import org.highwater.coordinator.log.recovery.Position;
import org.highwater.coordinator.log.recovery.RaftMembers;
import org.highwater.wire.config.Addresses;

/** One run of the Ratis server, from its start to its first failure. */
final class RaftNode implements AutoCloseable {
  private static final int HAND_OVER_MS = 700;

  /** On sound links a hand-over takes two round trips. A lost packet costs 200 ms or more. */
  private static final int RESIGN_MS = 150;

  /** Long enough for the others to elect one of themselves, even after a split vote. */
  private static final int STAND_ASIDE_MS = 2_000;

  private static final int SNAPSHOT_MS = 60_000;
  private static final long CLOSE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Host host;
  private final long era;
  private final RaftPeerId id;
  private final ClientId client = ClientId.randomId();
  private final AtomicLong lastCall = new AtomicLong();
  private final AtomicReference<Throwable> failure = new AtomicReference<>();
  private final Loyalty loyalty = new Loyalty();
  private final Quorum quorum = new Quorum(this);
  private final Inbox inbox = new Inbox(this);
  private final Touch touch;
  private final Machine machine;
  private final RaftServer server;
  private final RaftServer.Division division;
  private volatile Position floor;
  private volatile long asideUntilNanos = System.nanoTime();

  /**
   * @param floor until lifted, this node helps to elect only a log that reaches it
   * @param members whom to know if the disk names nobody
   */
  RaftNode(Host host, long era, Position floor, RaftMembers members) throws IOException {
    this.host = host;
    this.era = era;
    this.floor = floor;
    this.id = RaftPeerId.valueOf(name());
    this.touch = new Touch(host.replica());
    this.machine =
        new Machine(host.replica(), disk().snapshots(), this::promiseThrough, this::fail);
    List<RaftPeer> peers = new ArrayList<>(members.votingPeers());
    peers.addAll(members.listeningPeers());
    this.server =
        RaftServer.newBuilder()
            .setServerId(id)
            .setGroup(RaftGroup.valueOf(LogDisk.GROUP, peers))
            .setStateMachine(machine)
            .setProperties(GrpcTransport.configure(RatisProperties.of(disk().root()), this))
            .setParameters(
                GrpcTransport.ENABLED
                    ? new GrpcTransport(this, host.settings()).asParameters()
                    : new Transport(this).asParameters())
            .setOption(RaftStorage.StartupOption.RECOVER)
            .build();
    this.division = server.getDivision(LogDisk.GROUP);
    try {
      server.start();
      ListenerTimer.end(division);
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  /** This node's own candidacy is judged like any other's. */
  boolean mayElect(RequestVoteRequestProto request) {
    return Position.of(TermIndex.valueOf(request.getCandidateLastEntry())).reaches(floor);
  }

  boolean restricted() {
    return !floor.equals(Position.NONE);
  }

  void lowerFloor(Position lower) {
    if (floor.reaches(lower)) {
      floor = lower;
    }
  }

  CompletableFuture<Void> promise(long term, Position entry) {
    return host.promises().make(era, term, entry);
  }

  /** A leader's own copy counts toward a commit, so it promises before the commit has effect. */
  void promiseThrough(long index) {
    if (index > host.promises().latest().entry().index() || info().isLeader()) {
      Position committed = Position.of(log().getTermIndex(Math.max(index, commitIndex())));
      promise(committed.term(), committed).join();
    }
  }

  CompletableFuture<byte[]> call(String peer, Kind kind, byte[] body) {
    return peer.equals(name()) ? inbox.serve(kind, body) : host.links().call(peer, kind, era, body);
  }

  Inbox inbox() {
    return inbox;
  }

  CompletableFuture<RaftClientReply> submit(byte[] command) throws IOException {
    return succeeded(
        server.submitClientRequestAsync(
            RaftClientRequest.newBuilder()
                .setClientId(client)
                .setServerId(id)
                .setGroupId(LogDisk.GROUP)
                .setCallId(lastCall.incrementAndGet())
                .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(command)))
                .setType(RaftClientRequest.writeRequestType())
                .build()));
  }

  CompletableFuture<RaftClientReply> changeMembers(RaftMembers next) throws IOException {
    return succeeded(
        server.setConfigurationAsync(
            new SetConfigurationRequest(
                client,
                id,
                LogDisk.GROUP,
                lastCall.incrementAndGet(),
                next.votingPeers(),
                next.listeningPeers())));
  }

  CompletableFuture<?> handOver() throws IOException {
    return handOver(HAND_OVER_MS);
  }

  /**
   * Gives up the lead without relying on this node's links, which may be what is wrong with it. If
   * the successor has not taken over soon, the others are left to hold an election. The links are
   * reset then, since each heartbeat that TCP sent again would put that election off.
   */
  CompletableFuture<?> resign() throws IOException {
    asideUntilNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(STAND_ASIDE_MS);
    long term = info().getCurrentTerm();
    return handOver(RESIGN_MS)
        .handleAsync(
            (reply, failure) -> {
              try {
                return info().isLeader() && info().getCurrentTerm() == term
                    ? transfer(null, HAND_OVER_MS).thenRun(host.links()::reset)
                    : CompletableFuture.<Void>completedFuture(null);
              } catch (IOException e) {
                throw new CompletionException(e);
              }
            })
        .thenCompose(steppedDown -> steppedDown);
  }

  /** Whether it has just resigned, and so must let another win. */
  boolean standsAside() {
    return System.nanoTime() - asideUntilNanos < 0;
  }

  private CompletableFuture<?> handOver(int timeoutMs) throws IOException {
    Optional<Quorum.Follower> successor = quorum.successor();
    if (!info().isLeader() || successor.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    // Until it has applied its first entry, Ratis lets a leader step down but name no successor.
    RaftPeerId next = info().isLeaderReady() ? RaftPeerId.valueOf(successor.get().name()) : null;
    return transfer(next, timeoutMs);
  }

  /** With no successor, it steps down. */
  private CompletableFuture<RaftClientReply> transfer(RaftPeerId next, int timeoutMs)
      throws IOException {
    return server.transferLeadershipAsync(
        new TransferLeadershipRequest(
            client, id, LogDisk.GROUP, lastCall.incrementAndGet(), next, timeoutMs));
  }

  CompletableFuture<?> takeSnapshot() {
    return server.snapshotManagementAsync(
        SnapshotManagementRequest.newCreate(
            client, id, LogDisk.GROUP, lastCall.incrementAndGet(), SNAPSHOT_MS, 1));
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

  void fail(Throwable cause) {
    failure.compareAndSet(null, cause);
  }

  /** Ratis closes a follower that times out and finds that it is no longer a voter. */
  boolean retired() {
    return failure.get() == null && !info().isAlive() && !roster().voters().containsKey(name());
  }

  Optional<Throwable> failure() {
    if (!info().isAlive() || !log().isOpened()) {
      fail(new IOException("the Raft server closed itself"));
    }
    return Optional.ofNullable(failure.get());
  }

  /** Throws IllegalStateException once the server has closed. */
  Contents contents() {
    SnapshotInfo snapshot = machine.getLatestSnapshot();
    Position last = Position.of(log().getLastEntryTermIndex());
    last = snapshot == null ? last : last.max(Position.of(snapshot.getTermIndex()));
    return new Contents(era, info().getCurrentTerm(), last, roster());
  }

  Optional<String> leader() {
    return Optional.ofNullable(info().getLeaderId()).map(RaftPeerId::toString);
  }

  RaftMembers roster() {
    return RaftMembers.of(division.getRaftConf());
  }

  long commitIndex() {
    return log().getLastCommittedIndex();
  }

  String name() {
    return host.settings().name();
  }

  InetSocketAddress address() {
    return Addresses.resolve(host.settings().self().logAddress());
  }

  long era() {
    return era;
  }

  RaftLog log() {
    return division.getRaftLog();
  }

  DivisionInfo info() {
    return division.getInfo();
  }

  RaftServer server() {
    return server;
  }

  Machine machine() {
    return machine;
  }

  Quorum quorum() {
    return quorum;
  }

  Loyalty loyalty() {
    return loyalty;
  }

  Touch touch() {
    return touch;
  }

  LogDisk disk() {
    return host.disk();
  }

  LogMeters meters() {
    return host.meters();
  }

  ScheduledExecutorService timer() {
    return host.links().timer();
  }

  @Override
  public void close() throws IOException {
    inbox.close();
    division.close();
    // If it was closing itself, that returned at once, with its files still open.
    long deadline = System.nanoTime() + CLOSE_NANOS;
    while (info().getLifeCycleState() == LifeCycle.State.CLOSING && System.nanoTime() < deadline) {
      LockSupport.parkNanos(1_000_000);
    }
    server.close();
    quorum.review();
  }
}
