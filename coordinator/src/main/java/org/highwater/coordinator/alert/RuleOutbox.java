package org.highwater.coordinator.alert;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.highwater.coordinator.route.RouteEvidence;
import org.highwater.coordinator.route.RouteWatch;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.highwater.core.time.Epochs;
import org.highwater.state.alert.Destination;
import org.highwater.state.machine.AlertState;
import org.highwater.state.machine.AnswerState;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.message.AlertProgress;
import org.highwater.state.message.AlertRule;
import org.highwater.state.message.AlertTrack;
import org.highwater.state.message.FiringTracks;
import org.highwater.state.message.QueuedAlert;
import org.highwater.state.message.RaisedAlerts;
import org.highwater.state.message.RouteDecision;
import org.highwater.state.message.RouteReport;
import org.highwater.state.message.SentAlert;
import org.highwater.state.model.StoredQuery;
import org.highwater.state.model.StreamEntry;
import org.jspecify.annotations.Nullable;

/**
 * Follows one rule through the stream of answers, and holds the alerts that it has not handed on.
 *
 * <p>For a webhook, every alert is handed to the log, which queues it. A destination in
 * Alertmanager's format holds leases instead: it gets only each alert's last state, and is told
 * that one is firing only while recent answers say so.
 */
final class RuleOutbox {
  /**
   * A rule that is behind gives way to the others once it has read both this many bytes of answers
   * and this many epochs. A request may take two epochs, so even the slowest destination catches
   * up.
   */
  private static final int TURN_BYTES = 1 << 20;

  private static final int TURN_EPOCHS = 12;

  /** Several renewals in a row can fail before an alert lapses. */
  static final long RENEW_MS = Payloads.LEASE_MS / 5;

  /** Beyond those known to have a lease: a request that seemed to fail may have given more. */
  private static final int MAX_ENDED_LEASES = 2 * AlertTracker.MAX_KEYS;

  /** A flood that has been gone for a minute, the default hold-down, has long ended. */
  private static final int LONG_ENDED_EPOCHS = 12;

  private static final String WITHHELD = "no recent answer lists it";

  private final ClusterState state;
  private final StoredAnswers stored = new StoredAnswers();
  private final RouteEvidence evidence = new RouteEvidence();
  private final LongConsumer skippedEpochs;
  private final List<Alert> alerts = new ArrayList<>();
  private @Nullable AlertProgress delivered;
  private @Nullable AlertProgress afterAlerts;
  private long renewedAtMs;
  private boolean owesRenewal;

  private List<RouteDecision> sentDecisions = List.of();

  RuleOutbox(ClusterState state, LongConsumer skippedEpochs) {
    this.state = state;
    this.skippedEpochs = skippedEpochs;
  }

  /** Never behind what the replicated state has saved. */
  AlertProgress delivered(AlertRule rule) {
    AlertProgress saved = state.alerts().progressOf(rule);
    return delivered == null
            || delivered.getRaised() != saved.getRaised()
            || AlertState.isBehind(delivered, saved)
        ? saved
        : delivered;
  }

  List<Alert> alerts() {
    return alerts;
  }

  /** Notes the routes of {@link #alerts}. A note lasts until its alert is next sent. */
  void noteRoutes(WebhookClient.Result result) {
    AlertProgress.Builder progress = requireNonNull(afterAlerts).toBuilder();
    for (Alert alert : alerts) {
      String key = alert.track().getKey();
      RouteReport before = progress.getRoutesMap().get(key);
      progress.removeRefusals(key).removeRoutes(key);
      if (isRecall(alert)) {
        progress.putRefusals(key, WITHHELD);
      } else if (alert.firing() && alert.isAboutKey()) {
        Optional.ofNullable(result.refusals().get(alert.incident()))
            .ifPresent(reason -> progress.putRefusals(key, reason));
        Optional.ofNullable(result.routes().get(alert.incident()))
            .ifPresent(report -> progress.putRoutes(key, RouteWatch.following(before, report)));
      }
    }
    afterAlerts = progress.build();
  }

