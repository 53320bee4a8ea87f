package org.highwater.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import org.highwater.lab.live.SflowFleet;
import org.highwater.lab.traffic.Workload;
import org.highwater.system.support.Shell;
import org.highwater.system.support.ShippedExamples;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.yaml.snakeyaml.Yaml;

/**
 * Runs the commands of the shipped Compose file without a container engine. Folders stand for its
 * volumes, and ports of this machine for its hosts.
 */
class FirstClusterIT {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Path SHIPPED = Shell.ROOT.resolve("deploy/container");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path root;

  private final Map<String, Shell> running = new HashMap<>();
  private final int firstPort = ShippedExamples.freePorts(1).getFirst();

  @AfterEach
  void stop() {
    running.values().forEach(each -> each.process().destroyForcibly().onExit().join());
  }

  @Test
  void composeGivesAnswersFromSflowThatThePythonExampleFollowsThroughAFailover() throws Exception {
    int sflowPort = firstPort + 12;
    Files.writeString(
        root.resolve("routers.csv"),
        Files.readString(SHIPPED.resolve("routers.csv"))
            .replace("0.0.0.0:6343", "127.0.0.1:" + sflowPort)
            .replace("192.0.2.1", "127.1.0.0"));
    try (ExecutorService router = Executors.newSingleThreadExecutor();
        AutoCloseable _ = router::shutdownNow) {
      router.submit(
          () -> {
            SflowFleet.send(Workload.parse("sampled,seed=7,switches=1"), sflowPort);
            return null;
          });
      start("setup").succeeds();
      for (String name : List.of("hw1", "hw2", "hw3")) {
        running.put(name, start(name));
      }
      start("fleet").succeeds();
      running.put("sflow", start("sflow"));
      start("setup").succeeds();
      start("cli", "query", "add", "--timeout", "2m", "SELECT SUM(bytes)").succeeds();

      Path printed = root.resolve("answers.jsonl");
      String follow = ". \"$0\"; exec python3 deploy/python/follow.py >\"$1\"";
      running.put(
          "python", Shell.start("sh", "-ec", follow, root.resolve("pki/client.env"), printed));
      Shell.await(
          "an answer with the router's traffic",
          () -> firstAnswers(printed).stream().anyMatch(each -> !each.path("keys").isEmpty()));
      running.get("hw1").process().destroyForcibly().onExit().join();
      int before = firstAnswers(printed).size();
      Shell.await("two more answers", () -> firstAnswers(printed).size() >= before + 2);

      long[] epochs =
          firstAnswers(printed).stream()
              .mapToLong(each -> each.path("epoch").asLong())
              .sorted()
              .toArray();
      assertThat(epochs)
          .containsExactly(LongStream.range(epochs[0], epochs[0] + epochs.length).toArray());
      assertThat(root.resolve("pki/coordinators/hw1/new")).doesNotExist();
    }
  }

  @Test
  void setupWritesNothingForHostsThatCannotFormACluster() throws Exception {
    Path pki = root.resolve("pki");
    assertThat(Shell.highwater("setup", "--dir", pki, "a", "b").endsWith(2)).contains("not 2");
    assertThat(Shell.highwater("setup", "--dir", pki, "a", "b", "A:8402").endsWith(2))
        .contains("A:8402 needs four ports");
    assertThat(Shell.highwater("setup", "--dir", pki, "https://a").endsWith(2))
        .contains("is not HOST");
    assertThat(pki).doesNotExist();
  }

  private static List<JsonNode> firstAnswers(Path printed) throws IOException {
    String text = Files.exists(printed) ? Files.readString(printed) : "";
    List<JsonNode> answers = new ArrayList<>();
    for (String line : text.substring(0, text.lastIndexOf('\n') + 1).lines().toList()) {
      answers.add(JSON.readTree(line));
    }
    return answers.stream().filter(each -> each.path("revision").asInt() == 0).toList();
  }

  private Shell start(String name, String... arguments) throws IOException {
    JsonNode service =
        JSON.valueToTree(new Yaml().load(Files.readString(SHIPPED.resolve("compose.yaml"))))
            .path("services")
            .path(name);
    Path config =
        root.resolve("pki")
            .resolve(name.equals("sflow") ? "collectors" : "coordinators")
            .resolve(name);
    String hosts =
        "--data-dir data localhost:%d localhost:%d localhost:%d"
            .formatted(firstPort, firstPort + 4, firstPort + 8);
    List<String> command =
        new ArrayList<>(List.of("env", "PATH=" + Shell.ROOT + ":" + System.getenv("PATH")));
    for (JsonNode word : service.path(service.has("command") ? "command" : "entrypoint")) {
      command.add(
          word.asText()
              .replace("/pki", root + "/pki")
              .replace("/config", config.toString())
              .replace("/routers.csv", root + "/routers.csv")
              .replace("hw1 hw2 hw3", hosts)
              .replace("chown -R highwater", "test -d")
              .replace("$$", "$"));
    }
    command.addAll(List.of(arguments));
    return Shell.start(command);
  }
}
