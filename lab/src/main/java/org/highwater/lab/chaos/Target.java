package org.highwater.lab.chaos;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.highwater.lab.history.RecordFiles;

/**
 * A cluster as its clients know it: a token, and each coordinator's API by name.
 *
 * @param interfaces of the processes of switches that have one of their own
 */
public record Target(String token, Map<String, URI> apis, List<Interface> interfaces) {
  /**
   * @param enter runs the command that follows it in the process's network namespace
   */
  record Interface(String process, int switches, List<String> enter) {}

  /** Reads a {@code cluster.json}. */
  public static Target read(Path file) throws IOException {
    JsonNode cluster = RecordFiles.JSON.readTree(file.toFile());
    Map<String, URI> apis = new LinkedHashMap<>();
    List<Interface> interfaces = new ArrayList<>();
    for (JsonNode process : cluster.path("processes")) {
      List<String> command = new ArrayList<>();
      process.path("command").forEach(word -> command.add(word.asText()));
      int netns = command.indexOf("netns");
      if (process.hasNonNull("switches") && netns > 0) {
        interfaces.add(
            new Interface(
                process.path("name").asText(),
                process.path("switches").size(),
                command.subList(netns - 1, netns + 3)));
      }
      if (process.hasNonNull("api")) {
        apis.put(process.path("name").asText(), URI.create(process.get("api").asText()));
      }
    }
    if (apis.isEmpty()) {
      throw new IOException(file + " lists no coordinator");
    }
    return new Target(cluster.path("token").asText(), apis, interfaces);
  }

  List<String> coordinators() {
    return List.copyOf(apis.keySet());
  }
}
