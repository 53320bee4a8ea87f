package org.highwater.coordinator.alert;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.highwater.core.query.Field;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Query;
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
  void step(AlertDestination destination, List<AlertRule> saved, AnswerReader reader, long nowMs) {
    List<AlertRule> rules = AlertState.announcesRoutes(destination) ? withHostsFirst(saved) : saved;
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
      repeats = AlertState.announcesRoutes(destination) ? List.of() : dueRepeats(nowMs);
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
   * A flood on one host also fires the rules for the prefixes around it, and {@code mitigate} holds
   * their routes back only once it has the host's alert. The host may be listed only when its flood
   * has filled a window. So a rule outwaits its owner's quickest rule for each longer prefix by
   * that rule's window, and a range of prefixes waits an epoch longer than its own window.
   */
  private List<AlertRule> withHostsFirst(List<AlertRule> rules) {
    Map<String, NavigableMap<Integer, List<AlertRule>>> byOwnerAndLength = new HashMap<>();
    for (AlertRule rule : rules) {
      destinationOf(rule)
          .map(part -> part.shortest(false) + part.shortest(true))
          .ifPresent(
              length ->
                  byOwnerAndLength
                      .computeIfAbsent(rule.getOwner(), owner -> new TreeMap<>())
                      .computeIfAbsent(length, first -> new ArrayList<>())
                      .add(rule));
    }
    Map<Long, AlertRule> delayed = new HashMap<>();
    for (NavigableMap<Integer, List<AlertRule>> byLength : byOwnerAndLength.values()) {
      int leastEpochs = 0;
      for (List<AlertRule> alike : byLength.reversed().values()) {
        int quickest = Integer.MAX_VALUE;
        for (AlertRule rule : alike) {
          Query query = state.queries().find(rule.getQuery()).orElseThrow().newest().query();
          int pastWindow = query.isRange() ? query.windowEpochs() + 1 : 0;
          int epochs = Math.max(Math.max(leastEpochs, pastWindow), rule.getForEpochs());
          delayed.put(rule.getNumber(), rule.toBuilder().setForEpochs(epochs).build());
          quickest = (int) Math.min(quickest, (long) epochs + query.windowEpochs());
        }
        leastEpochs = quickest;
      }
    }
    return rules.stream().map(rule -> delayed.getOrDefault(rule.getNumber(), rule)).toList();
  }

  /** The part of its key that is a destination, if the rule can still raise keys. */
  private Optional<KeyPart> destinationOf(AlertRule rule) {
    return state.queries().find(rule.getQuery()).stream()
        .filter(stored -> stored.isStanding() && AlertState.isStanding(rule) && rule.getOnKeys())
        .flatMap(stored -> stored.newest().query().key().stream())
        .filter(part -> part.field() == Field.DST_IP && !part.isLabel())
        .findFirst();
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
        return;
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
    for (RuleOutbox outbox : batch) {
      meters.sent.increment(outbox.alerts().size());
      outbox.accepted();
    }
    batch.clear();
    lastRuleServed = lastRuleOfBatch;
    noteSuccess();
  }
}
