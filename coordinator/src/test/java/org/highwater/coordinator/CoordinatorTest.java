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
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.highwater.consensus.raft.BootstrapRequests;
import org.highwater.consensus.storage.LogDisk;
import org.highwater.coordinator.access.Secrets;
import org.highwater.coordinator.config.CoordinatorConfig;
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
  void aTokenStaysRevokedAfterARestoreIfAnotherDiskRemembers() throws Exception {
    configure();
    startAll();
    JsonNode leaked = issue("leaked");
    String secret = leaked.get("token").asText();
    String kept = issue("kept").get("token").asText();
    await(200, 0, kept, "/v1/me");
    Path snapshot = snapshotOfAForcedStart();
    start(1);
    start(2);
    await(200, 1, secret, "/v1/me");
    until(200, 0, "DELETE", "/v1/tokens/" + leaked.get("id").asText(), "");
    await(401, 1, secret, "/v1/me");

    restore(0, snapshot);
    start(1);
    for (int node = 0; node < 2; node++) {
      await(401, node, secret, "/v1/me");
      await(200, node, kept, "/v1/me");
    }
  }

  @Test
  void aCoordinatorThatTheSnapshotLacksCanRestoreIt() throws Exception {
    configure();
    startAll();
    until(201, 0, "POST", "/v1/queries", QUERY);
    until(200, 0, "DELETE", "/v1/coordinators/c2", "");
    restore(2, snapshotOfAForcedStart());
    await(200, 2, TOKEN, "/v1/queries/q-1");
    start(0);
    start(1);
    for (int node = 0; node < 3; node++) {
      await(200, node, TOKEN, "/readyz");
    }
  }

  @Test
  void aSnapshotThatHoldsNoClusterOrCannotBeCheckedIsRefused() throws Exception {
    configure();
    startAll();
    await(200, 0, TOKEN, "/readyz");
    Path empty = directory.resolve("empty");
    Path first = latestSnapshot();
    assertThatIOException()
        .isThrownBy(() -> Coordinator.requestRestore(empty, first))
        .withMessageContaining("before the cluster was formed");
    Path later = snapshotOfAForcedStart();
    assertThatIOException()
        .isThrownBy(() -> Coordinator.requestRestore(empty, later.resolve("state")))
        .withMessageContaining("no checksums");
    assertThat(new BootstrapRequests(empty).overriding()).isFalse();
    Coordinator.requestRestore(empty, later);
    assertThat(new BootstrapRequests(empty).overriding()).isTrue();
  }

  private JsonNode issue(String owner) throws Exception {
    String body = "{\"owner\": \"%s\", \"role\": \"administrator\"}".formatted(owner);
    return new JsonMapper().readTree(until(201, 0, "POST", "/v1/tokens", body).body());
  }

  /** The quickest way to a snapshot of all so far. Leaves only the first coordinator running. */
  private Path snapshotOfAForcedStart() throws Exception {
    stopAll();
    new BootstrapRequests(configs.get(0).dataDir()).forceStart();
    start(0);
    await(200, 0, TOKEN, "/readyz");
    return latestSnapshot();
  }

  private Path latestSnapshot() throws IOException {
    LogDisk disk = new LogDisk(configs.get(0).dataDir(), Clock.SYSTEM);
    return disk.snapshots().latest().orElseThrow().directory();
  }

  private void restore(int node, Path snapshot) throws Exception {
    stopAll();
    Path fresh = directory.resolve("fresh");
    Coordinator.requestRestore(fresh, snapshot);
    DurableFiles.delete(configs.get(node).dataDir());
    Files.move(fresh, configs.get(node).dataDir());
    start(node);
    await(200, node, TOKEN, "/readyz");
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

  private void start(int node) throws IOException {
    running.add(Coordinator.start(configs.get(node)));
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
