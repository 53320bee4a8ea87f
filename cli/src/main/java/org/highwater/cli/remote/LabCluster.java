package org.highwater.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The coordinators' addresses and the token that a lab wrote to its {@code cluster.json}. */
record LabCluster(List<URI> apis, String token) {
  /** Reads that file, given its path or its directory. */
  static LabCluster read(Path path) throws IOException {
    Path file = Files.isRegularFile(path) ? path : path.resolve("cluster.json");
    JsonNode json = new ObjectMapper().readTree(Files.readAllBytes(file));
    List<URI> apis = new ArrayList<>();
    for (JsonNode process : json.path("processes")) {
      if (process.path("role").asText().equals("coordinator")) {
        apis.add(URI.create(process.path("api").asText()));
      }
    }
    return new LabCluster(apis, json.path("token").asText());
  }
}
