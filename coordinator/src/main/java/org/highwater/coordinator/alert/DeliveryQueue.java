package org.highwater.coordinator.alert;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.highwater.state.machine.AlertState;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.message.AlertDestination;
import org.highwater.state.message.AlertProgress;
import org.highwater.state.message.AlertRule;
import org.highwater.state.message.AlertTrack;
import org.highwater.state.message.AlertsDelivered;
import org.highwater.state.message.FiringTracks;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One destination's alerts, one request at a time. Its rules take turns, and each moves on only
 * when the destination has accepted what it raised, so an outage costs bounded memory and delays
 * nobody else.
 */
final class DeliveryQueue {
  private static final Logger LOG = LoggerFactory.getLogger(DeliveryQueue.class);

  /** Chosen, not measured: five rules can fire on all their keys in one request. */
  static final int BATCH_ALERTS = 500;

  /** For a webhook that is behind: 2 MB of JSON, and 2,000 alerts an epoch at the slowest. */
  private static final int LARGEST_BATCH_ALERTS = 8 * BATCH_ALERTS;

  /** The other destinations get a turn after so many rules: 20 ms if each follows 5,000 keys. */
  private static final int RULES_PER_STEP = 50;

  /** Exponential backoff. Chosen, not measured: several retries fit in one epoch. */
  private static final long FIRST_RETRY_MS = 500;

  /** A tenth of the lease, so a destination that is back is renewed long before an alert lapses. */
  private static final long LONGEST_RETRY_MS = 30_000;

  /** Appends to the log, and completes once that is committed. */
  interface Saver {
    CompletableFuture<?> save(AlertsDelivered news);
  }

  private final ClusterState state;
  private final WebhookClient webhooks;
  private final AlertMeters meters;
  private final Saver saver;
  private final Runnable wake;
  private final Map<Long, RuleOutbox> outboxes = new HashMap<>();

  /** While delivery fails, each rule is also followed ahead of it, to show what is firing. */
  private final Map<Long, RuleOutbox> lookAheads = new HashMap<>();

  private final Map<Long, List<AlertTrack>> firingNow = new HashMap<>();
  private final ResolvedAlerts resolved = new ResolvedAlerts();

  private List<Alert> repeats = List.of();
  private final List<RuleOutbox> batch = new ArrayList<>();
  private long lastRuleOfBatch;
  private long lastRuleServed;
  private @Nullable CompletableFuture<WebhookClient.Result> attempt;
  private int batchAlerts = BATCH_ALERTS;
  private int failures;
  private long retryAtMs;
  private String trouble = "";

  /**
   * @param wake asks for a step soon
   */
  DeliveryQueue(
      ClusterState state, WebhookClient webhooks, AlertMeters meters, Saver saver, Runnable wake) {
    this.wake = wake;
    this.state = state;
    this.webhooks = webhooks;
    this.meters = meters;
    this.saver = saver;
  }

  boolean isFailing() {
    return failures > 0;
  }

  /** Never behind what the replicated state has saved. */
  AlertProgress progressOf(AlertRule rule) {
    AlertProgress.Builder progress =
        outboxOf(rule).delivered(rule).toBuilder().setDeliveryError(trouble).clearPresent();
    List<AlertTrack> present = firingNow.get(rule.getNumber());
    if (present != null) {
      progress.setPresent(FiringTracks.newBuilder().addAllTracks(present));
    }
    return progress.build();
  }

  /** Does whatever can be done without waiting. */
  void step(AlertDestination destination, List<AlertRule> rules, AnswerReader reader, long nowMs) {
    if (attempt != null && attempt.isDone()) {
      WebhookClient.Result result = attempt.join();
      resizeBatch(!AlertState.holdsLeases(destination) && result.trouble().isEmpty());
      if (result.trouble().isEmpty()) {
        batch.forEach(outbox -> outbox.noteRoutes(result));
        boolean hasMoreRoom = batch.stream().anyMatch(RuleOutbox::hasFreedRoute);
        succeeded(nowMs);
        if (hasMoreRoom) {
          outboxes.values().forEach(RuleOutbox::retryRefusals);
        }
      } else {
        failed(destination, result.trouble(), nowMs);
      }
      attempt = null;
    }
    if (attempt == null) {
      gather(destination, rules, reader, nowMs);
      repeats =
          destination.getKind() == AlertDestination.Kind.ALERTMANAGER
              ? dueRepeats(nowMs)
              : List.of();
      if (batch.isEmpty() && repeats.isEmpty()) {
        succeeded(nowMs);
      } else if (nowMs >= retryAtMs) {
        attempt = send(destination, nowMs);
        var unused = attempt.thenRun(wake);
      }
    }
    lookAhead(rules, reader);
  }

