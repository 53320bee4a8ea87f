package org.highwater.state.machine;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Function;
import org.highwater.consensus.ReplicatedState;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.AnswerLog.Published;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.Member;
import org.highwater.core.revocation.Revocation;
import org.highwater.state.alert.RouteRules;
import org.highwater.state.history.HistoryState;
import org.highwater.state.history.UnwrittenSteps;
import org.highwater.state.message.AnswerBatch;
import org.highwater.state.message.Backup;
import org.highwater.state.message.Caller;
import org.highwater.state.message.CarryRevocations;
import org.highwater.state.message.Command;
import org.highwater.state.message.Form;
import org.highwater.state.message.MemberCertificate;
import org.highwater.state.message.Outcome;
import org.highwater.state.message.Publish;
import org.highwater.state.message.Snapshot;
import org.highwater.state.message.Token;
import org.highwater.state.message.UnconfirmedStart;
import org.highwater.state.model.IncidentArchive;
import org.highwater.state.store.CheckpointFiles;
import org.highwater.state.store.Tables;
import org.highwater.wire.disk.DurableFiles;
import org.highwater.wire.tls.WireVersion;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state machine (Schneider, 1990): every coordinator applies the same commands in
 * the same order, and so has the same queries, answers and tokens. The log's thread applies. Any
 * thread may read, and sees only what is committed, though perhaps not all of it yet.
 */
public final class ClusterState implements ReplicatedState {
  public static final int BACKUP_FORMAT = 1;

  /** The edition of the rules for requests that every new one names. */
  public static final int RULES = 9;

  /** The name is that of the first release, whose snapshots have the same layout. */
  private static final String SNAPSHOT_FILE = "ledger.pb";

  private static final byte[] NO_REPLY = {};

  /** The replies to these name an epoch, or their effect begins with one. */
  private static final Set<Command.KindCase> FIX_AN_EPOCH =
      EnumSet.of(
          Command.KindCase.SUBMIT,
          Command.KindCase.SUBMIT_BATCH,
          Command.KindCase.EDIT,
          Command.KindCase.CANCEL,
          Command.KindCase.FOLLOW_UP,
          Command.KindCase.END_FOLLOW_UPS,
          Command.KindCase.LEADER_EDIT,
          Command.KindCase.TURN_OVERVIEW_ON,
          Command.KindCase.TURN_OVERVIEW_OFF,
          Command.KindCase.PUT_LIST,
          Command.KindCase.REMOVE_LIST);

  private final Tables store;
  private final UnwrittenSteps unwrittenSteps = new UnwrittenSteps();
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();

  private final Counter kept;
  private final Counter rejected;
  private final Timer applying;
  private final Timer saving;
  private volatile StateParts parts;

  /** These two are this node's own, and so affect only the catalog. */
  private volatile Set<BigInteger> configuredRevoked = Set.of();

  private volatile Set<BigInteger> knownRevoked = Set.of();
  private volatile Catalog catalog = Catalog.EMPTY;
  private volatile DeviceSet installedSwitches = DeviceSet.EMPTY;
  private volatile long keysOnDisk;
  private volatile Consumer<String> outdated = why -> {};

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

  Snapshot snapshot() {
    return parts.save();
  }

  /**
   * @param conflict makes what a refusal throws, from its reason
   */
  public RouteRules routeRules(Function<String, RuntimeException> conflict) {
    return parts.routeRules(conflict);
  }

  public Catalog catalog() {
    return catalog;
  }

  /** What the last tick said of the disk. It decides no command, so it is in no snapshot. */
  public long keysOnDisk() {
    return keysOnDisk == 0 ? Long.MAX_VALUE : keysOnDisk;
  }

  /** The enrolled switches that have ever been connected. Most of them vouch for the time. */
  public DeviceSet installedSwitches() {
    return installedSwitches;
  }

  public boolean isFormed() {
    return catalog != Catalog.EMPTY;
  }

