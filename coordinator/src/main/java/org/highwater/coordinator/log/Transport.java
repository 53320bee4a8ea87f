package org.highwater.coordinator.log;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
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
import org.highwater.coordinator.log.link.Kind;
import org.highwater.coordinator.log.recovery.Position;

/** Plugs the links into Ratis, and keeps a node that may have forgotten entries from standing. */
final class Transport implements ServerFactory, RaftServerRpc {
  /**
   * The votes of one election are all cast within this time, or not counted. A starting node waits
   * as long before it polls, so it sees the outcome of any election that it has forgotten.
   */
  static final Duration VOTING_WINDOW = Duration.ofMillis(400);

  private static final String KEY = Transport.class.getName();

  /** Ratis makes one by name, so this is public and has no arguments. */
  public static final class Type implements RpcType {
    @Override
    public String name() {
      return Type.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
      return parameters.getNonNull(KEY, Transport.class);
    }
  }

  private final RaftNode node;
  private long electionTerm;
  private long electionEndsNanos;

  Transport(RaftNode node) {
    this.node = node;
  }

  Parameters asParameters() {
    Parameters parameters = new Parameters();
    parameters.put(KEY, this, Transport.class);
    return parameters;
  }

  /** Carries a request for a vote. */
  interface Ballot {
    RequestVoteReplyProto send(RequestVoteRequestProto request) throws IOException;
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    return requestVote(
        request,
        r -> RequestVoteReplyProto.parseFrom(call(r.getServerRequest(), Kind.VOTE, r.toByteArray())));
  }

  RequestVoteReplyProto requestVote(RequestVoteRequestProto request, Ballot ballot)
      throws IOException {
    if (!node.mayElect(request)) {
      throw new IOException("this node may not stand until it has caught up");
    }
    if (request.getPreVote() && node.standsAside()) {
      throw new IOException("this node has just given up the lead");
    }
    long ends = request.getPreVote() ? windowFromNow() : endOf(request.getCandidateTerm());
    node.promise(request.getCandidateTerm(), Position.NONE).join();
    RequestVoteReplyProto reply = ballot.send(request);
    if (System.nanoTime() - ends > 0) {
      throw new IOException("the vote came too late");
    }
    // Ratis distrusts votes from empty logs. The voter's floor does that job, and does it exactly.
    return reply.toBuilder().clearLastEntry().build();
  }

  private synchronized long endOf(long term) throws IOException {
    if (term > electionTerm) {
      electionTerm = term;
      electionEndsNanos = windowFromNow();
    } else if (term < electionTerm) {
      throw new IOException("that election is over");
    }
    return electionEndsNanos;
  }

  private static long windowFromNow() {
    return System.nanoTime() + VOTING_WINDOW.toNanos();
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    return StartLeaderElectionReplyProto.parseFrom(
        call(request.getServerRequest(), Kind.TAKE_OVER, request.toByteArray()));
  }

  private byte[] call(RaftRpcRequestProto header, Kind kind, byte[] body) throws IOException {
    try {
      return node.call(header.getReplyId().toStringUtf8(), kind, body)
          .orTimeout(VOTING_WINDOW.toMillis(), TimeUnit.MILLISECONDS)
          .get();
    } catch (ExecutionException e) {
      throw new IOException(e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  @Override
  public LogAppender newLogAppender(
      RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
    return new Appender(node, division, leader, follower);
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
  public RaftServerRpc newRaftServerRpc(RaftServer server) {
    return this;
  }

  @Override
  public RpcType getRpcType() {
    return new Type();
  }

  @Override
  public InetSocketAddress getInetSocketAddress() {
    return node.address();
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
