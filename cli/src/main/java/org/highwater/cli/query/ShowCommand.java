package org.highwater.cli.query;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.highwater.cli.print.AnswerPrinter;
import org.highwater.cli.print.Column;
import org.highwater.cli.print.Output;
import org.highwater.cli.remote.ExitCodes;
import org.highwater.cli.remote.RemoteCommand;
import org.highwater.client.HighwaterClient;
import org.highwater.client.ProblemException;
import org.highwater.client.Request;
import org.highwater.client.SavedQuery;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The {@code show} command. Show a query, what it costs, and its newest answer. */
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
            Column.epoch("First answer", "first_epoch"),
            Column.number("Version", "version"),
            Column.epoch("Version from", "from_epoch"),
            Column.epoch("Last answer", "last_epoch")));
    if (output.isForPeople()) {
      output.say("");
      Verdicts.sayPrice(saved.json(), output);
      output.say("");
      sayNewestAnswer(client, saved, output);
    }
    return 0;
  }

  private static void sayNewestAnswer(HighwaterClient client, SavedQuery saved, Output output) {
    try {
      JsonNode answer = client.call(Request.get("/v1/queries/" + saved.id() + "/answers/latest"));
      new AnswerPrinter(client, output, AnswerPrinter.DEFAULT_TOP).print(saved, answer);
    } catch (ProblemException e) {
      if (ExitCodes.of(e) != ExitCodes.NOT_FOUND) {
        throw e;
      }
      output.say("It has no recent answer.");
    }
  }
}
