package org.highwater.state.submit;

import com.google.protobuf.InvalidProtocolBufferException;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.highwater.consensus.ReplicatedLog;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.message.Caller;
import org.highwater.state.message.Command;
import org.highwater.state.message.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * Submits the API's commands to the log, and retries them. Each has an id, so the state machine
 * applies it at most once (Ongaro's thesis, 6.3). Every future here fails with {@link
 * NoQuorumException} alone.
 */
public final class CommandSubmitter {
  /**
   * Well inside a new query's notice, so that a command that commits has a timestamp fit to use.
   */
  private static final Duration ATTEMPT = Duration.ofMillis(1_500);

  /** A second attempt covers one failover. */
  private static final int ATTEMPTS = 2;

  /**
   * These add up to 1 s, in which an election is over. After that, another coordinator is quicker.
   */
  private static final int PAUSES = 20;

  private static final long PAUSE_MS = 50;

  /** A read waits for one election, and is then refused. */
  private static final Duration CATCH_UP = Duration.ofSeconds(1);

  /**
   * These do the same at any time, and some may be what it takes for the time to be known again.
   * Until then they go without a timestamp.
   */
  private static final Set<Command.KindCase> TIMELESS =
      EnumSet.of(
          Command.KindCase.ADD_ALERT_RULE,
          Command.KindCase.CHANGE_ALERT_RULE,
          Command.KindCase.REMOVE_ALERT_RULE,
          Command.KindCase.PUT_DESTINATION,
          Command.KindCase.REMOVE_DESTINATION,
          Command.KindCase.DECIDE_ROUTE,
          Command.KindCase.ISSUE_TOKEN,
          Command.KindCase.SIGN_ON,
          Command.KindCase.SIGN_OUT,
          Command.KindCase.KEEP_REPLY,
          Command.KindCase.ENABLE_TOKEN,
          Command.KindCase.NAME_DEVICES,
          Command.KindCase.ENROL,
          Command.KindCase.RETIRE,
          Command.KindCase.FINALIZE_UPGRADE,
          Command.KindCase.PUT_MEMBER,
          Command.KindCase.REMOVE_MEMBER,
          Command.KindCase.REVOKE_CERTIFICATE,
          Command.KindCase.REVOKE_TOKEN);

  /**
   * Of the heap, for unlimited tokens' keys, and as much for their queries on record. Reports may
   * take half of it, and the API's connections a sixteenth. Chosen by hand.
   */
  private static final long ROOM_BYTES = Math.min(512 << 20, Runtime.getRuntime().maxMemory() / 16);

  /** The rules and limits that every request from this coordinator names. */
  public static final Caller TERMS =
      Caller.newBuilder().setRules(ClusterState.RULES).setRoomBytes(ROOM_BYTES).build();

  private final ReplicatedLog log;
  private final LongSupplier clusterTimeMs;
  private final BooleanSupplier knowsTime;
  private final ScheduledExecutorService timer;
  private final Counter retries;
  private final Lock turns = new ReentrantLock(true);

  /**
   * Commands share one wait for an election. Or each of those in a queue would hold its thread for
   * a wait of its own, and the last would get its refusal after its client had gone.
   */
  private volatile long refusesUntilNanos = System.nanoTime();

  private boolean catchingUp;
  private @Nullable CompletableFuture<Void> nextCatchUp;

  public CommandSubmitter(
      ReplicatedLog log,
      LongSupplier clusterTimeMs,
      BooleanSupplier knowsTime,
      ScheduledExecutorService timer,
      MeterRegistry metrics) {
    this.log = log;
    this.clusterTimeMs = clusterTimeMs;
    this.knowsTime = knowsTime;
    this.timer = timer;
    retries =
        Counter.builder("highwater.requests.retries")
            .description("Changes that were timestamped and sent to the log again")
            .register(metrics);
  }

  /**
   * Has a person's command applied at most once, however often it has to be sent.
   *
   * @param caller gets a random id, unless it has one from an idempotency key
   */
  public CompletableFuture<Outcome> request(Command.Builder command, Caller.Builder caller) {
    if (caller.getRequest().isEmpty()) {
      caller.setRequest(UUID.randomUUID().toString());
    }
    command.setCaller(caller.mergeFrom(TERMS));
    CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    attempt(command, outcome, 0, 0);
    return outcome;
  }

  /**
   * For requests that have lost a race to change one thing, first come first served. If all asked
   * again at once, only one could win, and the slowest might never.
   */
  public Outcome oneAtATime(Supplier<Outcome> request) {
    turns.lock();
    try {
      return request.get();
    } finally {
      turns.unlock();
    }
  }

  /**
   * Completes when this node has applied everything committed before the call. Callers that arrive
   * during one round with the leader share the next.
   */
  public CompletableFuture<Void> catchUp() {
    CompletableFuture<Void> done;
    synchronized (this) {
      if (nextCatchUp == null) {
        nextCatchUp = new CompletableFuture<>();
      }
      done = nextCatchUp;
      if (catchingUp) {
        return done;
      }
      catchingUp = true;
    }
    startCatchUp();
    return done;
  }

  private void startCatchUp() {
    CompletableFuture<Void> done;
    synchronized (this) {
      done = nextCatchUp;
      nextCatchUp = null;
      catchingUp = done != null;
    }
    if (done != null) {
      log.catchUp(CATCH_UP)
          .whenComplete(
              (nothing, failure) -> {
                if (failure == null) {
                  done.complete(null);
                } else {
                  done.completeExceptionally(noQuorum("this coordinator may be behind"));
                }
                timer.execute(this::startCatchUp);
              });
    }
  }

  private void attempt(
      Command.Builder command, CompletableFuture<Outcome> outcome, int sent, int paused) {

    boolean isTimeKnown = knowsTime.getAsBoolean();
    String consequence = sent == 0 ? "nothing was saved" : "it is not known whether this was saved";
    boolean isRefusing = !log.inTouch() && System.nanoTime() - refusesUntilNanos < 0;
    if (sent == ATTEMPTS || paused == PAUSES || isRefusing) {
      if (!log.inTouch()) {
        refusesUntilNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(PAUSES * PAUSE_MS);
      }
      outcome.completeExceptionally(noQuorum(consequence));
    } else if (!log.inTouch() || !(isTimeKnown || TIMELESS.contains(command.getKindCase()))) {
      // Sent now, it might commit much later, with a stale timestamp, or have a wrong clock's.
      timer.schedule(
          () -> attempt(command, outcome, sent, paused + 1), PAUSE_MS, TimeUnit.MILLISECONDS);
    } else {
      retries.increment(sent == 0 ? 0 : 1);
      long nowMs = isTimeKnown ? clusterTimeMs.getAsLong() : 0;
      log.append(command.setTimestampMs(nowMs).build().toByteArray(), ATTEMPT)
          .thenApply(CommandSubmitter::parse)
          .whenComplete(
              (reply, failure) -> {
                if (failure == null) {
                  outcome.complete(reply);
                } else {
                  attempt(command, outcome, sent + 1, paused);
                }
              });
    }
  }

  private NoQuorumException noQuorum(String consequence) {
    String otherwise =
        knowsTime.getAsBoolean()
            ? "the log did not reply in time"
            : "waiting to hear the clocks of a majority of the voters, on their peer ports, and for the switches' clocks to agree with them";
    return new NoQuorumException(consequence + ": " + log.waitingFor().orElse(otherwise));
  }

  private static Outcome parse(byte[] reply) {
    try {
      return Outcome.parseFrom(reply);
    } catch (InvalidProtocolBufferException e) {
      throw new CompletionException(e);
    }
  }
}
