package org.highwater.coordinator.log;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LogAppender;
import org.highwater.coordinator.log.link.Kind;
import org.highwater.coordinator.log.link.Periodic;
import org.highwater.core.time.Clock;

/** The leader's heartbeats to one follower. They wait for no disk and no entries. */
final class Pulse implements Quorum.Follower, AutoCloseable {
  private static final int INTERVAL_MS = 40;
  private static final long ECHO_LIFE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * Ratis deposes a leader after 300 ms without a majority, which a pause on a busy machine can
   * cause. This adds to that time. Reads do not rely on it, and a majority need not wait for it.
   */
  private static final long FORBEARANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  private final RaftNode node;
  private final LogAppender appender;
  private final FollowerInfo follower;
  private final long term;
  private final AtomicBoolean hurried = new AtomicBoolean();
  private Future<?> beating;
  private volatile Echo echo;

  /** The last heartbeat that was accepted: when it left, and the follower's clock on arrival. */
  private record Echo(long sentNanos, long followerNanos) {}

  Pulse(RaftNode node, LogAppender appender) {
    this.node = node;
    this.appender = appender;
    this.follower = appender.getFollower();
    this.term = appender.getServer().getInfo().getCurrentTerm();
  }

  void start() {
    node.quorum().add(this);
    node.loyalty().sawTerm(term, Clock.SYSTEM.monotonicMs());
    beating = Periodic.start(node.timer(), INTERVAL_MS, this::beat);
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

  /** The follower still accepted this leader at some moment after this one. */
  @Override
  public long acceptedNanos() {
    Echo last = echo;
    return last == null ? Heartbeat.NEVER : last.sentNanos();
  }

  @Override
  public void beatNow() {
    if (hurried.compareAndSet(false, true)) {
      node.timer().execute(this::beat);
    }
  }

  private void beat() {
    hurried.set(false);
    Heartbeat heartbeat;
    try {
      heartbeat =
          new Heartbeat(
              appender.getLeaderState().newAppendEntriesRequestProto(follower, List.of(), null, 0),
              appender.getRaftLog().getLastCommittedIndex(),
              touchedOnItsClock());
    } catch (IllegalStateException termIsOver) {
      return;
    }
    if (appender.isRunning()) {
      long sentNanos = System.nanoTime();
      follower.updateLastRpcSendTime(true);
      long patienceNanos =
          TimeUnit.MILLISECONDS.toNanos(node.loyalty().patienceMs(Clock.SYSTEM.monotonicMs()));
      if (acceptedNanos() > sentNanos - FORBEARANCE_NANOS - patienceNanos) {
        follower.updateLastRpcResponseTime();
      }
      node.call(name(), Kind.HEARTBEAT, heartbeat.encode())
          .orTimeout(2, TimeUnit.SECONDS)
          .thenAccept(reply -> hear(sentNanos, Heartbeat.Reply.decode(reply)));
    }
  }

  private long touchedOnItsClock() {
    Echo last = echo;
    long majority = node.quorum().heardNanos(term);
    // An old echo may be from before a reboot, and so from another clock.
    if (last == null
        || majority == Heartbeat.NEVER
        || System.nanoTime() - last.sentNanos() > ECHO_LIFE_NANOS) {
      return Heartbeat.NEVER;
    }
    return last.followerNanos() - Math.max(0, last.sentNanos() - majority);
  }

  private void hear(long sentNanos, Heartbeat.Reply reply) {
    if (!reply.accepted()) {
      // This takes the server's lock, which may be held across a sync.
      CompletableFuture.runAsync(() -> appender.onFollowerTerm(reply.term()));
    } else if (sentNanos > acceptedNanos()) {
      echo = new Echo(sentNanos, reply.clockNanos());
      follower.updateLastRpcResponseTime();
      node.quorum().review();
    }
  }

  @Override
  public void close() {
    node.quorum().remove(this);
    if (beating != null) {
      beating.cancel(false);
    }
  }
}
