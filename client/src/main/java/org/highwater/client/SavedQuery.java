package org.highwater.client;

import com.fasterxml.jackson.databind.JsonNode;

/**
 * A query that the cluster has acknowledged.
 *
 * @param json all that the coordinator said of it, such as its {@code envelope}
 */
public record SavedQuery(String id, long firstEpoch, JsonNode json) {
  static SavedQuery of(JsonNode json) {
    return new SavedQuery(
        json.required("id").asText(), json.required("first_epoch").asLong(), json);
  }
}
