package org.highwater.cli.query;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.highwater.cli.print.Column;
import org.highwater.cli.print.Output;
import org.highwater.cli.remote.RemoteCommand;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code list} command. List the standing queries. */
@Command(name = "list", description = "List the standing queries.")
final class ListCommand extends RemoteCommand {
  private static final Pattern LIST = Pattern.compile(" IN \\(([^)]*)\\)");
  private static final int VALUES_SHOWN = 4;

  @Option(
      names = {"-a", "--all"},
      description = "Also the cancelled ones that are still kept.")
  boolean all;

  @Option(names = "--owner", paramLabel = "NAME", description = "Only this operator's.")
  String owner;

  @Option(
      names = "--outside",
      description = "Only those whose last answer had more traffic than their envelope.")
  boolean outside;

  @Override
  protected int run(HighwaterClient client, Output output) {
    String path =
        "/v1/queries?"
            + (all ? "" : "state=standing")
            + (owner == null ? "" : "&owner=" + Request.escape(owner))
            + (outside ? "&envelope=outside" : "");
    JsonNode reply = client.call(Request.get(path));
    output.table(
        reply,
        reply.path("queries"),
        List.of(
            Column.text("ID", "id"),
            Column.text("NAME", "name"),
            Column.text("OWNER", "owner"),
            Column.text("STATE", "state"),
            Column.percent("OF ENVELOPE", "traffic/part_of_envelope"),
            Column.time("ADDED", "submitted_at_ms"),
            new Column("QUERY", "text", text -> shortened(text.asText()), false)));
    return 0;
  }

  /** A filter can hold thousands of prefixes, which {@code query show} prints. */
  private static String shortened(String text) {
    return LIST.matcher(text.replaceFirst(" NAMED '.*", ""))
        .replaceAll(
            list -> {
              List<String> values = List.of(list.group(1).split(", "));
              int more = values.size() - VALUES_SHOWN;
              return Matcher.quoteReplacement(
                  more <= 1
                      ? list.group()
                      : " IN (%s and %d more)"
                          .formatted(String.join(", ", values.subList(0, VALUES_SHOWN)), more));
            });
  }
}
