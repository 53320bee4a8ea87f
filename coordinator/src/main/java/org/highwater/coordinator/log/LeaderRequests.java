package org.highwater.coordinator.log;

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
import org.highwater.coordinator.log.link.Kind;
import org.highwater.coordinator.log.link.Periodic;

/**
 * Gets requests to whoever leads. An attempt has no timeout of its own: it is repeated the moment
 * that this node learns of another leader, so a frozen leader costs no more than the election, and
 * a slow one is not sent everything twice.
 *
 * <p>The leader's heartbeats come on connections that the leader opened, so they do not show that
 * this node's proposals can get through. Probes that take the same way as proposals do.
 */
final class LeaderRequests implements AutoCloseable {
  private static final int REVIEW_MS = 5;
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(15);
  private static final int PROBE_MS = 100;

  /** Longer than a failover may go unnoticed by {@link Touch}, so that probes add no outage. */
  private static final Duration PROBE_LIFE = Duration.ofMillis(1_500);

  private record Target(RaftNode via, String leader, long term) {}

  private static final class Request {
    final Kind kind;
    final byte[] body;
    final CompletableFuture<byte[]> result = new CompletableFuture<>();
    Target target;
    CompletableFuture<byte[]> attempt;
    long sentNanos;

    Request(Kind kind, byte[] body) {
      this.kind = kind;
      this.body = body;
    }
  }

  private final Supplier<RaftNode> running;
  private final LogMeters meters;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("log-requests", true));
  private final Set<Request> open = new LinkedHashSet<>();
  private Future<?> reviewing;
  private CompletableFuture<?> probe = CompletableFuture.completedFuture(null);
  private volatile long answeredNanos = Heartbeat.NEVER;

  /** The supplier gives null while no Raft server runs. */
  LeaderRequests(Supplier<RaftNode> running, LogMeters meters) {
    this.running = running;
    this.meters = meters;
    Periodic.start(thread, PROBE_MS, this::probe);
  }

  /** Whether a leader has lately answered a probe or a proposal from this node. */
  boolean reachesLeader() {
    return answeredNanos > System.nanoTime() - PROBE_LIFE.toNanos();
  }

  private void probe() {
    if (probe.isDone()) {
      probe = send(Kind.PROBE, new byte[0], PROBE_LIFE);
    }
    RaftNode node = running.get();
    if (GrpcTransport.ENABLED && node != null) {
      // Ratis's heartbeats do not say that the leader has a majority. A read index does.
      long askedNanos = System.nanoTime();
      send(Kind.READ_INDEX, new byte[0], PROBE_LIFE)
          .thenAccept(i -> node.touch().record(askedNanos, java.nio.ByteBuffer.wrap(i).getLong()));
    }
  }

  CompletableFuture<byte[]> send(Kind kind, byte[] body, Duration timeout) {
    Request request = new Request(kind, body);
    try {
      thread.execute(
          () -> {
            open.add(request);
            if (reviewing == null) {
              reviewing = Periodic.start(thread, REVIEW_MS, this::review);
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
      reviewing.cancel(false);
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

  private void attempt(Request request, Target target) {
    if (target == null) {
      return;
    }
    if (request.attempt != null) {
      boolean failed =
          request.attempt.isCompletedExceptionally()
              && System.nanoTime() - request.sentNanos > RETRY_NANOS + request.body.length * 100L;
      if (!failed && target.equals(request.target)) {
        return;
      }
      request.attempt.cancel(false);
      meters.retries().increment(request.kind == Kind.PROBE ? 0 : 1);
    }
    request.target = target;
    request.sentNanos = System.nanoTime();
    request.attempt = target.via().call(target.leader(), request.kind, request.body);
    request.attempt.thenAccept(
        reply -> {
          if (request.kind != Kind.READ_INDEX) {
            answeredNanos = System.nanoTime();
          }
          request.result.complete(reply);
        });
  }

  private Target target() {
    RaftNode node = running.get();
    return node == null
        ? null
        : node.leader()
            .map(leader -> new Target(node, leader, node.info().getCurrentTerm()))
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
