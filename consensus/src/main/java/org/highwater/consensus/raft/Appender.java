package org.highwater.consensus.raft;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.highwater.consensus.transport.MessageKind;

/**
 * The leader's stream of entries to one follower. Unlike Ratis's own appenders it announces a
 * commit at once, and believes a follower that says it has less than it once acknowledged.
 */
final class Appender extends LogAppenderBase {
  private static final int BATCH_BYTES = 512 << 10;
  private static final int WINDOW_BYTES = 8 << 20;
  private static final int WINDOW_REQUESTS = 256;
  private static final int WINDOW_CHUNKS = 4;
  private static final int IDLE_MS = 200;
  private static final int RETRY_MS = 25;
  private static final int REPLY_SECONDS = 20;

  private record Sent(long first, long last, int bytes, CompletableFuture<byte[]> reply) {}

  private final RaftNode node;
  private final HeartbeatSender pulse;
  private final Semaphore wake = new Semaphore(0);
  private final Deque<Sent> unanswered = new ArrayDeque<>();
  private int unansweredBytes;
  private long next;
  private long announcedCommit = -1;
  private long followerCommit = -1;

  /** While unsure where the logs part, it sends one empty request at a time. */
  private boolean probing;

  private long stride = 1;

  Appender(RaftNode node, RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
    super(division, leader, follower);
    this.node = node;
    this.pulse = new HeartbeatSender(node, this);
    this.next = division.getRaftLog().getNextIndex();
  }

  @Override
  public void run() throws InterruptedException {
    // Ratis wants this of a new member. Whether it needs a snapshot is for the probe to find.
    getFollower().setAttemptedToInstallSnapshot();
    try (pulse) {
      pulse.start();
      for (boolean idle = true; isRunning(); ) {
        try {
          wake.drainPermits();
          while (!unanswered.isEmpty() && unanswered.peek().reply().isDone()) {
            takeReply();
          }
          idle = !send(idle) && !wake.tryAcquire(IDLE_MS, TimeUnit.MILLISECONDS);
        } catch (IOException | ExecutionException | RuntimeException e) {
          if (e instanceof RaftLogIOException
              && isRunning()
              && next >= getRaftLog().getStartIndex()) {
            node.fail(e);
          }
          LOG.debug("{}: {}", this, e.toString());
          probeFrom(unanswered.isEmpty() ? next : unanswered.peek().first());
          Thread.sleep(RETRY_MS);
        }
      }
    }
  }

  private boolean send(boolean idle) throws IOException, ExecutionException, InterruptedException {
    if (probing
        ? !unanswered.isEmpty()
        : unansweredBytes >= WINDOW_BYTES || unanswered.size() >= WINDOW_REQUESTS) {
      return false;
    }
    TermIndex previous = getPrevious(next);
    if (previous == null || (next < getRaftLog().getNextIndex() && entryIsPurged())) {
      sendSnapshot(getServer().getStateMachine().getLatestSnapshot());
      return true;
    }
    List<LogEntryProto> entries = probing ? List.of() : nextBatch();
    long commit = Math.min(getRaftLog().getLastCommittedIndex(), next - 1);
    boolean commitIsNews =
        commit > announcedCommit || (unanswered.isEmpty() && commit > followerCommit);
    if (entries.isEmpty() && !probing && !commitIsNews && !(idle && unanswered.isEmpty())) {
      return false;
    }
    AppendEntriesRequestProto request =
        getLeaderState().newAppendEntriesRequestProto(getFollower(), entries, previous, 0);
    node.promiseThrough(request.getLeaderCommit());
    byte[] body = request.toByteArray();
    CompletableFuture<byte[]> reply = call(MessageKind.APPEND, body);
    unanswered.add(new Sent(next, next + entries.size() - 1, body.length, reply));
    reply.whenComplete((result, failure) -> wake.release());
    unansweredBytes += body.length;
    announcedCommit = request.getLeaderCommit();
    next += entries.size();
    getFollower().updateNextIndex(next);
    return true;
  }

