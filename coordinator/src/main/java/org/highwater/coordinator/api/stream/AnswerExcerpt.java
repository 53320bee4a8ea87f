package org.highwater.coordinator.api.stream;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.highwater.coordinator.api.call.Call;
import org.highwater.coordinator.api.call.Json;
import org.highwater.coordinator.api.call.Problem;
import org.highwater.core.json.InvalidQueryException;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.Query;
import org.highwater.language.KeyText;

/**
 * The keys of an answer that a reader asked for, so that an overview or one key's plot need not
 * fetch them all. An excerpt always has {@code key_count}, and so cannot pass for a whole answer.
 *
 * <p>It cuts the bytes that {@code AnswerJson} wrote instead of parsing them, since streams do it
 * on their event loop.
 */
public final class AnswerExcerpt {

  private static final long ALL = Long.MAX_VALUE;

  private final long top;

  /** How the wanted keys' objects begin. Empty for any key. */
  private final List<byte[]> openings;

  private AnswerExcerpt(long top, List<byte[]> openings) {
    this.top = top;
    this.openings = openings;
  }

  public static AnswerExcerpt ofLargest(int keys) {
    return new AnswerExcerpt(keys, List.of());
  }

  /**
   * A key is read by the fields of each query, and refused if none of them could list it.
   *
   * @param isOpenEnded whether queries may yet be added, so that the key also counts as it is spelt
   */
  public static AnswerExcerpt askedIn(Call call, Stream<Query> queries, boolean isOpenEnded) {
    long top = call.number("top").orElse(ALL);
    String key = call.parameters().get("key");
    if (key == null) {
      return new AnswerExcerpt(top, List.of());
    }
    JsonNode asSpelt = partsOf(key);
    List<Query> asked = queries.toList();
    List<byte[]> openings =
        Stream.concat(
                asked.stream().flatMap(query -> read(query, key, asSpelt).stream()),
                isOpenEnded ? Stream.of(asSpelt) : Stream.empty())
            .distinct()
            .map(AnswerExcerpt::opening)
            .toList();
    if (openings.isEmpty()) {
      throw Problem.malformed("key", KeyText.expectedBy(asked.getFirst()));
    }
    return new AnswerExcerpt(top, openings);
  }

  /** The same array if nothing less than the whole was asked for. */
  public byte[] of(byte[] answer) {
    if (top == ALL && openings.isEmpty()) {
      return answer;
    }
    int[] starts = KeyOffsets.of(answer);
    int count = starts.length - 1;
    ByteArrayOutputStream excerpt = new ByteArrayOutputStream(starts[0] + 256);
    excerpt.write(answer, 0, starts[0]);
    int kept = 0;
    for (int key = 0; key < count && kept < top; key++) {
      if (wantsKeyAt(answer, starts[key])) {
        int from = kept++ == 0 ? starts[key] : starts[key] - 1;
        excerpt.write(answer, from, starts[key + 1] - 1 - from);
      }
    }
    excerpt.writeBytes(("],\"key_count\":" + count + "}").getBytes(US_ASCII));
    return excerpt.toByteArray();
  }

  /** Whether an object that begins as a listed key does is of a key that was asked for. */
  boolean wantsKey(byte[] json) {
    return wantsKeyAt(json, 0);
  }

  private boolean wantsKeyAt(byte[] json, int start) {
    for (byte[] opening : openings) {
      if (KeyOffsets.holds(json, start, opening)) {
        return true;
      }
    }
    return openings.isEmpty();
  }

  private static Optional<JsonNode> read(Query query, String key, JsonNode asSpelt) {
    return (key.startsWith("[")
            ? KeyText.parse(query, asSpelt.valueStream().map(JsonNode::asText).toList())
            : KeyText.parse(query, key))
        .map(parts -> arrayOf(parts.stream()));
  }

  private static JsonNode partsOf(String key) {
    if (key.startsWith("[")) {
      try {
        return QueryJson.readTree(key.getBytes(UTF_8));
      } catch (InvalidQueryException e) {
        throw Problem.malformed("key", "starts like a JSON array, and is none");
      }
    } else if (!key.matches("[^\"]{1,400}")) {
      throw Problem.malformed("key", "must be a key's parts with commas, or its JSON array");
    }
    return arrayOf(
        Stream.of(key.split(",", -1))
            .<Object>map(part -> part.matches("[0-9]{1,18}") ? Long.valueOf(part) : part));
  }

  private static JsonNode arrayOf(Stream<Object> parts) {
    ArrayNode array = Json.object().arrayNode();
    parts.forEach(
        part -> {
          if (part instanceof Number number) {
            array.add(number.longValue());
          } else {
            array.add(part.toString());
          }
        });
    return array;
  }

  private static byte[] opening(JsonNode parts) {
    ObjectNode listed = Json.object().set("key", parts);
    byte[] closed = Json.bytes(listed);
    return Arrays.copyOf(closed, closed.length - 1);
  }
}
