package org.highwater.coordinator.log;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.server.protocol.TermIndex;
import org.highwater.coordinator.log.link.Kind;
import org.highwater.coordinator.log.recovery.Position;
import org.highwater.core.time.Clock;

/**
 * Hands requests to the Raft server. Raft's own go through one thread, in the order they came. No
 * vote or acknowledgement leaves before it has been announced as a promise.
 */
final class Inbox implements AutoCloseable {
  private final RaftNode node;
  private final Loyalty loyalty;
  private final ExecutorService raftThread = thread("log-inbox");
  private final ExecutorService proposalThread = thread("log-submit");

  /**
   * Ratis acknowledges entries that it already has without waiting for them to reach the disk, so
   * each acknowledgement waits for those before it.
   */
  private CompletableFuture<?> earlierAppends = CompletableFuture.completedFuture(null);

  Inbox(RaftNode node) {
    this.node = node;
    loyalty = node.loyalty();
  }

  CompletableFuture<byte[]> serve(Kind kind, byte[] body) {
    return switch (kind) {
      case HEARTBEAT -> on(raftThread, () -> heartbeat(Heartbeat.decode(body)));
      case APPEND -> on(raftThread, () -> append(AppendEntriesRequestProto.parseFrom(body)));
      case SNAPSHOT -> on(raftThread, () -> snapshot(InstallSnapshotRequestProto.parseFrom(body)));
      case VOTE -> on(raftThread, () -> vote(RequestVoteRequestProto.parseFrom(body)));
      case TAKE_OVER -> on(raftThread, () -> takeOver(body));
      case PROPOSE -> on(proposalThread, () -> node.submit(body).thenApply(Inbox::outcome));
      case PROBE -> CompletableFuture.completedFuture(body);
      case READ_INDEX ->
          node.quorum().readIndex().thenApply(i -> ByteBuffer.allocate(8).putLong(i).array());
      default -> CompletableFuture.failedFuture(new IOException("unexpected " + kind));
    };
  }

  CompletableFuture<AppendEntriesReplyProto> grpcHeartbeat(AppendEntriesRequestProto request)
      throws IOException {
    return node.server().appendEntriesAsync(request).whenComplete((reply, failure) -> {
      if (reply != null && reply.getResult() != AppendResult.NOT_LEADER) {
        loyalty.heardLeader(reply.getTerm(), Clock.SYSTEM.monotonicMs());
      }
    });
  }

  private CompletableFuture<byte[]> heartbeat(Heartbeat heartbeat) throws IOException {
    return node.server()
        .appendEntriesAsync(heartbeat.request())
        .thenApply(
            reply -> {
              boolean accepted = reply.getResult() != AppendResult.NOT_LEADER;
              if (accepted) {
                loyalty.heardLeader(reply.getTerm(), Clock.SYSTEM.monotonicMs());
                node.touch().record(heartbeat.touchedNanos(), heartbeat.commit());
              }
              return new Heartbeat.Reply(accepted, reply.getTerm(), System.nanoTime()).encode();
            });
  }

  private CompletableFuture<byte[]> append(AppendEntriesRequestProto request) throws IOException {
    long term = request.getLeaderTerm();
    Position last =
        Position.of(
            request.getEntriesCount() == 0
                ? TermIndex.valueOf(request.getPreviousLog())
                : TermIndex.valueOf(lastEntry(request)));
    CompletableFuture<AppendEntriesReplyProto> stored =
        node.server().appendEntriesAsync(request).thenCombine(earlierAppends, (now, then) -> now);
    earlierAppends = stored;
    return stored
        .whenComplete(
            (reply, failure) -> {
              if (failure != null) {
                node.fail(failure);
              }
            })
        .thenCompose(
            reply ->
                reply.getResult() == AppendResult.SUCCESS
                    ? node.promise(term, last).thenApply(told -> reply.toByteArray())
                    : CompletableFuture.completedFuture(reply.toByteArray()));
  }

  private static LogEntryProto lastEntry(AppendEntriesRequestProto request) {
    return request.getEntries(request.getEntriesCount() - 1);
  }

  private CompletableFuture<byte[]> snapshot(InstallSnapshotRequestProto chunk) throws IOException {
    if (chunk.getSnapshotChunk().getRequestIndex() == 0) {
      node.disk().dropUnfinishedTransfers();
    }
    InstallSnapshotReplyProto reply = node.server().installSnapshot(chunk);
    try {
      node.machine().secureReceived();
    } catch (IOException e) {
      node.fail(e);
      throw e;
    }
    return CompletableFuture.completedFuture(reply.toByteArray());
  }

  private CompletableFuture<byte[]> vote(RequestVoteRequestProto request) throws IOException {
    if (!node.mayElect(request)) {
      throw new IOException("may not vote for that log before it has caught up");
    }
    if (request.getPreVote() && loyalty.withholdsTrialVote(Clock.SYSTEM.monotonicMs())) {
      throw new IOException("there have been several elections, so the last winner gets more time");
    }
    RequestVoteReplyProto reply = node.server().requestVote(request);
    loyalty.sawTerm(reply.getTerm(), Clock.SYSTEM.monotonicMs());
    return node.promise(reply.getTerm(), Position.NONE).thenApply(told -> reply.toByteArray());
  }

  private CompletableFuture<byte[]> takeOver(byte[] body) throws IOException {
    if (node.restricted()) {
      throw new IOException("may not lead before it has caught up");
    }
    StartLeaderElectionRequestProto request = StartLeaderElectionRequestProto.parseFrom(body);
    return CompletableFuture.completedFuture(
        node.server().startLeaderElection(request).toByteArray());
  }

  /** The entry's index, then what the state returned. */
  private static byte[] outcome(RaftClientReply reply) {
    ByteBuffer result = reply.getMessage().getContent().asReadOnlyByteBuffer();
    ByteBuffer out = ByteBuffer.allocate(8 + result.remaining());
    return out.putLong(reply.getLogIndex()).put(result).array();
  }

  private static CompletableFuture<byte[]> on(
      ExecutorService thread, Callable<CompletableFuture<byte[]>> work) {
    try {
      return CompletableFuture.supplyAsync(() -> attempt(work), thread).thenCompose(reply -> reply);
    } catch (RejectedExecutionException e) {
      return CompletableFuture.failedFuture(new IOException("the log is stopping"));
    }
  }

  private static CompletableFuture<byte[]> attempt(Callable<CompletableFuture<byte[]>> work) {
    try {
      return work.call();
    } catch (Exception e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private static ExecutorService thread(String name) {
    return Executors.newSingleThreadExecutor(new DefaultThreadFactory(name, true));
  }

  @Override
  public void close() {
    raftThread.shutdown();
    proposalThread.shutdown();
  }
}
