package org.highwater.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.coordinator.api.Node.ADMIN;
import static org.highwater.coordinator.api.Node.QUERY;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.highwater.coordinator.api.Node.Response;
import org.highwater.coordinator.api.endpoint.Endpoint;
import org.highwater.coordinator.api.endpoint.Endpoints;
import org.highwater.state.machine.Samples;
import org.highwater.state.message.Role;
import org.junit.jupiter.api.Test;

class AccessTest extends TwoNodes {
  private static final String ANA = "\"owner\": \"ana\", \"role\": \"operator\"";
  private static final String BO = "\"owner\": \"bo\", \"role\": \"operator\"";

  @Test
  void everyEndpointRefusesWhoeverIsBelowItsRole() {
    String viewer = a.issue("\"owner\": \"v\", \"role\": \"viewer\"").text("token");
    String operator = a.issue(ANA).text("token");
    for (Endpoint endpoint : Endpoints.of(a.backend, null, null)) {
      String method = endpoint.method().name();
      String path = endpoint.path().replaceAll("\\{\\w+}", "1");
      if (path.startsWith("/sign-on") && method.equals("POST")) {
        assertThat(b.send(null, method, path, "{}").status())
            .as("without a provider")
            .isEqualTo(404);
        continue;
      }
      if (!path.startsWith("/v1/")) {
        assertThat(b.send(null, method, path, null).status()).isEqualTo(200);
        continue;
      }
      assertThat(b.send(null, method, path, null).status()).as(path).isEqualTo(401);
      assertThat(b.send("guess", method, path, null).status()).as(path).isEqualTo(401);
      if (endpoint.role() != Role.VIEWER) {
        String below = endpoint.role() == Role.OPERATOR ? viewer : operator;
        assertThat(b.send(below, method, path, null).status()).as(path).isEqualTo(403);
      }
    }
    assertThat(b.send(null, "GET", "/v1/nothing", null).status()).isEqualTo(401);
  }

  @Test
  void anOperatorCannotCancelAnothersQueryAndTheAttemptIsOnRecord() {
    String ana = a.issue(ANA).text("token");
    String bo = a.issue(BO).text("token");
    b.send(ana, "POST", "/v1/queries", QUERY, "Idempotency-Key", "same");
    b.send(bo, "POST", "/v1/queries", QUERY, "Idempotency-Key", "same");
    assertThat(a.send(bo, "DELETE", "/v1/queries/q-1", null).status()).isEqualTo(403);
    assertThat(a.get("/v1/queries/q-1").text("state")).isEqualTo("standing");

    JsonNode entry = b.get("/v1/audit?limit=1").json().at("/entries/0");
    assertThat(entry.toString()).contains("\"bo\"", "cancel", "q-1", "forbidden", "127.0.0.1");
    String rotated = a.issue(ANA).text("token");
    assertThat(a.send(rotated, "DELETE", "/v1/queries/q-1", null).status()).isEqualTo(200);
    assertThat(a.send(ADMIN, "DELETE", "/v1/queries/q-2", null).status()).isEqualTo(200);
  }

  @Test
  void aRevokedTokenReadsNothingAtACoordinatorThatIsCutOff() {
    Response issued = a.issue(ANA);
    long epoch = a.submit().number("first_epoch");
    passEpochs(3);
    a.publish(List.of(Samples.answer(1, epoch, 0, "0-15")));
    String path = "/v1/queries/q-1/answers/" + epoch;
    assertThat(b.send(issued.text("token"), "GET", path, null).status()).isEqualTo(200);
    b.log().cutOff = true;
    a.send(ADMIN, "DELETE", "/v1/tokens/" + issued.text("id"), null);
    passEpochs(12);

    assertThat(b.send(issued.text("token"), "GET", path, null).status())
        .as("a minute after the revocation")
        .isIn(401, 503);
  }

