package org.highwater.state.machine;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.highwater.consensus.ReplicatedState;
import org.highwater.core.catalog.AnswerLog.Published;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.Member;
import org.highwater.state.message.AnswerBatch;
import org.highwater.state.message.Backup;
import org.highwater.state.message.CarryRevocations;
import org.highwater.state.message.Command;
import org.highwater.state.message.Outcome;
import org.highwater.state.message.Publish;
import org.highwater.state.message.Snapshot;
import org.highwater.state.store.NoTables;
import org.highwater.state.store.Tables;
import org.highwater.wire.disk.DurableFiles;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state machine (Schneider, 1990): every coordinator applies the same commands in
 * the same order, and so has the same queries, answers and tokens. The log's thread applies. Any
 * thread may read, and sees only what is committed, though perhaps not all of it yet.
 */
public final class ClusterState implements ReplicatedState {
  public static final int BACKUP_FORMAT = 1;

  /** The edition of the rules for requests that every new one names. */
  public static final int RULES = 5;

  /** A new history is safe as it is if the clock that began it was behind by no more than this. */
  public static final long START_TOLERANCE_MS = RequestApplier.NOTICE_MS;

  /** The name is that of the first release, whose snapshots have the same layout. */
  private static final String SNAPSHOT_FILE = "ledger.pb";

  private static final byte[] NO_REPLY = {};

  /** Each attempt at a restore has a time of its own, and any of them may be the one to commit. */
  private static final int STARTS_NOTED = 64;

  private final Tables store;
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private final Map<Long, Long> startsNoted = new LinkedHashMap<>();
  private final Counter kept;
  private final Counter rejected;
  private final Timer applying;
  private final Timer saving;
  private volatile StateParts parts;
  private volatile Consumer<Map<Long, Long>> startNoted = notes -> {};

  /** These two are this node's own, and so affect only the catalog. */
  private volatile Set<BigInteger> configuredRevoked = Set.of();

  private volatile Set<BigInteger> knownRevoked = Set.of();
  private volatile Catalog catalog = Catalog.EMPTY;
  private volatile long keysOnDisk;

  public ClusterState(Tables store, MeterRegistry metrics) {
    this.store = store;
    parts = new StateParts(Snapshot.getDefaultInstance(), store);
    kept =
        Counter.builder("highwater.answers.published")
            .description("Answers and revisions that the log kept")
            .register(metrics);
    rejected =
        Counter.builder("highwater.answers.rejected")
            .description(
                "Proposed answers that came second, from a stale catalog, or outside their query's lifetime")
            .register(metrics);
    applying =
        Timer.builder("highwater.state.apply").description("Applying a command").register(metrics);
    saving =
        Timer.builder("highwater.state.snapshot")
            .description("Writing a snapshot, during which nothing is applied")
            .register(metrics);
    Gauge.builder("highwater.plan.queries", () -> catalog.plan().queries().size())
        .description("Queries in the plan, with those cancelled or edited in about the last minute")
        .register(metrics);
  }

  /** A state that keeps no answers and no audit log, to see what commands decide. */
  static ClusterState withoutTables(Snapshot snapshot) {
    ClusterState state = new ClusterState(new NoTables(), new SimpleMeterRegistry());
    state.parts = new StateParts(snapshot, state.store);
    return state;
  }

  Snapshot snapshot() {
    return parts.save();
  }

  public Catalog catalog() {
    return catalog;
  }

  /** What the last tick said of the disk. It decides no command, so it is in no snapshot. */
  public long keysOnDisk() {
    return keysOnDisk == 0 ? Long.MAX_VALUE : keysOnDisk;
  }

  public boolean isFormed() {
    return catalog != Catalog.EMPTY;
  }

  public QueryState queries() {
    return parts.queries;
  }

  /** The switches that have a name, by rising id. */
  public Map<Integer, String> deviceNames() {
    return parts.cluster.deviceNames();
  }

  /** The coordinators that were removed last, oldest first. The log may still count their votes. */
  public List<Member> removedMembers() {
    return parts.cluster.removed();
  }

  public AnswerState answers() {
    return parts.answers;
  }

  public TokenState tokens() {
    return parts.tokens;
  }

  public AuditLog audit() {
    return parts.audit;
  }

  public AlertState alerts() {
    return parts.alerts;
  }

  public Outcomes outcomes() {
    return parts.outcomes;
  }

  public ChangeStamps stamps() {
    return parts.stamps;
  }

  public RestoreParts restoreParts() {
    return parts.restoreParts;
  }

