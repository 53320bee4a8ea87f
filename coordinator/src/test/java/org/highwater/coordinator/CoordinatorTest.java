package org.highwater.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.InputStream;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.highwater.consensus.raft.BootstrapRequests;
import org.highwater.consensus.storage.LogDisk;
import org.highwater.coordinator.access.Secrets;
import org.highwater.coordinator.config.CoordinatorConfig;
import org.highwater.coordinator.founding.StoppedCoordinator;
import org.highwater.core.time.Clock;
import org.highwater.identity.Authority;
import org.highwater.wire.disk.DurableFiles;
import org.highwater.wire.tls.Credentials;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Three whole coordinators in one process, over HTTPS, with no switch. */
@Timeout(180)
@Tag("slow")
class CoordinatorTest {
  private static final String TOKEN = "first";
  private static final String QUERY = "SELECT dst_ip/24 HAVING SUM(bytes) > 5% WITHIN 20%";

  @TempDir Path directory;
  private final List<CoordinatorConfig> configs = new ArrayList<>();
  private final List<Coordinator> running = new ArrayList<>();
  private HttpClient http;

  @AfterEach
  void stopAll() {
    running.parallelStream().forEach(Coordinator::close);
    running.clear();
  }

  @Test
  void queriesAndAnswersAreTheSameEverywhereAndSurviveARestartOfAll() throws Exception {
    configure();
    startAll();
    HttpResponse<String> created = until(201, 0, "POST", "/v1/queries", QUERY);
    JsonNode query = new JsonMapper().readTree(created.body());
    String path = "/v1/queries/q-1/answers/" + query.get("first_epoch");
    String answer = until(200, 1, "GET", path, "").body();
    assertThat(answer).contains("\"status\":\"no_data\"", "\"missing\":\"0-3\"");

    stopAll();
    startAll();
    for (int node = 0; node < 3; node++) {
      assertThat(until(200, node, "GET", path, "").body()).isEqualTo(answer);
      assertThat(until(201, node, "POST", "/v1/queries", QUERY).body()).isEqualTo(created.body());
    }
  }

  @Test
  void aCoordinatorThatTheSnapshotLacksCanRestoreIt() throws Exception {
    configure();
    startAll();
    until(201, 0, "POST", "/v1/queries", QUERY);
    Path snapshot = snapshotOfAForcedStart();
    DurableFiles.delete(configs.get(2).dataDir());

    String cluster;
    try (var stopped = new StoppedCoordinator(configs.get(2), Clock.SYSTEM)) {
      cluster = stopped.restore(snapshot, Optional.empty(), Secrets.sha256("restorer"));
    }
    for (int node = 0; node < 2; node++) {
      try (var stopped = new StoppedCoordinator(configs.get(node), Clock.SYSTEM)) {
        stopped.join(cluster);
      }
    }
    startAll();

    for (int node = 0; node < 3; node++) {
      await(200, node, "restorer", "/readyz");
      await(200, node, "restorer", "/v1/queries/q-1");
    }
  }

  @Test
  void whatCannotFoundAClusterIsRefusedAndChangesNothing() throws Exception {
    configure();
    startAll();
    await(200, 0, TOKEN, "/readyz");
    stopAll();
    String hash = Secrets.sha256("restorer");
    Path damaged = Files.writeString(directory.resolve("backup"), "{\"data\": \"AAAA\"}");
    DurableFiles.delete(configs.get(2).dataDir());
    try (var used = new StoppedCoordinator(configs.get(1), Clock.SYSTEM);
        var empty = new StoppedCoordinator(configs.get(2), Clock.SYSTEM)) {
      assertThatIOException().isThrownBy(used::resize).withMessageContaining("not sealed");
      assertThatIOException().isThrownBy(() -> used.join("nonsense"));
      assertThatIOException()
          .isThrownBy(() -> empty.restore(latestSnapshot(), Optional.empty(), hash))
          .withMessageContaining("before the cluster was formed");
      assertThatIOException()
          .isThrownBy(
              () -> empty.restore(latestSnapshot().resolve("state"), Optional.empty(), hash))
          .withMessageContaining("no checksums");
      assertThatIOException()
          .isThrownBy(() -> empty.restore(damaged, Optional.empty(), hash))
          .withMessageContaining("damaged");
    }

    startAll();
    for (int node = 0; node < 3; node++) {
      await(200, node, TOKEN, "/v1/queries");
    }
  }

  @Test
  void anOrderToJoinLeavesTheSavedReportsIfTheyNameTheirCluster() throws Exception {
    configure();
    Path reports = Files.createDirectories(configs.get(0).reportsDir());
    Path saved = Files.createFile(reports.resolve("7.1"));
    Path name = Files.createFile(reports.resolve("cluster-000000000000000a"));
    try (var stopped = new StoppedCoordinator(configs.get(0), Clock.SYSTEM)) {
      stopped.join("000000000000000b");
      assertThat(saved).exists();

      Files.delete(name);
      stopped.join("000000000000000b");
      assertThat(saved).doesNotExist();
    }
  }

