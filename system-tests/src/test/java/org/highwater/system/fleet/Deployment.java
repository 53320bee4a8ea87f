package org.highwater.system.fleet;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.highwater.client.ClientSettings;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import org.highwater.client.UnavailableException;
import org.highwater.identity.AdminToken;
import org.highwater.identity.Authority;
import org.highwater.system.support.Shell;
import org.highwater.system.support.ShippedExamples;
import org.highwater.wire.disk.DurableFiles;

/** Three coordinators and any collectors, set up on this machine by the operators' own commands. */
final class Deployment implements AutoCloseable {
  static final List<String> COORDINATORS = List.of("hw1", "hw2", "hw3");

  final Path pki;
  final HighwaterClient client;
  private final Path root;
  private final List<Integer> ports = ShippedExamples.freePorts(12);
  private final Map<String, Process> processes = new HashMap<>();

  Deployment(Path root) throws Exception {
    this.root = root;
    pki = root.resolve("pki");
    Authority authority = Authority.create(pki);
    String token = AdminToken.generateInto(pki.resolve("admin.token"));
    for (String name : COORDINATORS) {
      Path etc = Files.createDirectories(etcOf(name));
      authority.issueCoordinator(name, List.of("localhost"), etc);
      Files.copy(pki.resolve("ca.pem"), etc.resolve("ca.pem"));
      Files.writeString(
          etc.resolve("coordinator.yaml"),
          ShippedExamples.read("coordinator.yaml", ports)
              .replaceAll("(?m)^name: hw1", "name: " + name)
              .replaceAll("hw1(\\.pem|\\.key)", name + "$1")
              .replace("0.0.0.0:8400", "127.0.0.1:" + apiOf(name).getPort())
              .replace("0.0.0.0", "127.0.0.1")
              .replace("/var/lib/highwater", "data")
              .replaceAll("(?m)^switches.*", "")
              .replaceAll("PRINTED BY[^\"]*", AdminToken.sha256(token)));
      Shell.highwater("coordinator", "init", "--config", etc.resolve("coordinator.yaml"))
          .succeeds();
    }
    client =
        HighwaterClient.connect(
            ClientSettings.of(COORDINATORS.stream().map(this::apiOf).toList(), token)
                .withAuthority(pki.resolve("ca.pem"))
                .withTotalTimeout(Duration.ofMinutes(2)));
  }

  Path etcOf(String name) {
    return root.resolve(name);
  }

  URI apiOf(String coordinator) {
    return URI.create("https://localhost:" + ports.get(4 * COORDINATORS.indexOf(coordinator)));
  }

  String logOf(String name) throws IOException {
    return Files.readString(root.resolve(name + ".log"));
  }

  /** As systemd would: it stops the process if it runs, and starts it from these jars. */
  Process restart(String name, Path lib) throws IOException {
    Process former = processes.get(name);
    if (former != null) {
      former.destroy();
      former.onExit().join();
    }
    String role = COORDINATORS.contains(name) ? "coordinator" : "switch";
    ProcessBuilder command =
        new ProcessBuilder(
                Shell.ROOT.resolve("deploy/bin/highwater").toString(),
                role,
                "--config",
                etcOf(name).resolve(role + ".yaml").toString())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(root.resolve(name + ".log").toFile()));
    command.environment().put("HIGHWATER_LIB", lib.toString());
    processes.put(name, command.start());
    return processes.get(name);
  }

  void awaitReady() throws Exception {
    for (String name : COORDINATORS) {
      Shell.await(
          name + " to be ready",
          () -> {
            try {
              return client.sendTo(apiOf(name), Request.get("/readyz")).isSuccess();
            } catch (UnavailableException starting) {
              return false;
            }
          });
    }
  }

  /** As {@code rsync --checksum} would. */
  void copyFolderTo(String collector) throws IOException {
    Path etc = Files.createDirectories(etcOf(collector));
    for (Path file : DurableFiles.children(pki.resolve("collectors").resolve(collector))) {
      Path copy = etc.resolve(file.getFileName());
      if (!Files.exists(copy) || Files.mismatch(file, copy) >= 0) {
        DurableFiles.write(copy, Files.readAllBytes(file));
      }
    }
  }

  /** Runs a command as the administrator. */
  Shell highwater(Object... arguments) throws IOException {
    String apis =
        COORDINATORS.stream().map(name -> apiOf(name).toString()).collect(Collectors.joining(","));
    Stream<Object> connection =
        Stream.of(
            "-c",
            apis,
            "--ca",
            pki.resolve("ca.pem"),
            "--token-file",
            pki.resolve("admin.token"),
            "--timeout",
            "1m");
    return Shell.highwater(Stream.concat(Stream.of(arguments), connection).toArray());
  }

  @Override
  public void close() {
    client.close();
    processes.values().forEach(process -> process.destroyForcibly().onExit().join());
  }
}
