package org.highwater.cli.query;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.highwater.cli.exit.CommandException;
import org.highwater.cli.print.AnswerPrinter;
import org.highwater.cli.print.Column;
import org.highwater.cli.print.Figures;
import org.highwater.cli.print.Output;
import org.highwater.cli.remote.Durations;
import org.highwater.cli.remote.EpochTimes;
import org.highwater.cli.remote.ExitCodes;
import org.highwater.cli.remote.RemoteCommand;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import org.highwater.client.SavedQuery;
import org.highwater.core.answer.Answer;
import org.highwater.core.json.AnswerJson;
import org.highwater.core.query.Query;
import org.highwater.core.query.Rates;
import org.highwater.core.time.Epochs;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code history} command. Show a query's past answers, or one key's past values. */
@Command(name = "history", description = "Show a query's past answers, or one key's past values.")
final class HistoryCommand extends RemoteCommand {
  @Parameters(paramLabel = "QUERY", description = "Its id or name.")
  String name;

  @Option(
      names = "--last",
      paramLabel = "DURATION",
      defaultValue = "5m",
      converter = Durations.class,
      description = "How far back to go from the newest answer.")
  Duration last;

  @Option(
      names = {"--from", "--from-epoch"},
      paramLabel = "TIME",
      converter = EpochTimes.class,
      description = "Start here instead: " + EpochTimes.HELP)
  Long fromEpoch;

  @Option(
      names = {"--to", "--to-epoch"},
      paramLabel = "TIME",
      converter = EpochTimes.Ends.class,
      description = "End here, not at the newest answer.")
  EpochTimes.End end;

  @Option(
      names = "--key",
      paramLabel = "KEY",
      description = "A row an epoch for this key, with commas or spaces between its parts.")
  String key;

  @Option(names = "--first", description = "Revision 0 of each answer, not its newest revision.")
  boolean first;

  @Option(names = "--latest", hidden = true, description = "The default; kept for old scripts.")
  boolean latest;

  @Option(names = "--top", paramLabel = "N", description = "Keys to show in a table; 0 for all.")
  int top = AnswerPrinter.DEFAULT_TOP;

  @Override
  protected int run(HighwaterClient client, Output output) {
    SavedQuery query = client.query(QueryNames.idOf(client, name));
    long to =
        end != null
            ? end.after(fromEpoch)
            : client.call(Request.get("/v1/status")).path("newest_published_epoch").asLong();
    to = Math.min(to, query.json().path("last_epoch").asLong(to));
    long from =
        Math.max(
            query.firstEpoch(),
            fromEpoch != null ? fromEpoch : to - (last.toMillis() - 1) / Epochs.LENGTH_MS);
    Query asked = AnswerPrinter.queryOf(query);
    WantedKey wanted = key == null ? null : new WantedKey(client, asked, key);
    AnswerPrinter printer = new AnswerPrinter(client, output, top);
    ObjectNode keyHistory = object();
    ArrayNode rows = keyHistory.putArray("epochs");
    boolean foundAny = false;
    while (from <= to && !output.isClosed()) {
      String path =
          "/v1/queries/%s/answers?from_epoch=%d&to_epoch=%d&revision=%s"
              .formatted(query.id(), from, to, first ? "0" : "latest");
      JsonNode page = client.call(Request.get(path));
      if (from < page.path("oldest_epoch").asLong()) {
        output.note(pastRetention(page.path("oldest_epoch").asLong()));
      }
      for (JsonNode answer : page.path("answers")) {
        foundAny = true;
        if (wanted == null) {
          printer.print(query, answer);
        } else {
          Predicate<Answer.ListedKey> isWanted =
              listed -> wanted.matches(listed.key(), printer.keyText(asked, listed));
          Answer parsed = AnswerJson.parse(answer);
          boolean hasOneThreshold =
              printer
                  .versionOf(query, parsed)
                  .filter(one -> one.threshold().byLabel() == null)
                  .isPresent();
          ObjectNode row = rowOfKey(isWanted, hasOneThreshold, answer);
          rows.add(output.isForPeople() ? withRates(row, asked, parsed) : row);
        }
      }
      from = page.path("next_epoch").asLong(Long.MAX_VALUE);
      if (from <= to) {
        output.note((to - from + 1) + " epochs to go");
      }
    }
    if (!foundAny) {
      throw new CommandException(
          ExitCodes.NOT_FOUND,
          "%s has no answer for that time; its first was for %s"
              .formatted(query.id(), Figures.epoch(query.firstEpoch())));
    }
    if (wanted != null) {
      if (rows.findValue("estimate") == null) {
        wanted.requirePossible();
      }
      output.table(keyHistory, rows, keyColumns());
    }
    return 0;
  }

  /** While a window fills, each answer's figures are for another time. */
  private static ObjectNode withRates(ObjectNode row, Query query, Answer answer) {
    Query covered = query.withWindowEpochs(answer.coveredEpochs());
    for (String figure : List.of("threshold", "estimate", "lower", "upper")) {
      boolean isAbsolute = figure.equals("threshold") && answer.total() == null;
      if (row.hasNonNull(figure)) {
        row.put(figure, Rates.format(isAbsolute ? query : covered, row.get(figure).asDouble()));
      }
    }
    return row;
  }

  static String pastRetention(long oldestEpoch) {
    return "Answers before " + Figures.epoch(oldestEpoch) + " are past retention.";
  }

  private static List<Column> keyColumns() {
    return List.of(
        Column.time("CLOSED", "closed_at_ms"),
        Column.number("EPOCH", "epoch"),
        Column.number("REVISION", "revision"),
        Column.text("STATUS", "status"),
        Column.number("THRESHOLD", "threshold"),
        Column.number("ESTIMATE", "estimate"),
        Column.number("LOWER", "lower"),
        Column.number("UPPER", "upper"),
        Column.text("MISSING", "missing"));
  }

  /** Without figures where the key was not listed: it was small, not zero. */
  private static ObjectNode rowOfKey(
      Predicate<Answer.ListedKey> isWanted, boolean hasOneThreshold, JsonNode answer) {
    List<ObjectNode> rows = AnswerPrinter.rows(answer);
    List<Answer.ListedKey> keys = AnswerJson.parse(answer).keys();
    for (int i = 0; i < keys.size(); i++) {
      if (isWanted.test(keys.get(i))) {
        return rows.get(i);
      }
    }
    ObjectNode row = rows.get(0).remove(List.of("key", "estimate", "lower", "upper"));
    // Only a listed key states its own threshold.
    return hasOneThreshold ? row : row.remove(List.of("threshold"));
  }
}
