package org.highwater.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import org.highwater.core.answer.Answer;
import org.highwater.core.json.AnswerJson;
import org.highwater.core.json.SplitAnswer;
import org.jspecify.annotations.Nullable;

/**
 * One answer or revision from a stream, not yet parsed.
 *
 * @param id its position in the stream, good on every coordinator
 * @param parts its JSON. Long lists of switches are sent once, and shared by the answers that have
 *     them
 * @param arrivedAtMs the Unix millisecond at which its last byte was read
 */
public record AnswerEvent(
    @Nullable String id, SplitAnswer parts, long arrivedAtMs, URI coordinator) {
  public AnswerEvent(@Nullable String id, byte[] data, long arrivedAtMs, URI coordinator) {
    this(id, SplitAnswer.whole(data), arrivedAtMs, coordinator);
  }

  /** Its JSON, byte for byte as it was published. */
  public byte[] data() {
    return parts.join();
  }

  /** With any fields that {@link Answer} does not have. */
  public JsonNode json() {
    return new Reply(coordinator, 200, data()).json();
  }

  public Answer answer() {
    return AnswerJson.parse(data());
  }
}