  /** Why commands cannot be applied, if they cannot. */
  public Optional<String> writeError() {
    return store.writeError();
  }

  /** The oldest epoch that any query lacks an answer for; {@code Long.MAX_VALUE} if none will. */
  public long firstUnpublishedEpoch() {
    return parts.answers.revisions.firstUnpublishedEpoch(catalog.plan());
  }

  public long firstUnpublishedEpoch(long number) {
    StateParts current = parts;
    if (current.queries.isPending(number)) {
      return Long.MAX_VALUE;
    }
    return current
        .queries
        .find(number)
        .map(query -> current.answers.revisions.firstUnpublishedEpoch(query.planned()))
        .orElse(Long.MAX_VALUE);
  }

  public @Nullable Published latest(long query, long epoch) {
    return parts.answers.revisions.latest(query, epoch);
  }

  /** Calls the listener whenever there may be new answers, on the log's thread: keep it short. */
  public void onPublished(Runnable listener) {
    listeners.add(listener);
  }

  public synchronized Backup backup() {
    return parts.backupWithFiringAlerts();
  }

  @Override
  public synchronized byte[] apply(long index, byte[] bytes) {
    Timer.Sample sample = Timer.start();
    try {
      return apply(Command.parseFrom(bytes));
    } catch (IOException e) {
      throw new UncheckedIOException("entry " + index + " of the log is not a command", e);
    } finally {
      sample.stop(applying);
    }
  }

  byte[] apply(Command command) {
    if (!parts.isFormed()) {
      if (!command.hasForm()) {
        return new CommandRejectedException(Outcome.Code.CONFLICT, "not formed yet")
            .outcome()
            .toByteArray();
      }
      long lostHistoryEndedMs = parts.timeMs;
      parts = StateParts.formed(command.getForm(), command.getTimestampMs(), store);
      if (lostHistoryEndedMs != 0) {
        beginHistory(lostHistoryEndedMs);
      }
      refreshCatalog();
    }
    parts.timeMs = Math.max(parts.timeMs, command.getTimestampMs());
    switch (command.getKindCase()) {
      case FORM -> {}
      case PUBLISH -> publish(command.getPublish(), command.getTimestampMs());
      case ALERTS_DELIVERED -> parts.alerts.delivered(command.getAlertsDelivered());
      case TICK -> {
        if (command.getTick().getCorrectsTime()) {
          parts.correctTime(command.getTimestampMs());
        }
        parts.tick(command.getTimestampMs(), command.getTick());
        keysOnDisk = command.getTick().getKeysOnDisk();
        refreshCatalog();
      }
      case RAISE_ENVELOPES -> {
        new RequestApplier(parts).raiseEnvelopes(command);
        refreshCatalog();
      }
      case DELIVERED -> {
        new RequestApplier(parts).confirmDelivery(command);
        refreshCatalog();
      }
      case ROTATE_SECRET -> {
        new RequestApplier(parts).rotateSecret(command);
        refreshCatalog();
      }
      case CONFIRM_START -> {
        parts.confirmStart(command.getConfirmStart(), command.getTimestampMs());
        refreshCatalog();
      }
      case CARRY_REVOCATIONS -> {
        CarryRevocations carried = command.getCarryRevocations();
        parts.tokens.revokeAgain(carried.getTokensList(), command.getTimestampMs());
        if (carried.getSerialsCount() > 0) {
          parts.cluster.revoke(carried.getSerialsList());
          parts.queries.rotation.expose();
          refreshCatalog();
        }
      }
      // Skipping it would leave this replica different from the others.
      case KIND_NOT_SET -> throw new IllegalStateException("a command of a newer version: upgrade");
      default -> {
        Outcome outcome = new RequestApplier(parts).apply(command);
        refreshCatalog();
        return outcome.toByteArray();
      }
    }
    return NO_REPLY;
  }

  private void publish(Publish publish, long timestampMs) {
    int count =
        parts.answers.publish(publish, parts.queries, parts.cluster.fleetChanges(), timestampMs);
    if (count > 0) {
      listeners.forEach(Runnable::run);
    }
    kept.increment(count);
    rejected.increment(
        publish.getBatchesList().stream().mapToInt(AnswerBatch::getHeadsCount).sum() - count);
  }

  @Override
  public synchronized void saveTo(Path directory) throws IOException {
    Timer.Sample sample = Timer.start();
    Files.createDirectories(directory.toAbsolutePath().getParent());
    store.checkpointTo(directory);
    DurableFiles.write(directory.resolve(SNAPSHOT_FILE), parts.save().toByteArray());
    sample.stop(saving);
  }

