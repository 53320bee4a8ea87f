package org.highwater.coordinator.api.incident;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.highwater.coordinator.api.call.Json;
import org.highwater.coordinator.incident.MissingSwitches;
import org.highwater.core.json.Prefixes;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.QueryIds;
import org.highwater.core.query.Rates;
import org.highwater.core.time.Epochs;
import org.highwater.language.QueryText;
import org.highwater.state.machine.AlertState;
import org.highwater.state.message.Amount;
import org.highwater.state.message.Breakdown;
import org.highwater.state.message.Incident;
import org.highwater.state.message.IncidentAlert;
import org.highwater.state.message.IncidentRoute;
import org.highwater.state.message.IncidentRule;
import org.highwater.state.message.IncidentSeries;
import org.highwater.state.message.RouteReport;
import org.highwater.state.model.IncidentArchive;

/** An incident in JSON. Its figures are rates, since it spans epochs and queries. */
final class IncidentViews {
  /** A protocol or port with this part of the traffic names the attack's vector. */
  private static final double VECTOR_SHARE = 0.2;

  private IncidentViews() {}

  static ObjectNode summary(Incident incident) {
    boolean isOpen = incident.getClosedEpoch() == 0;
    Predicate<String> isDropped = droppedIn(incident);
    List<RouteReport.State> states = routeStatesOf(incident, isDropped);
    ObjectNode json =
        Json.object()
            .put("id", IncidentArchive.idOf(incident.getNumber()))
            .put("state", isOpen ? "open" : "ended")
            .put("title", titleOf(incident))
            .put("start", time(Epochs.startMs(incident.getFirstEpoch())))
            .put("end", isOpen ? null : time(Epochs.closeMs(incident.getLastEpoch())))
            .put(
                "seconds",
                (Epochs.closeMs(incident.getLastEpoch()) - Epochs.startMs(incident.getFirstEpoch()))
                    / 1000)
            .put("vector", vectorOf(incident))
            .put(
                "mitigated",
                isOpen ? states.contains(RouteReport.State.ANNOUNCED) : wasEverAnnounced(incident))
            .put("missing_switches", MissingSwitches.mostIn(incident));
    ArrayNode routeStates = json.putArray("route_states");
    states.stream().map(IncidentViews::nameOf).forEach(routeStates::add);
    if (incident.getLacksRoutes() && !isDropped.test(incident.getTargetValues(0))) {
      routeStates.add("refused");
    }
    ObjectNode target = json.putObject("target");
    for (int i = 0; i < incident.getTargetFieldsCount(); i++) {
      target.put(incident.getTargetFields(i), incident.getTargetValues(i));
    }
    return json.set(
        "peak", amount(incident.getSeries(0).getMeasure(), incident.getSeries(0).getPeak()));
  }

  static ObjectNode whole(Incident incident, Map<Integer, String> deviceNames) {
    ObjectNode json = summary(incident);
    json.putArray("series")
        .addAll(incident.getSeriesList().stream().map(IncidentViews::series).toList());
    ObjectNode breakdowns = json.putObject("breakdowns");
    incident.getBreakdownsList().stream()
        .sorted(Comparator.comparing(Breakdown::getKind))
        .forEach(one -> breakdowns.set(nameOf(one.getKind()), breakdown(one, deviceNames)));
    json.put(
        "follow_ups",
        incident.getRound().getRunning()
            ? "running"
            : incident.getClosedEpoch() == 0 && breakdowns.isEmpty() ? "waiting" : "ended");
    if (!incident.getRound().getTrouble().isEmpty()) {
      json.put("follow_up_trouble", incident.getRound().getTrouble());
    }
    ArrayNode alerts = json.putArray("alerts");
    for (IncidentRule rule : incident.getRulesList()) {
      incident.getAlertsList().stream()
          .filter(alert -> alert.getRule() == rule.getNumber())
          .forEach(alert -> alerts.add(alert(rule, alert)));
    }
    json.putArray("routes")
        .addAll(incident.getRoutesList().stream().map(IncidentViews::route).toList());
    return json.put("truncated", incident.getMoreAlerts());
  }

