package org.highwater.cli.mitigate;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.highwater.core.query.Prefix;
import org.highwater.core.route.RouteAction;
import org.highwater.core.route.RouteMatch;
import org.highwater.core.route.RouteRefusedException;
import org.highwater.state.message.RouteReport;

/**
 * Decides which routes an alert asks for, and whether the administrator allows them.
 *
 * @param owner whose alert rules are obeyed; any operator can send a rule to any destination
 * @param allowed a destination must lie wholly inside one of these
 * @param shortestV4 the shortest prefix length that may be dropped
 * @param bytesPerSecond what a Flowspec rule lets through at each router; 0 to discard
 * @param awaitsApproval whether routes are announced only once an operator has approved them
 */
record RoutePolicy(
    RouteAction action,
    String owner,
    List<Prefix> allowed,
    int shortestV4,
    int shortestV6,
    long bytesPerSecond,
    boolean awaitsApproval) {

  /**
   * @param alert as Alertmanager gets it
   */
  List<RouteMatch> matchesFor(JsonNode alert) throws RouteRefusedException {
    JsonNode labels = alert.path("labels");
    if (!labels.path("alertname").asText().equals("HighwaterKeyListed")) {
      throw new RouteRefusedException("it is not about a key");
    }
    if (!labels.path("owner").asText().equals(owner)) {
      throw new RouteRefusedException("its rule does not belong to " + owner);
    }
    if (!labels.has("dst_ip")) {
      throw new RouteRefusedException(RouteAction.NO_DESTINATION);
    }
    String traffic = alert.at("/annotations/traffic").asText();
    if (traffic.isEmpty()) {
      throw new RouteRefusedException(
          "it does not say which traffic was counted: its query's filter has too many values, or"
              + " the coordinators need upgrading");
    }
    List<RouteMatch> matches = action.matches(traffic);
    for (RouteMatch match : matches) {
      requireAllowed(match.destination());
    }
    return matches;
  }

  Route routeFor(RouteMatch match) throws RouteRefusedException {
    Route route = GoBgpSyntax.write(action, match);
    return bytesPerSecond == 0 ? route : route.then("rate-limit", "" + bytesPerSecond);
  }

  /** Whether these drop more than one address. */
  static boolean isWide(List<RouteMatch> matches) {
    List<Prefix> targets = matches.stream().map(RouteMatch::destination).distinct().toList();
    return targets.size() > 1 || targets.getFirst().length() < (targets.getFirst().v6() ? 128 : 32);
  }

  /**
   * What the alert's routes are to be, by what an operator has decided. They also need approval if
   * the coordinator says that they are unsafe, or if they are wide and it names no evidence, as a
   * coordinator of an earlier release never does.
   */
  RouteReport.State stateFor(JsonNode alert, boolean isWide) {
    JsonNode notes = alert.path("annotations");
    boolean waits =
        awaitsApproval || notes.has("unsafe_for_routes") || (isWide && !notes.has("proved_epoch"));
    return switch (alert.at("/annotations/decision").asText()) {
      case "approved" -> RouteReport.State.ANNOUNCED;
      case "" -> waits ? RouteReport.State.AWAITING_APPROVAL : RouteReport.State.ANNOUNCED;
      default -> RouteReport.State.WITHDRAWN;
    };
  }

  private void requireAllowed(Prefix target) throws RouteRefusedException {
    if (allowed.stream().noneMatch(one -> one.covers(target))) {
      throw new RouteRefusedException(target + " is outside the allowed prefixes");
    }
    if (target.length() < (target.v6() ? shortestV6 : shortestV4)) {
      throw new RouteRefusedException(target + " is wider than may be dropped");
    }
  }
}
