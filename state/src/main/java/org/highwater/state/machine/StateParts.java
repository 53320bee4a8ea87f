package org.highwater.state.machine;

import java.util.List;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.time.Epochs;
import org.highwater.state.alert.RouteRules;
import org.highwater.state.history.HistoryState;
import org.highwater.state.message.Backup;
import org.highwater.state.message.ConfirmStart;
import org.highwater.state.message.Form;
import org.highwater.state.message.Lifecycle;
import org.highwater.state.message.Role;
import org.highwater.state.message.SavedAnswers;
import org.highwater.state.message.SavedQueries;
import org.highwater.state.message.Snapshot;
import org.highwater.state.message.Tick;
import org.highwater.state.message.Token;
import org.highwater.state.message.UnconfirmedStart;
import org.highwater.state.model.IncidentArchive;
import org.highwater.state.model.StoredQuery;
import org.highwater.state.store.Tables;

/** The whole of the replicated state. Loading a snapshot replaces this object. */
final class StateParts {

  /** A tick is sent for 2 s at most, so one that is further behind than this was not just slow. */
  private static final long MAX_TICK_AGE_MS = Epochs.LENGTH_MS;

  /** How far ids jump where the clock is of no use. This is 115 days of one new id a second. */
  static final long IDS_SKIPPED = 10_000_000;

  final MembershipState cluster;
  final QueryState queries;
  final AnswerState answers;
  final TokenState tokens;
  final AuditLog audit;
  final AlertState alerts;
  final IncidentArchive incidents;
  final HistoryState history;
  final Outcomes outcomes;
  final ChangeStamps stamps;
  final RestoreParts restoreParts;

  /** The latest timestamp of any command, unless a tick has shown that one to be wrong. */
  volatile long timeMs;

  volatile Lifecycle lifecycle;
  volatile DeviceSet installedSwitches;

  StateParts(Snapshot saved, Tables store) {
    lifecycle = saved.getLifecycle();
    timeMs = saved.getTimeMs();
    installedSwitches = DeviceSet.parse(saved.getInstalledSwitches());
    cluster = new MembershipState(saved.getCluster());
    queries = new QueryState(saved.getQueries(), cluster.enrolled().size(), cluster.wireVersion());
    answers = new AnswerState(store, saved.getAnswers());
    tokens = new TokenState(saved.getTokensList());
    audit = new AuditLog(store, saved.getAuditSequence(), saved.getAuditGapsMap());
    alerts = new AlertState(saved.getAlerts(), store);
    incidents = new IncidentArchive(saved.getIncidents());
    history = new HistoryState(store, saved.getSeriesList(), saved.getAwaitedSeriesList());
    outcomes = new Outcomes(saved);
    stamps = new ChangeStamps(saved.getStamps());
    restoreParts = new RestoreParts(saved.getRestorePartsList());
  }

  /**
   * The coordinators hear each other's clocks only once they are members, so one clock names the
   * first version and position. It closes no epoch, and does not set the state's time.
   *
   * @param timestampMs 0, but for a command of an earlier release
   */
  static StateParts formed(Form form, long timestampMs, Tables store) {
    long minuteAgo = timestampMs == 0 ? 0 : Epochs.at(timestampMs - 60_000);
    long clockMs = timestampMs == 0 ? form.getUnixMs() : timestampMs;
    Snapshot first =
        Snapshot.newBuilder()
            .setTimeMs(timestampMs)
            .setCluster(form.getCluster())
            .setQueries(
                SavedQueries.newBuilder()
                    .setSecret(form.getSecret())
                    .setVersion(clockMs)
                    .setBaseVersion(clockMs)
                    .setValidFromEpoch(minuteAgo))
            .setAnswers(SavedAnswers.newBuilder().setFinalizedBelowEpoch(minuteAgo))
            .addTokens(firstToken(form).setCreatedAtMs(clockMs))
            .build();
    StateParts parts = new StateParts(first, store);
    parts.answers.skipPositions(clockMs);
    return parts;
  }

  static Token.Builder firstToken(Form form) {
    return Token.newBuilder()
        .setId(TokenState.idFor(form.getAdminTokenSha256()))
        .setSha256(form.getAdminTokenSha256())
        .setOwner("admin")
        .setRole(Role.ADMINISTRATOR)
        .setUnlimited(true);
  }

  boolean isFormed() {
    return queries.plan().version() != 0;
  }

  void raiseWireVersion(int version, long nowMs) {
    cluster.raiseWireVersion(version);
    queries.noteWireVersion(version, nowMs);
  }

  /** Undoes a timestamp from a clock that was far ahead. */
  void correctTime(long tickMs) {
    // Published answers show that their epoch has closed, even if the tick's sender was paused.
    long knownMs = Math.max(tickMs, Epochs.closeMs(answers.highestEpoch()));
    if (timeMs - knownMs > MAX_TICK_AGE_MS) {
      timeMs = knownMs;
    }
  }

