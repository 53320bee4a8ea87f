package org.highwater.consensus.raft;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.protocol.TermIndex;
import org.highwater.consensus.recovery.LogPosition;
import org.highwater.consensus.seats.Run;
import org.highwater.consensus.seats.Seats;
import org.highwater.consensus.transport.MessageKind;
import org.highwater.wire.config.Addresses;

/**
 * Ratis's outgoing transport, on the log's own links. It holds this node's requests for votes to
 * the {@link VotePolicy}, and makes an {@link Appender} for each follower.
 */
final class RaftTransport implements ServerFactory, RaftServerRpc {

  private static final String KEY = RaftTransport.class.getName();

  /** Longer than the usual round of voting. Chosen by hand. */
  private static final int REPLY_TIMEOUT_MS = 400;

  /** Ratis makes one by name, so this is public and has no arguments. */
  public static final class Type implements RpcType {
    @Override
    public String name() {
      return Type.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
      return parameters.getNonNull(KEY, RaftTransport.class);
    }
  }

  private final RatisServer server;
  private final VotePolicy votes;
  private final FollowerTracker followers;

  /** What Ratis's election threads are waiting for. */
  private final Set<CompletableFuture<?>> awaited = ConcurrentHashMap.newKeySet();

  RaftTransport(RatisServer server, VotePolicy votes, FollowerTracker followers) {
    this.server = server;
    this.votes = votes;
    this.followers = followers;
  }

  Parameters asParameters() {
    Parameters parameters = new Parameters();
    parameters.put(KEY, this, RaftTransport.class);
    return parameters;
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    long term = request.getCandidateTerm();
    LogPosition log = LogPosition.of(TermIndex.valueOf(request.getCandidateLastEntry()));
    int extraMs = request.getPreVote() ? 0 : votes.backoff().extraRoundMs(term);
    Seats seats = server.context().seats();
    List<Run> runs = votes.checkOwnRequest(request.getPreVote(), term, log, seats.vector().runs());
    server
        .context()
        .mark()
        .raise(request.getPreVote() ? server.savedTerm() : term, LogPosition.NONE);
    long askedMs = server.context().clock().monotonicMs();
    RequestVoteReplyProto reply =
        RequestVoteReplyProto.parseFrom(
            call(request.getServerRequest(), MessageKind.VOTE, request.toByteArray(), extraMs));
    VotePolicy.checkReply(runs, seats.vector().runs());
    if (request.getPreVote() && reply.getServerReply().getSuccess()) {
      await(
          new CompletableFuture<>()
              .completeOnTimeout(reply, votes.tieBreakMs(log, askedMs), TimeUnit.MILLISECONDS));
    }
    // Ratis distrusts votes from empty logs. The voter's minimum log does that job exactly.
    return reply.toBuilder().clearLastEntry().build();
  }

  /**
   * Reports a failure as a refusal. If this throws before Ratis 3.3.0 has set the transfer's
   * timeout, the transfer stays pending, and the leader refuses every write for the rest of its
   * term.
   */
  @Override
  public StartLeaderElectionReplyProto startLeaderElection(
      StartLeaderElectionRequestProto request) {
    try {
      return StartLeaderElectionReplyProto.parseFrom(
          call(request.getServerRequest(), MessageKind.TIMEOUT_NOW, request.toByteArray(), 0));
    } catch (IOException refusedOrLost) {
      return StartLeaderElectionReplyProto.getDefaultInstance();
    }
  }

  /**
   * Ends this node's round of voting, if it has one. Call it before giving Ratis a request that
   * makes this node a follower. Ratis replies to such a request only when the round is over, and a
   * round that waits for a node that is cut off would last for a whole election timeout.
   */
  void abandonElection() {
    for (CompletableFuture<?> each : awaited) {
      each.completeExceptionally(new IOException("another node is ahead in the election"));
    }
  }

  private byte[] call(RaftRpcRequestProto header, MessageKind kind, byte[] body, int extraMs)
      throws IOException {
    return await(
        server
            .callPeer(header.getReplyId().toStringUtf8(), kind, body)
            .orTimeout(REPLY_TIMEOUT_MS + extraMs, TimeUnit.MILLISECONDS));
  }

  @SuppressWarnings("CollectionUndefinedEquality") // Futures are told apart by identity.
  private <T> T await(CompletableFuture<T> result) throws IOException {
    awaited.add(result);
    try {
      return result.get();
    } catch (ExecutionException e) {
      throw new IOException(e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    } finally {
      awaited.remove(result);
    }
  }

  @Override
  public LogAppender newLogAppender(
      RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
    Appender appender = new Appender(server, votes, followers, division, leader, follower);
    followers.onCreated(appender);
    return appender;
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) {
    throw new UnsupportedOperationException("the appender sends entries itself");
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) {
    throw new UnsupportedOperationException("the appender sends snapshots itself");
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer unused) {
    return this;
  }

  @Override
  public RpcType getRpcType() {
    return new Type();
  }

  @Override
  public InetSocketAddress getInetSocketAddress() {
    return Addresses.hostAndPort(server.context().settings().self().logAddress());
  }

  // The links belong to the process, not to one run of the Raft server, and look after themselves.

  @Override
  public void start() {}

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {}

  @Override
  public void handleException(RaftPeerId peer, Exception failure, boolean reconnect) {}

  @Override
  public void close() {}
}