  /** Whether it ends the lease of an alert that goes on firing. */
  private boolean isRecall(Alert alert) {
    return !alert.firing()
        && WITHHELD.equals(requireNonNull(afterAlerts).getRefusalsMap().get(alert.track().getKey()))
        && afterAlerts.getTracksList().stream()
            .filter(track -> track.getFiring() && track.getKey().equals(alert.track().getKey()))
            .anyMatch(track -> track.getSinceEpoch() == alert.track().getSinceEpoch());
  }

  /** Whether {@link #alerts} have ended a route. Call it after {@link #noteRoutes}. */
  boolean hasFreedRoute() {
    Map<String, RouteReport> now = requireNonNull(afterAlerts).getRoutesMap();
    return delivered(alerts.getFirst().rule()).getRoutesMap().entrySet().stream()
        .filter(before -> RouteWatch.wasAnnounced(before.getValue()))
        .anyMatch(
            before -> {
              RouteReport after = now.get(before.getKey());
              return after == null
                  || !RouteWatch.wasAnnounced(after)
                  || !after.getRoutesList().equals(before.getValue().getRoutesList());
            });
  }

  /** The destination may now have room for the routes that it has refused. */
  void retryRefusals() {
    owesRenewal |= delivered != null && delivered.getRefusalsCount() > 0;
  }

  /** The destination has accepted all of {@link #alerts}. */
  void accepted() {
    delivered = afterAlerts == null ? delivered : afterAlerts;
    afterAlerts = null;
    alerts.clear();
  }

  /** Whether reading now would change nothing, as between two epochs. */
  boolean isIdle(AlertRule rule, AnswerReader reader) {
    return alerts.isEmpty()
        && delivered(rule).getPosition() >= reader.lastPosition()
        && reader.noticesOf(rule.getQuery()).isEmpty()
        && AlertState.isStanding(rule)
        && state.queries().find(rule.getQuery()).filter(StoredQuery::isStanding).isPresent();
  }

  /** For leases: whether they are to be sent again, now or once the answers are recent. */
  boolean mayRenew(AlertRule rule, long nowMs) {
    return owesRenewal || mustRenew(rule, nowMs);
  }

  private boolean mustRenew(AlertRule rule, long nowMs) {
    return nowMs - renewedAtMs >= RENEW_MS
        || !sentDecisions.containsAll(state.alerts().decisionsOf(rule));
  }

  /**
   * For a webhook: reads on until it has about this many alerts. If there are any, the rule moves
   * on only once the log has them.
   */
  RaisedAlerts readEvents(AlertRule rule, AnswerReader reader, int room) {
    afterAlerts = withFormerClustersInDoubt(delivered(rule), rule);
    read(rule, reader, room);
    AlertProgress after = requireNonNull(afterAlerts);
    RaisedAlerts.Builder raised =
        RaisedAlerts.newBuilder()
            .setProgress(after.toBuilder().setRaised(after.getRaised() + alerts.size()));
    for (Alert alert : alerts) {
      raised.addAlerts(
          QueuedAlert.newBuilder()
              .setFiring(alert.firing())
              .setEpoch(alert.epoch())
              .setTrack(alert.track()));
    }
    if (!alerts.isEmpty()) {
      afterAlerts = null;
    }
    accepted();
    return raised.build();
  }

  /**
   * After a forced start, a webhook is told that all earlier alerts are over. So however few
   * answers were lost, a key that is still listed must fire anew.
   */
  private AlertProgress withFormerClustersInDoubt(AlertProgress progress, AlertRule rule) {
    long firstEpoch = state.answers().firstEpochAfter(rule.getQuery(), progress.getPosition());
    AlertProgress.Builder marked = progress.toBuilder();
    for (int i = 0; i < progress.getTracksCount(); i++) {
      AlertTrack track = progress.getTracks(i);
      if (track.getFiring() && track.getSinceEpoch() < firstEpoch) {
        marked.setTracks(i, track.toBuilder().setInDoubt(true));
      }
    }
    return marked.build();
  }

  /** Reads on and sends nothing, and returns what has fired by then. */
  FiringTracks skim(AlertRule rule, AnswerReader reader) {
    if (!isIdle(rule, reader)) {
      read(rule, reader, Integer.MAX_VALUE);
      accepted();
    }
    AlertProgress read = delivered(rule).toBuilder().clearPresent().build();
    return FiringTracks.newBuilder()
        .addAllTracks(AlertState.firingIn(read))
        .addAllEnded(read.getEndedList())
        .setPosition(read.getPosition())
        .setUnreadEpoch(AlertState.firstUnreadIn(read))
        .build();
  }

