package org.highwater.cli.mitigate;

import static org.highwater.state.message.RouteReport.State.ANNOUNCED;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.highwater.coordinator.alert.WebhookClient;
import org.highwater.core.route.RouteMatch;
import org.highwater.core.route.RouteRefusedException;
import org.highwater.state.message.RouteReport;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a route announced for as long as an alert that asks for it is firing.
 *
 * <p>Alerts come in Alertmanager's format, where each has an end: a firing alert ends in five
 * minutes and is renewed every minute, and a resolved one has ended. So a route is a lease. It is
 * withdrawn if the coordinators fall silent, and a speaker that has restarted gets it again with
 * the next renewal.
 */
final class RouteLeases {
  /** A firing alert ends after five minutes. No lease is longer, whatever a sender's clock says. */
  private static final Duration MAX_LEASE = Duration.ofMinutes(5);

  /** A firing alert whose routes the policy allows, whether or not they are announced. */
  private static final class Lease {
    final JsonNode alert;
    final List<Route> routes;
    final boolean isWide;
    final Instant end;
    boolean isGranted;

    Lease(JsonNode alert, List<Route> routes, boolean isWide, Instant end) {
      this.alert = alert;
      this.routes = routes;
      this.isWide = isWide;
      this.end = end;
    }

    String note(String name) {
      return alert.path("annotations").path(name).asText();
    }
  }

  private final RoutePolicy policy;
  private final int mostRoutes;
  private final Speaker speaker;
  private final Consumer<String> log;

  /** By the alert's labels. Several alerts may ask for one route. */
  private final Map<Map<String, String>, Lease> leases = new HashMap<>();

  /** Includes those whose announcement failed, since it may have taken effect all the same. */
  private final Set<Route> announced = new HashSet<>();

  RouteLeases(RoutePolicy policy, int mostRoutes, Speaker speaker, Consumer<String> log) {
    this.policy = policy;
    this.mostRoutes = mostRoutes;
    this.speaker = speaker;
    this.log = log;
  }

  /**
   * Takes one request's alerts, in order. An alert that fired and was resolved within the request,
   * as after an outage, announces nothing.
   *
   * @return by incident, a firing alert's routes with their state, or why it has none
   * @throws IOException if the speaker failed; the same alerts should then be sent again
   */
  synchronized Map<String, Object> accept(JsonNode alerts, Instant now) throws IOException {
    Map<String, Object> outcomes = new HashMap<>();
    Map<Map<String, String>, Lease> asked = new LinkedHashMap<>();
    leases.values().removeIf(lease -> !lease.end.isAfter(now));
    for (JsonNode alert : alerts) {
      Map<String, String> labels =
          alert
              .path("labels")
              .propertyStream()
              // An edit may rename a query while its alerts fire.
              .filter(label -> !label.getKey().equals("query_name"))
              // A restored cluster takes over the leases of the one before.
              .filter(label -> !label.getKey().equals(WebhookClient.CLUSTER_LABEL))
              .collect(Collectors.toMap(Map.Entry::getKey, label -> label.getValue().asText()));
      Instant end = Instant.parse(alert.path("endsAt").asText());
      // What an alert asks for changes with its query's filter, so it gives up what it had.
      Lease before = leases.remove(labels);
      asked.remove(labels);
      if (!end.isAfter(now)) {
        continue;
      }
      try {
        Instant latest = now.plus(MAX_LEASE);
        List<RouteMatch> matches = policy.matchesFor(alert);
        List<Route> routes = new ArrayList<>();
        for (RouteMatch match : matches) {
          routes.add(policy.routeFor(match));
        }
        Lease lease =
            new Lease(
                alert, routes, RoutePolicy.isWide(matches), end.isAfter(latest) ? latest : end);
        if (before != null && before.note("incident").equals(lease.note("incident"))) {
          lease.isGranted = before.isGranted && before.routes.equals(lease.routes);
        }
        leases.put(labels, lease);
        asked.put(labels, lease);
      } catch (RouteRefusedException refusal) {
        refuse(alert, refusal.getMessage(), outcomes);
      }
    }
    leases.values().forEach(lease -> lease.isGranted &= stateOf(lease) == ANNOUNCED);
    Map<Route, List<String>> renewed = new LinkedHashMap<>();
    for (Lease lease : asked.values()) {
      outcomes.put(lease.note("incident"), report(stateOf(lease), lease.routes));
      if (stateOf(lease) != ANNOUNCED) {
        continue;
      }
      if (Stream.concat(wanted().stream(), lease.routes.stream()).distinct().count() > mostRoutes) {
        refuse(lease.alert, "the limit of " + mostRoutes + " routes is reached", outcomes);
        continue;
      }
      lease.isGranted = true;
      for (Route route : lease.routes) {
        renewed.computeIfAbsent(route, first -> new ArrayList<>()).add(lease.note("incident"));
      }
    }
    expire(now);
    for (Route route : renewed.keySet()) {
      if (announced.add(route)) {
        log.accept("announcing " + route);
      }
    }
    Set<Route> others = speaker.announce(renewed.keySet());
    Set<Route> sent = speaker.sent(renewed.keySet());
    for (Lease lease : asked.values()) {
      if (lease.isGranted && !speaker.equals(Speaker.SILENT) && !sent.containsAll(lease.routes)) {
        outcomes.put(lease.note("incident"), report(RouteReport.State.UNCONFIRMED, lease.routes));
      }
    }
    for (Route route : others) {
      announced.remove(route);
      String reason = "somebody else announces it at this speaker: " + route;
      renewed.getOrDefault(route, List.of()).forEach(incident -> outcomes.put(incident, reason));
      log.accept("left alone, since " + reason);
    }
    return outcomes;
  }

  private RouteReport.State stateOf(Lease lease) {
    return policy.stateFor(lease.alert, lease.isWide);
  }

  private void refuse(JsonNode alert, @Nullable String reason, Map<String, Object> outcomes) {
    outcomes.put(alert.at("/annotations/incident").asText(), String.valueOf(reason));
    log.accept("ignored, since " + reason + ": " + alert.at("/annotations/summary").asText());
  }

  private Map<String, Object> report(RouteReport.State state, List<Route> routes) {
    boolean isDryRun = state == ANNOUNCED && speaker.equals(Speaker.SILENT);
    return Map.of(
        "state",
        (isDryRun ? RouteReport.State.DRY_RUN : state).name().toLowerCase(Locale.ROOT),
        "routes",
        routes.stream().map(Route::toString).toList());
  }

  /** The routes that a peer has been sent. A speaker that has restarted has lost them. */
  synchronized List<String> standing() throws IOException {
    return speaker.sent(announced).stream().map(Route::toString).toList();
  }

  /** Withdraws the routes that no alert asks for any more. */
  synchronized void expire(Instant now) throws IOException {
    leases.values().removeIf(lease -> !lease.end.isAfter(now));
    Set<Route> ended = new HashSet<>(announced);
    ended.removeAll(wanted());
    if (!ended.isEmpty()) {
      speaker.withdraw(ended);
      announced.removeAll(ended);
      ended.forEach(route -> log.accept("withdrew " + route));
    }
  }

  private Set<Route> wanted() {
    return leases.values().stream()
        .filter(lease -> lease.isGranted)
        .flatMap(lease -> lease.routes.stream())
        .collect(Collectors.toSet());
  }
}
