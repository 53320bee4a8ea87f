package org.highwater.cli.incident;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.highwater.cli.exit.CommandException;
import org.highwater.cli.print.Column;
import org.highwater.cli.print.Output;
import org.highwater.cli.remote.EpochTimes;
import org.highwater.cli.remote.ExitCodes;
import org.highwater.cli.remote.RemoteCommand;
import org.highwater.client.HighwaterClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code incident} command. See the attacks of the last 90 days. */
@Command(
    name = "incident",
    description = "See the attacks of the last 90 days.",
    subcommands = {IncidentCommand.ListAll.class, IncidentCommand.Show.class})
public final class IncidentCommand {

  @Command(name = "list", description = "List incidents, newest first.")
  static final class ListAll extends RemoteCommand {
    @Option(names = "--open", description = "Only those that have not ended.")
    boolean open;

    @Option(
        names = "--target",
        paramLabel = "WHAT",
        description = "An address, a prefix or a label.")
    String target;

    @Option(
        names = "--from",
        paramLabel = "TIME",
        converter = EpochTimes.class,
        description = EpochTimes.HELP)
    Long fromEpoch;

    @Option(
        names = "--to",
        paramLabel = "TIME",
        converter = EpochTimes.Ends.class,
        description = "As --from.")
    EpochTimes.End end;

    @Option(names = "--limit", paramLabel = "N", description = "List no more than these.")
    int limit = 100;

    @Override
    protected int run(HighwaterClient client, Output output) {
      Map<String, Object> selection = new TreeMap<>(Map.of("limit", limit));
      if (open) {
        selection.put("state", "open");
      }
      selection.computeIfAbsent("target", name -> target);
      selection.computeIfAbsent("from_epoch", name -> fromEpoch);
      selection.computeIfAbsent("to_epoch", name -> end == null ? null : end.after(fromEpoch));
      List<JsonNode> incidents = client.incidents(selection);
      ObjectNode whole = object();
      whole.putArray("incidents").addAll(incidents);
      List<Column> columns =
          new ArrayList<>(
              List.of(
                  Column.text("ID", "id"),
                  Column.text("STATE", "state"),
                  Column.text("TARGET", "title"),
                  Column.text("START", "start"),
                  new Column("LASTED", "seconds", IncidentReport::duration, true),
                  Column.number("PEAK", "peak/value"),
                  Column.text("VECTOR", "vector"),
                  Column.yesOrNo("MITIGATED", "mitigated")));
      if (output.isForPeople()) {
        incidents.forEach(incident -> putInWords((ObjectNode) incident));
        columns.add(Column.text("ROUTES", "route_states"));
      } else {
        columns.add(Column.text("UNIT", "peak/unit"));
      }
      output.table(whole, incidents, columns);
      if (incidents.size() == limit) {
        output.note("There may be more: raise --limit.");
      }
      return 0;
    }

    /** A peak is only a floor if it counts a part of the target, or of the switches. */
    private static void putInWords(ObjectNode incident) {
      ObjectNode peak = incident.withObjectProperty("peak");
      boolean isFloor =
          peak.path("upper").isNull() || incident.path("missing_switches").asInt() > 0;
      peak.put(
          "value",
          isFloor
              ? "at least " + IncidentReport.figure(peak, "lower")
              : IncidentReport.figure(peak, "value"));
      Stream<String> states = incident.path("route_states").valueStream().map(JsonNode::asText);
      incident.put("route_states", states.collect(Collectors.joining(", ")));
    }
  }

  @Command(name = "show", description = "Print an incident's report.")
  static final class Show extends RemoteCommand {
    @Parameters(paramLabel = "ID", description = "As 'incident list' shows it.")
    String id;

    @Option(names = "--markdown", description = "Print Markdown, for a ticket or a customer.")
    boolean markdown;

    @Override
    protected int run(HighwaterClient client, Output output) {
      if (output.isForPeople()) {
        new IncidentReport(client.incident(id), output, markdown).print();
      } else if (output.isJson() && !markdown) {
        output.json(client.incident(id));
      } else {
        throw new CommandException(
            ExitCodes.MALFORMED, "a report is plain text, --markdown or --json: give one at most");
      }
      return 0;
    }
  }
}
