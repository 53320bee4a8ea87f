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
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Query;
import org.highwater.core.route.KeyTraffic;
import org.highwater.core.route.RouteMatch;
import org.highwater.core.route.RouteRefusedException;
import org.highwater.core.time.Epochs;
import org.highwater.state.message.RouteReport;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a route announced for as long as an alert that asks for it is firing.
 *
 * <p>Alerts come in Alertmanager's format, where each has an end: a firing alert ends in five
 * minutes and is renewed every minute, and a resolved one has ended. So a route is a lease. It is
 * withdrawn if the coordinators fall silent, and a speaker that has restarted gets it again with
 * the next renewal.
 *
 * <p>A flood on one host also fires the rules for the prefixes around it. So a prefix's routes
 * await approval, for as long as its alert fires, if an alert for a part of it began at most its
 * own window later, and had not ended before. A flood may have to fill that window to be listed.
 */
final class RouteLeases {
  /** A firing alert ends after five minutes. No lease is longer, whatever a sender's clock says. */
  private static final Duration MAX_LEASE = Duration.ofMinutes(5);

  /** After this, no window has any of an ended alert's traffic. */
  private static final Duration LONGEST_WINDOW =
      Duration.ofMillis(Query.MAX_WINDOW_EPOCHS * Epochs.LENGTH_MS);

  /** A firing alert whose routes the policy allows, whether or not they are announced. */
  private static final class Lease {
    final JsonNode alert;
    final List<Route> routes;
    final List<Prefix> targets;
    final Instant end;
    boolean isExplained;
    boolean isGranted;

    Lease(JsonNode alert, List<Route> routes, List<Prefix> targets, Instant end) {
      this.alert = alert;
      this.routes = routes;
      this.targets = targets;
      this.end = end;
    }

    String note(String name) {
      return alert.path("annotations").path(name).asText();
    }

    Instant start() {
      return Instant.parse(alert.path("startsAt").asText());
    }

    /** A steady flood that raised it began no sooner. */
    Instant windowStart() {
      long epochSeconds = Duration.ofMillis(Epochs.LENGTH_MS).toSeconds();
      return start().minusSeconds(alert.at("/annotations/window_seconds").asLong(epochSeconds));
    }

    boolean isWiderThan(Lease other) {
      return other.targets.stream()
          .anyMatch(
              part -> targets.stream().anyMatch(all -> all.covers(part) && !all.equals(part)));
    }

    /** Whether the other alert's traffic may be all that raised this one. */
    boolean isExplainedBy(Lease other) {
      return isWiderThan(other)
          && !other.windowStart().isAfter(start())
          && KeyTraffic.mayOverlap(note("traffic"), other.note("traffic"));
    }
  }

  private final RoutePolicy policy;
  private final int mostRoutes;
  private final Speaker speaker;
  private final Consumer<String> log;

  /** By the alert's labels. Several alerts may ask for one route. */
  private final Map<Map<String, String>, Lease> leases = new HashMap<>();

  /** With their true ends. A host's alert may end while the rule for its prefix still waits. */
  private final List<Lease> resolved = new ArrayList<>();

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
              .collect(Collectors.toMap(Map.Entry::getKey, label -> label.getValue().asText()));
      Instant end = Instant.parse(alert.path("endsAt").asText());
      // What an alert asks for changes with its query's filter, so it gives up what it had.
      Lease before = leases.remove(labels);
      asked.remove(labels);
      if (!end.isAfter(now)) {
        if (before != null) {
          resolved.add(new Lease(before.alert, List.of(), before.targets, end));
        }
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
                alert,
                routes,
                matches.stream().map(RouteMatch::destination).distinct().toList(),
                end.isAfter(latest) ? latest : end);
        if (before != null && before.note("incident").equals(lease.note("incident"))) {
          lease.isExplained = before.isExplained;
          lease.isGranted = before.isGranted && before.routes.equals(lease.routes);
        }
        leases.put(labels, lease);
        asked.put(labels, lease);
      } catch (RouteRefusedException refusal) {
        refuse(alert, refusal.getMessage(), outcomes);
      }
    }
    asked.values().forEach(this::compareWithOthers);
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
      if (!speaker.announce(route)) {
        announced.remove(route);
        String reason = "somebody else announces it at this speaker: " + route;
        renewed.getOrDefault(route, List.of()).forEach(incident -> outcomes.put(incident, reason));
        log.accept("left alone, since " + reason);
      }
    }
    return outcomes;
  }

  private void compareWithOthers(Lease lease) {
    for (Lease other : leases.values()) {
      noteIfExplained(lease, other);
      noteIfExplained(other, lease);
    }
    for (Lease other : resolved) {
      if (lease.isWiderThan(other) && other.end.isAfter(lease.start())) {
        noteIfExplained(lease, other);
      }
    }
  }

  private void noteIfExplained(Lease wide, Lease narrow) {
    if (!wide.isExplained && wide.isExplainedBy(narrow)) {
      wide.isExplained = true;
      log.accept(wide.targets + " needs approval, since " + narrow.targets + " may be all of it");
    }
  }

  private RouteReport.State stateOf(Lease lease) {
    return policy.stateFor(lease.alert, lease.isExplained);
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

  /** The announced routes that the speaker still has. One that has restarted has lost them. */
  synchronized List<String> standing() throws IOException {
    List<String> standing = new ArrayList<>();
    for (Route route : announced) {
      if (speaker.holds(route)) {
        standing.add(route.toString());
      }
    }
    return standing;
  }

  /** Withdraws the routes that no alert asks for any more. */
  synchronized void expire(Instant now) throws IOException {
    leases.values().removeIf(lease -> !lease.end.isAfter(now));
    resolved.removeIf(lease -> lease.end.plus(LONGEST_WINDOW).isBefore(now));
    Set<Route> wanted = wanted();
    for (Route route : List.copyOf(announced)) {
      if (!wanted.contains(route)) {
        speaker.withdraw(route);
        announced.remove(route);
        log.accept("withdrew " + route);
      }
    }
  }

  private Set<Route> wanted() {
    return leases.values().stream()
        .filter(lease -> lease.isGranted)
        .flatMap(lease -> lease.routes.stream())
        .collect(Collectors.toSet());
  }
}
