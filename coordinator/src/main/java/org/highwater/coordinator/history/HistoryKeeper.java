package org.highwater.coordinator.history;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.highwater.consensus.ReplicatedLog;
import org.highwater.core.catalog.Member;
import org.highwater.core.history.Resolution;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.QueryIds;
import org.highwater.state.history.HistoryState;
import org.highwater.state.history.StepFiles;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.message.Command;
import org.highwater.state.message.HistoryPage;
import org.highwater.state.message.SavedSeries;
import org.highwater.state.message.StepId;
import org.highwater.state.message.StoredStep;
import org.highwater.state.model.StoredQuery;
import org.highwater.wire.process.PeriodicTask;
import org.highwater.wire.process.RepeatedFailures;
import org.jspecify.annotations.Nullable;

/**
 * Runs one coordinator's work on history, on threads of its own: it writes the steps that the log
 * has applied, copies those that it lacks, deletes old ones, and on the leader rolls up new ones.
 * Copying and rolling up wait while an epoch is being published.
 */
public final class HistoryKeeper implements AutoCloseable {
  private static final int TURN_MS = 100;
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** Checking and copying take at most 100 MB a second of a disk, which the log also needs. */
  private static final long BYTES_A_TURN = 10 << 20;

  /** About one sync of a disk. */
  private static final Duration CONFIRMATION_POLL = Duration.ofMillis(10);

  private static final int RETRY_MS = 5_000;
  private static final int EXPIRY_MINUTES = 10;

  /** A finished minute is rolled up within a second, so this many mean that something is stuck. */
  private static final int OVERDUE_MINUTES = 2;

  private static final int QUERIES_NAMED = 5;

  private final String name;
  private final long diskBytes;
  private final ClusterState state;
  private final ReplicatedLog log;
  private final BooleanSupplier isPublishing;
  private final StepFiles files;
  private final Backfill backfill;
  private final Troubles troubles;
  private final Counter failures;
  private final SecureRandom random = new SecureRandom();
  private final ScheduledExecutorService threads =
      Executors.newScheduledThreadPool(4, new DefaultThreadFactory("history", true));

  /** A snapshot replaces this object, and may have passed over steps. */
  private volatile @Nullable HistoryState checked;

  /**
   * The last coordinator that gave no reply. Asking it first would cost a timeout for each file.
   */
  private String silent = "";

  private volatile long budgetBytes;
  private long checkedMinute;
  private long droppedWhenChecked;
  private long expiredMinute;
  private boolean wasAwaiting;

  /**
   * Starts its threads.
   *
   * @param diskBytes the budget for all series
   */
  @SuppressWarnings("FutureReturnValueIgnored") // Closing ends them.
  public static HistoryKeeper start(
      String name,
      Path directory,
      long diskBytes,
      ClusterState state,
      ReplicatedLog log,
      BooleanSupplier isPublishing,
      MeterRegistry metrics) {
    HistoryKeeper keeper =
        new HistoryKeeper(name, directory, diskBytes, state, log, isPublishing, metrics);
    keeper.register(metrics);
    log.answerWith(keeper::answer);
    keeper.repeat("Writing steps", keeper.files::writeWaiting);
    keeper.repeat("Rolling up", keeper::rollUp);
    keeper.repeat("Checking the files of steps", keeper::check);
    PeriodicTask.start(keeper.threads, RETRY_MS, keeper.backfill::retry);
    PeriodicTask.start(
        keeper.threads, RETRY_MS, () -> keeper.troubles.askAgain(keeper.others(), TIMEOUT));
    return keeper;
  }

  private HistoryKeeper(
      String name,
      Path directory,
      long diskBytes,
      ClusterState state,
      ReplicatedLog log,
      BooleanSupplier isPublishing,
      MeterRegistry metrics) {
    this.name = name;
    this.diskBytes = diskBytes;
    budgetBytes = diskBytes;
    this.state = state;
    this.log = log;
    this.isPublishing = isPublishing;
    files = new StepFiles(directory, state.unwrittenSteps());
    backfill = new Backfill(files, this::peers);
    troubles = new Troubles(name, log, this::ownTroubles);
    failures =
        Counter.builder("highwater.history.failures")
            .description("Attempts to roll up, write or check steps that failed, and are repeated")
            .register(metrics);
  }

