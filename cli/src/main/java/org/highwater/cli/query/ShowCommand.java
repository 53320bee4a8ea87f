package org.highwater.cli.query;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.highwater.cli.print.Column;
import org.highwater.cli.print.Output;
import org.highwater.cli.remote.RemoteCommand;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import org.highwater.client.SavedQuery;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "show", description = "Show a query, what it costs, and its newest answer.")
final class ShowCommand extends RemoteCommand {
  @Parameters(paramLabel = "QUERY", description = "Its id or name.")
  String query;

  @Override
  protected int run(HighwaterClient client, Output output) {
    SavedQuery saved = client.query(QueryNames.idOf(client, query));
    output.fields(
        saved.json(),
        List.of(
            Column.text("Id", "id"),
            Column.text("Name", "name"),
            Column.text("Query", "text"),
            Column.text("Owner", "owner"),
            Column.text("State", "state"),
            Column.time("Added", "submitted_at_ms"),
            Column.number("First epoch", "first_epoch"),
            Column.number("Last epoch", "last_epoch")));
    if (output.isForPeople()) {
      output.say("");
      Verdicts.sayPrice(saved.json(), output);
      output.say("");
      sayNewestAnswer(client, saved, output);
    }
    return 0;
  }

  private static void sayNewestAnswer(HighwaterClient client, SavedQuery saved, Output output) {
    long newest = client.call(Request.get("/v1/status")).path("newest_published_epoch").asLong();
    long from = Math.min(newest, saved.json().path("last_epoch").asLong(newest)) - 1;
    String path =
        "/v1/queries/%s/answers?revision=latest&from_epoch=%d"
            .formatted(saved.id(), Math.max(0, from));
    JsonNode answers = client.call(Request.get(path)).path("answers");
    if (answers.isEmpty()) {
      output.say("It has no recent answer.");
    } else {
      new AnswerPrinter(output, AnswerPrinter.DEFAULT_TOP)
          .print(saved, answers.get(answers.size() - 1));
    }
  }
}
