package org.highwater.coordinator.incident;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.highwater.coordinator.alert.Payloads;
import org.highwater.state.machine.AlertState;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.message.AlertProgress;
import org.highwater.state.message.AlertRule;
import org.highwater.state.message.AlertTrack;
import org.highwater.state.message.EndedIncident;
import org.highwater.state.message.IncidentAlert;
import org.highwater.state.message.IncidentRoute;
import org.highwater.state.message.IncidentRule;
import org.highwater.state.message.RouteDecision;
import org.highwater.state.message.RouteReport;

/**
 * Every rule's alerts about keys at one moment: those that are firing, and those that lately were.
 */
final class KnownAlerts {
  /** Incidents take all of a rule's alerts for one key as one. */
  record Name(long rule, String key) {
    static Name of(IncidentAlert alert) {
      return new Name(alert.getRule(), alert.getKey());
    }
  }

  private final Map<Long, IncidentRule> rules = new HashMap<>();
  private final Map<Long, Set<IncidentAlert>> byQuery = new TreeMap<>();
  private final Set<Long> watched = new TreeSet<>();
  private final Map<Long, Long> awaitedEpochs = new HashMap<>();
  private final Set<Long> rulesWithRoutes = new TreeSet<>();
  private final Map<Name, Long> resolvedEpochs = new HashMap<>();
  private final Map<Name, List<IncidentRoute>> routes = new HashMap<>();
  private final Set<Name> leftOut = new HashSet<>();

  static KnownAlerts in(ClusterState state, Function<AlertRule, AlertProgress> progressOf) {
    KnownAlerts known = new KnownAlerts();
    for (AlertRule rule : state.alerts().rules()) {
      if (rule.getOnKeys()) {
        String name =
            state
                .queries()
                .find(rule.getQuery())
                .map(query -> Payloads.queryOf(query).name())
                .orElse("");
        known.add(rule, name, progressOf.apply(rule), state.alerts().decisionsOf(rule));
        if (state
            .alerts()
            .destination(rule.getDestination())
            .filter(AlertState::announcesRoutes)
            .isPresent()) {
          known.rulesWithRoutes.add(rule.getNumber());
        }
      }
    }
    return known;
  }

  void add(
      AlertRule rule, String queryName, AlertProgress progress, List<RouteDecision> decisions) {
    rules.put(
        rule.getNumber(),
        IncidentRule.newBuilder()
            .setNumber(rule.getNumber())
            .setQuery(rule.getQuery())
            .setQueryName(queryName)
            .setDestination(rule.getDestination())
            .build());
    byQuery.computeIfAbsent(rule.getQuery(), query -> new LinkedHashSet<>());
    if (AlertState.isStanding(rule)) {
      watched.add(rule.getQuery());
      long unreadEpoch = AlertState.firstUnreadIn(progress);
      if (unreadEpoch != 0 || !progress.hasPresent()) {
        awaitedEpochs.merge(rule.getQuery(), unreadEpoch, Math::min);
      }
    }
    if (progress.getRoutesCount() > 0) {
      rulesWithRoutes.add(rule.getNumber());
      progress
          .getRefusalsMap()
          .keySet()
          .forEach(key -> leftOut.add(new Name(rule.getNumber(), key)));
    }
    // A rule whose leases are stuck reads on elsewhere.
    for (EndedIncident ended :
        progress.hasPresent() ? progress.getPresent().getEndedList() : progress.getEndedList()) {
      addAlert(rule, ended.getKey(), ended.getSinceEpoch(), ended.getResolvedEpoch());
    }
    for (AlertTrack track : AlertState.firingIn(progress)) {
      addAlert(rule, track.getKey(), AlertState.firstEpochOf(track), 0);
    }
    progress
        .getRoutesMap()
        .forEach(
            (key, report) -> {
              boolean isWithdrawn = report.getState() == RouteReport.State.WITHDRAWN;
              IncidentRoute.Builder route =
                  IncidentRoute.newBuilder()
                      .setState(report.getState())
                      .setLeaseEndMs(report.getLeaseEndMs());
              decisions.stream()
                  .filter(
                      decision ->
                          decision.getKey().equals(key)
                              && decision.getApproved() != isWithdrawn
                              && report.getState() != RouteReport.State.AWAITING_APPROVAL
                              && report.getState() != RouteReport.State.UNCONFIRMED)
                  .forEach(decision -> route.setDecidedBy(decision.getDecidedBy()));
              routes.put(
                  new Name(rule.getNumber(), key),
                  report.getRoutesList().stream()
                      .map(text -> route.setRoute(text).build())
                      .toList());
            });
  }

  /** By query, the first epoch of which one of its rules has read no answer. */
  Map<Long, Long> awaitedEpochs() {
    return awaitedEpochs;
  }

  private void addAlert(AlertRule rule, String key, long sinceEpoch, long resolvedEpoch) {
    if (!key.isEmpty()) {
      IncidentAlert alert =
          IncidentAlert.newBuilder()
              .setRule(rule.getNumber())
              .setKey(key)
              .setSinceEpoch(sinceEpoch)
              .setResolvedEpoch(resolvedEpoch)
              .build();
      requireNonNull(byQuery.get(rule.getQuery())).add(alert);
      resolvedEpochs.put(Name.of(alert), resolvedEpoch);
    }
  }

  /**
   * Those with a rule about keys that has not been removed. Removed rules end in any order, and a
   * wide one must not outlast the one that explains its keys.
   */
  Set<Long> queries() {
    return watched;
  }

  Set<IncidentAlert> all() {
    return byQuery.values().stream().flatMap(Set::stream).collect(Collectors.toSet());
  }

  /** By key, the query's alerts whose times include the epoch. */
  Map<String, List<IncidentAlert>> of(long query, long epoch) {
    return byQuery.getOrDefault(query, Set.of()).stream()
        .filter(
            alert ->
                alert.getSinceEpoch() <= epoch
                    && (alert.getResolvedEpoch() == 0 || epoch <= alert.getResolvedEpoch()))
        .collect(Collectors.groupingBy(IncidentAlert::getKey));
  }

  IncidentRule rule(long number) {
    return requireNonNull(rules.get(number));
  }

  /** 0 while it is firing; empty if it is no longer known, as after its rule was removed. */
  Optional<Long> resolvedEpoch(Name alert) {
    return Optional.ofNullable(resolvedEpochs.get(alert));
  }

  /** Whether it has routes, or may get some while it goes on firing. */
  boolean asksForRoutes(Name alert) {
    return rulesWithRoutes.contains(alert.rule()) && resolvedEpochs.getOrDefault(alert, -1L) == 0;
  }

  /**
   * Whether it was refused a route though its rule has some, as at the limit on routes. A rule that
   * never gets any, such as one on wide prefixes, leaves the routes to other rules.
   */
  boolean isLeftOut(Name alert) {
    return leftOut.contains(alert);
  }

  /** Without their times. */
  List<IncidentRoute> routesOf(Name alert) {
    return routes.getOrDefault(alert, List.of());
  }
}
