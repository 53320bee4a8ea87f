package org.highwater.coordinator.alert;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.message.AlertDestination;
import org.highwater.state.message.AlertRule;
import org.highwater.state.message.AlertTrack;
import org.highwater.state.message.AlertsDelivered;
import org.highwater.state.message.FormerWebhook;
import org.highwater.state.message.SentAlert;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a replaced webhook when the alerts that it holds are resolved. They are not ended at once,
 * since the new URL may lead to the same receiver.
 */
final class FormerWebhookQueue {
  private static final Logger LOG = LoggerFactory.getLogger(FormerWebhookQueue.class);

  /** About an hour of retries. A URL is often replaced because it has stopped working for good. */
  private static final int MAX_FAILURES = 125;

  private final ClusterState state;
  private final WebhookClient webhooks;
  private final DeliveryQueue.Saver saver;
  private CompletableFuture<?> attempt = CompletableFuture.completedFuture(null);
  private int failures;
  private long retryAtMs;

  FormerWebhookQueue(ClusterState state, WebhookClient webhooks, DeliveryQueue.Saver saver) {
    this.state = state;
    this.webhooks = webhooks;
    this.saver = saver;
  }

  /** Does whatever can be done without waiting. */
  void step(FormerWebhook former, long nowMs) {
    boolean hasFailed = attempt.isCompletedExceptionally();
    if (!attempt.isDone() || (hasFailed && nowMs < retryAtMs)) {
      return;
    }
    AlertDestination to = former.getDestination();
    FormerWebhook.Builder told =
        FormerWebhook.newBuilder()
            .setDestination(AlertDestination.newBuilder().setUrl(to.getUrl()));
    List<Alert> ends = new ArrayList<>();
    for (AlertRule rule : former.getRulesList()) {
      for (SentAlert sent : resolved(former, rule, DeliveryQueue.BATCH_ALERTS - ends.size())) {
        long epoch = Math.max(sent.getEpoch(), state.answers().highestEpoch());
        ends.add(new Alert(rule, Payloads.queryOf(rule, state), sent.getTrack(), false, epoch));
        told.addFiring(sent);
      }
    }
    if (ends.isEmpty()) {
      return;
    }
    failures = hasFailed ? failures + 1 : 0;
    retryAtMs = nowMs + DeliveryQueue.retryDelayMs(failures);
    AlertsDelivered settled = AlertsDelivered.newBuilder().addSettled(told).build();
    if (failures > MAX_FAILURES) {
      LOG.warn(
          "Giving up on resolving {} alerts at the former URL of {}", ends.size(), to.getName());
      attempt = saver.save(settled);
      return;
    }
    attempt =
        webhooks
            .send(to, ends, state.deviceNames(), nowMs)
            .thenCompose(
                result -> {
                  if (!result.trouble().isEmpty()) {
                    throw new IllegalStateException(result.trouble());
                  }
                  return saver.save(settled);
                });
  }

  private List<SentAlert> resolved(FormerWebhook former, AlertRule rule, int most) {
    // An alert that the present webhook has yet to be sent may be one that this webhook holds.
    Set<String> firing =
        Stream.concat(
                state.alerts().unresolvedOf(rule).stream().map(SentAlert::getTrack),
                state.alerts().progressOf(rule).getTracksList().stream()
                    .filter(AlertTrack::getFiring))
            .map(track -> Alert.incident(rule, track))
            .collect(Collectors.toSet());
    return former.getFiringList().stream()
        .filter(sent -> sent.getRule() == rule.getNumber())
        .filter(sent -> !firing.contains(Alert.incident(rule, sent.getTrack())))
        .limit(most)
        .toList();
  }
}
