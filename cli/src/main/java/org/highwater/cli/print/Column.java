package org.highwater.cli.print;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.function.Function;
import org.highwater.core.json.SeriesTable;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Query;
import org.highwater.core.query.Rates;

/**
 * One column of a table whose rows are JSON objects.
 *
 * @param pointer where in a row the value is, without the leading slash; also its name in CSV
 * @param forPeople how a value that is present is shown in a table
 */
public record Column(
    String heading, String pointer, Function<JsonNode, String> forPeople, boolean alignsRight) {
  public static Column text(String heading, String pointer) {
    return new Column(heading, pointer, JsonNode::asText, false);
  }

  public static Column number(String heading, String pointer) {
    return new Column(heading, pointer, JsonNode::asText, true);
  }

  /** As in {@code 1.31T}. */
  public static Column amount(String heading, String pointer) {
    return new Column(heading, pointer, value -> Figures.amount(value.asDouble()), true);
  }

  /** An epoch's bytes or packets as in {@code 12.3 Gbps}, or a distinct count. */
  public static Column rate(String heading, String pointer, Measure.Kind measure) {
    return new Column(heading, pointer, value -> Rates.format(measure, value.asDouble()), true);
  }

  /** The same for a value over a query's whole window. */
  public static Column rate(String heading, String pointer, Query query) {
    return new Column(heading, pointer, value -> Rates.format(query, value.asDouble()), true);
  }

  /** An epoch's number, with the time of its close. */
  public static Column epoch(String heading, String pointer) {
    return new Column(heading, pointer, value -> Figures.epoch(value.asLong()), false);
  }

  public static Column percent(String heading, String pointer) {
    return new Column(heading, pointer, value -> Figures.percent(value.asDouble()), true);
  }

  public static Column time(String heading, String pointer) {
    return new Column(heading, pointer, value -> Figures.time(value.asLong()), false);
  }

  public static Column yesOrNo(String heading, String pointer) {
    return new Column(heading, pointer, value -> value.asBoolean() ? "yes" : "no", false);
  }

  String cell(JsonNode row) {
    JsonNode value = row.at("/" + pointer);
    return isBlank(value) ? "-" : forPeople.apply(value);
  }

  String csvName() {
    return pointer.replace('/', '_');
  }

  String csvCell(JsonNode row) {
    JsonNode value = row.at("/" + pointer);
    if (isBlank(value)) {
      return "";
    }
    if (value.isFloatingPointNumber()) {
      return value.decimalValue().stripTrailingZeros().toPlainString();
    }
    return value.isTextual() ? SeriesTable.asText(value.asText()) : value.asText();
  }

  private static boolean isBlank(JsonNode value) {
    return value.isNull() || value.asText().isEmpty();
  }
}
