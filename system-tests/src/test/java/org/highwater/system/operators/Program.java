package org.highwater.system.operators;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.highwater.system.support.Installed;

/** Somebody else's server, listening on a free local port. */
public record Program(Process process, URI address) implements AutoCloseable {
  private static final Set<Integer> PORTS_GIVEN = ConcurrentHashMap.newKeySet();

  static Program serve(String name, Path directory, String... options) throws IOException {
    String listen = "127.0.0.1:" + freePort();
    List<String> command =
        new ArrayList<>(
            List.of(Installed.program(name).toString(), "--web.listen-address=" + listen));
    command.addAll(List.of(options));
    Process process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve(name + ".log").toFile())
            .start();
    return new Program(process, URI.create("http://" + listen));
  }

  /** Never the same one twice, since a program that was given one may have yet to bind it. */
  public static int freePort() throws IOException {
    while (true) {
      try (ServerSocket free = new ServerSocket(0)) {
        if (PORTS_GIVEN.add(free.getLocalPort())) {
          return free.getLocalPort();
        }
      }
    }
  }

  /** Runs a program to its end, which must be a success. */
  static void run(byte[] input, String name, String... arguments)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(Installed.program(name).toString()));
    command.addAll(List.of(arguments));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    try (var in = process.getOutputStream()) {
      in.write(input);
    }
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  static byte[] fetch(URI url) throws IOException {
    try (InputStream in = url.toURL().openStream()) {
      return in.readAllBytes();
    }
  }

  /** Asks until the reply meets the condition, or the test times out. */
  JsonNode await(String path, Predicate<JsonNode> condition) throws InterruptedException {
    while (true) {
      assertThat(process.isAlive()).as("the server runs").isTrue();
      JsonNode reply = getIfListening(path);
      if (!reply.isMissingNode() && condition.test(reply)) {
        return reply;
      }
      Thread.sleep(100);
    }
  }

  private JsonNode getIfListening(String path) {
    try {
      return new JsonMapper().readTree(fetch(address.resolve(path)));
    } catch (IOException notYet) {
      return MissingNode.getInstance();
    }
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
