package org.highwater.coordinator.log;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.StreamSupport;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.grpc.GrpcFactory;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.grpc.server.GrpcLogAppender;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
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
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.apache.ratis.thirdparty.com.google.protobuf.Parser;
import org.highwater.coordinator.log.link.Kind;
import org.highwater.wire.config.Addresses;
import org.highwater.wire.tls.Credentials;

/**
 * An experiment, switched on by {@code HIGHWATER_LOG_TRANSPORT=grpc}: Raft's own messages travel
 * over Ratis's stock gRPC transport and appender, with mutual TLS, on a second port. Proxies on both
 * sides apply the recovery rules. Polls, promises and forwarded requests, for which Ratis has no
 * messages, stay on the log's links. The gRPC port checks neither roles nor revocations.
 */
final class GrpcTransport implements ServerFactory {
  static final boolean ENABLED = "grpc".equals(System.getenv("HIGHWATER_LOG_TRANSPORT"));

  private static final String KEY = GrpcTransport.class.getName();

  /** Ratis makes one by name. */
  public static final class Type implements RpcType {
    @Override
    public String name() {
      return Type.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
      return parameters.getNonNull(KEY, GrpcTransport.class);
    }
  }

  private final RaftNode node;
  private final Transport rules;
  private final Parameters parameters = new Parameters();
  private GrpcServicesImpl grpc;

  GrpcTransport(RaftNode node, LogSettings settings) {
    this.node = node;
    this.rules = new Transport(node);
    Credentials files = settings.credentials();
    GrpcConfigKeys.TLS.setConf(
        parameters,
        new GrpcTlsConfig(
            files.key().toFile(), files.certificate().toFile(), files.authority().toFile(), true));
    parameters.put(KEY, this, GrpcTransport.class);
  }

  static RaftProperties configure(RaftProperties properties, RaftNode node) {
    if (ENABLED) {
      RaftConfigKeys.Rpc.setType(properties, new Type());
      GrpcConfigKeys.Server.setHost(properties, node.address().getHostString());
      GrpcConfigKeys.Server.setPort(properties, portBeside(node.address().getPort()));
    }
    return properties;
  }

  private static int portBeside(int logPort) {
    return 61_000 + logPort % 4_500;
  }

  private static RaftPeer onGrpcPort(RaftPeer peer) {
    var address = Addresses.hostAndPort(peer.getAddress());
    return RaftPeer.newBuilder(peer)
        .setAddress(address.getHostString() + ":" + portBeside(address.getPort()))
        .build();
  }

  Parameters asParameters() {
    return parameters;
  }

  @Override
  public RpcType getRpcType() {
    return new Type();
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer server) {
    ClassLoader loader = getClass().getClassLoader();
    RaftServer guarded =
        (RaftServer)
            Proxy.newProxyInstance(
                loader,
                new Class<?>[] {RaftServer.class},
                (proxy, method, args) -> incoming(server, method, args));
    grpc = (GrpcServicesImpl) new GrpcFactory(parameters).newRaftServerRpc(guarded);
    return (RaftServerRpc)
        Proxy.newProxyInstance(
            loader,
            new Class<?>[] {RaftServerRpc.class},
            (proxy, method, args) -> outgoing(method, args));
  }

  private Object incoming(RaftServer server, Method method, Object[] args) throws Throwable {
    Object request = args == null ? null : args[0];
    try {
      if (request instanceof AppendEntriesRequestProto append) {
        requireEra(append.getServerRequest());
        return append.getEntriesCount() == 0
            ? node.inbox().grpcHeartbeat(append)
            : serve(Kind.APPEND, append.toByteArray(), AppendEntriesReplyProto.parser());
      } else if (request instanceof RequestVoteRequestProto vote) {
        requireEra(vote.getServerRequest());
        return serve(Kind.VOTE, vote.toByteArray(), RequestVoteReplyProto.parser()).join();
      } else if (request instanceof InstallSnapshotRequestProto chunk) {
        requireEra(chunk.getServerRequest());
        return serve(Kind.SNAPSHOT, chunk.toByteArray(), InstallSnapshotReplyProto.parser()).join();
      } else if (request instanceof StartLeaderElectionRequestProto start) {
        return serve(Kind.TAKE_OVER, start.toByteArray(), StartLeaderElectionReplyProto.parser())
            .join();
      }
    } catch (CompletionException e) {
      throw new IOException(e.getCause());
    }
    return invoke(server, method, args);
  }

