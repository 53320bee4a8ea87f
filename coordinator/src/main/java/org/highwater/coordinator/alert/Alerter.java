package org.highwater.coordinator.alert;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.highwater.consensus.ReplicatedLog;
import org.highwater.coordinator.access.DestinationSecrets;
import org.highwater.coordinator.route.RouteWatch;
import org.highwater.core.catalog.Fleet;
import org.highwater.core.time.Epochs;
import org.highwater.state.alert.Destination;
import org.highwater.state.machine.AlertState;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.message.AlertDestination;
import org.highwater.state.message.AlertProgress;
import org.highwater.state.message.AlertRule;
import org.highwater.state.message.AlertTrack;
import org.highwater.state.message.AlertsDelivered;
import org.highwater.state.message.Command;
import org.highwater.state.message.FormerWebhook;
import org.highwater.wire.process.PeriodicTask;
import org.highwater.wire.process.RepeatedFailures;
import org.jspecify.annotations.Nullable;

/**
 * Delivers alerts while this coordinator leads. It has a thread of its own and polls the replicated
 * state, so that publishing an answer neither calls it nor waits for it.
 */
public final class Alerter implements AutoCloseable {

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
  private final Fleet fleet;
  private final DeliveryQueue.Meters meters;
  private final Notices notices = new Notices();
  private final AtomicBoolean woken = new AtomicBoolean();
  private final WebhookClient webhooks;
  private final RouteWatch routes;
  private final Map<String, DeliveryQueue> deliveries = new HashMap<>();
  private final Map<FormerWebhook, FormerWebhookQueue> formerWebhooks = new HashMap<>();
  private final ScheduledExecutorService thread =
      new ScheduledThreadPoolExecutor(
          1, task -> new Thread(task, "alerts"), new ThreadPoolExecutor.DiscardPolicy());
  private volatile Map<Long, AlertProgress> newest = Map.of();
  private @Nullable AnswerReader reader;
  private long deliveredMs;
  private CompletableFuture<?> saving = CompletableFuture.completedFuture(null);

  private Alerter(
      String name,
      ClusterState state,
      DestinationSecrets secrets,
      ReplicatedLog log,
      LongSupplier clusterTimeMs,
      BooleanSupplier knowsTime,
      Fleet fleet,
      MeterRegistry metrics) {
    this.name = name;
    this.state = state;
    this.log = log;
    this.clusterTimeMs = clusterTimeMs;
    this.knowsTime = knowsTime;
    this.fleet = fleet;
    this.webhooks =
        new WebhookClient(
            () -> Math.max(0, fleet.clockDisagreementMs()),
            () -> log.cluster().orElse(""),
            this::hazardsOf,
            secrets::opened);
    this.routes = new RouteWatch(webhooks::standingRoutes);
    this.meters = new DeliveryQueue.Meters(metrics);
  }

  /**
   * @param name this coordinator's
   */
  public static Alerter start(
      String name,
      ClusterState state,
      DestinationSecrets secrets,
      ReplicatedLog log,
      LongSupplier clusterTimeMs,
      BooleanSupplier knowsTime,
      Fleet fleet,
      MeterRegistry metrics) {
    Alerter alerter =
        new Alerter(name, state, secrets, log, clusterTimeMs, knowsTime, fleet, metrics);
    PeriodicTask.start(alerter.thread, POLL_MS, alerter::poll);
    return alerter;
  }

  /**
   * Fires the key's alerts without waiting for the epoch's answer, for the rules that ask for only
   * one answer. It never blocks, may be repeated, and has no effect unless this coordinator leads.
   *
   * @param keyParts as an answer would list them
   * @param lower what the key has been proved to have
   * @param threshold the key's own
   */
  public void notice(
      long query, long epoch, List<String> keyParts, double lower, double threshold) {
    if (notices.add(query, new Notices.Notice(epoch, List.copyOf(keyParts), lower, threshold))) {
      wake();
    }
  }

  /** On the leader, this is up to an epoch newer than what is saved. Any thread may ask. */
  public AlertProgress progressOf(AlertRule rule) {
    AlertProgress saved = state.alerts().progressOf(rule);
    AlertProgress own = newest.get(rule.getNumber());
    return own == null || AlertState.isBehind(own, saved) ? saved : own;
  }

  private void wake() {
    if (!woken.getAndSet(true)) {
      thread.execute(this::poll);
    }
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }

  private void poll() {
    woken.set(false);
    try {
      state.alerts().destinations().forEach(webhooks::clientFor);
      if (log.leader().filter(name::equals).isEmpty()) {
        newest = Map.of();
        reader = null;
        routes.clear();
        deliveries.clear();
      } else if (log.inTouch() && knowsTime.getAsBoolean()) {
        // Traffic is as old as the switches' clocks say, even if epochs close by the voters'.
        deliver(clusterTimeMs.getAsLong() - Math.min(0, fleet.clockDisagreementMs()));
      }
    } catch (RuntimeException e) {
      RepeatedFailures.OF_THIS_PROCESS.note("Alerting", e);
      deliveries.clear();
    }
    meters.failingDestinations.set(
        deliveries.values().stream().filter(DeliveryQueue::isFailing).count());
  }

