package org.highwater.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.highwater.cli.remote.ExitCodes;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class MembersListTest {
  @TempDir Path dir;

  private final List<HttpServer> coordinators = new ArrayList<>();
  private final StringWriter out = new StringWriter();
  private final StringWriter err = new StringWriter();

  @AfterEach
  void stop() {
    coordinators.forEach(coordinator -> coordinator.stop(0));
  }

  private void startCoordinator(boolean ready, String member) throws IOException {
    byte[] status =
        """
        {"name": "hw1", "ready": %b, "waiting_for": "no leader", "coordinators": [{"name": "%s"}]}
        """
            .formatted(ready, member)
            .getBytes(UTF_8);
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/v1/status",
        exchange -> {
          exchange.sendResponseHeaders(200, status.length);
          exchange.getResponseBody().write(status);
          exchange.close();
        });
    server.start();
    coordinators.add(server);
  }

  private int list() throws IOException {
    Path token = Files.writeString(dir.resolve("token"), "secret");
    List<String> args = new ArrayList<>(List.of("members", "list", "--token-file=" + token));
    coordinators.forEach(
        coordinator ->
            args.add("--coordinator=http://127.0.0.1:" + coordinator.getAddress().getPort()));
    return Highwater.commandLine()
        .setOut(new PrintWriter(out))
        .setErr(new PrintWriter(err))
        .execute(args.toArray(String[]::new));
  }

  @Test
  void aCoordinatorThatIsCutOffIsPassedOver() throws IOException {
    startCoordinator(false, "removed");
    startCoordinator(true, "added");
    assertThat(list()).isZero();
    assertThat(out.toString()).contains("added").doesNotContain("removed");
    assertThat(err.toString()).isEmpty();
  }

  /** An operator needs the addresses to end an outage. */
  @Test
  void ifNoCoordinatorIsReadyTheListIsShownAsDoubtful() throws IOException {
    startCoordinator(false, "removed");
    assertThat(list()).isEqualTo(ExitCodes.ATTENTION);
    assertThat(out.toString()).contains("removed");
    assertThat(err.toString()).contains("hw1 is not ready", "out of date");
  }
}
