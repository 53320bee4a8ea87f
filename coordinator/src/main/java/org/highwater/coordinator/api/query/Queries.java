package org.highwater.coordinator.api.query;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.highwater.coordinator.api.call.ArrayReply;
import org.highwater.coordinator.api.call.Backend;
import org.highwater.coordinator.api.call.Call;
import org.highwater.coordinator.api.call.Problem;
import org.highwater.coordinator.api.call.Reply;
import org.highwater.core.query.QueryIds;
import org.highwater.state.machine.QueryState;
import org.highwater.state.message.Command;
import org.highwater.state.message.Outcome;
import org.highwater.state.model.PublicNames;
import org.highwater.state.model.StoredQuery;

/** Listing, showing and cancelling queries. */
public final class Queries {
  private final Backend backend;

  public Queries(Backend backend) {
    this.backend = backend;
  }

  public Reply list(Call call) {
    String state = call.parameters().get("state");
    String owner = call.parameters().get("owner");
    if (state != null && !state.matches("standing|cancelled")) {
      throw Problem.malformed("state", "must be standing or cancelled");
    }
    String envelope = call.parameters().get("envelope");
    if (envelope != null && !envelope.equals("outside")) {
      throw Problem.malformed("envelope", "must be outside");
    }
    String pending = call.parameters().get("pending");
    if (pending != null && !pending.equals("await")) {
      throw Problem.malformed("pending", "must be await");
    }
    backend.catchUp();
    Predicate<StoredQuery> isWanted =
        query ->
            (state == null || state.equals(QueryViews.state(query)))
                && (owner == null || owner.equals(query.owner()))
                && (envelope == null || backend.admission().isOutsideEnvelope(query.planned()));
    return pending == null
        ? listOf(isWanted)
        : backend.onceSwitchesHave(
            true,
            () -> hasPendingChange(isWanted) ? Optional.empty() : Optional.of(listOf(isWanted)));
  }

  private boolean hasPendingChange(Predicate<StoredQuery> isWanted) {
    QueryState queries = backend.state().queries();
    return queries.all().stream()
        .filter(isWanted)
        .anyMatch(
            query -> query.hasPendingEdit() || queries.findConfirmed(query.number()).isEmpty());
  }

  private Reply listOf(Predicate<StoredQuery> isWanted) {
    PublicNames names = backend.state().queries().publicNames();
    return ArrayReply.of(
        "queries",
        confirmed().stream()
            .filter(isWanted)
            .map(query -> QueryViews.current(query, names, backend.admission()))
            .iterator());
  }

  /** A pending query is not acknowledged, and has no certain first epoch to show. */
  private List<StoredQuery> confirmed() {
    QueryState queries = backend.state().queries();
    return queries.all().stream()
        .flatMap(query -> queries.findConfirmed(query.number()).stream())
        .toList();
  }

  public Reply show(Call call) {
    backend.catchUp();
    return onceConfirmed(
        backend,
        find(backend, call.pathParameter("id")).number(),
        query -> Reply.json(inFull(query)));
  }

  private ObjectNode inFull(StoredQuery query) {
    ObjectNode json =
        QueryViews.current(query, backend.state().queries().publicNames(), backend.admission());
    List<String> warnings =
        UnknownLabels.warningsFor(query.newest().query(), backend.state().catalog().plan());
    return QueryViews.withWarnings(json, warnings).set("versions", QueryViews.versions(query));
  }

  /** The reply about a saved query, once the switches have it and its first epoch is fixed. */
  static Reply onceConfirmed(Backend backend, long number, Function<StoredQuery, Reply> reply) {
    return backend.onceSwitchesHave(
        needsLists(backend, number),
        () -> backend.state().queries().findConfirmed(number).map(reply));
  }

  static boolean needsLists(Backend backend, long number) {
    return backend
        .state()
        .queries()
        .find(number)
        .filter(query -> !query.planned().query().listNames().isEmpty())
        .isPresent();
  }

  public Reply cancel(Call call) {
    String id = call.pathParameter("id");
    Outcome outcome = backend.change(call, Command.newBuilder().setCancel(number(id)));
    if (!outcome.hasQuery()) {
      // A retry's outcome can outlast its query.
      throw forgotten(id);
    }
    return Reply.json(QueryViews.cancelled(StoredQuery.load(outcome.getQuery())));
  }

  private static Problem forgotten(String id) {
    return new Problem(Problem.Kind.GONE, id + " was cancelled and is past retention");
  }

  /** Throws a 404 or 410 only where that is certain. */
  public static StoredQuery find(Backend backend, String id) {
    long number = number(id);
    return backend
        .lookUp(() -> backend.state().queries().find(number))
        .orElseThrow(
            () -> backend.state().queries().isForgotten(number) ? forgotten(id) : unknown(id));
  }

  private static long number(String id) {
    return QueryIds.number(id).orElseThrow(() -> unknown(id));
  }

  private static Problem unknown(String id) {
    return new Problem(Problem.Kind.NOT_FOUND, "no query " + id);
  }
}
