package org.highwater.coordinator.alert;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Query;
import org.highwater.core.query.Rates;
import org.highwater.core.time.Epochs;
import org.highwater.state.alert.AlertQueues;
import org.highwater.state.machine.AlertState;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.message.AlertProgress;
import org.highwater.state.message.AlertRule;
import org.highwater.state.message.AlertTrack;
import org.highwater.state.message.QueuedAlert;
import org.highwater.state.model.StoredQuery;

/** What each kind of destination is sent. */
public final class Payloads {
  /**
   * Alertmanager resolves an alert that is not renewed, so a dead cluster leaves none behind. Five
   * minutes is its own default for that. The 3 s less leave time to withdraw a route by then.
   */
  static final long LEASE_MS = 5 * 60_000 - 3_000;

  /** Chosen, not measured: a chat message fits on one screen. */
  private static final int TEXT_LINES = 20;

  private Payloads() {}

  /** Receivers route by a query's name, so alerts leave out one that another owner had first. */
  public static Query queryOf(StoredQuery stored) {
    Query query = stored.newest().query();
    return stored.newest().receipt().getNameTaken() ? query.withName("") : query;
  }

  /** The rule's outline stands in for a query that is forgotten. */
  static Query queryOf(AlertRule rule, ClusterState state) {
    return state
        .queries()
        .find(rule.getQuery())
        .map(Payloads::queryOf)
        .orElseGet(() -> QueryJson.parse(rule.getQueryOutline().getBytes(UTF_8)));
  }

  /** Chat services show {@code text}, so their incoming webhooks work as they are. */
  static JsonNode webhook(List<Alert> alerts, Map<Integer, String> deviceNames, String cluster) {
    ObjectNode body = JsonNodeFactory.instance.objectNode();
    String lines =
        alerts.stream()
            .limit(TEXT_LINES)
            .map(alert -> alert.summary(deviceNames))
            .collect(Collectors.joining("\n"));
    int more = alerts.size() - TEXT_LINES;
    // A query's name must not be able to write a chat service's links and mentions.
    body.put("text", lines.replace("<", "&lt;") + (more > 0 ? "\nand " + more + " more" : ""));
    ArrayNode list = body.putArray("alerts");
    alerts.forEach(alert -> list.add(json(alert, deviceNames, cluster)));
    return body;
  }

  /**
   * Ends every alert of another cluster. It has all the fields of an alert, so that a receiver that
   * does not know its kind sees only the end of an incident that it never heard of.
   */
  static JsonNode restart(String cluster, long nowMs) {
    String incident = UUID.nameUUIDFromBytes(("restart " + cluster).getBytes(UTF_8)).toString();
    String summary =
        "Highwater was restored or forced to start. All of its earlier alerts are over, and those"
            + " that still hold fire anew.";
    long epoch = Epochs.at(nowMs);
    ObjectNode body = JsonNodeFactory.instance.objectNode().put("text", summary);
    body.putArray("alerts")
        .addObject()
        .put("id", incident + "-resolved")
        .put("incident", incident)
        .put("state", "resolved")
        .put("kind", "former_cluster")
        .put("cluster", cluster)
        .put("rule", "")
        .put("owner", "")
        .put("query", "")
        .put("query_name", "")
        .put("since", time(Epochs.startMs(epoch)))
        .put("since_epoch", epoch)
        .put("epoch", epoch)
        .put("summary", summary)
        .put("reason", "a restore or a forced start");
    return body;
  }

  /**
   * A rule's alerts that are firing, each as a webhook is told of it. Those that the destination
   * has not accepted, or gave no routes, are marked.
   */
  public static List<ObjectNode> firing(
      AlertRule rule, Query query, ClusterState state, String cluster) {
    AlertProgress progress = state.alerts().progressOf(rule);
    Map<Integer, String> deviceNames = state.deviceNames();
    Function<AlertTrack, Alert> alertOf =
        track ->
            new Alert(
                rule,
                query,
                track,
                true,
                Math.max(
                    progress.getNextEpoch() - 1,
                    Math.max(track.getSinceEpoch(), track.getListedEpoch())));
    Set<String> delivered =
        progress.getTracksList().stream()
            .filter(AlertTrack::getFiring)
            .map(alertOf)
            .map(Alert::incident)
            .collect(Collectors.toCollection(HashSet::new));
    AlertQueues.outlineOf(state.alerts().queueOf(rule)).stream()
        .filter(QueuedAlert::getFiring)
        .forEach(queued -> delivered.remove(Alert.incident(rule, queued.getTrack())));
    List<ObjectNode> firing = new ArrayList<>();
    for (AlertTrack track : AlertState.firingIn(progress)) {
      Alert alert = alertOf.apply(track);
      ObjectNode json = json(alert, deviceNames, cluster);
      if (track.getAbsentEpochs() > 0) {
        json.put("holding_down", true);
      }
      if (!delivered.contains(alert.incident())) {
        json.put("undelivered", true);
      } else if (progress.containsRefusals(track.getKey())) {
        json.put("no_route", progress.getRefusalsOrThrow(track.getKey()));
      }
      firing.add(json);
    }
    return firing;
  }

