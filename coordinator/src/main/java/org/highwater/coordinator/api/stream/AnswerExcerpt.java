package org.highwater.coordinator.api.stream;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import org.highwater.coordinator.api.call.Call;
import org.highwater.coordinator.api.call.Json;
import org.highwater.coordinator.api.call.Problem;
import org.highwater.core.json.InvalidQueryException;
import org.highwater.core.json.QueryJson;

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
  private final byte[] opening;

  private AnswerExcerpt(long top, byte[] opening) {
    this.top = top;
    this.opening = opening;
  }

  public static AnswerExcerpt askedIn(Call call) {
    String key = call.parameters().get("key");
    return new AnswerExcerpt(
        call.number("top").orElse(ALL), key == null ? new byte[0] : opening(key));
  }

  /** The same array if nothing less than the whole was asked for. */
  public byte[] of(byte[] answer) {
    if (top == ALL && opening.length == 0) {
      return answer;
    }
    int[] starts = KeyOffsets.of(answer);
    int count = starts.length - 1;
    ByteArrayOutputStream excerpt = new ByteArrayOutputStream(starts[0] + 256);
    excerpt.write(answer, 0, starts[0]);
    int kept = 0;
    for (int key = 0; key < count && kept < top; key++) {
      if (KeyOffsets.holds(answer, starts[key], opening)) {
        int from = kept++ == 0 ? starts[key] : starts[key] - 1;
        excerpt.write(answer, from, starts[key + 1] - 1 - from);
      }
    }
    excerpt.writeBytes(("],\"key_count\":" + count + "}").getBytes(US_ASCII));
    return excerpt.toByteArray();
  }

  /** Whether an object that begins as a listed key does is of a key that was asked for. */
  boolean wantsKey(byte[] json) {
    return KeyOffsets.holds(json, 0, opening);
  }

  private static byte[] opening(String key) {
    ObjectNode listed = Json.object();
    if (key.startsWith("[")) {
      try {
        listed.set("key", QueryJson.readTree(key.getBytes(UTF_8)));
      } catch (InvalidQueryException e) {
        throw Problem.malformed("key", "starts like a JSON array, and is none");
      }
    } else if (key.matches("[^\"]{1,400}")) {
      ArrayNode parts = listed.putArray("key");
      for (String part : key.split(",", -1)) {
        if (part.matches("[0-9]{1,18}")) {
          parts.add(Long.parseLong(part));
        } else {
          parts.add(part);
        }
      }
    } else {
      throw Problem.malformed("key", "must be a key's parts with commas, or its JSON array");
    }
    byte[] closed = Json.bytes(listed);
    return Arrays.copyOf(closed, closed.length - 1);
  }
}