  /** For leases: reads on even while alerts wait, so that a retry says what is true by then. */
  void readLeases(AlertRule rule, Destination to, AnswerReader reader, long nowMs) {

    AlertProgress before = afterAlerts == null ? delivered(rule) : afterAlerts;
    RevisionFollower follower = read(rule, reader, Integer.MAX_VALUE);
    if (follower != null && afterAlerts != null) {
      judgeRoutes(rule, before, follower, reader);
      long present = Epochs.at(nowMs);
      boolean hasReadAll = afterAlerts.getPosition() >= reader.lastPosition();
      boolean isCurrent = hasReadAll && follower.isCurrentAt(present);
      if (mustRenew(rule, nowMs) || (owesRenewal && isCurrent)) {
        sentDecisions = state.alerts().decisionsOf(rule);
        renewedAtMs = nowMs;
        owesRenewal = false;
        alerts.addAll(follower.firing());
      }
      List<Alert> unleased = unleased(rule, follower);
      unleased.stream().filter(this::isWithheld).forEach(alerts::add);
      alerts.replaceAll(this::withDecision);
      Set<String> due = incidentsOf(alerts);
      unleased =
          unleased.stream()
              .filter(alert -> due.contains(alert.incident()) || isUnseenSinceAGap(alert))
              .toList();
      withholdEnded(unleased, follower, to, present);
      Set<String> inDoubt =
          follower.firing().stream()
              .filter(RuleOutbox::isUnseenSinceAGap)
              .map(Alert::incident)
              .collect(Collectors.toSet());
      alerts.removeIf(alert -> asksForLease(alert) && inDoubt.contains(alert.incident()));
      if (!isCurrent && alerts.stream().anyMatch(RuleOutbox::asksForLease)) {
        keepLastStates(rule);
        Set<String> recent = hasReadAll ? follower.keysOpenAt(present) : Set.of();
        owesRenewal |=
            alerts.removeIf(
                alert -> asksForLease(alert) && !recent.contains(alert.track().getKey()));
      }
      noteWithheld(unleased);
      recallUnsent(rule, follower, present);
    }
    keepLastStates(rule);
    state.queries().find(rule.getQuery()).ifPresent(query -> noteTraffic(rule, query));
    addVerdicts();
  }

  /** A lease whose verdict has changed is renewed at once, so that its routes follow. */
  private void judgeRoutes(
      AlertRule rule, AlertProgress before, RevisionFollower follower, AnswerReader reader) {
    AlertProgress noted = requireNonNull(afterAlerts);
    StoredQuery query = state.queries().find(rule.getQuery()).orElse(null);
    if (query != null) {
      noted = new TrafficNotes(epoch -> query.at(epoch).query()).addTo(noted);
      afterAlerts = evidence.judge(rule, query, before, noted, state, follower, reader);
      owesRenewal |= RouteEvidence.changesRoutes(before, afterAlerts);
    }
  }

  private void addVerdicts() {
    if (afterAlerts != null && !alerts.isEmpty()) {
      Map<String, AlertTrack> judged = RouteEvidence.judgedIn(afterAlerts);
      alerts.replaceAll(alert -> alert.withVerdictOf(judged.get(alert.track().getKey())));
    }
  }

  private static boolean isUnseenSinceAGap(Alert alert) {
    return alert.track().getInDoubt() && alert.track().getRelistedEpoch() == 0;
  }

  /** The firing keys that the destination has not been told of, has refused, or will let lapse. */
  private List<Alert> unleased(AlertRule rule, RevisionFollower follower) {
    AlertProgress told = delivered(rule);
    Set<String> leased =
        told.getTracksList().stream()
            .filter(track -> track.getFiring() && hasLease(told, track.getKey()))
            .map(track -> Alert.incident(rule, track))
            .collect(Collectors.toSet());
    return follower.firing().stream()
        .filter(alert -> !leased.contains(alert.incident()) || isUnseenSinceAGap(alert))
        .filter(Alert::isAboutKey)
        .toList();
  }