  /** K-37. A coordinator's machine has the authority's certificate, but not its key. */
  @Test
  void aRestoreThatCannotFindTheRevocationsIsRefused() throws Exception {
    configure();
    Files.delete(directory.resolve("ca.key"));
    Path absent = directory.resolve("backup");
    String hash = Secrets.sha256("restorer");
    try (var empty = new StoppedCoordinator(configs.get(0), Clock.SYSTEM)) {
      assertThatIOException()
          .isThrownBy(() -> empty.restore(absent, Optional.empty(), hash))
          .withMessageContainingAll("ca.revoked", "--dir");

      assertThatIOException()
          .as("a forced start")
          .isThrownBy(() -> empty.recover(Optional.empty(), hash))
          .withMessageContainingAll("ca.revoked", "--dir");

      // With the option or with a copy of the list, it goes on to read the backup.
      assertThatIOException()
          .isThrownBy(() -> empty.restore(absent, Optional.of(directory), hash))
          .isInstanceOf(NoSuchFileException.class);
      Files.createFile(directory.resolve("ca.revoked"));
      assertThatIOException()
          .isThrownBy(() -> empty.restore(absent, Optional.empty(), hash))
          .isInstanceOf(NoSuchFileException.class);
    }
  }

  /** The quickest way to a snapshot of all so far. Its members are the first two coordinators. */
  private Path snapshotOfAForcedStart() throws Exception {
    stopAll();
    String all = Files.readString(directory.resolve("0.yaml"));
    Path two =
        Files.writeString(
            directory.resolve("two.yaml"), all.substring(0, all.indexOf("  - name: c2")));
    try (var stopped = new StoppedCoordinator(CoordinatorConfig.load(two), Clock.SYSTEM)) {
      stopped.recover(Optional.empty(), Secrets.sha256("founder"));
    }
    return latestSnapshot();
  }

  private Path latestSnapshot() throws IOException {
    LogDisk disk = new LogDisk(configs.get(0).dataDir(), Clock.SYSTEM);
    return disk.snapshots().latest().orElseThrow().directory();
  }

  private void await(int status, int node, String token, String path) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(configs.get(node).self().api() + path))
            .header("Authorization", "Bearer " + token)
            .build();
    HttpResponse<String> response = http.send(request, BodyHandlers.ofString());
    for (int tries = 0; tries < 450 && response.statusCode() != status; tries++) {
      Thread.sleep(100);
      response = http.send(request, BodyHandlers.ofString());
    }
    assertThat(response.statusCode()).as(response.body()).isEqualTo(status);
  }

  private void startAll() throws IOException {
    for (CoordinatorConfig config : configs) {
      running.add(Coordinator.start(config));
    }
  }

  /** A 404 or a 503 is worth waiting out; nothing else is. */
  private HttpResponse<String> until(int status, int node, String method, String path, String body)
      throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(configs.get(node).self().api() + path))
            .headers(
                "Authorization",
                "Bearer " + TOKEN,
                "Idempotency-Key",
                "k" + (method + path + body).hashCode())
            .header("Content-Type", body.startsWith("{") ? "application/json" : "text/plain")
            .method(method, BodyPublishers.ofString(body))
            .build();
    while (true) {
      HttpResponse<String> response = http.send(request, BodyHandlers.ofString());
      if (response.statusCode() == status) {
        return response;
      }
      assertThat(response.statusCode()).as(response.body()).isIn(404, 503);
      Thread.sleep(100);
    }
  }

  private void configure() throws Exception {
    List<ServerSocket> free = new ArrayList<>();
    StringBuilder members = new StringBuilder();
    for (int node = 0; node < 3; node++) {
      members.append("  - name: c").append(node).append('\n');
      for (String key : List.of("log", "peer", "switches", "api")) {
        free.add(freePort());
        members.append(
            "    %s: %s127.0.0.1:%d\n"
                .formatted(
                    key,
                    key.equals("api") ? "https://" : "",
                    free.get(free.size() - 1).getLocalPort()));
      }
    }
    Authority authority = Authority.create(directory);
    for (int node = 0; node < 3; node++) {
      Credentials tls = authority.issueCoordinator("c" + node, List.of("127.0.0.1"), directory);
      String yaml =
          """
          name: c%1$d
          data_dir: data-%1$d
          tls: {authority: ca.pem, certificate: %2$s, key: %3$s}
          api: {listen: "127.0.0.1:%4$d", certificate: %2$s, key: %3$s}
          switches: 0-3
          admin_token_sha256: "%5$s"
          coordinators:
          %6$s"""
              .formatted(
                  node,
                  tls.certificate(),
                  tls.key(),
                  free.get(4 * node + 3).getLocalPort(),
                  Secrets.sha256(TOKEN),
                  members);
      configs.add(
          CoordinatorConfig.load(Files.writeString(directory.resolve(node + ".yaml"), yaml)));
      new BootstrapRequests(configs.get(node).dataDir()).formCluster();
    }
    http = HttpClient.newBuilder().sslContext(trusting(directory.resolve("ca.pem"))).build();
    for (ServerSocket socket : free) {
      socket.close();
    }
  }

  /** Below the range for outgoing connections, which could take it while its owner is down. */
  private static ServerSocket freePort() {
    while (true) {
      try {
        return new ServerSocket(ThreadLocalRandom.current().nextInt(2_000, 10_000));
      } catch (IOException taken) { // Try another.
      }
    }
  }

  private static SSLContext trusting(Path authority) throws Exception {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    try (InputStream pem = Files.newInputStream(authority)) {
      store.setCertificateEntry(
          "authority", CertificateFactory.getInstance("X.509").generateCertificate(pem));
    }
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(null, trust.getTrustManagers(), null);
    return tls;
  }
}
