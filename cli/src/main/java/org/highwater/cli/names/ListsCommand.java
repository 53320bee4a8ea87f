package org.highwater.cli.names;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.highwater.cli.input.TextFiles;
import org.highwater.cli.print.Column;
import org.highwater.cli.print.Figures;
import org.highwater.cli.print.Output;
import org.highwater.cli.remote.RemoteCommand;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import org.highwater.coordinator.sheet.ListSheet;
import org.highwater.core.time.Epochs;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The {@code highwater lists} command, and the commands under it. */
@Command(
    name = "lists",
    description =
        "List the prefix lists, which name customers, peers or ASNs; import and remove them.",
    subcommands = {ListsCommand.Import.class, ListsCommand.Show.class, ListsCommand.Remove.class})
public final class ListsCommand extends RemoteCommand {
  private static final Column NAME = Column.text("NAME", "name");
  private static final Column VERSION = Column.number("VERSION", "version");
  private static final Column FROM =
      new Column("IN FORCE FROM", "first_epoch", ListsCommand::startOf, false);

  @Override
  protected int run(HighwaterClient client, Output output) {
    JsonNode reply = client.call(Request.get("/v1/lists"));
    output.table(
        reply,
        reply.path("lists"),
        List.of(
            NAME,
            VERSION,
            Column.number("PREFIXES", "prefixes"),
            Column.number("LABELS", "labels"),
            Column.text("OWNER", "owner"),
            FROM));
    return 0;
  }

  private static String startOf(JsonNode epoch) {
    return Figures.time(Epochs.startMs(epoch.asLong()));
  }

  private static String names(JsonNode columns) {
    return columns.valueStream().map(JsonNode::asText).collect(Collectors.joining(", "));
  }

  private static String fieldOf(String column) {
    return column.matches("prefix|label") ? column + "_column" : column;
  }

  private static String path(String name) {
    return "/v1/lists/" + Request.escape(name);
  }

  @Command(
      name = "import",
      description = "Save a list from a CSV file of prefixes and labels, or replace it.",
      footerHeading = "%nExample:%n",
      footer = {
        "  printf '203.0.112.0/22,acme\\n2001:db8::/32,acme\\n' | highwater lists import customers -",
        "  highwater query add 'SELECT dst_ip@customers HAVING bytes > 10 Gbps WITHIN 10%%'"
      })
  static final class Import extends RemoteCommand {
    @Parameters(
        index = "0",
        paramLabel = "NAME",
        description = "What queries call it, as in dst_ip@NAME.")
    String name;

    @Parameters(
        index = "1",
        paramLabel = "FILE",
        description =
            "A prefix and its label on each line; - is standard input. Further columns with a heading, such as limit, give labels their thresholds.")
    Path file;

    @Override
    protected int run(HighwaterClient client, Output output) throws IOException {
      ListSheet sheet = ListSheet.read(TextFiles.open(file), Integer.MAX_VALUE);
      sheet.notes().forEach(output::note);
      JsonNode reply = client.putList(name, sheet.entries(), sheet.columns());
      reply.path("warnings").forEach(warning -> output.note(warning.asText()));
      output.done(
          "Saved version %d of %s: %s with %s%s, in force from %s."
              .formatted(
                  reply.path("version").asInt(),
                  name,
                  Figures.count(reply.path("prefixes").asInt(), "prefix", "prefixes"),
                  Figures.count(reply.path("labels").asInt(), "label", "labels"),
                  reply.path("column_names").isEmpty()
                      ? ""
                      : " and their " + names(reply.path("column_names")),
                  startOf(reply.path("first_epoch"))),
          reply,
          NAME,
          VERSION,
          FROM);
      return 0;
    }
  }

  @Command(name = "show", description = "Show the entries of a list's newest version.")
  static final class Show extends RemoteCommand {
    @Parameters(paramLabel = "NAME", description = "As 'highwater lists' shows it.")
    String name;

    @Override
    protected int run(HighwaterClient client, Output output) {
      JsonNode reply = client.call(Request.get(path(name)));
      List<Column> columns =
          new ArrayList<>(List.of(Column.text("PREFIX", "prefix"), Column.text("LABEL", "label")));
      JsonNode values = reply.path("columns");
      values
          .fieldNames()
          .forEachRemaining(
              column ->
                  columns.add(Column.number(column.toUpperCase(Locale.ROOT), fieldOf(column))));
      List<ObjectNode> rows = new ArrayList<>();
      for (var entry : reply.path("entries").properties()) {
        String label = entry.getValue().asText();
        ObjectNode row = object().put("prefix", entry.getKey()).put("label", label);
        values.forEachEntry((column, byLabel) -> row.set(fieldOf(column), byLabel.get(label)));
        rows.add(row);
      }
      output.table(reply, rows, columns);
      return 0;
    }
  }

  @Command(name = "remove", description = "Remove a list that no standing query uses.")
  static final class Remove extends RemoteCommand {
    @Parameters(paramLabel = "NAME", description = "As 'highwater lists' shows it.")
    String name;

    @Override
    protected int run(HighwaterClient client, Output output) {
      return remove(client, output, "/v1/lists", name, NAME);
    }
  }
}
