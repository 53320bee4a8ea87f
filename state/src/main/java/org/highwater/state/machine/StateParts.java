package org.highwater.state.machine;

import java.util.LinkedHashMap;
import java.util.Map;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.time.Epochs;
import org.highwater.state.message.Backup;
import org.highwater.state.message.Form;
import org.highwater.state.message.Outcome;
import org.highwater.state.message.Role;
import org.highwater.state.message.SavedAnswers;
import org.highwater.state.message.SavedQueries;
import org.highwater.state.message.Snapshot;
import org.highwater.state.message.Token;
import org.highwater.state.store.Tables;
import org.jspecify.annotations.Nullable;

/** The whole of the replicated state. Loading a snapshot replaces this object. */
final class StateParts {

  /**
   * Copies of a command follow it within seconds, and this many requests take far longer. Chosen by
   * hand.
   */
  private static final int OUTCOMES_KEPT = 20_000;

  /** A tick is sent for 2 s at most, so one that is further behind than this was not just slow. */
  private static final long MAX_TICK_AGE_MS = Epochs.LENGTH_MS;

  final MembershipState cluster;
  final QueryState queries;
  final AnswerState answers;
  final TokenState tokens;
  final AuditLog audit;
  final AlertState alerts;
  private final Map<String, Outcome> outcomes = new LinkedHashMap<>();

  /** The latest timestamp of any command, unless a tick has shown that one to be wrong. */
  long timeMs;

  StateParts(Snapshot saved, Tables store) {
    timeMs = saved.getTimeMs();
    cluster = new MembershipState(saved.getCluster());
    queries = new QueryState(saved.getQueries(), cluster.enrolled().size());
    answers = new AnswerState(store, saved.getAnswers());
    tokens = new TokenState(saved.getTokensList());
    audit = new AuditLog(store, saved.getAuditSequence());
    alerts = new AlertState(saved.getAlerts());
    saved.getOutcomesList().forEach(this::remember);
  }

  static StateParts formed(Form form, long timestampMs, Tables store) {
    long minuteAgo = Epochs.at(timestampMs - 60_000);
    Snapshot first =
        Snapshot.newBuilder()
            .setTimeMs(timestampMs)
            .setCluster(form.getCluster())
            .setQueries(
                SavedQueries.newBuilder()
                    .setSecret(form.getSecret())
                    .setVersion(timestampMs)
                    .setBaseVersion(timestampMs)
                    .setValidFromEpoch(minuteAgo))
            .setAnswers(SavedAnswers.newBuilder().setFinalizedBelowEpoch(minuteAgo))
            .addTokens(
                Token.newBuilder()
                    .setId(TokenState.idFor(form.getAdminTokenSha256()))
                    .setSha256(form.getAdminTokenSha256())
                    .setOwner("admin")
                    .setRole(Role.ADMINISTRATOR)
                    .setUnlimited(true)
                    .setCreatedAtMs(timestampMs))
            .build();
    StateParts parts = new StateParts(first, store);
    parts.answers.skipPositions(timestampMs);
    return parts;
  }

  boolean isFormed() {
    return queries.plan().version() != 0;
  }

  /** Null if this request is new. */
  @Nullable Outcome outcomeOf(String request) {
    return outcomes.get(request);
  }

  void remember(Outcome outcome) {
    outcomes.put(outcome.getRequest(), outcome);
    if (outcomes.size() > OUTCOMES_KEPT) {
      outcomes.remove(outcomes.keySet().iterator().next());
    }
  }

  /** Undoes a timestamp from a clock that was far ahead. */
  void correctTime(long tickMs) {
    // Published answers show that their epoch has closed, even if the tick's sender was paused.
    long knownMs = Math.max(tickMs, Epochs.closeMs(answers.highestEpoch()));
    if (timeMs - knownMs > MAX_TICK_AGE_MS) {
      timeMs = knownMs;
    }
  }

  void tick(long nowMs, long retentionMs) {
    answers.finalizeEpochs(queries.plan(), nowMs);
    queries.retireBelow(answers.revisions.finalizedBelowEpoch(), timeMs);
    answers.expire(nowMs - retentionMs);
    queries.forget(answers.oldestEpoch(), nowMs - retentionMs);
  }

  Snapshot save() {
    return Snapshot.newBuilder()
        .setTimeMs(timeMs)
        .setCluster(cluster.save())
        .setQueries(queries.save())
        .setAnswers(answers.save())
        .addAllTokens(tokens.all())
        .addAllOutcomes(outcomes.values())
        .setAlerts(alerts.save())
        .setAuditSequence(audit.lastSequence())
        .build();
  }

  Backup backup() {
    SavedQueries saved = queries.save();
    return Backup.newBuilder()
        .setFormat(ClusterState.BACKUP_FORMAT)
        .setTakenAtMs(timeMs)
        .setAlerts(alerts.save().toBuilder().clearProgress().clearSent())
        .setCluster(cluster.save())
        .setQueries(
            saved.toBuilder()
                .clearSecrets()
                .clearLists()
                .addAllLists(
                    saved.getListsList().stream()
                        .filter(list -> list.getLastEpoch() == PlannedQuery.STANDING)
                        .toList())
                .clearQueries()
                .addAllQueries(
                    saved.getQueriesList().stream()
                        .filter(query -> query.getCancelledAtMs() == 0)
                        .toList()))
        .addAllTokens(tokens.all())
        .build();
  }
}
