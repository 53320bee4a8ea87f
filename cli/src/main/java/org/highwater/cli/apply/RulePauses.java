package org.highwater.cli.apply;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;

/**
 * Keeps a rule for routes from acting on a mixture of the old files and the new. A list, a query
 * and a rule each change with an entry of their own in the log, and each takes effect in another
 * epoch. So a rule is paused while more than one thing that it depends on changes: it keeps its
 * routes, and adds none. The pause is saved, so it outlasts an interrupted run, and the next run
 * ends it.
 */
public final class RulePauses {
  private final HighwaterClient client;
  private final String owner;
  private final List<String> pausedByThisRun = new ArrayList<>();

  public RulePauses(HighwaterClient client, String owner) {
    this.client = client;
    this.owner = owner;
  }

  /** Does so before any other change. A refusal abandons the run. */
  public void pause(List<JsonNode> rules, Report report) {
    for (JsonNode rule : rules) {
      String id = rule.path("id").asText();
      if (!rule.path("paused").asBoolean() && !report.hasRefusal()) {
        report.note("pause rule " + id + ": it keeps its routes, and adds none until this ends");
        pausedByThisRun.add(id);
        set(rule, true, report);
      }
    }
  }

  /** A rehearsal shows the rules that an earlier run has left paused. */
  public void showLeftOver(Report report) {
    paused(id -> !pausedByThisRun.contains(id))
        .forEach(rule -> report.add("rule", RuleChanges.nameOf(rule), "resume", idOf(rule)));
  }

  /**
   * Ends the pauses, unless the run has left a mixture.
   *
   * @param isAsBefore whether all of its changes were taken back
   */
  public void end(Report report, boolean isAsBefore) {
    boolean isFinished = !report.hasRefusal();
    for (JsonNode rule : paused(id -> true)) {
      if (isFinished || (isAsBefore && pausedByThisRun.contains(idOf(rule)))) {
        set(rule, false, report);
      } else {
        report.note(
            "The rule %s stays paused, and gives no new flood a route, until an apply succeeds."
                .formatted(idOf(rule)));
      }
    }
  }

  private List<JsonNode> paused(Predicate<String> hasId) {
    return RuleChanges.ownRules(client, owner).stream()
        .filter(rule -> rule.path("paused").asBoolean() && hasId.test(idOf(rule)))
        .toList();
  }

  private void set(JsonNode rule, boolean paused, Report report) {
    Request request =
        Request.post(RuleChanges.RULES, RuleChanges.replacing(rule, rule).put("paused", paused));
    report.runUnlisted("rule", RuleChanges.nameOf(rule), () -> client.call(request));
  }

  private static String idOf(JsonNode rule) {
    return rule.path("id").asText();
  }
}
