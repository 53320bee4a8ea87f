package org.highwater.state.alert;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Query;
import org.highwater.core.query.QueryIds;
import org.highwater.core.query.QueryRequest;
import org.highwater.core.route.RouteAction;
import org.highwater.state.message.AlertDestination;
import org.highwater.state.message.AlertRule;
import org.highwater.state.message.Role;
import org.highwater.state.message.Token;
import org.highwater.state.model.QueryVersion;
import org.highwater.state.model.StoredList;
import org.highwater.state.model.StoredQuery;

/**
 * Refuses any change that would make a rule which announces routes unsafe or useless. The query of
 * such a rule must suit its {@link RouteAction}. The rule's owner must also own that query and its
 * lists, because {@code highwater mitigate} obeys a rule for its owner's sake.
 *
 * <p>The state machine makes these checks, so two changes that are each safe cannot pass each
 * other. The API makes them first, to foretell a refusal. A rule from an earlier release or from a
 * backup may break the conditions. Its routes then await approval, no change may add to its faults,
 * and the other owners cannot change what it reads.
 */
public final class RouteRules {
  private record RouteRule(AlertRule rule, RouteAction action, StoredQuery stored) {
    Query query() {
      return stored.newest().query();
    }

    QueryRequest request() {
      return stored.newest().request();
    }
  }

  private final Supplier<List<AlertRule>> standingRules;
  private final Function<String, Optional<AlertDestination>> destinations;
  private final LongFunction<Optional<StoredQuery>> queries;
  private final Function<String, Optional<StoredList>> lists;
  private final Function<String, RuntimeException> conflict;

  /**
   * @param conflict makes what a refusal throws, from its reason
   */
  public RouteRules(
      Supplier<List<AlertRule>> standingRules,
      Function<String, Optional<AlertDestination>> destinations,
      LongFunction<Optional<StoredQuery>> queries,
      Function<String, Optional<StoredList>> lists,
      Function<String, RuntimeException> conflict) {
    this.standingRules = standingRules;
    this.destinations = destinations;
    this.queries = queries;
    this.lists = lists;
    this.conflict = conflict;
  }

  /**
   * Returns the first epoch whose answer the rule may read, or 0 for any. Changes take a few
   * seconds to come into force, and a rule for routes is not meant for what they replace.
   */
  public long checkNewRule(AlertRule rule) {
    RouteRule one = find(rule).orElse(null);
    if (one == null) {
      return 0;
    }
    for (QueryVersion version : one.stored().versions()) {
      if (version.planned().lastEpoch() == PlannedQuery.STANDING) {
        refuseIfAny(rule, objections(one, version.request()));
      }
    }
    return settledEpoch(rule);
  }

  /**
   * The first epoch after a pause. A prefix's route rests on its owner's other queries for
   * destinations too, so those must have begun and settled as well.
   */
  public long resumedEpoch(AlertRule rule, Collection<StoredQuery> all) {
    boolean isWide = find(rule).filter(one -> one.query().listsDestinationPrefixes()).isPresent();
    return all.stream()
        .filter(other -> isWide && other.number() != rule.getQuery() && other.isStanding())
        .filter(other -> other.owner().equals(rule.getOwner()))
        .map(StoredQuery::newest)
        .filter(newest -> newest.query().listsDestinations())
        .mapToLong(newest -> withItsLists(newest.query(), newest.planned().firstEpoch()))
        .reduce(settledEpoch(rule), Math::max);
  }

  /** The first epoch in which the newest versions of the rule's query and lists all hold. */
  private long settledEpoch(AlertRule rule) {
    QueryVersion newest = queries.apply(rule.getQuery()).map(StoredQuery::newest).orElse(null);
    if (newest == null) {
      return 0;
    }
    // A first version's first epoch may yet be brought forward, and no answer comes before it.
    long edited = newest.planned().queryVersion() == 1 ? 0 : newest.planned().firstEpoch();
    return withItsLists(newest.query(), edited);
  }

  private long withItsLists(Query query, long epoch) {
    return query.listNames().stream()
        .flatMap(name -> lists.apply(name).stream())
        .mapToLong(list -> list.version().firstEpoch())
        .reduce(epoch, Math::max);
  }

  /**
   * Why routes from this epoch's answer could drop the wrong traffic, whatever the rule's
   * destination is declared to be. Such routes await approval.
   */
  public List<String> hazardsOf(AlertRule rule, long epoch) {
    return queries
        .apply(rule.getQuery())
        .map(
            stored -> {
              QueryRequest request = stored.versionAt(epoch).request();
              List<String> hazards = new ArrayList<>(RouteAction.hazardsOf(request));
              hazards.addAll(strangersIn(rule, stored, request.draft()));
              return hazards;
            })
        .orElse(List.of());
  }

