package org.highwater.cli.query;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.highwater.cli.print.Column;
import org.highwater.cli.print.Figures;
import org.highwater.cli.print.Output;
import org.highwater.cli.remote.RemoteCommand;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The {@code cancel} command. Cancel queries. */
@Command(
    name = "cancel",
    description =
        "Cancel queries, and end their alert rules. Their answers are kept until retention ends.")
final class CancelCommand extends RemoteCommand {
  @Parameters(arity = "1..*", paramLabel = "QUERY", description = "Their ids or names.")
  List<String> queries;

  @Override
  protected int run(HighwaterClient client, Output output) {
    for (String id : queries.stream().map(query -> QueryNames.idToChange(client, query)).toList()) {
      JsonNode reply = client.call(Request.delete("/v1/queries/" + id));
      output.done(
          "Cancelled %s. Its last answer is for %s."
              .formatted(id, Figures.epoch(reply.path("last_epoch").asLong())),
          reply,
          Column.text("ID", "id"),
          Column.number("LAST EPOCH", "last_epoch"));
      for (JsonNode rule : reply.path("alert_rules")) {
        output.say("It ends " + Change.describe(rule) + ".");
      }
    }
    return 0;
  }
}
