package org.highwater.coordinator.api;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.UnaryOperator;
import org.highwater.consensus.ReplicatedLog;
import org.highwater.consensus.ReplicatedState;
import org.highwater.consensus.supervisor.RatisLog;

/**
 * One node's view of a list of commands that all nodes share. It is as awkward as the interface
 * allows: it applies only its own commands' worth until asked to catch up, and each of them twice.
 */
final class MemoryLog implements ReplicatedLog {
  static final String CLUSTER = "00000000000000aa";

  private final List<byte[]> committed;
  private final ReplicatedState state;
  private int applied;

  volatile String cluster = CLUSTER;
  volatile boolean cutOff;

  /** This many appends commit, and then report failure. */
  volatile int repliesToLose;

  /** May block, as a coordinator may stall with a command in its hands. */
  volatile Callable<?> beforeAppend = () -> null;

  volatile String leader = "a";

  /** Answers for the other members, which cannot be reached while it is null. */
  volatile UnaryOperator<byte[]> others;

  MemoryLog(List<byte[]> committed, ReplicatedState state) {
    this.committed = committed;
    this.state = state;
  }

  @Override
  public CompletableFuture<byte[]> append(byte[] command, Duration timeout) {
    if (cutOff) {
      return CompletableFuture.failedFuture(new TimeoutException());
    }
    if (command.length > RatisLog.MAX_COMMAND_BYTES) {
      return CompletableFuture.failedFuture(new IllegalArgumentException("too large"));
    }
    try {
      beforeAppend.call();
    } catch (Exception e) {
      return CompletableFuture.failedFuture(e);
    }
    synchronized (committed) {
      committed.add(command);
      committed.add(command);
      byte[] reply = applyAll();
      if (repliesToLose > 0) {
        repliesToLose--;
        return CompletableFuture.failedFuture(new TimeoutException());
      }
      return CompletableFuture.completedFuture(reply);
    }
  }

  @Override
  public CompletableFuture<Void> catchUp(Duration timeout) {
    if (cutOff) {
      return CompletableFuture.failedFuture(new TimeoutException());
    }
    applyAll();
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<byte[]> ask(String member, byte[] request, Duration timeout) {
    UnaryOperator<byte[]> answerer = others;
    return answerer == null
        ? CompletableFuture.failedFuture(new TimeoutException())
        : CompletableFuture.completedFuture(answerer.apply(request));
  }

  byte[] applyAll() {
    synchronized (committed) {
      byte[] reply = null;
      for (; applied < committed.size(); applied++) {
        reply = state.apply(applied, committed.get(applied));
      }
      return reply;
    }
  }

  @Override
  public boolean recovered() {
    return true;
  }

  @Override
  public boolean inTouch() {
    return !cutOff;
  }

  @Override
  public Set<String> voters() {
    return Set.of("a");
  }

  @Override
  public Optional<String> cluster() {
    return Optional.of(cluster);
  }

  @Override
  public void yieldLead() {}

  @Override
  public Optional<String> leader() {
    return Optional.of(leader);
  }

  @Override
  public Optional<String> waitingFor() {
    return cutOff ? Optional.of("a majority") : Optional.empty();
  }
}
