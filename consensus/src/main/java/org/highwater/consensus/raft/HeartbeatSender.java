package org.highwater.consensus.raft;

import java.io.IOException;
import java.lang.reflect.Method;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LogAppender;
import org.highwater.consensus.transport.MessageKind;
import org.highwater.core.time.Clock;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.process.PeriodicTask;

/**
 * Sends a leader's heartbeats to one follower for one term, and remembers the last that it
 * accepted. Heartbeats use the control channel, so they wait for no disk and behind no entries.
 */
final class HeartbeatSender implements FollowerTracker.Follower, AutoCloseable {
  /** A follower's clock reading is used for this long. An older one may be from before a reboot. */
  private static final long MAX_ACK_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * Ratis deposes a leader after an election timeout without a majority, which a pause on a busy
   * machine can cause. This brings that time to 700 ms. With a follower paused for 550 ms, it took
   * elections from 8 in 10 to none (journal/log-elections.md). Reads do not rely on it, and a
   * majority need not wait for it.
   */
  private static final int STEP_DOWN_GRACE_MS = 700 - TimeBudget.ELECTION_TIMEOUT_MS;

  /** Only frees the memory of a call that is never answered. */
  private static final int REPLY_TIMEOUT_MS = 2_000;

  private final RatisServer server;
  private final VotePolicy votes;
  private final FollowerTracker followers;
  private final LogAppender appender;
  private final FollowerInfo follower;
  private final Clock clock;
  private final ScheduledExecutorService timer;
  private final long term;
  private final long electedNanos;
  private final AtomicBoolean extraScheduled = new AtomicBoolean();
  private Future<?> schedule = CompletableFuture.completedFuture(null);
  private volatile Ack lastAck = new Ack(Heartbeat.NEVER, Heartbeat.NEVER);

  /** An accepted heartbeat: when it left, and the follower's clock when it arrived. */
  private record Ack(long sentNanos, long followerNanos) {}

  HeartbeatSender(
      RatisServer server, VotePolicy votes, FollowerTracker followers, LogAppender appender) {

    this.server = server;
    this.votes = votes;
    this.followers = followers;
    this.appender = appender;
    this.follower = appender.getFollower();
    this.clock = server.context().clock();
    this.timer = server.context().links().timer();
    this.term = server.info().getCurrentTerm();
    this.electedNanos = clock.monotonicNanos();
  }

  void start() {
    followers.add(this);
    schedule = PeriodicTask.start(timer, TimeBudget.HEARTBEAT_MS, this::send);
  }

  @Override
  public String name() {
    return follower.getId().toString();
  }

  @Override
  public long term() {
    return term;
  }

  @Override
  public long matchIndex() {
    return follower.getMatchIndex();
  }

  @Override
  public long acceptedNanos() {
    return lastAck.sentNanos();
  }

  @Override
  public void sendHeartbeatNow() {
    if (extraScheduled.compareAndSet(false, true)) {
      timer.execute(this::send);
    }
  }

  @Override
  public void markCaughtUp() throws IOException {
    try {
      Method catchUp = follower.getClass().getDeclaredMethod("catchUp");
      catchUp.setAccessible(true);
      catchUp.invoke(follower);
    } catch (ReflectiveOperationException e) {
      throw new IOException("Ratis marks its followers in another way, so this needs a review", e);
    }
  }

  private void send() {
    extraScheduled.set(false);
    Heartbeat heartbeat;
    try {
      heartbeat =
          new Heartbeat(
              server.withClaim(
                  appender
                      .getLeaderState()
                      .newAppendEntriesRequestProto(follower, List.of(), null, 0),
                  Long.MAX_VALUE),
              followers.dueIndex(),
              quorumTimeOnFollowersClock());
    } catch (IllegalStateException termIsOver) {
      return;
    }
    if (appender.isRunning() && !votes.hasResigned(term)) {
      long sentNanos = clock.monotonicNanos();
      follower.updateLastRpcSendTime(true);
      votes.backoff().onLeaderHeard(term, clock.monotonicMs());
      int graceMs = STEP_DOWN_GRACE_MS + votes.backoff().extraTimeoutMs(clock.monotonicMs());
      // The votes stand in for a first reply, which across sites may take longer than a timeout.
      if (Math.max(acceptedNanos(), electedNanos)
          > sentNanos - TimeUnit.MILLISECONDS.toNanos(graceMs)) {
        follower.updateLastRpcResponseTime();
      }
      server
          .callPeer(name(), MessageKind.HEARTBEAT, heartbeat.encode())
          .orTimeout(REPLY_TIMEOUT_MS, TimeUnit.MILLISECONDS)
          .thenAccept(reply -> onReply(sentNanos, Heartbeat.Reply.decode(reply)));
    }
  }

  private long quorumTimeOnFollowersClock() {
    Ack ack = lastAck;
    long quorumNanos = followers.quorumNanos(term);
    if (quorumNanos == Heartbeat.NEVER
        || ack.sentNanos() < clock.monotonicNanos() - MAX_ACK_AGE_NANOS) {
      return Heartbeat.NEVER;
    }
    return ack.followerNanos() - Math.max(0, ack.sentNanos() - quorumNanos);
  }

  private void onReply(long sentNanos, Heartbeat.Reply reply) {
    if (!reply.accepted()) {
      // This takes the server's lock, which may be held across a sync.
      CompletableFuture.runAsync(() -> appender.onFollowerTerm(reply.term()));
    } else if (sentNanos > acceptedNanos()) {
      lastAck = new Ack(sentNanos, reply.clockNanos());
      follower.updateLastRpcResponseTime();
      followers.review();
    }
  }

  @Override
  public void close() {
    followers.remove(this);
    schedule.cancel(false);
  }
}
