package org.highwater.core.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.Answer.ListedKey;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.answer.Rank;
import org.highwater.core.query.QueryIds;
import org.jspecify.annotations.Nullable;

/** An answer in JSON, on one line. The same answer gives the same bytes on every JDK. */
public final class AnswerJson {
  // Jackson's own printing of doubles is faster than the JDK's, which also changed in JDK 19.
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER)
          .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
          .build();

  /** Compression finds the repeats of shorter lists of switches. */
  private static final int SHARED_FROM_BYTES = 1_000;

  /** The fields that name switches, and the one that lies between them. */
  private record SwitchLists(
      DeviceSet contributors,
      DeviceSet missing,
      long windowStartEpoch,
      Map<Long, DeviceSet> gaps,
      DeviceSet sampled,
      DeviceSet leftOut) {
    static SwitchLists of(Answer answer) {
      return new SwitchLists(
          answer.contributors(),
          answer.missing(),
          answer.windowStartEpoch(),
          answer.gaps(),
          answer.sampled(),
          answer.leftOut());
    }
  }

  /**
   * Writes some answers, and renders the lists of switches that they share once. For one thread.
   */
  public static final class BatchWriter {
    private final String cluster;
    private final Map<SwitchLists, byte[]> rendered = new HashMap<>();

    /**
     * @param cluster its id is in each answer, unless it is empty
     */
    public BatchWriter(String cluster) {
      this.cluster = cluster;
    }

    public SplitAnswer write(Answer answer) {
      byte[] lists = rendered.computeIfAbsent(SwitchLists.of(answer), AnswerJson::writeLists);
      SplitAnswer split = writeAround(lists, answer, cluster);
      return lists.length < SHARED_FROM_BYTES ? SplitAnswer.whole(split.join()) : split;
    }
  }

  /**
   * Does {@link #parseHead} for some answers, and parses the lists that they share once. For one
   * thread.
   */
  public static final class HeadReader {
    private final IdentityHashMap<byte[], ObjectNode> parsed = new IdentityHashMap<>();

    public Answer read(SplitAnswer answer) {
      ObjectNode head = headOf(answer.rest());
      if (!answer.isWhole()) {
        ObjectNode lists =
            parsed.computeIfAbsent(
                answer.lists(),
                _ ->
                    headOf(answer.join())
                        .remove(head.propertyStream().map(Map.Entry::getKey).toList()));
        head.setAll(lists);
      }
      return parse(head);
    }
  }

  private AnswerJson() {}

  /** {@code reason} appears only if there is one, and {@code late} only if true. */
  public static byte[] write(Answer answer) {
    return write(answer, "");
  }

  /** As a cluster publishes it, with its id unless that is empty. */
  public static byte[] write(Answer answer, String cluster) {
    return new BatchWriter(cluster).write(answer).join();
  }

  private static byte[] writeLists(SwitchLists lists) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream(128);
    try (JsonGenerator json = JSON.getFactory().createGenerator(bytes)) {
      json.writeStartObject();
      json.writeStringField("contributors", lists.contributors().toString());
      json.writeStringField("missing", lists.missing().toString());
      json.writeNumberField("window_start_epoch", lists.windowStartEpoch());
      json.writeObjectFieldStart("gaps");
      for (var gap : new TreeMap<>(lists.gaps()).entrySet()) {
        json.writeStringField(gap.getKey().toString(), gap.getValue().toString());
      }
      json.writeEndObject();
      if (!lists.sampled().isEmpty()) {
        json.writeStringField("sampled", lists.sampled().toString());
      }
      if (!lists.leftOut().isEmpty()) {
        json.writeStringField("left_out", lists.leftOut().toString());
      }
      json.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    // The opening brace goes, and the closing one becomes a comma.
    byte[] fields = Arrays.copyOfRange(bytes.toByteArray(), 1, bytes.size());
    fields[fields.length - 1] = ',';
    return fields;
  }

  private static SplitAnswer writeAround(byte[] lists, Answer answer, String cluster) {
    int listsAt;
    ByteArrayOutputStream bytes = new ByteArrayOutputStream(320 + 96 * answer.keys().size());
    try (JsonGenerator json = JSON.getFactory().createGenerator(bytes)) {
      json.writeStartObject();
      json.writeStringField("query", QueryIds.of(answer.query()));
      json.writeNumberField("epoch", answer.epoch());
      json.writeNumberField("revision", answer.revision());
      json.writeNumberField("version", answer.version());
      json.writeStringField("status", answer.status().name().toLowerCase(Locale.ROOT));
      if (answer.reason() != null) {
        json.writeStringField("reason", answer.reason());
      }
      if (!cluster.isEmpty()) {
        json.writeStringField("cluster", cluster);
      }
      json.writeNumberField("published_at_ms", answer.publishedAtMs());
      if (answer.late()) {
        json.writeBooleanField("late", true);
      }
      json.flush();
      // After the comma that the next field begins with.
      listsAt = bytes.size() + 1;
      if (answer.total() == null) {
        json.writeNullField("total");
      } else {
        json.writeNumberField("total", answer.total().longValue());
      }
      writeNumber(json, "threshold", answer.threshold());
      writeNumber(json, "epsilon", answer.epsilon());
      writeNumber(json, "delta", answer.delta());
      if (answer.unlistedUpper() != null) {
        writeNumber(json, "unlisted_upper", answer.unlistedUpper());
      }
      if (answer.traffic() != null) {
        json.writeObjectFieldStart("traffic");
        json.writeNumberField("total", answer.traffic().total());
        json.writeNumberField("busiest_switch", answer.traffic().busiestSwitch());
        if (!answer.traffic().equals(answer.traffic().priced())) {
          json.writeNumberField("priced_total", answer.traffic().pricedTotal());
          json.writeNumberField("priced_busiest_switch", answer.traffic().pricedBusiest());
        }
        json.writeEndObject();
      }
      if (!answer.lists().isEmpty()) {
        json.writeObjectFieldStart("lists");
        for (var list : answer.lists().entrySet()) {
          json.writeNumberField(list.getKey(), list.getValue());
        }
        json.writeEndObject();
      }
      json.writeArrayFieldStart("keys");
      for (ListedKey key : answer.keys()) {
        writeKey(json, key);
      }
      json.writeEndArray();
      json.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new SplitAnswer(bytes.toByteArray(), listsAt, lists);
  }

  /** Writes the field {@code key}. */
  public static void writeKeyParts(JsonGenerator json, List<Object> parts) throws IOException {
    json.writeArrayFieldStart("key");
    for (Object part : parts) {
      if (part instanceof Number number) {
        json.writeNumber(number.longValue());
      } else {
        json.writeString((String) part);
      }
    }
    json.writeEndArray();
  }

  static void writeKey(JsonGenerator json, ListedKey key) throws IOException {
    json.writeStartObject();
    writeKeyParts(json, key.key());
    writeNumber(json, "estimate", key.estimate());
    writeNumber(json, "lower", key.lower());
    writeNumber(json, "upper", key.upper());
    if (key.threshold() != null) {
      writeNumber(json, "threshold", key.threshold());
    }
    if (key.partUpper() != null) {
      writeNumber(json, "part_upper", key.partUpper());
    }
    if (key.rank() != null) {
      json.writeArrayFieldStart("rank");
      json.writeNumber(key.rank().best());
      if (key.rank().worst() == null) {
        json.writeNull();
      } else {
        json.writeNumber(key.rank().worst());
      }
      json.writeEndArray();
    }
    json.writeEndObject();
  }

  static void writeNumber(JsonGenerator json, String field, double value) throws IOException {
    if (Double.isNaN(value)) {
      throw new IllegalArgumentException(field + " is not a number");
    }
    if (isWhole(value)) {
      json.writeNumberField(field, (long) value);
    } else {
      // JSON has no infinity. The largest double says the same of a bound: there is none.
      json.writeNumberField(field, Math.max(-Double.MAX_VALUE, Math.min(Double.MAX_VALUE, value)));
    }
  }

  static boolean isWhole(double value) {
    return value == Math.rint(value) && Math.abs(value) < 0x1p63;
  }

  /**
   * Fields that it does not know are skipped.
   *
   * @throws IllegalArgumentException if this is not an answer
   */
  public static Answer parse(byte[] json) {
    try {
      return parse(JSON.readTree(json));
    } catch (IOException e) {
      throw new IllegalArgumentException("an answer is not valid JSON", e);
    }
  }

  /** An answer that {@link #write} wrote, without its keys, which come last and are not read. */
  public static Answer parseHead(byte[] json) {
    return parse(headOf(json));
  }

  private static ObjectNode headOf(byte[] json) {
    ObjectNode head = JSON.createObjectNode();
    try (JsonParser parser = JSON.createParser(json)) {
      parser.nextToken();
      for (String field; (field = parser.nextFieldName()) != null && !field.equals("keys"); ) {
        parser.nextToken();
        head.set(field, JSON.readTree(parser));
      }
    } catch (IOException e) {
      throw new IllegalArgumentException("an answer is not valid JSON", e);
    }
    head.putArray("keys");
    return head;
  }

  public static Answer parse(JsonNode json) {
    List<ListedKey> keys = new ArrayList<>();
    for (JsonNode listed : json.required("keys")) {
      List<Object> key = new ArrayList<>();
      for (JsonNode part : listed.required("key")) {
        key.add(part.isNumber() ? part.numberValue() : part.asText());
      }
      keys.add(
          new ListedKey(
              List.copyOf(key),
              listed.required("estimate").doubleValue(),
              listed.required("lower").doubleValue(),
              listed.required("upper").doubleValue(),
              optionalNumber(listed, "threshold"),
              listed.has("rank") ? rank(listed.get("rank")) : null,
              optionalNumber(listed, "part_upper")));
    }
    Map<String, Integer> lists = new TreeMap<>();
    json.path("lists")
        .properties()
        .forEach(list -> lists.put(list.getKey(), list.getValue().intValue()));
    Map<Long, DeviceSet> gaps = new TreeMap<>();
    for (var gap : json.path("gaps").properties()) {
      gaps.put(Long.parseLong(gap.getKey()), DeviceSet.parse(gap.getValue().asText()));
    }
    String id = json.required("query").asText();
    return new Answer(
        QueryIds.number(id).orElseThrow(() -> new IllegalArgumentException("not an id: " + id)),
        json.required("epoch").longValue(),
        json.required("revision").intValue(),
        Answer.Status.valueOf(json.required("status").asText().toUpperCase(Locale.ROOT)),
        json.path("reason").textValue(),
        json.required("published_at_ms").longValue(),
        json.path("late").booleanValue(),
        DeviceSet.parse(json.required("contributors").asText()),
        DeviceSet.parse(json.required("missing").asText()),
        json.hasNonNull("total") ? json.get("total").longValue() : null,
        json.required("threshold").doubleValue(),
        json.required("epsilon").doubleValue(),
        json.required("delta").doubleValue(),
        List.copyOf(keys),
        json.has("traffic") ? traffic(json.get("traffic")) : null,
        lists,
        DeviceSet.parse(json.path("sampled").asText()),
        // Stored answers never change, and those from before queries had versions state none.
        json.path("version").asInt(1),
        json.path("window_start_epoch").asLong(json.required("epoch").longValue()),
        gaps,
        optionalNumber(json, "unlisted_upper"),
        DeviceSet.parse(json.path("left_out").asText()),
        null);
  }

  private static Rank rank(JsonNode ends) {
    return new Rank(
        ends.required(0).intValue(), ends.hasNonNull(1) ? ends.get(1).intValue() : null);
  }

  private static Answer.Traffic traffic(JsonNode json) {
    long total = json.required("total").longValue();
    long busiest = json.required("busiest_switch").longValue();
    return new Answer.Traffic(
        total,
        busiest,
        json.path("priced_total").asLong(total),
        json.path("priced_busiest_switch").asLong(busiest));
  }

  private static @Nullable Double optionalNumber(JsonNode json, String field) {
    return json.hasNonNull(field) ? json.get(field).doubleValue() : null;
  }
}