  /** Whether the cluster has yet to learn its first epoch, after a forced start or a restore. */
  public boolean awaitsBegin() {
    StateParts current = parts;
    return current.lifecycle.getAwaitsBegin() || current.answers.unconfirmedStart().isPresent();
  }

  /** Whether it serves requests. After a provisional restore, it does so before {@code Begin}. */
  public boolean isInService() {
    StateParts current = parts;
    return isFormed()
        && !current.lifecycle.getAwaitsBegin()
        && current.answers.unconfirmedStart().map(UnconfirmedStart::getProvisional).orElse(true);
  }

  /** Whether the state takes no more commands, so that another cluster can carry on from it. */
  public boolean isSealed() {
    return !parts.lifecycle.getSealedAs().isEmpty();
  }

  /** The ids of the sealed clusters that this one carries on from. */
  public List<String> predecessors() {
    return parts.lifecycle.getPredecessorsList();
  }

  /** The {@link WireVersion} that all nodes write. A feature of a newer one must wait for it. */
  public int wireVersion() {
    return parts.cluster.wireVersion();
  }

  /**
   * Calls the listener before anything is read from the log or a snapshot that needs a newer build.
   * It should end the process. Call this before the log starts.
   */
  public void onOutdated(Consumer<String> listener) {
    outdated = listener;
  }

  private void requireSpoken(int wireVersion) {
    if (wireVersion > WireVersion.newest()) {
      String why =
          "the cluster has been upgraded to wire version %d, and this build speaks only up to %d: install the newer one"
              .formatted(wireVersion, WireVersion.newest());
      outdated.accept(why);
      throw new IllegalStateException(why);
    }
  }

  /** Whether this is a member's certificate that the state has yet to record. */
  public boolean lacks(MemberCertificate certificate) {
    return catalog.members().stream().anyMatch(one -> one.name().equals(certificate.getName()))
        && !parts.cluster.certificates().contains(certificate);
  }

  /** Whether no member has run with a key that is still valid and cannot decrypt secrets. */
  public boolean allMembersDecryptSecrets() {
    Set<BigInteger> revoked = catalog.revokedSerials();
    return parts.cluster.certificates().stream()
        .filter(one -> !one.getLog().isEmpty())
        .filter(
            one ->
                catalog.members().stream().anyMatch(member -> member.name().equals(one.getName())))
        .allMatch(
            one ->
                one.getDecryptsSecrets() || revoked.contains(new BigInteger(one.getSerial(), 16)));
  }

  /** The serial numbers, in hex, of the certificates with which that member has run. */
  public List<String> certificatesOf(String member) {
    return parts.cluster.certificatesOf(member).stream()
        .map(MemberCertificate::getSerial)
        .distinct()
        .toList();
  }

  /** The revoked certificates that switches are not told of, since the authority has not signed. */
  public List<BigInteger> unsignedRevocations() {
    Set<BigInteger> unsigned = new HashSet<>(catalog.revokedSerials());
    signedRevocations().forEach(one -> unsigned.remove(one.serial()));
    return unsigned.stream().sorted().toList();
  }

