package org.highwater.coordinator.api.series;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;
import org.highwater.coordinator.api.call.Call;
import org.highwater.coordinator.api.call.Json;
import org.highwater.coordinator.api.call.Problem;
import org.highwater.coordinator.api.call.Reply;
import org.highwater.core.history.FilterEdit;
import org.highwater.core.history.Percentile;
import org.highwater.core.history.Point;
import org.highwater.core.json.SeriesJson;
import org.highwater.core.json.SeriesTable;
import org.highwater.core.query.Query;

/** Writes a series or a percentile as JSON, or as CSV. */
record SeriesFormat(boolean isCsv, Query shape, List<FilterEdit> edits) {
  static SeriesFormat askedIn(Call call, Query shape, List<FilterEdit> edits) {
    String format = Optional.ofNullable(call.parameters().get("format")).orElse("json");
    if (!format.matches("json|csv")) {
      throw Problem.malformed("format", "must be json or csv");
    }
    return new SeriesFormat(format.equals("csv"), shape, edits);
  }

  Reply reply(List<Point> points, List<Double> omittedUppers) throws IOException {
    return isCsv
        ? csv(SeriesTable.of(points, shape.measure().kind()))
        : Reply.json(
            Json.written(
                json ->
                    SeriesJson.write(json, points, omittedUppers, shape.measure().kind(), edits)));
  }

  Reply reply(Percentile percentile) throws IOException {
    return isCsv
        ? csv(SeriesTable.of(percentile, shape.measure().kind()))
        : Reply.json(
            Json.written(
                json -> SeriesJson.write(json, percentile, shape.measure().kind(), edits)));
  }

  private Reply csv(List<List<Object>> rows) throws IOException {
    StringBuilder text = new StringBuilder();
    try (CSVPrinter printer = new CSVPrinter(text, CSVFormat.RFC4180)) {
      printer.printRecords(SeriesTable.withEdits(rows, edits));
    }
    return Reply.of("text/csv; charset=utf-8", text.toString().getBytes(UTF_8));
  }
}
