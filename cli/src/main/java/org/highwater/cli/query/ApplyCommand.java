package org.highwater.cli.query;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.highwater.cli.exit.CommandException;
import org.highwater.cli.print.Column;
import org.highwater.cli.print.Output;
import org.highwater.cli.remote.ExitCodes;
import org.highwater.cli.remote.RemoteCommand;
import org.highwater.client.HighwaterClient;
import org.highwater.client.ProblemException;
import org.highwater.client.Request;
import org.highwater.core.json.DeviceNames;
import org.highwater.core.query.QueryRequest;
import org.highwater.language.QueryText;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code apply} command. Make your standing queries match files kept in version control. */
@Command(
    name = "apply",
    description = {
      "Make your standing queries match files kept in version control.",
      "Queries are matched by name. A changed one is edited, and keeps its id, history and alerts."
          + " One with another key, measure, window, KEEP or EARLY is added before the old one is cancelled."
          + " No epoch goes unanswered, and a refusal changes nothing."
    })
final class ApplyCommand extends RemoteCommand {
  @Option(
      names = {"-f", "--file"},
      required = true,
      arity = "1..*",
      paramLabel = "FILE",
      description = "Named queries, as text separated by semicolons or as JSON.")
  List<Path> files;

  @Option(names = "--prune", description = "Also cancel your named queries that are in no file.")
  boolean prune;

  @Option(
      names = "--dry-run",
      description = "Only say what would be done or refused; exit with 7 if there is any.")
  boolean dryRun;

  @Override
  protected int run(HighwaterClient client, Output output) throws IOException {
    Map<String, QueryRequest> wanted = read(DeviceNames.of(client::deviceNames));
    JsonNode caller = client.call(Request.get("/v1/me"));
    String owner = caller.path("owner").asText();
    DryRun forecast = new DryRun(client, caller);
    Map<String, List<JsonNode>> standing = standingByName(client, owner);
    Set<String> names = new LinkedHashSet<>(wanted.keySet());
    if (prune) {
      names.addAll(standing.keySet());
    }
    ObjectNode report = object();
    ArrayNode changes = report.putArray("changes");
    int exitCode = 0;
    boolean differs = false;
    for (String name : names) {
      Change change = Change.of(wanted.get(name), standing.getOrDefault(name, List.of()));
      ObjectNode row =
          changes
              .addObject()
              .put("name", name)
              .put("action", change.action())
              .put("id", change.keptId());
      if (change.wanted() == null && exitCode != 0) {
        // The query that was refused may be this one under a new name.
        row.put("action", "keep").put("detail", "nothing is pruned after a refusal");
      } else if (change.isNeeded()) {
        differs = true;
        try {
          String consequence = change.consequence(client, owner);
          if (dryRun) {
            forecast.rehearse(change);
          } else {
            output.note(
                "[%d/%d] %s %s".formatted(changes.size(), names.size(), change.action(), name));
            row.put("id", change.carryOut(client, owner));
          }
          if (consequence != null) {
            row.put("detail", consequence);
          }
        } catch (ProblemException e) {
          row.put("action", "refused").put("detail", e.getMessage());
          exitCode = ExitCodes.of(e);
        } catch (CommandException e) {
          row.put("action", "refused").put("detail", e.getMessage());
          exitCode = e.exitCode();
        }
      }
    }
    output.table(
        report,
        changes,
        List.of(
            Column.text("NAME", "name"),
            Column.text("ACTION", "action"),
            Column.text("ID", "id"),
            Column.text("DETAIL", "detail")));
    return dryRun && differs ? ExitCodes.ATTENTION : exitCode;
  }

  /** All files are read and checked before anything changes. */
  private Map<String, QueryRequest> read(DeviceNames names) throws IOException {
    Map<String, QueryRequest> wanted = new LinkedHashMap<>();
    for (Path file : files) {
      for (QueryRequest query : QuerySources.read(file, names)) {
        if (query.name().isEmpty()) {
          throw QuerySources.malformed(
              file + ": this query needs a name: " + QueryText.print(query));
        }
        if (wanted.put(query.name(), query) != null) {
          throw QuerySources.malformed(file + ": a second query is named " + query.name());
        }
      }
    }
    return wanted;
  }

  /** Only the caller's own, even for an administrator, and with what an interrupted run saved. */
  private static Map<String, List<JsonNode>> standingByName(HighwaterClient client, String owner) {
    return client
        .call(
            Request.get("/v1/queries?state=standing&pending=await&owner=" + Request.escape(owner)))
        .path("queries")
        .valueStream()
        .filter(query -> !query.path("name").asText().isEmpty())
        .collect(
            Collectors.groupingBy(
                query -> query.path("name").asText(), TreeMap::new, Collectors.toList()));
  }
}