  private boolean entryIsPurged() {
    return getRaftLog().getTermIndex(next) == null;
  }

  private List<LogEntryProto> nextBatch() throws IOException {
    List<LogEntryProto> batch = new ArrayList<>();
    long end = getRaftLog().getNextIndex();
    for (int bytes = 0; next + batch.size() < end && bytes < BATCH_BYTES; ) {
      LogEntryProto entry = getRaftLog().get(next + batch.size());
      if (entry == null) {
        throw new IOException("purged while being read");
      }
      batch.add(entry);
      bytes += entry.getSerializedSize();
    }
    return batch;
  }

  private void takeReply() throws IOException, ExecutionException, InterruptedException {
    AppendEntriesReplyProto reply =
        AppendEntriesReplyProto.parseFrom(unanswered.peek().reply().get());
    Sent sent = unanswered.remove();
    unansweredBytes -= sent.bytes();
    followerCommit = reply.getFollowerCommit();
    switch (reply.getResult()) {
      case SUCCESS -> {
        probing = false;
        stride = 1;
        getFollower().updateMatchIndex(sent.last());
        getLeaderState().onFollowerSuccessAppendEntries(getFollower());
        getLeaderState().onFollowerCommitIndex(getFollower(), followerCommit);
      }
      case INCONSISTENCY -> {
        long from = reply.getNextIndex();
        if (from == sent.first() - 1) {
          // Its tail differs from ours, but not before what it knows to be committed.
          from = Math.max(followerCommit + 1, sent.first() - stride);
          stride *= 2;
        }
        probeFrom(Math.min(from, getRaftLog().getNextIndex()));
      }
      default -> {
        onFollowerTerm(reply.getTerm());
        probeFrom(sent.first());
        throw new IOException("not accepted as leader");
      }
    }
  }

  private void sendSnapshot(SnapshotInfo snapshot)
      throws IOException, ExecutionException, InterruptedException {
    Deque<CompletableFuture<byte[]>> chunks = new ArrayDeque<>();
    for (InstallSnapshotRequestProto chunk :
        newInstallSnapshotRequests(UUID.randomUUID().toString(), snapshot)) {
      if (!isRunning() || chunk.getLeaderTerm() != pulse.term()) {
        return;
      }
      chunks.add(call(MessageKind.SNAPSHOT, chunk.toByteArray()));
      while (chunks.size() > (chunk.getSnapshotChunk().getDone() ? 0 : WINDOW_CHUNKS)) {
        InstallSnapshotReplyProto reply =
            InstallSnapshotReplyProto.parseFrom(chunks.remove().get());
        switch (reply.getResult()) {
          case SUCCESS, ALREADY_INSTALLED -> getFollower().updateLastRpcResponseTime();
          default -> throw new IOException("the snapshot was not taken: " + reply.getResult());
        }
      }
    }
    node.meters().snapshotsSent().increment();
    probeFrom(snapshot.getIndex() + 1);
  }

  private void probeFrom(long index) {
    unanswered.clear();
    unansweredBytes = 0;
    probing = true;
    if (index != next) {
      next = index;
      getFollower().setNextIndex(index);
    }
  }

  private CompletableFuture<byte[]> call(MessageKind kind, byte[] body) {
    return node.call(getFollowerId().toString(), kind, body)
        .orTimeout(REPLY_SECONDS, TimeUnit.SECONDS);
  }

  /**
   * A leader that steps down waits 5 s for this while it holds the server's lock, which this thread
   * may need before it can end. Ending late is harmless: it can build no request in another term.
   */
  @Override
  public CompletableFuture<LifeCycle.State> stopAsync() {
    super.stopAsync();
    return CompletableFuture.completedFuture(LifeCycle.State.CLOSED);
  }

  @Override
  public void notifyLogAppender() {
    wake.release();
  }

  /** Only Ratis's own reads use call ids, and those are not used: see {@link FollowerTracker}. */
  @Override
  public long getCallId() {
    return 0;
  }

  @Override
  public Comparator<Long> getCallIdComparator() {
    return Comparator.naturalOrder();
  }
}
