package org.highwater.lab.launch;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/** {@code cluster.json}: how tools find a cluster. Only its owner may read it, for the token. */
record ClusterFile(String token, List<LabProcess> processes) {
  static final String NAME = "cluster.json";
  static final ObjectMapper JSON =
      new ObjectMapper()
          .enable(SerializationFeature.INDENT_OUTPUT)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  static ClusterFile read(Path directory) throws IOException {
    return JSON.readValue(Files.readAllBytes(directory.resolve(NAME)), ClusterFile.class);
  }

  void write(Path directory) throws IOException {
    Path draft = Files.createTempFile(directory, "cluster", ".new");
    Files.write(draft, JSON.writeValueAsBytes(this));
    Files.move(draft, directory.resolve(NAME), StandardCopyOption.ATOMIC_MOVE);
  }
}
