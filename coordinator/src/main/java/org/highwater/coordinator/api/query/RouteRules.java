package org.highwater.coordinator.api.query;

import java.util.Map;
import org.highwater.coordinator.api.call.Problem;
import org.highwater.core.query.Query;
import org.highwater.core.query.QueryIds;
import org.highwater.core.route.RouteAction;
import org.highwater.core.route.RouteRefusedException;
import org.highwater.state.machine.AlertState;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.message.AlertDestination;
import org.highwater.state.message.AlertRule;
import org.highwater.state.message.AlertRuleOrBuilder;
import org.highwater.state.message.Role;
import org.highwater.state.message.Token;
import org.highwater.state.model.StoredQuery;

/**
 * Refuses, with a 409, any change that would leave a rule without the routes that its destination
 * is there to announce. So an operator learns of it before an attack. Safety does not rest on this:
 * {@code highwater mitigate} checks every alert itself.
 */
public final class RouteRules {
  private static final Map<AlertDestination.Kind, RouteAction> ACTIONS =
      Map.of(
          AlertDestination.Kind.BLACKHOLE,
          RouteAction.BLACKHOLE,
          AlertDestination.Kind.FLOWSPEC,
          RouteAction.FLOWSPEC);

  private RouteRules() {}

  /** For a destination that is being set. */
  public static void checkDestination(ClusterState state, AlertDestination destination) {
    for (AlertRule rule : state.alerts().rules()) {
      if (AlertState.isStanding(rule) && rule.getDestination().equals(destination.getName())) {
        state
            .queries()
            .find(rule.getQuery())
            .filter(StoredQuery::isStanding)
            .ifPresent(query -> check(destination, rule, query.planned().query()));
      }
    }
  }

  /**
   * For an edit. The owner of a query need not own its rules, and must not disable them unawares.
   */
  static void checkEdit(AlertState alerts, long number, Query edited) {
    for (AlertRule rule : alerts.rules()) {
      if (AlertState.isStanding(rule) && rule.getQuery() == number) {
        alerts.destination(rule.getDestination()).ifPresent(to -> check(to, rule, edited));
      }
    }
  }

  /**
   * For an edit by an operator. {@code highwater mitigate} obeys a rule for its owner's sake, and
   * cannot see who has changed the query since. So this is the one check that it does not repeat.
   */
  static void checkEditor(AlertState alerts, StoredQuery stored, Query edited, Token editor) {
    if (editor.getRole() == Role.ADMINISTRATOR
        || !stored.mayBeChangedBy(editor)
        || !stored.isStanding()
        || listsNoMore(edited, stored.newest().query())) {
      return;
    }
    for (AlertRule rule : alerts.rules()) {
      if (AlertState.isStanding(rule)
          && rule.getQuery() == stored.number()
          && rule.getOnKeys()
          && !rule.getOwner().equals(editor.getOwner())
          && alerts
              .destination(rule.getDestination())
              .filter(AlertState::announcesRoutes)
              .isPresent()) {
        throw new Problem(
            Problem.Kind.CONFLICT,
            ("this edit could make %s's rule %s drop other traffic at %s. Ask an administrator to"
                    + " make it, or have that rule removed first and added again afterwards")
                .formatted(
                    rule.getOwner(), AlertState.idOf(rule.getNumber()), rule.getDestination()));
      }
    }
  }

  /** A looser accuracy lists keys that are further below the threshold. */
  private static boolean listsNoMore(Query edited, Query present) {
    return edited.epsilon() <= present.epsilon()
        && edited.delta() <= present.delta()
        && edited.withEpsilon(present.epsilon()).withDelta(present.delta()).asksNoMoreThan(present);
  }

  public static void check(AlertDestination destination, AlertRuleOrBuilder rule, Query query) {
    RouteAction action = ACTIONS.get(destination.getKind());
    if (action == null) {
      return;
    }
    try {
      action.check(query);
    } catch (RouteRefusedException refused) {
      throw new Problem(
          Problem.Kind.CONFLICT,
          "%s on %s could get no routes from %s, since %s"
              .formatted(
                  rule.getNumber() == 0
                      ? "a rule"
                      : "the rule " + AlertState.idOf(rule.getNumber()),
                  QueryIds.of(rule.getQuery()),
                  destination.getName(),
                  refused.getMessage()));
    }
  }
}
