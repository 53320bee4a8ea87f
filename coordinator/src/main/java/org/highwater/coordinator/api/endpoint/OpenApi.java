package org.highwater.coordinator.api.endpoint;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

/** The API's description: written in YAML, served as JSON. */
public final class OpenApi {
  public static final JsonNode DOCUMENT = load();

  private OpenApi() {}

  private static JsonNode load() {
    try (InputStream yaml =
        OpenApi.class.getResourceAsStream("/org/highwater/coordinator/api/openapi.yaml")) {
      return new YAMLMapper().readTree(yaml);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