  void noteInstalled(String ids) {
    installedSwitches = installedSwitches.plus(DeviceSet.parse(ids)).intersect(cluster.enrolled());
  }

  void tick(long nowMs, Tick tick) {
    if (answers.unconfirmedStart().isPresent()) {
      // The one clock may be far ahead, and nothing is being added.
      return;
    }
    noteInstalled(tick.getNewSwitches());
    long finalized = answers.finalizedBelowEpoch();
    answers.finalizeEpochs(
        queries.plan(),
        nowMs,
        tick,
        history.firstUnrolledEpoch(queries.all()),
        cluster.wireVersion());
    history.dropBesideStuckSeries(queries.all(), finalized, answers.finalizedBelowEpoch());
    history.expire(queries.all(), answers.finalizedBelowEpoch());
    queries.retireBelow(answers.revisions.finalizedBelowEpoch(), timeMs);
    if (tick.getDropsUnusedLists() && answers.revisions.finalizedBelowEpoch() == 0) {
      // Nothing is finalized before the first query, but former lists must still go.
      queries.dropListsBefore(Epochs.at(nowMs - AnswerState.REVISABLE_MS), timeMs);
    }
    answers.expire(nowMs - tick.getRetentionMs(), tick.getMostEpochsDropped());
    long keyRetentionMs = Math.max(tick.getRetentionMs(), tick.getKeyRetentionMs());
    queries.forget(answers.oldestEpoch(), nowMs - keyRetentionMs, history::firstEpochOfOpenHour);
    incidents.expire(nowMs);
    outcomes.tick(nowMs, keyRetentionMs);
    tokens.forgetSignOns(nowMs);
    if (tick.getDeadTokensKept() != 0) {
      tokens.forgetDeadBeyond(tick.getDeadTokensKept(), nowMs);
    }
    if (!queries.isUnused()) {
      restoreParts.clear();
      cluster.forgetChangesBeforeUse();
    }
  }

  /**
   * Passes over every id that a lost history may have given out. No history gives out ids faster
   * than the milliseconds pass, so this holds however often one copy is restored.
   */
  void skipIds(long nowMs) {
    LongUnaryOperator skip = last -> skip(last, nowMs);
    queries.skipNumbers(skip);
    alerts.skipNumbers(skip);
    incidents.skipNumbers(skip);
    audit.skipNumbers(skip);
  }

  /** Past every number that followed this one, even if it came from a clock that was ahead. */
  static long skip(long last, long nowMs) {
    return last < nowMs ? nowMs : last + IDS_SKIPPED;
  }

  /**
   * Gives up the plan's versions and the ids that a history may have used which ended before this
   * time. Returns the first epoch that the switches can measure by the new plan.
   */
  long leaveLostHistory(long nowMs) {
    long noticeMs = nowMs + RequestApplier.NOTICE_MS;
    // A seal names only its plan's version, so no version of the lost plan may pass for this one.
    queries.rebase(skip(queries.plan().version(), noticeMs));
    skipIds(nowMs);
    return Epochs.at(noticeMs) + 1;
  }

  /** Nothing that a cluster gave out before this time is given out again with a new meaning. */
  void closeLostEpochs(long nowMs) {
    history.closeRuns();
    long firstEpoch = leaveLostHistory(nowMs);
    alerts.expectRestartsFrom(firstEpoch);
    boolean isIdle = queries.plan().queries().isEmpty();
    if (isIdle && answers.revisions.finalizedBelowEpoch() == 0) {
      // As in a new cluster, ticks close nothing before the first query.
      answers.skipPositions(nowMs);
    } else {
      // With no query there is nothing to publish again.
      answers.beginHistory(isIdle ? 0 : firstEpoch, nowMs);
    }
    // The old cluster may have dismissed a node that knows the secrets.
    queries.rotation.expose();
  }

  /** Does nothing if the command is a second copy, or is about an earlier start. */
  void confirmStart(ConfirmStart confirm, long nowMs) {
    UnconfirmedStart start = answers.unconfirmedStart().orElse(null);
    if (start == null || start.getBeganMs() != confirm.getBeganMs()) {
      return;
    }
    if (confirm.getPlanVersion() != 0
        && confirm.getPlanVersion() != queries.plan().version()
        && timeMs > nowMs + Epochs.LENGTH_MS) {
      // If it was held up, it would take later changes for a fast clock's. It is sent again.
      return;
    }
    if (confirm.getBringsForward()) {
      bringForward(start.getBeganMs(), nowMs);
    }
    if (confirm.getWasWrong()) {
      long firstEpoch = leaveLostHistory(nowMs);
      if (answers.reopenFrom(firstEpoch)) {
        // The secret that the start called for would begin only with the epochs that it left open.
        queries.rotation.expose();
      }
      // Only a few builds named the start, and their logs keep their outcomes.
      long nextEpoch =
          confirm.getBeganByMs() == 0
              ? firstEpoch
              : Epochs.at(confirm.getBeganByMs() + RequestApplier.NOTICE_MS) + 1;
      List<PlannedQuery> lost =
          queries.plan().queries().stream()
              .filter(query -> query.number() <= start.getLastQuery())
              .toList();
      if (confirm.getPostponesPending()) {
        // Their first epochs may yet move, and would leave a mark of unpublished epochs behind.
        queries.postponePending(start.getLastQuery(), nextEpoch, nowMs);
        lost = lost.stream().filter(query -> !queries.isPending(query.number())).toList();
      }
      alerts.expectRestartsFrom(nextEpoch);
      answers.extendLostEpochs(lost, start.getLastQuery(), nextEpoch);
    }
    answers.confirm();
  }

