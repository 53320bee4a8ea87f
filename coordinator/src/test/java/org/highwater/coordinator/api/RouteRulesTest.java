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
  @ExpectedToFail("A-822: only the rule's owner is checked")
  void theOwnerOfTheQueryCannotWidenWhatAnotherOwnersRuleDrops() {
    String lower = "{\"threshold\": {\"share\": 0.04}}";
    assertThat(a.send(queryOwner, "PATCH", "/v1/queries/q-1", lower).status()).isNotEqualTo(200);
  }
}
