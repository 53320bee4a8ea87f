package org.highwater.lab.chaos;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.highwater.lab.history.RecordFiles;

/** A cluster as its clients know it: a token, and each coordinator's API by name. */
public record Target(String token, Map<String, URI> apis) {
  /** Reads a {@code cluster.json}. */
  public static Target read(Path file) throws IOException {
    JsonNode cluster = RecordFiles.JSON.readTree(file.toFile());
    Map<String, URI> apis = new LinkedHashMap<>();
    for (JsonNode process : cluster.path("processes")) {
      if (process.hasNonNull("api")) {
        apis.put(process.path("name").asText(), URI.create(process.get("api").asText()));
      }
    }
    if (apis.isEmpty()) {
      throw new IOException(file + " lists no coordinator");
    }
    return new Target(cluster.path("token").asText(), apis);
  }

  List<String> coordinators() {
    return List.copyOf(apis.keySet());
  }
}
