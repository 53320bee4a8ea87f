package org.highwater.coordinator.api.query;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.highwater.coordinator.api.call.Problem;
import org.highwater.core.list.PrefixList;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Query;
import org.highwater.core.query.QueryIds;
import org.highwater.core.query.QueryRequest;
import org.highwater.core.route.RouteAction;
import org.highwater.state.alert.Destination;
import org.highwater.state.alert.RuleOwnership;
import org.highwater.state.machine.AlertState;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.message.AlertDestination;
import org.highwater.state.message.AlertRule;
import org.highwater.state.message.Role;
import org.highwater.state.message.Token;
import org.highwater.state.model.QueryVersion;
import org.highwater.state.model.StoredQuery;

/**
 * Refuses, with a 409, any change that would make a rule which announces routes unsafe or useless.
 * The query of such a rule must suit its {@link RouteAction}. The rule's owner must also own that
 * query and its lists, because {@code highwater mitigate} obeys a rule for its owner's sake.
 *
 * <p>A stored rule from an earlier release may break these conditions. It keeps its routes, but no
 * change may add to its faults, and the other owners cannot change what it reads.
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

  private final ClusterState state;

  public RouteRules(ClusterState state) {
    this.state = state;
  }

  /**
   * Returns the first epoch whose answer the rule may read, or 0 for any. An edit that has made the
   * query safe takes a few seconds to come into force.
   */
  public long checkNewRule(AlertRule rule) {
    RouteRule one =
        state
            .alerts()
            .destination(rule.getDestination())
            .flatMap(to -> find(rule, to))
            .orElse(null);
    if (one == null) {
      return 0;
    }
    long firstEpoch = 0;
    for (QueryVersion version : one.stored().versions()) {
      List<String> objections = objections(one, version.request());
      if (version.planned().lastEpoch() == PlannedQuery.STANDING) {
        refuseIfAny(rule, objections);
      } else if (!objections.isEmpty()) {
        firstEpoch = version.planned().lastEpoch() + 1;
      }
    }
    return firstEpoch;
  }

  /** A destination that keeps its kind can always get a new address or secret. */
  public void checkDestination(AlertDestination next) {
    Optional<AlertDestination> present = state.alerts().destination(next.getName());
    if (present.filter(one -> one.getKind() != next.getKind()).isPresent()) {
      state.alerts().rules().stream()
          .filter(rule -> AlertState.isStanding(rule))
          .filter(rule -> rule.getDestination().equals(next.getName()))
          .forEach(rule -> check(rule, next));
    }
  }

  void checkEdit(StoredQuery stored, QueryRequest edited, Token editor) {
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
  public void checkImport(String name, PrefixList content, Token importer) {
    if (state
        .queries()
        .lists()
        .find(name)
        .filter(list -> list.mayBeChangedBy(importer) && !list.has(content))
        .isPresent()) {
      all()
          .filter(one -> one.query().listNames().contains(name))
          .forEach(one -> requireRightToSteer(one.rule(), importer));
    }
  }

  /** Why this stored rule would be refused if it were added now. */
  public List<String> objectionsTo(AlertRule rule) {
    return find(rule).map(one -> objections(one, one.request())).orElse(List.of());
  }

  /** An upgrade is finished only once no rule holds up another owner's edits and imports. */
  public void checkOwnersOfAll() {
    List<String> faults =
        all()
            .flatMap(
                one ->
                    ownersObjections(one, one.query()).stream()
                        .map(why -> nameOf(one.rule()) + " announces routes, but " + why))
            .toList();
    if (!faults.isEmpty()) {
      throw new Problem(
          Problem.Kind.CONFLICT,
          String.join("; ", faults)
              + ". Give each rule a query and lists of its own owner, or remove it");
    }
  }

  private Stream<RouteRule> all() {
    return state.alerts().rules().stream().flatMap(rule -> find(rule).stream());
  }

  private Optional<RouteRule> find(AlertRule rule) {
    return state
        .alerts()
        .destination(rule.getDestination())
        .filter(to -> AlertState.isStanding(rule))
        .flatMap(to -> find(rule, to));
  }

  private Optional<RouteRule> find(AlertRule rule, AlertDestination to) {
    Optional<StoredQuery> query =
        state.queries().find(rule.getQuery()).filter(StoredQuery::isStanding);
    return Destination.of(to)
        .routes()
        .flatMap(action -> query.map(stored -> new RouteRule(rule, action, stored)));
  }

  private void check(AlertRule rule, AlertDestination to) {
    find(rule, to).ifPresent(one -> refuseIfAny(rule, objections(one, one.request())));
  }

  private List<String> objections(RouteRule one, QueryRequest request) {
    List<String> objections = new ArrayList<>(one.action().objectionsTo(request));
    objections.addAll(ownersObjections(one, request.draft()));
    return objections;
  }

  private List<String> ownersObjections(RouteRule one, Query query) {
    return RuleOwnership.objections(
        one.rule().getOwner(), one.stored().owner(), query, state.queries().lists()::find);
  }

  private static void refuseIfAny(AlertRule rule, List<String> objections) {
    if (!objections.isEmpty()) {
      throw new Problem(
          Problem.Kind.CONFLICT,
          "%s could get no routes from %s, since %s"
              .formatted(nameOf(rule), rule.getDestination(), String.join(", and ", objections)));
    }
  }

  private static void requireRightToSteer(AlertRule rule, Token token) {
    if (token.getRole() != Role.ADMINISTRATOR && !token.getOwner().equals(rule.getOwner())) {
      throw new Problem(
          Problem.Kind.CONFLICT,
          ("this would change what %s drops at %s. That rule belongs to %s, and is from an earlier"
                  + " release: have it moved to a query and lists of that owner, or ask an"
                  + " administrator to make this change")
              .formatted(nameOf(rule), rule.getDestination(), rule.getOwner()));
    }
  }

  private static String nameOf(AlertRule rule) {
    String name =
        rule.getNumber() == 0 ? "a rule" : "the rule " + AlertState.idOf(rule.getNumber());
    return name + " on " + QueryIds.of(rule.getQuery());
  }
}
