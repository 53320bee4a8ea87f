package org.highwater.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.highwater.coordinator.alert.Alerter;
import org.highwater.coordinator.alert.WebhookClient;
import org.highwater.coordinator.incident.IncidentRecorder;
import org.highwater.core.answer.Answer;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Threshold;
import org.highwater.core.time.Epochs;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.machine.Samples;
import org.highwater.state.message.AlertDestination;
import org.highwater.state.message.AlertRule;
import org.highwater.state.message.AlertsDelivered;
import org.highwater.state.message.Caller;
import org.highwater.state.message.Command;
import org.highwater.state.message.Outcome;
import org.highwater.state.model.AdmissionCodec;
import org.highwater.state.submit.CommandSubmitter;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What may change a rule for routes, and what its alerts keep when that happens. */
@Timeout(60)
class RuleChangesTest extends TwoNodes {
  private static final String HOSTS = "SELECT dst_ip HAVING SUM(bytes) > 100 Gbps WITHIN 20%";
  private static final String VICTIM = "203.0.113.9";
  private static final String OTHER = "203.0.113.77";

  private final BlockingQueue<JsonNode> heard = new LinkedBlockingQueue<>();
  private final AtomicLong clock = new AtomicLong();
  private volatile String routeState = "announced";
  private volatile boolean isDown;
  private HttpServer destination;
  private long first;

  @BeforeEach
  void saveAQueryAndADestination() throws IOException {
    destination = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    destination.createContext("/", this::reply);
    destination.start();
    first = submit(HOSTS).number("first_epoch");
    clock.set(Epochs.closeMs(first) + Epochs.DEADLINE_MS);
    setDestination("bgp", "blackhole");
  }

  @AfterEach
  void stopDestination() {
    destination.stop(0);
  }

  private void reply(HttpExchange exchange) throws IOException {
    if (isDown) {
      exchange.sendResponseHeaders(503, -1);
      exchange.close();
      return;
    }
    ObjectNode outcomes = Node.JSON.createObjectNode();
    for (JsonNode alert : Node.JSON.readTree(exchange.getRequestBody())) {
      outcomes.putObject(alert.at("/annotations/incident").asText()).put("state", routeState);
      heard.add(alert);
    }
    exchange.getResponseHeaders().add("Content-Type", WebhookClient.REFUSALS_TYPE);
    exchange.sendResponseHeaders(200, 0);
    Node.JSON.writeValue(exchange.getResponseBody(), outcomes);
    exchange.close();
  }

  @Test
  void theLogRefusesWhicheverComesSecondOfARuleAndAnUnsafeEdit() throws IOException {
    submit(HOSTS);
    assertThat(append(ruleOn(1), ClusterState.RULES).getCode()).isEqualTo(Outcome.Code.DONE);
    assertThat(append(editToAShare(1), ClusterState.RULES).getDetail()).contains("is a share");

    assertThat(append(editToAShare(2), ClusterState.RULES).getCode()).isEqualTo(Outcome.Code.DONE);
    assertThat(append(ruleOn(2), ClusterState.RULES).getDetail()).contains("is a share");
  }

  @Test
  void theLogRefusesAnUnsafeEditOfTheLeaders() throws IOException {
    addRule("");
    Command.Builder edit = Command.newBuilder().setLeaderEdit(editToAShare(1).getEdit());
    assertThat(append(edit, ClusterState.RULES).getDetail()).contains("is a share");
  }

  @Test
  void theLogRefusesToTurnTheWebhookOfAShareIntoRoutes() throws IOException {
    setDestination("bgp", "webhook");
    append(editToAShare(1), ClusterState.RULES);
    addRule("");
    AlertDestination routes =
        AlertDestination.newBuilder()
            .setName("bgp")
            .setKind(AlertDestination.Kind.BLACKHOLE)
            .build();
    assertThat(
            append(Command.newBuilder().setPutDestination(routes), ClusterState.RULES).getDetail())
        .contains("is a share");
  }

  @Test
  void aQueryOfTheOverviewDrivesNoRoutesWhateverItIsEditedTo() {
    String id =
        a.send(Node.ADMIN, "PUT", "/v1/overview", null)
            .json()
            .path("panels")
            .valueStream()
            .filter(panel -> panel.path("panel").asText().equals("destinations"))
            .findAny()
            .orElseThrow()
            .path("id")
            .asText();
    String stated = "{\"threshold\": {\"absolute\": 6e10}, \"epsilon\": 0.2, \"limit\": null}";
    assertThat(a.send(Node.ADMIN, "PATCH", "/v1/queries/" + id, stated).status()).isEqualTo(200);
    assertThat(post("\"query\": \"" + id + "\", \"destination\": \"bgp\"").text("detail"))
        .contains("the overview's");
  }

