package org.highwater.coordinator.api.endpoint;

import com.fasterxml.jackson.databind.node.ObjectNode;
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
import org.highwater.state.alert.AlertQueues;
import org.highwater.state.machine.AlertState;
import org.highwater.state.message.AbsentSwitches;
import org.highwater.state.message.AlertProgress;
import org.highwater.state.message.AlertRule;
import org.highwater.state.message.ChangeAlertRule;
import org.highwater.state.message.Command;
import org.highwater.state.model.StoredQuery;

/** Alert rules, which operators add, and what they have raised. */
final class Alerts {
  /** A minute, which is longer than a revision can take. */
  private static final int DEFAULT_HOLD_DOWN_EPOCHS = 12;

  private final Backend backend;

  Alerts(Backend backend) {
    this.backend = backend;
  }

  /** As last saved, which is within an epoch of any alert firing or being resolved. */
  Reply firing(Call call) {
    if (call.parameters().getAll("state").stream().anyMatch(state -> !state.equals("firing"))) {
      throw Problem.malformed(
          "state", "must be firing; GET /v1/incidents has the alerts that are resolved");
    }
    backend.catchUp();
    AlertState alerts = backend.state().alerts();
    return ArrayReply.of(
        "alerts", alerts.rules().stream().flatMap(rule -> firing(rule).stream()).iterator());
  }

  private List<ObjectNode> firing(AlertRule rule) {
    return backend
        .state()
        .queries()
        .find(rule.getQuery())
        .map(
            query ->
                Payloads.firing(
                    rule,
                    Payloads.queryOf(query),
                    backend.state(),
                    backend.log().cluster().orElse("")))
        .orElse(List.of());
  }

  Reply rules(Call call) {
    backend.catchUp();
    return ArrayReply.of(
        "rules", backend.state().alerts().rules().stream().map(this::view).iterator());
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
            "hold_down_epochs",
            "succeeds",
            "replaces",
            "paused");
    StoredQuery query = Queries.find(backend, body.text("query"));
    if (query.isFollowUp()) {
      throw new Problem(
          Problem.Kind.CONFLICT,
          QueryIds.of(query.number())
              + " is an incident's follow-up, which ends within minutes and would take the rule"
              + " with it; submit its text as a query of your own, and add the rule to that");
    }
    AlertRule.Builder rule =
        AlertRule.newBuilder()
            .setDestination(body.text("destination"))
            .setOnKeys(body.flag("on_keys", true))
            .setOnDegraded(body.flag("on_degraded", true))
            .setForEpochs(body.count("for_epochs", 1))
            .setHoldDownEpochs(body.count("hold_down_epochs", DEFAULT_HOLD_DOWN_EPOCHS))
            .setQuery(query.number());
    if (!rule.getOnKeys() && !rule.getOnDegraded()) {
      throw Problem.malformed("on_keys", "either this or on_degraded must be true");
    }
    backend.catchUp();
    if (body.json().has("replaces")) {
      return replace(call, body, rule.setNumber(numberOf(body.text("replaces"))));
    }
    if (body.json().has("paused")) {
      throw Problem.malformed("paused", "is only for a rule that replaces another");
    }
    rule.setFirstEpoch(
        backend.routeRules().checkNewRule(rule.clone().setOwner(call.token().getOwner()).build()));
    if (body.json().has("succeeds")) {
      rule.setSucceeds(numberOf(body.text("succeeds")));
    }
    // Without it the log would compare rules as its first release did.
    rule.setAbsent(AbsentSwitches.getDefaultInstance());
    Command.Builder command = Command.newBuilder().setAddAlertRule(rule);
    AlertRule saved = backend.change(call, command).getAlertRule();
    ObjectNode json = backend.firstReply(call, command, () -> added(saved));
    return Reply.json(json).withStatus(201);
  }

  private ObjectNode added(AlertRule saved) {
    ObjectNode json = view(saved);
    backend
        .state()
        .alerts()
        .destination(saved.getDestination())
        .filter(AlertState::announcesRoutes)
        .ifPresent(_ -> json.put("wait_epochs", saved.getForEpochs()));
    return json;
  }

  private Reply replace(Call call, RequestBody body, AlertRule.Builder rule) {
    if (body.json().has("succeeds")) {
      throw Problem.malformed("succeeds", "cannot be given together with replaces");
    }
    if (backend.state().wireVersion() < AlertState.CHANGES_FROM_WIRE_VERSION) {
      throw new Problem(
          Problem.Kind.CONFLICT, "a rule can be changed only after 'highwater upgrade finalize'");
    }
    ChangeAlertRule.Builder change = ChangeAlertRule.newBuilder().setRule(rule);
    if (body.json().has("paused")) {
      change.setPaused(body.flag("paused", false));
    }
    Command.Builder command = Command.newBuilder().setChangeAlertRule(change);
    AlertRule saved = backend.change(call, command).getAlertRule();
    return Reply.json(backend.firstReply(call, command, () -> view(saved))).withStatus(201);
  }

  Reply removeRule(Call call) {
    String id = call.pathParameter("id");
    backend.change(call, Command.newBuilder().setRemoveAlertRule(numberOf(id)));
    return Reply.json(Json.object().put("id", id));
  }

  private static long numberOf(String id) {
    if (!id.matches("a-[1-9][0-9]{0,17}")) {
      throw new Problem(Problem.Kind.NOT_FOUND, "no alert rule " + id);
    }
    return Long.parseLong(id.substring(2));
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
            .put("firing", AlertState.firingIn(progress).size())
            .put("queued", AlertQueues.lengthOf(backend.state().alerts().queueOf(rule)));
    json.put("gets_early_notices", getsEarlyNotices(backend, rule));
    List<String> objections = backend.routeRules().objectionsTo(rule);
    if (!objections.isEmpty()) {
      json.put("unsafe", String.join(", and ", objections));
    }
    if (standing && AlertState.isPaused(rule)) {
      json.put("paused", true)
          .put("trouble", "it is paused, and raises no new key until 'query apply' has finished");
    }
    return progress.getDeliveryError().isEmpty()
        ? json
        : json.put("trouble", progress.getDeliveryError());
  }

  static boolean getsEarlyNotices(Backend backend, AlertRule rule) {
    return AlertState.isStanding(rule)
        && rule.getOnKeys()
        && rule.getForEpochs() <= 1
        && backend
            .state()
            .queries()
            .find(rule.getQuery())
            .filter(query -> query.isStanding() && query.planned().givesNotices())
            .isPresent();
  }
}
