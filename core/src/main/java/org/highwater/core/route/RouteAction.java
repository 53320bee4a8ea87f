package org.highwater.core.route;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.highwater.core.json.DeviceNames;
import org.highwater.core.json.FilterJson;
import org.highwater.core.json.InvalidQueryException;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.Filter;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Query;
import org.highwater.core.query.QueryRequest;
import org.highwater.core.query.Threshold;

/**
 * A way to drop traffic with BGP. Each names the fields that it can match and refuses all others,
 * since a route that ignored a field would drop traffic which the query never counted.
 */
public enum RouteAction {
  /** A route that makes routers drop everything to a destination (RFC 5635, RFC 7999). */
  BLACKHOLE("a blackhole route"),
  /** Rules that drop by addresses, protocol, ports and TCP flags (RFC 8955). */
  FLOWSPEC("a Flowspec rule");

  /** Room in a description for a key's own values: two IPv6 prefixes and three numbers. */
  private static final int KEY_BYTES = 128;

  public static final String NO_DESTINATION = "its key has no address or prefix as dst_ip";

  private final String noun;

  RouteAction(String noun) {
    this.noun = noun;
  }

  private Set<String> fields() {
    return switch (this) {
      case BLACKHOLE -> Set.of("dst_ip");
      case FLOWSPEC -> Set.of("dst_ip", "src_ip", "proto", "dst_port", "src_port", "tcp_flags");
    };
  }

  /** Every reason why this query must not drive such routes. Empty if it may. */
  public List<String> objectionsTo(QueryRequest request) {
    List<String> objections = new ArrayList<>();
    try {
      check(request.draft());
    } catch (RouteRefusedException refused) {
      objections.add(String.valueOf(refused.getMessage()));
    }
    objections.addAll(hazardsOf(request));
    return objections;
  }

  /** Why routes of any kind from this query could drop the wrong keys. Empty if they cannot. */
  public static List<String> hazardsOf(QueryRequest request) {
    Query query = request.draft();
    List<String> objections = new ArrayList<>();
    if (query.hasLimit()) {
      objections.add(
          "it has a LIMIT, so a larger attack would end the route of one that still goes on");
    }
    if (request.leavesEpsilon() && query.epsilon() > QueryRequest.USEFUL_EPSILON) {
      objections.add(
          "its epsilon is left to admission, whose choice is so loose that keys far below the"
              + " threshold may be listed (state one)");
    }
    if (request.leavesThreshold()) {
      objections.add(
          "its threshold is left to admission, whose choice is low enough to list ordinary traffic"
              + " (state a rate, such as 10 Gbps)");
    } else if (query.threshold() instanceof Threshold.Share) {
      objections.add(
          "its threshold is a share, which a bystander passes when other traffic falls (use a"
              + " rate, such as 10 Gbps)");
    }
    return objections;
  }

  /** Refuses a query whose keys could have no routes, whatever their values. */
  void check(Query query) throws RouteRefusedException {
    if (query.key().stream().noneMatch(part -> part.columnName().equals("dst_ip"))) {
      throw new RouteRefusedException(NO_DESTINATION);
    }
    ObjectNode traffic = new KeyTraffic(query).ofAnyKey();
    requireKnownFields(traffic);
    if (traffic.toString().length() > KeyTraffic.MAX_BYTES - KEY_BYTES) {
      throw new RouteRefusedException("its filter has too many values for routes");
    }
    // Try the key that is easiest to match: it has the lowest ports, and any protocol that passes.
    JsonNode filter = FilterJson.write(query.filter());
    for (String port : List.of("src_port", "dst_port")) {
      if (traffic.has(port) && traffic.get(port).isEmpty()) {
        JsonNode first = filter.path(port).path(0);
        traffic.putArray(port).add((first.isArray() ? first.get(0) : first).asInt());
      }
    }
    traffic.remove(List.of("src_ip", "dst_ip")).set("proto", filter.get("proto"));
    TransportMatches.of(FilterJson.parse(traffic, DeviceNames.NONE));
  }

  /**
   * Returns at least one match. Together they hold as much of the traffic as can be matched, and no
   * other.
   *
   * @param traffic as {@link KeyTraffic} describes it
   */
  public List<RouteMatch> matches(String traffic) throws RouteRefusedException {
    Filter filter = parse(traffic);
    List<RouteMatch> matches = new ArrayList<>();
    for (RouteMatch.Transport transport : TransportMatches.of(filter)) {
      for (Prefix destination : filter.dstIp()) {
        if (filter.srcIp().isEmpty()) {
          matches.add(new RouteMatch(destination, null, transport));
        }
        filter.srcIp().stream()
            .filter(source -> source.v6() == destination.v6())
            .forEach(source -> matches.add(new RouteMatch(destination, source, transport)));
      }
    }
    if (matches.isEmpty()) {
      throw new RouteRefusedException("its addresses are of different families");
    }
    return matches;
  }

  private Filter parse(String traffic) throws RouteRefusedException {
    try {
      JsonNode json = QueryJson.readTree(traffic.getBytes(UTF_8));
      requireKnownFields(json);
      Filter filter = FilterJson.parse(json, DeviceNames.NONE);
      if (!filter.lists().isEmpty()) {
        throw new RouteRefusedException(noun + " cannot match a prefix list");
      }
      return filter;
    } catch (InvalidQueryException e) {
      throw new RouteRefusedException("its traffic cannot be read (" + e.getMessage() + ")");
    }
  }

  private void requireKnownFields(JsonNode traffic) throws RouteRefusedException {
    if (!traffic.has("dst_ip")) {
      throw new RouteRefusedException(NO_DESTINATION);
    }
    List<String> unknown =
        traffic
            .propertyStream()
            .map(Map.Entry::getKey)
            .filter(field -> !fields().contains(field))
            .toList();
    if (!unknown.isEmpty()) {
      throw new RouteRefusedException(
          "%s cannot match %s, and would drop traffic that the query does not count%s"
              .formatted(
                  noun,
                  String.join(" or ", unknown),
                  this == BLACKHOLE && FLOWSPEC.fields().containsAll(unknown)
                      ? " (Flowspec can)"
                      : ""));
    }
  }
}
