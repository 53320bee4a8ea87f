package org.highwater.coordinator.api.query;

import java.util.List;
import java.util.function.Function;
import org.highwater.coordinator.api.call.ArrayReply;
import org.highwater.coordinator.api.call.Backend;
import org.highwater.coordinator.api.call.Call;
import org.highwater.coordinator.api.call.Problem;
import org.highwater.coordinator.api.call.Reply;
import org.highwater.core.query.QueryIds;
import org.highwater.state.machine.QueryState;
import org.highwater.state.message.Command;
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
    backend.catchUp();
    PublicNames names = backend.state().queries().publicNames();
    return ArrayReply.of(
        "queries",
        confirmed().stream()
            .filter(query -> state == null || state.equals(QueryViews.state(query)))
            .filter(query -> owner == null || owner.equals(query.owner()))
            .filter(
                query -> envelope == null || backend.admission().isOutsideEnvelope(query.planned()))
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
        query ->
            Reply.json(
                QueryViews.current(
                        query, backend.state().queries().publicNames(), backend.admission())
                    .set("versions", QueryViews.versions(query))));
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
    Command.Builder cancel = Command.newBuilder().setCancel(number(call.pathParameter("id")));
    StoredQuery cancelled = StoredQuery.load(backend.change(call, cancel).getQuery());
    return Reply.json(QueryViews.cancelled(cancelled));
  }

  /** Throws a 404 or 410 only where that is certain. */
  public static StoredQuery find(Backend backend, String id) {
    long number = number(id);
    return backend
        .lookUp(() -> backend.state().queries().find(number))
        .orElseThrow(
            () ->
                backend.state().queries().isForgotten(number)
                    ? new Problem(Problem.Kind.GONE, id + " was cancelled and is past retention")
                    : unknown(id));
  }

  private static long number(String id) {
    return QueryIds.number(id).orElseThrow(() -> unknown(id));
  }

  private static Problem unknown(String id) {
    return new Problem(Problem.Kind.NOT_FOUND, "no query " + id);
  }
}
