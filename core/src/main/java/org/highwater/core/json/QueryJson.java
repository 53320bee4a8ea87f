package org.highwater.core.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.highwater.core.list.PrefixList;
import org.highwater.core.query.Field;
import org.highwater.core.query.Filter;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;

/** A query in JSON. Every rule about what makes a query well formed is enforced here. */
public final class QueryJson {
  public static final int MAX_NAME_CHARS = 200;

  private static final JsonMapper STRICT =
      JsonMapper.builder(
              // A backup is one long string. Each caller bounds what it reads.
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build())
                  .build())
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();
  private static final List<String> FIELDS =
      List.of("name", "key", "measure", "filter", "threshold", "epsilon", "delta");

  /** The fields that an edit may replace. The others say what a query's history is a history of. */
  public static final List<String> EDITABLE =
      List.of("name", "threshold", "epsilon", "delta", "filter");

  private static final Pattern KEY_PART =
      Pattern.compile(
          "("
              + String.join("|", Field.labels())
              + ")(?:/([0-9]{1,3})(?:/([0-9]{1,3}))?|@("
              + PrefixList.NAME
              + "))?");

  private QueryJson() {}

  /**
   * @throws InvalidQueryException whatever is wrong with the bytes
   */
  public static Query parse(byte[] json) {
    return parse(readTree(json));
  }

  /** Reads one JSON value, refusing a field given twice and anything after the value. */
  public static JsonNode readTree(byte[] json) {
    try {
      return STRICT.readTree(json);
    } catch (JsonProcessingException e) {
      JsonLocation at = e.getLocation();
      throw new InvalidQueryException(
          fieldAt(e),
          "not valid JSON"
              + (at == null ? "" : " at line " + at.getLineNr() + ", column " + at.getColumnNr())
              + ": "
              + String.valueOf(e.getOriginalMessage())
                  .split(": enable `| \\(bound as| \\(start marker| \\(for ", 2)[0]);
    } catch (IOException e) {
      throw new InvalidQueryException("query", "not valid JSON: " + e.getMessage());
    }
  }

  private static String fieldAt(JsonProcessingException e) {
    String pointer =
        e.getProcessor() instanceof JsonParser parser
            ? parser.getParsingContext().pathAsPointer().toString()
            : "";
    return pointer.length() < 2 ? "query" : Checks.shorten(pointer.substring(1).replace('/', '.'));
  }

  /**
   * @throws InvalidQueryException naming the first field at fault
   */
  public static Query parse(JsonNode json) {
    return parse(json, DeviceNames.NONE);
  }

  /** The same, with a filter that may name switches. */
  public static Query parse(JsonNode json, DeviceNames names) {
    Checks.object(json, "", FIELDS);
    String name = name(json.get("name"));
    List<KeyPart> key = keyParts(json.get("key"), "key");
    Measure measure = measure(json.get("measure"));
    return new Query(
        name,
        key,
        measure,
        FilterJson.parse(json.get("filter"), names),
        threshold(json.get("threshold"), measure),
        Checks.fraction(json.get("epsilon"), "epsilon"),
        Checks.isAbsent(json.get("delta"))
            ? Query.DEFAULT_DELTA
            : Checks.fraction(json.get("delta"), "delta"));
  }

  /**
   * The query with each field of the patch in place of its own. A null removes the field.
   *
   * @throws InvalidQueryException naming the first field at fault
   */
  public static Query patched(Query query, JsonNode patch, DeviceNames names) {
    for (String field : FIELDS) {
      if (patch.has(field) && !EDITABLE.contains(field)) {
        throw new InvalidQueryException(field, "cannot be edited; submit a new query instead");
      }
    }
    Checks.object(patch, "", EDITABLE);
    ObjectNode json = write(query);
    json.setAll((ObjectNode) patch);
    return parse(json, names);
  }

  /** The patch that turns any query with the same key and measure into this one. */
  public static ObjectNode patchTo(Query query) {
    ObjectNode json = write(query);
    ObjectNode patch = STRICT.createObjectNode();
    EDITABLE.forEach(field -> patch.set(field, json.get(field)));
    return patch;
  }

  private static String name(JsonNode node) {
    String name = Checks.isAbsent(node) ? "" : Checks.text(node, "name");
    if (name.codePointCount(0, name.length()) > MAX_NAME_CHARS) {
      throw new InvalidQueryException("name", "is longer than " + MAX_NAME_CHARS + " characters");
    }
    // Names are printed on terminals and stored as UTF-8, which has no lone surrogates.
    if (name.codePoints()
        .anyMatch(c -> Character.isISOControl(c) || Character.getType(c) == Character.SURROGATE)) {
      throw new InvalidQueryException("name", "must be text without control characters");
    }
    return name;
  }

  private static List<KeyPart> keyParts(JsonNode node, String path) {
    Set<String> seen = new HashSet<>();
    return Checks.list(
        node,
        path,
        Field.values().length + 2,
        (element, at) -> {
          KeyPart part = keyPart(element, at);
          // An address may stand beside its own label, but there is room for one label of each
          // address.
          String what =
              part.isLabel() ? "a label of " + part.field().label() : part.field().label();
          if (!seen.add(what)) {
            throw new InvalidQueryException(at, what + " is named twice");
          }
          return part;
        });
  }

  private static KeyPart keyPart(JsonNode node, String path) {
    Matcher part = KEY_PART.matcher(Checks.text(node, path));
    if (!part.matches()) {
      throw new InvalidQueryException(
          path,
          Checks.quote(node)
              + " is not "
              + String.join(", ", Field.labels())
              + ", a prefix such as dst_ip/24 or a label such as dst_ip@customers");
    }
    Field field = Field.valueOf(part.group(1).toUpperCase(Locale.ROOT));
    if (part.group(4) != null) {
      if (!field.isAddress()) {
        throw new InvalidQueryException(path, "only an address has a label in a prefix list");
      }
      return KeyPart.label(field, part.group(4));
    }
    if (part.group(2) == null) {
      return KeyPart.whole(field);
    }
    if (!field.isAddress()) {
      throw new InvalidQueryException(path, field.label() + " takes no prefix length");
    }
    int v4Length = Integer.parseInt(part.group(2));
    int v6Length = part.group(3) == null ? 2 * v4Length : Integer.parseInt(part.group(3));
    if (v4Length > 32 || v6Length > 128) {
      throw new InvalidQueryException(
          path,
          "a prefix length is at most 32 for IPv4, then 128 for IPv6, as in "
              + field.label()
              + "/24/56");
    }
    return KeyPart.prefix(field, v4Length, v6Length);
  }

  private static Measure measure(JsonNode node) {
    if (Checks.required(node, "measure").isObject()) {
      Checks.object(node, "measure", List.of("distinct"));
      return Measure.distinct(keyParts(node.get("distinct"), "measure.distinct"));
    }
    return switch (node.asText()) {
      case "bytes" -> Measure.BYTES;
      case "packets" -> Measure.PACKETS;
      default ->
          throw new InvalidQueryException(
              "measure",
              "must be \"bytes\", \"packets\" or {\"distinct\": [fields]}, not "
                  + Checks.quote(node));
    };
  }

  private static Threshold threshold(JsonNode node, Measure measure) {
    Checks.object(
        Checks.required(node, "threshold"), "threshold", List.of("absolute", "share", "of"));
    JsonNode of = node.get("of");
    if (node.hasNonNull("absolute") == node.hasNonNull("share")) {
      throw new InvalidQueryException("threshold", "must have either absolute or share");
    }
    if (node.hasNonNull("absolute")) {
      if (!Checks.isAbsent(of)) {
        throw new InvalidQueryException("threshold.of", "goes only with a share");
      }
      double value = Checks.number(node.get("absolute"), "threshold.absolute");
      if (value <= 0) {
        throw new InvalidQueryException("threshold.absolute", "must be positive");
      }
      return Threshold.absolute(value);
    }
    if (measure.isDistinct()) {
      throw new InvalidQueryException(
          "threshold.share", "a distinct count has no share; give it an absolute threshold");
    }
    double share = Checks.fraction(node.get("share"), "threshold.share");
    return switch (Checks.isAbsent(of) ? "total" : of.asText()) {
      case "total" -> new Threshold(Threshold.Basis.TOTAL, share);
      case "matched" -> new Threshold(Threshold.Basis.MATCHED, share);
      default ->
          throw new InvalidQueryException(
              "threshold.of", "must be \"total\" or \"matched\", not " + Checks.quote(of));
    };
  }

  /** The form that {@link #parse} reads back to an equal query. */
  public static ObjectNode write(Query query) {
    ObjectNode json = STRICT.createObjectNode();
    if (!query.name().isEmpty()) {
      json.put("name", query.name());
    }
    add(json.putArray("key"), query.key());
    if (query.measure().isDistinct()) {
      add(json.putObject("measure").putArray("distinct"), query.measure().items());
    } else {
      json.put("measure", query.measure().kind().name().toLowerCase(Locale.ROOT));
    }
    if (!query.filter().equals(Filter.ALL)) {
      json.set("filter", FilterJson.write(query.filter()));
    }
    ObjectNode threshold = json.putObject("threshold");
    double value = query.threshold().value();
    if (query.threshold().isShare()) {
      threshold.put("share", value);
      threshold.put("of", query.threshold().basis().name().toLowerCase(Locale.ROOT));
    } else if (AnswerJson.isWhole(value)) {
      threshold.put("absolute", (long) value);
    } else {
      threshold.put("absolute", value);
    }
    return json.put("epsilon", query.epsilon()).put("delta", query.delta());
  }

  private static void add(ArrayNode list, List<KeyPart> parts) {
    parts.forEach(part -> list.add(part.toString()));
  }
}
