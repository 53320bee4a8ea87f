package org.highwater.coordinator.alert;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.highwater.core.query.Query;
import org.highwater.state.machine.AlertState;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.message.AlertDestination;
import org.highwater.state.message.AlertQueue;
import org.highwater.state.message.AlertRule;
import org.highwater.state.message.AlertsDelivered;
import org.highwater.state.message.QueuedAlert;
import org.highwater.state.message.RaisedAlerts;
import org.jspecify.annotations.Nullable;

/**
 * Delivers to a webhook, in two halves that meet only in the replicated state. One follows the
 * answers, whatever the webhook does, and saves each rule's new alerts together with its progress.
 * The other sends what is saved, and saves that it was accepted. So an alert outlives its answer
 * and its leader, and a webhook hears of none that a later leader would not resolve.
 */
final class WebhookDelivery extends DeliveryQueue {
  /** For a webhook that is behind: 2 MB of JSON, and 2,000 alerts an epoch at the slowest. */
  private static final int LARGEST_BATCH_ALERTS = 8 * BATCH_ALERTS;

  /** One command takes no more rules once it has this much. The log shares it with answers. */
  private static final int SAVE_BYTES = 512 << 10;

  private final Saver saver;
  private CompletableFuture<?> saving = completedFuture(null);
  private long lastRuleRead;

  private @Nullable CompletableFuture<WebhookClient.Result> attempt;
  private int alertsInAttempt;
  private long lastRuleSent;
  private int batchAlerts = BATCH_ALERTS;

  WebhookDelivery(
      ClusterState state, WebhookClient webhooks, Meters meters, Saver saver, Runnable wake) {
    super(state, webhooks, meters, wake);
    this.saver = saver;
  }

  @Override
  void step(AlertDestination destination, List<AlertRule> rules, AnswerReader reader, long nowMs) {
    if (state.isSealed() || !state.isInService()) {
      // The state would save no receipt, so the same request would be made over and over.
      return;
    }
    if (saving.isDone()) {
      follow(rules, reader);
    }
    if (attempt != null && attempt.isDone()) {
      settle(destination, attempt.join(), nowMs);
      attempt = null;
    }
    if (attempt == null && maySendAt(nowMs)) {
      attempt =
          state.alerts().isOwedRestart(destination)
              ? sendRestart(destination, nowMs)
              : sendQueued(destination.getName(), rules, nowMs);
      if (attempt == null) {
        noteSuccess();
      } else {
        var unused = attempt.thenRun(wake);
      }
    }
  }

  /** If the log does not take the new alerts, the next step works them out again. */
  private void follow(List<AlertRule> rules, AnswerReader reader) {
    Set<Long> numbers = rules.stream().map(AlertRule::getNumber).collect(Collectors.toSet());
    outboxes.keySet().retainAll(numbers);
    AlertsDelivered.Builder news = AlertsDelivered.newBuilder();
    int reads = 0;
    int bytes = 0;
    for (AlertRule rule : inTurn(rules, lastRuleRead)) {
      RuleOutbox outbox = outboxOf(rule);
      if (outbox.isIdle(rule, reader) || outbox.delivered(rule).getFinished()) {
        continue;
      }
      if (++reads > RULES_PER_STEP || bytes >= SAVE_BYTES) {
        break;
      }
      lastRuleRead = rule.getNumber();
      RaisedAlerts raised = outbox.readEvents(rule, reader, BATCH_ALERTS);
      if (raised.getAlertsCount() > 0) {
        news.addRaised(raised.toBuilder().setProgress(withTrouble(raised.getProgress())));
        bytes += raised.getSerializedSize();
      }
    }
    if (news.getRaisedCount() > 0) {
      saving = saver.save(news.build()).thenRun(wake);
    } else if (reads > RULES_PER_STEP) {
      wake.run();
    }
  }

  /**
   * A webhook that accepts a full request is behind, so its next may be twice as large. A request
   * that was too large for it is halved, or it would block the queue for good.
   */
  private void settle(AlertDestination destination, WebhookClient.Result result, long nowMs) {
    if (!result.trouble().isEmpty()) {
      batchAlerts =
          result.wasTooLarge()
              ? Math.max(1, alertsInAttempt / 2)
              : Math.min(batchAlerts, BATCH_ALERTS);
      noteFailure(destination, result.trouble(), nowMs);
      return;
    }
    meters.sent.increment(alertsInAttempt);
    if (alertsInAttempt >= batchAlerts) {
      batchAlerts = Math.min(LARGEST_BATCH_ALERTS, 2 * batchAlerts);
    }
    noteSuccess();
  }

  private CompletableFuture<WebhookClient.Result> sendRestart(AlertDestination to, long nowMs) {
    alertsInAttempt = 1;
    return thenSave(
        webhooks.sendRestart(to, nowMs),
        AlertsDelivered.newBuilder().setToldOfRestart(to.getName()).build());
  }

  /** Null if nothing waits. */
  private @Nullable CompletableFuture<WebhookClient.Result> sendQueued(
      String name, List<AlertRule> rules, long nowMs) {
    List<Alert> alerts = new ArrayList<>();
    AlertsDelivered.Builder receipt = AlertsDelivered.newBuilder();
    for (AlertRule rule : inTurn(rules, lastRuleSent)) {
      AlertQueue queue = state.alerts().queueOf(rule);
      int count = Math.min(queue.getSendable(), batchAlerts - alerts.size());
      if (count > 0) {
        Query query = Payloads.queryOf(rule, state);
        for (QueuedAlert one : queue.getAlertsList().subList(0, count)) {
          alerts.add(new Alert(rule, query, one.getTrack(), one.getFiring(), one.getEpoch()));
          receipt.putAccepted(rule.getNumber(), one.getSequence());
        }
        lastRuleSent = rule.getNumber();
      }
    }
    alertsInAttempt = alerts.size();
    // This is read last: a URL that was replaced before they were queued would never hear their
    // end.
    return state
        .alerts()
        .destination(name)
        .filter(to -> !alerts.isEmpty() && !AlertState.holdsLeases(to))
        .map(to -> thenSave(webhooks.send(to, alerts, state.deviceNames(), nowMs), receipt.build()))
        .orElse(null);
  }

  private CompletableFuture<WebhookClient.Result> thenSave(
      CompletableFuture<WebhookClient.Result> request, AlertsDelivered receipt) {
    return request
        .thenCompose(
            result ->
                result.trouble().isEmpty()
                    ? saver.save(receipt).thenApply(saved -> result)
                    : completedFuture(result))
        .exceptionally(
            failure -> WebhookClient.Result.failed("the log could not save that it accepted them"));
  }
}
