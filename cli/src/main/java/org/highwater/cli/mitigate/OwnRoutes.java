package org.highwater.cli.mitigate;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.zip.CRC32;
import org.highwater.core.route.RouteAction;
import org.jspecify.annotations.Nullable;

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

  /** The same after a restart, and different for processes that share a speaker. */
  static String markOf(String owner, int port) {
    CRC32 digest = new CRC32();
    digest.update(owner.getBytes(UTF_8));
    return MARK_AS + ":" + digest.getValue() + ":" + port;
  }

  @Override
  public boolean announce(Route route) throws IOException {
    JsonNode present = attributesOf(route);
    if (present != null) {
      return isMarked(present);
    }
    List<String> marked = new ArrayList<>(attributes.apply(route));
    marked.addAll(List.of("large-community", mark));
    speaker.add(route, marked);
    return true;
  }

  @Override
  public void withdraw(Route route) throws IOException {
    if (holds(route)) {
      speaker.delete(route);
    }
  }

  @Override
  public boolean holds(Route route) throws IOException {
    JsonNode present = attributesOf(route);
    return present != null && isMarked(present);
  }

  /** Also withdraws those of an earlier run. */
  void withdrawAll() throws IOException {
    for (boolean v6 : List.of(false, true)) {
      Map<Route, JsonNode> local =
          speaker.localRoutes(GoBgpSyntax.family(action, v6), List.of(), WHOLE_TABLE_TIMEOUT);
      for (Map.Entry<Route, JsonNode> route : local.entrySet()) {
        if (isMarked(route.getValue())) {
          speaker.delete(route.getKey());
        }
      }
    }
  }

  /** Null unless the speaker originates this route. It cannot look up a single Flowspec rule. */
  private @Nullable JsonNode attributesOf(Route route) throws IOException {
    List<String> prefix = action == RouteAction.BLACKHOLE ? route.words() : List.of();
    return speaker.localRoutes(route.family(), prefix, GoBgp.TIMEOUT).get(route.then("discard"));
  }

  private boolean isMarked(JsonNode routeAttributes) {
    return routeAttributes.findParents("LocalData1").stream()
        .map(one -> one.path("ASN") + ":" + one.path("LocalData1") + ":" + one.path("LocalData2"))
        .anyMatch(mark::equals);
  }
}