  @Test
  void aGoodTokenReadsThroughAShortCutAndSeesTheClustersHealthThroughALongOne() {
    long epoch = a.submit().number("first_epoch");
    passEpochs(3);
    a.publish(List.of(Samples.answer(1, epoch, 0, "0-15")));
    String path = "/v1/queries/q-1/answers/" + epoch;
    assertThat(b.get(path).status()).isEqualTo(200);

    b.log().cutOff = true;
    fleet.nowMs += 40_000;
    assertThat(b.get(path).status()).isEqualTo(200);
    fleet.nowMs += 20_000;
    assertThat(b.get(path).status()).isEqualTo(503);
    assertThat(List.of("/v1/status", "/v1/me", "/v1/fleet"))
        .allMatch(health -> b.get(health).status() == 200);

    b.log().cutOff = false;
    assertThat(b.get(path).status()).isEqualTo(200);
  }

  @Test
  void aRevokedTokenIsRefusedLosesItsStreamsAndCannotWriteThroughAStaleNode() throws IOException {
    Response issued = a.issue(ANA);
    String ana = issued.text("token");
    assertThat(b.send(ana, "GET", "/v1/me", null).text("owner")).isEqualTo("ana");
    try (Follower follower = new Follower(a, ana, "", null)) {
      assertThat(a.send(ADMIN, "DELETE", "/v1/tokens/" + issued.text("id"), null).status())
          .isEqualTo(200);
      while (follower.line() != null) {}
    }
    assertThat(a.send(ana, "GET", "/v1/me", null).status()).isEqualTo(401);
    assertThat(b.send(ana, "POST", "/v1/queries", QUERY).status()).isEqualTo(401);
    assertThat(a.get("/v1/queries").json().get("queries")).isEmpty();
    assertThat(a.get("/v1/tokens").raw().body()).doesNotContain(ana);
    assertThat(a.backend.state().backup().toByteString().toString(StandardCharsets.ISO_8859_1))
        .doesNotContain(ana);
  }

  @Test
  void aSignOutIsCountedForItsTokenAloneWhichStaysValid() {
    String viewer = a.issue("\"owner\": \"v\", \"role\": \"viewer\"").text("token");
    JsonNode audit = a.get("/v1/audit").json();

    assertThat(b.send(viewer, "POST", "/v1/me/sign-out", null).status()).isEqualTo(200);

    assertThat(a.get("/v1/audit").json()).isEqualTo(audit);
    assertThat(a.send(viewer, "GET", "/v1/status", null).number("sign_outs")).isOne();
    assertThat(a.get("/v1/status").number("sign_outs")).isZero();
  }

  @Test
  void aTokenExpiresAndTheLastAdministratorCannotBeRevoked() {
    String brief =
        a.issue("\"owner\": \"x\", \"role\": \"administrator\", \"expires_in_seconds\": 9")
            .text("token");
    String firstId = a.get("/v1/me").text("id");
    assertThat(a.send(brief, "DELETE", "/v1/tokens/" + firstId, null).status()).isEqualTo(409);
    passEpochs(2);
    assertThat(a.send(brief, "GET", "/v1/me", null).status()).isEqualTo(401);
  }

  @Test
  void aQuotaHoldsAcrossCoordinatorsAndACancelFreesIt() {
    String ana = a.issue(ANA + ", \"max_queries\": 2").text("token");
    assertThat(b.send(ana, "POST", "/v1/queries", QUERY).status()).isEqualTo(201);
    assertThat(a.send(ana, "POST", "/v1/queries", QUERY).status()).isEqualTo(201);
    assertThat(b.send(ana, "POST", "/v1/queries", QUERY).text("code")).isEqualTo("over_quota");
    assertThat(b.send(ana, "POST", "/v1/queries/explain", QUERY).text("verdict"))
        .isEqualTo("over_quota");
    a.send(ana, "DELETE", "/v1/queries/q-1", null);
    assertThat(b.send(ana, "POST", "/v1/queries", QUERY).status()).isEqualTo(201);
  }

  @Test
  void aQueryCountsAgainstItsOwnersShareOfTheFleet() {
    String ana = a.issue(ANA).text("token");
    a.send(ana, "POST", "/v1/queries", QUERY);
    double share = a.send(ana, "GET", "/v1/me", null).json().at("/usage/share").asDouble();
    String bo = a.issue(BO + ", \"max_share\": " + share / 2).text("token");
    String other = QUERY.replace("dst_ip", "src_ip");
    assertThat(a.send(bo, "POST", "/v1/queries", other).text("code")).isEqualTo("over_quota");
  }

