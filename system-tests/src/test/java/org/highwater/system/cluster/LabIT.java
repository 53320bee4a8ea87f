package org.highwater.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.system.support.Shell.highwater;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import org.highwater.core.answer.Answer;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.mix.Examples;
import org.highwater.system.support.Reader;
import org.highwater.system.support.Shell;
import org.highwater.system.support.SteadyTrace;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** {@code lab up}, {@code cut}, {@code heal} and {@code down}, as outside tools use them. */
class LabIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private Path lab;
  private Path traces;

  @BeforeEach
  void writeTraces() throws Exception {
    lab = directory.resolve("a lab");
    traces = directory.resolve("traces");
    SteadyTrace.write(traces.resolve("switch-0.ipfix"));
    SteadyTrace.write(traces.resolve("switch-7.ipfix"));
    Files.createFile(traces.resolve("switch-900.ipfix"));
  }

  @AfterEach
  void stop() throws Exception {
    Cluster.down(lab);
  }

  @Test
  void replaysTracesAndStopsRestartedAndPausedProcesses() throws Exception {
    highwater("lab", "down", "--dir", lab).succeeds();
    up("--coordinators=1", "--switches-per-process=2").succeeds();
    JsonNode processes =
        new ObjectMapper().readTree(lab.resolve("cluster.json").toFile()).get("processes");
    assertThat(processes.findValuesAsText("name"))
        .containsExactly("coordinator-0", "switch-0", "switch-900");
    assertThat(processes.get(1).get("switches")).hasToString("[0,7]");
    for (JsonNode process : processes) {
      assertThat(ProcessHandle.of(process.get("pid").asLong()).flatMap(pid -> pid.info().command()))
          .hasValueSatisfying(command -> assertThat(command).endsWith("java"));
    }
    assertThat(up().endsWith(1)).contains("already up");

    Cluster cluster = Cluster.open(lab);
    try (HighwaterClient client = HighwaterClient.connect(cluster.apis(), cluster.token())) {
      Reader reader = new Reader(client, client.submit(Examples.HEAVY_PREFIXES));
      Answer answer = reader.answer(reader.nextEpoch());
      assertThat(answer.contributors()).hasToString("0,7,900");
      assertThat(answer.total()).isEqualTo(2 * SteadyTrace.BYTES_PER_EPOCH);
      assertThat(answer.keys())
          .singleElement()
          .returns(List.of(SteadyTrace.VICTIM), Answer.ListedKey::key);
    }

    cluster.kill("coordinator-0");
    Shell.start(cluster.process("coordinator-0").command());
    cluster.awaitHealthy();
    cluster.pause("switch-0");
    assertThat(highwater("lab", "down", "--dir", lab).succeeds()).contains("3 processes");
    assertThat(Shell.processesOf(lab)).isEmpty();
  }

  @Test
  void aDamagedTraceGetsOneLineWithItsPosition() throws Exception {
    Path trace = traces.resolve("switch-7.ipfix");
    Files.write(trace, Arrays.copyOf(Files.readAllBytes(trace), 1_001));

    assertThat(up().endsWith(1).lines()).singleElement().asString().contains(trace + ": byte ");
    assertThat(Shell.processesOf(lab)).isEmpty();
  }

  @Test
  void aProcessThatCannotStartGetsOneLineAndLeavesNothing() throws Exception {
    assertThat(up("--coordinator-jvm=-XX:+UseNonsense").endsWith(1))
        .contains("ended with code 1", ".log");
    assertThat(Shell.processesOf(lab)).isEmpty();
  }

  static void assumeIsolation() throws Exception {
    boolean possible =
        Shell.start("sh", "-c", "[ $(id -u) = 0 ] && command -v ip && command -v nft")
                .process()
                .waitFor()
            == 0;
    assumeTrue(possible || "true".equals(System.getenv("CI")), "needs root, iproute2 and nftables");
  }

  @Test
  void aCutOffCoordinatorStaysReachableAndCatchesUp() throws Exception {
    assumeIsolation();
    up("--isolate").succeeds();
    Cluster cluster = Cluster.open(lab);
    String namespace = cluster.process("switch-7").command().get(3);
    URI lonely = cluster.apis().get(0);
    try (HighwaterClient client = HighwaterClient.connect(cluster.apis(), cluster.token())) {
      Reader reader = new Reader(client, client.submit(Examples.HEAVY_PREFIXES));

      highwater("lab", "cut", "--dir", lab, "--side", "coordinator-0").succeeds();
      highwater("lab", "cut", "--dir", lab, "--side", "switch-7", "--one-way").succeeds();
      Shell.await("a 503", () -> client.sendTo(lonely, Request.get("/readyz")).status() == 503);
      Answer duringCut = reader.answer(reader.nextEpoch());
      assertThat(duringCut.contributors()).hasToString("0,900");
      assertThat(duringCut.total()).isEqualTo(SteadyTrace.BYTES_PER_EPOCH);

      highwater("lab", "heal", "--dir", lab).succeeds();
      assertThat(reader.answerAt(lonely, duringCut.epoch())).isEqualTo(duringCut);
      Shell.await(
          "a revision", () -> client.answer(reader.query().id(), duringCut.epoch(), 1).isPresent());
    }
    assertThat(Path.of("/run/netns", namespace)).exists();
    highwater("lab", "down", "--dir", lab).succeeds();
    assertThat(Path.of("/run/netns", namespace)).doesNotExist();
  }

  private Shell up(String... options) throws Exception {
    List<Object> arguments =
        new ArrayList<>(
            List.of(
                "lab",
                "up",
                "--dir",
                lab,
                "--traces",
                traces,
                "--shift-ms",
                System.currentTimeMillis()));
    arguments.addAll(List.of(options));
    return highwater(arguments.toArray());
  }
}