  /**
   * Has whatever a fast clock gave a distant first epoch begin as if it had been saved now. No
   * history can have published the epochs that it gains, since they are still to come.
   */
  void bringForward(long beganMs, long nowMs) {
    long epoch =
        Math.max(Epochs.at(nowMs + RequestApplier.NOTICE_MS) + 1, answers.highestEpoch() + 2);
    // Restored lists keep the times at which they were first saved.
    long savedAfterMs = beganMs > nowMs ? Long.MIN_VALUE : nowMs + Epochs.LENGTH_MS;
    if (queries.bringForward(epoch, savedAfterMs, nowMs)) {
      alerts.bringForward(epoch);
    }
    cluster.bringFleetChangesForward(
        nowMs, Math.min(Epochs.at(nowMs), answers.revisions.finalizedBelowEpoch()));
  }

  RouteRules routeRules(Function<String, RuntimeException> conflict) {
    return new RouteRules(
        () -> alerts.rules().stream().filter(AlertState::isStanding).toList(),
        alerts::destination,
        queries::find,
        name -> queries.lists().find(name),
        conflict);
  }

  Snapshot save() {
    return outcomes
        .addTo(Snapshot.newBuilder())
        .setTimeMs(timeMs)
        .setCluster(cluster.save())
        .setQueries(queries.save())
        .setAnswers(answers.save())
        .addAllTokens(tokens.all())
        .setLifecycle(lifecycle)
        .setInstalledSwitches(installedSwitches.toString())
        .setStamps(stamps.save())
        .addAllRestoreParts(restoreParts.save())
        .setAlerts(alerts.save())
        .setIncidents(incidents.save(Long.MAX_VALUE))
        .addAllSeries(history.save())
        .addAllAwaitedSeries(history.awaited())
        .putAllAuditGaps(audit.gaps())
        .setAuditSequence(audit.lastSequence())
        .build();
  }

  /**
   * No change is refused for the sake of firing alerts or incidents, so they get the room that is
   * left.
   */
  Backup wholeBackup() {
    Backup backup = backupWithFiringAlerts();
    int roomBytes = SizeLimits.MAX_BACKUP_BYTES - backup.getSerializedSize();
    return backup.toBuilder()
        .setIncidents(incidents.save(roomBytes - SizeLimits.bytesOf(incidents.save(0))))
        .build();
  }

  private Backup backupWithFiringAlerts() {
    Backup backup = backup().toBuilder().addAllSeries(history.named()).setNamesSeries(true).build();
    int roomBytes = SizeLimits.MAX_BACKUP_BYTES - backup.getSerializedSize();
    return backup.toBuilder()
        .setAlerts(backup.getAlerts().toBuilder().addAllSent(alerts.unresolved(roomBytes)))
        .build();
  }

  Backup backup() {
    SavedQueries saved = queries.save();
    return Backup.newBuilder()
        .setFormat(ClusterState.BACKUP_FORMAT)
        .setTakenAtMs(timeMs)
        .setInstalledSwitches(installedSwitches.toString())
        .setAlerts(
            alerts.save().toBuilder()
                .clearProgress()
                .clearSent()
                .clearQueues()
                .clearOwedRestart()
                .clearDecisions()
                .addAllDecisions(alerts.withdrawals())
                .clearFormerWebhooks())
        .setCluster(cluster.save().toBuilder().clearEnrolledBeforeUse().clearRetiredBeforeUse())
        .setQueries(
            saved.toBuilder()
                .clearSecrets()
                .clearSupersededLists()
                .clearRefused()
                .clearPending()
                .clearLists()
                .clearLateStarts()
                .clearCostlyListVersion()
                .addAllLists(
                    saved.getListsList().stream()
                        .filter(list -> list.getLastEpoch() == PlannedQuery.STANDING)
                        .toList())
                .clearQueries()
                .addAllQueries(
                    queries.all().stream()
                        .filter(StoredQuery::isStanding)
                        .map(query -> query.withoutHistory().save())
                        .toList()))
        .addAllTokens(tokens.all().stream().filter(token -> token.getPerson().isEmpty()).toList())
        .build();
  }
}
