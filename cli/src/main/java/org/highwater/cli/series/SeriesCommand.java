package org.highwater.cli.series;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import org.highwater.cli.print.Column;
import org.highwater.cli.print.Output;
import org.highwater.client.HighwaterClient;
import org.highwater.core.answer.Answer.ListedKey;
import org.highwater.core.history.FilterEdit;
import org.highwater.core.history.Point;
import org.highwater.core.history.SeriesRange;
import org.highwater.core.json.SeriesJson;
import org.highwater.core.json.SeriesTable;
import org.highwater.core.query.Measure;
import picocli.CommandLine.Command;

/** The {@code series} command. Show a kept query's sums, step by step. */
@Command(name = "series", description = "Show a kept query's sums, step by step.")
public final class SeriesCommand extends RangeCommand {
  private static final List<Column> COLUMNS =
      List.of(
          Column.time("START", "start_ms"),
          Column.text("KEY", "key"),
          Column.number("MEAN", "mean"),
          Column.number("LOWER", "lower"),
          Column.number("UPPER", "upper"),
          Column.number("EPOCHS", "epochs"),
          Column.number("GAPS", "gaps"));

  @Override
  void print(HighwaterClient client, String id, SeriesRange range, Output output) {
    JsonNode json = client.seriesJson(id, range);
    List<Point> points = SeriesJson.parsePoints(json);
    Measure.Kind measure = SeriesJson.measureOf(json);
    List<FilterEdit> edits = SeriesJson.editsOf(json);
    noteEdits(edits, output);
    if (key != null && points.stream().allMatch(point -> point.keys().isEmpty())) {
      explainUnlistedKey(client, id, output);
    }
    if (output.isJson()) {
      output.json(json);
    } else if (!output.isForPeople()) {
      output.csv(SeriesTable.withEdits(SeriesTable.of(points, measure), edits));
    } else if (points.isEmpty()) {
      output.say("No step begins in that range. A step appears about a minute after its end.");
    } else {
      output.aligned(rows(points, measure), COLUMNS, "");
    }
  }

  private static List<ObjectNode> rows(List<Point> points, Measure.Kind measure) {
    List<ObjectNode> rows = new ArrayList<>();
    for (Point point : points) {
      ObjectNode head =
          object()
              .put("start_ms", point.startMs())
              .put("epochs", point.epochs())
              .put("gaps", point.gaps());
      for (ListedKey key : point.keys()) {
        rows.add(
            head.deepCopy()
                .put("key", SeriesTable.keyText(key.key()))
                .put("mean", rate(measure, key.estimate(), point.epochs()))
                .put("lower", rate(measure, key.lower(), point.epochs()))
                .put("upper", rate(measure, key.upper(), point.epochs())));
      }
      if (point.keys().isEmpty()) {
        rows.add(
            head.put("key", "(not listed)")
                .put("upper", rate(measure, point.unlistedUpper(), point.epochs())));
      }
    }
    return rows;
  }
}