  private void deliver(long nowMs) {
    if (nowMs < deliveredMs - Epochs.LENGTH_MS) {
      // Retries and renewals would wait for the time to come again.
      deliveries.clear();
      formerWebhooks.clear();
    }
    deliveredMs = nowMs;
    List<AlertRule> rules = state.alerts().rules();
    Map<String, List<AlertRule>> byDestination =
        rules.stream().collect(Collectors.groupingBy(AlertRule::getDestination));
    // Shortest job first, so that a destination with a thousand rules delays no other.
    List<AlertDestination> destinations =
        state.alerts().destinations().stream()
            .sorted(
                Comparator.comparingInt(
                    to -> byDestination.getOrDefault(to.getName(), List.of()).size()))
            .toList();
    deliveries
        .keySet()
        .retainAll(
            destinations.stream().map(AlertDestination::getName).collect(Collectors.toSet()));
    notices.expire(Epochs.at(nowMs));
    Set<Long> queries = rules.stream().map(AlertRule::getQuery).collect(Collectors.toSet());
    if (reader == null || !reader.isCurrent(state.answers(), queries)) {
      reader = new AnswerReader(state.answers(), state.queries(), notices, queries);
    }
    for (AlertDestination destination : destinations) {
      deliveryTo(destination)
          .step(
              destination,
              byDestination.getOrDefault(destination.getName(), List.of()),
              reader,
              nowMs);
    }
    List<FormerWebhook> replaced = state.alerts().formerWebhooks();
    formerWebhooks.keySet().retainAll(replaced);
    for (FormerWebhook former : replaced) {
      formerWebhooks
          .computeIfAbsent(former, fresh -> new FormerWebhookQueue(state, webhooks, this::append))
          .step(former, nowMs);
    }
    Map<Long, AlertProgress> progress = new HashMap<>();
    for (AlertDestination destination : destinations) {
      List<AlertProgress> delivered =
          byDestination.getOrDefault(destination.getName(), List.of()).stream()
              .map(requireNonNull(deliveries.get(destination.getName()))::progressOf)
              .toList();
      routes.check(destination, delivered, nowMs).forEach(one -> progress.put(one.getRule(), one));
    }
    newest = progress;
    long sinceCloseMs = Math.floorMod(nowMs, Epochs.LENGTH_MS);
    boolean isLogIdle = sinceCloseMs >= SAVE_FROM_MS && sinceCloseMs < SAVE_UNTIL_MS;
    if (saving.isDone() && (isLogIdle || rules.stream().anyMatch(this::hasUnsavedRoutes))) {
      save(rules);
    }
  }

  private DeliveryQueue deliveryTo(AlertDestination destination) {
    DeliveryQueue known = deliveries.get(destination.getName());
    DeliveryQueue delivery =
        switch (Destination.of(destination)) {
          case Destination.Webhook _ ->
              known instanceof WebhookDelivery
                  ? known
                  : new WebhookDelivery(state, webhooks, meters, this::append, this::wake);
          case Destination.Alertmanager _, Destination.Mitigator _ ->
              known instanceof LeaseDelivery
                  ? known
                  : new LeaseDelivery(state, webhooks, meters, this::append, this::wake);
        };
    deliveries.put(destination.getName(), delivery);
    return delivery;
  }

  /** An alert is judged by the version of its query that last listed its key. */
  private List<String> hazardsOf(Alert alert) {
    if (!alert.isAboutKey()) {
      return List.of();
    }
    return state
        .routeRules(IllegalStateException::new)
        .hazardsOf(alert.rule(), alert.track().getListedEpoch());
  }

  /** An operator may be waiting to see these. */
  private boolean hasUnsavedRoutes(AlertRule rule) {
    return !progressOf(rule).getRoutesMap().equals(state.alerts().progressOf(rule).getRoutesMap());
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
      AlertProgress saved = entry.getValue();
      AlertProgress now = progressOf(rule);
      boolean coversSentAlerts =
          state.alerts().sentOf(rule).stream()
              .anyMatch(sent -> sent.getPosition() <= now.getPosition());
      if (bytes < SAVE_BYTES
          && (coversSentAlerts || hasUnsavedRoutes(rule) || isWorthSaving(saved, now))) {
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
    return now.getFinished() != saved.getFinished()
        || now.getNextEpoch() >= saved.getNextEpoch() + QUIET_EPOCHS
        || !now.getRefusalsMap().equals(saved.getRefusalsMap())
        || !now.getDeliveryError().equals(saved.getDeliveryError())
        || !firing(now.getTracksList()).equals(firing(saved.getTracksList()))
        || !firing(AlertState.firingIn(now)).equals(firing(AlertState.firingIn(saved)));
  }

  private static List<List<Object>> firing(List<AlertTrack> tracks) {
    return tracks.stream()
        .filter(AlertTrack::getFiring)
        .map(
            track ->
                List.<Object>of(
                    track.getKind(),
                    track.getKey(),
                    track.getSinceEpoch(),
                    track.getAbsentEpochs() > 0,
                    track.getUnproved()))
        .toList();
  }
}
