package org.highwater.lab.history;

import com.fasterxml.jackson.databind.JsonNode;

/** Which revision of which answer. Its text is its path under {@code /v1/queries/}. */
public record AnswerName(String query, long epoch, int revision) {
  public static AnswerName of(JsonNode answer) {
    return new AnswerName(
        answer.path("query").asText(),
        answer.path("epoch").asLong(),
        answer.path("revision").asInt());
  }

  public AnswerName withRevision(int other) {
    return new AnswerName(query, epoch, other);
  }

  @Override
  public String toString() {
    return query + "/answers/" + epoch + "?revision=" + revision;
  }
}
