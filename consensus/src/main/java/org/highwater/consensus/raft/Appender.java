package org.highwater.consensus.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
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
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.highwater.consensus.recovery.LogPosition;
import org.highwater.consensus.storage.LogDisk;
import org.highwater.consensus.storage.Snapshots;
import org.highwater.consensus.transport.MessageKind;
import org.jspecify.annotations.Nullable;

/**
 * Replicates a leader's log to one follower, on a thread of its own. Requests are pipelined within
 * a window. After a mismatch it probes backwards, in doubling strides, for the last entry in
 * common.
 *
 * <p>Unlike Ratis's own appenders, it announces a commit at once, and it believes a follower that
 * says that it has fewer entries than it once acknowledged. journal/log-transport.md compares the
 * two.
 */
final class Appender extends LogAppenderBase {
  // These limits were chosen by hand, not measured. The window holds a storm's answers for an
  // epoch.
  private static final int BATCH_BYTES = 512 << 10;
  private static final int WINDOW_BYTES = 8 << 20;
  private static final int WINDOW_REQUESTS = 256;

  /** An empty request after this long finds a follower that has restarted with fewer entries. */
  private static final int IDLE_MS = 200;

  private static final int RETRY_MS = 25;
  private static final int SNAPSHOT_RETRY_MS = 250;

  /** A dead link is found sooner by its silence. This is for a follower whose disk has stalled. */
  private static final int REPLY_TIMEOUT_SECONDS = 20;

  private record Sent(long first, long last, int bytes, CompletableFuture<byte[]> reply) {}

  private final RatisServer server;
  private final HeartbeatSender heartbeats;
  private final VotePolicy votes;
  private final Semaphore wake = new Semaphore(0);
  private final Deque<Sent> unanswered = new ArrayDeque<>();
  private int unansweredBytes;
  private long next;
  private long announcedCommit = -1;
  private long followerCommit = -1;

  /** While unsure where the logs part, it sends one empty request at a time. */
  private boolean probing;

  private long stride = 1;

  /** Ratis knows the term of no snapshot but its latest, which this may no longer be. */
  private @Nullable TermIndex sentSnapshot;

  Appender(
      RatisServer server,
      VotePolicy votes,
      FollowerTracker followers,
      RaftServer.Division division,
      LeaderState leader,
      FollowerInfo follower) {
    super(division, leader, follower);
    this.server = server;
    this.votes = votes;
    this.heartbeats = new HeartbeatSender(server, votes, followers, this);
    this.next = division.getRaftLog().getNextIndex();
  }

  @Override
  public void run() throws InterruptedException {
    // Ratis wants this of a new member. Whether it needs a snapshot is for the probe to find.
    getFollower().setAttemptedToInstallSnapshot();
    try (heartbeats) {
      heartbeats.start();
      for (boolean idle = true; isRunning(); ) {
        try {
          wake.drainPermits();
          while (!unanswered.isEmpty() && unanswered.peek().reply().isDone()) {
            takeReply();
          }
          // An idle request would put off the election that a leader has resigned for.
          idle =
              !send(idle && !votes.hasResigned(heartbeats.term()))
                  && !wake.tryAcquire(IDLE_MS, TimeUnit.MILLISECONDS);
        } catch (IOException | ExecutionException | RuntimeException e) {
          if (e instanceof RaftLogIOException
              && isRunning()
              && next >= getRaftLog().getStartIndex()) {
            server.fail(e);
          }
          LOG.debug("{}: {}", this, e.toString());
          probeFrom(unanswered.isEmpty() ? next : unanswered.peek().first());
          if (getLeaderState().isFollowerBootstrapping(getFollower())) {
            // This has Ratis review a newcomer. By itself it gives one up only while it is idle.
            getLeaderState().onFollowerSuccessAppendEntries(getFollower());
          }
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
    TermIndex previous =
        sentSnapshot != null && sentSnapshot.getIndex() == next - 1
            ? sentSnapshot
            : getPrevious(next);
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
    server.markCommitted(request.getLeaderCommit());
    byte[] body = server.withClaim(request, next - 1).toByteArray();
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
        long snapshotIndex = getServer().getStateMachine().getLatestSnapshot().getIndex();
        server.context().disk().holds().advance(heartbeats.name(), sent.last(), snapshotIndex);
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
    // Reading a chunk costs a megabyte, so a follower that is down is found out without one.
    call(MessageKind.PROBE, new byte[0]).get();
    sentSnapshot = snapshot.getTermIndex();
    LogDisk disk = server.context().disk();
    disk.holds().hold(heartbeats.name(), snapshot.getIndex());
    Snapshots.Snapshot files = disk.snapshots().at(LogPosition.of(snapshot.getTermIndex()));
    votes.backoff().onSnapshotBegun();
    try {
      SnapshotSender.send(
          SnapshotSender.checked(
              newInstallSnapshotRequests(UUID.randomUUID().toString(), snapshot), files),
          chunk -> {
            if (!isRunning() || chunk.getLeaderTerm() != heartbeats.term()) {
              return CompletableFuture.failedFuture(new IOException("no longer the leader"));
            }
            return call(MessageKind.SNAPSHOT, chunk.toByteArray())
                .thenApply(
                    reply -> {
                      disk.holds().renew(heartbeats.name());
                      return reply;
                    });
          });
      server.context().meters().snapshotsSent().increment();
    } catch (UncheckedIOException unreadable) {
      // A leader that is stepping down interrupts reads, and one that is short of room deletes.
      if (isRunning() && Files.exists(files.directory())) {
        server.suspectDisk(unreadable);
      }
      Thread.sleep(SNAPSHOT_RETRY_MS);
    } catch (IOException | ExecutionException e) {
      LOG.debug("{}: {}", this, e.toString());
      Thread.sleep(SNAPSHOT_RETRY_MS);
    } finally {
      votes.backoff().onSnapshotEnded();
    }
    // Even after a failure, since the follower may only have been slow to check the last chunk.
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
    return server
        .callPeer(getFollowerId().toString(), kind, body)
        .orTimeout(REPLY_TIMEOUT_SECONDS, TimeUnit.SECONDS);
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
