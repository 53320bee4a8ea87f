package org.highwater.cli.mitigate;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.zip.CRC32;
import org.highwater.core.route.RouteAction;

/**
 * The routes of one {@code mitigate} at a GoBGP speaker. Each carries a large community (RFC 8092)
 * as its mark, so the speaker itself remembers whose it is, through any crash of this process. A
 * route without the mark is never replaced or withdrawn.
 *
 * @param attributes what a route is announced with, beside the mark
 */
record OwnRoutes(
    GoBgp speaker, RouteAction action, String mark, Function<Route, List<String>> attributes)
    implements Speaker {

  /** The last AS number for private use (RFC 6996). */
  private static final long MARK_AS = 4_294_967_294L;

  /** Chosen, not measured: time for a speaker to list a full table. */
  private static final Duration WHOLE_TABLE_TIMEOUT = Duration.ofMinutes(5);

  /** Each is a process that mostly waits. Chosen by judgement. */
  private static final int COMMANDS_AT_ONCE = 4;

  /** About so many paths are listed in the time that starting one command takes. An estimate. */
  private static final long PATHS_PER_LOOKUP = 100;

  /** The same after a restart, and different for processes that share a speaker. */
  static String markOf(String owner, int port) {
    CRC32 digest = new CRC32();
    digest.update(owner.getBytes(UTF_8));
    return MARK_AS + ":" + digest.getValue() + ":" + port;
  }

  @Override
  public Set<Route> announce(Set<Route> routes) throws IOException {
    Map<Route, JsonNode> present = find(GoBgp.GLOBAL, routes);
    forEach(
        routes.stream().filter(route -> !present.containsKey(route)).toList(),
        route -> {
          List<String> marked = new ArrayList<>(attributes.apply(route));
          marked.addAll(List.of("large-community", mark));
          speaker.add(route, marked);
        });
    present.values().removeIf(this::isMarked);
    return present.keySet();
  }

  @Override
  public void withdraw(Set<Route> routes) throws IOException {
    forEach(own(routes), speaker::delete);
  }

  @Override
  public Set<Route> sent(Set<Route> routes) throws IOException {
    Set<Route> unsent = own(routes);
    Set<Route> sent = new HashSet<>();
    for (List<String> table : unsent.isEmpty() ? List.<List<String>>of() : speaker.sentTables()) {
      try {
        sent.addAll(find(table, unsent).keySet());
      } catch (IOException sessionHasEnded) {
        // Nothing is confirmed for this peer, and the next check comes within seconds.
      }
      unsent.removeAll(sent);
    }
    return sent;
  }

  /** Also withdraws those of an earlier run. */
  void withdrawAll() throws IOException {
    for (boolean v6 : List.of(false, true)) {
      Map<Route, JsonNode> local =
          speaker.localRoutes(
              GoBgp.GLOBAL, GoBgpSyntax.family(action, v6), List.of(), WHOLE_TABLE_TIMEOUT);
      local.values().removeIf(routeAttributes -> !isMarked(routeAttributes));
      forEach(local.keySet(), speaker::delete);
    }
  }

  private Set<Route> own(Set<Route> routes) throws IOException {
    Map<Route, JsonNode> present = find(GoBgp.GLOBAL, routes);
    present.values().removeIf(routeAttributes -> !isMarked(routeAttributes));
    return new HashSet<>(present.keySet());
  }

  /**
   * The attributes of those routes that the speaker originates, and has in this table. A family is
   * listed once, unless peers have filled it so that looking each prefix up is quicker. The speaker
   * cannot look up a single Flowspec rule.
   */
  private Map<Route, JsonNode> find(List<String> table, Set<Route> routes) throws IOException {
    Map<Route, JsonNode> listed = new ConcurrentHashMap<>();
    for (var each : routes.stream().collect(Collectors.groupingBy(Route::family)).entrySet()) {
      String family = each.getKey();
      int count = each.getValue().size();
      if (action == RouteAction.BLACKHOLE
          && (count <= COMMANDS_AT_ONCE || speaker.size(family) > PATHS_PER_LOOKUP * count)) {
        forEach(
            each.getValue(),
            route ->
                listed.putAll(speaker.localRoutes(table, family, route.words(), GoBgp.TIMEOUT)));
      } else {
        listed.putAll(speaker.localRoutes(table, family, List.of(), GoBgp.TIMEOUT));
      }
    }
    Map<Route, JsonNode> found = new HashMap<>();
    for (Route route : routes) {
      JsonNode routeAttributes = listed.get(route.then("discard"));
      if (routeAttributes != null) {
        found.put(route, routeAttributes);
      }
    }
    return found;
  }

  private interface Step {
    void run(Route route) throws IOException;
  }

  /** Returns only once no command runs any more, and starts none after a failure. */
  private static void forEach(Collection<Route> routes, Step step) throws IOException {
    Queue<IOException> failures = new ConcurrentLinkedQueue<>();
    try (ExecutorService threads = Executors.newFixedThreadPool(COMMANDS_AT_ONCE)) {
      for (Route route : routes) {
        threads.execute(
            () -> {
              try {
                if (failures.isEmpty()) {
                  step.run(route);
                }
              } catch (IOException | RuntimeException e) {
                failures.add(new IOException(e.getMessage(), e));
              }
            });
      }
    }
    if (!failures.isEmpty()) {
      throw failures.remove();
    }
  }

  private boolean isMarked(JsonNode routeAttributes) {
    return routeAttributes.findParents("LocalData1").stream()
        .map(one -> one.path("ASN") + ":" + one.path("LocalData1") + ":" + one.path("LocalData2"))
        .anyMatch(mark::equals);
  }
}
