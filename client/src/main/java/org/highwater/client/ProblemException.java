package org.highwater.client;

import com.fasterxml.jackson.databind.JsonNode;

/** A coordinator said no, and asking again or elsewhere would not change that. */
public final class ProblemException extends HighwaterException {
  private final int status;
  private final JsonNode problem;

  ProblemException(int status, JsonNode problem) {
    super(problem.path("detail").asText(problem.path("title").asText("HTTP " + status)), null);
    this.status = status;
    this.problem = problem;
  }

  public int status() {
    return status;
  }

  /** The RFC 9457 document; a missing node if the reply had none. */
  public JsonNode problem() {
    return problem;
  }
}