  /** A destination that keeps its kind can always get a new address or secret. */
  public void checkDestination(AlertDestination next) {
    Optional<AlertDestination> present = destinations.apply(next.getName());
    if (present.filter(one -> one.getKind() != next.getKind()).isPresent()) {
      standingRules.get().stream()
          .filter(rule -> rule.getDestination().equals(next.getName()))
          .forEach(rule -> check(rule, next));
    }
  }

  public void checkEdit(StoredQuery stored, QueryRequest edited, Token editor) {
    for (RouteRule one : all().filter(one -> one.stored().number() == stored.number()).toList()) {
      List<String> added = objections(one, edited);
      added.removeAll(objections(one, one.request()));
      refuseIfAny(one.rule(), added);
      if (stored.mayBeChangedBy(editor)
          && !edited.draft().withName(one.query().name()).equals(one.query())) {
        requireRightToSteer(one.rule(), editor);
      }
    }
  }

  /** It refuses only for a stored rule that reads another owner's list. */
  public void checkImport(String name, ByteBuffer encoded, Token importer) {
    if (lists
        .apply(name)
        .filter(list -> list.mayBeChangedBy(importer) && !list.has(encoded))
        .isPresent()) {
      all()
          .filter(one -> one.query().listNames().contains(name))
          .forEach(one -> requireRightToSteer(one.rule(), importer));
    }
  }

  /** Why this stored rule would be refused if it were added now. */
  public List<String> objectionsTo(AlertRule rule) {
    return find(rule)
        .filter(one -> rule.getLastEpoch() == PlannedQuery.STANDING)
        .map(one -> objections(one, one.request()))
        .orElse(List.of());
  }

  /** An upgrade is finished only once no rule holds up another owner's edits and imports. */
  public void checkOwnersOfAll() {
    List<String> faults =
        all()
            .flatMap(
                one ->
                    ownersObjections(one.rule(), one.stored(), one.query()).stream()
                        .map(why -> nameOf(one.rule()) + " announces routes, but " + why))
            .toList();
    if (!faults.isEmpty()) {
      throw conflict.apply(
          String.join("; ", faults)
              + ". Give each rule a query and lists of its own owner, or remove it");
    }
  }

  private Stream<RouteRule> all() {
    return standingRules.get().stream().flatMap(rule -> find(rule).stream());
  }

  private Optional<RouteRule> find(AlertRule rule) {
    return destinations.apply(rule.getDestination()).flatMap(to -> find(rule, to));
  }

  private Optional<RouteRule> find(AlertRule rule, AlertDestination to) {
    Optional<StoredQuery> query = queries.apply(rule.getQuery()).filter(StoredQuery::isStanding);
    return Destination.of(to)
        .routes()
        .flatMap(action -> query.map(stored -> new RouteRule(rule, action, stored)));
  }

  private void check(AlertRule rule, AlertDestination to) {
    find(rule, to).ifPresent(one -> refuseIfAny(rule, objections(one, one.request())));
  }

  private List<String> objections(RouteRule one, QueryRequest request) {
    List<String> objections = new ArrayList<>(one.action().objectionsTo(request));
    objections.addAll(strangersIn(one.rule(), one.stored(), request.draft()));
    return objections;
  }

  /** Who else, besides the administrators, could decide what the rule drops. */
  private List<String> strangersIn(AlertRule rule, StoredQuery stored, Query query) {
    List<String> objections = new ArrayList<>(ownersObjections(rule, stored, query));
    if (stored.isOfTheOverview()) {
      objections.add(
          "the query is the overview's, whose threshold the leader chooses (add one of your own)");
    }
    return objections;
  }

  private List<String> ownersObjections(AlertRule rule, StoredQuery stored, Query query) {
    return RuleOwnership.objections(rule.getOwner(), stored.owner(), query, lists);
  }

  private void refuseIfAny(AlertRule rule, List<String> objections) {
    if (!objections.isEmpty()) {
      throw conflict.apply(
          "%s could get no routes from %s, since %s"
              .formatted(nameOf(rule), rule.getDestination(), String.join(", and ", objections)));
    }
  }

  private void requireRightToSteer(AlertRule rule, Token token) {
    if (token.getRole() != Role.ADMINISTRATOR && !token.getOwner().equals(rule.getOwner())) {
      throw conflict.apply(
          ("this would change what %s drops at %s. That rule belongs to %s, and is from an earlier"
                  + " release: have it moved to a query and lists of that owner, or ask an"
                  + " administrator to make this change")
              .formatted(nameOf(rule), rule.getDestination(), rule.getOwner()));
    }
  }

  private static String nameOf(AlertRule rule) {
    String name = rule.getNumber() == 0 ? "a rule" : "the rule " + RuleIds.of(rule.getNumber());
    return name + " on " + QueryIds.of(rule.getQuery());
  }
}
