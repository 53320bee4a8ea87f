package org.highwater.consensus.supervisor;

import static java.util.Objects.requireNonNull;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.highwater.consensus.raft.LogMeters;
import org.highwater.consensus.raft.QuorumContact;
import org.highwater.consensus.raft.RaftNode;
import org.highwater.consensus.transport.MessageKind;
import org.highwater.core.time.Clock;
import org.highwater.wire.process.PeriodicTask;
import org.jspecify.annotations.Nullable;

/**
 * Forwards proposals and reads to the current leader. An attempt has no timeout of its own: it is
 * repeated the moment that this node learns of another leader, so a frozen leader costs no more
 * than the election, and a slow one is not sent everything twice.
 *
 * <p>The leader's heartbeats come on connections that the leader opened, so they do not show that
 * this node's proposals can get through. Probes that take the same way as proposals do.
 */
final class LeaderRequests implements AutoCloseable {
  // The times here were chosen by hand, not measured.

  /** How often open requests are checked for a new leader. */
  private static final int REVIEW_MS = 5;

  /** A request that was refused is sent again after this, and a large one later still. */
  private static final int RETRY_MS = 15;

  private static final int RETRY_BYTES_PER_MS = 10_000;
  private static final int PROBE_MS = 100;

  /**
   * Longer than a failover may go unnoticed by {@link QuorumContact}, so that probes add no outage.
   */
  private static final Duration PROBE_TIMEOUT = Duration.ofMillis(1_500);

  private record Target(RaftNode via, String leader, long term) {}

  private static final class Request {
    final MessageKind kind;
    final byte[] body;
    final CompletableFuture<byte[]> result = new CompletableFuture<>();

    @SuppressWarnings("NullAway.Init")
    Target target;

    @Nullable CompletableFuture<byte[]> attempt;
    long sentMs;

    Request(MessageKind kind, byte[] body) {
      this.kind = kind;
      this.body = body;
    }
  }

  private final Supplier<RaftNode> running;
  private final LogMeters meters;
  private final Clock clock;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          new DefaultThreadFactory("log-requests", true, Thread.MAX_PRIORITY));
  private final Set<Request> open = new LinkedHashSet<>();
  private @Nullable Future<?> reviewing;
  private CompletableFuture<?> probe = CompletableFuture.completedFuture(null);
  private volatile long answeredMs = Long.MIN_VALUE;

  /** The supplier gives null while no Raft server runs. */
  LeaderRequests(Supplier<RaftNode> running, LogMeters meters, Clock clock) {
    this.clock = clock;
    this.running = running;
    this.meters = meters;
    PeriodicTask.start(thread, PROBE_MS, this::probe);
  }

  /** Whether a leader has lately answered a probe or a proposal from this node. */
  boolean reachesLeader() {
    return answeredMs > clock.monotonicMs() - PROBE_TIMEOUT.toMillis();
  }

  private void probe() {
    if (probe.isDone()) {
      probe = send(MessageKind.PROBE, new byte[0], PROBE_TIMEOUT);
    }
  }

  CompletableFuture<byte[]> send(MessageKind kind, byte[] body, Duration timeout) {
    Request request = new Request(kind, body);
    try {
      thread.execute(
          () -> {
            open.add(request);
            if (reviewing == null) {
              reviewing = PeriodicTask.start(thread, REVIEW_MS, this::review);
            }
            attempt(request, target());
          });
    } catch (RejectedExecutionException closed) {
      request.result.completeExceptionally(new IllegalStateException("the log is closed"));
    }
    return request.result.orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  private void review() {
    Target target = target();
    for (Request request : open) {
      if (!request.result.isDone()) {
        attempt(request, target);
      }
    }
    open.removeIf(LeaderRequests::finish);
    if (open.isEmpty()) {
      requireNonNull(reviewing).cancel(false);
      reviewing = null;
    }
  }

  private static boolean finish(Request request) {
    boolean done = request.result.isDone();
    if (done && request.attempt != null) {
      request.attempt.cancel(false);
    }
    return done;
  }

  private void attempt(Request request, @Nullable Target target) {
    if (target == null) {
      return;
    }
    if (request.attempt != null) {
      boolean failed =
          request.attempt.isCompletedExceptionally()
              && clock.monotonicMs() - request.sentMs
                  > RETRY_MS + request.body.length / RETRY_BYTES_PER_MS;
      if (!failed && target.equals(request.target)) {
        return;
      }
      request.attempt.cancel(false);
      meters.retries().increment(request.kind == MessageKind.PROBE ? 0 : 1);
    }
    request.target = target;
    request.sentMs = clock.monotonicMs();
    request.attempt = target.via().call(target.leader(), request.kind, request.body);
    request.attempt.thenAccept(
        reply -> {
          if (request.kind != MessageKind.READ_INDEX) {
            answeredMs = clock.monotonicMs();
          }
          request.result.complete(reply);
        });
  }

  private @Nullable Target target() {
    RaftNode node = running.get();
    return node == null
        ? null
        : node.server()
            .leader()
            .map(leader -> new Target(node, leader, node.server().info().getCurrentTerm()))
            .orElse(null);
  }

  @Override
  public void close() {
    thread.execute(
        () -> {
          IllegalStateException closed = new IllegalStateException("the log is closed");
          open.forEach(request -> request.result.completeExceptionally(closed));
        });
    thread.shutdown();
  }
}
