package org.highwater.agent.uplink;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import org.highwater.core.catalog.Member;
import org.highwater.core.catalog.Placement;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.link.Connection;
import org.highwater.wire.message.Downstream;
import org.jspecify.annotations.Nullable;

/** A switch's routes to the coordinators, in the order in which it prefers them. */
final class Routes implements Iterable<Route> {
  /** Even where none may fail, a second connection tells the switch that its home has gone. */
  private static final int LEAST_HOLDERS = 2;

  /**
   * A cut between two sites can leave a switch neither its home nor its standbys. A handshake with
   * a third site would then take three round trips of the time before the cutoff.
   */
  private static final int CONNECTED_SITES = 3;

  private final int id;
  private final SiteChoice choice = new SiteChoice();
  private List<String> configured;
  private Map<String, String> told = Map.of();
  private int failuresTolerated;
  private List<String> sites = List.of();
  private List<Route> routes = List.of();
  private long measuredMs = Long.MIN_VALUE / 2;

  Routes(int id, List<String> configured) {
    this.id = id;
    this.configured = configured;
    arrange();
  }

  void configure(List<String> addresses) {
    configured = addresses;
    arrange();
  }

  void configureSite(Optional<String> site) {
    choice.configure(site);
    arrange();
  }

  /** Takes the aggregators that a coordinator lists. */
  void setCoordinators(Downstream news, long nowMs) {
    told = new HashMap<>();
    for (int i = 0; i < news.getCoordinatorsCount(); i++) {
      told.put(
          news.getCoordinators(i),
          i < news.getSitesCount() ? news.getSites(i) : Member.DEFAULT_SITE);
    }
    failuresTolerated = news.getFailuresTolerated();
    arrange();
    measure(nowMs);
  }

  /** The sites, nearest first. Empty unless there are several. */
  List<String> sites() {
    return sites.size() > 1 ? sites : List.of();
  }

  /** The switch then takes the nearest, as if none were configured. */
  boolean lacksConfiguredSite() {
    return !told.isEmpty() && choice.lacksConfigured(sites);
  }

  /** How many working aggregators a switch without a home wants to be connected to. */
  int holders() {
    return Math.max(LEAST_HOLDERS, 1 + failuresTolerated);
  }

  void measureIfDue(long nowMs) {
    if (nowMs - measuredMs >= Epochs.LENGTH_MS) {
      measure(nowMs);
    }
  }

  /** Reads the round trips of the open connections, and orders the sites by them. */
  void measure(long nowMs) {
    measuredMs = nowMs;
    boolean changed = false;
    for (String site : sites()) {
      OptionalInt leastMs =
          routes.stream()
              .filter(route -> route.open && route.site.equals(site))
              .flatMapToInt(route -> requireNonNull(route.connection).leastRoundTripMs().stream())
              .min();
      changed |= leastMs.isPresent() && choice.measure(site, leastMs.getAsInt(), nowMs);
    }
    if (changed) {
      arrange();
    }
  }

  /**
   * Whether to connect to it only to measure the distance of its site. A site's aggregators are
   * tried in order, and the next one only once those before it have failed.
   */
  boolean isToBeMeasured(Route route, long nowMs) {
    return sites().contains(route.site)
        && choice.isDue(route.site, nowMs)
        && routes.stream()
            .takeWhile(each -> each != route)
            .noneMatch(each -> each.site.equals(route.site) && each.failures == 0);
  }

  private void arrange() {
    Placement placement =
        told.isEmpty() ? new Placement(configured) : new Placement(told, failuresTolerated);
    sites = choice.nearestFirst(placement.siteOrder(id, List.of()));
    List<String> addresses = placement.order(id, sites);
    List<String> order = new ArrayList<>(addresses);
    // Configured addresses stay as a last resort, in case those that it was told are unreachable.
    configured.stream().filter(address -> !addresses.contains(address)).forEach(order::add);
    Map<String, Route> known = new HashMap<>();
    routes.forEach(route -> known.put(route.address, route));
    routes =
        order.stream().map(at -> known.containsKey(at) ? known.remove(at) : new Route(at)).toList();
    known.values().forEach(Route::disconnect);
    List<String> holders = placement.holders(id, sites);
    Set<String> toReach = new HashSet<>(sites().stream().limit(CONNECTED_SITES).toList());
    for (Route route : routes) {
      route.site = told.getOrDefault(route.address, "");
      route.isHolder = holders.contains(route.address) || routes.indexOf(route) < LEAST_HOLDERS;
      route.isKept = toReach.remove(route.site) || route.isHolder;
    }
  }

  /**
   * Whether a configured address leads to a coordinator that is connected by another. That keeps
   * one connection for each switch, so the two would end each other for ever.
   */
  boolean isAlias(Route route) {
    return !told.containsKey(route.address)
        && routes.stream()
            .anyMatch(other -> other.open && other.coordinator().equals(route.coordinator()));
  }

  boolean prefers(Route route, Route other) {
    return routes.indexOf(route) < routes.indexOf(other);
  }

  /** Storing needs no majority, so while no coordinator serves, any that has room will do. */
  boolean takesFrames(Route route, long nowMs) {
    return route.serving
        || (stores(route, 0, nowMs)
            && routes.stream()
                .noneMatch(each -> each.serving && nowMs - each.heardMs < TimeBudget.EXPIRY_MS));
  }

  /**
   * When the majority returns, the home that stored through the outage may serve a moment later
   * than the others. It holds frames that they lack, so it is given that moment.
   */
  boolean keepsFrames(Route home, long nowMs) {
    return takesFrames(home, nowMs)
        || (stores(home, TimeBudget.SILENCE_MS, nowMs)
            && routes.stream()
                .noneMatch(
                    each ->
                        each.serving
                            && nowMs - each.heardMs < TimeBudget.EXPIRY_MS
                            && nowMs - each.healthySinceMs > TimeBudget.SILENCE_MS));
  }

  /** One that may never catch up gives way to any that has, and has been storing for so long. */
  private boolean stores(Route route, int graceMs, long nowMs) {
    return route.storing
        && !(route.catchingUp
            && routes.stream()
                .anyMatch(
                    each ->
                        each.storing
                            && !each.catchingUp
                            && nowMs - each.heardMs < TimeBudget.EXPIRY_MS
                            && nowMs - each.storingSinceMs >= graceMs));
  }

  /** One that takes no frames says so when it does again, so it need not be asked. */
  boolean mayBeProbed(Route route, long nowMs) {
    return takesFrames(route, nowMs) && !route.probePending;
  }

  /** Null if the connection has been given up. */
  @Nullable Route of(Connection connection) {
    for (Route route : routes) {
      if (route.connection == connection) {
        return route;
      }
    }
    return null;
  }

  @Override
  public Iterator<Route> iterator() {
    return routes.iterator();
  }
}
