package org.highwater.cli.apply;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.highwater.cli.apply.Manifest.Rule;
import org.highwater.cli.exit.CommandException;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.Query;
import org.highwater.core.query.QueryRequest;
import org.highwater.core.route.RouteAction;
import org.jspecify.annotations.Nullable;

/**
 * Makes the destinations and the caller's alert rules match a {@link Manifest}. A rule is known by
 * its query and its destination. Its settings change in place, so it keeps its alerts and the
 * decisions on its routes. Applying again finishes an interrupted run.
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

  /** The destinations that announce routes, before or after the files' changes. */
  private final Set<String> forRoutes = new HashSet<>();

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
    for (JsonNode each : client.call(Request.get(DESTINATIONS)).path("destinations")) {
      kinds.put(each.path("name").asText(), each.path("kind").asText());
    }
    kinds.forEach(this::noteIfForRoutes);
    manifest.destinations.forEach(
        (name, body) -> noteIfForRoutes(name, body.path("kind").asText()));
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
      List<JsonNode> same = take(left, query, saved -> isAsSaved(rule, saved));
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
        report
            .add("rule", nameOf(rule), "remove", rule.path("id").asText())
            .prune(() -> remove(rule));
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
      Optional<JsonNode> changeable =
          match.stale().stream()
              .filter(saved -> match.same() == null)
              .filter(saved -> saved.path("on_keys").equals(rule.settings().path("on_keys")))
              .findFirst();
      if (changeable.isPresent()) {
        row.id(changeable.get().path("id").asText());
        row.detail("changed in place");
      } else if (!match.stale().isEmpty()) {
        row.detail("restarts " + String.join(", ", idsOf(match.stale())));
      }
      if (report.isDryRun()) {
        row.attempt(() -> requireRoutes(match));
      } else if (changeable.isPresent()) {
        row.attempt(() -> change(match, changeable.get(), row));
      } else {
        row.attempt(() -> add(match, pruned, row, endings));
      }
    }
  }

  private void change(Match match, JsonNode saved, Report.Row row) {
    client.call(Request.post(RULES, replacing(saved, match.rule().settings())));
    row.undoBy(() -> client.call(Request.post(RULES, replacing(saved, saved))));
    for (JsonNode other : match.stale()) {
      if (!other.equals(saved)) {
        row.isFinal();
        remove(other);
      }
    }
  }

  /** The request that gives a saved rule these settings. */
  static ObjectNode replacing(JsonNode saved, JsonNode settings) {
    return settingsOf(settings)
        .put("query", saved.path("query").asText())
        .put("replaces", saved.path("id").asText());
  }

  private static ObjectNode settingsOf(JsonNode rule) {
    return rule.<ObjectNode>deepCopy()
        .retain("destination", "on_keys", "on_degraded", "for_epochs", "hold_down_epochs");
  }

  private static boolean isAsSaved(Rule rule, JsonNode saved) {
    return rule.settings()
        .propertyStream()
        .allMatch(field -> field.getValue().equals(saved.path(field.getKey())));
  }

  static String nameOf(JsonNode saved) {
    return saved.path("query").asText() + " to " + saved.path("destination").asText();
  }

  /**
   * The settings with which a saved rule goes on to its query's replacement. A rule for routes has
   * those of the files from the start, and none if they prune it.
   */
  public Optional<ObjectNode> settingsFor(JsonNode saved, String queryName, boolean prune) {
    String destination = saved.path("destination").asText();
    if (!forRoutes.contains(destination)) {
      return Optional.of(settingsOf(saved));
    }
    Optional<String> query = Optional.of(saved.path("query").asText());
    List<Rule> wanted =
        manifest.rules.stream()
            .filter(rule -> rule.destination().equals(destination))
            .filter(
                rule -> rule.query().equals(queryName) || query.equals(queryIds.get(rule.query())))
            .toList();
    if (wanted.isEmpty()) {
      return prune && manifest.hasRules ? Optional.empty() : Optional.of(settingsOf(saved));
    }
    return Optional.of(
        settingsOf(
            wanted.stream().anyMatch(rule -> isAsSaved(rule, saved))
                ? saved
                : wanted.getFirst().settings()));
  }

  private void noteIfForRoutes(String destination, String kind) {
    if (Stream.of(RouteAction.values()).anyMatch(action -> action.name().equalsIgnoreCase(kind))) {
      forRoutes.add(destination);
    }
  }

  /**
   * The caller's rules for routes that depend on more than one of the things that a rehearsal found
   * to change. A rule for prefixes also depends on the other queries for destinations, and on the
   * other rules for routes, those to be added too.
   *
   * @param edited the ids of the queries that are edited in place
   */
  public List<JsonNode> rulesToPause(Report rehearsal, Set<String> edited, boolean prune) {
    Set<String> ofAll = new HashSet<>();
    wantedQueries.forEach(
        (name, request) -> {
          if (request.draft().listsDestinations()) {
            ofAll.addAll(changedLists(request.draft(), rehearsal));
            if (rehearsal.changes("query", name)) {
              ofAll.add("query " + name);
            }
          }
        });
    List<JsonNode> saved = ownRules();
    Set<String> savedNames = saved.stream().map(RuleChanges::nameOf).collect(Collectors.toSet());
    for (Rule rule : manifest.rules) {
      String query = queryIds.getOrDefault(rule.query(), Optional.empty()).orElse(rule.query());
      String name = query + " to " + rule.destination();
      if (forRoutes.contains(rule.destination()) && !savedNames.contains(name)) {
        ofAll.add("new rule " + name);
      }
    }
    Map<JsonNode, Set<String>> changes = new LinkedHashMap<>();
    for (JsonNode rule : saved) {
      if (forRoutes.contains(rule.path("destination").asText())) {
        Query query =
            QueryJson.parse(client.query(rule.path("query").asText()).json().path("query"));
        Set<String> own = changesOf(rule, query, rehearsal, edited, prune);
        ofAll.addAll(own);
        changes.put(rule, query.listsDestinationPrefixes() ? ofAll : own);
      }
    }
    return changes.keySet().stream()
        .filter(rule -> requireNonNull(changes.get(rule)).size() > 1)
        .toList();
  }

  /** Names what changes of a rule itself, its query, its lists and its destination. */
  private Set<String> changesOf(
      JsonNode rule, Query query, Report rehearsal, Set<String> edited, boolean prune) {
    boolean isEdited = edited.contains(rule.path("query").asText());
    Set<String> changes = new HashSet<>(changedLists(query, rehearsal));
    if (isEdited && wantedQueries.containsKey(query.name())) {
      changes.addAll(changedLists(wantedQueries.get(query.name()).draft(), rehearsal));
    }
    boolean endsWithItsQuery = !isEdited && rehearsal.changes("query", query.name());
    if (isEdited || endsWithItsQuery) {
      changes.add("query " + query.name());
    }
    if (!endsWithItsQuery
        && !settingsFor(rule, query.name(), prune).equals(Optional.of(settingsOf(rule)))) {
      changes.add("rule " + rule.path("id").asText());
    }
    String destination = rule.path("destination").asText();
    if (rehearsal.changes("destination", destination)) {
      changes.add("destination " + destination);
    }
    return changes;
  }

  private static List<String> changedLists(Query query, Report rehearsal) {
    return query.listNames().stream()
        .filter(list -> rehearsal.changes("list", list))
        .map(list -> "list " + list)
        .toList();
  }

  /** Whether the files themselves say that this saved rule is to go. */
  public boolean prunes(JsonNode saved) {
    return manifest.hasRules && saved.path("owner").asText().equals(owner);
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
    return ownRules(client, owner);
  }

  static List<JsonNode> ownRules(HighwaterClient client, String owner) {
    return client
        .call(Request.get(RULES))
        .path("rules")
        .valueStream()
        .filter(rule -> rule.path("owner").asText().equals(owner))
        .filter(rule -> rule.path("state").asText().equals("standing"))
        .toList();
  }
}