  @Test
  void aCopyThatOutlastsItsOriginalCountsAgainstTheQuotaInFull() {
    String bo = a.issue(BO).text("token");
    double share = a.send(bo, "POST", "/v1/queries", QUERY).json().get("quota_share").asDouble();
    String ana = a.issue(ANA + ", \"max_share\": " + 1.5 * share).text("token");
    String other = QUERY.replace("dst_ip", "src_ip");

    assertThat(a.send(ana, "POST", "/v1/queries", QUERY).status()).isEqualTo(201);
    assertThat(a.send(bo, "DELETE", "/v1/queries/q-1", null).status()).isEqualTo(200);

    assertThat(a.send(ana, "GET", "/v1/me", null).json().at("/usage/share").asDouble())
        .isBetween(0.9 * share, 1.1 * share);
    assertThat(a.send(ana, "POST", "/v1/queries", other).text("code")).isEqualTo("over_quota");
    a.send(ana, "DELETE", "/v1/queries/q-2", null);
    assertThat(a.send(ana, "POST", "/v1/queries", other).status()).isEqualTo(201);
  }

  @Test
  void ratesAndStreamsAreLimitedExceptForTheFirstToken() throws IOException {
    String ana = a.issue(ANA).text("token");
    try (Follower one = new Follower(a, ana, "", null);
        Follower two = new Follower(a, ana, "", null)) {
      assertThat(a.send(ana, "GET", "/v1/answers/stream", null).text("code"))
          .isEqualTo("too_many_streams");
    }
    int status;
    do {
      try (Follower again = new Follower(a, ana, "", null)) {
        status = again.status;
      }
    } while (status != 200);
    assertThat(
            IntStream.range(0, 5_000)
                .mapToObj(i -> a.send(ana, "GET", "/v1/me", null))
                .filter(response -> response.status() == 429)
                .findFirst())
        .hasValueSatisfying(response -> assertThat(response.header("Retry-After")).isEqualTo("1"));
    for (int i = 0; i < 10 * REQUESTS_PER_SECOND; i++) {
      assertThat(a.get("/v1/me").status()).isEqualTo(200);
    }
  }

  @Test
  void browsersMayCallOnlyFromTheCoordinatorsOwnPages() {
    String allow = "Access-Control-Allow-Origin";
    Response preflight = a.send(null, "OPTIONS", "/v1/queries", null, "Origin", Node.NEIGHBOUR);
    assertThat(preflight.status()).isEqualTo(204);
    assertThat(preflight.header(allow)).isEqualTo(Node.NEIGHBOUR);
    assertThat(a.send(ADMIN, "GET", "/v1/me", null, "Origin", "http://evil.example").header(allow))
        .isNull();
    assertThat(a.get("/").header("Content-Security-Policy"))
        .contains("default-src 'none'", Node.NEIGHBOUR)
        .doesNotContain("unsafe");
    assertThat(a.get("/%2e%2e/org/highwater/coordinator/api/openapi.yaml").status()).isEqualTo(404);
  }

  @Test
  void tokensLastAYearButForTheLastAdministrators() {
    String viewer = a.issue("\"owner\": \"x\", \"role\": \"viewer\"").text("token");
    String lasting =
        a.issue("\"owner\": \"x\", \"role\": \"viewer\", \"never_expires\": true").text("token");
    String successor = a.issue("\"owner\": \"y\", \"role\": \"administrator\"").text("token");
    String first = "/v1/tokens/" + a.get("/v1/me").text("id");
    assertThat(a.send(successor, "DELETE", first, null).status()).isEqualTo(200);

    fleet.nowMs += Duration.ofDays(364).toMillis();
    assertThat(a.send(viewer, "GET", "/v1/me", null).status()).isEqualTo(200);
    assertThat(a.get("/metrics").raw().body()).contains("highwater_tokens_expiring 1.0");
    fleet.nowMs += Duration.ofDays(2).toMillis();

    assertThat(
            Stream.of(viewer, lasting, successor)
                .map(token -> a.send(token, "GET", "/v1/me", null).status()))
        .containsExactly(401, 200, 200);
  }
}