  private void register(MeterRegistry metrics) {
    Gauge.builder("highwater.history.size", this::bytes)
        .description("The steps of all series on this disk")
        .baseUnit("bytes")
        .register(metrics);
    Gauge.builder("highwater.history.unchecked.files", this::uncheckedFiles)
        .description(
            "Files of steps that this coordinator has yet to check, and to copy if it lacks them")
        .register(metrics);
    Gauge.builder("highwater.history.lacking.files", backfill::lackingFiles)
        .description("Files that lack a step which no other coordinator gave")
        .register(metrics);
    FunctionCounter.builder(
            "highwater.history.dropped.steps",
            state.unwrittenSteps(),
            steps -> (double) steps.dropped())
        .description("Steps that could not be written for too long, and are left to be copied")
        .register(metrics);
  }

  public StepFiles files() {
    return files;
  }

  /** Has a step that a reader lacked copied ahead of others. */
  public void fetch(StepId step) {
    backfill.checkFirst(step);
  }

  /** Whether the last check of this step's file left it short, though the others were asked. */
  public boolean hasAskedInVainFor(StepId step) {
    return backfill.isLacking(StepFiles.fileOf(step));
  }

  public long bytes() {
    return files.bytesByQuery().values().stream().mapToLong(Long::longValue).sum();
  }

  /** At least 1 until it has looked at what should exist. */
  public int uncheckedFiles() {
    return checked == state.history() ? backfill.uncheckedFiles() : 1;
  }

  public int lackingFiles() {
    return backfill.lackingFiles();
  }

  /** Whether another coordinator may have steps that this one has missed. */
  public boolean isCatchingUp() {
    HistoryState history = state.history();
    return checked == history ? backfill.owedFiles() > 0 : !history.all().isEmpty();
  }

  /** What admission may promise to the standing queries' series. */
  public long budgetBytes() {
    return budgetBytes;
  }

  private HistoryBudget budget() {
    return new HistoryBudget(diskBytes, state, files.bytesByQueryOnceWritten());
  }

  /** The reply to another coordinator's request. It may block. */
  public byte[] answer(byte[] request) {
    return request.length == 0 ? troubles.answer() : backfill.answer(request);
  }

  /**
   * A sentence for each thing that is wrong with the series, or with any coordinator's periodic
   * work.
   */
  public List<String> troubles() {
    List<String> all = new ArrayList<>();
    HistoryState history = state.history();
    if (!history.awaited().isEmpty()) {
      all.add(
          "the series of %s are not loaded since the restore: run 'highwater backup restore-history FILE'"
              .formatted(named(history.awaited().stream().map(SavedSeries::getQuery).toList())));
    }
    long settled = state.answers().settledBelowEpoch();
    List<Long> overdue =
        state.queries().all().stream()
            .map(StoredQuery::planned)
            .filter(history::isRolling)
            .filter(
                query ->
                    history.nextMinute(query) + OVERDUE_MINUTES
                        <= settled / Resolution.EPOCHS_A_MINUTE)
            .map(PlannedQuery::number)
            .toList();
    if (!overdue.isEmpty()) {
      all.add("the series of %s lack their newest points".formatted(named(overdue)));
    }
    all.addAll(troubles.all());
    return all;
  }

  private List<String> ownTroubles() {
    List<String> own = new ArrayList<>(RepeatedFailures.OF_THIS_PROCESS.lasting());
    if (lackingFiles() > 0) {
      own.add(lackingFiles() + " files of series lack steps that no other coordinator has given");
    }
    List<Long> cramped = budget().cramped();
    if (!cramped.isEmpty()) {
      own.add(
          "history_megabytes is used up, so the steps of %s keep only as many keys as were reserved"
              .formatted(named(cramped)));
    }
    return own;
  }

  private static String named(List<Long> queries) {
    return queries.stream().limit(QUERIES_NAMED).map(QueryIds::of).collect(Collectors.joining(", "))
        + (queries.size() > QUERIES_NAMED
            ? " and " + (queries.size() - QUERIES_NAMED) + " more"
            : "");
  }

