package org.highwater.agent.uplink;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.highwater.core.catalog.Placement;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.link.Connection;
import org.jspecify.annotations.Nullable;

/** A switch's routes to the coordinators, in the order in which it prefers them. */
final class Routes implements Iterable<Route> {
  private final int id;
  private List<String> configured;
  private List<String> told = List.of();
  private List<Route> routes = List.of();

  Routes(int id, List<String> configured) {
    this.id = id;
    this.configured = configured;
    arrange();
  }

  void configure(List<String> addresses) {
    configured = addresses;
    arrange();
  }

  void setCoordinators(List<String> addresses) {
    told = addresses;
    arrange();
  }

  private void arrange() {
    List<String> addresses = told.isEmpty() ? configured : told;
    List<String> order = new ArrayList<>(new Placement(addresses).order(id));
    // Configured addresses stay as a last resort, in case those that it was told are unreachable.
    configured.stream().filter(address -> !addresses.contains(address)).forEach(order::add);
    Map<String, Route> known = new HashMap<>();
    routes.forEach(route -> known.put(route.address, route));
    routes =
        order.stream().map(at -> known.containsKey(at) ? known.remove(at) : new Route(at)).toList();
    known.values().forEach(Route::disconnect);
  }

  /**
   * Whether a configured address leads to a coordinator that is connected by another. That keeps
   * one connection for each switch, so the two would end each other for ever.
   */
  boolean isAlias(Route route) {
    return !told.contains(route.address)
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
