package org.highwater.coordinator.api;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.highwater.coordinator.alert.Alerter;
import org.highwater.core.time.Epochs;
import org.highwater.state.alert.RouteRules;
import org.highwater.state.machine.Samples;
import org.highwater.state.message.AlertRule;
import org.highwater.state.message.Caller;
import org.highwater.state.message.Command;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The destination replies as {@code highwater mitigate} does, and has room for one rule's route.
 */
class RouteRulesTest extends TwoNodes {
  private static final String FLOODS = "SELECT dst_ip %s HAVING SUM(bytes) > 100 Gbps WITHIN 20%%";
  private static final String CUSTOMERS = "WHERE dst_ip IN @customers";
  private static final String LOWER = "\"threshold\": {\"absolute\": 5e10}";

  private final Semaphore refusals = new Semaphore(0);
  private HttpServer destination;
  private String desk;
  private String bob;
  private long first;

  @BeforeEach
  void putTwoRulesOnAQuery() throws IOException {
    destination = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    destination.createContext("/", this::reply);
    destination.start();
    desk = a.issue("\"owner\": \"desk\", \"role\": \"operator\"").text("token");
    bob = a.issue("\"owner\": \"bob\", \"role\": \"operator\"").text("token");
    first = submit(desk, FLOODS.formatted("")).number("first_epoch");
    setDestination("bgp", "blackhole");
    String rule = "{\"query\": \"q-1\", \"destination\": \"bgp\", \"hold_down_epochs\": %d}";
    for (int holdDown : new int[] {1, 12}) {
      assertThat(a.send(desk, "POST", "/v1/alerts/rules", rule.formatted(holdDown)).status())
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
            a.backend.secrets(),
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
  void nobodyCanPutARouteRuleOnAnotherOwnersQuery() {
    for (String token : List.of(bob, Node.ADMIN)) {
      assertRefused(addRule(token, "q-1", "bgp"), "the query belongs to desk");
    }
  }

  @Test
  void aRouteRuleReadsNoOtherOwnersListSoThatImportsNeverFail() {
    putList(bob, "192.0.2.0/25");
    String query = submit(desk, FLOODS.formatted(CUSTOMERS)).text("id");
    assertRefused(addRule(desk, query, "bgp"), "the list customers belongs to bob");
    assertRefused(
        edit(desk, "q-1", "\"filter\": {\"dst_ip\": [\"@customers\"]}"), "belongs to bob");
    assertThat(putList(bob, "192.0.2.0/24").status()).isEqualTo(200);
  }

  @Test
  void onesOwnRoutesAndOthersWebhooksHinderNoEditOrImport() {
    setDestination("noc", "webhook");
    assertThat(addRule(bob, "q-1", "noc").status()).isEqualTo(201);
    putList(desk, "192.0.2.0/25");
    assertThat(edit(desk, "q-1", LOWER + ", \"filter\": {\"dst_ip\": [\"@customers\"]}").status())
        .isEqualTo(200);
    assertThat(putList(desk, "192.0.2.0/24").status()).isEqualTo(200);
    assertRefused(setDestination("noc", "blackhole"), "the query belongs to desk");
  }

  @Test
  void aShareOrALimitDrivesNoRoutes() {
    String share = submit(desk, "SELECT dst_ip HAVING SUM(bytes) > 5% WITHIN 20%").text("id");
    assertRefused(addRule(desk, share, "bgp"), "its threshold is a share");
    assertRefused(edit(desk, "q-1", "\"threshold\": {\"share\": 0.05}"), "is a share");
    assertRefused(edit(desk, "q-1", "\"limit\": 10"), "it has a LIMIT");
  }

  @Test
  void anEditCannotLeaveTheThresholdOfRoutesToAdmission() {
    assertRefused(edit(desk, "q-1", "\"threshold\": null"), "left to admission");
    assertThat(edit(desk, "q-1", "\"epsilon\": null").number("version")).isEqualTo(2);
  }

  @Test
  void aChosenThresholdDrivesNoRoutesUntilAStatedOneIsInForce() {
    submit(desk, "SELECT dst_ip BY SUM(bytes)");
    assertRefused(addRule(desk, "q-2", "bgp"), "left to admission");
    assertThat(edit(desk, "q-2", "\"name\": \"other\"").status()).isEqualTo(200);
    assertRefused(addRule(desk, "q-2", "bgp"), "left to admission");

    long stated = edit(desk, "q-2", LOWER).number("from_epoch");
    assertThat(addRule(desk, "q-2", "bgp").number("next_epoch")).isEqualTo(stated);
  }

  @Test
  void aRouteRuleReadsNoAnswerToTheShareThatAnEditHasJustReplaced() {
    submit(desk, "SELECT dst_ip HAVING SUM(bytes) > 5% WITHIN 20%");
    passEpochs(3);
    long stated = edit(desk, "q-2", LOWER).number("from_epoch");
    assertThat(addRule(desk, "q-2", "bgp").number("next_epoch")).isEqualTo(stated);
  }

  @Test
  void aStoredRuleOnAShareStaysAndCanStillBeEditedAndMoved() {
    submit(desk, "SELECT dst_ip HAVING SUM(bytes) > 5% WITHIN 20%");
    storeRuleUnchecked("desk", 2);

    assertThat(edit(desk, "q-2", "\"threshold\": {\"share\": 0.1}").status()).isEqualTo(200);
    assertThat(setDestination("bgp", "blackhole").status()).isEqualTo(200);
    assertRefused(edit(desk, "q-2", "\"limit\": 10"), "it has a LIMIT");
    JsonNode rules = a.get("/v1/alerts/rules").json();
    assertThat(rules.findValuesAsText("state")).containsOnly("standing").hasSize(3);
    assertThat(rules.findValuesAsText("unsafe")).singleElement().asString().contains("a share");
  }

  @Test
  void theOwnersOfAStoredRulesQueryAndListCannotSteerItsRoutes() {
    putList(bob, "192.0.2.0/25");
    submit(bob, FLOODS.formatted(CUSTOMERS));
    storeRuleUnchecked("desk", 2);

    assertRefused(edit(bob, "q-2", LOWER), "the rule a-3 on q-2");
    assertRefused(edit(bob, "q-2", "\"epsilon\": 0.4"), "the rule a-3 on q-2");
    assertRefused(edit(bob, "q-2", "\"filter\": null"), "the rule a-3 on q-2");
    assertRefused(putList(bob, "192.0.2.0/24"), "the rule a-3 on q-2");
    assertThat(edit(bob, "q-2", "\"name\": \"other\"").status()).isEqualTo(200);
    assertThat(putList(bob, "192.0.2.0/25").status()).isEqualTo(200);
    assertThat(edit(Node.ADMIN, "q-2", LOWER).status()).isEqualTo(200);
    RouteRules rules = a.backend.routeRules();
    assertThatThrownBy(rules::checkOwnersOfAll).hasMessageContaining("a-3");

    a.send(desk, "DELETE", "/v1/alerts/rules/a-3", null);
    rules.checkOwnersOfAll();
    assertThat(putList(bob, "192.0.2.0/24").status()).isEqualTo(200);
  }

  /** As an earlier release did, whose API made none of these checks. */
  private void storeRuleUnchecked(String owner, long query) {
    String token =
        a.backend.state().tokens().all().stream()
            .filter(one -> one.getOwner().equals(owner))
            .findAny()
            .orElseThrow()
            .getId();
    Command command =
        Command.newBuilder()
            .setTimestampMs(fleet.nowMs)
            .setCaller(Caller.newBuilder().setRequest("old").setToken(token).setRules(7))
            .setAddAlertRule(
                AlertRule.newBuilder().setQuery(query).setDestination("bgp").setOnKeys(true))
            .build();
    a.log().append(command.toByteArray(), Duration.ZERO).join();
  }

  private static void assertRefused(Node.Response reply, String why) {
    assertThat(reply.status()).isEqualTo(409);
    assertThat(reply.text("detail")).contains(why);
  }

  private Node.Response submit(String token, String text) {
    return a.send(token, "POST", "/v1/queries", "{\"text\": \"" + text + "\"}");
  }

  private Node.Response putList(String token, String prefix) {
    return a.send(
        token, "PUT", "/v1/lists/customers", "{\"entries\": {\"" + prefix + "\": \"acme\"}}");
  }

  private Node.Response setDestination(String name, String kind) {
    String body =
        "{\"kind\": \"%s\", \"url\": \"http://127.0.0.1:%d\"}"
            .formatted(kind, destination.getAddress().getPort());
    return a.send(Node.ADMIN, "PUT", "/v1/alerts/destinations/" + name, body);
  }

  private Node.Response addRule(String token, String query, String to) {
    String rule = "{\"query\": \"%s\", \"destination\": \"%s\"}".formatted(query, to);
    return a.send(token, "POST", "/v1/alerts/rules", rule);
  }

  private Node.Response edit(String token, String query, String fields) {
    return a.send(token, "PATCH", "/v1/queries/" + query, "{" + fields + "}");
  }
}