  private Object outgoing(Method method, Object[] args) throws Throwable {
    Object request = args == null ? null : args[0];
    if (request instanceof RequestVoteRequestProto vote) {
      return rules.requestVote(
          vote.toBuilder().setServerRequest(withEra(vote.getServerRequest())).build(),
          grpc::requestVote);
    } else if (request instanceof Collection<?> peers) {
      grpc.addRaftPeers(peers.stream().map(peer -> onGrpcPort((RaftPeer) peer)).toList());
      return null;
    } else if (request instanceof RaftPeer[] peers) {
      return outgoing(method, new Object[] {List.of(peers)});
    }
    return invoke(grpc, method, args);
  }

  private static Object invoke(Object target, Method method, Object[] args) throws Throwable {
    try {
      return method.invoke(target, args);
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }

  private <T> CompletableFuture<T> serve(Kind kind, byte[] body, Parser<T> parser) {
    return node.inbox()
        .serve(kind, body)
        .thenApply(
            reply -> {
              try {
                return parser.parseFrom(reply);
              } catch (InvalidProtocolBufferException e) {
                throw new CompletionException(e);
              }
            });
  }

  /** Servers do not use the timeout's field, so it carries the era. */
  private RaftRpcRequestProto withEra(RaftRpcRequestProto header) {
    return header.toBuilder().setTimeoutMs(node.era()).build();
  }

  private void requireEra(RaftRpcRequestProto header) throws IOException {
    if (header.getTimeoutMs() != node.era()) {
      throw new IOException("not taking part in that history");
    }
  }

  @Override
  public LogAppender newLogAppender(
      RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
    return new StockAppender(division, leader, follower);
  }

  /** Ratis's appender, with the era and the leader's promise added to what it sends. */
  private final class StockAppender extends GrpcLogAppender implements Quorum.Follower {
    private final long term;
    private final long startedNanos = System.nanoTime();

    StockAppender(RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
      super(division, leader, follower);
      term = division.getInfo().getCurrentTerm();
    }

    @Override
    public GrpcServicesImpl getServerRpc() {
      return grpc;
    }

    @Override
    public void run() throws IOException {
      node.quorum().add(this);
      try {
        super.run();
      } finally {
        node.quorum().remove(this);
      }
    }

    @Override
    public AppendEntriesRequestProto newAppendEntriesRequest(long callId, boolean heartbeat)
        throws RaftLogIOException {
      node.quorum().review();
      AppendEntriesRequestProto request = super.newAppendEntriesRequest(callId, heartbeat);
      if (request == null) {
        return null;
      }
      node.promiseThrough(request.getLeaderCommit());
      return request.toBuilder().setServerRequest(withEra(request.getServerRequest())).build();
    }

    @Override
    public Iterable<InstallSnapshotRequestProto> newInstallSnapshotRequests(
        String id, SnapshotInfo snapshot) {
      return () ->
          StreamSupport.stream(super.newInstallSnapshotRequests(id, snapshot).spliterator(), false)
              .map(r -> r.toBuilder().setServerRequest(withEra(r.getServerRequest())).build())
              .iterator();
    }

    @Override
    public String name() {
      return getFollowerId().toString();
    }

    @Override
    public long term() {
      return term;
    }

    @Override
    public long matchIndex() {
      return getFollower().getMatchIndex();
    }

    @Override
    public long acceptedNanos() {
      long now = System.nanoTime();
      long sent = now - getFollower().getLastRespondedAppendEntriesSendTime().elapsedTime().toLong(java.util.concurrent.TimeUnit.NANOSECONDS);
      return sent > startedNanos && isRunning() ? sent : Heartbeat.NEVER;
    }

    @Override
    public void beatNow() {
      triggerHeartbeat();
    }

    @Override
    public void notifyLogAppender() {
      super.notifyLogAppender();
      node.timer().execute(node.quorum()::review);
    }
  }
}
