package org.highwater.lab.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.json.AnswerJson;
import org.highwater.core.time.Epochs;
import org.highwater.lab.history.Entry.Body;

/** One text of one revision, with when it was read. Its keys are parsed only when wanted. */
final class Published {
  final AnswerName name;
  final long digest;
  final DeviceSet contributors;
  final String status;
  final String reason;
  final long publishedAtMs;

  /** When the reader that stays with a coordinator first had it. */
  final Map<String, Long> readAtMs = new HashMap<>(4);

  long firstReadMs = Long.MAX_VALUE;
  private final String text;

  Published(Body body) throws IOException {
    JsonNode json = RecordFiles.JSON.readTree(body.text());
    name = AnswerName.of(json);
    digest = body.digest();
    contributors = DeviceSet.parse(json.path("contributors").asText());
    status = json.path("status").asText().intern();
    reason = json.path("reason").asText("");
    publishedAtMs = json.path("published_at_ms").asLong();
    text = body.text();
  }

  Answer parse() {
    return AnswerJson.parse(text.getBytes(UTF_8));
  }

  long closeMs() {
    return Epochs.closeMs(name.epoch());
  }
}
