package org.highwater.core.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import org.highwater.core.answer.Answer.ListedKey;
import org.highwater.core.history.FilterEdit;
import org.highwater.core.history.Percentile;
import org.highwater.core.history.Point;
import org.highwater.core.query.Measure;

/** A series and a percentile in JSON, as the API gives them. */
public final class SeriesJson {
  private SeriesJson() {}

  /**
   * @param omittedUppers for each point, the most that a key can have which is not among its keys
   */
  public static void write(
      JsonGenerator json,
      List<Point> points,
      List<Double> omittedUppers,
      Measure.Kind measure,
      List<FilterEdit> edits)
      throws IOException {
    json.writeStartObject();
    writeEdits(json, edits);
    json.writeStringField("measure", measure.name().toLowerCase(Locale.ROOT));
    json.writeArrayFieldStart("omitted_upper");
    for (double upper : omittedUppers) {
      json.writeNumber(upper);
    }
    json.writeEndArray();
    json.writeArrayFieldStart("points");
    for (Point point : points) {
      json.writeStartObject();
      json.writeNumberField("start_ms", point.startMs());
      json.writeNumberField("epochs", point.epochs());
      json.writeNumberField("gaps", point.gaps());
      json.writeNumberField("delta", point.delta());
      AnswerJson.writeNumber(json, "unlisted_upper", point.unlistedUpper());
      json.writeArrayFieldStart("keys");
      for (ListedKey key : point.keys()) {
        AnswerJson.writeKey(json, key);
      }
      json.writeEndArray();
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeEndObject();
  }

  public static void write(
      JsonGenerator json, Percentile percentile, Measure.Kind measure, List<FilterEdit> edits)
      throws IOException {
    json.writeStartObject();
    writeEdits(json, edits);
    json.writeStringField("measure", measure.name().toLowerCase(Locale.ROOT));
    json.writeNumberField("step_seconds", percentile.stepSeconds());
    json.writeNumberField("points", percentile.points());
    json.writeNumberField("partial_points", percentile.partialPoints());
    json.writeNumberField("gaps", percentile.gaps());
    json.writeNumberField("delta", percentile.delta());
    json.writeArrayFieldStart("keys");
    for (Percentile.Key key : percentile.keys()) {
      json.writeStartObject();
      AnswerJson.writeKeyParts(json, key.key());
      AnswerJson.writeNumber(json, "lower", key.lower());
      AnswerJson.writeNumber(json, "upper", key.upper());
      json.writeNumberField("rate_lower", rate(key.lowerPerSecond(), measure));
      json.writeNumberField("rate_upper", rate(key.upperPerSecond(), measure));
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeEndObject();
  }

  private static void writeEdits(JsonGenerator json, List<FilterEdit> edits) throws IOException {
    if (edits.isEmpty()) {
      return;
    }
    json.writeArrayFieldStart("filter_edits");
    for (FilterEdit edit : edits) {
      json.writeStartObject();
      json.writeNumberField("by_ms", edit.byMs());
      json.writeStringField("former_text", edit.formerText());
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  /** Those since the range of a series or a percentile began, oldest first. */
  public static List<FilterEdit> editsOf(JsonNode json) {
    return json.path("filter_edits")
        .valueStream()
        .map(edit -> new FilterEdit(edit.path("by_ms").asLong(), edit.path("former_text").asText()))
        .toList();
  }

  /** In bits or packets a second. */
  static double rate(double perSecond, Measure.Kind measure) {
    return Math.min(Double.MAX_VALUE, perSecond * rateUnitsIn(measure));
  }

  private static int rateUnitsIn(Measure.Kind measure) {
    return measure == Measure.Kind.BYTES ? Byte.SIZE : 1;
  }

  /** The measure that a series or a percentile is in. */
  public static Measure.Kind measureOf(JsonNode json) {
    return Measure.Kind.valueOf(json.required("measure").asText().toUpperCase(Locale.ROOT));
  }

  public static List<Point> parsePoints(JsonNode json) {
    return json.required("points").valueStream().map(SeriesJson::parsePoint).toList();
  }

  private static Point parsePoint(JsonNode point) {
    return new Point(
        point.required("start_ms").asLong(),
        point.required("epochs").asInt(),
        point.required("gaps").asLong(),
        point.required("delta").asDouble(),
        point.required("unlisted_upper").asDouble(),
        point
            .required("keys")
            .valueStream()
            .map(
                key ->
                    new ListedKey(
                        partsOf(key),
                        key.required("estimate").asDouble(),
                        key.required("lower").asDouble(),
                        key.required("upper").asDouble()))
            .toList());
  }

  public static Percentile parsePercentile(JsonNode json) {
    int units = rateUnitsIn(measureOf(json));
    return new Percentile(
        json.required("step_seconds").asLong(),
        json.required("points").asInt(),
        json.required("partial_points").asInt(),
        json.required("gaps").asLong(),
        json.required("delta").asDouble(),
        json.required("keys")
            .valueStream()
            .map(
                key ->
                    new Percentile.Key(
                        partsOf(key),
                        key.required("lower").asDouble(),
                        key.required("upper").asDouble(),
                        key.required("rate_lower").asDouble() / units,
                        key.required("rate_upper").asDouble() / units))
            .toList());
  }

  private static List<Object> partsOf(JsonNode key) {
    return key.required("key")
        .valueStream()
        .<Object>map(part -> part.isNumber() ? part.numberValue() : part.asText())
        .toList();
  }
}
