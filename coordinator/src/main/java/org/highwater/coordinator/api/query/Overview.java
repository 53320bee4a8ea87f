package org.highwater.coordinator.api.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.highwater.admission.decision.Admission;
import org.highwater.coordinator.api.call.Backend;
import org.highwater.coordinator.api.call.Call;
import org.highwater.coordinator.api.call.Continued;
import org.highwater.coordinator.api.call.Json;
import org.highwater.coordinator.api.call.Problem;
import org.highwater.coordinator.api.call.Reply;
import org.highwater.coordinator.api.call.Work;
import org.highwater.coordinator.overview.Panel;
import org.highwater.core.plan.ListVersion;
import org.highwater.core.query.QueryIds;
import org.highwater.language.QueryText;
import org.highwater.state.machine.BatchDraft;
import org.highwater.state.machine.QueryState;
import org.highwater.state.message.Command;
import org.highwater.state.message.Outcome;
import org.highwater.state.message.TurnOverviewOn;
import org.highwater.state.model.StoredQuery;
import org.highwater.state.submit.CommandSubmitter;
import org.jspecify.annotations.Nullable;

/** Turns the overview on and off, each by one command in the log, and names its queries. */
public final class Overview {
  private static final String DEFAULT_CUSTOMERS = "customers";

  private final Backend backend;

  public Overview(Backend backend) {
    this.backend = backend;
  }

  public Reply show(Call call) {
    backend.catchUp();
    return Reply.json(view(Map.of()));
  }

  /** Submits, as the caller, each panel's query that does not stand. One may be refused alone. */
  public Reply turnOn(Call call) {
    String named = call.parameters().get("customers");
    // The list's name is all that tells two such requests apart.
    Call keyed = call.withBody(named == null ? new byte[0] : named.getBytes(UTF_8));
    return backend.onceTrafficIsKnown(Work.PLANNING, () -> submitAll(keyed, named));
  }

  private Reply submitAll(Call call, @Nullable String named) {
    backend.requireUpgradeFromWire9();
    Command.Builder command =
        Command.newBuilder()
            .setAwaitsSwitches(true)
            .setTurnOverviewOn(TurnOverviewOn.getDefaultInstance());
    Map<Panel, String> refusals = new EnumMap<>(Panel.class);
    long firstVersion = backend.state().catalog().plan().version();
    for (int round = 0; round < Assessment.ROUNDS; round++) {
      backend.catchUp();
      Optional<ObjectNode> earlier = backend.earlierReply(call, command);
      if (earlier.isPresent()) {
        return unlessAllRefused(earlier.get());
      }
      refusals.clear();
      command.setTurnOverviewOn(assess(call, named, round, firstVersion, refusals));
      Outcome outcome = backend.attempt(call, command);
      if (outcome.getCode() != Outcome.Code.CAPACITY_CHANGED) {
        Problem.unlessDone(outcome);
        backend.catchUp();
        return onceConfirmed(call, command, refusals);
      }
    }
    throw new Problem(Problem.Kind.UNAVAILABLE, "other queries kept taking the room");
  }

  /** A refusal stays out of the log, where it would use up the panel's key. */
  private TurnOverviewOn.Builder assess(
      Call call,
      @Nullable String named,
      int round,
      long firstVersion,
      Map<Panel, String> refusals) {
    Assessment.requireDiskRoom(backend);
    if (named != null && !hasList(named)) {
      throw Problem.malformed("customers", "there is no prefix list of that name");
    }
    String customers = named == null ? DEFAULT_CUSTOMERS : named;
    TurnOverviewOn.Builder on = TurnOverviewOn.newBuilder().addAllStanding(queries().overview());
    Panel.CUSTOMERS
        .standingIn(queries())
        .filter(query -> named != null && !query.planned().uses(named))
        .forEach(query -> on.addCancels(query.number()));
    BatchDraft draft =
        backend
            .state()
            .draft(call.token(), CommandSubmitter.TERMS, backend.fleet().clusterTimeMs());
    Admission admission = backend.admissionWithFreshStats().forBatch(draft.catalog());
    for (Panel panel : Panel.values()) {
      boolean stays =
          panel.standingIn(queries()).anyMatch(one -> !on.getCancelsList().contains(one.number()));
      if (stays || (panel == Panel.CUSTOMERS && !hasList(customers))) {
        continue;
      }
      Assessment assessment =
          new Assessment(
              backend,
              () -> admission,
              panel.request(customers),
              OptionalLong.empty(),
              draft.allowance(),
              draft.catalog());
      if (!assessment.fitsBudgetsAndQuota()) {
        refusals.put(panel, assessment.explanation().path("detail").asText());
        continue;
      }
      Outcome drafted =
          draft.add(assessment.command(panel.nextKey(queries()), round, firstVersion).getSubmit());
      if (drafted.getCode() == Outcome.Code.DONE) {
        on.addSubmits(draft.command().getSubmitBatch().getSubmitsList().getLast());
      } else {
        refusals.put(panel, drafted.getDetail());
      }
    }
    return on;
  }

  private Reply onceConfirmed(Call call, Command.Builder command, Map<Panel, String> refusals) {
    Reply reply =
        new Continued(
            Work.GENERAL,
            () -> unlessAllRefused(backend.firstReply(call, command, () -> view(refusals))));
    return backend.onceSwitchesHave(
        standing().stream().anyMatch(query -> Queries.needsLists(backend, query.number())),
        () -> Optional.of(reply).filter(_ -> standing().stream().allMatch(this::isConfirmed)));
  }

  private static Reply unlessAllRefused(ObjectNode view) {
    JsonNode panels = view.path("panels");
    if (!panels.isEmpty() && panels.valueStream().allMatch(panel -> panel.has("refused"))) {
      throw new Problem(Problem.Kind.DOES_NOT_FIT, panels.path(0).path("refused").asText());
    }
    return Reply.json(view);
  }

  public Reply turnOff(Call call) {
    backend.requireUpgradeFromWire9();
    backend.change(call, Command.newBuilder().setTurnOverviewOff(true));
    ObjectNode json = Json.object();
    json.putArray("panels");
    return Reply.json(json);
  }

  private ObjectNode view(Map<Panel, String> refusals) {
    ObjectNode json = Json.object();
    ArrayNode panels = json.putArray("panels");
    for (Panel panel : Panel.values()) {
      Optional<StoredQuery> query = panel.firstIn(queries()).filter(this::isConfirmed);
      if (query.isPresent()) {
        panels
            .addObject()
            .put("panel", panel.label())
            .put("id", QueryIds.of(query.get().number()))
            .put("text", QueryText.print(query.get().newest().query()));
      } else if (refusals.containsKey(panel)) {
        panels.addObject().put("panel", panel.label()).put("refused", refusals.get(panel));
      }
    }
    return json;
  }

  private List<StoredQuery> standing() {
    return Stream.of(Panel.values()).flatMap(panel -> panel.standingIn(queries())).toList();
  }

  private boolean isConfirmed(StoredQuery query) {
    return queries().findConfirmed(query.number()).isPresent();
  }

  private boolean hasList(String name) {
    return backend
        .state()
        .catalog()
        .plan()
        .newestList(name)
        .filter(ListVersion::isStanding)
        .isPresent();
  }

  private QueryState queries() {
    return backend.state().queries();
  }
}
