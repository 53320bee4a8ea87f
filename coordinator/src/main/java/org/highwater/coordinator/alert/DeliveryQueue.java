package org.highwater.coordinator.alert;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.message.AlertDestination;
import org.highwater.state.message.AlertProgress;
import org.highwater.state.message.AlertRule;
import org.highwater.state.message.AlertsDelivered;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One destination's alerts, one request at a time. Its rules take turns, and a request that fails
 * is retried with exponential backoff, so an outage delays no other destination.
 */
abstract sealed class DeliveryQueue permits LeaseDelivery, WebhookDelivery {
  private static final Logger LOG = LoggerFactory.getLogger(DeliveryQueue.class);

  /** Chosen, not measured: five rules can fire on all their keys in one request. */
  static final int BATCH_ALERTS = 500;

  /** The other destinations get a turn after so many rules: 20 ms if each follows 5,000 keys. */
  static final int RULES_PER_STEP = 50;

  /** Chosen, not measured: several retries fit in one epoch. */
  private static final long FIRST_RETRY_MS = 500;

  /** A tenth of the lease, so a destination that is back is renewed long before an alert lapses. */
  private static final long LONGEST_RETRY_MS = 30_000;

  /** Appends to the log, and completes once that is committed. */
  interface Saver {
    CompletableFuture<?> save(AlertsDelivered news);
  }

  /** The metrics of alerting. They move only on the leader. */
  static final class Meters {
    final Counter sent;
    final Counter retries;
    final Counter skippedEpochs;
    final AtomicLong failingDestinations = new AtomicLong();

    Meters(MeterRegistry metrics) {
      sent =
          Counter.builder("highwater.alerts.sent")
              .description("Alerts that a destination accepted, with repeats and renewals")
              .register(metrics);
      retries =
          Counter.builder("highwater.alerts.retries")
              .description("Requests to a destination that failed and will be made again")
              .register(metrics);
      skippedEpochs =
          Counter.builder("highwater.alerts.skipped.epochs")
              .description("Answers that were gone before any leader had read them for alerts")
              .register(metrics);
      Gauge.builder("highwater.alerts.failing.destinations", failingDestinations::get)
          .description("Destinations whose last request failed")
          .register(metrics);
    }
  }

  final ClusterState state;
  final WebhookClient webhooks;
  final Meters meters;

  /** Asks for a step soon. */
  final Runnable wake;

  final Map<Long, RuleOutbox> outboxes = new HashMap<>();
  private int failures;
  private long retryAtMs;
  private String trouble = "";

  DeliveryQueue(ClusterState state, WebhookClient webhooks, Meters meters, Runnable wake) {
    this.state = state;
    this.webhooks = webhooks;
    this.meters = meters;
    this.wake = wake;
  }

  /** Does whatever can be done without waiting. */
  abstract void step(
      AlertDestination destination, List<AlertRule> rules, AnswerReader reader, long nowMs);

  /** Never behind what the replicated state has saved. */
  AlertProgress progressOf(AlertRule rule) {
    return withTrouble(outboxOf(rule).delivered(rule));
  }

  final AlertProgress withTrouble(AlertProgress progress) {
    return progress.toBuilder().setDeliveryError(trouble).clearPresent().build();
  }

  final RuleOutbox outboxOf(AlertRule rule) {
    return outboxes.computeIfAbsent(
        rule.getNumber(), number -> new RuleOutbox(state, meters.skippedEpochs::increment));
  }

  /** The rules, beginning after the one that was served last. */
  static List<AlertRule> inTurn(List<AlertRule> rules, long lastServed) {
    List<AlertRule> inTurn = new ArrayList<>(rules);
    inTurn.sort(Comparator.comparing(rule -> rule.getNumber() <= lastServed));
    return inTurn;
  }

  final boolean isFailing() {
    return failures > 0;
  }

  final boolean maySendAt(long nowMs) {
    return nowMs >= retryAtMs;
  }

  final void noteSuccess() {
    failures = 0;
    retryAtMs = 0;
    trouble = "";
  }

  final void noteFailure(AlertDestination destination, String why, long nowMs) {
    if (!why.equals(trouble)) {
      LOG.warn("Cannot deliver alerts to {}: {}; retrying", destination.getName(), why);
    }
    meters.retries.increment();
    retryAtMs = nowMs + retryDelayMs(failures++);
    trouble = why;
  }

  static long retryDelayMs(int earlierFailures) {
    return Math.min(LONGEST_RETRY_MS, FIRST_RETRY_MS << Math.min(earlierFailures, 10));
  }
}
