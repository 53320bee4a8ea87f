package org.highwater.state.submit;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.highwater.consensus.ReplicatedLog;
import org.highwater.state.message.Caller;
import org.highwater.state.message.Command;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class CommandSubmitterTest {
  private static final long NOW_MS = 1_800_000_000_000L;

  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final AtomicInteger asked = new AtomicInteger();

  @AfterEach
  void close() {
    timer.shutdownNow();
  }

  @Test
  void aCommandThatNeedsTheTimeNeverGoesWithoutIt() throws Exception {
    assertThat(timestampOf(Command.newBuilder().setCancel(1), () -> asked.getAndIncrement() == 0))
        .isEqualTo(NOW_MS);
  }

  @Test
  void aCommandWaitsUntilTheTimeIsKnown() throws Exception {
    assertThat(timestampOf(Command.newBuilder().setCancel(1), () -> asked.getAndIncrement() > 2))
        .isEqualTo(NOW_MS);
  }

  @Test
  void aRevocationDoesNotWaitAndHasATimestampOnlyIfTheTimeIsKnown() throws Exception {
    assertThat(timestampOf(Command.newBuilder().setRevokeCertificate("a"), () -> false)).isZero();
    assertThat(timestampOf(Command.newBuilder().setRevokeCertificate("a"), () -> true))
        .isEqualTo(NOW_MS);
  }

  @Test
  void commandsThatFollowARefusalDoNotWaitForTheLogAgainAndAreSentOnceItIsBack() throws Exception {
    OneEntryLog log = new OneEntryLog();
    log.inTouch = false;
    var submitter =
        new CommandSubmitter(log, () -> NOW_MS, () -> true, timer, new SimpleMeterRegistry());
    Supplier<CompletableFuture<?>> cancel =
        () -> submitter.request(Command.newBuilder().setCancel(1), Caller.newBuilder());

    CompletableFuture<?> first = cancel.get();
    CompletableFuture<Boolean> isNextRefusedAtOnce =
        first.handle((_, _) -> cancel.get().isCompletedExceptionally());

    assertThat(isNextRefusedAtOnce.get()).isTrue();
    assertThat(first).isCompletedExceptionally();
    assertThat(log.entry).isNotDone();
    log.inTouch = true;
    assertThat(cancel.get()).isCompleted();
  }

  private long timestampOf(Command.Builder command, BooleanSupplier knowsTime) throws Exception {
    OneEntryLog log = new OneEntryLog();
    new CommandSubmitter(log, () -> NOW_MS, knowsTime, timer, new SimpleMeterRegistry())
        .request(command, Caller.newBuilder())
        .get();
    return Command.parseFrom(log.entry.get()).getTimestampMs();
  }

  private static final class OneEntryLog implements ReplicatedLog {
    final CompletableFuture<byte[]> entry = new CompletableFuture<>();
    volatile boolean inTouch = true;

    @Override
    public CompletableFuture<byte[]> append(byte[] command, Duration timeout) {
      entry.complete(command);
      return CompletableFuture.completedFuture(new byte[0]);
    }

    @Override
    public CompletableFuture<Void> catchUp(Duration timeout) {
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public boolean recovered() {
      return true;
    }

    @Override
    public boolean inTouch() {
      return inTouch;
    }

    @Override
    public void yieldLead() {}

    @Override
    public Optional<String> cluster() {
      return Optional.of("0000000000000001");
    }

    @Override
    public Optional<String> leader() {
      return Optional.of("a");
    }

    @Override
    public Set<String> voters() {
      return Set.of("a");
    }

    @Override
    public Optional<String> waitingFor() {
      return Optional.empty();
    }
  }
}