  /**
   * The states of an open incident's routes now, or of an ended one's from when it was last seen. A
   * route that one rule has announced drops traffic, whatever other rules say about it.
   */
  private static List<RouteReport.State> routeStatesOf(
      Incident incident, Predicate<String> isDropped) {
    return lastRoutesOf(incident)
        .filter(
            route ->
                route.getState() == RouteReport.State.ANNOUNCED
                    || !isDropped.test(route.getRoute()))
        .collect(
            Collectors.toMap(
                IncidentRoute::getRoute,
                IncidentRoute::getState,
                (one, later) -> one == RouteReport.State.ANNOUNCED ? one : later))
        .values()
        .stream()
        .distinct()
        .sorted()
        .toList();
  }

  private static Stream<IncidentRoute> lastRoutesOf(Incident incident) {
    long fromMs =
        incident.getClosedEpoch() == 0 ? Long.MAX_VALUE : Epochs.closeMs(incident.getLastEpoch());
    return incident.getRoutesList().stream()
        .filter(route -> route.getUntilMs() == 0 || route.getUntilMs() >= fromMs);
  }

  /** Whether a text is a prefix inside an announced blackhole route, whose text is its prefix. */
  private static Predicate<String> droppedIn(Incident incident) {
    List<Prefix> dropped =
        lastRoutesOf(incident)
            .filter(route -> route.getState() == RouteReport.State.ANNOUNCED)
            .flatMap(route -> Prefixes.parse(route.getRoute()).stream())
            .toList();
    return text ->
        !dropped.isEmpty()
            && Prefixes.parse(text)
                .filter(inner -> dropped.stream().anyMatch(outer -> outer.covers(inner)))
                .isPresent();
  }

  private static boolean wasEverAnnounced(Incident incident) {
    return incident.getRoutesList().stream()
        .anyMatch(route -> route.getState() == RouteReport.State.ANNOUNCED);
  }

  static String titleOf(Incident incident) {
    String field = incident.getTargetFields(0);
    if (field.startsWith("dst_ip") || field.startsWith("src_ip")) {
      return (field.startsWith("src_ip") ? "from " : "") + incident.getTargetValues(0);
    }
    return IntStream.range(0, incident.getTargetFieldsCount())
        .mapToObj(i -> incident.getTargetFields(i) + " " + incident.getTargetValues(i))
        .collect(Collectors.joining(", "));
  }

  /** As in {@code udp from port 123, tcp to port 443}. */
  private static String vectorOf(Incident incident) {
    return mainKeys(incident, Breakdown.Kind.PROTOCOLS)
        .map(List::getFirst)
        .map(
            proto ->
                protocol(proto)
                    + ports(incident, Breakdown.Kind.SOURCE_PORTS, proto, " from port ")
                    + ports(incident, Breakdown.Kind.DESTINATION_PORTS, proto, " to port "))
        .collect(Collectors.joining(", "));
  }

  private static String ports(Incident incident, Breakdown.Kind kind, String proto, String words) {
    List<String> ports =
        mainKeys(incident, kind)
            .filter(key -> key.getFirst().equals(proto))
            .map(List::getLast)
            .filter(port -> !port.equals("0"))
            .toList();
    return ports.isEmpty() ? "" : words + String.join(" and ", ports);
  }

  private static Stream<List<String>> mainKeys(Incident incident, Breakdown.Kind kind) {
    return incident.getBreakdownsList().stream()
        .filter(breakdown -> breakdown.getKind() == kind)
        .flatMap(breakdown -> breakdown.getRowsList().stream())
        .filter(row -> row.getShare() >= VECTOR_SHARE)
        .map(Breakdown.Row::getKeyList);
  }

