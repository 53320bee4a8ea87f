package org.highwater.coordinator.route;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.highwater.state.message.AlertDestination;
import org.highwater.state.message.AlertProgress;
import org.highwater.state.message.RouteReport;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether announced routes still stand. A delivery only shows that a route was announced
 * once, so the leader keeps asking each {@code highwater mitigate} with such routes what its BGP
 * speaker holds. A route that the last reply lacks, or whose destination gave none, is unconfirmed.
 * Nothing here announces or withdraws anything.
 */
public final class RouteWatch {
  /** Between a reply and the next question. Chosen by judgement: two checks fit in an epoch. */
  static final long PAUSE_MS = 2_000;

  private final Function<AlertDestination, CompletableFuture<Set<String>>> standingRoutes;
  private final Map<String, Watched> byDestination = new HashMap<>();

  /**
   * @param standingRoutes asks a destination, and gives no routes if that fails
   */
  public RouteWatch(Function<AlertDestination, CompletableFuture<Set<String>>> standingRoutes) {
    this.standingRoutes = standingRoutes;
  }

  /**
   * Returns the progress of one destination's rules, with their routes' states by the last reply.
   * It never waits.
   */
  public List<AlertProgress> check(
      AlertDestination destination, List<AlertProgress> rules, long nowMs) {
    Set<String> announced =
        rules.stream()
            .flatMap(progress -> progress.getRoutesMap().values().stream())
            .filter(RouteWatch::wasAnnounced)
            .flatMap(report -> report.getRoutesList().stream())
            .collect(Collectors.toSet());
    if (announced.isEmpty()) {
      byDestination.remove(destination.getName());
      return rules;
    }
    Watched watched = byDestination.computeIfAbsent(destination.getName(), name -> new Watched());
    watched.step(destination, announced, nowMs);
    return rules.stream().map(watched::mark).toList();
  }

  /** Forgets every reply, as when another coordinator takes over. */
  public void clear() {
    byDestination.clear();
  }

  /** Whether the speaker was given the routes, so that they may stand. */
  public static boolean wasAnnounced(RouteReport report) {
    return report.getState() == RouteReport.State.ANNOUNCED
        || report.getState() == RouteReport.State.UNCONFIRMED;
  }

  /** A delivery's report, which also says whether the alert's routes have yet to reach a peer. */
  public static RouteReport following(@Nullable RouteReport before, RouteReport report) {
    boolean wasSent = before != null && wasAnnounced(before) && !before.getNeverSent();
    return report.toBuilder()
        .setNeverSent(report.getState() == RouteReport.State.UNCONFIRMED && !wasSent)
        .build();
  }

  /** Whether neither the last delivery nor the checks in the log show that a peer had the route. */
  public static boolean wasNeverSent(AlertProgress delivered, AlertProgress saved, String key) {
    RouteReport report = delivered.getRoutesOrDefault(key, RouteReport.getDefaultInstance());
    return report.getNeverSent() && saved.getRoutesOrDefault(key, report).getNeverSent();
  }

  /** Whether the key's route was announced and reached a peer, as a dry run's never does. */
  static boolean wasSent(AlertProgress delivered, AlertProgress saved, String key) {
    RouteReport report = delivered.getRoutesMap().get(key);
    return report != null && wasAnnounced(report) && !wasNeverSent(delivered, saved, key);
  }

  private final class Watched {
    /** A reply says nothing about a route that was announced after the question was sent. */
    private final Set<String> asked = new HashSet<>();

    private final Map<String, Boolean> stands = new HashMap<>();
    private final Set<String> hasStood = new HashSet<>();
    private @Nullable CompletableFuture<Set<String>> reply;
    private long repliedAtMs;

    void step(AlertDestination destination, Set<String> announced, long nowMs) {
      asked.retainAll(announced);
      stands.keySet().retainAll(announced);
      hasStood.retainAll(announced);
      if (reply != null && reply.isDone()) {
        Set<String> standing = reply.join();
        asked.forEach(route -> stands.put(route, standing.contains(route)));
        asked.stream().filter(standing::contains).forEach(hasStood::add);
        reply = null;
        repliedAtMs = nowMs;
      }
      // The cluster's clock may be set back.
      if (reply == null && Math.abs(nowMs - repliedAtMs) >= PAUSE_MS) {
        asked.addAll(announced);
        reply = standingRoutes.apply(destination);
      }
    }

    AlertProgress mark(AlertProgress progress) {
      AlertProgress.Builder marked = progress.toBuilder();
      progress
          .getRoutesMap()
          .forEach(
              (key, report) -> {
                if (wasAnnounced(report) && stands.keySet().containsAll(report.getRoutesList())) {
                  boolean allStand =
                      report.getRoutesList().stream()
                          .allMatch(route -> stands.getOrDefault(route, false));
                  RouteReport.State state =
                      allStand ? RouteReport.State.ANNOUNCED : RouteReport.State.UNCONFIRMED;
                  boolean isUnsent =
                      report.getNeverSent()
                          && report.getRoutesList().stream().noneMatch(hasStood::contains);
                  marked.putRoutes(
                      key, report.toBuilder().setState(state).setNeverSent(isUnsent).build());
                }
              });
      return marked.build();
    }
  }
}
