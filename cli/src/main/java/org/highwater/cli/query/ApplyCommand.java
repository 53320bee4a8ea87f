package org.highwater.cli.query;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.highwater.cli.apply.ListChanges;
import org.highwater.cli.apply.Manifest;
import org.highwater.cli.apply.Report;
import org.highwater.cli.apply.RuleChanges;
import org.highwater.cli.print.Output;
import org.highwater.cli.remote.RemoteCommand;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import org.highwater.core.json.DeviceNames;
import org.highwater.core.query.QueryRequest;
import org.highwater.language.QueryText;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code apply} command. Make what you have saved match files kept in version control. */
@Command(
    name = "apply",
    description = {
      "Make your queries, alert rules, destinations and lists match files kept in version control.",
      "Queries are matched by name. A changed one is edited, and keeps its id, history and alerts."
          + " One with another key, measure, window, KEEP or EARLY is added before the old one is cancelled."
          + " No epoch goes unanswered, and what is refused stays as it was."
    },
    footerHeading = "%nA .yaml file:%n",
    footer = {
      "  lists:",
      "    customers: customers.csv",
      "  destinations:",
      "    noc: {kind: webhook, url: {env: NOC_URL}, bearer_token: {file: noc.token}}",
      "  rules:",
      "    - {query: floods, to: noc, on: [keys], for: 10s, hold_down: 5m}"
    })
final class ApplyCommand extends RemoteCommand {
  @Option(
      names = {"-f", "--file"},
      required = true,
      arity = "1..*",
      paramLabel = "FILE",
      description =
          "Named queries, as text separated by semicolons or as JSON; or lists, destinations and rules, in a .yaml file.")
  List<Path> files;

  @Option(
      names = "--prune",
      description =
          "Also remove your named queries, rules and lists that are in no file, if the files have that kind. Destinations stay.")
  boolean prune;

  @Option(
      names = "--dry-run",
      description = "Only say what would be done or refused; exit with 7 if there is any.")
  boolean dryRun;

  /** Each thing is saved before what uses it, and removed after. */
  @Override
  protected int run(HighwaterClient client, Output output) throws IOException {
    List<Path> queryFiles = files.stream().filter(file -> !Manifest.isOne(file)).toList();
    Manifest manifest =
        Manifest.read(files.stream().filter(Manifest::isOne).toList(), environment());
    Map<String, QueryRequest> wanted = read(queryFiles, DeviceNames.of(client::deviceNames));
    JsonNode caller = client.call(Request.get("/v1/me"));
    String owner = caller.path("owner").asText();
    Map<String, List<JsonNode>> standing = standingByName(client, owner);
    Set<String> pruned =
        new TreeSet<>(prune && !queryFiles.isEmpty() ? standing.keySet() : Set.of());
    pruned.removeAll(wanted.keySet());
    Report report = new Report(output, dryRun);
    ListChanges lists = new ListChanges(client, owner, manifest, report);
    RuleChanges rules = new RuleChanges(client, owner, manifest, report);
    rules.findQueries(wanted, pruned, name -> QueryNames.idOf(client, name));

    lists.save();
    rules.saveDestinations();
    DryRun forecast = new DryRun(client, caller);
    Consumer<String> changeQuery =
        name -> {
          Change change = Change.of(wanted.get(name), standing.getOrDefault(name, List.of()));
          Report.Row row = report.add("query", name, change.action(), change.keptId());
          Runnable steps =
              () -> {
                row.detail(change.consequence(client, owner));
                if (!dryRun) {
                  row.id(change.carryOut(client, owner));
                } else if (!lists.rehearse(change.wanted(), () -> forecast.rehearse(change))) {
                  row.detail("it can be priced only once its list is saved");
                }
              };
          if (change.wanted() == null) {
            row.prune(steps);
          } else if (!change.isNeeded() || row.attempt(steps)) {
            rules.queryStands(name, row.id() == null ? change.staleId() : row.id());
          }
        };
    wanted.keySet().forEach(changeQuery);
    rules.save(prune);
    pruned.forEach(changeQuery);
    if (prune) {
      standing.keySet().removeIf(name -> !wanted.containsKey(name) && !pruned.contains(name));
      lists.prune(
          wanted.values(),
          standing.values().stream()
              .flatMap(List::stream)
              .map(query -> query.path("id").asText())
              .toList());
    }
    return report.print(queryFiles.size() < files.size());
  }

  /** All files are read and checked before anything changes. */
  private static Map<String, QueryRequest> read(List<Path> files, DeviceNames names)
      throws IOException {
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
