package org.highwater.client;

import com.fasterxml.jackson.databind.JsonNode;

/**
 * What one query of a batch would have got alone.
 *
 * @param body the saved query, or a problem document
 */
public record BatchResult(int status, JsonNode body) {
  public boolean isSaved() {
    return status == 201;
  }

  /**
   * @throws ProblemException unless it was saved
   */
  public SavedQuery saved() {
    if (!isSaved()) {
      throw new ProblemException(status, body);
    }
    return SavedQuery.of(body);
  }
}
