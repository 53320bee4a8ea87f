package org.highwater.coordinator.api;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.highwater.coordinator.alert.Alerter;
import org.highwater.core.time.Epochs;
import org.highwater.state.machine.Samples;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The destination replies as {@code highwater mitigate} does, and has room for one rule's route.
 */
class RouteRulesTest extends TwoNodes {
  private final Semaphore refusals = new Semaphore(0);
  private HttpServer destination;
  private String queryOwner;
  private long first;

  @BeforeEach
  void putTwoRulesOnAColleaguesQuery() throws IOException {
    destination = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    destination.createContext("/", this::reply);
    destination.start();
    queryOwner = a.issue("\"owner\": \"bob\", \"role\": \"operator\"").text("token");
    first = a.send(queryOwner, "POST", "/v1/queries", Node.QUERY).number("first_epoch");
    String bgp = "{\"kind\": \"blackhole\", \"url\": \"http://127.0.0.1:%d\"}";
    a.send(
        Node.ADMIN,
        "PUT",
        "/v1/alerts/destinations/bgp",
        bgp.formatted(destination.getAddress().getPort()));
    String rule = "{\"query\": \"q-1\", \"destination\": \"bgp\", \"hold_down_epochs\": %d}";
    for (int holdDown : new int[] {1, 12}) {
      assertThat(a.send(Node.ADMIN, "POST", "/v1/alerts/rules", rule.formatted(holdDown)).status())
          .isEqualTo(201);
    }
  }

  @AfterEach
  void stopDestination() {
    destination.stop(0);
  }

  private void reply(HttpExchange exchange) throws IOException {
    ObjectNode outcomes = Node.JSON.createObjectNode();
    for (JsonNode alert : Node.JSON.readTree(exchange.getRequestBody())) {
      String incident = alert.at("/annotations/incident").asText();
      if (alert.at("/labels/rule").asText().equals("a-1")) {
        outcomes.putObject(incident).put("state", "announced").putArray("routes").add("a route");
      } else {
        outcomes.put(incident, "the limit of 1 routes is reached");
        refusals.release();
      }
    }
    exchange.getResponseHeaders().add("Content-Type", "application/vnd.highwater.refusals+json");
    exchange.sendResponseHeaders(200, 0);
    Node.JSON.writeValue(exchange.getResponseBody(), outcomes);
    exchange.close();
  }

  @Test
  void aRefusedRouteIsAskedForAgainAsSoonAsAnotherEnds() throws InterruptedException {
    try (Alerter leader =
        Alerter.start(
            "a",
            a.backend.state(),
            a.backend.log(),
            () -> Epochs.closeMs(first),
            () -> true,
            fleet,
            new SimpleMeterRegistry())) {
      a.publish(List.of(Samples.answer(1, first, 0, "0-15", 1)));
      refusals.acquire();
      a.publish(List.of(Samples.answer(1, first + 1, 0, "0-15", 0)));
      assertThat(refusals.tryAcquire(20, SECONDS)).as("though no renewal is due").isTrue();
      assertThat(refusals.tryAcquire(1, SECONDS)).as("and only once").isFalse();
    }
  }

  @Test
  void theOwnerOfTheQueryCannotWidenWhatAnotherOwnersRuleDrops() {
    String lower = "{\"threshold\": {\"share\": 0.04}}";
    assertThat(a.send(queryOwner, "PATCH", "/v1/queries/q-1", lower).status()).isNotEqualTo(200);
  }

  @Test
  void norLoosenItsAccuracyOrChangeItsFilter() {
    assertThat(edit(queryOwner, "\"epsilon\": 0.4")).isEqualTo(409);
    assertThat(edit(queryOwner, "\"filter\": {\"dst_ip\": [\"192.0.2.0/24\"]}")).isEqualTo(409);
  }

  @Test
  void butMayRenameItOrRaiseItsThresholdWhichAnAdministratorMayLower() {
    assertThat(edit(queryOwner, "\"name\": \"other\"")).isEqualTo(200);
    assertThat(edit(queryOwner, "\"threshold\": {\"share\": 0.1}, \"epsilon\": 0.15"))
        .isEqualTo(200);
    assertThat(edit(Node.ADMIN, "\"threshold\": {\"share\": 0.04}")).isEqualTo(200);
  }

  @Test
  void onesOwnRoutesAndOthersWebhooksHinderNoEdit() {
    a.send(Node.ADMIN, "DELETE", "/v1/alerts/rules/a-1", "");
    a.send(Node.ADMIN, "DELETE", "/v1/alerts/rules/a-2", "");
    String hook = "{\"kind\": \"webhook\", \"url\": \"http://127.0.0.1:%d\"}";
    a.send(
        Node.ADMIN,
        "PUT",
        "/v1/alerts/destinations/noc",
        hook.formatted(destination.getAddress().getPort()));
    addRule(Node.ADMIN, "q-1", "noc");
    addRule(queryOwner, "q-1", "bgp");
    assertThat(edit(queryOwner, "\"threshold\": {\"share\": 0.04}")).isEqualTo(200);
  }

  @Test
  @ExpectedToFail("A-822: a list's owner is not checked")
  void theOwnerOfAListCannotWidenWhatAnotherOwnersRuleDrops() {
    String list = "{\"entries\": {\"%s\": \"acme\"}}";
    a.send(queryOwner, "PUT", "/v1/lists/customers", list.formatted("192.0.2.0/25"));
    String query =
        "{\"text\": \"SELECT dst_ip WHERE dst_ip IN @customers HAVING bytes > 5% WITHIN 20%\"}";
    addRule(Node.ADMIN, a.send(Node.ADMIN, "POST", "/v1/queries", query).text("id"), "bgp");
    String wider = list.formatted("192.0.2.0/24");
    assertThat(a.send(queryOwner, "PUT", "/v1/lists/customers", wider).status()).isNotEqualTo(200);
  }

  private void addRule(String token, String query, String to) {
    String rule = "{\"query\": \"%s\", \"destination\": \"%s\"}".formatted(query, to);
    assertThat(a.send(token, "POST", "/v1/alerts/rules", rule).status()).isEqualTo(201);
  }

  private int edit(String token, String fields) {
    return a.send(token, "PATCH", "/v1/queries/q-1", "{" + fields + "}").status();
  }
}
