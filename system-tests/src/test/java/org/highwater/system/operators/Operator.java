package org.highwater.system.operators;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.system.support.Shell.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.highwater.consensus.LogSettings;
import org.highwater.consensus.storage.LogDisk;
import org.highwater.coordinator.config.CoordinatorConfig;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.identity.Authority;
import org.highwater.lab.attack.HostileSwitch;
import org.highwater.lab.launch.Cluster;

/** Someone who follows the runbook on a lab with {@link RotatingPortTraffic}. */
final class Operator implements AutoCloseable {
  static final String A = "coordinator-0";
  static final String B = "coordinator-1";
  static final String C = "coordinator-2";

  /** No lab enrols it. */
  private static final int SPARE_ID = 77;

  /** The status is 0 if the coordinator does not listen. */
  record Reply(int status, String body) {
    JsonNode json() throws IOException {
      return new JsonMapper().readTree(body);
    }
  }

  final Cluster cluster;
  private final HttpClient http = HttpClient.newHttpClient();

  Operator(Path directory, int coordinators) throws IOException {
    this(RotatingPortTraffic.up(directory, coordinators));
  }

  Operator(Cluster cluster) {
    this.cluster = cluster;
  }

  /** Runs a subcommand of {@code highwater coordinator} on a coordinator's files. */
  Run offline(String name, String... words) {
    List<String> arguments = new ArrayList<>(List.of("coordinator"));
    arguments.addAll(List.of(words));
    arguments.add("--config=" + cluster.configuration(name));
    return Run.of(arguments.toArray(String[]::new));
  }

  /**
   * Runs a command that founds a cluster, goes on with the token that it prints, and returns the
   * id.
   */
  String found(String name, String... words) throws IOException {
    List<String> lines = offline(name, words).ok().out().lines().toList();
    if (lines.size() > 1) {
      cluster.useToken(lines.get(1).substring("token: ".length()));
    }
    return lines.get(0).substring("cluster: ".length());
  }

  String recover(String name) throws IOException {
    return found(name, "recover", "--accept-data-loss");
  }

  void join(String id, String... names) {
    for (String name : names) {
      offline(name, "join", id).ok();
    }
  }

  void edit(String name, UnaryOperator<String> change) throws IOException {
    Path file = cluster.configuration(name);
    Files.writeString(file, change.apply(Files.readString(file)));
  }

  /** Takes coordinators out of one's configuration file. */
  void unlist(String name, String... others) throws IOException {
    for (String other : others) {
      edit(name, text -> text.replaceFirst("- name: " + other + "\n(  .*\n)+", ""));
    }
  }

  Path latestSnapshot(String name) throws IOException {
    Path data = Path.of(cluster.process(name).dataDir());
    return new LogDisk(data, Clock.SYSTEM).snapshots().latest().orElseThrow().directory();
  }

  /** Kills them, and takes the marks that their machines kept in memory. */
  void cutPower(String... names) throws IOException {
    cluster.kill(names);
    for (String name : names) {
      Path data = Path.of(cluster.process(name).dataDir());
      Files.deleteIfExists(LogSettings.markFile(LogSettings.defaultMarkDir(), name, data));
    }
  }

  /** Starts them, and waits until each is ready. */
  void start(String... names) throws Exception {
    cluster.restart(names);
    for (String name : names) {
      read(name, "/readyz");
    }
  }

  /** Starts them after a power cut, with only a new switch, which has no receipt, to ask. */
  void startBesideASpareSwitch(String... names) throws Exception {
    cluster.restart(names);
    for (String name : names) {
      awaitWords(name, "a switch to connect");
    }
    Path tls = cluster.directory().resolve("tls");
    CoordinatorConfig first = CoordinatorConfig.load(cluster.configuration(names[0]));
    try (HostileSwitch spare =
        new HostileSwitch(
            Authority.load(tls).issueSwitch(SPARE_ID, tls),
            first.bindAddress(first.self().switchAddress()))) {
      spare.isServed();
    }
    for (String name : names) {
      read(name, "/readyz");
    }
  }

  /** Adds a query at one coordinator. */
  JsonNode add(String through, String name) throws Exception {
    Run.on(
            cluster,
            "query add -n " + name + " -c " + cluster.process(through).api(),
            RotatingPortTraffic.QUERY)
        .ok();
    return read(through, "/v1/queries")
        .path("queries")
        .valueStream()
        .filter(query -> name.equals(query.findValuesAsText("name").get(0)))
        .findAny()
        .orElseThrow();
  }

  static String path(JsonNode query) {
    return "/v1/queries/" + query.path("id").asText();
  }

  static String answerPath(JsonNode query, long epoch) {
    return path(query) + "/answers/" + epoch;
  }

  /** Waits for the answer, which must have both switches' traffic and that cluster's id. */
  void assertWhole(String name, JsonNode query, long epoch, String id) throws Exception {
    JsonNode answer = read(name, answerPath(query, epoch));
    assertThat(answer.at("/keys/0/key/0").asInt())
        .as("%s", answer)
        .isEqualTo(RotatingPortTraffic.portOf(epoch));
    assertThat(answer.path("cluster").asText()).isEqualTo(id);
  }

  /** The first epoch that begins once both switches are connected to that coordinator's cluster. */
  long nextEpochWithSwitches(String name) throws Exception {
    await("the switches", () -> read(name, "/v1/status").at("/switches/connected").asInt() == 2);
    return Epochs.at(System.currentTimeMillis() + 2_500) + 1;
  }

  String idOf(String name) throws Exception {
    return read(name, "/v1/status").path("cluster").asText();
  }

  void awaitWords(String name, String words) throws Exception {
    awaitWords(name, "/readyz", words);
  }

  void awaitWords(String name, String path, String words) throws Exception {
    until(name, path, cluster.token(), reply -> reply.body().contains(words));
  }

  /** Waits for a 200. */
  JsonNode read(String name, String path) throws Exception {
    return until(name, path, cluster.token(), reply -> reply.status() == 200).json();
  }

  /** The status of the first definite reply. */
  int status(String name, String path, String token) throws Exception {
    return until(name, path, token, reply -> reply.status() != 0 && reply.status() != 503).status();
  }

  int status(String name, String path) throws Exception {
    return status(name, path, cluster.token());
  }

  Reply get(String name, String path) throws InterruptedException {
    return send(name, "GET", path, cluster.token());
  }

  Reply send(String name, String method, String path, String token) throws InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(cluster.process(name).api() + path))
            .method(method, HttpRequest.BodyPublishers.noBody())
            .header("Authorization", "Bearer " + token)
            .timeout(Duration.ofSeconds(10))
            .build();
    try {
      HttpResponse<String> reply = http.send(request, HttpResponse.BodyHandlers.ofString());
      return new Reply(reply.statusCode(), reply.body());
    } catch (IOException notListening) {
      return new Reply(0, "");
    }
  }

  private Reply until(String name, String path, String token, Predicate<Reply> wanted)
      throws Exception {
    long deadline = System.nanoTime() + Duration.ofSeconds(90).toNanos();
    Reply reply = send(name, "GET", path, token);
    for (; !wanted.test(reply); reply = send(name, "GET", path, token)) {
      assertThat(System.nanoTime() - deadline)
          .withFailMessage("%s on %s is still %s", path, name, reply)
          .isNegative();
      Thread.sleep(100);
    }
    return reply;
  }

  @Override
  public void close() throws IOException {
    http.close();
    cluster.close();
  }

  /** The option that names the authority's directory. */
  String authority() {
    return "--dir=" + cluster.directory().resolve("tls");
  }
}
