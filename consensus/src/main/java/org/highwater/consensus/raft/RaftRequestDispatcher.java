package org.highwater.consensus.raft;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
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
import org.highwater.consensus.recovery.LogPosition;
import org.highwater.consensus.transport.MessageKind;
import org.highwater.core.time.Clock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers incoming requests to the Ratis server. Raft's own go through one thread, in the order in
 * which they came. No vote or acknowledgement leaves before the durability mark has been raised.
 */
final class RaftRequestDispatcher implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RaftRequestDispatcher.class);

  /** Room for the first segments after a snapshot. Chosen by hand. */
  private static final long SPARE_BYTES = 8 << 20;

  /** About as long as a sync takes. */
  private static final Executor SHORTLY =
      CompletableFuture.delayedExecutor(5, TimeUnit.MILLISECONDS);

  private final AtomicReference<RaftNode.Shortage> shortage = new AtomicReference<>();
  private final RatisServer server;
  private final RatisStateMachine stateMachine;
  private final RaftTransport transport;
  private final VotePolicy votes;
  private final QuorumContact contact;
  private final FollowerTracker followers;
  private final Clock clock;
  private final ExecutorService raftThread = thread("log-raft");
  private final ExecutorService proposalThread = thread("log-submit");

  /**
   * Ratis acknowledges entries that it already has without waiting for them to reach the disk, so
   * each acknowledgement waits for those before it.
   */
  private CompletableFuture<?> earlierAppends = CompletableFuture.completedFuture(null);

  private boolean refusedAppend;

  RaftRequestDispatcher(
      RatisServer server,
      RatisStateMachine stateMachine,
      RaftTransport transport,
      VotePolicy votes,
      QuorumContact contact,
      FollowerTracker followers) {
    this.server = server;
    this.stateMachine = stateMachine;
    this.transport = transport;
    this.votes = votes;
    this.contact = contact;
    this.followers = followers;
    this.clock = server.context().clock();
  }

  CompletableFuture<byte[]> serve(MessageKind kind, byte[] body) {
    return switch (kind) {
      case HEARTBEAT -> on(raftThread, () -> heartbeat(Heartbeat.decode(body)));
      case APPEND -> on(raftThread, () -> append(AppendEntriesRequestProto.parseFrom(body)));
      case SNAPSHOT -> on(raftThread, () -> snapshot(InstallSnapshotRequestProto.parseFrom(body)));
      case VOTE -> on(raftThread, () -> vote(RequestVoteRequestProto.parseFrom(body)));
      case TIMEOUT_NOW -> on(raftThread, () -> timeoutNow(body));
      case PROPOSE ->
          on(proposalThread, () -> server.submit(body).thenApply(RaftRequestDispatcher::outcome));
      case PROBE -> CompletableFuture.completedFuture(body);
      case READ_INDEX ->
          followers.readIndex().thenApply(i -> ByteBuffer.allocate(8).putLong(i).array());
      default -> CompletableFuture.failedFuture(new IOException("unexpected " + kind));
    };
  }

  private CompletableFuture<byte[]> heartbeat(Heartbeat heartbeat) throws IOException {
    return deliver(heartbeat.request())
        .thenApply(
            reply -> {
              boolean accepted = reply.getResult() != AppendResult.NOT_LEADER;
              if (accepted) {
                votes.backoff().onLeaderHeard(reply.getTerm(), clock.monotonicMs());
                contact.onQuorum(heartbeat.quorumNanos(), heartbeat.commit());
              }
              return new Heartbeat.Reply(accepted, reply.getTerm(), clock.monotonicNanos())
                  .encode();
            });
  }

  private CompletableFuture<byte[]> append(AppendEntriesRequestProto request) throws IOException {
    long term = request.getLeaderTerm();
    LogPosition last =
        LogPosition.of(
            request.getEntriesCount() == 0
                ? TermIndex.valueOf(request.getPreviousLog())
                : TermIndex.valueOf(lastEntry(request)));
    CompletableFuture<AppendEntriesReplyProto> stored =
        deliver(request).thenCombine(earlierAppends, (now, then) -> now);
    earlierAppends = stored;
    stored.whenComplete(
        (reply, failure) -> {
          if (failure != null) {
            server.fail(failure);
          }
        });
    server.saveTerm(term);
    return stored.thenCompose(
        reply ->
            reply.getResult() == AppendResult.SUCCESS
                ? acknowledgeOnceSynced(term, last, reply.toByteArray())
                : CompletableFuture.completedFuture(reply.toByteArray()));
  }

  /**
   * After a truncation, Ratis reports entries as written before it has synced them (RATIS-2906). It
   * tells nobody when it has, so this looks again. A later leader may have replaced them by then.
   */
  private CompletableFuture<byte[]> acknowledgeOnceSynced(
      long term, LogPosition last, byte[] reply) {
    long synced = Math.max(server.log().getFlushIndex(), server.log().getSnapshotIndex());
    if (server.info().getCurrentTerm() != term || !server.info().isAlive()) {
      return CompletableFuture.failedFuture(new IOException("that term is over"));
    }
    if (synced < last.index()) {
      return CompletableFuture.completedFuture(reply)
          .thenComposeAsync(same -> acknowledgeOnceSynced(term, last, same), SHORTLY);
    }
    server.context().mark().raise(term, last);
    return CompletableFuture.completedFuture(reply);
  }

  private CompletableFuture<AppendEntriesReplyProto> deliver(AppendEntriesRequestProto request)
      throws IOException {
    if (server.contradicts(request)) {
      throw refuse("it has saved other entries than this node");
    }
    if (request.getLeaderTerm() >= server.info().getCurrentTerm()) {
      requireSavedKept(request.getEntriesList());
      transport.abandonElection();
    }
    return server.rpc().appendEntriesAsync(request);
  }

  /**
   * A rightful leader has every saved entry. So this refuses only a log that went on without some.
   * Ratis would replace them without a word, and the state would keep them.
   */
  private void requireSavedKept(List<LogEntryProto> entries) throws IOException {
    if (entries.isEmpty()) {
      return;
    }
    long saved = Math.max(server.context().replica().trail().through(), server.commitIndex());
    for (LogEntryProto entry : entries) {
      TermIndex own =
          entry.getIndex() <= saved ? server.log().getTermIndex(entry.getIndex()) : null;
      if (own != null && own.getTerm() != entry.getTerm()) {
        throw refuse("that would replace " + LogPosition.of(own) + ", which is saved");
      }
    }
  }

  private IOException refuse(String reason) {
    if (!refusedAppend) {
      refusedAppend = true;
      LOG.error("The leader's log is refused: {}. See the runbook", reason);
    }
    return new IOException(reason);
  }

  private static LogEntryProto lastEntry(AppendEntriesRequestProto request) {
    return request.getEntries(request.getEntriesCount() - 1);
  }

  private CompletableFuture<byte[]> snapshot(InstallSnapshotRequestProto chunk) throws IOException {
    requireNoQueuedWrite();
    if (chunk.getSnapshotChunk().getRequestIndex() == 0) {
      server.context().disk().dropUnfinishedTransfers();
      requireRoom(chunk);
    }
    InstallSnapshotReplyProto reply = server.rpc().installSnapshot(chunk);
    try {
      stateMachine.syncReceivedSnapshot();
    } catch (IOException e) {
      server.fail(e);
      throw e;
    }
    return CompletableFuture.completedFuture(reply.toByteArray());
  }

  /**
   * Ratis drops its queue of writes when it installs a snapshot, and never completes them
   * (RATIS-2902). The leader offers the snapshot again.
   */
  private void requireNoQueuedWrite() throws IOException {
    TermIndex last = server.log().getLastEntryTermIndex();
    if (!earlierAppends.isDone()
        || (last != null && last.getIndex() > server.log().getFlushIndex())) {
      throw new IOException("earlier entries are still being written");
    }
  }

  private void requireRoom(InstallSnapshotRequestProto first) throws IOException {
    LogPosition offered =
        LogPosition.of(TermIndex.valueOf(first.getSnapshotChunk().getTermIndex()));
    long size = first.getSnapshotChunk().getTotalSize();
    // Ratis puts a small file beside each that it receives, and most have 2 MB.
    long needed = size + size / 100 + SPARE_BYTES;
    if (offered.index() > server.commitIndex() && server.context().disk().freeBytes() < needed) {
      shortage.set(new RaftNode.Shortage(offered, needed));
      throw new IOException("no room for the snapshot");
    }
  }

  Optional<RaftNode.Shortage> takeShortage() {
    return Optional.ofNullable(shortage.getAndSet(null));
  }

  private CompletableFuture<byte[]> vote(RequestVoteRequestProto request) throws IOException {
    votes.checkRequest(
        request.getServerRequest().getRequestorId().toStringUtf8(),
        request.getPreVote(),
        LogPosition.of(TermIndex.valueOf(request.getCandidateLastEntry())));
    if (!request.getPreVote() && request.getCandidateTerm() > server.info().getCurrentTerm()) {
      transport.abandonElection();
    }
    RequestVoteReplyProto reply = server.rpc().requestVote(request);
    votes.backoff().onTerm(reply.getTerm(), clock.monotonicMs());
    // A refusal or a pre-vote promises nothing, and may name a term that the disk never gets.
    boolean voted = !request.getPreVote() && reply.getServerReply().getSuccess();
    server.context().mark().raise(voted ? reply.getTerm() : server.savedTerm(), LogPosition.NONE);
    return CompletableFuture.completedFuture(reply.toByteArray());
  }

  private CompletableFuture<byte[]> timeoutNow(byte[] body) throws IOException {
    votes.checkTimeoutNow();
    StartLeaderElectionRequestProto request = StartLeaderElectionRequestProto.parseFrom(body);
    return CompletableFuture.completedFuture(
        server.rpc().startLeaderElection(request).toByteArray());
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
    return Executors.newSingleThreadExecutor(
        new DefaultThreadFactory(name, true, Thread.MAX_PRIORITY));
  }

  @Override
  public void close() {
    raftThread.shutdown();
    proposalThread.shutdown();
  }
}
