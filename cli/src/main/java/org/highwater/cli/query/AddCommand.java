package org.highwater.cli.query;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.highwater.cli.print.AnswerPrinter;
import org.highwater.cli.print.Column;
import org.highwater.cli.print.Figures;
import org.highwater.cli.print.Output;
import org.highwater.cli.remote.ExitCodes;
import org.highwater.cli.remote.RemoteCommand;
import org.highwater.client.BatchResult;
import org.highwater.client.HighwaterClient;
import org.highwater.client.ProblemException;
import org.highwater.client.SavedQuery;
import org.highwater.core.json.DeviceNames;
import org.highwater.core.query.QueryRequest;
import org.highwater.core.time.Epochs;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code add} command. Submit a query. */
@Command(
    name = "add",
    description =
        "Submit a query, or all those in a file. Each is answered every 5 seconds until it is cancelled.",
    footerHeading = "%nExample:%n",
    footer = {
      "  highwater query add --watch 'SELECT dst_ip BY SUM(bytes) LIMIT 20'",
      "  highwater query add --watch --name superspreaders \\",
      "    'SELECT src_ip HAVING COUNT(DISTINCT dst_ip) > 2000 WITHIN 25%%'"
    })
final class AddCommand extends RemoteCommand {
  @Mixin QueryArgument query;

  @Option(
      names = {"-w", "--watch"},
      description = "Then show its answers as they come.")
  boolean watch;

  @Option(
      names = "--idempotency-key",
      paramLabel = "KEY",
      description = "Running the command again with the same key adds no second query.")
  String key;

  @Override
  protected int run(HighwaterClient client, Output output) throws IOException {
    List<QueryRequest> all = query.readAll(DeviceNames.of(client::deviceNames));
    if (all.size() > 1 && query.name == null) {
      return addAll(all, client, output);
    }
    QueryRequest wanted = query.only(all);
    SavedQuery saved = Saving.once(key, output, used -> client.submit(wanted, used));
    String sentence =
        "Added %s. Its first answer is for epoch %d, which closes at %s."
            .formatted(
                saved.id(), saved.firstEpoch(), Figures.time(Epochs.closeMs(saved.firstEpoch())));
    if (!wanted.isComplete()) {
      output.note("Admission chose: " + saved.json().path("text").asText());
    }
    if (watch) {
      output.note(sentence);
      new Watch(client, output, List.of(saved), AnswerPrinter.DEFAULT_TOP)
          .run(saved.firstEpoch(), Long.MAX_VALUE);
    } else {
      output.done(
          sentence, saved.json(), Column.text("ID", "id"), Column.number("FROM", "first_epoch"));
      Verdicts.sayPrice(saved.json(), output);
    }
    return 0;
  }

  private int addAll(List<QueryRequest> all, HighwaterClient client, Output output) {
    List<BatchResult> results = Saving.once(key, output, used -> client.submitRequests(all, used));
    ObjectNode report = object();
    ArrayNode rows = report.putArray("results");
    List<SavedQuery> added = new ArrayList<>();
    int exitCode = 0;
    for (int i = 0; i < all.size(); i++) {
      ObjectNode row =
          rows.addObject().put("name", all.get(i).name()).put("status", results.get(i).status());
      try {
        SavedQuery saved = results.get(i).saved();
        added.add(saved);
        row.put("id", saved.id()).put("first_epoch", saved.firstEpoch());
      } catch (ProblemException e) {
        row.put("detail", e.getMessage());
        exitCode = ExitCodes.of(e);
      }
      row.set("body", results.get(i).body());
    }
    output.table(
        report,
        rows,
        List.of(
            Column.text("NAME", "name"),
            Column.text("ID", "id"),
            Column.number("FROM", "first_epoch"),
            Column.text("DETAIL", "detail")));
    if (watch && !added.isEmpty()) {
      long firstEpoch = added.stream().mapToLong(SavedQuery::firstEpoch).min().orElseThrow();
      new Watch(client, output, added, AnswerPrinter.DEFAULT_TOP).run(firstEpoch, Long.MAX_VALUE);
    }
    return exitCode;
  }
}
