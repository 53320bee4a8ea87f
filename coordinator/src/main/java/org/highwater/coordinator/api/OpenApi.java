package org.highwater.coordinator.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

/** The API's description: written in YAML, served as JSON. */
final class OpenApi {
  static final JsonNode DOCUMENT = load();

  private OpenApi() {}

  private static JsonNode load() {
    try (InputStream yaml = OpenApi.class.getResourceAsStream("openapi.yaml")) {
      return new YAMLMapper().readTree(yaml);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
