package org.highwater.cli.series;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.List;
import org.highwater.cli.print.Column;
import org.highwater.cli.print.Figures;
import org.highwater.cli.print.Output;
import org.highwater.client.HighwaterClient;
import org.highwater.core.history.Percentile;
import org.highwater.core.history.SeriesRange;
import org.highwater.core.json.SeriesJson;
import org.highwater.core.json.SeriesTable;
import org.highwater.core.query.Measure;
import org.highwater.core.time.Epochs;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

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

  @Override
  void print(HighwaterClient client, String id, SeriesRange range, Output output) {
    JsonNode json = client.percentileJson(id, range, percent);
    Percentile found = SeriesJson.parsePercentile(json);
    Measure.Kind measure = SeriesJson.measureOf(json);
    if (output.isJson()) {
      output.json(json);
    } else if (!output.isForPeople()) {
      output.csv(SeriesTable.of(found, measure, range.step().toSeconds()));
    } else {
      long epochs = range.step().toMillis() / Epochs.LENGTH_MS;
      output.say(
          "Percentile %s of %s, in which %s missing."
              .formatted(
                  percent.toPlainString(),
                  Figures.count(found.points(), "step", "steps"),
                  Figures.count(found.gaps(), "report is", "reports are")));
      output.aligned(
          found.keys().stream()
              .map(
                  key ->
                      object()
                          .put("key", SeriesTable.keyText(key.key()))
                          .put("lower", rate(measure, key.lower(), epochs))
                          .put("upper", rate(measure, key.upper(), epochs)))
              .toList(),
          COLUMNS,
          "");
    }
  }
}