  @Override
  public synchronized void loadFrom(Path directory) throws IOException {
    Snapshot snapshot = savedIn(directory);
    parts.answers.markReplaced();
    store.loadCheckpoint(directory);
    parts = new StateParts(snapshot, store);
    refreshCatalog();
    listeners.forEach(Runnable::run);
  }

  @Override
  public synchronized void releaseDisk() throws IOException {
    store.discard();
  }

  /** Nothing that the lost history may have given out is given out again with a new meaning. */
  @Override
  public synchronized void beginHistory(long unixMs) {
    if (parts.isFormed()) {
      long firstEpoch = parts.leaveLostHistory(unixMs);
      boolean isIdle = parts.queries.plan().queries().isEmpty();
      if (isIdle && parts.answers.revisions.finalizedBelowEpoch() == 0) {
        // As in a new cluster, ticks close nothing before the first query.
        parts.answers.skipPositions(unixMs);
      } else {
        // With no query there is nothing to publish again, but ticks by a fast clock would still
        // close epochs and drop answers.
        parts.answers.beginHistory(isIdle ? 0 : firstEpoch, unixMs);
      }
      parts.answers.awaitConfirmation(parts.queries.plan(), unixMs);
      // The lost history may have dismissed a node that knows the secrets.
      parts.queries.rotation.expose();
      refreshCatalog();
    } else {
      // The lost history may have been formed all the same. Nothing else sets an unformed time.
      parts.timeMs = unixMs;
    }
  }

  @Override
  public void noteStart(long unixMs, long monotonicMs) {
    synchronized (startsNoted) {
      startsNoted.put(unixMs, monotonicMs);
      if (startsNoted.size() > STARTS_NOTED) {
        startsNoted.remove(startsNoted.keySet().iterator().next());
      }
      startNoted.accept(Collections.unmodifiableMap(startsNoted));
    }
  }

  /** At each new note, the listener is shown them all: monotonic by Unix time, oldest first. */
  public void onStartNoted(Consumer<Map<Long, Long>> listener) {
    startNoted = listener;
  }

  /** By the monotonic clock, if this node has noted that it gave a start this time. */
  public Optional<Long> whenStamped(long beganMs) {
    synchronized (startsNoted) {
      return Optional.ofNullable(startsNoted.get(beganMs));
    }
  }

  @Override
  public synchronized void includeMember(Member self) {
    if (parts.isFormed()) {
      parts.cluster.include(self);
      refreshCatalog();
    }
  }

  /** Whether what {@link #saveTo} wrote there is from after the cluster was formed. */
  public static boolean isFormedIn(Path directory) throws IOException {
    return savedIn(directory).getQueries().getVersion() != 0;
  }

  private static Snapshot savedIn(Path directory) throws IOException {
    return Snapshot.parseFrom(Files.readAllBytes(directory.resolve(SNAPSHOT_FILE)));
  }

  @Override
  public Set<BigInteger> revoked() {
    return parts.cluster.revokedSerials();
  }

  @Override
  public Set<BigInteger> revokedIn(Path directory, Commands later) throws IOException {
    return scan(directory, later).serials();
  }

  @Override
  public Set<String> revokedTokensIn(Path directory, Commands later) throws IOException {
    try {
      RevocationScan.AfterReplay replay = new RevocationScan.AfterReplay(savedIn(directory));
      later.forEach(replay::read);
      return replay.tokenIds();
    } catch (RuntimeException cannotBeApplied) {
      // Such a log must not keep this node out of the history that replaces it.
      return scan(directory, later).tokenIds();
    }
  }

  private static RevocationScan scan(Path directory, Commands later) throws IOException {
    RevocationScan scan = new RevocationScan(savedIn(directory));
    later.forEach(scan::read);
    return scan;
  }

  @Override
  public void onRevoked(Set<BigInteger> serials) {
    knownRevoked = serials;
  }

  /** Has this node's catalog list these as revoked too. Call it before the log starts. */
  public void refuse(Set<BigInteger> configured) {
    configuredRevoked = configured;
  }

  /** Keeps the old object if nothing changed, since a new one sets others to work. */
  private void refreshCatalog() {
    Set<BigInteger> revoked = new HashSet<>(configuredRevoked);
    revoked.addAll(knownRevoked);
    Catalog fresh =
        parts.isFormed()
            ? parts.cluster.catalog(parts.queries.plan(), parts.queries.reservedKeys(), revoked)
            : Catalog.EMPTY;
    if (!fresh.equals(catalog)) {
      catalog = fresh;
    }
  }
}