  private static ObjectNode series(IncidentSeries series) {
    ObjectNode json =
        Json.object()
            .put("start", time(Epochs.startMs(series.getFirstStep() << series.getStepBits())))
            .put("step_seconds", (Epochs.LENGTH_MS / 1000L) << series.getStepBits());
    ArrayNode values = json.putArray("values");
    for (float value : series.getValuesList()) {
      values.add(value == 0 ? null : Float.valueOf((float) rate(series.getMeasure(), value)));
    }
    return json.set("peak", amount(series.getMeasure(), series.getPeak()));
  }

  private static ObjectNode breakdown(Breakdown breakdown, Map<Integer, String> deviceNames) {
    ObjectNode json =
        Json.object()
            .put("at", time(Epochs.startMs(breakdown.getEpoch())))
            .put("total", rate(breakdown.getMeasure(), breakdown.getTotal()))
            .put("unit", unitOf(breakdown.getMeasure()))
            .put("listed_above", breakdown.getFloor())
            .put("missing_switches", breakdown.getMissingSwitches());
    ArrayNode rows = json.putArray("rows");
    for (Breakdown.Row row : breakdown.getRowsList()) {
      ObjectNode one =
          rows.addObject()
              .put("text", textOf(breakdown.getKind(), row.getKeyList(), deviceNames))
              .put("share", row.getShare());
      row.getKeyList().forEach(one.putArray("key")::add);
      one.setAll(amount(breakdown.getMeasure(), row.getAmount()));
    }
    return json;
  }

  private static String textOf(
      Breakdown.Kind kind, List<String> key, Map<Integer, String> deviceNames) {
    return switch (kind) {
      case PROTOCOLS -> protocol(key.getFirst());
      case SOURCE_PORTS, DESTINATION_PORTS -> protocol(key.getFirst()) + " " + key.getLast();
      case ENTRY_POINTS ->
          deviceNames.getOrDefault(Integer.valueOf(key.getFirst()), "switch " + key.getFirst())
              + (key.getLast().equals("0") ? "" : ", interface " + key.getLast());
      default -> key.getFirst();
    };
  }

  private static String protocol(String number) {
    return QueryText.printProtocol(Integer.parseInt(number));
  }

  private static ObjectNode alert(IncidentRule rule, IncidentAlert alert) {
    return Json.object()
        .put("rule", AlertState.idOf(rule.getNumber()))
        .put("query", QueryIds.of(rule.getQuery()))
        .put("query_name", rule.getQueryName())
        .put("destination", rule.getDestination())
        .put("key", alert.getKey())
        .put("since", time(Epochs.startMs(alert.getSinceEpoch())))
        .put(
            "resolved",
            alert.getResolvedEpoch() == 0 ? null : time(Epochs.closeMs(alert.getResolvedEpoch())))
        .put("indirect", alert.getIndirect());
  }

  private static ObjectNode route(IncidentRoute route) {
    return Json.object()
        .put("route", route.getRoute())
        .put("state", nameOf(route.getState()))
        .put("from", time(route.getFromMs()))
        .put("until", route.getUntilMs() == 0 ? null : time(route.getUntilMs()))
        .put("decided_by", route.getDecidedBy());
  }

  private static ObjectNode amount(String measure, Amount amount) {
    return Json.object()
        .put("value", rate(measure, amount.getEstimate()))
        .put("lower", rate(measure, amount.getLower()))
        .put("upper", amount.getPartial() ? null : Double.valueOf(rate(measure, amount.getUpper())))
        .put("unit", unitOf(measure))
        .put("at", time(Epochs.startMs(amount.getEpoch())));
  }

  private static double rate(String measure, double perEpoch) {
    return Math.min(Double.MAX_VALUE, Rates.perSecond(Measure.Kind.valueOf(measure), perEpoch));
  }

  private static String unitOf(String measure) {
    Measure.Kind kind = Measure.Kind.valueOf(measure);
    return kind == Measure.Kind.DISTINCT ? nameOf(kind) : Rates.unit(kind);
  }

  static String nameOf(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  static String time(long unixMs) {
    return Instant.ofEpochSecond(unixMs / 1000).toString();
  }
}
