package org.highwater.coordinator.api.incident;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.highwater.coordinator.access.Secrets;
import org.highwater.coordinator.alert.Payloads;
import org.highwater.coordinator.api.call.ArrayReply;
import org.highwater.coordinator.api.call.Backend;
import org.highwater.coordinator.api.call.Call;
import org.highwater.coordinator.api.call.Json;
import org.highwater.coordinator.api.call.Problem;
import org.highwater.coordinator.api.call.Reply;
import org.highwater.coordinator.api.call.RequestBody;
import org.highwater.core.query.QueryIds;
import org.highwater.core.time.Epochs;
import org.highwater.state.machine.AlertState;
import org.highwater.state.message.AlertProgress;
import org.highwater.state.message.AlertRule;
import org.highwater.state.message.AlertTrack;
import org.highwater.state.message.Command;
import org.highwater.state.message.RouteDecision;
import org.highwater.state.message.RouteReport;
import org.highwater.state.model.RequestIds;

/**
 * The routes of firing alerts, as {@code highwater mitigate} last reported them, and operators'
 * decisions on them. A decision may name the version of the routes that its operator saw, and is
 * then refused if they have changed.
 */
public final class Mitigations {
  private record Mitigation(AlertRule rule, AlertProgress progress, AlertTrack track) {
    String id() {
      return Payloads.idOf(rule, track);
    }
  }

  private final Backend backend;

  public Mitigations(Backend backend) {
    this.backend = backend;
  }

  public Reply list(Call call) {
    call.allowOnly();
    return ArrayReply.of("mitigations", all().map(this::view).iterator());
  }

  public Reply approve(Call call) {
    return decide(call, true);
  }

  public Reply withdraw(Call call) {
    return decide(call, false);
  }

  private Reply decide(Call call, boolean approved) {
    String id = call.pathParameter("id");
    // Both decisions are one kind of command, so the verb is part of what a key stands for.
    Call keyed =
        call.withBody(
            ((approved ? "approve " : "withdraw ") + RequestIds.digestOf(call.body()))
                .getBytes(UTF_8));
    Command.Builder command =
        Command.newBuilder().setDecideRoute(RouteDecision.getDefaultInstance());
    backend.catchUp();
    Optional<ObjectNode> earlier = backend.earlierReply(keyed, command);
    if (earlier.isPresent()) {
      return Reply.json(earlier.get());
    }
    Mitigation mitigation =
        all()
            .filter(one -> one.id().equals(id))
            .findAny()
            .orElseThrow(
                () ->
                    new Problem(
                        Problem.Kind.NOT_FOUND,
                        "no mitigation " + id + "; its alert may have been resolved"));
    Optional<String> version = versionIn(call);
    Optional<RouteDecision> inForce = decisionOn(mitigation);
    // A retry finds the version changed by its own first attempt.
    boolean isRepeat =
        inForce
            .filter(saved -> saved.getApproved() == approved)
            .filter(saved -> saved.getTraffic().equals(mitigation.track().getTraffic()))
            .isPresent();
    ObjectNode now = view(mitigation);
    if (version.isPresent() && !isRepeat && !version.get().equals(now.path("version").asText())) {
      throw new Problem(
          Problem.Kind.CONFLICT,
          "these routes have changed since they were read, so nothing was done; their state is now "
              + now.path("state").asText());
    }
    boolean overrules = inForce.filter(saved -> saved.getApproved() != approved).isPresent();
    backend.change(
        keyed,
        command.setDecideRoute(
            RouteDecision.newBuilder()
                .setRule(mitigation.rule().getNumber())
                .setKey(mitigation.track().getKey())
                .setSinceEpoch(mitigation.track().getSinceEpoch())
                .setTraffic(mitigation.track().getTraffic())
                .setApproved(approved)
                .setUnlessOpposed(version.isPresent() && !overrules)));
    backend.catchUp();
    return Reply.json(backend.firstReply(keyed, command, () -> view(mitigation)));
  }

  /** The version that the caller saw, if it names one. */
  private static Optional<String> versionIn(Call call) {
    return Optional.of(call)
        .filter(any -> any.body().length > 0)
        .map(any -> RequestBody.of(any, "version"))
        .filter(body -> body.json().has("version"))
        .map(body -> body.text("version"));
  }

  private Optional<RouteDecision> decisionOn(Mitigation mitigation) {
    return backend.state().alerts().decisionOn(mitigation.rule(), mitigation.track());
  }

  private Stream<Mitigation> all() {
    backend.catchUp();
    return backend.state().alerts().rules().stream().flatMap(this::of);
  }

  /** With those whose end has yet to be delivered, since their routes may still stand. */
  private Stream<Mitigation> of(AlertRule rule) {
    AlertState alerts = backend.state().alerts();
    AlertProgress progress = alerts.progressOf(rule);
    boolean announces =
        alerts.destination(rule.getDestination()).filter(AlertState::announcesRoutes).isPresent();
    Map<String, AlertTrack> byKey = new LinkedHashMap<>();
    Stream.concat(progress.getTracksList().stream(), progress.getPresent().getTracksList().stream())
        .filter(track -> track.getFiring() && track.getKind() == AlertTrack.Kind.KEY)
        .filter(track -> announces || progress.containsRoutes(track.getKey()))
        .forEach(track -> byKey.put(track.getKey(), track));
    return byKey.values().stream().map(track -> new Mitigation(rule, progress, track));
  }

  private ObjectNode view(Mitigation mitigation) {
    AlertRule rule = mitigation.rule();
    AlertProgress progress = mitigation.progress();
    String key = mitigation.track().getKey();
    Optional<RouteReport> report = Optional.ofNullable(progress.getRoutesMap().get(key));
    ObjectNode json =
        Json.object()
            .put("id", mitigation.id())
            .put("key", key)
            .put(
                "state",
                report
                    .map(one -> IncidentViews.nameOf(one.getState()))
                    .orElse(progress.containsRefusals(key) ? "refused" : "undelivered"))
            .put("since", IncidentViews.time(Epochs.startMs(mitigation.track().getSinceEpoch())))
            .put("rule", AlertState.idOf(rule.getNumber()))
            .put("owner", rule.getOwner())
            .put("query", QueryIds.of(rule.getQuery()))
            .put("destination", rule.getDestination());
    ArrayNode routes = json.putArray("routes");
    report.ifPresent(one -> one.getRoutesList().forEach(routes::add));
    decisionOn(mitigation)
        .ifPresent(
            decision ->
                json.put("decision", decision.getApproved() ? "approved" : "withdrawn")
                    .put("decided_by", decision.getDecidedBy()));
    // An edit changes the traffic before the routes follow it.
    json.put("version", Secrets.sha256(json + mitigation.track().getTraffic()).substring(0, 16));
    String trouble = progress.getRefusalsOrDefault(key, progress.getDeliveryError());
    if (trouble.isEmpty()
        && report
            .filter(one -> one.getState() == RouteReport.State.AWAITING_APPROVAL)
            .isPresent()) {
      trouble = mitigation.track().getUnproved();
    }
    return trouble.isEmpty() ? json : json.put("trouble", trouble);
  }
}
