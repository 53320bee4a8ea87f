package org.highwater.cli.query;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.highwater.cli.apply.Handover;
import org.highwater.cli.exit.CommandException;
import org.highwater.client.HighwaterClient;
import org.highwater.client.ProblemException;
import org.highwater.client.Request;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.Query;
import org.highwater.core.query.QueryRequest;
import org.highwater.core.route.RouteAction;
import org.jspecify.annotations.Nullable;

/**
 * What it takes to leave exactly the wanted query standing under one name. Its steps are ordered so
 * that, wherever they are interrupted, applying again finishes the job.
 *
 * @param wanted null if none should be left
 * @param kept the standing query that is as wanted, or can be edited to be; null if there is none
 * @param stale the other standing queries with that name
 */
record Change(@Nullable QueryRequest wanted, @Nullable JsonNode kept, List<JsonNode> stale) {
  static Change of(@Nullable QueryRequest wanted, List<JsonNode> standing) {
    JsonNode kept =
        standing.stream()
            .filter(query -> isAsWanted(query, wanted))
            .findFirst()
            .or(
                () ->
                    standing.stream()
                        .filter(
                            query -> wanted != null && queryOf(query).canBeEditedTo(wanted.draft()))
                        .findFirst())
            .orElse(null);
    return new Change(
        wanted, kept, standing.stream().filter(query -> !query.equals(kept)).toList());
  }

  /** What the file leaves out stays as it is only if admission chose it. */
  private static boolean isAsWanted(JsonNode standing, @Nullable QueryRequest wanted) {
    if (wanted == null || !wanted.completedLike(queryOf(standing)).equals(queryOf(standing))) {
      return false;
    }
    QueryRequest saved = requestOf(standing);
    // A coordinator of 0.2.0 does not say what it chose.
    return !standing.has("chosen")
        || (saved.leavesThreshold() == wanted.leavesThreshold()
            && saved.leavesEpsilon() == wanted.leavesEpsilon());
  }

  private static Query queryOf(JsonNode standing) {
    return QueryJson.parse(standing.path("query"));
  }

  private static QueryRequest requestOf(JsonNode standing) {
    List<String> chosen = standing.path("chosen").valueStream().map(JsonNode::asText).toList();
    return new QueryRequest(
        queryOf(standing), chosen.contains("threshold"), chosen.contains("epsilon"));
  }

  /** The ids of the queries that are to go, and that keep a series. */
  List<String> endedSeries() {
    return stale.stream()
        .filter(query -> query.path("query").has("keep_days"))
        .map(query -> query.path("id").asText())
        .toList();
  }

  @Nullable String keptId() {
    return kept == null ? null : kept.path("id").asText();
  }

  /** That of a query which is to go; null if there is none. */
  @Nullable String staleId() {
    return stale.isEmpty() ? null : staleIds().getFirst();
  }

  boolean isEdit() {
    return kept != null && !isAsWanted(kept, wanted);
  }

  /** Whether the one standing query is as wanted, or only needs an edit. */
  boolean staysInPlace() {
    return kept != null && stale.isEmpty();
  }

  boolean isAddition() {
    return kept == null && stale.isEmpty();
  }

  void undoEdit(HighwaterClient client) {
    JsonNode before = requireNonNull(kept);
    client.edit(before.path("id").asText(), QueryJson.patchTo(requestOf(before)));
  }

  boolean isNeeded() {
    return kept == null || isEdit() || !stale.isEmpty();
  }

  /** An edit is a {@code replace} too, but one that keeps the id. */
  String action() {
    if (wanted == null) {
      return "cancel";
    }
    return isEdit() || !stale.isEmpty() ? "replace" : kept == null ? "add" : "keep";
  }

  /**
   * What becomes of the query's alert rules; null if there is nothing to say.
   *
   * @throws CommandException as {@link #carryOut} does
   */
  @Nullable String consequence(HighwaterClient client, String owner) {
    if (stale.isEmpty()) {
      return isEdit() ? "edited in place" : null;
    }
    List<JsonNode> rules = wanted == null ? staleRules(client) : rulesToMove(client, owner);
    return rules.isEmpty()
        ? null
        : (wanted == null ? "ends " : "restarts ")
            + String.join(", ", rules.stream().map(Change::describe).toList());
  }

