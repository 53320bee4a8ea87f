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
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.Arrays;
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
import org.highwater.core.query.ListColumn;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Query;
import org.highwater.core.query.QueryRequest;
import org.highwater.core.query.Threshold;
import org.highwater.core.time.Epochs;
import org.jspecify.annotations.Nullable;

/** A query in JSON. Every rule about what makes a query well formed is enforced here. */
public final class QueryJson {
  public static final int MAX_NAME_CHARS = 200;

  /** Jackson keeps up to 6,000 field names between requests, unknown ones too: 3 MB of these. */
  private static final int MAX_FIELD_NAME_BYTES = 512;

  private static final JsonMapper STRICT =
      JsonMapper.builder(
              // A backup is one long string. Each caller bounds what it reads.
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder()
                          .maxStringLength(Integer.MAX_VALUE)
                          .maxNameLength(MAX_FIELD_NAME_BYTES)
                          .build())
                  .build())
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();
  private static final List<String> FIELDS =
      List.of(
          "name",
          "key",
          "measure",
          "filter",
          "threshold",
          "window_seconds",
          "epsilon",
          "delta",
          "limit",
          "early",
          "keep_days");

  /** The fields that an edit may replace. The others say what a query's history is a history of. */
  public static final List<String> EDITABLE =
      List.of("name", "threshold", "epsilon", "delta", "filter", "limit");

  /** One length of a prefix, or a range of them. */
  private static final String LENGTHS = "[0-9]{1,3}(?:\\.\\.[0-9]{1,3})?";

  private static final Pattern KEY_PART =
      Pattern.compile(
          "("
              + String.join("|", Field.labels())
              + ")(?:/("
              + LENGTHS
              + ")(?:/("
              + LENGTHS
              + "))?|@("
              + PrefixList.NAME
              + "))?");

  private static final Pattern COLUMN =
      Pattern.compile("(src_ip|dst_ip)@(" + PrefixList.NAME + ")\\.(" + ListColumn.NAME + ")");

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
    QueryRequest request = parseRequest(json, names);
    if (!request.isComplete()) {
      throw new InvalidQueryException(
          request.leavesThreshold() ? "threshold" : "epsilon", "is required");
    }
    return request.draft();
  }

  /** The same for a query that may leave out its epsilon, and a sum its threshold. */
  public static QueryRequest parseRequest(JsonNode json, DeviceNames names) {
    Checks.object(json, "", FIELDS);
    String name = name(json.get("name"));
    boolean isTotal = json.path("key").isArray() && json.get("key").isEmpty();
    List<KeyPart> key = isTotal ? List.of() : keyParts(json.get("key"), "key");
    Measure measure = measure(json.get("measure"));
    checkRange(json, key, measure);
    Filter filter = FilterJson.parse(json.get("filter"), names);
    boolean leavesThreshold = Checks.isAbsent(json.get("threshold"));
    boolean leavesEpsilon = Checks.isAbsent(json.get("epsilon"));
    if (leavesThreshold && measure.isDistinct()) {
      throw new InvalidQueryException("threshold", "is required for a distinct count");
    }
    Threshold threshold =
        leavesThreshold
            ? Threshold.shareOfMatched(QueryRequest.USEFUL_SHARE)
            : threshold(json.get("threshold"), key, measure);
    Query draft =
        new Query(
            name,
            key,
            measure,
            filter,
            threshold,
            leavesEpsilon
                ? QueryRequest.USEFUL_EPSILON
                : Checks.fraction(json.get("epsilon"), "epsilon"),
            Checks.isAbsent(json.get("delta"))
                ? Query.DEFAULT_DELTA
                : Checks.fraction(json.get("delta"), "delta"),
            windowEpochs(json.get("window_seconds")),
            limit(json.get("limit"), threshold),
            early(json.get("early"), measure, threshold),
            keepDays(json, measure));
    return new QueryRequest(draft, leavesThreshold, leavesEpsilon);
  }

  private static int windowEpochs(JsonNode node) {
    if (Checks.isAbsent(node)) {
      return 1;
    }
    double epochs = node.doubleValue() * 1000 / Epochs.LENGTH_MS;
    if (epochs != Math.rint(epochs) || epochs < 1 || epochs > Query.MAX_WINDOW_EPOCHS) {
      throw new InvalidQueryException(
          "window_seconds", "must be a multiple of 5 from 5 to 300, not " + Checks.quote(node));
    }
    return (int) epochs;
  }

  private static int limit(JsonNode node, Threshold threshold) {
    if (Checks.isAbsent(node)) {
      return Query.NO_LIMIT;
    }
    int limit = (int) Checks.whole(node, "limit", 1, Query.MAX_LIMIT);
    if (threshold.byLabel() != null) {
      throw new InvalidQueryException(
          "limit",
          "cannot go with threshold.by_label, since keys with different thresholds have no common floor");
    }
    return limit;
  }

  private static int keepDays(JsonNode query, Measure measure) {
    if (Checks.isAbsent(query.get("keep_days"))) {
      return 0;
    }
    int days = (int) Checks.whole(query.get("keep_days"), "keep_days", 1, Query.MAX_KEEP_DAYS);
    if (measure.isDistinct()) {
      throw new InvalidQueryException(
          "keep_days",
          "goes only with a sum of bytes or packets, since distinct counts do not add up");
    }
    if (windowEpochs(query.get("window_seconds")) > 1) {
      throw new InvalidQueryException(
          "keep_days", "cannot go with window_seconds, since a series has steps of its own");
    }
    return days;
  }

  private static boolean early(JsonNode node, Measure measure, Threshold threshold) {
    if (Checks.isAbsent(node)) {
      return false;
    }
    if (!node.isBoolean()) {
      throw new InvalidQueryException("early", "must be true or false, not " + Checks.quote(node));
    }
    if (node.booleanValue() && (measure.isDistinct() || threshold instanceof Threshold.Share)) {
      throw new InvalidQueryException(
          "early", "goes only with a sum of bytes or packets that has an absolute threshold");
    }
    return node.booleanValue();
  }

  /**
   * The query with each field of the patch in place of its own. A null removes the field, which
   * leaves a threshold or an epsilon to be chosen again.
   *
   * @throws InvalidQueryException naming the first field at fault
   */
  public static QueryRequest patched(Query query, JsonNode patch, DeviceNames names) {
    for (String field : FIELDS) {
      if (patch.has(field) && !EDITABLE.contains(field)) {
        throw new InvalidQueryException(field, "cannot be edited; submit a new query instead");
      }
    }
    Checks.object(patch, "", EDITABLE);
    ObjectNode json = write(query);
    json.setAll((ObjectNode) patch);
    return parseRequest(json, names);
  }

  /** The patch that turns any query with the same key and measure into this one. */
  public static ObjectNode patchTo(Query query) {
    return patchTo(QueryRequest.of(query));
  }

  /** The same, with a null for what the request leaves out. */
  public static ObjectNode patchTo(QueryRequest request) {
    ObjectNode json = write(request);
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
    return name.isBlank() ? "" : name;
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
    Field field = Field.labelled(part.group(1));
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
    int[] v4 = lengths(part.group(2));
    int[] v6 =
        part.group(3) == null
            ? Arrays.stream(v4).map(length -> 2 * length).toArray()
            : lengths(part.group(3));
    int v4Length = v4[v4.length - 1];
    int v6Length = v6[v6.length - 1];
    if (v4.length != v6.length || v4[0] > v4Length || v6[0] > v6Length) {
      throw new InvalidQueryException(
          path,
          "a range goes from the shortest length to the longest, for both families, as in %s/16..32 or %s/16..32/32..128"
              .formatted(field.label(), field.label()));
    }
    if (v4Length > 32 || v6Length > 128) {
      throw new InvalidQueryException(
          path,
          "a prefix length is at most 32 for IPv4, then 128 for IPv6, as in "
              + field.label()
              + "/24/56");
    }
    KeyPart longest = KeyPart.prefix(field, v4Length, v6Length);
    return v4.length == 1 ? longest : longest.rangeFrom(v4[0], v6[0]);
  }

  private static int[] lengths(String text) {
    return Arrays.stream(text.split("\\.\\.", -1)).mapToInt(Integer::parseInt).toArray();
  }

  /**
   * A range of prefixes is the whole key of a sum, with one threshold and no more than a window.
   */
  private static void checkRange(JsonNode query, List<KeyPart> key, Measure measure) {
    for (int i = 0; i < measure.items().size(); i++) {
      if (measure.items().get(i).isRange()) {
        throw new InvalidQueryException(
            "measure.distinct[" + i + "]", "a range of prefixes can only be a key");
      }
    }
    for (int i = 0; i < key.size(); i++) {
      if (key.get(i).isRange() && (key.size() > 1 || measure.isDistinct())) {
        throw new InvalidQueryException(
            "key[" + i + "]",
            "a range of prefixes must be the whole key of a sum of bytes or packets");
      }
    }
    if (key.stream().noneMatch(KeyPart::isRange)) {
      return;
    }
    for (String field : List.of("threshold.by_label", "limit", "early", "keep_days")) {
      JsonNode given = query.at("/" + field.replace('.', '/'));
      if (!given.isMissingNode() && !given.isNull() && !given.equals(BooleanNode.FALSE)) {
        throw new InvalidQueryException(
            field, "cannot go with a range of prefixes; use one length, such as dst_ip/24");
      }
    }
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

  private static Threshold threshold(JsonNode node, List<KeyPart> key, Measure measure) {
    Checks.object(node, "threshold", List.of("absolute", "by_label", "at_least", "share", "of"));
    if (node.hasNonNull("at_least") && !node.hasNonNull("by_label")) {
      throw new InvalidQueryException("threshold.at_least", "goes only with threshold.by_label");
    }
    JsonNode of = node.get("of");
    if (node.hasNonNull("absolute") == node.hasNonNull("share")) {
      throw new InvalidQueryException("threshold", "must have either absolute or share");
    }
    if (node.hasNonNull("absolute")) {
      if (!Checks.isAbsent(of)) {
        throw new InvalidQueryException("threshold.of", "goes only with a share");
      }
      return new Threshold.Absolute(
          positive(node, "absolute"),
          column(node.get("by_label"), key),
          node.hasNonNull("at_least") ? positive(node, "at_least") : 0);
    }
    if (node.hasNonNull("by_label")) {
      throw new InvalidQueryException("threshold.by_label", "goes only with an absolute threshold");
    }
    if (measure.isDistinct()) {
      throw new InvalidQueryException(
          "threshold.share", "a distinct count has no share; give it an absolute threshold");
    }
    double share = Checks.fraction(node.get("share"), "threshold.share");
    return switch (Checks.isAbsent(of) ? "total" : of.asText()) {
      case "total" -> Threshold.shareOfTotal(share);
      case "matched" -> Threshold.shareOfMatched(share);
      default ->
          throw new InvalidQueryException(
              "threshold.of", "must be \"total\" or \"matched\", not " + Checks.quote(of));
    };
  }

  private static double positive(JsonNode threshold, String field) {
    double value = Checks.number(threshold.get(field), "threshold." + field);
    if (value <= 0) {
      throw new InvalidQueryException("threshold." + field, "must be positive");
    }
    return value;
  }

  private static @Nullable ListColumn column(JsonNode node, List<KeyPart> key) {
    if (Checks.isAbsent(node)) {
      return null;
    }
    String path = "threshold.by_label";
    Matcher parts = COLUMN.matcher(Checks.text(node, path));
    if (!parts.matches()) {
      throw new InvalidQueryException(
          path,
          Checks.quote(node)
              + " is not an address, a list and a column, as in dst_ip@customers.limit");
    }
    ListColumn column =
        new ListColumn(Field.labelled(parts.group(1)), parts.group(2), parts.group(3));
    if (column.positionIn(key) < 0) {
      throw new InvalidQueryException(
          path,
          "needs " + column.part() + " or the whole " + column.field().label() + " in the key");
    }
    return column;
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
    double value = query.threshold().stated();
    switch (query.threshold()) {
      case Threshold.Share share -> threshold.put("share", value).put("of", share.of());
      case Threshold.Absolute _ -> putAmount(threshold, "absolute", value);
    }
    if (query.threshold().byLabel() != null) {
      threshold.put("by_label", query.threshold().byLabel().toString());
    }
    if (query.threshold().atLeast() > 0) {
      putAmount(threshold, "at_least", query.threshold().atLeast());
    }
    if (query.hasWindow()) {
      json.put("window_seconds", query.windowSeconds());
    }
    json.put("epsilon", query.epsilon()).put("delta", query.delta());
    if (query.hasLimit()) {
      json.put("limit", query.limit());
    }
    if (query.early()) {
      json.put("early", true);
    }
    if (query.isKept()) {
      json.put("keep_days", query.keepDays());
    }
    return json;
  }

  /** The form that {@link #parseRequest} reads back to an equal request. */
  public static ObjectNode write(QueryRequest request) {
    ObjectNode json = write(request.draft());
    if (request.leavesThreshold()) {
      json.remove("threshold");
    }
    return request.leavesEpsilon() ? json.without("epsilon") : json;
  }

  private static void putAmount(ObjectNode json, String field, double value) {
    if (AnswerJson.isWhole(value)) {
      json.put(field, (long) value);
    } else {
      json.put(field, value);
    }
  }

  private static void add(ArrayNode list, List<KeyPart> parts) {
    parts.forEach(part -> list.add(part.toString()));
  }
}