  @ParameterizedTest
  @CsvSource({"100 Gbps, false", "5%, true"})
  void anEarlierReleasesRuleAwaitsApprovalOnlyIfItIsUnsafe(String threshold, boolean waits)
      throws Exception {
    submit(HOSTS.replace("100 Gbps", threshold));
    append(ruleOn(2), 8);
    publish(2, 0, VICTIM);
    try (Alerter leader = lead()) {
      assertThat(heard.take().path("annotations").has("unsafe_for_routes")).isEqualTo(waits);
    }
  }

  @Test
  void aNewRuleForRoutesReadsNoAnswerToTheThresholdThatAnEditHasJustRaised() {
    passEpochs(3);
    long raised = raiseThreshold();
    assertThat(addRule("").number("next_epoch")).isEqualTo(raised);
  }

  @Test
  void aChangedRuleKeepsItsIdItsAlertAndTheWithdrawal() throws InterruptedException {
    addRule("");
    publish(1, 0, VICTIM);
    try (Alerter leader = lead()) {
      String incident = withdrawTheFirstAlert();

      Node.Response changed = addRule(", \"replaces\": \"a-1\", \"hold_down_epochs\": 360");
      assertThat(changed.text("id")).isEqualTo("a-1");
      assertThat(a.get("/v1/alerts/rules").json().findValuesAsText("hold_down_epochs"))
          .containsExactly("360");
      publish(1, 1, VICTIM);
      clock.addAndGet(60_000);
      JsonNode renewal = heard.take().path("annotations");
      assertThat(renewal.path("incident").asText()).isEqualTo(incident);
      assertThat(renewal.path("decision").asText()).isEqualTo("withdrawn");
    }
  }

  @Test
  void aChangeBringsBackNoRemovedRuleAndTakesOverNobodysElse() {
    addRule("");
    String change = "\"query\": \"q-1\", \"destination\": \"bgp\", \"replaces\": \"a-1\"";
    String bob = a.issue("\"owner\": \"bob\", \"role\": \"operator\"").text("token");
    assertThat(a.send(bob, "POST", "/v1/alerts/rules", "{" + change + "}").status()).isEqualTo(403);
    assertThat(post(change.replace("bgp", "other")).status()).isEqualTo(409);
    a.send(Node.ADMIN, "DELETE", "/v1/alerts/rules/a-1", null);
    assertThat(post(change).status()).isEqualTo(404);
  }

  @Test
  void aPausedRuleKeepsItsAlertAndRaisesNoKeyUntilTheEditedQueryListsIt()
      throws InterruptedException {
    addRule("");
    publish(1, 0, VICTIM);
    try (Alerter leader = lead()) {
      heard.take();
      assertThat(addRule(", \"replaces\": \"a-1\", \"paused\": true").text("trouble"))
          .contains("paused");
      publish(1, 1, VICTIM, OTHER);
      passEpochs(5);
      int edited = (int) (raiseThreshold() - first);
      addRule(", \"replaces\": \"a-1\", \"paused\": false");
      for (int epoch = 2; epoch < edited; epoch++) {
        publish(1, epoch, VICTIM, OTHER);
      }
      publish(1, edited, VICTIM, "203.0.113.200");
      assertThat(heard.take().at("/labels/key").asText()).isEqualTo("203.0.113.200");
      assertThat(heard).isEmpty();
    }
  }

  @Test
  void thePauseOfARuleForPrefixesLastsUntilTheEditOfItsQueryForHostsHolds() {
    submit(HOSTS.replace("dst_ip", "dst_ip/24"));
    String rule = "\"query\": \"q-2\", \"destination\": \"bgp\"";
    post(rule);
    post(rule + ", \"replaces\": \"a-1\", \"paused\": true");
    passEpochs(5);
    long edited = raiseThreshold();
    post(rule + ", \"replaces\": \"a-1\", \"paused\": false");
    assertThat(a.backend.state().alerts().rules().getFirst().getRaisesFromEpoch())
        .isEqualTo(edited);
  }

