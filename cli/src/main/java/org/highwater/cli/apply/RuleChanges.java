package org.highwater.cli.apply;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.highwater.cli.apply.Manifest.Rule;
import org.highwater.cli.exit.CommandException;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.QueryRequest;
import org.highwater.core.route.RouteAction;
import org.jspecify.annotations.Nullable;

/**
 * Makes the destinations and the caller's alert rules match a {@link Manifest}. A rule is known by
 * its query and its destination. One whose settings change is added before the old one is removed,
 * and takes over the decisions on its routes. Applying again finishes an interrupted run.
 */
public final class RuleChanges {
  static final String RULES = "/v1/alerts/rules";
  private static final String DESTINATIONS = "/v1/alerts/destinations";

  private final HighwaterClient client;
  private final String owner;
  private final Manifest manifest;
  private final Report report;

  /** By a destination's name, as they would be after the changes so far. */
  private final Map<String, String> kinds = new HashMap<>();

  /** By name. One that was refused is absent, and one that a dry run would add has no id. */
  private final Map<String, Optional<String>> queryIds = new HashMap<>();

  private Map<String, QueryRequest> wantedQueries = Map.of();

  public RuleChanges(HighwaterClient client, String owner, Manifest manifest, Report report) {
    this.client = client;
    this.owner = owner;
    this.manifest = manifest;
    this.report = report;
  }

  /**
   * Changes nothing, and refuses a rule whose query or destination will not exist.
   *
   * @param wanted the files' queries, by name
   * @param pruned the names of those that will be cancelled
   * @param idOf finds a standing query that is in no file
   */
  public void findQueries(
      Map<String, QueryRequest> wanted, Set<String> pruned, UnaryOperator<String> idOf) {
    wantedQueries = wanted;
    if (!manifest.rules.isEmpty()) {
      for (JsonNode each : client.call(Request.get(DESTINATIONS)).path("destinations")) {
        kinds.put(each.path("name").asText(), each.path("kind").asText());
      }
    }
    for (Rule rule : manifest.rules) {
      if (!kinds.containsKey(rule.destination())
          && !manifest.destinations.containsKey(rule.destination())) {
        throw rule.source().get("to").wrong("no destination, saved or in the files, has this name");
      } else if (pruned.contains(rule.query())) {
        throw rule.source().wrong(rule.query() + " is in no file, so --prune would cancel it");
      } else if (!wanted.containsKey(rule.query())) {
        try {
          queryIds.computeIfAbsent(rule.query(), name -> Optional.of(idOf.apply(name)));
        } catch (CommandException e) {
          throw rule.source().wrong(String.valueOf(e.getMessage()));
        }
      }
    }
  }

  /**
   * @param id of the query that has its rules now; null if a dry run would have added the first
   */
  public void queryStands(String name, @Nullable String id) {
    queryIds.put(name, Optional.ofNullable(id));
  }

  /**
   * Adds their rows to the report, and returns the steps that save them. The coordinator says which
   * settings differ, since nobody may read a saved secret.
   */
  public List<Runnable> planDestinations() {
    List<Runnable> steps = new ArrayList<>();
    manifest.destinations.forEach(
        (name, body) -> {
          Report.Row row = report.add("destination", name, "keep", null);
          steps.add(() -> row.attempt(() -> saveDestination(name, body, row)));
        });
    return steps;
  }

  private void saveDestination(String name, ObjectNode body, Report.Row row) {
    String path = DESTINATIONS + "/" + Request.escape(name);
    JsonNode change = client.call(Request.post(path + "/explain", body));
    String action = change.path("action").asText();
    row.action(action);
    if (action.equals("replace")) {
      row.detail(
          change
              .path("changes")
              .valueStream()
              .map(JsonNode::asText)
              .collect(Collectors.joining(", ", "changes its ", "")));
    }
    if (!report.isDryRun() && !action.equals("keep")) {
      report.note(action + " destination " + name);
      client.call(Request.put(path, body));
      if (action.equals("add")) {
        row.undoBy(() -> client.call(Request.delete(path)));
      } else {
        row.isFinal();
      }
    }
    kinds.put(name, body.path("kind").asText());
  }

  /** A rule of the files, and the standing ones that it is, or takes the place of. */
  private record Match(
      Rule rule, @Nullable String query, @Nullable JsonNode same, List<JsonNode> stale) {}

