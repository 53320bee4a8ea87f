package org.highwater.cli.query;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.highwater.cli.apply.Cancellations;
import org.highwater.cli.apply.ListChanges;
import org.highwater.cli.apply.Manifest;
import org.highwater.cli.apply.Report;
import org.highwater.cli.apply.RuleChanges;
import org.highwater.cli.apply.RulePauses;
import org.highwater.cli.input.TextFiles;
import org.highwater.cli.print.Figures;
import org.highwater.cli.print.Output;
import org.highwater.cli.remote.ExitCodes;
import org.highwater.cli.remote.RemoteCommand;
import org.highwater.client.BatchResult;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import org.highwater.core.json.DeviceNames;
import org.highwater.core.json.QueryJson;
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
          + " No epoch goes unanswered, and a refusal leaves everything as it was."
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

  @Option(
      names = "--cancel",
      arity = "1..*",
      paramLabel = "NAME",
      description =
          "The queries that may go though that ends a kept series, prunes an alert rule, or prunes most of your queries. '*' is any.")
  List<String> mayCancel = List.of();

  /** A batch may have 2,000 queries and 4 MB. */
  private static final int BATCH_QUERIES = 500;

  private static final int BATCH_CHARS = 1_000_000;

  /** Every run is first rehearsed, so that most refusals come before any change. */
  @Override
  protected int run(HighwaterClient client, Output output) throws IOException {
    List<Path> queryFiles = files.stream().filter(file -> !Manifest.isOne(file)).toList();
    Manifest manifest =
        Manifest.read(files.stream().filter(Manifest::isOne).toList(), environment());
    Wanted wanted = read(queryFiles, DeviceNames.of(client::deviceNames));
    Report report = new Report(output, true);
    Pass rehearsal = new Pass(client, manifest, wanted, report);
    rehearsal.run(prune && !queryFiles.isEmpty());
    RulePauses pauses = new RulePauses(client, rehearsal.owner);
    pauses.showLeftOver(report);
    if (!dryRun && report.differs() && !report.isAbandoned()) {
      List<JsonNode> toPause = rehearsal.rules.rulesToPause(report, rehearsal.edited, prune);
      report = new Report(output, false);
      pauses.pause(toPause, report);
      new Pass(client, manifest, wanted, report).run(prune && !queryFiles.isEmpty());
      pauses.showLeftOver(report);
      pauses.end(report, report.takeBack());
    } else {
      report.takeBack();
    }
    int exitCode = report.print(queryFiles.size() < files.size());
    return dryRun && report.differs() ? ExitCodes.ATTENTION : exitCode;
  }

  /**
   * @param emptyFiles those with no query, unless they say so with {@code []}
   */
  private record Wanted(Map<String, QueryRequest> queries, List<Path> emptyFiles) {}

  private record Step(String name, Change change, Report.Row row) {}

  /**
   * One way through the files. Each thing is saved before what uses it, and removed after. What can
   * be taken back comes first, but nothing comes before a change above it that may free its room.
   */
  private final class Pass {
    private final HighwaterClient client;
    private final Map<String, QueryRequest> wanted;
    private final List<Path> emptyFiles;
    private final Report report;
    private final String owner;
    private final Map<String, List<JsonNode>> standing;
    private final ListChanges lists;
    private final RuleChanges rules;
    private final DryRun forecast;

    /** The ids of the queries that are edited in place. */
    private final Set<String> edited = new HashSet<>();

    Pass(HighwaterClient client, Manifest manifest, Wanted wanted, Report report) {
      this.client = client;
      this.wanted = wanted.queries();
      emptyFiles = wanted.emptyFiles();
      this.report = report;
      JsonNode caller = client.call(Request.get("/v1/me"));
      owner = caller.path("owner").asText();
      standing = standingByName(client, owner);
      lists = new ListChanges(client, owner, manifest, report);
      rules = new RuleChanges(client, owner, manifest, report);
      forecast = new DryRun(client, caller);
    }

    void run(boolean prunesQueries) {
      Set<String> pruned = new TreeSet<>(prunesQueries ? standing.keySet() : Set.of());
      pruned.removeIf(name -> standingAs(name).isEmpty());
      int named = pruned.size();
      pruned.removeAll(wanted.keySet());
      if (!pruned.isEmpty() && !emptyFiles.isEmpty()) {
        throw QuerySources.malformed(
            "%s has no query, so it may have been cut off, and --prune would cancel %s. If it is meant to be empty, write [] in it."
                .formatted(
                    emptyFiles.getFirst(), Figures.count(pruned.size(), "query", "queries")));
      }
      rules.findQueries(wanted, pruned, name -> QueryNames.idOf(client, name));
      if (report.isDryRun()) {
        requireConsent(pruned, named);
      }

      lists.save();
      List<Runnable> destinations = rules.planDestinations();
      List<Step> steps = wanted.keySet().stream().map(this::plan).toList();
      List<Step> reversible =
          steps.stream().takeWhile(step -> step.change().stale().isEmpty()).toList();
      changeAll(reversible);
      destinations.forEach(Runnable::run);
      changeAll(steps.subList(reversible.size(), steps.size()));
      rules.save(prune);
      pruned.stream().map(this::plan).forEach(step -> step.row().prune(() -> carryOut(step)));
      if (prune) {
        lists.prune(
            wanted.values(),
            Stream.concat(wanted.keySet().stream(), pruned.stream())
                .flatMap(name -> standingAs(name).stream())
                .map(query -> query.path("id").asText())
                .toList());
      }
    }

    /** The overview's queries are the leader's to manage, whoever turned it on. */
    private List<JsonNode> standingAs(String name) {
      return standing.getOrDefault(name, List.of()).stream()
          .filter(query -> !query.path("overview").asBoolean())
          .toList();
    }

    /**
     * A file that says {@code []} was not cut off.
     *
     * @param named how many of the caller's queries have names
     */
    private void requireConsent(Set<String> pruned, int named) {
      Cancellations cancellations = new Cancellations(mayCancel);
      boolean mayBeCutOff = !wanted.isEmpty();
      if (mayBeCutOff && pruned.size() > Math.max(1, named / 2)) {
        cancellations.note(pruned, "cancel %d of your %d queries".formatted(pruned.size(), named));
      }
      for (String name : standing.keySet()) {
        if (!wanted.containsKey(name) && !pruned.contains(name)) {
          continue;
        }
        Change change = Change.of(wanted.get(name), standingAs(name));
        for (String id : change.endedSeries()) {
          cancellations.note(List.of(name), "end the kept series of %s (%s)".formatted(name, id));
        }
        if (mayBeCutOff && pruned.contains(name)) {
          change.staleRules(client).stream()
              .filter(rule -> !rules.prunes(rule))
              .forEach(rule -> cancellations.note(List.of(name), "end " + Change.describe(rule)));
        }
      }
      cancellations.requireAllNamed();
    }

    private Step plan(String name) {
      QueryRequest request = wanted.get(name);
      Change change = Change.of(request, standingAs(name));
      Report.Row row = report.add("query", name, change.action(), change.keptId());
      if (change.isEdit()) {
        edited.add(requireNonNull(change.keptId()));
      }
      if (request != null) {
        lists.warningsFor(request).forEach(row::warn);
      }
      for (String id : change.endedSeries()) {
        row.warn("Its series so far stays under the id %s, and not under its name.".formatted(id));
      }
      return new Step(name, change, row);
    }

    private void changeAll(List<Step> steps) {
      steps.stream().filter(step -> !step.change().isAddition()).forEach(this::change);
      addAll(steps.stream().filter(step -> step.change().isAddition()).toList());
    }

    private void change(Step step) {
      Report.Row row = step.row();
      if (!step.change().isNeeded() || row.attempt(() -> carryOut(step))) {
        rules.queryStands(step.name(), row.id() == null ? step.change().staleId() : row.id());
      }
    }

    private void carryOut(Step step) {
      Change change = step.change();
      Report.Row row = step.row();
      row.detail(change.consequence(client, owner));
      if (!report.isDryRun()) {
        row.id(change.carryOut(client, owner, rule -> rules.settingsFor(rule, step.name(), prune)));
        if (change.staysInPlace()) {
          row.undoBy(() -> change.undoEdit(client));
        } else {
          row.isFinal();
        }
      } else if (!lists.rehearse(change.wanted(), () -> rehearse(step))) {
        row.detail("it can be priced only once its list is saved");
      }
    }

    private void rehearse(Step step) {
      if (!forecast.rehearse(step.change())) {
        step.row().detail("it fits only if the changes before it free enough room");
      }
    }

    /** In batches, since each submission waits until every switch has it. */
    private void addAll(List<Step> steps) {
      if (report.isDryRun()) {
        steps.forEach(this::change);
        return;
      }
      for (int from = 0; from < steps.size() && !report.isAbandoned(); ) {
        List<Step> batch = firstBatchOf(steps.subList(from, steps.size()));
        from += batch.size();
        List<BatchResult> results =
            client.submitRequests(
                batch.stream().map(step -> requireNonNull(step.change().wanted())).toList(), null);
        for (int at = 0; at < batch.size(); at++) {
          noteAdded(batch.get(at), results.get(at));
        }
      }
    }

    private static List<Step> firstBatchOf(List<Step> steps) {
      int count = 0;
      for (int chars = 0; count < Math.min(steps.size(), BATCH_QUERIES); count++) {
        chars +=
            QueryJson.write(requireNonNull(steps.get(count).change().wanted())).toString().length();
        if (chars > BATCH_CHARS) {
          break;
        }
      }
      return steps.subList(0, Math.max(1, count));
    }

    private void noteAdded(Step step, BatchResult result) {
      step.row()
          .run(
              () -> {
                String id = result.saved().id();
                step.row().id(id);
                step.row().undoBy(() -> client.cancel(id));
                rules.queryStands(step.name(), id);
              });
    }
  }

  /** All files are read and checked before anything changes. */
  private static Wanted read(List<Path> files, DeviceNames names) throws IOException {
    Map<String, QueryRequest> wanted = new LinkedHashMap<>();
    List<Path> emptyFiles = new ArrayList<>();
    for (Path file : files) {
      String source = TextFiles.read(file);
      List<QueryRequest> queries = QuerySources.parse(source, file + ": ", names);
      if (queries.isEmpty() && !QuerySources.isJson(source)) {
        emptyFiles.add(file);
      }
      for (QueryRequest query : queries) {
        if (query.name().isEmpty()) {
          throw QuerySources.malformed(
              file + ": this query needs a name: " + QueryText.print(query));
        }
        if (wanted.put(query.name(), query) != null) {
          throw QuerySources.malformed(file + ": a second query is named " + query.name());
        }
      }
    }
    return new Wanted(wanted, emptyFiles);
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