  /** A webhook that accepts a full request is behind, so its next may be twice as large. */
  private void resizeBatch(boolean mayGrow) {
    boolean wasFull =
        batch.stream().mapToInt(outbox -> outbox.alerts().size()).sum() >= batchAlerts;
    if (!mayGrow) {
      batchAlerts = BATCH_ALERTS;
    } else if (wasFull) {
      batchAlerts = Math.min(LARGEST_BATCH_ALERTS, 2 * batchAlerts);
    }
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

  private RuleOutbox outboxOf(AlertRule rule) {
    return outboxes.computeIfAbsent(
        rule.getNumber(), number -> new RuleOutbox(state, meters.skippedEpochs::increment));
  }

  /** Fills the batch, beginning after the last rule that was served. */
  private void gather(
      AlertDestination destination, List<AlertRule> rules, AnswerReader reader, long nowMs) {
    boolean leases = AlertState.holdsLeases(destination);
    Set<Long> numbers = rules.stream().map(AlertRule::getNumber).collect(Collectors.toSet());
    outboxes.keySet().retainAll(numbers);
    lookAheads.keySet().retainAll(numbers);
    List<AlertRule> inTurn = new ArrayList<>(rules);
    inTurn.sort(Comparator.comparing(rule -> rule.getNumber() <= lastRuleServed));
    batch.clear();
    int room = batchAlerts;
    int reads = 0;
    for (AlertRule rule : inTurn) {
      RuleOutbox outbox = outboxOf(rule);
      if (outbox.isIdle(rule, reader) && !(leases && outbox.mayRenew(rule, nowMs))) {
        continue;
      }
      if (++reads > RULES_PER_STEP && !isFailing()) {
        wake.run();
        return;
      }
      lastRuleOfBatch = room > 0 ? rule.getNumber() : lastRuleOfBatch;
      if (leases) {
        outbox.readLeases(rule, destination.getKind(), reader, nowMs);
      } else if (room > 0) {
        // A rule's alerts stay together, so they must fit the small request that follows a failure.
        outbox.readEvents(rule, reader, Math.min(room, BATCH_ALERTS));
      }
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
    AlertsDelivered.Builder unsaved = AlertsDelivered.newBuilder();
    for (RuleOutbox outbox : batch) {
      alerts.addAll(outbox.alerts());
      unsaved.addAllSending(outbox.raised());
    }
    Map<Integer, String> deviceNames = state.deviceNames();
    if (unsaved.getSendingCount() == 0) {
      return webhooks.send(destination, alerts, deviceNames, nowMs);
    }
    return saver
        .save(unsaved.build())
        // Asynchronously, since the log's applying thread completes the saving.
        .thenComposeAsync(
            saved -> {
              // A URL that was replaced before they were saved would never hear their end.
              AlertDestination current =
                  state
                      .alerts()
                      .destination(destination.getName())
                      .filter(to -> to.getKind() == destination.getKind())
                      .orElseThrow();
              return webhooks.send(current, alerts, deviceNames, nowMs);
            })
        .exceptionally(failure -> WebhookClient.Result.failed("the log could not save them first"));
  }

  private void succeeded(long nowMs) {
    resolved.repeated(repeats, nowMs);
    for (RuleOutbox outbox : batch) {
      meters.sent.increment(outbox.alerts().size());
      outbox.accepted();
    }
    batch.clear();
    lastRuleServed = lastRuleOfBatch;
    failures = 0;
    retryAtMs = 0;
    trouble = "";
  }

  private void failed(AlertDestination destination, String why, long nowMs) {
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
