package org.highwater.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.coordinator.api.Node.ADMIN;

import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.highwater.coordinator.api.Node.Response;
import org.highwater.coordinator.api.endpoint.Endpoints;
import org.highwater.core.revocation.Revocation;
import org.highwater.identity.Authority;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A late copy of any change has the first reply and no effect, whatever has happened since. */
class EveryChangeIsKeyedTest extends TwoNodes {
  private static final String KEY = "Idempotency-Key";

  /** These save nothing in the log. */
  private static final String SAVES_NOTHING =
      ".*/explain|POST /v1/certificates|.*/browser|.*/device";

  /** These need more than two nodes in memory have, or are for good, so that nothing follows. */
  private static final Set<String> NOT_WALKED =
      Set.of(
          "POST /v1/mitigations/{id}/approve",
          "POST /v1/mitigations/{id}/withdraw",
          "POST /v1/seal",
          "POST /v1/restore",
          "POST /v1/restore/history",
          "POST /sign-on");

  private record Sent(String method, String path, String body, String key, Response reply) {}

  private final List<Sent> sent = new ArrayList<>();
  private final Set<String> walked = new HashSet<>();

  private Response change(String endpoint, String parameter, String body) {
    String method = endpoint.substring(0, endpoint.indexOf(' '));
    String path = endpoint.substring(method.length() + 1).replaceAll("\\{\\w+}", parameter);
    String json = body == null ? null : body.replace('\'', '"');
    String key = "k" + sent.size();
    Response reply = a.send(ADMIN, method, path, json, KEY, key);
    assertThat(reply.status()).as("%s: %s", endpoint, reply.json()).isBetween(200, 201);
    walked.add(endpoint);
    sent.add(new Sent(method, path, json, key, reply));
    return reply;
  }

  private List<Object> everything() {
    return Stream.of("queries", "lists", "alerts/rules", "alerts/destinations", "tokens", "audit")
        .<Object>map(what -> b.get("/v1/" + what).json())
        .toList();
  }

  @Test
  @Tag("slow")
  void aLateCopyOfEachEndpointsChangeHasTheFirstReplyAndNoEffect() throws IOException {
    String member =
        "{'log': 'z:1', 'peer': 'z:2', 'switches': 'z:3', 'api': 'http://z:4', 'voter': false}";
    Authority authority = Authority.create(directory);
    String destination = "{'kind': 'webhook', 'url': 'http://127.0.0.1:1'}";
    for (int round = 0; round < 2; round++) {
      change("PUT /v1/overview", "", null);
      change("DELETE /v1/overview", "", null);
      change("PUT /v1/lists/{name}", "spare", "{'entries': {'10.0.0.0/8': 'v" + round + "'}}");
      change("DELETE /v1/lists/{name}", "spare", null);
      change("PUT /v1/lists/{name}", "used", "{'entries': {'10.0.0.0/8': 'v" + round + "'}}");
      change("POST /v1/queries", "", Node.QUERY.replace("dst_ip/24", "dst_ip@used"));
      String query = change("POST /v1/queries", "", Node.QUERY).text("id");
      change("POST /v1/queries/batch", "", "{'queries': [" + Node.QUERY + "]}");
      change("PUT /v1/alerts/destinations/{name}", "spare", destination);
      change("DELETE /v1/alerts/destinations/{name}", "spare", null);
      change("PUT /v1/alerts/destinations/{name}", "noc", destination);
      String rule = "{'query': '" + query + "', 'destination': 'noc'}";
      change(
          "DELETE /v1/alerts/rules/{id}",
          change("POST /v1/alerts/rules", "", rule).text("id"),
          null);
      change("PATCH /v1/queries/{id}", query, "{'name': 'renamed'}");
      change("DELETE /v1/queries/{id}", query, null);
      change("PUT /v1/devices/{ids}", "2" + round + "-30", null);
      change("DELETE /v1/devices/{ids}", "2" + round, null);
      change("PATCH /v1/devices", "", "{'names': {'" + round + "': 'edge" + round + "'}}");
      change("PUT /v1/coordinators/{name}", "z" + round, member);
      change("DELETE /v1/coordinators/{name}", "z" + round, null);
      String token = change("POST /v1/tokens", "", "{'owner': 'ana', 'role': 'viewer'}").text("id");
      change("POST /v1/tokens/{id}/enable", token, null);
      change("DELETE /v1/tokens/{id}", token, null);
      change("POST /v1/upgrade/finalize", "", "{}");
      change("POST /v1/me/sign-out", "", null);
      Revocation signed = authority.revoke(BigInteger.valueOf(0xa0 + round));
      change(
          "PUT /v1/revocations/{serial}",
          signed.hex(),
          "{'signature': '" + signed.signature() + "'}");
    }
    change("PUT /v1/coordinators/{name}", "y", member);
    change("PUT /v1/overview", "", null);
    List<Object> before = everything();
    Object catalog = b.backend.state().catalog();

    for (Sent one : sent) {
      Response late = b.send(ADMIN, one.method(), one.path(), one.body(), KEY, one.key());
      assertThat(late.json()).as("%s %s", one.method(), one.path()).isEqualTo(one.reply().json());
      assertThat(late.status()).isEqualTo(one.reply().status());
    }

    assertThat(everything()).isEqualTo(before);
    assertThat(b.backend.state().catalog()).isEqualTo(catalog);
    assertThat(
            Endpoints.of(a.backend, null, null).stream()
                .map(endpoint -> endpoint.method() + " " + endpoint.path())
                .filter(name -> !name.startsWith("GET") && !name.matches(SAVES_NOTHING))
                .filter(name -> !NOT_WALKED.contains(name)))
        .containsExactlyInAnyOrderElementsOf(walked);
  }

  @Test
  void aRequestToTurnTheOverviewOffThatWasGivenUpCancelsNothingThatCameLater() {
    Response on = a.send(ADMIN, "PUT", "/v1/overview", null);

    Response late =
        b.send(ADMIN, "DELETE", "/v1/overview", null, KEY, "k", "Highwater-Last-Change", "0");

    assertThat(late.text("code")).isEqualTo("superseded");
    assertThat(b.get("/v1/overview").json()).isEqualTo(on.json());
  }

  @Test
  void aRetriedEnablingOfATokenHasTheFirstReply() {
    String path = "/v1/tokens/" + a.issue("\"owner\": \"ana\", \"role\": \"viewer\"").text("id");
    Response first = a.send(ADMIN, "POST", path + "/enable", null, KEY, "k");
    a.send(ADMIN, "DELETE", path, null);

    assertThat(b.send(ADMIN, "POST", path + "/enable", null, KEY, "k").json())
        .isEqualTo(first.json());
  }

  @Test
  void aKeptReplyIsInASnapshot() throws IOException {
    Response first = a.send(ADMIN, "PUT", "/v1/devices/20", null, KEY, "k");
    a.send(ADMIN, "PUT", "/v1/devices/21", null);
    a.backend.state().saveTo(directory.resolve("snapshot"));
    a.backend.state().loadFrom(directory.resolve("snapshot"));

    assertThat(a.send(ADMIN, "PUT", "/v1/devices/20", null, KEY, "k").json())
        .isEqualTo(first.json());
  }
}
