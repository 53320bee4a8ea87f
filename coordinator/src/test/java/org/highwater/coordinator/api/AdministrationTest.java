package org.highwater.coordinator.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.highwater.coordinator.api.Node.ADMIN;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.highwater.coordinator.access.Secrets;
import org.highwater.coordinator.api.Node.Response;
import org.highwater.coordinator.api.endpoint.Endpoints;
import org.highwater.coordinator.founding.BackupFile;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.Fleet;
import org.highwater.core.catalog.Member;
import org.highwater.core.time.Epochs;
import org.highwater.identity.Authority;
import org.highwater.state.machine.Samples;
import org.highwater.state.machine.TokenState;
import org.highwater.state.message.Command;
import org.highwater.state.message.MemberCertificate;
import org.junit.jupiter.api.Test;

@SuppressWarnings("LiteProtoToString") // The tests are never minified.
class AdministrationTest extends TwoNodes {
  @Test
  void theOpenApiDocumentHasExactlyTheRealEndpointsAndRoles() {
    List<String> documented = new ArrayList<>();
    for (var path : a.get("/openapi.json").json().get("paths").properties()) {
      for (var operation : path.getValue().properties()) {
        if (operation.getValue().has("operationId")) {
          String role = operation.getValue().path("x-role").asText("null");
          documented.add(operation.getKey() + " " + path.getKey() + " " + role);
        }
      }
    }
    assertThat(documented)
        .containsExactlyInAnyOrderElementsOf(
            Endpoints.of(a.backend, null, null).stream()
                .map(one -> one.method() + " " + one.path() + " " + one.role())
                .map(line -> line.toLowerCase(Locale.ROOT))
                .toList());
  }

  /** O-964. */
  @Test
  void theStatusMissesNoRetiredSwitchThoughAnAnswerStillDoes() {
    long epoch = a.submit().number("first_epoch");
    fleet.nowMs = Epochs.closeMs(epoch);
    a.publish(List.of(Samples.answer(1, epoch, 0, "0-13")));

    a.send(ADMIN, "DELETE", "/v1/devices/15", null);
    assertThat(a.get("/v1/status").json().at("/answers/missing").asText()).isEqualTo("14");
    a.send(ADMIN, "DELETE", "/v1/devices/14", null);
    assertThat(a.get("/v1/status").json().requiredAt("/answers/incomplete")).isEmpty();
    assertThat(a.get("/metrics").raw().body()).contains("current_answers_missing_switches 0.0");
  }

  @Test
  void switchesCoordinatorsAndRevocationsReachTheCatalog() throws IOException {
    String member =
        """
        {"log": "h:4", "peer": "h:5", "switches": "h:6", "api": "https://h:7/", "voter": false}""";
    a.send(ADMIN, "PUT", "/v1/devices/16-19,30", null);
    assertThat(b.send(ADMIN, "DELETE", "/v1/devices/3", null).text("enrolled"))
        .isEqualTo("0-2,4-19,30");
    assertThat(a.send(ADMIN, "PUT", "/v1/coordinators/c", member).status()).isEqualTo(200);
    a.revoke("0A:FF");
    assertThat(b.get("/v1/revocations").json().at("/serials/0").asText()).isEqualTo("aff");

    Catalog catalog = b.backend.state().catalog();
    assertThat(catalog.plan().switches()).isEqualTo(20);
    assertThat(catalog.revokedSerials()).containsExactly(BigInteger.valueOf(0xaff));
    assertThat(catalog.members())
        .contains(new Member("c", "h:4", "h:5", "h:6", "https://h:7", false));
    assertThat(b.get("/v1/status").json().get("coordinators")).hasSize(2);
    assertThat(a.send(ADMIN, "DELETE", "/v1/coordinators/a", null).status()).isEqualTo(409);
    assertThat(a.send(ADMIN, "DELETE", "/v1/coordinators/c", null).json().get("coordinators"))
        .hasSize(1);
    assertThat(a.send(ADMIN, "PUT", "/v1/coordinators/c", member.replace("h:5", "h")).text("field"))
        .isEqualTo("peer");
    assertThat(a.send(ADMIN, "PUT", "/v1/devices/9-3", null).status()).isEqualTo(400);
  }

