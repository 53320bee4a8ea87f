package org.highwater.coordinator.api.query;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.highwater.coordinator.api.call.Backend;
import org.highwater.coordinator.api.call.Call;
import org.highwater.coordinator.api.call.Json;
import org.highwater.coordinator.api.call.Problem;
import org.highwater.coordinator.api.call.Reply;
import org.highwater.coordinator.api.call.Work;
import org.highwater.coordinator.overview.Panel;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.plan.ListVersion;
import org.highwater.core.query.Filter;
import org.highwater.core.query.QueryIds;
import org.highwater.core.query.QueryRequest;
import org.highwater.language.QueryText;
import org.highwater.state.machine.QueryState;
import org.highwater.state.message.Command;
import org.highwater.state.message.Outcome;
import org.highwater.state.model.StoredQuery;

/** Turns the overview on and off, and names its queries. Every request may be repeated. */
public final class Overview {
  private static final String DEFAULT_CUSTOMERS = "customers";

  private final Backend backend;

  public Overview(Backend backend) {
    this.backend = backend;
  }

  public Reply show(Call call) {
    backend.catchUp();
    return view(Map.of());
  }

  /** Submits, as the caller, each panel's query that does not stand. One may be refused alone. */
  public Reply turnOn(Call call) {
    return backend.onceTrafficIsKnown(List.of(Filter.ALL), Work.PLANNING, () -> submitAll(call));
  }

  private Reply submitAll(Call call) {
    backend.catchUp();
    Assessment.requireDiskRoom(backend);
    String named = call.parameters().get("customers");
    if (named != null && !hasList(named)) {
      throw Problem.malformed("customers", "there is no prefix list of that name");
    }
    String customers = named == null ? DEFAULT_CUSTOMERS : named;
    Panel.CUSTOMERS
        .standingIn(queries())
        .filter(query -> named != null && !query.planned().uses(named))
        .forEach(query -> cancel(call, query));
    Map<Panel, String> refusals = new EnumMap<>(Panel.class);
    for (Panel panel : Panel.values()) {
      if (panel != Panel.CUSTOMERS || hasList(customers)) {
        submit(call, panel, panel.request(customers)).ifPresent(why -> refusals.put(panel, why));
      }
    }
    List<StoredQuery> standing = standing();
    if (standing.isEmpty()) {
      throw new Problem(Problem.Kind.DOES_NOT_FIT, String.valueOf(refusals.get(Panel.BITS)));
    }
    return backend.onceSwitchesHave(
        standing.stream().anyMatch(query -> Queries.needsLists(backend, query.number())),
        () ->
            standing.stream().allMatch(this::isConfirmed)
                ? Optional.of(view(refusals))
                : Optional.empty());
  }

  public Reply turnOff(Call call) {
    backend.catchUp();
    standing().forEach(query -> cancel(call, query));
    return view(Map.of());
  }

  /** Returns why it was refused. A refusal stays out of the log, where it would use up the key. */
  private Optional<String> submit(Call call, Panel panel, QueryRequest request) {
    long firstVersion = backend.state().catalog().plan().version();
    for (int round = 0; round < Assessment.ROUNDS; round++) {
      String key = panel.nextKey(queries());
      if (panel.firstIn(queries()).isPresent()) {
        return Optional.empty();
      }
      Catalog catalog = backend.state().catalog();
      Assessment assessment =
          new Assessment(
              backend,
              backend::admissionWithFreshStats,
              request,
              OptionalLong.empty(),
              queries().allowanceOf(call.token()),
              catalog);
      if (!assessment.fitsBudgetsAndQuota()) {
        return Optional.of(assessment.explanation().path("detail").asText());
      }
      Outcome outcome =
          backend.request(
              call, assessment.command(key, round, firstVersion).setAwaitsSwitches(true));
      backend.catchUp();
      if (outcome.getCode() != Outcome.Code.CAPACITY_CHANGED
          && panel.firstIn(queries()).isEmpty()) {
        return Optional.of(outcome.getDetail());
      }
    }
    throw new Problem(Problem.Kind.UNAVAILABLE, "other queries kept taking the room");
  }

  private void cancel(Call call, StoredQuery query) {
    Problem.unlessDone(backend.request(call, Command.newBuilder().setCancel(query.number())));
    backend.catchUp();
  }

  private Reply view(Map<Panel, String> refusals) {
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
    return Reply.json(json);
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