  @Test
  void theWithdrawalOfAnUndeliveredAlertOutlastsANewLeadersFirstSave() throws Exception {
    addRule("");
    isDown = true;
    publish(1, 0, VICTIM);
    try (Alerter leader = lead()) {
      await(() -> a.backend.state().alerts().firingCount() == 1);
    }
    String incident = a.get("/v1/mitigations").json().findValuesAsText("id").getFirst();
    assertThat(
            a.send(Node.ADMIN, "POST", "/v1/mitigations/" + incident + "/withdraw", null).status())
        .isLessThan(300);

    // Its first request has yet to fail, so it has read nothing ahead.
    AlertRule rule = a.backend.state().alerts().rules().getFirst();
    AlertsDelivered.Builder unread =
        AlertsDelivered.newBuilder()
            .addProgress(a.backend.state().alerts().progressOf(rule).toBuilder().clearPresent());
    a.log()
        .append(
            Command.newBuilder().setAlertsDelivered(unread).build().toByteArray(), Duration.ZERO)
        .join();

    isDown = false;
    try (Alerter leader = lead()) {
      assertThat(heard.take().at("/annotations/decision").asText()).isEqualTo("withdrawn");
    }
  }

  @Test
  void anAttackThatEndedInABacklogGetsAnIncidentThoughItsDestinationIsDown()
      throws InterruptedException {
    setDestination("bgp", "alertmanager");
    addRule(", \"hold_down_epochs\": 2");
    isDown = true;
    passEpochs(6);
    clock.set(Epochs.closeMs(first + 4));
    publish(1, 0, VICTIM);
    for (int epoch = 1; epoch <= 4; epoch++) {
      publish(1, epoch);
    }
    ClusterState state = a.backend.state();
    try (Alerter leader = lead();
        IncidentRecorder recorder =
            IncidentRecorder.start(
                "a", state, a.backend.log(), fleet, a.backend.admission(), leader)) {
      await(() -> a.get("/v1/incidents").json().toString().contains(VICTIM));
    }
    assertThat(heard).isEmpty();
  }

  @Test
  void aWithdrawalOutlastsAForcedStartThatCameAfterTheHoldDown() throws InterruptedException {
    addRule("");
    publish(1, 0, VICTIM);
    try (Alerter leader = lead()) {
      withdrawTheFirstAlert();
    }
    a.found();
    a.beginAt(Epochs.startMs(first + 99));
    int next = (int) (a.backend.state().answers().finalizedBelowEpoch() - first);
    clock.set(Epochs.closeMs(first + next));
    publish(1, next, VICTIM);
    try (Alerter leader = lead()) {
      JsonNode alert;
      do {
        alert = heard.take();
      } while (Instant.parse(alert.path("startsAt").asText()).toEpochMilli()
          < Epochs.startMs(first + next));
      assertThat(alert.at("/annotations/decision").asText()).isEqualTo("withdrawn");
    }
  }

  @ParameterizedTest
  @CsvSource({"announced, true", "dry_run, false", "awaiting_approval, false"})
  void anEndedFloodsLeaseIsRenewedOnlyIfItsRouteWasAnnounced(String state, boolean isRenewed)
      throws InterruptedException {
    routeState = state;
    addRule(", \"hold_down_epochs\": 180");
    publish(1, 0, VICTIM, OTHER);
    try (Alerter leader = lead()) {
      await(() -> a.backend.state().alerts().firingCount() == 2);
    }
    heard.clear();
    for (int epoch = 1; epoch <= 18; epoch++) {
      publish(1, epoch, OTHER);
    }
    clock.set(Epochs.closeMs(first + 18));
    try (Alerter leader = lead()) {
      assertThat(heard.take().at("/labels/key").asText()).isEqualTo(isRenewed ? VICTIM : OTHER);
    }
  }

  @Test
  void equalRulesAtTwoAlertmanagersGiveOneIdentityThatNamesTheCluster()
      throws InterruptedException {
    for (String name : List.of("east", "west")) {
      setDestination(name, "alertmanager");
      post("\"query\": \"q-1\", \"destination\": \"" + name + "\"");
    }
    post("\"query\": \"q-1\", \"destination\": \"west\", \"hold_down_epochs\": 99");
    publish(1, 0, VICTIM);
    try (Alerter leader = lead()) {
      List<JsonNode> labels =
          Stream.of(heard.take(), heard.take(), heard.take())
              .map(alert -> alert.path("labels"))
              .distinct()
              .toList();
      assertThat(labels)
          .extracting(one -> one.path("rule").asText())
          .containsExactlyInAnyOrder("a-1", "a-3");
      assertThat(labels.getFirst().path("highwater_cluster").asText())
          .isEqualTo(a.backend.log().cluster().orElseThrow());
    }
  }