  @Test
  void aRevocationWithoutTheAuthoritysSignatureOfThatSerialIsRefused() throws IOException {
    String ofAnother = "{\"signature\": \"%s\"}".formatted(a.signature("ac"));
    for (String body : Arrays.asList(null, "{}", "{\"signature\": 7}", ofAnother)) {
      Response refusal = a.send(ADMIN, "PUT", "/v1/revocations/ab", body);
      assertThat(refusal.status()).isEqualTo(400);
      assertThat(refusal.text("detail")).contains("highwater revoke ab");
    }
    assertThat(b.get("/v1/revocations").json().path("serials")).isEmpty();
  }

  /** O-107. */
  @Test
  void aRemovalNeedsTheSignedRevocationOfEachCertificateThatTheMemberHasUsed() throws IOException {
    String member =
        """
        {"log": "h:4", "peer": "h:5", "switches": "h:6", "api": "https://h:7/", "voter": false}""";
    a.send(ADMIN, "PUT", "/v1/coordinators/c", member);
    MemberCertificate used =
        MemberCertificate.newBuilder().setName("c").setSerial("c1").setLog("h:4").build();
    a.backend
        .log()
        .append(
            Command.newBuilder().setNoteCertificate(used).build().toByteArray(),
            Duration.ofSeconds(5))
        .join();
    assertThat(a.get("/v1/revocations").json().path("needed_for_removal"))
        .hasToString("{\"c\":[\"c1\"]}");
    String body = "{\"revocations\": {\"%s\": \"%s\"}}";
    String path = "/v1/coordinators/c";

    assertThat(a.send(ADMIN, "DELETE", path, null).status()).isEqualTo(409);
    assertThat(a.send(ADMIN, "DELETE", path, body.formatted("c2", a.signature("c2"))).status())
        .isEqualTo(409);
    assertThat(a.send(ADMIN, "DELETE", path, body.formatted("c1", a.signature("c2"))).status())
        .isEqualTo(400);
    assertThat(a.backend.state().revoked()).isEmpty();

    assertThat(a.send(ADMIN, "DELETE", path, body.formatted("c1", a.signature("c1"))).status())
        .isEqualTo(200);
    JsonNode listed = b.get("/v1/revocations").json();
    assertThat(listed.path("serials")).hasToString("[\"c1\"]");
    assertThat(listed.path("unsigned")).isEmpty();
  }

  @Test
  void aVoterMayLeaveTheReportsToAnotherButOneAggregatorStays() {
    String voter =
        "{\"log\": \"h:1\", \"peer\": \"h:2\", \"switches\": \"h:3\", \"api\": \"https://h:0\"%s}";
    String other = voter.replace("h:", "g:").formatted(", \"voter\": false");
    String voterAlone = voter.formatted(", \"aggregator\": false");
    assertThat(a.send(ADMIN, "PUT", "/v1/coordinators/a", voterAlone).status()).isEqualTo(409);
    a.send(ADMIN, "PUT", "/v1/coordinators/c", other);
    a.send(ADMIN, "PUT", "/v1/coordinators/a", voterAlone);

    Response moved = b.send(ADMIN, "PUT", "/v1/coordinators/a", voter.formatted(""));

    assertThat(moved.json().findValuesAsText("aggregator")).containsExactly("false", "true");
    assertThat(b.send(ADMIN, "DELETE", "/v1/coordinators/c", null).text("detail"))
        .contains("last aggregator");
  }

