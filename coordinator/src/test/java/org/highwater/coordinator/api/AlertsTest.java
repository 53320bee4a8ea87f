package org.highwater.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.highwater.coordinator.access.Secrets;
import org.highwater.coordinator.alert.Alerter;
import org.highwater.coordinator.api.Node.Response;
import org.highwater.coordinator.founding.BackupFile;
import org.highwater.core.answer.Answer;
import org.highwater.core.time.Epochs;
import org.highwater.identity.Authority;
import org.highwater.state.machine.AlertState;
import org.highwater.state.machine.Samples;
import org.highwater.state.message.AlertProgress;
import org.highwater.state.message.AlertTrack;
import org.highwater.state.message.AlertsDelivered;
import org.highwater.state.message.Caller;
import org.highwater.state.message.Command;
import org.highwater.state.message.Form;
import org.highwater.state.message.SentAlert;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AlertsTest extends TwoNodes {
  private static final String RULES = "/v1/alerts/rules";
  private static final String NOC = "/v1/alerts/destinations/noc";
  private static final String RULE =
      "{\"query\": \"q-1\", \"destination\": \"noc\", \"hold_down_epochs\": 1}";

  /** The webhook acts on the request, but the sender cannot know that. */
  private static final int LOST_REPLY = 504;

  private final BlockingQueue<JsonNode> accepted = new LinkedBlockingQueue<>();
  private final AtomicInteger requests = new AtomicInteger();
  private volatile int webhookStatus = 200;
  private HttpServer webhook;
  private long firstEpoch;

  @BeforeEach
  void setUpAQueryAndADestination() throws IOException {
    webhook = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    webhook.createContext(
        "/secret",
        exchange -> {
          boolean known =
              "Bearer s3".equals(exchange.getRequestHeaders().getFirst("Authorization"));
          int status = known ? webhookStatus : 401;
          if (status == 200 || status == LOST_REPLY) {
            requests.incrementAndGet();
            Node.JSON.readTree(exchange.getRequestBody()).path("alerts").forEach(accepted::add);
          }
          exchange.sendResponseHeaders(status, -1);
          exchange.close();
        });
    webhook.start();
    firstEpoch = a.submit().number("first_epoch");
    put("http://127.0.0.1:" + webhook.getAddress().getPort() + "/secret");
  }

  @AfterEach
  void stopWebhook() {
    webhook.stop(0);
  }

  private Response put(String url) {
    return a.send(
        Node.ADMIN,
        "PUT",
        NOC,
        "{\"kind\": \"webhook\", \"bearer_token\": \"s3\", \"url\": \"" + url + "\"}");
  }

  /** Its clock always reads the part of an epoch in which progress is saved, or never does. */
  private Alerter lead(Node node, boolean saves) {
    node.log().applyAll();
    long nowMs = Epochs.startMs(Epochs.at(fleet.nowMs)) + (saves ? Epochs.DEADLINE_MS : 0);
    AtomicLong clock = new AtomicLong(nowMs);
    return Alerter.start(
        "a",
        node.backend.state(),
        node.backend.secrets(),
        node.backend.log(),
        () -> clock.addAndGet(Epochs.LENGTH_MS),
        () -> true,
        fleet,
        new SimpleMeterRegistry());
  }

  /** Its clock stands still, at a time at which no quiet progress is saved. */
  private Alerter leadWithoutRetries() {
    return Alerter.start(
        "a",
        a.backend.state(),
        a.backend.secrets(),
        a.backend.log(),
        () -> Epochs.closeMs(firstEpoch),
        () -> true,
        fleet,
        new SimpleMeterRegistry());
  }

  private void publish(int epoch, int keys) {
    a.publish(List.of(Samples.answer(1, firstEpoch + epoch, 0, "0-15", keys)));
  }

  private void awaitRules(Predicate<JsonNode> condition) throws InterruptedException {
    while (!condition.test(a.get(RULES).json().path("rules"))) {
      Thread.sleep(20);
    }
  }

  @Test
  void aRuleThatIsRestoredByAFastClockFiresOnceThatIsPutRight() throws Exception {
    a.send(Node.ADMIN, "POST", RULES, RULE);
    try (Node fresh = new Node(directory, "fresh", new ArrayList<>(), fleet, PLAIN)) {
      fleet.nowMs += 86_400_000;
      Form.Builder form = Form.newBuilder().setAdminTokenSha256(Secrets.sha256(Node.FOUNDER));
      fresh
          .backend
          .state()
          .foundFromBackup(form.setUnixMs(fleet.nowMs).build(), a.backend.state().backup());
      try (Alerter leader = lead(fresh, true)) {
        // Time to note its progress by that clock, if it does so.
        Thread.sleep(500);
        fleet.nowMs -= 86_400_000;
        fresh.beginAt(fleet.nowMs);
        long epoch = Epochs.at(fleet.nowMs + 2_500) + 1;
        fresh.publish(List.of(Samples.answer(1, epoch, 0, "0-15", 1)));
        assertThat(accepted.take().path("kind").asText()).isEqualTo("former_cluster");
        assertThat(accepted.take().path("state").asText()).isEqualTo("firing");
      }
    }
  }

  @Test
  void anAlertThatWasFiringAtABackupIsResolvedAfterItsRestore() throws Exception {
    a.send(Node.ADMIN, "POST", RULES, RULE);
    JsonNode firing;
    try (Alerter leader = lead(a, true)) {
      publish(0, 1);
      firing = accepted.poll(30, TimeUnit.SECONDS);
      awaitDelivered(1);
    }
    Authority authority = Authority.create(directory);
    Path file = Files.writeString(directory.resolve("backup"), a.get("/v1/backup").raw().body());
    String backup = BackupFile.unlock(file, Optional.of(authority)).toString();
    passEpochs(10);
    try (Node fresh = new Node(directory, "fresh", new ArrayList<>(), fleet, PLAIN)) {
      long epoch = fresh.send(Node.ADMIN, "POST", "/v1/restore", backup).number("first_epoch");
      try (Alerter leader = lead(fresh, true)) {
        fresh.publish(List.of(Samples.answer(1, epoch, 0, "0-15", 1)));
        assertThat(accepted.take().path("kind").asText()).isEqualTo("former_cluster");
        JsonNode resolved = accepted.poll(30, TimeUnit.SECONDS);
        assertThat(resolved.path("state").asText()).isEqualTo("resolved");
        assertThat(resolved.path("incident")).isEqualTo(firing.path("incident"));
        JsonNode again = accepted.poll(30, TimeUnit.SECONDS);
        assertThat(again.path("state").asText()).isEqualTo("firing");
        assertThat(again.path("incident")).isNotEqualTo(firing.path("incident"));
      }
    }
  }

  @Test
  void anAlertThatFiredAfterABackupIsEndedOnceAfterItsRestore() throws Exception {
    a.send(Node.ADMIN, "POST", RULES, RULE);
    Authority authority = Authority.create(directory);
    Path file = Files.writeString(directory.resolve("backup"), a.get("/v1/backup").raw().body());
    String backup = BackupFile.unlock(file, Optional.of(authority)).toString();
    try (Alerter leader = lead(a, true)) {
      publish(0, 1);
      assertThat(accepted.take().path("cluster").asText()).isEqualTo(MemoryLog.CLUSTER);
    }
    passEpochs(10);
    try (Node fresh = new Node(directory, "fresh", new ArrayList<>(), fleet, PLAIN)) {
      long epoch = fresh.send(Node.ADMIN, "POST", "/v1/restore", backup).number("first_epoch");
      fresh.log().cluster = "00000000000000bb";
      try (Alerter leader = lead(fresh, true)) {
        fresh.publish(List.of(Samples.answer(1, epoch, 0, "0-15", 1)));
        JsonNode end = accepted.take();
        assertThat(end.path("state").asText()).isEqualTo("resolved");
        assertThat(end.path("kind").asText()).isEqualTo("former_cluster");
        assertThat(end.path("cluster").asText()).isEqualTo("00000000000000bb");
        JsonNode next = accepted.take();
        assertThat(next.path("state").asText()).isEqualTo("firing");
        assertThat(next.path("cluster")).isEqualTo(end.path("cluster"));
      }
    }
  }

  @Test
  void aFloodFiresAnewAfterAForcedStartThoughLessThanItsHoldDownWasLost() throws Exception {
    a.send(Node.ADMIN, "POST", RULES, RULE.replace(": 1}", ": 180}"));
    Answer flood = Samples.answer(1, firstEpoch, 0, "0-15", 1);
    JsonNode fired;
    try (Alerter leader = lead(a, true)) {
      a.publish(List.of(flood));
      fired = accepted.take();
      awaitDelivered(1);
    }
    a.found();
    a.beginAt(Epochs.startMs(firstEpoch + 9));
    for (int epoch = 10; epoch <= 11; epoch++) {
      a.publish(
          List.of(
              Samples.answer(1, firstEpoch + epoch, 0, "0-15", 0).withKeys(flood.keys(), null)));
    }
    try (Alerter leader = lead(a, true)) {
      assertThat(accepted.take().path("kind").asText()).isEqualTo("former_cluster");
      assertThat(accepted.take().path("id").asText())
          .isEqualTo(fired.path("incident").asText() + "-resolved");
      JsonNode again = accepted.take();
      assertThat(again.path("state").asText()).isEqualTo("firing");
      assertThat(again.path("key")).isEqualTo(fired.path("key"));
      assertThat(again.path("incident")).isNotEqualTo(fired.path("incident"));
    }
  }

  @Test
  void anAlertThatAnEarlierReleaseSentIsResolvedThoughItsAnswerIsGone() throws Exception {
    a.send(Node.ADMIN, "POST", RULES, RULE);
    publish(0, 0);
    AlertTrack.Builder track =
        AlertTrack.newBuilder().setKey("192.0.2.0/24").setSinceEpoch(firstEpoch).setFiring(true);
    SentAlert.Builder sent =
        SentAlert.newBuilder()
            .setRule(1)
            .setPosition(a.backend.state().answers().lastPosition())
            .setEpoch(firstEpoch)
            .setTrack(track);
    Command old =
        Command.newBuilder()
            .setAlertsDelivered(AlertsDelivered.newBuilder().addSending(sent))
            .build();
    a.log().append(old.toByteArray(), Duration.ZERO).join();
    try (Alerter leader = lead(a, true)) {
      assertThat(accepted.take().path("state").asText()).isEqualTo("firing");
      assertThat(accepted.take().path("state").asText()).isEqualTo("resolved");
    }
  }

  @ParameterizedTest
  @CsvSource({"7, false", "8, true"})
  void aRestoreInAnEarlierReleasesLogEndsNoAlertsAtTheUpgrade(int rules, boolean isOwed)
      throws IOException {
    try (Node fresh = new Node(directory, "fresh", new ArrayList<>(), fleet, PLAIN)) {
      String token = fresh.backend.state().tokens().all().iterator().next().getId();
      Command restore =
          Command.newBuilder()
              .setTimestampMs(fleet.nowMs)
              .setCaller(Caller.newBuilder().setRequest("old").setToken(token).setRules(rules))
              .setRestore(a.backend.state().backup())
              .build();
      fresh.log().append(restore.toByteArray(), Duration.ZERO).join();
      AlertState alerts = fresh.backend.state().alerts();
      assertThat(alerts.isOwedRestart(alerts.destination("noc").orElseThrow())).isEqualTo(isOwed);
    }
  }

  @Test
  void aSealedClusterLeavesItsQueuedAlertsToItsSuccessor() throws InterruptedException {
    webhookStatus = 503;
    a.send(Node.ADMIN, "POST", RULES, RULE);
    publish(0, 1);
    try (Alerter first = leadWithoutRetries()) {
      awaitRules(rules -> rules.at("/0/queued").asInt() == 1);
    }
    assertThat(a.send(Node.ADMIN, "POST", "/v1/seal", "{}").status()).isEqualTo(200);
    webhookStatus = 200;
    try (Alerter second = lead(a, true)) {
      Thread.sleep(500);
      // The first leader's one request may have arrived late.
      assertThat(requests).hasValueLessThanOrEqualTo(1);
    }
    assertThat(
            a.backend
                .state()
                .alerts()
                .queueOf(a.backend.state().alerts().rules().getFirst())
                .getAlertsCount())
        .isEqualTo(1);
  }

  @Test
  void aDestinationCanAskForBasicAuthentication() throws InterruptedException {
    BlockingQueue<String> headers = new LinkedBlockingQueue<>();
    webhook.createContext(
        "/api/v2/alerts",
        exchange -> {
          headers.add(exchange.getRequestHeaders().getFirst("Authorization"));
          exchange.sendResponseHeaders(200, -1);
          exchange.close();
        });
    String body =
        """
        {"kind": "alertmanager", "url": "http://127.0.0.1:%d",
         "basic_user": "Aladdin", "basic_password": "open sesame"}""";
    a.send(Node.ADMIN, "PUT", NOC, body.formatted(webhook.getAddress().getPort()));
    a.send(Node.ADMIN, "POST", RULES, RULE);
    publish(0, 1);
    try (Alerter leader = leadWithoutRetries()) {
      // The example in RFC 7617.
      assertThat(headers.take()).isEqualTo("Basic QWxhZGRpbjpvcGVuIHNlc2FtZQ==");
    }
  }

  private void awaitDelivered(int firing) throws InterruptedException {
    awaitRules(
        rules -> rules.at("/0/firing").asInt() == firing && rules.at("/0/queued").asInt() == 0);
  }

  @Test
  void aRevisionOfACancelledQueryStillRaisesItsKey() throws Exception {
    a.send(Node.ADMIN, "POST", RULES, RULE);
    fleet.nowMs = Epochs.startMs(firstEpoch) + 100;
    assertThat(a.send(Node.ADMIN, "DELETE", "/v1/queries/q-1", null).number("last_epoch"))
        .isEqualTo(firstEpoch);
    try (Alerter leader = lead(a, true)) {
      a.publish(List.of(Samples.answer(1, firstEpoch, 0, "0-14", 0)));
      // Time to end the rule, if it does so.
      Thread.sleep(1_000);
      a.publish(List.of(Samples.answer(1, firstEpoch, 1, "0-15", 1)));

      assertThat(accepted.poll(30, TimeUnit.SECONDS).path("state").asText()).isEqualTo("firing");
      assertThat(accepted.poll(30, TimeUnit.SECONDS).path("state").asText()).isEqualTo("resolved");
      awaitRules(JsonNode::isEmpty);
    }
  }

  @Test
  void theRuleOfACancelledQueryEndsThoughItsLastEpochIsHeldOpen() throws Exception {
    fleet.heldEpoch = firstEpoch;
    a.send(Node.ADMIN, "POST", RULES, RULE);
    fleet.nowMs = Epochs.startMs(firstEpoch + 1) + 100;
    a.send(Node.ADMIN, "DELETE", "/v1/queries/q-1", null);
    try (Alerter leader = lead(a, true)) {
      publish(0, 1);
      accepted.take();
      a.publish(List.of(Samples.answer(1, firstEpoch + 1, 0, "0-14", 0)));
      passEpochs(20);

      JsonNode ended = accepted.poll(5, TimeUnit.SECONDS);
      assertThat(ended).as("the end of the alert").isNotNull();
      assertThat(ended.path("state").asText()).isEqualTo("resolved");

      a.publish(List.of(Samples.answer(1, firstEpoch + 1, 1, "0-15", 1)));
      for (String state : List.of("firing", "resolved")) {
        JsonNode late = accepted.poll(30, TimeUnit.SECONDS);
        assertThat(late.path("state").asText()).isEqualTo(state);
        assertThat(late.path("key")).isNotEqualTo(ended.path("key"));
      }
    }
  }

  @Test
  void theRuleOfACancelledQueryEndsThoughASwitchStaysAway() throws Exception {
    a.send(Node.ADMIN, "POST", RULES, RULE);
    fleet.nowMs = Epochs.startMs(firstEpoch + 1) + 100;
    a.send(Node.ADMIN, "DELETE", "/v1/queries/q-1", null);
    try (Alerter leader = lead(a, true)) {
      publish(0, 1);
      assertThat(accepted.poll(30, TimeUnit.SECONDS).path("state").asText()).isEqualTo("firing");
      a.publish(List.of(Samples.answer(1, firstEpoch + 1, 0, "0-14", 0)));
      passEpochs(20);

      assertThat(accepted.poll(30, TimeUnit.SECONDS).path("state").asText()).isEqualTo("resolved");
    }
  }

  @Test
  void aHealthyDestinationStaysUntilItsAlertsAreResolved() throws Exception {
    a.send(Node.ADMIN, "POST", RULES, RULE);
    try (Alerter leader = lead(a, false)) {
      publish(0, 1);
      assertThat(accepted.poll(30, TimeUnit.SECONDS)).isNotNull();
    }
    a.send(Node.ADMIN, "DELETE", RULES + "/a-1", null);
    assertThat(a.send(Node.ADMIN, "DELETE", NOC, null).status()).isEqualTo(409);

    try (Alerter leader = lead(a, true)) {
      awaitRules(JsonNode::isEmpty);
    }
    assertThat(accepted)
        .last()
        .satisfies(alert -> assertThat(alert.path("state").asText()).isEqualTo("resolved"));
    assertThat(a.send(Node.ADMIN, "DELETE", NOC, null).status()).isEqualTo(200);
  }

  @Test
  void aDestinationStaysWhileItMayHoldALeaseThatNoBackupEnds() throws Exception {
    String url = "http://127.0.0.1:" + webhook.getAddress().getPort() + "/secret";
    a.send(Node.ADMIN, "PUT", NOC, "{\"kind\": \"alertmanager\", \"url\": \"" + url + "\"}");
    a.send(Node.ADMIN, "POST", RULES, RULE);
    a.send(Node.ADMIN, "DELETE", RULES + "/a-1", null);
    assertThat(a.send(Node.ADMIN, "DELETE", NOC, null).status()).isEqualTo(409);
    try (Alerter leader = lead(a, true)) {
      awaitRules(JsonNode::isEmpty);
    }

    a.send(Node.ADMIN, "POST", RULES, RULE);
    AlertProgress.Builder firing =
        AlertProgress.newBuilder()
            .setRule(2)
            .setNextEpoch(firstEpoch + 1)
            .addTracks(AlertTrack.newBuilder().setKey("192.0.2.1").setFiring(true));
    Command saved =
        Command.newBuilder()
            .setAlertsDelivered(AlertsDelivered.newBuilder().addProgress(firing))
            .build();
    a.backend.log().append(saved.toByteArray(), Duration.ofSeconds(5)).join();
    assertThat(a.backend.state().alerts().firingCount()).isEqualTo(1);
    assertThat(a.backend.state().backup().getAlerts().getSentList()).isEmpty();
  }

  @Test
  void aDestinationThatAcceptsNothingCanBeRemoved() throws Exception {
    webhookStatus = 500;
    a.send(Node.ADMIN, "POST", RULES, RULE);
    try (Alerter leader = lead(a, true)) {
      publish(0, 1);
      awaitRules(rules -> !rules.path(0).path("trouble").asText("").isEmpty());
    }
    a.send(Node.ADMIN, "DELETE", RULES + "/a-1", null);

    assertThat(a.send(Node.ADMIN, "DELETE", NOC, null).status()).isEqualTo(200);
  }

  @Test
  void operatorsOwnTheirRulesAndSeeNoSecrets() {
    String ana = a.issue("\"owner\": \"ana\", \"role\": \"operator\"").text("token");
    String bo = a.issue("\"owner\": \"bo\", \"role\": \"operator\"").text("token");
    assertThat(a.send(ana, "GET", "/v1/alerts/destinations", null).raw().body())
        .doesNotContain("secret", "127.0.0.1");
    assertThat(a.get("/v1/alerts/destinations").raw().body())
        .contains("127.0.0.1")
        .doesNotContain("s3", "/secret");
    assertThat(put("file:///etc/passwd").text("field")).isEqualTo("url");
    assertThat(a.send(ana, "POST", RULES, RULE.replace("noc", "mine")).status()).isEqualTo(404);

    assertThat(a.send(ana, "POST", RULES, RULE).text("id")).isEqualTo("a-1");
    assertThat(b.send(ana, "POST", RULES, RULE).text("id")).isEqualTo("a-1");
    assertThat(a.send(bo, "DELETE", RULES + "/a-1", null).status()).isEqualTo(403);
    assertThat(a.send(Node.ADMIN, "DELETE", NOC, null).status()).isEqualTo(409);
    assertThat(a.send(ana, "DELETE", RULES + "/a-1", null).status()).isEqualTo(200);
    assertThat(a.send(Node.ADMIN, "DELETE", NOC, null).status()).isEqualTo(200);
    assertThat(b.get(RULES).json().path("rules")).isEmpty();
  }

  @Test
  void aNewLeaderRepeatsWhatWasNotSavedUnderTheSameIdAndNothingElse() throws InterruptedException {
    a.send(Node.ADMIN, "POST", RULES, RULE);
    publish(0, 1);
    JsonNode fired;
    webhookStatus = LOST_REPLY;
    try (Alerter first = leadWithoutRetries()) {
      fired = accepted.take();
    }
    webhookStatus = 200;
    try (Alerter second = lead(b, true)) {
      assertThat(accepted.take()).isEqualTo(fired);
      awaitDelivered(1);
      assertThat(a.get("/v1/alerts").json().path("alerts")).containsExactly(fired);
    }
    publish(1, 0);
    try (Alerter third = lead(a, true)) {
      JsonNode resolved = accepted.take();
      assertThat(resolved.path("state").asText()).isEqualTo("resolved");
      assertThat(resolved.path("incident")).isEqualTo(fired.path("incident"));
    }
  }

  @Test
  void aNewLeaderResolvesAnAlertWhoseAnswerIsPastRetention() throws InterruptedException {
    a.send(Node.ADMIN, "POST", RULES, RULE);
    publish(0, 1);
    JsonNode fired;
    try (Alerter first = lead(a, false)) {
      fired = accepted.take();
    }
    publish(1, 0);
    passEpochs(30);
    assertThat(a.backend.state().answers().oldestEpoch()).isGreaterThan(firstEpoch);
    a.send(Node.ADMIN, "DELETE", RULES + "/a-1", null);
    try (Alerter second = lead(b, true)) {
      awaitEnd();
    }
    assertThat(accepted).extracting(alert -> alert.path("state").asText()).endsWith("resolved");
    assertThat(accepted).allMatch(alert -> alert.path("incident").equals(fired.path("incident")));
  }

  @Test
  void anAlertThatWaitsPastRetentionIsStillDelivered() throws InterruptedException {
    webhookStatus = 503;
    a.send(Node.ADMIN, "POST", RULES, RULE);
    publish(0, 1);
    try (Alerter first = lead(a, true)) {
      awaitRules(rules -> rules.at("/0/trouble").asText().equals("it replied 503"));
      for (int epoch = 1; epoch <= 30; epoch++) {
        publish(epoch, epoch == 5 || epoch == 30 ? 1 : 0);
      }
      awaitRules(rules -> rules.at("/0/queued").asInt() == 5);
    }
    passEpochs(30);
    assertThat(a.backend.state().answers().oldestEpoch()).isGreaterThan(firstEpoch + 6);
    webhookStatus = 200;
    try (Alerter second = lead(b, true)) {
      awaitDelivered(1);
    }
    assertThat(accepted)
        .extracting(
            alert -> alert.path("epoch").asLong() - firstEpoch + " " + alert.path("state").asText())
        .containsSubsequence("0 firing", "1 resolved", "5 firing", "6 resolved", "30 firing");
  }

  @Test
  void anAlertIsResolvedThoughItsQueryHasBeenForgotten() throws InterruptedException {
    a.send(Node.ADMIN, "POST", RULES, RULE);
    publish(0, 1);
    JsonNode fired;
    try (Alerter first = lead(a, true)) {
      fired = accepted.take();
      awaitDelivered(1);
    }
    a.send(Node.ADMIN, "DELETE", "/v1/queries/q-1", null);
    passEpochs(60);
    assertThat(a.backend.state().queries().find(1)).isEmpty();
    try (Alerter second = lead(b, true)) {
      awaitEnd();
    }
    assertThat(accepted)
        .extracting(alert -> alert.path("state").asText())
        .containsExactly("resolved");
    assertThat(accepted.peek().path("key")).isEqualTo(fired.path("key"));
    assertThat(accepted.peek().path("incident")).isEqualTo(fired.path("incident"));
  }

  @Test
  void theListShowsWhatIsFiringNowThoughTheDestinationAcceptsNothing() throws InterruptedException {
    String ana = a.issue("\"owner\": \"ana\", \"role\": \"operator\"").text("token");
    webhookStatus = 500;
    a.send(ana, "POST", RULES, RULE);
    try (Alerter leader = lead(a, true)) {
      publish(0, 1);
      awaitRules(rules -> rules.at("/0/firing").asInt() == 1);
      publish(1, 2);
      awaitRules(rules -> rules.at("/0/firing").asInt() == 2);
      assertThat(b.send(ana, "GET", "/v1/alerts", null).json().path("alerts"))
          .hasSize(2)
          .allMatch(alert -> alert.path("undelivered").asBoolean())
          .allMatch(alert -> alert.path("since_epoch").asLong() == firstEpoch + 1);

      webhookStatus = 200;
      awaitRules(rules -> rules.at("/0/next_epoch").asLong() == firstEpoch + 2);
      awaitDelivered(2);
      assertThat(a.get("/v1/alerts").json().path("alerts"))
          .hasSize(2)
          .noneMatch(alert -> alert.has("undelivered"));
    }
  }

  @Test
  void aDestinationCannotBecomeOneThatWouldIgnoreItsRules() {
    a.send(Node.ADMIN, "POST", "/v1/queries", Node.QUERY.replace("dst_ip/24", "src_ip"));
    a.send(Node.ADMIN, "POST", RULES, RULE.replace("q-1", "q-2"));
    String body =
        "{\"kind\": \"flowspec\", \"url\": \"https://0.0.0.0:"
            + webhook.getAddress().getPort()
            + "\"}";

    assertThat(a.send(Node.ADMIN, "PUT", NOC, body).text("detail"))
        .contains("the rule a-1 on q-2 could get no routes from noc");
    assertThat(a.send(Node.ADMIN, "PUT", NOC, body.replace("https", "http")).text("field"))
        .isEqualTo("url");
  }

  @Test
  void aBearerTokenIsKeptOnlyForTheSameServer() {
    String url = "http://127.0.0.1:" + webhook.getAddress().getPort() + "/moved";
    String body = "{\"kind\": \"webhook\", \"keep_bearer_token\": true, \"url\": \"" + url + "\"}";

    assertThat(a.send(Node.ADMIN, "PUT", NOC, body).text("has_bearer_token")).isEqualTo("true");
    assertThat(a.send(Node.ADMIN, "PUT", NOC, body.replace("127.0.0.1", "localhost")).text("field"))
        .isEqualTo("bearer_token");
  }

  /** A request may take two epochs, so each must carry more than that. */
  @Test
  void oneRequestCatchesUpOnManyEpochsAmongManyOtherAnswers() throws InterruptedException {
    int queries = 60;
    for (int query = 2; query <= queries; query++) {
      a.submit();
    }
    a.send(Node.ADMIN, "POST", RULES, RULE);
    int epochs = 12;
    for (int epoch = 0; epoch < epochs; epoch++) {
      publish(epoch, 1);
      List<Answer> others = new ArrayList<>();
      for (int revision = 0; revision < 16; revision++) {
        for (int query = 2; query <= queries; query++) {
          others.add(Samples.answer(query, firstEpoch + epoch, revision, "0-" + revision, 0));
        }
      }
      a.publish(others);
    }
    assertThat(a.backend.state().answers().lastPosition()).isGreaterThan(10_000);

    try (Alerter leader = lead(a, true)) {
      for (int alerts = 0; alerts < 2 * epochs - 1; alerts++) {
        accepted.take();
      }
    }
    assertThat(requests).hasValue(1);
  }

  private void awaitEnd() throws InterruptedException {
    while (!b.backend.state().alerts().rules().isEmpty()) {
      Thread.sleep(20);
    }
  }

  @Test
  void aDestinationThatWasDownGetsEverythingInOrderEvenOfARemovedRule()
      throws InterruptedException {
    webhookStatus = 503;
    a.send(Node.ADMIN, "POST", RULES, RULE);
    try (Alerter leader = lead(a, true)) {
      publish(0, 1);
      awaitRules(rules -> rules.at("/0/trouble").asText().equals("it replied 503"));
      publish(1, 0);
      publish(2, 1);
      a.send(Node.ADMIN, "DELETE", RULES + "/a-1", null);
      webhookStatus = 200;
      awaitRules(JsonNode::isEmpty);
    }
    assertThat(accepted)
        .extracting(
            alert -> alert.path("epoch").asLong() - firstEpoch + " " + alert.path("state").asText())
        .containsExactly("0 firing", "1 resolved", "2 firing", "2 resolved");
  }
}
