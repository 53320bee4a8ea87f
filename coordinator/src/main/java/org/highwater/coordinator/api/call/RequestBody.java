package org.highwater.coordinator.api.call;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.highwater.core.json.InvalidQueryException;
import org.highwater.core.json.QueryJson;

/** A request's JSON object, other than a query. Whatever is wrong is a 400 that names the field. */
public record RequestBody(JsonNode json) {
  public static RequestBody of(Call call, String... fields) {
    JsonNode json;
    try {
      json = QueryJson.readTree(call.body());
    } catch (InvalidQueryException e) {
      throw Problem.malformed("body", e.problem());
    }
    if (json == null || !json.isObject()) {
      throw Problem.malformed("body", "must be a JSON object");
    }
    for (var field : json.properties()) {
      if (!List.of(fields).contains(field.getKey())) {
        throw Problem.malformed(
            field.getKey(), "unknown field; known: " + String.join(", ", fields));
      }
    }
    return new RequestBody(json);
  }

  public String text(String field) {
    return checked(field, "a string", JsonNode::isTextual).asText();
  }

  /** The check returns the text in its usual form, or throws IllegalArgumentException. */
  public String text(String field, String expected, UnaryOperator<String> check) {
    try {
      return check.apply(text(field));
    } catch (IllegalArgumentException e) {
      throw Problem.malformed(field, "must be " + expected);
    }
  }

  public boolean flag(String field, boolean absent) {
    return json.hasNonNull(field)
        ? checked(field, "true or false", JsonNode::isBoolean).asBoolean()
        : absent;
  }

  public int count(String field, int absent) {
    return json.hasNonNull(field)
        ? checked(field, "a positive whole number", n -> n.isInt() && n.asInt() > 0).asInt()
        : absent;
  }

  public double positive(String field, double absent) {
    return json.hasNonNull(field)
        ? checked(
                field,
                "a positive number",
                n -> n.isNumber() && n.asDouble() > 0 && Double.isFinite(n.asDouble()))
            .asDouble()
        : absent;
  }

  private JsonNode checked(String field, String expected, Predicate<JsonNode> test) {
    if (!test.test(json.path(field))) {
      throw Problem.malformed(field, "must be " + expected);
    }
    return json.get(field);
  }
}