  @Test
  void aRevocationIsAcknowledgedOnlyAfterItsNewSecretHasHadTimeToArrive() throws IOException {
    fleet.delivered = Fleet.Delivery.NONE;
    long startNanos = System.nanoTime();
    assertThat(a.revoke("ab").status()).isEqualTo(200);
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofSeconds(1));
  }

  @Test
  void listsDevices() {
    // All that are enrolled, though the report path has heard of only two.
    assertThat(a.get("/v1/devices").json().get("devices")).hasSize(16);
    assertThat(a.get("/v1/devices/1").json().findValuesAsText("connected"))
        .containsExactly("false");
  }

  @Test
  void aBackupBringsQueriesAndTokensIntoANewCluster() throws IOException {
    String ana = a.issue("\"owner\": \"ana\", \"role\": \"operator\"").text("token");
    long oldFirst = 0;
    for (int i = 0; i < 30; i++) {
      oldFirst = a.submit().number("first_epoch");
    }
    String backup = b.get("/v1/backup").raw().body();
    assertThat(backup.length()).isGreaterThan(PLAIN.maxRequestBytes());
    assertThat(a.send(ADMIN, "POST", "/v1/restore", backup).status()).isEqualTo(409);
    passEpochs(10);

    try (Node fresh = new Node(directory, "fresh", new ArrayList<>(), fleet, PLAIN)) {
      String damaged = backup.replace("\"data\":\"", "\"data\":\"AAAA");
      assertThat(fresh.send(ADMIN, "POST", "/v1/restore", damaged).status()).isEqualTo(400);
      Response restored = fresh.send(ADMIN, "POST", "/v1/restore", backup);
      assertThat(restored.number("queries")).isEqualTo(30);
      assertThat(fresh.send(ana, "GET", "/v1/me", null).status()).isEqualTo(401);
      fresh.send(
          ADMIN, "POST", "/v1/tokens/" + TokenState.idFor(Secrets.sha256(ana)) + "/enable", null);
      Response query = fresh.send(ana, "GET", "/v1/queries/q-30", null);
      assertThat(query.text("name")).isEqualTo("big");
      assertThat(query.number("first_epoch")).isEqualTo(restored.number("first_epoch"));
      assertThat(fresh.get("/v1/queries/q-30/answers/" + oldFirst).status()).isEqualTo(410);
    }
  }

  @Test
  void onlyTheAuthorityCanReadABackupsBearerTokens() throws IOException {
    Optional<Authority> own = Optional.of(Authority.create(directory));
    Optional<Authority> other = Optional.of(Authority.create(directory.resolve("other")));
    a.send(
        ADMIN,
        "PUT",
        "/v1/alerts/destinations/noc",
        "{\"kind\": \"webhook\", \"url\": \"http://127.0.0.1:1/?key=s3cret\", \"bearer_token\": \"s3cret\"}");
    Response backup = a.get("/v1/backup");
    Path file = Files.writeString(directory.resolve("backup"), backup.raw().body());
    assertThat(new String(Base64.getDecoder().decode(backup.text("data")), ISO_8859_1))
        .contains("noc")
        .doesNotContain("s3cret");
    assertThatIOException()
        .isThrownBy(() -> BackupFile.unlock(file, other))
        .withMessageContaining("another authority");

    assertThatIOException()
        .isThrownBy(() -> BackupFile.open(file, directory.resolve("nowhere")))
        .withMessageContaining("give --dir");
    assertThat(BackupFile.open(file, directory).getAlerts().getDestinations(0).getUrl())
        .endsWith("=s3cret");

    for (Optional<Authority> key : List.of(own, Optional.<Authority>empty())) {
      try (Node fresh = new Node(directory, "fresh", new ArrayList<>(), fleet, PLAIN)) {
        assertThat(fresh.send(ADMIN, "POST", "/v1/restore", backup.raw().body()).text("detail"))
            .contains("backup unlock");
        fresh.send(ADMIN, "POST", "/v1/restore", BackupFile.unlock(file, key).toString());
        assertThat(fresh.backend.state().backup().getAlerts().getDestinations(0).getCredential())
            .isEqualTo(key.isPresent() ? "s3cret" : "");
        assertThat(fresh.backend.state().backup().getAlerts().getDestinations(0).getUrl())
            .endsWith(key.isPresent() ? "=s3cret" : ":1/REDACTED");
      }
    }
  }
}