  public void save(boolean prune) {
    if (!manifest.hasRules) {
      return;
    }
    List<JsonNode> left = new ArrayList<>(ownRules());
    List<Match> matches = new ArrayList<>();
    for (Rule rule : manifest.rules) {
      String query = queryIds.getOrDefault(rule.query(), Optional.empty()).orElse(null);
      List<JsonNode> same =
          take(
              left,
              query,
              saved ->
                  rule.settings()
                      .propertyStream()
                      .allMatch(field -> field.getValue().equals(saved.path(field.getKey()))));
      matches.add(
          new Match(rule, query, same.isEmpty() ? null : same.getFirst(), new ArrayList<>()));
    }
    for (boolean isNew : new boolean[] {true, false}) {
      for (Match match : matches) {
        if ((match.same() == null) == isNew) {
          match
              .stale()
              .addAll(
                  take(
                      left,
                      match.query(),
                      saved ->
                          saved.path("destination").asText().equals(match.rule().destination())));
        }
      }
    }
    // A pruned rule may be a new one under another name, so that one must be watching first.
    boolean prunes = prune && !left.isEmpty();
    Map<Report.Row, Runnable> endings = new LinkedHashMap<>();
    matches.forEach(match -> begin(match, prunes ? left : List.of(), endings));
    endings.forEach(Report.Row::finish);
    if (prunes) {
      for (JsonNode rule : left) {
        String name = rule.path("query").asText() + " to " + rule.path("destination").asText();
        report.add("rule", name, "remove", rule.path("id").asText()).prune(() -> remove(rule));
      }
    }
  }

  private static List<JsonNode> take(
      List<JsonNode> rules, @Nullable String query, Predicate<JsonNode> test) {
    List<JsonNode> taken =
        rules.stream()
            .filter(rule -> rule.path("query").asText().equals(query))
            .filter(test)
            .toList();
    rules.removeAll(taken);
    return taken;
  }

  /** All rules are added before any is waited for, so that their waits overlap. */
  private void begin(Match match, List<JsonNode> pruned, Map<Report.Row, Runnable> endings) {
    Rule rule = match.rule();
    boolean isKept = match.same() != null && match.stale().isEmpty();
    Report.Row row =
        report.add(
            "rule",
            rule.query() + " to " + rule.destination(),
            isKept ? "keep" : match.stale().isEmpty() ? "add" : "replace",
            match.same() == null ? null : match.same().path("id").asText());
    if (!queryIds.containsKey(rule.query()) || !kinds.containsKey(rule.destination())) {
      row.action("skip");
      row.detail("its query or its destination is not saved");
    } else if (!isKept) {
      row.detail(
          match.stale().isEmpty() ? null : "restarts " + String.join(", ", idsOf(match.stale())));
      row.attempt(
          report.isDryRun() ? () -> requireRoutes(match) : () -> add(match, pruned, row, endings));
    }
  }

  private void add(
      Match match, List<JsonNode> pruned, Report.Row row, Map<Report.Row, Runnable> endings) {
    JsonNode query = client.query(requireNonNull(match.query())).json();
    Handover handover =
        new Handover(
            client, QueryJson.parse(query.path("query")), query.path("from_epoch").asLong());
    ObjectNode body = match.rule().settings().deepCopy().put("query", match.query());
    List<JsonNode> old = new ArrayList<>(match.stale());
    pruned.stream()
        .filter(
            rule ->
                rule.path("query").equals(body.path("query"))
                    || rule.path("destination").equals(body.path("destination")))
        .forEach(old::add);
    if (!match.stale().isEmpty()) {
      body.set("succeeds", match.stale().getFirst().path("id"));
    }
    String id = handover.add(body);
    row.id(id);
    if (match.same() == null) {
      row.undoBy(() -> client.call(Request.delete(RULES + "/" + id)));
    }
    if (!old.isEmpty()) {
      endings.put(
          row,
          () -> {
            handover.await(() -> firing(idsOf(old)), () -> firing(List.of(id)));
            row.isFinal();
            match.stale().forEach(this::remove);
          });
    }
  }

  /** Foretells the coordinator's refusal of a rule whose query no route can match. */
  private void requireRoutes(Match match) {
    for (RouteAction action : RouteAction.values()) {
      if (action.name().equalsIgnoreCase(kinds.get(match.rule().destination()))) {
        QueryRequest query = wantedQueries.get(match.rule().query());
        List<String> objections =
            action.objectionsTo(
                query != null
                    ? query
                    : QueryRequest.of(
                        QueryJson.parse(
                            client.query(requireNonNull(match.query())).json().path("query"))));
        if (!objections.isEmpty()) {
          throw new CommandException(
              "it could get no routes, since " + String.join(", and ", objections));
        }
      }
    }
  }

  private void remove(JsonNode rule) {
    if (!report.isDryRun()) {
      client.call(Request.delete(RULES + "/" + rule.path("id").asText()));
    }
  }

  private int firing(List<String> ids) {
    return ownRules().stream()
        .filter(rule -> ids.contains(rule.path("id").asText()))
        .mapToInt(rule -> rule.path("firing").asInt())
        .sum();
  }

  private static List<String> idsOf(List<JsonNode> rules) {
    return rules.stream().map(rule -> rule.path("id").asText()).toList();
  }

  private List<JsonNode> ownRules() {
    return client
        .call(Request.get(RULES))
        .path("rules")
        .valueStream()
        .filter(rule -> rule.path("owner").asText().equals(owner))
        .filter(rule -> rule.path("state").asText().equals("standing"))
        .toList();
  }
}
