package org.highwater.cli.query;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.List;
import org.highwater.cli.print.Column;
import org.highwater.cli.print.Output;
import org.highwater.cli.remote.Durations;
import org.highwater.cli.remote.RemoteCommand;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import org.highwater.client.SavedQuery;
import org.highwater.core.time.Epochs;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "history", description = "Show a query's past answers, or one key's past values.")
final class HistoryCommand extends RemoteCommand {
  private static final List<Column> KEY_HISTORY =
      List.of(
          Column.time("CLOSED", "closed_at_ms"),
          Column.number("EPOCH", "epoch"),
          Column.number("REVISION", "revision"),
          Column.text("STATUS", "status"),
          Column.amount("THRESHOLD", "threshold"),
          Column.amount("ESTIMATE", "estimate"),
          Column.amount("LOWER", "lower"),
          Column.amount("UPPER", "upper"),
          Column.text("MISSING", "missing"));

  @Parameters(paramLabel = "QUERY", description = "Its id or name.")
  String name;

  @Option(
      names = "--last",
      paramLabel = "DURATION",
      defaultValue = "5m",
      converter = Durations.class,
      description = "How far back to go from the newest answer.")
  Duration last;

  @Option(names = "--from-epoch", paramLabel = "EPOCH", description = "Start here instead.")
  Long fromEpoch;

  @Option(
      names = "--to-epoch",
      paramLabel = "EPOCH",
      description = "End here, not at the newest answer.")
  Long toEpoch;

  @Option(
      names = "--key",
      paramLabel = "KEY",
      description = "A row an epoch for this key, written as answers show it.")
  String key;

  @Option(names = "--latest", description = "The newest revision of each answer, not revision 0.")
  boolean latest;

  @Option(names = "--top", paramLabel = "N", description = "Keys to show in a table; 0 for all.")
  int top = AnswerPrinter.DEFAULT_TOP;

  @Override
  protected int run(HighwaterClient client, Output output) {
    SavedQuery query = client.query(QueryNames.idOf(client, name));
    long to =
        toEpoch != null
            ? toEpoch
            : client.call(Request.get("/v1/status")).path("newest_published_epoch").asLong();
    to = Math.min(to, query.json().path("last_epoch").asLong(to));
    long from =
        Math.max(
            query.firstEpoch(),
            fromEpoch != null ? fromEpoch : to - (last.toMillis() - 1) / Epochs.LENGTH_MS);
    AnswerPrinter printer = new AnswerPrinter(output, top);
    ObjectNode keyHistory = object();
    ArrayNode rows = keyHistory.putArray("epochs");
    while (from <= to && !output.isClosed()) {
      String path =
          "/v1/queries/%s/answers?from_epoch=%d&to_epoch=%d&revision=%s"
              .formatted(query.id(), from, to, latest ? "latest" : "0");
      JsonNode page = client.call(Request.get(path));
      if (from < page.path("oldest_epoch").asLong()) {
        output.note("Epochs before " + page.path("oldest_epoch") + " are past retention.");
      }
      for (JsonNode answer : page.path("answers")) {
        if (key == null) {
          printer.print(query, answer);
        } else {
          rows.add(rowOfKey(answer));
        }
      }
      from = page.path("next_epoch").asLong(Long.MAX_VALUE);
      if (from <= to) {
        output.note((to - from + 1) + " epochs to go");
      }
    }
    if (key != null) {
      output.table(keyHistory, rows, KEY_HISTORY);
    }
    return 0;
  }

  /** Without figures where the key was not listed: it was small, not zero. */
  private JsonNode rowOfKey(JsonNode answer) {
    List<ObjectNode> rows = AnswerPrinter.rows(answer);
    return rows.stream()
        .filter(row -> row.path("key").asText().equals(key))
        .findAny()
        .orElseGet(() -> rows.get(0).remove(List.of("key", "estimate", "lower", "upper")));
  }
}
