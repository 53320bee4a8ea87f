package org.highwater.coordinator.alert;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.highwater.coordinator.route.RouteWaits;
import org.highwater.core.answer.Answer;
import org.highwater.core.time.Epochs;
import org.highwater.state.alert.Destination;
import org.highwater.state.machine.AlertState;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.message.AlertDestination;
import org.highwater.state.message.AlertProgress;
import org.highwater.state.message.AlertRule;
import org.highwater.state.message.AlertTrack;
import org.highwater.state.message.FiringTracks;
import org.jspecify.annotations.Nullable;

/**
 * Delivers to a destination that holds leases. A rule moves on only when the destination has
 * accepted what it raised, and a retry has only each alert's last state, so memory is bounded.
 */
final class LeaseDelivery extends DeliveryQueue {
  /** Chosen by hand: another coordinator takes over a dead one's queries well within this. */
  private static final long LONGEST_HOLD_MS = 2 * Epochs.LENGTH_MS;

  /** While delivery fails, each rule is also followed ahead of it, to show what is firing. */
  private final Map<Long, RuleOutbox> lookAheads = new HashMap<>();

  private final Map<Long, List<AlertTrack>> firingNow = new HashMap<>();
  private final ResolvedAlerts resolved = new ResolvedAlerts();

  private List<Alert> repeats = List.of();
  private final List<RuleOutbox> batch = new ArrayList<>();
  private long lastRuleOfBatch;
  private long lastRuleServed;
  private @Nullable CompletableFuture<WebhookClient.Result> attempt;

  LeaseDelivery(ClusterState state, WebhookClient webhooks, Meters meters, Runnable wake) {
    super(state, webhooks, meters, wake);
  }

  @Override
  AlertProgress progressOf(AlertRule rule) {
    AlertProgress.Builder progress = super.progressOf(rule).toBuilder();
    List<AlertTrack> present = firingNow.get(rule.getNumber());
    if (present != null) {
      progress.setPresent(FiringTracks.newBuilder().addAllTracks(present));
    }
    return progress.build();
  }

  @Override
  void step(AlertDestination destination, List<AlertRule> rules, AnswerReader reader, long nowMs) {
    RouteWaits waits = RouteWaits.at(destination, state);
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
      gather(destination, rules, waits, reader, nowMs);
      repeats = AlertState.announcesRoutes(destination) ? List.of() : dueRepeats(nowMs);
      if (batch.isEmpty() && repeats.isEmpty()) {
        succeeded(nowMs);
      } else if (maySendAt(nowMs)) {
        attempt = send(destination, nowMs);
        var unused = attempt.thenRun(wake);
      }
    }
    lookAhead(rules, waits, reader);
  }

  private List<Alert> dueRepeats(long nowMs) {
    List<Alert> news = batch.stream().flatMap(outbox -> outbox.alerts().stream()).toList();
    resolved.note(news, nowMs);
    return resolved.due(nowMs, BATCH_ALERTS - news.size());
  }

  private void lookAhead(List<AlertRule> rules, RouteWaits waits, AnswerReader reader) {
    firingNow.clear();
    if (!isFailing()) {
      lookAheads.clear();
      return;
    }
    for (AlertRule rule : rules) {
      RuleOutbox ahead =
          lookAheads.computeIfAbsent(
              rule.getNumber(), number -> new RuleOutbox(state, skipped -> {}));
      firingNow.put(rule.getNumber(), ahead.skim(rule, waits, reader));
    }
  }

  /** Fills the batch, beginning after the last rule that was served. */
  private void gather(
      AlertDestination destination,
      List<AlertRule> rules,
      RouteWaits waits,
      AnswerReader reader,
      long nowMs) {
    Set<Long> numbers = rules.stream().map(AlertRule::getNumber).collect(Collectors.toSet());
    outboxes.keySet().retainAll(numbers);
    lookAheads.keySet().retainAll(numbers);
    batch.clear();
    int room = BATCH_ALERTS;
    int reads = 0;
    Set<AlertRule> narrower = new LinkedHashSet<>();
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
      readLeases(rule, destination, waits, reader, nowMs);
      if (outbox.alerts().isEmpty()) {
        outbox.accepted();
      } else if (room > 0) {
        batch.add(outbox);
        room -= outbox.alerts().size();
        if (outbox.asksForLeases()) {
          narrower.addAll(waits.narrowerThan(rule));
        }
      }
    }
    // A mitigate that has restarted would take a prefix without its hosts for a spread flood.
    for (AlertRule rule : narrower) {
      if (room <= 0) {
        return;
      }
      RuleOutbox outbox = outboxOf(rule);
      room += batch.remove(outbox) ? outbox.alerts().size() : 0;
      outbox.renewNow();
      readLeases(rule, destination, waits, reader, nowMs);
      if (outbox.alerts().isEmpty()) {
        outbox.accepted();
      } else {
        batch.add(outbox);
        room -= outbox.alerts().size();
      }
    }
  }

  /**
   * An epoch's answers are published in any order. So one that lists prefixes is read only once the
   * narrower rules have delivered the same reports' alerts, or have had ample time to.
   */
  private void readLeases(
      AlertRule rule, AlertDestination to, RouteWaits waits, AnswerReader reader, long nowMs) {
    Predicate<Answer> mustWait =
        answer ->
            !answer.keys().isEmpty()
                && Math.abs(nowMs - answer.publishedAtMs()) < LONGEST_HOLD_MS
                && waits.narrowerThan(rule).stream()
                    .anyMatch(other -> outboxOf(other).isBehind(answer, other, reader));
    outboxOf(rule).readLeases(rule, Destination.of(to), waits, mustWait, reader, nowMs);
  }

  private CompletableFuture<WebhookClient.Result> send(AlertDestination destination, long nowMs) {
    List<Alert> alerts = new ArrayList<>(repeats);
    batch.forEach(outbox -> alerts.addAll(outbox.alerts()));
    return webhooks.send(destination, alerts, state.deviceNames(), nowMs);
  }

  private void succeeded(long nowMs) {
    resolved.repeated(repeats, nowMs);
    for (RuleOutbox outbox : batch) {
      meters.sent.increment(outbox.alerts().size());
      outbox.accepted();
    }
    batch.clear();
    lastRuleServed = lastRuleOfBatch;
    noteSuccess();
  }
}