  static String describe(JsonNode rule) {
    return "%s's alert rule %s to %s"
        .formatted(
            rule.path("owner").asText(),
            rule.path("id").asText(),
            rule.path("destination").asText());
  }

  /**
   * Returns the id of the query that now stands; null if none does.
   *
   * @param owner the caller's
   * @param settingsOf gives the settings with which a rule goes on to a replacement, if it does
   * @throws CommandException if another owner has an alert rule on a query that is to be replaced
   */
  @Nullable String carryOut(
      HighwaterClient client, String owner, Function<JsonNode, Optional<ObjectNode>> settingsOf) {
    if (wanted == null) {
      staleIds().forEach(client::cancel);
      return null;
    }
    // Nothing is changed for a replacement that must be refused.
    rulesToMove(client, owner);
    JsonNode successor = kept == null ? client.submit(wanted, null).json() : kept;
    String id = successor.path("id").asText();
    long fromEpoch =
        isEdit()
            ? client.edit(id, QueryJson.patchTo(wanted)).fromEpoch()
            : successor.path("first_epoch").asLong();
    if (stale.isEmpty()) {
      return id;
    }
    try {
      moveRules(client, owner, id, fromEpoch, settingsOf);
    } catch (ProblemException | CommandException refusal) {
      if (kept == null) {
        client.cancel(id);
      }
      throw refusal;
    }
    staleIds().forEach(client::cancel);
    return id;
  }

  /** Returns once the old queries can be cancelled with no epoch unanswered or unwatched. */
  private void moveRules(
      HighwaterClient client,
      String owner,
      String id,
      long fromEpoch,
      Function<JsonNode, Optional<ObjectNode>> settingsOf) {
    Handover handover = new Handover(client, requireNonNull(wanted).draft(), fromEpoch);
    for (JsonNode rule : rulesToMove(client, owner)) {
      settingsOf
          .apply(rule)
          .ifPresent(copy -> handover.add(copy.put("query", id).set("succeeds", rule.path("id"))));
    }
    handover.await(() -> firingOn(client, staleIds()), () -> firingOn(client, List.of(id)));
    // Another owner may have added a rule meanwhile.
    rulesToMove(client, owner);
  }

  /**
   * Rules end with their query, and a new key or measure must not switch an alert off. Another
   * owner's rule cannot move: a copy would be the caller's, and {@code mitigate} obeys by owner.
   */
  private List<JsonNode> rulesToMove(HighwaterClient client, String owner) {
    List<JsonNode> rules = staleRules(client);
    for (JsonNode rule : rules) {
      if (!rule.path("owner").asText().equals(owner)) {
        throw new CommandException(
            "%s has the alert rule %s on %s. Have it removed first, and added again to the new query."
                .formatted(
                    rule.path("owner").asText(),
                    rule.path("id").asText(),
                    rule.path("query").asText()));
      }
      requireRoutesFor(client, rule);
    }
    return rules;
  }

  /** The coordinator refuses the same, but only once the new query stands. */
  private void requireRoutesFor(HighwaterClient client, JsonNode rule) {
    for (JsonNode to : client.call(Request.get("/v1/alerts/destinations")).path("destinations")) {
      for (RouteAction action : RouteAction.values()) {
        if (wanted != null
            && to.path("name").equals(rule.path("destination"))
            && action.name().equalsIgnoreCase(to.path("kind").asText())) {
          List<String> objections = action.objectionsTo(wanted);
          if (!objections.isEmpty()) {
            throw new CommandException(
                describe(rule)
                    + " could get no routes, since "
                    + String.join(", and ", objections));
          }
        }
      }
    }
  }

  private static int firingOn(HighwaterClient client, List<String> queries) {
    return rulesOn(client, queries).stream().mapToInt(rule -> rule.path("firing").asInt()).sum();
  }

  List<JsonNode> staleRules(HighwaterClient client) {
    return rulesOn(client, staleIds());
  }

  private static List<JsonNode> rulesOn(HighwaterClient client, List<String> queries) {
    return queries.isEmpty()
        ? List.of()
        : client
            .call(Request.get("/v1/alerts/rules"))
            .path("rules")
            .valueStream()
            .filter(rule -> queries.contains(rule.path("query").asText()))
            .filter(rule -> rule.path("state").asText().equals("standing"))
            .toList();
  }

  private List<String> staleIds() {
    return stale.stream().map(query -> query.path("id").asText()).toList();
  }
}
