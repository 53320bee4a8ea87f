package org.highwater.system.operators;

import static java.net.http.HttpRequest.BodyPublishers.ofString;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** A real {@code highwater mitigate} that obeys the owner {@code desk}. Closing it kills it. */
public record Mitigate(Process process, int port, Path secret, Path log) implements AutoCloseable {
  static final String SECRET = "a-secret-of-some-length";

  /** Returns once it listens. */
  public static Mitigate start(
      Path directory, BgpSpeaker speaker, String action, int port, String... options)
      throws IOException, InterruptedException {
    Path secret = Files.writeString(directory.resolve("secret"), SECRET);
    Path allowed = Files.writeString(directory.resolve("allowed"), "203.0.113.0/24\n2001:db8::/32");
    Path log = Files.createTempFile(directory, action, ".log");
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of("../highwater").toAbsolutePath().toString(),
                "mitigate",
                "--announce",
                "--action=" + action,
                "--owner=desk",
                "--allow=" + allowed,
                "--bearer-token-file=" + secret,
                "--listen=127.0.0.1:" + port,
                "--gobgp=127.0.0.1:" + speaker.apiPort()));
    command.addAll(List.of(options));
    Process process =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile()).start();
    while (!Files.readString(log).contains("listening on")) {
      assertThat(process.isAlive()).as(Files.readString(log)).isTrue();
      Thread.sleep(50);
    }
    return new Mitigate(process, port, secret, log);
  }

  /**
   * Delivers one alert, as a coordinator would.
   *
   * @param traffic JSON with single quotes
   */
  void send(String traffic, Instant end) throws IOException, InterruptedException {
    sendAll(List.of(traffic), end);
  }

  /** Delivers an alert for each in one request, and returns the states of their routes. */
  List<String> sendAll(List<String> traffics, Instant end)
      throws IOException, InterruptedException {
    ArrayNode alerts = JsonNodeFactory.instance.arrayNode();
    for (String traffic : traffics) {
      ObjectNode alert = alerts.addObject().put("endsAt", end.toString());
      String json = traffic.replace('\'', '"');
      alert.putObject("annotations").put("traffic", json).put("incident", json);
      alert
          .putObject("labels")
          .put("alertname", "HighwaterKeyListed")
          .put("owner", "desk")
          .set("dst_ip", new JsonMapper().readTree(json).at("/dst_ip/0"));
    }
    return exchange("/api/v2/alerts", HttpRequest.newBuilder().POST(ofString(alerts.toString())))
        .findValuesAsText("state");
  }

  /** What the leader's check is told. */
  JsonNode standingRoutes() throws IOException, InterruptedException {
    return exchange("/routes", HttpRequest.newBuilder()).path("routes");
  }

  private JsonNode exchange(String path, HttpRequest.Builder request)
      throws IOException, InterruptedException {
    request
        .uri(URI.create("http://127.0.0.1:" + port + path))
        .version(HttpClient.Version.HTTP_1_1)
        .header("Authorization", "Bearer " + SECRET);
    HttpResponse<String> reply =
        HttpClient.newHttpClient().send(request.build(), BodyHandlers.ofString());
    assertThat(reply.statusCode()).as(Files.readString(log)).isEqualTo(200);
    return new JsonMapper().readTree(reply.body());
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
