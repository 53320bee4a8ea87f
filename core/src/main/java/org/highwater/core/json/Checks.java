package org.highwater.core.json;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;

/** Checks on the shape of JSON values. Each failure names its path. */
final class Checks {
  private static final int QUOTED_CHARS = 60;

  private Checks() {}

  /** Null counts as absent, since many serialisers write it for a field that was not set. */
  static boolean isAbsent(JsonNode node) {
    return node == null || node.isNull() || node.isMissingNode();
  }

  static JsonNode required(JsonNode node, String path) {
    if (isAbsent(node)) {
      throw new InvalidQueryException(path, "is required");
    }
    return node;
  }

  /** The path of the query itself is empty. */
  static void object(JsonNode node, String path, List<String> fields) {
    if (node == null || !node.isObject()) {
      throw new InvalidQueryException(
          path.isEmpty() ? "query" : path, "must be an object with " + String.join(", ", fields));
    }
    for (var property : node.properties()) {
      if (!fields.contains(property.getKey())) {
        throw new InvalidQueryException(
            (path.isEmpty() ? "" : path + ".") + shorten(property.getKey()),
            "unknown field; the known ones are " + String.join(", ", fields));
      }
    }
  }

  static <T> List<T> list(
      JsonNode node, String path, int limit, BiFunction<JsonNode, String, T> element) {
    if (!required(node, path).isArray() || node.isEmpty()) {
      throw new InvalidQueryException(path, "must be a list of at least one value");
    }
    if (node.size() > limit) {
      throw new InvalidQueryException(
          path, "has " + node.size() + " values, and may have " + limit);
    }
    List<T> values = new ArrayList<>();
    for (int i = 0; i < node.size(); i++) {
      values.add(element.apply(node.get(i), path + "[" + i + "]"));
    }
    return values;
  }

  static String text(JsonNode node, String path) {
    if (!node.isTextual()) {
      throw new InvalidQueryException(path, "must be a string, not " + quote(node));
    }
    return node.textValue();
  }

  static double number(JsonNode node, String path) {
    if (!required(node, path).isNumber() || !Double.isFinite(node.doubleValue())) {
      throw new InvalidQueryException(path, "must be a finite number, not " + quote(node));
    }
    return node.doubleValue();
  }

  static double fraction(JsonNode node, String path) {
    double value = number(node, path);
    if (value <= 0 || value >= 1) {
      throw new InvalidQueryException(
          path, "must lie strictly between 0 and 1, not " + quote(node));
    }
    return value;
  }

  static long whole(JsonNode node, String path, long max) {
    return whole(node, path, 0, max);
  }

  static long whole(JsonNode node, String path, long min, long max) {
    double value = required(node, path).isNumber() ? node.doubleValue() : -1;
    if (value != Math.rint(value) || value < min || value > max) {
      throw new InvalidQueryException(
          path, "must be a whole number from " + min + " to " + max + ", not " + quote(node));
    }
    return (long) value;
  }

  static String quote(JsonNode node) {
    return shorten(node.toString());
  }

  static String shorten(String text) {
    return text.length() <= QUOTED_CHARS ? text : text.substring(0, QUOTED_CHARS) + "...";
  }
}
