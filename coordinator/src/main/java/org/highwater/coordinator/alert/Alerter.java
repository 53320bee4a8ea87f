package org.highwater.coordinator.alert;

import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.highwater.consensus.ReplicatedLog;
import org.highwater.core.time.Epochs;
import org.highwater.state.machine.AlertState;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.message.AlertDestination;
import org.highwater.state.message.AlertProgress;
import org.highwater.state.message.AlertRule;
import org.highwater.state.message.AlertTrack;
import org.highwater.state.message.AlertsDelivered;
import org.highwater.state.message.Command;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers alerts while this coordinator leads. It has a thread of its own and polls the replicated
 * state, so that publishing an answer neither calls it nor waits for it.
 */
public final class Alerter implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Alerter.class);

  /** This adds at most 4% of an epoch to an alert's delay. */
  private static final long POLL_MS = 200;

  // Progress goes through the log between one epoch's deadline and the next epoch's close.

  /** Progress is saved between an epoch's deadline and the next close, when the log is idle. */
  private static final long SAVE_FROM_MS = Epochs.DEADLINE_MS;

  private static final long SAVE_UNTIL_MS = Epochs.LENGTH_MS - 500;

  /** Chosen, not measured: small beside an epoch's answers, which share the log. */
  private static final int SAVE_BYTES = 256 << 10;

  private static final Duration SAVE_TIMEOUT = Duration.ofSeconds(1);

  /** A quiet rule is saved this seldom; a new leader reads as many of its answers again. */
  private static final int QUIET_EPOCHS = 12;

  private final String name;
  private final ClusterState state;
  private final ReplicatedLog log;
  private final LongSupplier clusterTimeMs;
  private final BooleanSupplier knowsTime;
  private final AlertMeters meters;
  private final WebhookClient webhooks = new WebhookClient();
  private final Map<String, DeliveryQueue> deliveries = new HashMap<>();
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(task -> new Thread(task, "alerts"));
  private CompletableFuture<?> saving = CompletableFuture.completedFuture(null);

  private Alerter(
      String name,
      ClusterState state,
      ReplicatedLog log,
      LongSupplier clusterTimeMs,
      BooleanSupplier knowsTime,
      MeterRegistry metrics) {
    this.name = name;
    this.state = state;
    this.log = log;
    this.clusterTimeMs = clusterTimeMs;
    this.knowsTime = knowsTime;
    this.meters = new AlertMeters(metrics);
  }

  /**
   * @param name this coordinator's
   */
  public static Alerter start(
      String name,
      ClusterState state,
      ReplicatedLog log,
      LongSupplier clusterTimeMs,
      BooleanSupplier knowsTime,
      MeterRegistry metrics) {
    Alerter alerter = new Alerter(name, state, log, clusterTimeMs, knowsTime, metrics);
    alerter.thread.scheduleWithFixedDelay(alerter::poll, POLL_MS, POLL_MS, TimeUnit.MILLISECONDS);
    return alerter;
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }

  private void poll() {
    try {
      if (log.leader().filter(name::equals).isEmpty()) {
        deliveries.clear();
      } else if (log.inTouch() && knowsTime.getAsBoolean()) {
        deliver(clusterTimeMs.getAsLong());
      }
    } catch (RuntimeException e) {
      LOG.error("Alerting failed; starting again from what was saved", e);
      deliveries.clear();
    }
    meters.failingDestinations.set(
        deliveries.values().stream().filter(DeliveryQueue::isFailing).count());
  }

  private void deliver(long nowMs) {
    List<AlertRule> rules = state.alerts().rules();
    Map<String, List<AlertRule>> byDestination =
        rules.stream().collect(Collectors.groupingBy(AlertRule::getDestination));
    List<AlertDestination> destinations = state.alerts().destinations();
    deliveries
        .keySet()
        .retainAll(
            destinations.stream().map(AlertDestination::getName).collect(Collectors.toSet()));
    AnswerReader reader =
        new AnswerReader(
            state.answers(), rules.stream().map(AlertRule::getQuery).collect(Collectors.toSet()));
    for (AlertDestination destination : destinations) {
      deliveries
          .computeIfAbsent(
              destination.getName(),
              fresh -> new DeliveryQueue(state, webhooks, meters, this::append))
          .step(
              destination,
              byDestination.getOrDefault(destination.getName(), List.of()),
              reader,
              nowMs);
    }
    long sinceCloseMs = Math.floorMod(nowMs, Epochs.LENGTH_MS);
    if (saving.isDone() && sinceCloseMs >= SAVE_FROM_MS && sinceCloseMs < SAVE_UNTIL_MS) {
      save(rules);
    }
  }

  private void save(List<AlertRule> rules) {
    AlertsDelivered.Builder delivered = AlertsDelivered.newBuilder();
    int bytes = 0;
    // The rules that were saved longest ago go first, so that busy ones cannot keep them unsaved.
    Map<AlertRule, AlertProgress> before = new HashMap<>();
    rules.forEach(rule -> before.put(rule, state.alerts().progressOf(rule)));
    Comparator<Map.Entry<AlertRule, AlertProgress>> byAge =
        Comparator.comparingLong(entry -> entry.getValue().getPosition());
    for (Map.Entry<AlertRule, AlertProgress> entry :
        before.entrySet().stream().sorted(byAge).toList()) {
      AlertRule rule = entry.getKey();
      DeliveryQueue own = deliveries.get(rule.getDestination());
      AlertProgress saved = entry.getValue();
      AlertProgress now = own == null ? saved : own.progressOf(rule);
      boolean coversSentAlerts =
          state.alerts().sentOf(rule).stream()
              .anyMatch(sent -> sent.getPosition() <= now.getPosition());
      if (bytes < SAVE_BYTES && (coversSentAlerts || isWorthSaving(saved, now))) {
        delivered.addProgress(now);
        bytes += now.getSerializedSize();
      }
    }
    if (delivered.getProgressCount() > 0) {
      saving = append(delivered.build());
    }
  }

  private CompletableFuture<?> append(AlertsDelivered news) {
    // It has no timestamp, since it needs none and the cluster's time may not be known yet.
    Command command = Command.newBuilder().setAlertsDelivered(news).build();
    return log.append(command.toByteArray(), SAVE_TIMEOUT);
  }

  private static boolean isWorthSaving(AlertProgress saved, AlertProgress now) {
    return now.getFinished()
        || now.getNextEpoch() >= saved.getNextEpoch() + QUIET_EPOCHS
        || !now.getRefusalsMap().equals(saved.getRefusalsMap())
        || !now.getDeliveryError().equals(saved.getDeliveryError())
        || !firing(now.getTracksList()).equals(firing(saved.getTracksList()))
        || !firing(AlertState.firingIn(now)).equals(firing(AlertState.firingIn(saved)));
  }

  private static List<List<Object>> firing(List<AlertTrack> tracks) {
    return tracks.stream()
        .filter(AlertTrack::getFiring)
        .map(track -> List.<Object>of(track.getKind(), track.getKey(), track.getSinceEpoch()))
        .toList();
  }
}
