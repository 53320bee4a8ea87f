package org.highwater.coordinator.alert;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.highwater.core.query.Query;
import org.highwater.state.alert.Destination;
import org.highwater.state.machine.AlertState;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.message.AlertDestination;
import org.highwater.state.message.AlertProgress;
import org.highwater.state.message.AlertQueue;
import org.highwater.state.message.AlertRule;
import org.highwater.state.message.AlertTrack;
import org.highwater.state.message.AlertsDelivered;
import org.highwater.state.message.FiringTracks;
import org.highwater.state.message.QueuedAlert;
import org.jspecify.annotations.Nullable;

/**
 * Delivers to a destination that holds leases. A rule moves on only when the destination has
 * accepted what it raised, and a retry has only each alert's last state, so memory is bounded.
 */
final class LeaseDelivery extends DeliveryQueue {
  /** While delivery fails, each rule is also followed ahead of it, to show what is firing. */
  private final Map<Long, RuleOutbox> lookAheads = new HashMap<>();

  private final Map<Long, FiringTracks> firingNow = new HashMap<>();
  private final ResolvedAlerts resolved = new ResolvedAlerts();

  private List<Alert> repeats = List.of();
  private final List<RuleOutbox> batch = new ArrayList<>();
  private long lastRuleOfBatch;
  private long lastRuleServed;
  private @Nullable CompletableFuture<WebhookClient.Result> attempt;

  private final Saver saver;

  /** For the queued alerts in {@link #repeats}. */
  private final AlertsDelivered.Builder receipt = AlertsDelivered.newBuilder();

  private CompletableFuture<?> saving = CompletableFuture.completedFuture(null);

  LeaseDelivery(
      ClusterState state, WebhookClient webhooks, Meters meters, Saver saver, Runnable wake) {
    super(state, webhooks, meters, wake);
    this.saver = saver;
  }

  @Override
  AlertProgress progressOf(AlertRule rule) {
    AlertProgress.Builder progress = super.progressOf(rule).toBuilder();
    FiringTracks present = firingNow.get(rule.getNumber());
    if (present != null) {
      progress.setPresent(present);
    }
    return AlertState.keepingPresentOf(state.alerts().progressOf(rule), progress.build());
  }

  @Override
  void step(AlertDestination destination, List<AlertRule> rules, AnswerReader reader, long nowMs) {
    if (attempt != null && attempt.isDone()) {
      WebhookClient.Result result = attempt.join();
      if (result.trouble().isEmpty()) {
        batch.forEach(outbox -> outbox.noteRoutes(result));
        boolean hasMoreRoom = batch.stream().anyMatch(RuleOutbox::hasFreedRoute);
        succeeded(nowMs);
        if (hasMoreRoom) {
          outboxes.values().forEach(RuleOutbox::retryRefusals);
        }
      } else {
        noteFailure(destination, result.trouble(), nowMs);
      }
      attempt = null;
    }
    if (attempt == null) {
      gather(destination, rules, reader, nowMs);
      repeats = new ArrayList<>(queuedEnds(rules));
      repeats.addAll(AlertState.announcesRoutes(destination) ? List.of() : dueRepeats(nowMs));
      if (batch.isEmpty() && repeats.isEmpty()) {
        succeeded(nowMs);
      } else if (maySendAt(nowMs)) {
        attempt = send(destination, nowMs);
        var unused = attempt.thenRun(wake);
      }
    }
    lookAhead(rules, reader);
  }

  /**
   * The alerts that ended while this was a webhook, and that it never accepted. A key that has a
   * lease by now is left out, since its earlier end would take that away.
   */
  private List<Alert> queuedEnds(List<AlertRule> rules) {
    receipt.clear();
    List<Alert> ends = new ArrayList<>();
    for (AlertRule rule : saving.isDone() ? rules : List.<AlertRule>of()) {
      AlertQueue queue = state.alerts().queueOf(rule);
      int count = Math.min(queue.getSendable(), BATCH_ALERTS - ends.size());
      if (count == 0) {
        continue;
      }
      Query query = Payloads.queryOf(rule, state);
      Set<String> leased =
          AlertState.firingIn(super.progressOf(rule)).stream()
              .map(AlertTrack::getKey)
              .collect(Collectors.toSet());
      for (QueuedAlert one : queue.getAlertsList().subList(0, count)) {
        Alert end = new Alert(rule, query, one.getTrack(), false, one.getEpoch());
        if (!one.getFiring() && !leased.contains(end.isAboutKey() ? end.track().getKey() : "")) {
          ends.add(end);
        }
        receipt.putAccepted(rule.getNumber(), one.getSequence());
      }
    }
    return ends;
  }

  private List<Alert> dueRepeats(long nowMs) {
    List<Alert> news = batch.stream().flatMap(outbox -> outbox.alerts().stream()).toList();
    resolved.note(news, nowMs);
    return resolved.due(nowMs, BATCH_ALERTS - news.size());
  }

  private void lookAhead(List<AlertRule> rules, AnswerReader reader) {
    firingNow.clear();
    if (!isFailing()) {
      lookAheads.clear();
      return;
    }
    for (AlertRule rule : rules) {
      RuleOutbox ahead =
          lookAheads.computeIfAbsent(
              rule.getNumber(), number -> new RuleOutbox(state, skipped -> {}));
      firingNow.put(rule.getNumber(), ahead.skim(rule, reader));
    }
  }

  /** Fills the batch, beginning after the last rule that was served. */
  private void gather(
      AlertDestination destination, List<AlertRule> rules, AnswerReader reader, long nowMs) {

    Set<Long> numbers = rules.stream().map(AlertRule::getNumber).collect(Collectors.toSet());
    outboxes.keySet().retainAll(numbers);
    lookAheads.keySet().retainAll(numbers);
    batch.clear();
    int room = BATCH_ALERTS;
    int reads = 0;
    for (AlertRule rule : inTurn(rules, lastRuleServed)) {
      RuleOutbox outbox = outboxOf(rule);
      if (outbox.isIdle(rule, reader) && !outbox.mayRenew(rule, nowMs)) {
        continue;
      }
      if (++reads > RULES_PER_STEP && !isFailing()) {
        wake.run();
        break;
      }
      lastRuleOfBatch = room > 0 ? rule.getNumber() : lastRuleOfBatch;
      outbox.readLeases(rule, Destination.of(destination), reader, nowMs);
      if (outbox.alerts().isEmpty()) {
        outbox.accepted();
      } else if (room > 0) {
        batch.add(outbox);
        room -= outbox.alerts().size();
      }
    }
  }

  private CompletableFuture<WebhookClient.Result> send(AlertDestination destination, long nowMs) {
    List<Alert> alerts = new ArrayList<>(repeats);
    batch.forEach(outbox -> alerts.addAll(outbox.alerts()));
    return webhooks.send(destination, alerts, state.deviceNames(), nowMs);
  }

  private void succeeded(long nowMs) {
    resolved.repeated(repeats, nowMs);
    if (receipt.getAcceptedCount() > 0) {
      saving = saver.save(receipt.build());
    }
    for (RuleOutbox outbox : batch) {
      meters.sent.increment(outbox.alerts().size());
      outbox.accepted();
    }
    batch.clear();
    lastRuleServed = lastRuleOfBatch;
    noteSuccess();
  }
}
