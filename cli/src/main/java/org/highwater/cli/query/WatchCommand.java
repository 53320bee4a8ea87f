package org.highwater.cli.query;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.highwater.cli.exit.CommandException;
import org.highwater.cli.print.AnswerPrinter;
import org.highwater.cli.print.Figures;
import org.highwater.cli.print.Output;
import org.highwater.cli.remote.EpochTimes;
import org.highwater.cli.remote.ExitCodes;
import org.highwater.cli.remote.RemoteCommand;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import org.highwater.client.SavedQuery;
import org.highwater.core.time.Epochs;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * The {@code watch} command. Show answers and revisions as they are published, through any
 * failover.
 */
@Command(
    name = "watch",
    description = {
      "Show answers and revisions as they are published, through any failover.",
      "It ends when the queries are cancelled."
    })
final class WatchCommand extends RemoteCommand {
  @Parameters(paramLabel = "QUERY", description = "Ids or names; by default all that stand now.")
  List<String> names;

  @Option(names = "--epochs", paramLabel = "N", description = "End after this many epochs.")
  Integer epochs;

  @Option(
      names = {"--from", "--from-epoch"},
      paramLabel = "TIME",
      converter = EpochTimes.class,
      description = "Start here, not at the newest answer: " + EpochTimes.HELP)
  Long fromEpoch;

  @Option(names = "--top", paramLabel = "N", description = "Keys to show in a table; 0 for all.")
  int top = AnswerPrinter.DEFAULT_TOP;

  @Override
  protected int run(HighwaterClient client, Output output) {
    List<SavedQuery> queries =
        names == null
            ? client.list().stream().filter(query -> !query.json().has("last_epoch")).toList()
            : names.stream().map(name -> client.query(QueryNames.idOf(client, name))).toList();
    if (queries.isEmpty()) {
      throw new CommandException(ExitCodes.NOT_FOUND, "there is no standing query to watch");
    }
    JsonNode status = client.call(Request.get("/v1/status"));
    long oldest = status.path("oldest_epoch").asLong();
    if (fromEpoch != null && fromEpoch < oldest) {
      output.note(HistoryCommand.pastRetention(oldest));
    }
    long wanted = fromEpoch == null ? status.path("newest_published_epoch").asLong() : fromEpoch;
    long first = queries.stream().mapToLong(SavedQuery::firstEpoch).min().orElseThrow();
    long from = Math.max(Math.max(wanted, oldest), first);
    if (from >= status.path("epoch").asLong()) {
      output.note(
          "Waiting for epoch "
              + from
              + ", which closes at "
              + Figures.time(Epochs.closeMs(from))
              + ".");
    }
    new Watch(client, output, queries, top)
        .run(from, epochs == null ? Long.MAX_VALUE : from + epochs - 1);
    return 0;
  }
}