  /** A dry run, or a wait for approval, has dropped nothing that a hold-down would have to keep. */
  private static boolean hasLease(AlertProgress told, String key) {
    RouteReport.State routes =
        told.getRoutesOrDefault(key, RouteReport.getDefaultInstance()).getState();
    return !told.containsRefusals(key)
        && routes != RouteReport.State.DRY_RUN
        && routes != RouteReport.State.AWAITING_APPROVAL;
  }

  /**
   * A hold-down keeps a lease, but begins none for a flood that is over. In doubt a route is better
   * left out, and a person is better told.
   */
  private void withholdEnded(
      List<Alert> unleased, RevisionFollower follower, Destination to, long present) {
    Set<String> ended = new HashSet<>();
    for (Alert alert : unleased) {
      int patient = Math.max(alert.rule().getHoldDownEpochs(), LONG_ENDED_EPOCHS);
      boolean isForAPerson =
          to.routes().isEmpty() && !delivered(alert.rule()).containsRoutes(alert.track().getKey());
      if (isForAPerson
          ? follower.hasBeenGoneFor(patient, patient, alert.track(), present)
          : isTooLateForARoute(alert, follower, present)) {
        ended.add(alert.incident());
      }
    }
    alerts.removeIf(
        alert ->
            alert.firing() && !alert.track().hasApproved() && ended.contains(alert.incident()));
  }

  private static boolean isTooLateForARoute(Alert alert, RevisionFollower follower, long present) {
    int epochs = Math.min(alert.rule().getHoldDownEpochs(), LONG_ENDED_EPOCHS);
    return follower.hasBeenGoneFor(epochs, 1, alert.track(), present);
  }

  /**
   * Ends the lease of a flood that is over if no peer was ever sent its routes, since the speaker
   * would begin them when its session returns. What {@link RouteWatch} has seen is in the log.
   */
  private void recallUnsent(AlertRule rule, RevisionFollower follower, long present) {
    AlertProgress told = delivered(rule);
    AlertProgress saved = state.alerts().progressOf(rule);
    for (Alert alert : follower.firing()) {
      String key = alert.track().getKey();
      if (RouteWatch.wasNeverSent(told, saved, key)
          && !withDecision(alert).track().hasApproved()
          && isTooLateForARoute(alert, follower, present)) {
        alerts.add(alert.resolvedAt(alert.epoch()));
        afterAlerts = requireNonNull(afterAlerts).toBuilder().putRefusals(key, WITHHELD).build();
      }
    }
  }

  /** The note tells operators why, and any later leader that the lease has yet to begin. */
  private void noteWithheld(List<Alert> unleased) {
    Set<String> sending = incidentsOf(alerts);
    AlertProgress.Builder progress = requireNonNull(afterAlerts).toBuilder();
    unleased.stream()
        .filter(alert -> !sending.contains(alert.incident()))
        .forEach(alert -> progress.putRefusals(alert.track().getKey(), WITHHELD));
    afterAlerts = progress.build();
  }

  private static Set<String> incidentsOf(List<Alert> alerts) {
    return alerts.stream().map(Alert::incident).collect(Collectors.toSet());
  }

  private boolean isWithheld(Alert alert) {
    return WITHHELD.equals(
        requireNonNull(afterAlerts).getRefusalsMap().get(alert.track().getKey()));
  }

  /** A withdrawal is sent however old the answers are. */
  private static boolean asksForLease(Alert alert) {
    return alert.firing() && !alert.isWithdrawn();
  }

  private Alert withDecision(Alert alert) {
    return state
        .alerts()
        .decisionOn(alert.rule(), alert.track())
        .filter(
            decision ->
                !decision.getApproved() || decision.getTraffic().equals(alert.track().getTraffic()))
        .map(
            decision ->
                alert.with(alert.track().toBuilder().setApproved(decision.getApproved()).build()))
        .orElseGet(() -> alert.with(alert.track().toBuilder().clearApproved().build()));
  }

  /** A lease whose traffic an edit has changed is renewed at once, so that its routes follow. */
  private void noteTraffic(AlertRule rule, StoredQuery query) {
    TrafficNotes notes = new TrafficNotes(epoch -> query.at(epoch).query());
    alerts.replaceAll(alert -> withDecision(notes.addTo(alert)));
    if (afterAlerts != null) {
      afterAlerts = notes.addTo(afterAlerts);
      owesRenewal |= TrafficNotes.differ(delivered(rule), afterAlerts);
    }
  }

