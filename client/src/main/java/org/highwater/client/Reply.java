package org.highwater.client;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.IOException;
import java.net.URI;

/** What one coordinator replied. */
public record Reply(URI coordinator, int status, byte[] body) {
  /** A backup is one string, which can be longer than Jackson allows by default. */
  private static final JsonMapper JSON =
      new JsonMapper(
          JsonFactory.builder()
              .streamReadConstraints(
                  StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build())
              .build());

  public boolean isSuccess() {
    return status / 100 == 2;
  }

  /** The body; a missing node if it is empty or not JSON, like the error page of a proxy. */
  public JsonNode json() {
    try {
      return JSON.readTree(body);
    } catch (IOException notJson) {
      return MissingNode.getInstance();
    }
  }

  /**
   * @throws ProblemException unless the status is 2xx
   */
  public Reply orThrow() {
    if (!isSuccess()) {
      throw problem();
    }
    return this;
  }

  ProblemException problem() {
    return new ProblemException(status, json());
  }
}
