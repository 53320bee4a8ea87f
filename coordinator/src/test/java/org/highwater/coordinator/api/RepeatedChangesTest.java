package org.highwater.coordinator.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.coordinator.api.Node.ADMIN;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.CountDownLatch;
import org.highwater.coordinator.api.Node.Response;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies of a change that arrive late, and changes that their clients have given up. */
class RepeatedChangesTest extends TwoNodes {
  private static final String KEY = "Idempotency-Key";
  private static final String LAST_CHANGE = "Highwater-Last-Change";
  private static final String LIST = "/v1/lists/customers";
  private static final String DESTINATION = "/v1/alerts/destinations/bgp";
  private static final String MEMBER = "/v1/coordinators/z";

  @Test
  void aRetryThatOvertakesItsFirstAttemptIsAuditedOnce() {
    String[] key = {"Idempotency-Key", "overtaken"};
    a.log().beforeAppend = () -> b.send(ADMIN, "POST", "/v1/queries", Node.QUERY, key);

    assertThat(a.send(ADMIN, "POST", "/v1/queries", Node.QUERY, key).text("id")).isEqualTo("q-1");
    assertThat(a.get("/v1/audit").json().findValuesAsText("action")).containsOnlyOnce("submit");
  }

  @Test
  void aLateCopyHasTheFirstReplyAndNoEffect() {
    a.send(ADMIN, "PUT", LIST, list("old"));
    Response first = a.send(ADMIN, "DELETE", LIST, null, KEY, "k");
    a.send(ADMIN, "PUT", LIST, list("new"));

    assertThat(b.send(ADMIN, "DELETE", LIST, null, KEY, "k").json()).isEqualTo(first.json());
    assertThat(b.get(LIST).json().path("entries").toString()).contains("new");
  }

  @Test
  void aKeyCannotBeUsedForOtherContent() {
    assertThat(a.send(ADMIN, "PUT", LIST, list("old"), KEY, "k").status()).isEqualTo(201);
    assertThat(b.send(ADMIN, "PUT", LIST, list("new"), KEY, "k").status()).isEqualTo(409);
    assertThat(b.send(ADMIN, "PUT", LIST, list("old"), KEY, "k").status()).isEqualTo(201);
  }

  @ParameterizedTest
  @ValueSource(strings = {"{'1': 'y'}", "{'1': 'y', '2': 'x'}"})
  void aRetryGetsItsQueryAlthoughASwitchThatItNamesWasRenamed(String names) {
    rename("{'1': 'x'}");
    Response first = submitForSwitch(a, "x", "k");
    rename(names);

    Response retry = submitForSwitch(b, "x", "k");
    assertThat(retry.status()).isEqualTo(201);
    assertThat(retry.json()).isEqualTo(first.json());
    assertThat(submitForSwitch(b, "y", "k").json()).isEqualTo(first.json());
    assertThat(submitForSwitch(b, "z", "k").status()).isEqualTo(400);
    rename("{'3': 'z'}");
    assertThat(submitForSwitch(b, "z", "k").status()).isEqualTo(409);
  }

  @Test
  void aRetryThatTheFirstAttemptOvertakesGetsItsQueryDespiteARenamedSwitch() {
    rename("{'1': 'x'}");
    b.log().beforeAppend =
        () -> {
          b.log().beforeAppend = () -> null;
          rename("{'1': 'y', '2': 'x'}");
          return submitForSwitch(a, "x", "k");
        };

    assertThat(submitForSwitch(b, "x", "k").status()).isEqualTo(201);
    assertThat(a.get("/v1/queries").json().path("queries")).hasSize(1);
  }

  private void rename(String names) {
    String body = "{\"names\": " + names.replace('\'', '"') + "}";
    assertThat(a.send(ADMIN, "PATCH", "/v1/devices", body).status()).isEqualTo(200);
  }

  private static Response submitForSwitch(Node node, String name, String key) {
    String text = "SELECT in_if WHERE device = '" + name + "' HAVING bytes > 5% WITHIN 20%";
    return node.send(ADMIN, "POST", "/v1/queries", "{\"text\": \"" + text + "\"}", KEY, key);
  }

  @Test
  void aRetryGetsTheSameTokenAndIssuesNoOther() {
    String body = "{\"owner\": \"ana\", \"role\": \"viewer\"}";
    Response first = a.send(ADMIN, "POST", "/v1/tokens", body, KEY, "k");
    Response second = b.send(ADMIN, "POST", "/v1/tokens", body, KEY, "k");

    assertThat(second.json()).isEqualTo(first.json());
    assertThat(a.get("/v1/tokens").json().path("tokens")).hasSize(2);
    assertThat(a.send(second.text("token"), "GET", "/v1/me", null).text("owner")).isEqualTo("ana");
  }