  private void keepLastStates(AlertRule rule) {
    Set<String> leased =
        delivered(rule).getTracksList().stream()
            .filter(AlertTrack::getFiring)
            .map(AlertTrack::getKey)
            .collect(Collectors.toSet());
    SequencedMap<String, Alert> last = new LinkedHashMap<>();
    alerts.forEach(alert -> last.putLast(alert.subject(), alert));
    alerts.clear();
    int ended = 0;
    for (Alert alert : last.values()) {
      if (alert.firing() || leased.contains(alert.track().getKey()) || ended++ < MAX_ENDED_LEASES) {
        alerts.add(alert);
      }
    }
  }

  /** Null if there is nothing more to follow. */
  private @Nullable RevisionFollower read(AlertRule rule, AnswerReader reader, int room) {
    AlertProgress from = afterAlerts == null ? delivered(rule) : afterAlerts;
    if (from.getFinished()) {
      return null;
    }
    Optional<StoredQuery> saved = state.queries().find(rule.getQuery());
    Optional<PlannedQuery> planned = saved.map(StoredQuery::planned);
    if (planned.isEmpty()) {
      // It was cancelled so long ago that its answers are gone.
      skippedEpochs.accept(1);
      if (rule.getQueryOutline().isEmpty()) {
        afterAlerts = from.toBuilder().setFinished(true).build();
        return null;
      }
    }
    if (lacksAnyAnswer(rule, planned) && reader.noticesOf(rule.getQuery()).isEmpty()) {
      // Its first epoch may yet be brought forward, and progress never goes back.
      return null;
    }
    Query query = Payloads.queryOf(rule, state);
    long lastEpoch =
        Math.min(rule.getLastEpoch(), planned.map(PlannedQuery::lastEpoch).orElse(-1L));
    RevisionFollower follower =
        new RevisionFollower(
            rule,
            query,
            from,
            lastEpoch,
            stored.through(
                reader,
                rule.getQuery(),
                epoch -> saved.map(all -> all.at(epoch).query()).orElse(query)));
    long firstEpoch = planned.map(PlannedQuery::firstEpoch).orElse(0L);
    if (follower.nextEpoch() < firstEpoch) {
      // The query was pending when the rule was added, and has been postponed since.
      follower.skipTo(firstEpoch);
    }
    long lastPosition = reader.lastPosition();
    long position =
        planned.isEmpty()
            ? lastPosition
            : advance(
                follower,
                reader,
                rule,
                from.getPosition(),
                lastEpoch,
                query.threshold() instanceof Threshold.Share,
                room);
    adoptEarlyAlerts(follower, rule, position + 1);
    resolveOrphans(follower, rule, query, from.getPosition(), position);
    if (position >= lastPosition && AlertState.isStanding(rule)) {
      for (Notices.Notice notice : reader.noticesOf(rule.getQuery())) {
        follower.accept(notice).ifPresent(alerts::add);
      }
    }
    // A rule that was removed ends at once. One whose query has ended first reads its revisions.
    boolean mayBeRevised =
        AlertState.isStanding(rule)
            && lastEpoch != PlannedQuery.STANDING
            && reader.mayBeRevised(lastEpoch);
    if (position >= lastPosition) {
      alerts.addAll(follower.finishIfEnded(mayBeRevised, Epochs.at(state.timeMs())));
    }
    afterAlerts =
        follower
            .progress()
            .setPosition(position)
            .setRaised(from.getRaised())
            .putAllRefusals(from.getRefusalsMap())
            .putAllRoutes(from.getRoutesMap())
            .build();
    return follower;
  }

  private boolean lacksAnyAnswer(AlertRule rule, Optional<PlannedQuery> planned) {
    return AlertState.isStanding(rule)
        && planned
            .filter(query -> query.lastEpoch() == PlannedQuery.STANDING)
            .filter(query -> query.firstEpoch() > state.answers().highestEpoch())
            .isPresent();
  }