  /** The time of the last command. */
  public long timeMs() {
    return parts.timeMs;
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

  public IncidentArchive incidents() {
    return parts.incidents;
  }

  public HistoryState history() {
    return parts.history;
  }

  /** These are this node's own. They decide no command. */
  public UnwrittenSteps unwrittenSteps() {
    return unwrittenSteps;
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

  /**
   * By query, the newest revisions of an epoch's answers, or empty while one is still due. They are
   * taken between two commands, so each can be read. A finalized epoch has no entries.
   */
  public synchronized Optional<Map<Long, Published>> latestOfAll(Set<Long> queries, long epoch) {
    Map<Long, Published> all = new HashMap<>();
    for (long number : queries) {
      Published latest = latest(number, epoch);
      if (latest != null) {
        all.put(number, latest);
      } else if (firstUnpublishedEpoch(number) <= epoch
          && parts.queries.find(number).orElseThrow().planned().isActiveIn(epoch)) {
        return Optional.empty();
      }
    }
    return Optional.of(all);
  }

  /** Calls the listener whenever there may be new answers, on the log's thread: keep it short. */
  public void onPublished(Runnable listener) {
    listeners.add(listener);
  }

  /** Copies the queries, for a batch that this token is about to submit. */
  public synchronized BatchDraft draft(Token token, Caller caller, long nowMs) {
    return new BatchDraft(parts, catalog, token, caller, nowMs);
  }

  public synchronized Backup backup() {
    return parts.wholeBackup();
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

  /** A later release may word a refusal anew, or say more of a query. */
  @Override
  public byte[] verdictIn(byte[] result) {
    try {
      Outcome outcome = Outcome.parseFrom(result);
      return ByteBuffer.allocate(Integer.BYTES + Long.BYTES)
          .putInt(outcome.getCodeValue())
          .putLong(outcome.getNumber())
          .array();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  byte[] apply(Command command) {
    if (!parts.isFormed()) {
      if (!command.hasForm()) {
        return new CommandRejectedException(Outcome.Code.CONFLICT, "not formed yet")
            .outcome()
            .toByteArray();
      }
      requireSpoken(command.getForm().getCluster().getWireVersion());
      long lostHistoryEndedMs = parts.timeMs;
      parts = StateParts.formed(command.getForm(), command.getTimestampMs(), store);
      if (lostHistoryEndedMs != 0) {
        // Only a log of format 2 can have been forced to start before it was formed.
        parts.closeLostEpochs(lostHistoryEndedMs);
        parts.answers.awaitConfirmation(parts.queries.plan(), lostHistoryEndedMs, false);
      }
      refreshCatalog();
    }
    Optional<String> refusal = whyNotTaken(command);
    if (refusal.isPresent()) {
      return Outcome.newBuilder()
          .setCode(Outcome.Code.NOT_IN_SERVICE)
          .setDetail(refusal.get())
          .setBodyDigest(command.getCaller().getBodyDigest())
          .build()
          .toByteArray();
    }
    parts.timeMs = Math.max(parts.timeMs, command.getTimestampMs());
    switch (command.getKindCase()) {
      case FORM -> {}
      case PUBLISH -> publish(command.getPublish(), command.getTimestampMs());
      case ALERTS_DELIVERED ->
          parts.alerts.delivered(command.getAlertsDelivered(), parts.cluster.wireVersion());
      case ROLL_UP ->
          parts.history.rollUp(
              command.getRollUp(),
              parts.queries::find,
              parts.answers.settledBelowEpoch(),
              unwrittenSteps::add);
      case RESTORE_STEPS ->
          command.getRestoreSteps().getStepsList().stream()
              .filter(parts.history::has)
              .forEach(unwrittenSteps::add);
      case KEEP_REPLY -> {
        return Outcome.newBuilder()
            .setReply(parts.outcomes.keepReply(command.getKeepReply()))
            .build()
            .toByteArray();
      }
      case RECORD_INCIDENTS -> {
        boolean taken = parts.incidents.record(command.getRecordIncidents());
        return Outcome.newBuilder()
            .setCode(taken ? Outcome.Code.DONE : Outcome.Code.SUPERSEDED)
            .build()
            .toByteArray();
      }
      case FOLLOW_UP, END_FOLLOW_UPS, LEADER_EDIT -> {
        Outcome outcome = new RequestApplier(parts).changeForLeader(command);
        refreshCatalog();
        return outcome.toByteArray();
      }
      case TICK -> {
        if (command.getTick().getCorrectsTime()) {
          parts.correctTime(command.getTimestampMs());
        }
        parts.tick(command.getTimestampMs(), command.getTick());
        parts.answers.updateRoster(command.getTick().getRoster());
        parts.queries.rotation.passExpiries(command.getTimestampMs());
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
      case BEGIN ->
          new Succession(parts)
              .begin(command.getBegin(), command.getTimestampMs(), this::refreshCatalog);
      case NOTE_CERTIFICATE -> {
        if (parts.cluster.note(command.getNoteCertificate())) {
          parts.queries.rotation.expose();
          refreshCatalog();
        }
      }
      case RESEAL -> parts.alerts.reseal(command.getReseal());
      case NOTE_SITE -> {
        parts.cluster.note(command.getNoteSite());
        refreshCatalog();
      }
      case CONFIRM_START -> {
        parts.confirmStart(command.getConfirmStart(), command.getTimestampMs());
        refreshCatalog();
      }
      case CARRY_REVOCATIONS -> {
        CarryRevocations carried = command.getCarryRevocations();
        parts.tokens.revokeAgain(carried.getTokensList(), command.getTimestampMs());
        parts.queries.rotation.expectExpiries(carried.getExpiriesMsList());
        parts.cluster.revokeSigned(command.getSignedRevocationsList());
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
        requireSpoken(wireVersion());
        refreshCatalog();
        return outcome.toByteArray();
      }
    }
    return NO_REPLY;
  }

  private Optional<String> whyNotTaken(Command command) {
    if (parts.lifecycle.getAwaitsBegin()) {
      boolean changesFleet =
          (command.hasEnrol() || command.hasRetire()) && command.getCaller().getRules() >= 7;
      return Optional.of("this cluster has yet to begin")
          .filter(why -> !command.hasBegin() && !changesFleet && !command.hasKeepReply());
    }
    if (parts.answers.unconfirmedStart().filter(UnconfirmedStart::getProvisional).isPresent()
        && FIX_AN_EPOCH.contains(command.getKindCase())) {
      return Optional.of(
          "nothing was saved: since the restore, no switch or other voter has confirmed this coordinator's clock");
    }
    // A retry of the seal itself must still succeed.
    return Optional.of("this cluster is sealed").filter(why -> isSealed() && !command.hasSeal());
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
    unwrittenSteps.saveTo(directory);
    sample.stop(saving);
  }

  @Override
  public void verify(Path file) throws IOException {
    CheckpointFiles.verify(file);
  }

  @Override
  public synchronized void loadFrom(Path directory) throws IOException {
    Snapshot snapshot = savedIn(directory);
    requireSpoken(snapshot.getCluster().getWireVersion());
    parts.answers.markReplaced();
    store.loadCheckpoint(directory);
    unwrittenSteps.loadFrom(directory);
    parts = new StateParts(snapshot, store);
    refreshCatalog();
    listeners.forEach(Runnable::run);
  }

  @Override
  public synchronized void releaseDisk() throws IOException {
    store.discard();
  }

  /**
   * Makes this the first state of a new cluster, which names no epoch until it commits {@code
   * Begin}. The old cluster may have gone further, so its tokens are suspended. Like the next two
   * methods, it is for a state that no log is running on.
   */
  public synchronized void foundFromOwnState(Form form) {
    new Succession(parts).afterLoss(form);
    refreshCatalog();
  }

  /** As {@link #foundFromOwnState}, for an empty state. */
  public synchronized void foundFromBackup(Form form, Backup backup) {
    parts = StateParts.formed(form, 0, store);
    new Succession(parts).fromBackup(form, backup);
    refreshCatalog();
  }

  /** Makes this sealed state the first of a cluster with other members, which loses nothing. */
  public synchronized void foundFromSeal(List<Member> members) {
    new Succession(parts).afterSeal(members);
    refreshCatalog();
  }

  private static Snapshot savedIn(Path directory) throws IOException {
    return Snapshot.parseFrom(Files.readAllBytes(directory.resolve(SNAPSHOT_FILE)));
  }

  @Override
  public Set<BigInteger> revoked() {
    return parts.cluster.revokedSerials();
  }

  @Override
  public List<Revocation> signedRevocations() {
    return parts.cluster.signedRevocations();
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
            ? parts.cluster.catalog(parts.queries.plan(), parts.queries.reservedCosts(), revoked)
            : Catalog.EMPTY;
    installedSwitches = parts.installedSwitches.intersect(fresh.enrolled());
    if (!fresh.equals(catalog)) {
      catalog = fresh;
    }
  }
}