  @Test
  void aRequestOfWhichNoAttemptArrivedInTimeUndoesNoLaterOne() {
    String destination = "{\"kind\": \"webhook\", \"url\": \"http://127.0.0.1:1\"}";
    String member =
        "{\"log\": \"z:1\", \"peer\": \"z:2\", \"switches\": \"z:3\", \"api\": \"http://z:4\"}";
    String rule = "{\"query\": \"" + a.submit().text("id") + "\", \"destination\": \"bgp\"}";

    a.send(ADMIN, "PUT", LIST, list("new"));
    assertSuperseded("PUT", LIST, list("old"));
    assertSuperseded("DELETE", LIST, null);
    a.send(ADMIN, "PUT", "/v1/devices/1", null);
    assertSuperseded("DELETE", "/v1/devices/0-3", null);
    a.send(ADMIN, "DELETE", "/v1/devices/2", null);
    assertSuperseded("PUT", "/v1/devices/2", null);
    a.send(ADMIN, "PATCH", "/v1/devices", "{\"names\": {\"1\": \"new\"}}");
    assertSuperseded("PATCH", "/v1/devices", "{\"names\": {\"1\": \"old\"}}");
    a.send(ADMIN, "DELETE", MEMBER, null);
    assertSuperseded("PUT", MEMBER, member.replace("}", ", \"voter\": false}"));
    a.send(ADMIN, "PUT", DESTINATION, destination);
    assertSuperseded("DELETE", DESTINATION, null);
    String rulePath =
        "/v1/alerts/rules/" + a.send(ADMIN, "POST", "/v1/alerts/rules", rule).text("id");
    assertSuperseded("DELETE", rulePath, null);
    a.send(ADMIN, "DELETE", rulePath, null);
    assertSuperseded("POST", "/v1/alerts/rules", rule);
  }

  @Test
  void aListThatWasGivenUpIsNotCreatedAfterARemovalThatFoundNone() {
    assertThat(a.send(ADMIN, "DELETE", LIST, null).status()).isEqualTo(404);

    assertSuperseded("PUT", LIST, list("given up"));
    assertThat(b.get(LIST).status()).isEqualTo(404);
    assertThat(b.send(ADMIN, "PUT", LIST, list("wanted")).status()).isEqualTo(201);
  }

  @Test
  void aClientThatStillWaitsGetsItsTurn() {
    a.send(ADMIN, "PUT", LIST, list("first"));
    Response told = b.send(ADMIN, "PUT", LIST, list("second"), KEY, "k", LAST_CHANGE, "0");
    String stamp = told.text("last_change");
    assertThat(b.send(ADMIN, "PUT", LIST, list("second"), KEY, "k", LAST_CHANGE, stamp).status())
        .isEqualTo(200);

    // This one has not seen the last change, and its client names none.
    assertThat(a.send(ADMIN, "DELETE", LIST, null).status()).isEqualTo(200);
    assertThat(b.get(LIST).status()).isEqualTo(404);
  }

  /** As with curl, which sends neither header, at a coordinator that stalls on the way. */
  @Test
  void aPlainRequestWhoseClientHasHungUpUndoesNoLaterOne() throws Exception {
    CountDownLatch stalled = new CountDownLatch(1);
    CountDownLatch resumed = new CountDownLatch(1);
    b.log().beforeAppend =
        () -> {
          stalled.countDown();
          resumed.await();
          return null;
        };
    sendAndHangUp("DELETE /v1/devices/1", stalled);
    assertThat(a.send(ADMIN, "PUT", "/v1/devices/1", null).status()).isEqualTo(200);
    resumed.countDown();
    while (b.backend.metrics().find("highwater.api.problems").counter() == null
        && enrolled().equals("0-15")) {
      Thread.sleep(10);
    }

    assertThat(enrolled()).isEqualTo("0-15");
  }

  private String enrolled() {
    a.log().applyAll();
    return a.backend.state().catalog().enrolled().toString();
  }

  private void sendAndHangUp(String request, CountDownLatch when)
      throws IOException, InterruptedException {
    try (Socket socket = new Socket(InetAddress.getByName("127.0.0.1"), b.port())) {
      String head = request + " HTTP/1.1\r\nHost: b\r\nAuthorization: Bearer " + ADMIN;
      socket.getOutputStream().write((head + "\r\n\r\n").getBytes(UTF_8));
      when.await();
    }
  }

  private void assertSuperseded(String method, String path, String body) {
    Response late = b.send(ADMIN, method, path, body, KEY, "k", LAST_CHANGE, "0");
    assertThat(late.text("code")).as("%s %s", method, path).isEqualTo("superseded");
  }

  private static String list(String label) {
    return "{\"entries\": {\"192.0.2.0/24\": \"" + label + "\"}}";
  }
}
