package org.highwater.lab.launch;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * {@code cluster.json}: how tools find a cluster. Only its owner may read it, for the token.
 *
 * @param workload null unless the traffic is generated
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
record ClusterFile(String token, @Nullable String workload, List<LabProcess> processes) {
  static final String NAME = "cluster.json";
  static final ObjectMapper JSON =
      new ObjectMapper()
          .enable(SerializationFeature.INDENT_OUTPUT)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  static ClusterFile read(Path directory) throws IOException {
    return JSON.readValue(Files.readAllBytes(directory.resolve(NAME)), ClusterFile.class);
  }

  void write(Path directory) throws IOException {
    writePrivately(directory.resolve(NAME), this);
  }

  static void writePrivately(Path file, Object value) throws IOException {
    Path draft = Files.createTempFile(file.getParent(), "json", ".new");
    Files.write(draft, JSON.writeValueAsBytes(value));
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