  /** Blocks until most voters have all these steps in their files, or for the timeout. */
  public boolean awaitWrittenByMajority(List<StepId> steps, Predicate<String> canConfirm) {
    HistoryPage.Builder page = HistoryPage.newBuilder().setPurpose(HistoryPage.Purpose.WRITTEN);
    byte[] yes = page.build().toByteArray();
    steps.forEach(step -> page.addSteps(StoredStep.newBuilder().setId(step)));
    byte[] request = page.build().toByteArray();
    Set<String> able = log.voters().stream().filter(canConfirm).collect(Collectors.toSet());
    Set<String> voters = able.isEmpty() ? Set.of(name) : able;
    Map<String, CompletableFuture<Boolean>> replies = new HashMap<>();
    for (long startNanos = System.nanoTime();
        System.nanoTime() - startNanos < TIMEOUT.toNanos(); ) {
      if (2 * replies.values().stream().filter(reply -> reply.getNow(false)).count()
          > voters.size()) {
        return true;
      }
      for (String voter : voters) {
        CompletableFuture<Boolean> last = replies.get(voter);
        if (last == null || (last.isDone() && !last.join())) {
          CompletableFuture<byte[]> reply =
              voter.equals(name)
                  ? CompletableFuture.supplyAsync(() -> backfill.answer(request), threads)
                  : log.ask(voter, request, TIMEOUT);
          replies.put(voter, reply.handle((bytes, _) -> Arrays.equals(bytes, yes)));
        }
      }
      LockSupport.parkNanos(CONFIRMATION_POLL.toNanos());
    }
    return false;
  }

  /** The minute of the first epoch that is not settled. Steps expire by this time. */
  public long nowMinute() {
    return state.answers().settledBelowEpoch() / Resolution.EPOCHS_A_MINUTE;
  }

  private interface Turn {
    void run() throws IOException;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Closing ends them.
  private void repeat(String what, Turn turn) {
    PeriodicTask.start(
        threads,
        TURN_MS,
        () -> {
          try {
            turn.run();
          } catch (IOException | RuntimeException e) {
            noteFailure(what, e);
          }
        });
  }

  private void noteFailure(String what, Exception failure) {
    if (!threads.isShutdown()) {
      failures.increment();
      RepeatedFailures.OF_THIS_PROCESS.note(what, failure);
    }
  }

  private boolean leads() {
    return log.inTouch() && log.leader().filter(name::equals).isPresent();
  }

  private void rollUp() {
    while (leads() && !isPublishing.getAsBoolean() && !threads.isShutdown()) {
      Optional<Command.Builder> due =
          RollUps.due(
              state,
              random::nextLong,
              budget(),
              (query, failure) -> noteFailure("Rolling up " + QueryIds.of(query), failure));
      if (due.isEmpty()) {
        return;
      }
      try {
        log.append(due.get().build().toByteArray(), TIMEOUT).join();
      } catch (CompletionException e) {
        // Whoever leads next makes it again.
        if (leads()) {
          throw e;
        }
      }
    }
  }

  private void check() throws IOException {
    if (!log.recovered() || !state.isInService() || state.awaitsBegin()) {
      return;
    }
    HistoryState history = state.history();
    long nowMinute = nowMinute();
    long dropped = state.unwrittenSteps().dropped();
    boolean mayHaveMissed = history != checked || dropped != droppedWhenChecked;
    if (mayHaveMissed) {
      backfill.catchUp(history, nowMinute);
    }
    // A daily reading finds damage while other coordinators still have the step.
    boolean isAwaiting = !history.awaited().isEmpty();
    boolean isLoaded = wasAwaiting && !isAwaiting;
    wasAwaiting = isAwaiting;
    if (mayHaveMissed || isLoaded || nowMinute >= checkedMinute + Resolution.MINUTES_A_DAY) {
      backfill.checkAll(history, nowMinute);
      checked = history;
      checkedMinute = nowMinute;
      droppedWhenChecked = dropped;
    }
    if (nowMinute >= expiredMinute + EXPIRY_MINUTES) {
      expiredMinute = nowMinute;
      files.expire(history, nowMinute);
    }
    budgetBytes = budget().promisableBytes();
    for (long bytes = 0; bytes < BYTES_A_TURN && !isPublishing.getAsBoolean(); ) {
      bytes += backfill.checkNext(history, nowMinute).orElse(BYTES_A_TURN);
    }
  }

  private List<String> others() {
    return state.catalog().members().stream()
        .map(Member::name)
        .filter(other -> !other.equals(name))
        .toList();
  }

  private List<Backfill.Peer> peers() {
    return others().stream()
        // The leader's links carry every answer, so it is asked after the others that reply.
        .sorted(
            Comparator.comparing((String other) -> other.equals(silent))
                .thenComparing(other -> log.leader().equals(Optional.of(other))))
        .<Backfill.Peer>map(other -> request -> ask(other, request))
        .toList();
  }

  private byte[] ask(String other, byte[] request) throws IOException {
    try {
      return log.ask(other, request, TIMEOUT).join();
    } catch (CompletionException e) {
      silent = other;
      throw new IOException(e);
    }
  }

  @Override
  public void close() {
    threads.close();
  }
}
