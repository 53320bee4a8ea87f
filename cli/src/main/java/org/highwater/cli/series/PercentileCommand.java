package org.highwater.cli.series;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.highwater.cli.print.Column;
import org.highwater.cli.print.Figures;
import org.highwater.cli.print.Output;
import org.highwater.cli.query.WantedKey;
import org.highwater.client.HighwaterClient;
import org.highwater.core.history.FilterEdit;
import org.highwater.core.history.Percentile;
import org.highwater.core.history.Resolution;
import org.highwater.core.history.SeriesRange;
import org.highwater.core.json.SeriesJson;
import org.highwater.core.json.SeriesTable;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Query;
import org.highwater.core.query.Rates;
import org.highwater.core.time.Epochs;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code percentile} command. Show each key's percentile over a kept query's steps. */
@Command(name = "percentile", description = "Show each key's percentile over a kept query's steps.")
public final class PercentileCommand extends RangeCommand {
  private static final List<Column> COLUMNS =
      List.of(
          Column.text("KEY", "key"),
          Column.number("LOWER", "lower"),
          Column.number("UPPER", "upper"));

  @Option(names = "-p", paramLabel = "PERCENT", description = "Above 0, and at most 100.")
  BigDecimal percent = BigDecimal.valueOf(95);

  @Spec CommandSpec command;

  /** Hours flatten peaks, so a bill would change with the day on which it is asked for. */
  @Override
  Resolution stepOfAnOldRange() {
    throw new ParameterException(
        command.commandLine(),
        "Five-minute steps are kept for 40 days, and this range begins earlier."
            + " Give --step 1h for the percentile of hours, which flatten peaks.");
  }

  private static String rate(Measure.Kind measure, double perSecond) {
    return Rates.format(measure, perSecond * (Epochs.LENGTH_MS / 1000.0));
  }

  /** Names the labels without a row, so that no customer drops out of a bill unseen. */
  private static void noteLacking(
      HighwaterClient client, String id, Percentile found, int top, Output output) {
    if (top > 0 && found.keys().size() == top) {
      output.note("These are the largest %d keys. --top 0 shows all.".formatted(top));
      return;
    }
    List<KeyPart> parts = queryOf(client, id).map(Query::key).orElse(List.of());
    if (parts.size() != 1 || !parts.getFirst().isLabel()) {
      return;
    }
    String list = parts.getFirst().list();
    Set<String> lacking = new TreeSet<>(WantedKey.labels(client, list));
    found.keys().forEach(key -> lacking.remove(SeriesTable.keyText(key.key())));
    if (!lacking.isEmpty()) {
      output.note(
          "No step of that range lists %s of %s, so there is no row for: %s"
              .formatted(
                  Figures.count(lacking.size(), "label", "labels"),
                  list,
                  String.join(", ", lacking)));
    }
  }

  @Override
  void print(HighwaterClient client, String id, SeriesRange range, Output output) {
    JsonNode json = client.percentileJson(id, range, percent);
    Percentile found = SeriesJson.parsePercentile(json);
    Measure.Kind measure = SeriesJson.measureOf(json);
    List<FilterEdit> edits = SeriesJson.editsOf(json);
    noteEdits(edits, output);
    if (key == null) {
      noteLacking(client, id, found, range.top(), output);
    } else if (found.keys().isEmpty()) {
      explainUnlistedKey(client, id, output);
    }
    if (output.isJson()) {
      output.json(json);
    } else if (!output.isForPeople()) {
      output.csv(SeriesTable.withEdits(SeriesTable.of(found, measure), edits));
    } else {
      output.say(
          "Percentile %s of %s of %d min, in which %s missing."
              .formatted(
                  percent.toPlainString(),
                  Figures.count(found.points(), "step", "steps"),
                  found.stepSeconds() / 60,
                  Figures.count(found.gaps(), "report is", "reports are")));
      if (found.partialPoints() > 0) {
        output.say(
            Figures.count(found.partialPoints(), "step is", "steps are")
                + " partial. A partial step counts with its mean rate over the time that it covers.");
      }
      output.aligned(
          found.keys().stream()
              .map(
                  key ->
                      object()
                          .put("key", SeriesTable.keyText(key.key()))
                          .put("lower", rate(measure, key.lowerPerSecond()))
                          .put("upper", rate(measure, key.upperPerSecond())))
              .toList(),
          COLUMNS,
          "");
    }
  }
}
