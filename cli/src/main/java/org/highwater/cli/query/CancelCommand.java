package org.highwater.cli.query;

import java.util.List;
import org.highwater.cli.print.Column;
import org.highwater.cli.print.Figures;
import org.highwater.cli.print.Output;
import org.highwater.cli.remote.RemoteCommand;
import org.highwater.client.HighwaterClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The {@code cancel} command. Cancel queries. */
@Command(
    name = "cancel",
    description = "Cancel queries. Their answers are kept until retention ends.")
final class CancelCommand extends RemoteCommand {
  @Parameters(arity = "1..*", paramLabel = "QUERY", description = "Their ids or names.")
  List<String> queries;

  @Override
  protected int run(HighwaterClient client, Output output) {
    for (String id : queries.stream().map(query -> QueryNames.idOf(client, query)).toList()) {
      long lastEpoch = client.cancel(id);
      output.done(
          "Cancelled " + id + ". Its last answer is for " + Figures.epoch(lastEpoch) + ".",
          object().put("id", id).put("last_epoch", lastEpoch),
          Column.text("ID", "id"),
          Column.number("LAST EPOCH", "last_epoch"));
    }
    return 0;
  }
}
