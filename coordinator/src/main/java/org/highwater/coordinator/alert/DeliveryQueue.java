package org.highwater.coordinator.alert;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.highwater.core.answer.Answer;
import org.highwater.core.json.AnswerJson;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.state.machine.AlertState;
import org.highwater.state.machine.AnswerState;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.message.AlertDestination;
import org.highwater.state.message.AlertProgress;
import org.highwater.state.message.AlertRule;
import org.highwater.state.model.StoredQuery;
import org.highwater.state.model.StreamEvent;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One destination's alerts, in order and one request at a time. Its rules move on only when the
 * destination has accepted what they raised, so an outage costs no memory and delays nobody else.
 */
final class DeliveryQueue {
  private static final Logger LOG = LoggerFactory.getLogger(DeliveryQueue.class);

  /** Chosen, not measured: five rules can fire on all their keys in one request. */
  private static final int BATCH_ALERTS = 500;

  /** Chosen, not measured: it bounds the memory of one read of the answers. */
  private static final int PAGE_BYTES = 1 << 20;

  /** Exponential backoff. Chosen, not measured: several retries fit in one epoch. */
  private static final long FIRST_RETRY_MS = 500;

  /** A tenth of the lease, so a destination that is back is renewed long before an alert lapses. */
  private static final long LONGEST_RETRY_MS = 30_000;

  /** Several renewals in a row can fail before an alert lapses. */
  private static final long RENEW_MS = Payloads.LEASE_MS / 5;

  private final ClusterState state;
  private final WebhookClient webhooks;
  private final AlertMeters meters;
  private final Map<Long, AlertProgress> delivered = new HashMap<>();
  private final Map<Long, Long> renewedAtMs = new HashMap<>();

  private final List<Alert> batch = new ArrayList<>();
  private final List<AlertProgress> afterBatch = new ArrayList<>();
  private @Nullable CompletableFuture<Optional<String>> attempt;
  private int failures;
  private long retryAtMs;
  private String trouble = "";

  DeliveryQueue(ClusterState state, WebhookClient webhooks, AlertMeters meters) {
    this.state = state;
    this.webhooks = webhooks;
    this.meters = meters;
  }

  boolean isFailing() {
    return failures > 0;
  }

  /** Never behind what the replicated state has saved. */
  AlertProgress progressOf(AlertRule rule) {
    AlertProgress saved = state.alerts().progressOf(rule);
    AlertProgress own = delivered.getOrDefault(rule.getNumber(), saved);
    return (AlertState.isBehind(own, saved) ? saved : own)
        .toBuilder().setDeliveryError(trouble).build();
  }

  /** Does whatever can be done without waiting. */
  void step(AlertDestination destination, List<AlertRule> rules, long nowMs) {
    if (attempt != null) {
      if (!attempt.isDone()) {
        return;
      }
      attempt.join().ifPresentOrElse(why -> failed(destination, why, nowMs), this::succeeded);
      attempt = null;
    }
    if (batch.isEmpty()) {
      gather(rules, destination.getKind() == AlertDestination.Kind.ALERTMANAGER, nowMs);
    }
    if (batch.isEmpty()) {
      succeeded();
    } else if (nowMs >= retryAtMs) {
      attempt = webhooks.send(destination, batch, state.deviceNames(), nowMs);
    }
  }

  private void gather(List<AlertRule> rules, boolean renews, long nowMs) {
    Set<Long> numbers = rules.stream().map(AlertRule::getNumber).collect(Collectors.toSet());
    delivered.keySet().retainAll(numbers);
    renewedAtMs.keySet().retainAll(numbers);
    for (AlertRule rule : rules) {
      AlertProgress from = progressOf(rule);
      if (batch.size() >= BATCH_ALERTS || from.getFinished()) {
        continue;
      }
      Optional<StoredQuery> query = state.queries().find(rule.getQuery());
      if (query.isEmpty()) {
        // Cancelled so long ago that nothing is left to say about it.
        meters.skippedEpochs.increment();
        afterBatch.add(from.toBuilder().setFinished(true).build());
        continue;
      }
      PlannedQuery planned = query.get().planned();
      long lastEpoch = Math.min(rule.getLastEpoch(), planned.lastEpoch());
      RevisionFollower follower =
          new RevisionFollower(
              rule,
              planned.query(),
              from,
              lastEpoch,
              (epoch, revision) -> read(rule, epoch, revision));
      if (renews && nowMs - renewedAtMs.getOrDefault(rule.getNumber(), 0L) >= RENEW_MS) {
        renewedAtMs.put(rule.getNumber(), nowMs);
        batch.addAll(follower.firing());
      }
      long position = advance(follower, rule, from.getPosition(), lastEpoch);
      batch.addAll(follower.finishIfEnded());
      afterBatch.add(follower.progress().setPosition(position).build());
    }
  }

  /** Reads on through the stream of answers, and returns the position that it reached. */
  private long advance(RevisionFollower follower, AlertRule rule, long position, long lastEpoch) {
    AnswerState answers = state.answers();
    long oldestEpoch = answers.oldestEpoch();
    if (follower.nextEpoch() < oldestEpoch) {
      meters.skippedEpochs.increment(oldestEpoch - follower.nextEpoch());
      follower.skipTo(oldestEpoch);
    }
    if (position == 0 || position < answers.goneThroughPosition()) {
      position = Math.max(position, answers.positionBefore(follower.nextEpoch()));
    }
    long firstEpoch = Math.max(rule.getFirstEpoch(), oldestEpoch);
    AnswerState.Page page =
        answers.after(
            position,
            (query, epoch) -> query == rule.getQuery() && epoch >= firstEpoch && epoch <= lastEpoch,
            PAGE_BYTES);
    for (StreamEvent event : page.events()) {
      batch.addAll(follower.accept(AnswerJson.parse(event.json())));
      if (batch.size() >= BATCH_ALERTS) {
        return event.position();
      }
    }
    return page.throughPosition();
  }

  /** Null if it is past retention. */
  private @Nullable Answer read(AlertRule rule, long epoch, int revision) {
    byte[] json = state.answers().read(rule.getQuery(), epoch, revision);
    return json == null ? null : AnswerJson.parse(json);
  }

  private void succeeded() {
    meters.sent.increment(batch.size());
    afterBatch.forEach(progress -> delivered.put(progress.getRule(), progress));
    batch.clear();
    afterBatch.clear();
    failures = 0;
    retryAtMs = 0;
    trouble = "";
  }

  private void failed(AlertDestination destination, String why, long nowMs) {
    if (!why.equals(trouble)) {
      LOG.warn("Cannot deliver alerts to {}: {}; retrying", destination.getName(), why);
    }
    meters.retries.increment();
    retryAtMs = nowMs + Math.min(LONGEST_RETRY_MS, FIRST_RETRY_MS << Math.min(failures++, 10));
    trouble = why;
  }
}