  @Test
  void anImportThatTakesAwayAFiltersLabelNamesTheQuery() {
    String list = "{\"entries\": {\"203.0.113.0/24\": \"%s\"}}";
    a.send(Node.ADMIN, "PUT", "/v1/lists/customers", list.formatted("acme"));
    submit(HOSTS.replace("HAVING", "WHERE dst_ip@customers = 'acme' HAVING"));
    for (String request : List.of("POST /v1/lists/customers/explain", "PUT /v1/lists/customers")) {
      String[] words = request.split(" ", 2);
      assertThat(
              a.send(Node.ADMIN, words[0], words[1], list.formatted("Acme Inc"))
                  .json()
                  .at("/warnings/0")
                  .asText())
          .startsWith("q-2: The list customers has no label 'acme'");
    }
  }

  /** Returns its incident. */
  private String withdrawTheFirstAlert() throws InterruptedException {
    String incident = heard.take().at("/annotations/incident").asText();
    await(() -> a.backend.state().alerts().firingCount() == 1);
    a.send(Node.ADMIN, "POST", "/v1/mitigations/" + incident + "/withdraw", null);
    heard.take();
    return incident;
  }

  private long raiseThreshold() {
    return a.send(Node.ADMIN, "PATCH", "/v1/queries/q-1", "{\"threshold\": {\"absolute\": 1e11}}")
        .number("from_epoch");
  }

  private static Command.Builder ruleOn(long query) {
    return Command.newBuilder()
        .setAddAlertRule(
            AlertRule.newBuilder()
                .setQuery(query)
                .setDestination("bgp")
                .setOnKeys(true)
                .setForEpochs(1));
  }

  private Command.Builder editToAShare(long query) {
    PlannedQuery base = a.backend.state().queries().find(query).orElseThrow().planned();
    return AdmissionCodec.editKeepingReservation(
        base,
        base.query().withThreshold(Threshold.shareOfMatched(0.3)),
        a.backend.state().catalog().plan().version());
  }

  /** As from a coordinator whose own check has seen nothing wrong. */
  private Outcome append(Command.Builder command, int rules) throws IOException {
    Caller.Builder caller =
        CommandSubmitter.TERMS.toBuilder()
            .setRules(rules)
            .setRequest(UUID.randomUUID().toString())
            .setLastChange(Long.MAX_VALUE)
            .setToken(a.backend.state().tokens().all().getFirst().getId());
    byte[] bytes = command.setTimestampMs(fleet.nowMs).setCaller(caller).build().toByteArray();
    return Outcome.parseFrom(a.log().append(bytes, Duration.ZERO).join());
  }

  private void publish(int query, int epoch, String... keys) {
    List<Answer.ListedKey> listed =
        Stream.of(keys).map(key -> new Answer.ListedKey(List.of(key), 2e12, 2e12, 2e12)).toList();
    a.publish(List.of(Samples.answer(query, first + epoch, 0, "0-15", 0).withKeys(listed, null)));
  }

  private Alerter lead() {
    return Alerter.start(
        "a",
        a.backend.state(),
        a.backend.secrets(),
        a.backend.log(),
        clock::get,
        () -> true,
        fleet,
        new SimpleMeterRegistry());
  }

  private static void await(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(20);
    }
  }

  private Node.Response submit(String text) {
    return a.send(Node.ADMIN, "POST", "/v1/queries", "{\"text\": \"" + text + "\"}");
  }

  private void setDestination(String name, String kind) {
    String body =
        "{\"kind\": \"%s\", \"url\": \"http://127.0.0.1:%d/%s\"}"
            .formatted(kind, destination.getAddress().getPort(), name);
    a.send(Node.ADMIN, "PUT", "/v1/alerts/destinations/" + name, body);
  }

  private Node.Response addRule(String moreFields) {
    Node.Response saved = post("\"query\": \"q-1\", \"destination\": \"bgp\"" + moreFields);
    assertThat(saved.status()).isEqualTo(201);
    return saved;
  }

  private Node.Response post(String fields) {
    return a.send(Node.ADMIN, "POST", "/v1/alerts/rules", "{" + fields + "}");
  }
}
