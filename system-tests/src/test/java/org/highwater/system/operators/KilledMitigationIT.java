package org.highwater.system.operators;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A real speaker keeps a route until it is told otherwise, and a killed process tells nobody. */
class KilledMitigationIT {
  private static final String SECRET = "a-secret-of-some-length";
  private static final String VICTIM = "203.0.113.40";
  private static final String RIB = "global rib -a ipv4";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  @Timeout(90)
  void itsRoutesAreWithdrawnThoughNobodyRestartsIt() throws Exception {
    String alone = "[global.config]\nas = 64512\nrouter-id = '192.0.2.10'\nport = -1\n";
    try (BgpSpeaker speaker = BgpSpeaker.start(directory, "own", alone)) {
      while (!speaker.ask("global").contains("64512")) {
        Thread.sleep(100);
      }
      String listen = "127.0.0.1:" + Program.freePort();
      try (Program mitigate = new Program(start(speaker, listen), URI.create("http://" + listen))) {
        fire(mitigate.address());
        Thread.sleep(1_000);
        assertThat(speaker.ask(RIB)).contains(VICTIM);
      }

      long limitMs = System.currentTimeMillis() + 30_000;
      while (speaker.ask(RIB).contains(VICTIM) && System.currentTimeMillis() < limitMs) {
        Thread.sleep(100);
      }
      assertThat(speaker.ask(RIB)).contains("not in table");
    }
  }

  private Process start(BgpSpeaker speaker, String listen) throws Exception {
    return new ProcessBuilder(
            Path.of("../highwater").toAbsolutePath().toString(),
            "mitigate",
            "--action=blackhole",
            "--owner=desk",
            "--allow=" + Files.writeString(directory.resolve("allowed"), "203.0.113.0/24\n"),
            "--bearer-token-file=" + Files.writeString(directory.resolve("secret"), SECRET),
            "--listen=" + listen,
            "--gobgp=127.0.0.1:" + speaker.apiPort())
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve("mitigate.log").toFile())
        .start();
  }

  private static void fire(URI address) throws Exception {
    String alert =
        """
        [{"labels": {"alertname": "HighwaterKeyListed", "owner": "desk", "dst_ip": "%s"},
          "endsAt": "%s"}]"""
            .formatted(VICTIM, Instant.now().plusSeconds(300));
    HttpRequest request =
        HttpRequest.newBuilder(address.resolve("/api/v2/alerts"))
            .version(HttpClient.Version.HTTP_1_1)
            .header("Authorization", "Bearer " + SECRET)
            .POST(HttpRequest.BodyPublishers.ofString(alert))
            .build();
    HttpClient client = HttpClient.newHttpClient();
    while (true) {
      try {
        assertThat(client.send(request, BodyHandlers.discarding()).statusCode()).isEqualTo(200);
        return;
      } catch (ConnectException notYet) {
        Thread.sleep(100);
      }
    }
  }
}
