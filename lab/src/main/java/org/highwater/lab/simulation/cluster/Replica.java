package org.highwater.lab.simulation.cluster;

import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.highwater.consensus.ReplicatedLog;
import org.highwater.core.time.TimeMemory;
import org.highwater.lab.simulation.world.Host;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.model.StreamEvent;

/**
 * One process's end of the modelled log, with a real state machine that it fills from the start.
 */
final class Replica implements ReplicatedLog {
  private static final int RETRY_MS = 150;

  final ClusterState state;

  /** How many entries are applied or on their way here. */
  int offered;

  int patienceMs;

  private final TimeMemory time = new TimeMemory();
  private final Host host;
  private final ConsensusModel consensus;
  private final Consumer<StreamEvent> reader;
  private int applied;
  private long position;

  Replica(
      Host host, ConsensusModel consensus, MeterRegistry metrics, Consumer<StreamEvent> reader) {
    this.host = host;
    this.consensus = consensus;
    this.reader = reader;
    state = new ClusterState(new NoTables(), metrics);
  }

  void applyUpTo(List<byte[]> entries, int size) {
    for (; applied < size; applied++) {
      ConsensusModel.apply(state, applied + 1, entries.get(applied));
      position = NoTables.readOn(state, position, reader);
    }
  }

  @Override
  public CompletableFuture<byte[]> append(byte[] command, Duration timeout) {
    CompletableFuture<byte[]> reply = new CompletableFuture<>();
    attempt(command, reply, host.monotonicMs() + timeout.toMillis());
    return reply;
  }

  private void attempt(byte[] command, CompletableFuture<byte[]> reply, long giveUpMs) {
    if (reply.isDone()) {
      return;
    }
    if (host.monotonicMs() >= giveUpMs) {
      reply.completeExceptionally(new TimeoutException());
    } else {
      consensus.send(host, command, reply::complete);
      host.after(RETRY_MS, () -> attempt(command, reply, giveUpMs));
    }
  }

  @Override
  public CompletableFuture<Void> catchUp(Duration timeout) {
    throw new UnsupportedOperationException("only the API asks for this");
  }

  @Override
  public TimeMemory timeMemory() {
    return time;
  }

  @Override
  public boolean recovered() {
    return applied > 0;
  }

  @Override
  public boolean inTouch() {
    return recovered() && consensus.follows(host);
  }

  /** The voters never change here, so those of the catalog count. */
  @Override
  public Set<String> voters() {
    return Set.of();
  }

  @Override
  public void yieldLead() {
    consensus.handOver(host);
  }

  @Override
  public void handLeadTo(String voter) {
    consensus.handOver(host, each -> each.name().equals(voter));
  }

  @Override
  public void setPatience(int ms) {
    patienceMs = ms;
  }

  @Override
  public Optional<String> cluster() {
    return Optional.of(consensus.cluster());
  }

  @Override
  public Optional<String> leader() {
    return Optional.ofNullable(consensus.leader()).map(Host::name);
  }

  @Override
  public Optional<String> waitingFor() {
    return inTouch() ? Optional.empty() : Optional.of("a leader");
  }
}