  /** Reads on through the stream of answers, and returns the position that it reached. */
  private long advance(
      RevisionFollower follower,
      AnswerReader reader,
      AlertRule rule,
      long position,
      long lastEpoch,
      boolean isShare,
      int room) {
    AnswerState answers = state.answers();
    long oldestEpoch = answers.oldestEpoch();
    if (follower.nextEpoch() < oldestEpoch) {
      skippedEpochs.accept(oldestEpoch - follower.nextEpoch());
      follower.skipTo(oldestEpoch);
    }
    if (position == 0 || position < answers.goneThroughPosition()) {
      // A share is judged by the switches of the last minutes, even if the rule is newer.
      int earlier = position == 0 && isShare ? TrafficStats.SILENT_EPOCHS : 0;
      position = Math.max(position, answers.positionBefore(follower.nextEpoch() - earlier));
    }
    long firstEpoch = Math.max(rule.getFirstEpoch(), oldestEpoch);
    long bytes = 0;
    int epochs = 0;
    for (int block = 0;
        block < AnswerReader.BLOCKS_PER_READ && position < reader.lastPosition();
        block++) {
      AnswerReader.Entries next = reader.after(position, rule.getQuery());
      for (StreamEntry entry : next.entries()) {
        if (entry.epoch() < rule.getFirstEpoch()) {
          follower.acceptEarlier(entry.epoch(), (int) entry.revision());
        }
        if (entry.epoch() < firstEpoch || entry.epoch() > lastEpoch) {
          continue;
        }
        AnswerReader.Parsed parsed = reader.read(entry.query(), entry.epoch(), entry.revision());
        if (parsed == null) {
          // Its retention has just ended, so the next read skips its epoch.
          return entry.position() - 1;
        }
        if (skipLostEpochs(follower, rule, entry.position())) {
          // The next read begins the new history, and knows which alerts are from before it.
          return entry.position() - 1;
        }
        adoptEarlyAlerts(follower, rule, entry.position());
        follower.accept(parsed.answer()).forEach(alerts::add);
        bytes += parsed.jsonBytes();
        epochs += entry.revision() == 0 ? 1 : 0;
        if (alerts.size() >= room || (bytes >= TURN_BYTES && epochs >= TURN_EPOCHS)) {
          return entry.position();
        }
      }
      position = next.throughPosition();
    }
    skipLostEpochs(follower, rule, position);
    return position;
  }

  /**
   * Takes over what an earlier release fired on notices before this position, so that no later
   * answer or notice fires those keys under other ids.
   */
  private void adoptEarlyAlerts(RevisionFollower follower, AlertRule rule, long position) {
    for (SentAlert sent : state.alerts().sentOf(rule)) {
      if (sent.getTrack().getEarly() && sent.getPosition() <= position) {
        follower.adopt(sent.getTrack()).ifPresent(alerts::add);
      }
    }
  }

  /**
   * Epochs that a new history closed will never have the answers that the rule waits for. Returns
   * whether there were any.
   */
  private boolean skipLostEpochs(RevisionFollower follower, AlertRule rule, long position) {
    long epoch = state.answers().firstEpochAfter(rule.getQuery(), position);
    boolean skips = follower.nextEpoch() < epoch;
    if (skips) {
      skippedEpochs.accept(epoch - follower.nextEpoch());
      follower.skipTo(epoch);
    }
    return skips;
  }

  /**
   * Resolves what a backup or an earlier release raised between two positions, and this did not,
   * because the answers that it read are gone. One that the destination may not have heard of is
   * sent as firing first.
   */
  private void resolveOrphans(
      RevisionFollower follower, AlertRule rule, Query query, long after, long through) {
    List<SentAlert> sent =
        state.alerts().sentOf(rule).stream()
            .filter(one -> one.getPosition() > after && one.getPosition() <= through)
            .toList();
    if (sent.isEmpty()) {
      return;
    }
    Set<String> followed = new HashSet<>();
    alerts.forEach(alert -> followed.add(alert.incident()));
    follower.firing().forEach(alert -> followed.add(alert.incident()));
    List<Alert> orphans = new ArrayList<>();
    for (SentAlert one : sent) {
      Alert alert = new Alert(rule, query, one.getTrack(), true, one.getEpoch());
      if (followed.add(alert.incident())) {
        if (!one.getAccepted()) {
          orphans.add(alert);
        }
        orphans.add(alert.resolvedAt(follower.nextEpoch() - 1));
      }
    }
    alerts.addAll(0, orphans);
  }
}
