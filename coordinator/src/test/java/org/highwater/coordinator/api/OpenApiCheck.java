package org.highwater.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.networknt.schema.Schema;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.highwater.coordinator.api.endpoint.OpenApi;

/** Holds every reply that a test gets to the OpenAPI document. An undocumented field fails too. */
final class OpenApiCheck {
  private static final JsonNode DOCUMENT = closed(OpenApi.DOCUMENT.deepCopy());
  private static final SchemaRegistry REGISTRY =
      SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);
  private static final Map<JsonNode, Schema> SCHEMAS = new ConcurrentHashMap<>();

  private OpenApiCheck() {}

  static void check(String method, String path, int status, String contentType, JsonNode body) {
    JsonNode responses = item(path).path(method.toLowerCase(Locale.ROOT)).path("responses");
    JsonNode response = responses.path(Integer.toString(status));
    if (response.isMissingNode() && status >= 400) {
      response = DOCUMENT.at("/components/responses/Problem");
    }
    if (response.has("$ref")) {
      response = DOCUMENT.at(response.get("$ref").asText().substring(1));
    }
    JsonNode schema = response.path("content").path(contentType).path("schema");
    assertThat(schema.isObject()).as("%s %s documents %d", method, path, status).isTrue();
    assertThat(SCHEMAS.computeIfAbsent(schema, OpenApiCheck::compile).validate(body))
        .as("%s %s gave %s", method, path, body)
        .isEmpty();
  }

  private static JsonNode item(String path) {
    JsonNode paths = DOCUMENT.get("paths");
    return paths
        .propertyStream()
        .filter(
            item -> !paths.has(path) && path.matches(item.getKey().replaceAll("\\{\\w+}", "[^/]+")))
        .map(Map.Entry::getValue)
        .findFirst()
        .orElse(paths.path(path));
  }

  private static Schema compile(JsonNode schema) {
    return REGISTRY.getSchema(
        ((ObjectNode) schema.deepCopy()).<JsonNode>set("components", DOCUMENT.get("components")));
  }

  private static JsonNode closed(JsonNode node) {
    node.forEach(OpenApiCheck::closed);
    if (node.has("properties")) {
      ((ObjectNode) node).put("additionalProperties", false);
    }
    return node;
  }
}
