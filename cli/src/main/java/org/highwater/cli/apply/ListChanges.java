package org.highwater.cli.apply;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.highwater.cli.exit.CommandException;
import org.highwater.cli.print.Figures;
import org.highwater.client.HighwaterClient;
import org.highwater.client.ProblemException;
import org.highwater.client.Request;
import org.highwater.coordinator.api.query.UnknownLabels;
import org.highwater.coordinator.sheet.ListSheet;
import org.highwater.core.json.Prefixes;
import org.highwater.core.list.PrefixList;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.QueryRequest;
import org.jspecify.annotations.Nullable;

/** Makes the prefix lists match a {@link Manifest}. */
public final class ListChanges {
  private final HighwaterClient client;
  private final String owner;
  private final Manifest manifest;
  private final Report report;

  /** Those that a dry run would have saved. */
  private final Set<String> unsaved = new HashSet<>();

  private final Map<String, Optional<PrefixList>> labelled = new HashMap<>();

  public ListChanges(HighwaterClient client, String owner, Manifest manifest, Report report) {
    this.client = client;
    this.owner = owner;
    this.manifest = manifest;
    this.report = report;
  }

  public void save() {
    manifest.lists.forEach(
        (name, sheet) -> {
          if (report.isDryRun()) {
            sheet.notes().forEach(note -> report.note(name + ": " + note));
          }
          Report.Row row = report.add("list", name, "keep", null);
          row.attempt(() -> save(name, sheet, row));
        });
  }

  private void save(String name, ListSheet sheet, Report.Row row) {
    JsonNode change = client.call(Request.post(path(name) + "/explain", sheet.json()));
    String action = change.path("action").asText();
    if (action.equals("keep")) {
      return;
    }
    row.action(action);
    row.detail(
        "%s: %d added, %d removed, %d relabelled; %s changed"
            .formatted(
                Figures.count(change.path("prefixes").asInt(), "prefix", "prefixes"),
                change.path("added").asInt(),
                change.path("removed").asInt(),
                change.path("relabelled").asInt(),
                Figures.count(change.path("changed_values").asInt(), "limit", "limits")));
    change.path("warnings").forEach(warning -> row.warn(warning.asText()));
    if (report.isDryRun()) {
      unsaved.add(name);
    } else {
      report.note(action + " list " + name);
      Request undo = action.equals("add") ? Request.delete(path(name)) : restoring(name);
      client.putList(name, sheet.entries(), sheet.columns());
      row.undoBy(() -> client.call(undo));
    }
  }

  /** What the query's filter names in vain, once the files' lists are saved. */
  public List<String> warningsFor(QueryRequest query) {
    return UnknownLabels.warningsFor(
        query.draft(), name -> labelled.computeIfAbsent(name, this::labelsOf));
  }

  /** Empty for a list that does not exist, whose queries are refused. */
  private Optional<PrefixList> labelsOf(String name) {
    Map<String, String> entries = new HashMap<>();
    if (manifest.lists.containsKey(name)) {
      entries.putAll(manifest.lists.get(name).entries());
    } else {
      try {
        client
            .call(Request.get(path(name)))
            .path("entries")
            .forEachEntry((prefix, label) -> entries.put(prefix, label.asText()));
      } catch (ProblemException absent) {
        return Optional.empty();
      }
    }
    Map<Prefix, String> labels = new HashMap<>();
    entries.forEach(
        (text, label) ->
            Prefixes.parse(text)
                .filter(any -> PrefixList.isLabel(label) && labels.size() < PrefixList.MAX_PREFIXES)
                .ifPresent(prefix -> labels.put(prefix, label)));
    return Optional.of(PrefixList.of(labels));
  }

  private Request restoring(String name) {
    ObjectNode saved = (ObjectNode) client.call(Request.get(path(name)));
    return Request.put(path(name), saved.retain("entries", "columns"));
  }

  /** Returns false if the coordinator cannot price the query before one of its lists is saved. */
  public boolean rehearse(@Nullable QueryRequest query, Runnable pricing) {
    try {
      pricing.run();
      return true;
    } catch (ProblemException e) {
      if (query == null || query.draft().listNames().stream().noneMatch(unsaved::contains)) {
        throw e;
      }
      return false;
    }
  }

  /**
   * Removes the caller's lists that are in no file.
   *
   * @param wanted the files' queries
   * @param superseded the ids of the queries that those take the place of, or that are pruned
   */
  public void prune(Collection<QueryRequest> wanted, List<String> superseded) {
    if (!manifest.hasLists) {
      return;
    }
    for (JsonNode list : client.call(Request.get("/v1/lists")).path("lists")) {
      String name = list.path("name").asText();
      if (list.path("owner").asText().equals(owner) && !manifest.lists.containsKey(name)) {
        List<String> users =
            Stream.concat(
                    wanted.stream()
                        .filter(query -> query.draft().listNames().contains(name))
                        .map(QueryRequest::name),
                    list.path("queries")
                        .valueStream()
                        .map(JsonNode::asText)
                        .filter(id -> !superseded.contains(id)))
                .toList();
        report.add("list", name, "remove", null).prune(() -> remove(name, users));
      }
    }
  }

  private void remove(String name, List<String> users) {
    if (!report.isDryRun()) {
      client.call(Request.delete(path(name)));
    } else if (!users.isEmpty()) {
      throw new CommandException("it is used by " + String.join(", ", users));
    }
  }

  private static String path(String name) {
    return "/v1/lists/" + Request.escape(name);
  }
}
