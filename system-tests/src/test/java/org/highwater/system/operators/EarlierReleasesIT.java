package org.highwater.system.operators;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.system.operators.Operator.A;
import static org.highwater.system.operators.Operator.B;
import static org.highwater.system.operators.Operator.C;
import static org.highwater.system.operators.Operator.path;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.highwater.coordinator.config.CoordinatorConfig;
import org.highwater.core.catalog.Member;
import org.highwater.core.time.Epochs;
import org.highwater.lab.launch.Cluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What earlier releases stored opens whole. The archives in {@code upgrade/} were made by running
 * those releases, with the script beside them. Every process runs at the time of its archive.
 */
@Timeout(240)
class EarlierReleasesIT {
  /** These tell of the moment of the request, and not of what was saved. */
  private static final Set<String> PASSING =
      Set.of("traffic", "next_epoch", "trouble", "firing", "queued");

  /** A restore gives these anew. */
  private static final Set<String> RESTARTED = Set.of("first_epoch", "from_epoch");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private Operator operator;
  private Cluster cluster;
  private HttpServer webhook;
  private final CompletableFuture<String> alertedPath = new CompletableFuture<>();

  @BeforeEach
  void up() throws IOException {
    operator = new Operator(directory, 3);
    cluster = operator.cluster;
    webhook = HttpServer.create(new InetSocketAddress("127.0.77.9", 1900), 0);
    webhook.createContext(
        "/hook",
        exchange -> {
          alertedPath.complete(exchange.getRequestURI().getPath());
          exchange.sendResponseHeaders(204, -1);
          exchange.close();
        });
    webhook.start();
  }

