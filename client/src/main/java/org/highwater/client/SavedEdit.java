package org.highwater.client;

import com.fasterxml.jackson.databind.JsonNode;

/**
 * A version of a query that the cluster has acknowledged.
 *
 * @param json all that the coordinator said of it, such as its {@code envelope}
 */
public record SavedEdit(int version, long fromEpoch, JsonNode json) {
  static SavedEdit of(JsonNode json) {
    return new SavedEdit(
        json.required("version").asInt(), json.required("from_epoch").asLong(), json);
  }
}
