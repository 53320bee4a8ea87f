package org.highwater.coordinator.api.endpoint;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.net.URI;
import java.util.List;
import org.highwater.coordinator.alert.Payloads;
import org.highwater.coordinator.api.call.ArrayReply;
import org.highwater.coordinator.api.call.Backend;
import org.highwater.coordinator.api.call.Call;
import org.highwater.coordinator.api.call.Json;
import org.highwater.coordinator.api.call.Problem;
import org.highwater.coordinator.api.call.Reply;
import org.highwater.coordinator.api.call.RequestBody;
import org.highwater.coordinator.api.query.Queries;
import org.highwater.core.query.QueryIds;
import org.highwater.state.machine.AlertState;
import org.highwater.state.message.AlertDestination;
import org.highwater.state.message.AlertProgress;
import org.highwater.state.message.AlertRule;
import org.highwater.state.message.AlertTrack;
import org.highwater.state.message.Command;
import org.highwater.state.message.Role;
import org.highwater.state.model.StoredQuery;

/** Alert rules, which operators add, and their destinations, which only administrators set. */
final class Alerts {
  /** A minute, which is longer than a revision can take. */
  private static final int DEFAULT_HOLD_DOWN_EPOCHS = 12;

  /** Chosen, not measured: room for any usual URL or credential. */
  private static final int MAX_SETTING_CHARS = 4096;

  private final Backend backend;

  Alerts(Backend backend) {
    this.backend = backend;
  }

  Reply destinations(Call call) {
    backend.catchUp();
    ObjectNode json = Json.object();
    ArrayNode list = json.putArray("destinations");
    backend.state().alerts().destinations().forEach(one -> list.add(view(one, call)));
    return Reply.json(json);
  }

  Reply putDestination(Call call) {
    RequestBody body = RequestBody.of(call, "kind", "url", "bearer_token");
    AlertDestination.Builder destination =
        AlertDestination.newBuilder()
            .setName(name(call))
            .setKind(kind(body.text("kind")))
            .setUrl(
                body.text("url", "an http:// or https:// URL without a user name", Alerts::url));
    if (body.json().hasNonNull("bearer_token")) {
      if (!body.text("bearer_token").matches("[!-~]{1," + MAX_SETTING_CHARS + "}")) {
        throw Problem.malformed("bearer_token", "must be printable ASCII without spaces");
      }
      destination.setBearerToken(body.text("bearer_token"));
    }
    backend.change(call, Command.newBuilder().setPutDestination(destination));
    return Reply.json(view(destination.build(), call));
  }

  Reply removeDestination(Call call) {
    backend.change(call, Command.newBuilder().setRemoveDestination(name(call)));
    return Reply.json(Json.object().put("name", name(call)));
  }

  /** As last saved, which is within an epoch of any alert firing or being resolved. */
  Reply firing(Call call) {
    backend.catchUp();
    AlertState alerts = backend.state().alerts();
    return ArrayReply.of(
        "alerts",
        alerts.rules().stream().flatMap(rule -> firing(alerts, rule).stream()).iterator());
  }

  private List<ObjectNode> firing(AlertState alerts, AlertRule rule) {
    return backend
        .state()
        .queries()
        .find(rule.getQuery())
        .map(
            query ->
                Payloads.firing(
                    rule,
                    query.planned().query(),
                    alerts.progressOf(rule),
                    backend.state().deviceNames()))
        .orElse(List.of());
  }

  Reply rules(Call call) {
    backend.catchUp();
    ObjectNode json = Json.object();
    ArrayNode list = json.putArray("rules");
    backend.state().alerts().rules().forEach(rule -> list.add(view(rule)));
    return Reply.json(json);
  }

  Reply addRule(Call call) {
    RequestBody body =
        RequestBody.of(
            call,
            "query",
            "destination",
            "on_keys",
            "on_degraded",
            "for_epochs",
            "hold_down_epochs");
    AlertRule.Builder rule =
        AlertRule.newBuilder()
            .setDestination(body.text("destination"))
            .setOnKeys(body.flag("on_keys", true))
            .setOnDegraded(body.flag("on_degraded", true))
            .setForEpochs(body.count("for_epochs", 1))
            .setHoldDownEpochs(body.count("hold_down_epochs", DEFAULT_HOLD_DOWN_EPOCHS))
            .setQuery(Queries.find(backend, body.text("query")).number());
    if (!rule.getOnKeys() && !rule.getOnDegraded()) {
      throw Problem.malformed("on_keys", "either this or on_degraded must be true");
    }
    AlertRule saved =
        backend.change(call, Command.newBuilder().setAddAlertRule(rule)).getAlertRule();
    return Reply.json(view(saved)).withStatus(201);
  }

  Reply removeRule(Call call) {
    String id = call.pathParameter("id");
    if (!id.matches("a-[1-9][0-9]{0,17}")) {
      throw new Problem(Problem.Kind.NOT_FOUND, "no alert rule " + id);
    }
    backend.change(call, Command.newBuilder().setRemoveAlertRule(Long.parseLong(id.substring(2))));
    return Reply.json(Json.object().put("id", id));
  }

  private ObjectNode view(AlertRule rule) {
    AlertProgress progress = backend.state().alerts().progressOf(rule);
    boolean standing =
        AlertState.isStanding(rule)
            && backend
                .state()
                .queries()
                .find(rule.getQuery())
                .filter(StoredQuery::isStanding)
                .isPresent();
    ObjectNode json =
        Json.object()
            .put("id", AlertState.idOf(rule.getNumber()))
            .put("query", QueryIds.of(rule.getQuery()))
            .put("destination", rule.getDestination())
            .put("owner", rule.getOwner())
            .put("state", standing ? "standing" : "ending")
            .put("on_keys", rule.getOnKeys())
            .put("on_degraded", rule.getOnDegraded())
            .put("for_epochs", rule.getForEpochs())
            .put("hold_down_epochs", rule.getHoldDownEpochs())
            .put("next_epoch", progress.getNextEpoch())
            .put("firing", progress.getTracksList().stream().filter(AlertTrack::getFiring).count());
    return progress.getDeliveryError().isEmpty()
        ? json
        : json.put("trouble", progress.getDeliveryError());
  }

  /** A chat service's URL is a secret in itself. The bearer token is never shown. */
  private static ObjectNode view(AlertDestination destination, Call call) {
    ObjectNode json =
        Json.object()
            .put("name", destination.getName())
            .put("kind", Tokens.label(destination.getKind()));
    return call.token().getRole() == Role.ADMINISTRATOR
        ? json.put("url", destination.getUrl())
        : json;
  }

  private static String name(Call call) {
    String name = call.pathParameter("name");
    if (!name.matches("[\\w.-]{1,64}")) {
      throw Problem.malformed("name", "must be up to 64 letters, digits, dots and dashes");
    }
    return name;
  }

  private static AlertDestination.Kind kind(String text) {
    return switch (text) {
      case "webhook" -> AlertDestination.Kind.WEBHOOK;
      case "alertmanager" -> AlertDestination.Kind.ALERTMANAGER;
      default -> throw Problem.malformed("kind", "must be webhook or alertmanager");
    };
  }

  private static String url(String text) {
    URI url = URI.create(text);
    if (!text.matches("https?://.*")
        || text.length() > MAX_SETTING_CHARS
        || url.getHost() == null
        || url.getUserInfo() != null
        || url.getPort() > 65_535) {
      throw new IllegalArgumentException(text);
    }
    return text;
  }
}
