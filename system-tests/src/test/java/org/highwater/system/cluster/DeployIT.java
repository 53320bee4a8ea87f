package org.highwater.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.highwater.client.ClientSettings;
import org.highwater.client.HighwaterClient;
import org.highwater.lab.mix.Examples;
import org.highwater.system.support.Reader;
import org.highwater.system.support.Shell;
import org.highwater.system.support.ShippedExamples;
import org.highwater.system.support.SteadyTrace;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * A cluster that is set up by hand from the shipped examples, with a port range for each machine.
 */
class DeployIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path etc;

  private final List<Shell> services = new ArrayList<>();

  @AfterEach
  void stop() {
    services.forEach(service -> service.process().destroyForcibly().onExit().join());
  }

  @Test
  void fromCertificatesToTheFirstAnswerOverHttps() throws Exception {
    String printed = Shell.highwater("cert", "authority", "--dir", etc).succeeds();
    String hashLine =
        printed.lines().filter(line -> line.startsWith("admin_token")).findAny().orElseThrow();
    Shell.highwater("cert", "issue", "--dir", etc, "--switches", "0").succeeds();
    List<Integer> ports = ShippedExamples.freePorts(12);
    List<URI> apis = new ArrayList<>();
    for (int n = 1; n <= 3; n++) {
      String name = "hw" + n;
      Shell.highwater("cert", "issue", "--dir", etc, "--coordinator", name, "--host", "localhost")
          .succeeds();
      int apiPort = ports.get(4 * (n - 1));
      Path config = etc.resolve(name + ".yaml");
      Files.writeString(
          config,
          ShippedExamples.read("coordinator.yaml", ports)
              .replaceAll("(?m)^name: hw1", "name: " + name)
              .replaceAll("hw1(\\.pem|\\.key)", name + "$1")
              .replace("0.0.0.0:8400", "127.0.0.1:" + apiPort)
              .replace("0.0.0.0", "127.0.0.1")
              .replace("/var/lib/highwater", name)
              .replaceAll("(?m)^admin_token.*", hashLine));
      Shell.highwater("coordinator", "init", "--config", config).succeeds();
      services.add(Shell.highwater("coordinator", "--config", config));
      apis.add(URI.create("https://localhost:" + apiPort));
    }
    String source =
        SteadyTrace.write(etc.resolve("trace")) + "\n  shift_ms: " + System.currentTimeMillis();
    Path config = etc.resolve("switch.yaml");
    Files.writeString(
        config, ShippedExamples.read("switch.yaml", ports).replaceAll("ipfix://.*", source));
    services.add(Shell.highwater("switch", "--config", config));

    ClientSettings settings =
        ClientSettings.of(apis, Files.readString(etc.resolve("admin.token")).strip())
            .withAuthority(etc.resolve("ca.pem"))
            .withTotalTimeout(Duration.ofMinutes(2));
    try (HighwaterClient client = HighwaterClient.connect(settings)) {
      Shell.await("the switch", () -> client.devices().get(0).path("connected").asBoolean());
      Reader reader = new Reader(client, client.submit(Examples.HEAVY_PREFIXES));
      assertThat(reader.answer(reader.nextEpoch()).total()).isEqualTo(SteadyTrace.BYTES_PER_EPOCH);
    }
    assertThat(
            Shell.highwater("coordinator", "init", "--config", etc.resolve("hw1.yaml")).endsWith(1))
        .contains("already holds");
  }

  @Test
  void aBadConfigurationGetsOneLineWithItsPosition() throws Exception {
    Path file = Files.writeString(etc.resolve("bad.yaml"), "# A typing mistake.\ntsl: {}\n");
    for (String role : List.of("switch", "coordinator")) {
      assertThat(Shell.highwater(role, "--config", file).endsWith(2).lines())
          .filteredOn(
              line -> !line.equals("WARNING: Using incubator modules: jdk.incubator.vector"))
          .singleElement()
          .asString()
          .startsWith("highwater: " + file + ":2:1: unknown key \"tsl\"");
    }
  }

  @Test
  void anAddressForTheApiThatTheMachineLacksGetsOneLineAndNoStart() throws Exception {
    String printed = Shell.highwater("cert", "authority", "--dir", etc).succeeds();
    String hashLine =
        printed.lines().filter(line -> line.startsWith("admin_token")).findAny().orElseThrow();
    Shell.highwater("cert", "issue", "--dir", etc, "--coordinator", "hw1", "--host", "localhost")
        .succeeds();
    Path config = etc.resolve("hw1.yaml");
    Files.writeString(
        config,
        ShippedExamples.read("coordinator.yaml", ShippedExamples.freePorts(12))
            .replace("0.0.0.0:8400", "192.0.2.254:8400")
            .replace("0.0.0.0", "127.0.0.1")
            .replace("/var/lib/highwater", "hw1")
            .replaceAll("(?m)^admin_token.*", hashLine));
    Shell.highwater("coordinator", "init", "--config", config).succeeds();

    assertThat(Shell.highwater("coordinator", "--config", config).endsWith(1).lines()).hasSize(1);
    // Another thread writes those lines, and might be late.
    assertThat(etc.resolve("hw1/store.lock")).as("a sign that it had started").doesNotExist();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aCoordinatorAsksForNoHugePages() throws Exception {
    String printed = Shell.highwater("cert", "authority", "--dir", etc).succeeds();
    String hashLine =
        printed.lines().filter(line -> line.startsWith("admin_token")).findAny().orElseThrow();
    Shell.highwater("cert", "issue", "--dir", etc, "--coordinator", "hw1", "--host", "localhost")
        .succeeds();
    Path config = etc.resolve("hw1.yaml");
    List<Integer> ports = ShippedExamples.freePorts(12);
    Files.writeString(
        config,
        ShippedExamples.read("coordinator.yaml", ports)
            .replace("0.0.0.0:8400", "127.0.0.1:" + ports.get(0))
            .replace("0.0.0.0", "127.0.0.1")
            .replace("/var/lib/highwater", "hw1")
            .replaceAll("(?m)^admin_token.*", hashLine));
    Shell coordinator = Shell.highwater("coordinator", "--config", config);
    services.add(coordinator);
    Shell.await("its store", () -> Files.exists(etc.resolve("hw1/store.lock")));

    // Linux shows "hg" for memory that a process has asked to have in huge pages.
    Path memory = Path.of("/proc", Long.toString(coordinator.process().pid()), "smaps");
    assertThat(Files.readAllLines(memory))
        .filteredOn(line -> line.startsWith("VmFlags:"))
        .isNotEmpty()
        .noneMatch(flags -> flags.contains(" hg"));
  }
}