  /** What pairs an alert's firing with its end, and names its routes. */
  public static String idOf(AlertRule rule, AlertTrack track) {
    return Alert.incident(rule, track);
  }

  private static ObjectNode json(Alert alert, Map<Integer, String> deviceNames, String cluster) {
    AlertTrack track = alert.track();
    ObjectNode json =
        JsonNodeFactory.instance
            .objectNode()
            .put("id", alert.id())
            .put("incident", alert.incident())
            .put("state", alert.state())
            .put("kind", alert.kind())
            .put("cluster", cluster)
            .put("rule", AlertState.idOf(alert.rule().getNumber()))
            .put("owner", alert.rule().getOwner())
            .put("query", alert.queryId())
            .put("query_name", alert.query().name())
            .put("since", time(Epochs.startMs(track.getSinceEpoch())))
            .put("since_epoch", track.getSinceEpoch())
            .put("epoch", alert.epoch())
            .put("summary", alert.summary(deviceNames));
    if (track.getKind() == AlertTrack.Kind.FOLDED) {
      json.put("folded", track.getFolded());
    }
    if (!alert.isAboutKey()) {
      return json.put("reason", track.getReason());
    }
    addKey(json.putObject("key"), alert);
    json.put("estimate", track.getEstimate()).put("threshold", track.getThreshold());
    json.put("lower", track.getLower()).put("upper", track.getUpper());
    if (track.getEarly()) {
      json.put("early", true);
    }
    Measure measure = alert.query().measure();
    return measure.isDistinct()
        ? json
        : json.put("rate", Rates.perSecond(alert.covered(), track.getEstimate()))
            .put("rate_unit", Rates.unit(measure.kind()));
  }

  /**
   * For {@code POST /api/v2/alerts}, which takes alerts with equal labels to be one.
   *
   * @param isShared whether other clusters may send there too. A route's lease has no label for its
   *     cluster, so that a restored cluster can end it
   */
  static JsonNode alertmanager(
      List<Alert> alerts,
      Map<Integer, String> deviceNames,
      String cluster,
      boolean isShared,
      Function<Alert, List<String>> hazards,
      long nowMs) {
    ArrayNode list = JsonNodeFactory.instance.arrayNode();
    for (Alert alert : alerts) {
      ObjectNode json = list.addObject();
      ObjectNode labels =
          json.putObject("labels")
              .put("alertname", alertName(alert.track().getKind()))
              .put("rule", AlertState.idOf(AlertState.labelledNumberOf(alert.rule())))
              .put("owner", alert.rule().getOwner())
              .put("query", alert.queryId());
      if (isShared) {
        labels.put(WebhookClient.CLUSTER_LABEL, cluster);
      }
      if (!alert.nameWhenFired().isEmpty()) {
        labels.put("query_name", alert.nameWhenFired());
      }
      if (alert.isAboutKey()) {
        addKey(labels.put("key", alert.track().getKey()), alert);
      }
      ObjectNode annotations =
          json.putObject("annotations")
              .put("summary", alert.summary(deviceNames))
              .put("incident", alert.incident())
              .put("cluster", cluster);
      List<String> reasons = new ArrayList<>(hazards.apply(alert));
      if (!alert.track().getUnproved().isEmpty()) {
        reasons.add(alert.track().getUnproved());
      } else if (alert.track().getProvedEpoch() != 0) {
        annotations.put("proved_epoch", String.valueOf(alert.track().getProvedEpoch()));
      }
      if (!reasons.isEmpty()) {
        annotations.put("unsafe_for_routes", String.join(", and ", reasons));
      }
      if (!alert.track().getTraffic().isEmpty()) {
        annotations.put("traffic", alert.track().getTraffic());
      }
      if (alert.track().hasApproved()) {
        annotations.put("decision", alert.isWithdrawn() ? "withdrawn" : "approved");
      }
      // An early alert's epoch is still open, and its rule may be removed before it closes.
      long endsAtMs =
          alert.firing()
              ? nowMs + LEASE_MS
              : alert.track().getEarly()
                  ? Math.min(nowMs, Epochs.closeMs(alert.epoch()))
                  : Epochs.closeMs(alert.epoch());
      json.put("startsAt", time(Epochs.startMs(alert.track().getSinceEpoch())));
      json.put("endsAt", time(endsAtMs));
    }
    return list;
  }

  private static void addKey(ObjectNode fields, Alert alert) {
    List<KeyPart> parts = alert.query().key();
    List<String> values = alert.keyParts();
    for (int i = 0; i < parts.size(); i++) {
      fields.put(parts.get(i).columnName(), values.get(i));
    }
  }

  private static String alertName(AlertTrack.Kind kind) {
    return switch (kind) {
      case KEY -> "HighwaterKeyListed";
      case DEGRADED -> "HighwaterQueryDegraded";
      default -> "HighwaterTooManyKeys";
    };
  }

  private static String time(long unixMs) {
    return Instant.ofEpochMilli(unixMs).toString();
  }
}