  @AfterEach
  void down() throws IOException {
    webhook.stop(0);
    operator.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"71beb445", "d24b93b8", "0f1b7579", "2fe60105", "eb42b7bc"})
  void logsOpenWhole(String release) throws Exception {
    assertDataDirectoriesOpen(release);
  }

  @ParameterizedTest
  @ValueSource(strings = {"71beb445-forced", "d24b93b8-forced"})
  void snapshotsWithTheLogOfAForcedStartOpenWhole(String release) throws Exception {
    assertDataDirectoriesOpen(release);
  }

  private void assertDataDirectoriesOpen(String release) throws Exception {
    JsonNode recorded = unpack(release);
    for (String name : List.of(A, B, C)) {
      Files.move(
          directory.resolve(name),
          Path.of(cluster.process(name).dataDir()),
          StandardCopyOption.REPLACE_EXISTING);
      useRecordedAddresses(name);
    }
    cluster.useToken(recorded.path("token").asText());
    operator.start(A, B, C);

    for (String name : List.of(A, B, C)) {
      for (var reply : recorded.path("replies").properties()) {
        JsonNode now = withoutFollowUps(operator.read(name, reply.getKey()));
        if (reply.getKey().matches(".*/(answers/|series).*")) {
          assertThat(now).isEqualTo(reply.getValue());
        } else {
          assertHolds(reply.getKey(), reply.getValue(), now, Set.of());
        }
      }
      assertThat(operator.status(name, "/v1/me", recorded.at("/viewer/token").asText()))
          .isEqualTo(200);
    }
    assertGoesOn(recorded);
  }

  @ParameterizedTest
  @ValueSource(strings = {"3041888", "71beb445", "d24b93b8", "0f1b7579", "2fe60105", "eb42b7bc"})
  void aBackupRestoresWhole(String release) throws Exception {
    JsonNode recorded = unpack(release);
    operator.found(A, "restore", "--from=" + directory.resolve("backup.json"));
    operator.start(A, B, C);

    if (Files.exists(directory.resolve("backup.json.history"))) {
      operator.read(B, "/v1/queries");
      Run.on(cluster, "backup restore-history", directory.resolve("backup.json")).ok();
    }

    ObjectNode replies = (ObjectNode) recorded.path("replies");
    // The last query was cancelled, and a backup holds neither answers nor the audit log.
    ArrayNode queries = (ArrayNode) replies.path("/v1/queries").path("queries");
    queries.remove(queries.size() - 1);
    replies.properties().removeIf(reply -> reply.getKey().matches(".*/(answers/.*|audit)"));
    for (var reply : replies.properties()) {
      assertHolds(
          reply.getKey(),
          reply.getValue(),
          withoutFollowUps(operator.read(B, reply.getKey())),
          RESTARTED);
    }
    String viewer = recorded.at("/viewer/token").asText();
    assertThat(operator.status(B, "/v1/me", viewer)).isEqualTo(401);
    Run.on(cluster, "token enable", recorded.at("/viewer/id").asText()).ok();
    assertThat(operator.status(B, "/v1/me", viewer)).isEqualTo(200);
    assertGoesOn(recorded);
  }

  private void assertGoesOn(JsonNode recorded) throws Exception {
    assertThat(operator.status(C, "/v1/me", recorded.at("/revoked/token").asText())).isEqualTo(401);
    operator.nextEpochWithSwitches(C);
    long epoch = Epochs.at(operator.read(C, "/v1/status").path("time_ms").asLong() + 2_500) + 1;
    JsonNode answer = operator.read(C, "/v1/queries/q-1/answers/" + epoch);
    assertThat(answer.path("contributors").asText()).isEqualTo("0-1");
    assertThat(answer.path("cluster").asText()).isEqualTo(operator.idOf(A));
    assertThat(alertedPath)
        .as("the stored webhook")
        .succeedsWithin(Duration.ofMinutes(1))
        .isEqualTo("/hook");
  }

  /** An incident's own queries come and go with the traffic. */
  private static JsonNode withoutFollowUps(JsonNode reply) {
    if (reply.path("queries") instanceof ArrayNode queries) {
      queries.removeIf(query -> query.path("owner").asText().equals("(incidents)"));
    }
    return reply;
  }

  /**
   * Everything that was recorded is still there. Objects may have gained fields, and arrays items.
   */
  private static void assertHolds(String where, JsonNode was, JsonNode is, Set<String> except) {
    if (was.isValueNode()) {
      assertThat(is).as(where).isEqualTo(was);
    }
    for (int index = 0; was.isArray() && index < was.size(); index++) {
      assertHolds(where + "/" + index, was.path(index), is.path(index), except);
    }
    for (var field : was.properties()) {
      if (!PASSING.contains(field.getKey()) && !except.contains(field.getKey())) {
        assertHolds(
            where + "/" + field.getKey(), field.getValue(), is.path(field.getKey()), except);
      }
    }
  }

  /** Leaves every coordinator stopped, with an empty disk. */
  private JsonNode unpack(String release) throws IOException {
    try (var archive =
        new ZipInputStream(
            EarlierReleasesIT.class.getResourceAsStream("/upgrade/" + release + ".zip"))) {
      for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
        Path path = directory.resolve(entry.getName());
        Files.createDirectories(entry.isDirectory() ? path : path.getParent());
        if (!entry.isDirectory()) {
          Files.copy(archive, path);
        }
      }
    }
    JsonNode recorded = new JsonMapper().readTree(directory.resolve("recorded.json").toFile());
    withoutFollowUps(recorded.path("replies").path("/v1/queries"));
    // A listing no longer shows a URL's path. That it was kept is seen when an alert is sent there.
    for (JsonNode each :
        recorded.path("replies").path("/v1/alerts/destinations").path("destinations")) {
      ((ObjectNode) each).put("url", each.path("url").asText().replaceAll("/\\w+$", "/REDACTED"));
    }
    for (String name : List.of(A, B, C)) {
      cluster.wipe(name);
    }
    long offsetMs = recorded.path("stopped_ms").asLong() - System.currentTimeMillis();
    cluster.processes().forEach(process -> cluster.setClockOffset(process.name(), offsetMs));
    cluster.restart(cluster.switchProcesses().get(0).name());
    return recorded;
  }

  /** The switches and this test go on using the lab's ports. */
  private void useRecordedAddresses(String name) throws IOException {
    List<Member> members = CoordinatorConfig.load(cluster.configuration(name)).coordinators();
    for (Member member : members) {
      String host = "127.0.77." + (members.indexOf(member) + 1);
      operator.edit(
          name,
          text ->
              text.replace(member.logAddress(), host + ":1901")
                  .replace(member.peerAddress(), host + ":1902")
                  .replace("listen: 127.0.0.1\n", ""));
    }
  }
}
