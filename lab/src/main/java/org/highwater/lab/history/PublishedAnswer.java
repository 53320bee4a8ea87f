package org.highwater.lab.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.json.AnswerJson;
import org.highwater.core.time.Epochs;
import org.highwater.lab.history.Entry.Body;
import org.highwater.lab.oracle.CountedReports;

/** One text of one revision, with when it was read. Its keys are parsed only when wanted. */
public final class PublishedAnswer {
  public final AnswerName name;
  public final String cluster;
  public final long digest;
  public final CountedReports reports;

  /** Those that count in its own epoch, whatever the rest of its window has. */
  public final DeviceSet contributors;

  public final String status;
  public final String reason;
  public final long publishedAtMs;

  /** When the reader that stays with a coordinator first had it. */
  public final Map<String, Long> readAtMs = new HashMap<>(4);

  public long firstReadMs = Long.MAX_VALUE;

  /** The id of its event, if any reader had it from a stream. */
  long position = Long.MAX_VALUE;

  private final Supplier<Answer> parsed;

  PublishedAnswer(Body body) throws IOException {
    JsonNode json = RecordFiles.JSON.readTree(body.text());
    name = AnswerName.of(json);
    cluster = json.path("cluster").asText().intern();
    digest = body.digest();
    reports =
        CountedReports.of(
            json.path("window_start_epoch").asLong(name.epoch()),
            name.epoch(),
            DeviceSet.parse(json.path("contributors").asText()),
            epoch -> DeviceSet.parse(json.path("gaps").path(Long.toString(epoch)).asText()));
    contributors = reports.in(name.epoch());
    status = json.path("status").asText().intern();
    reason = json.path("reason").asText("");
    publishedAtMs = json.path("published_at_ms").asLong();
    String text = body.text();
    parsed = () -> AnswerJson.parse(text.getBytes(UTF_8));
  }

  /** Of an answer that a simulated log took at that time. */
  public PublishedAnswer(Answer answer, long committedMs) {
    name = new AnswerName("q-" + answer.query(), answer.epoch(), answer.revision());
    cluster = "";
    digest = 0;
    reports = CountedReports.of(answer);
    contributors = reports.in(answer.epoch());
    status = answer.status().name().toLowerCase(Locale.ROOT);
    reason = Objects.requireNonNullElse(answer.reason(), "");
    publishedAtMs = answer.publishedAtMs();
    firstReadMs = committedMs;
    parsed = () -> answer;
  }

  public Answer parse() {
    return parsed.get();
  }

  public long closeMs() {
    return Epochs.closeMs(name.epoch());
  }
}
