package org.highwater.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.coordinator.api.Node.ADMIN;
import static org.highwater.coordinator.api.Node.QUERY;
import static org.highwater.state.machine.Samples.answer;

import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.highwater.admission.decision.Admission;
import org.highwater.admission.decision.Proposal;
import org.highwater.coordinator.api.Node.Response;
import org.highwater.coordinator.api.call.Json;
import org.highwater.core.budget.Verdict;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.json.AnswerJson;
import org.highwater.core.query.Query;
import org.highwater.core.time.Epochs;
import org.highwater.language.QueryText;
import org.highwater.wire.codec.TrafficStatsCodec;
import org.highwater.wire.message.StatsMessage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class QueriesTest extends TwoNodes {
  private static final String TEXT =
      "SELECT src_ip HAVING COUNT(DISTINCT dst_ip) > 2000 WITHIN 25%";

  @Test
  void aFieldNameThatIsTooLongToKeepIsNotRead() {
    String body = "{\"" + "x".repeat(2_000) + "\": 1}";
    assertThat(a.send(ADMIN, "POST", "/v1/queries", body).text("detail")).contains("Name length");
  }

  @Test
  void aRetryGetsTheSame201AnywhereEvenAfterACancel() {
    Response first = a.send(ADMIN, "POST", "/v1/queries", QUERY, "Idempotency-Key", "k");
    assertThat(first.status()).isEqualTo(201);
    passEpochs(3);
    Response behind = b.send(ADMIN, "POST", "/v1/queries", QUERY, "Idempotency-Key", "k");
    Response cancelled = a.send(ADMIN, "DELETE", first.header("Location"), null);
    Response later = a.send(ADMIN, "POST", "/v1/queries", QUERY, "Idempotency-Key", "k");
    assertThat(behind.raw().body()).isEqualTo(first.raw().body()).isEqualTo(later.raw().body());

    passEpochs(3);
    assertThat(b.send(ADMIN, "DELETE", "/v1/queries/q-1", null).json()).isEqualTo(cancelled.json());
    assertThat(b.get("/v1/queries").json().get("queries")).hasSize(1);
    assertThat(b.get("/v1/queries?state=standing").json().get("queries")).isEmpty();
    assertThat(b.get("/v1/queries/q-1").text("state")).isEqualTo("cancelled");
    String other = QUERY.replace("0.2", "0.3");
    assertThat(a.send(ADMIN, "POST", "/v1/queries", other, "Idempotency-Key", "k").status())
        .isEqualTo(409);
  }

  @Test
  @Timeout(60)
  void aRetryOfWhatWasSavedDoesNotWaitForStatistics() throws InterruptedException {
    Response first = a.send(ADMIN, "POST", "/v1/queries", QUERY, "Idempotency-Key", "k");
    long open = Epochs.at(fleet.nowMs) + 1;
    StatsMessage.Builder busy = StatsMessage.newBuilder().setEpoch(open - 2).setRecords(1_000);
    fleet.fixedStats =
        List.of(
            TrafficStatsCodec.decode(busy.setDevice(0).build()),
            TrafficStatsCodec.decode(busy.setDevice(1).build()));
    fleet.nowMs = Epochs.startMs(open);
    while (a.backend.admission().whenTrafficIsKnown().isDone()) {
      Thread.sleep(10);
    }
    Future<?> ofANewQuery = a.backend.admission().whenTrafficIsKnown();

    Response retry = a.send(ADMIN, "POST", "/v1/queries", QUERY, "Idempotency-Key", "k");

    assertThat(retry.raw().body()).isEqualTo(first.raw().body());
    assertThat(ofANewQuery).as("a wait that began before the retry").isNotDone();
  }

  @Test
  void aLostReplyIsRetriedWithoutSavingTwiceAndTwoAreA503() {
    a.log().repliesToLose = 1;
    assertThat(a.submit().text("id")).isEqualTo("q-1");
    assertThat(b.get("/v1/queries").json().get("queries")).hasSize(1);
    a.log().repliesToLose = 2;
    Response unknown = a.submit();
    assertThat(unknown.status()).isEqualTo(503);
    assertThat(unknown.text("detail")).contains("not known whether");
  }

  @Test
  void aCoordinatorThatIsBehindNeverSays404() {
    long epoch = a.submit().number("first_epoch");
    String path = "/v1/queries/q-1/answers/";
    a.publish(List.of(answer(1, epoch, 0, "0-14")));
    assertThat(b.get(path + epoch).raw().body().getBytes(StandardCharsets.UTF_8))
        .isEqualTo(AnswerJson.write(answer(1, epoch, 0, "0-14"), MemoryLog.CLUSTER));
    assertThat(b.get(path + (epoch + 1)).status()).isEqualTo(404);
    assertThat(b.get("/v1/queries/q-2").status()).isEqualTo(404);

    b.log().cutOff = true;
    a.publish(List.of(answer(1, epoch + 1, 0, "0-14")));
    a.submit();
    assertThat(b.get(path + epoch).status()).isEqualTo(200);
    assertThat(
            List.of(
                b.get(path + (epoch + 1)),
                b.get(path + epoch + "?revision=latest"),
                b.get("/v1/queries/q-2/answers/" + epoch),
                b.get("/v1/queries"),
                b.get("/v1/devices"),
                b.get("/v1/devices/0"),
                b.get("/readyz"),
                b.submit()))
        .allSatisfy(response -> assertThat(response.status()).isEqualTo(503));
    assertThat(b.get("/v1/status").text("waiting_for")).isEqualTo("a majority");
  }

  @Test
  void aCoordinatorThatReachesNoMajorityForMergesIsNotReady() {
    assertThat(a.get("/readyz").status()).isEqualTo(200);
    fleet.hasMajority = false;
    assertThat(a.get("/readyz").status()).isEqualTo(503);
    assertThat(a.get("/readyz").text("detail")).contains("peer ports");
    assertThat(a.get("/v1/queries").status()).isEqualTo(200);
  }

  @Test
  void nothingTakesItsTimeFromACoordinatorsOwnClock() {
    a.submit();
    long trueMs = fleet.nowMs;
    fleet.knowsTime = false;
    fleet.nowMs += 86_400_000;
    a.periodicCommands.run();
    assertThat(a.send(ADMIN, "DELETE", "/v1/queries/q-1", null).status()).isEqualTo(503);
    assertThat(a.backend.state().backup().getTakenAtMs()).isEqualTo(trueMs);
    assertThat(a.send(ADMIN, "DELETE", "/v1/coordinators/gone", null).status()).isEqualTo(200);

    fleet.nowMs = trueMs + 5_000;
    fleet.knowsTime = true;
    a.periodicCommands.run();
    assertThat(a.backend.state().backup().getTakenAtMs()).isEqualTo(fleet.nowMs);
    assertThat(a.send(ADMIN, "DELETE", "/v1/queries/q-1", null).number("last_epoch"))
        .isEqualTo(Epochs.at(fleet.nowMs));
  }

  /** Answers are checked against the time of the fleet's last change, which never falls. */
  @Test
  void aRevocationTakesNoTimeFromACoordinatorsOwnClock() throws IOException {
    passEpochs(1);
    long trueMs = fleet.nowMs;
    fleet.knowsTime = false;
    fleet.nowMs += 86_400_000;
    assertThat(a.revoke("0A:FF").status()).isEqualTo(200);
    assertThat(a.backend.state().catalog().fleetChangedMs()).isBetween(trueMs, trueMs + 10);
    assertThat(a.backend.state().backup().getTakenAtMs()).isEqualTo(trueMs);
  }

  /** L-602. */
  @Test
  void aTokenThatHasNotExpiredWorksWhileTheVotersMayBeFast() {
    String body = "{\"owner\":\"ana\",\"role\":\"viewer\",\"expires_in_seconds\":60}";
    String token = a.send(ADMIN, "POST", "/v1/tokens", body).text("token");
    fleet.knowsTime = false;
    fleet.awaitsSwitchClocks = true;
    assertThat(a.send(token, "GET", "/v1/queries", null).status()).isEqualTo(200);
    fleet.nowMs += 60_000;
    assertThat(a.send(token, "GET", "/v1/queries", null).status()).isEqualTo(503);

    // T-703: once a tick has passed its expiry, no slow clock revives it.
    fleet.knowsTime = true;
    a.periodicCommands.run();
    fleet.knowsTime = false;
    fleet.nowMs -= 60_000;
    assertThat(a.send(token, "GET", "/v1/queries", null).status()).isEqualTo(503);
  }

  /** L-25. */
  @Test
  void nothingIsCalledAbsentWhileTheSwitchesMayKnowOfIt() {
    long epoch = a.submit().number("first_epoch");
    List<String> paths = List.of("", "/q-1", "/q-2", "/q-1/answers/" + epoch);
    fleet.mayKnowOfMore = true;
    assertThat(paths).map(path -> a.get("/v1/queries" + path).status()).containsOnly(503);
    fleet.mayKnowOfMore = false;
    assertThat(paths)
        .map(path -> a.get("/v1/queries" + path).status())
        .containsExactly(200, 200, 404, 404);
  }

  /** K-47. */
  @Test
  void whileClocksDisagreeOnlyWhatNamesAnEpochWaits() {
    a.submit();
    fleet.knowsTime = false;
    fleet.disagreementMs = 10_000;
    assertThat(a.send(ADMIN, "DELETE", "/v1/queries/q-1", null).status()).isEqualTo(503);
    assertThat(a.send(ADMIN, "DELETE", "/v1/devices/1", null).status()).isEqualTo(200);
    String body = "{\"owner\":\"ana\",\"role\":\"viewer\",\"expires_in_seconds\":60}";
    String token = a.send(ADMIN, "POST", "/v1/tokens", body).text("token");
    assertThat(a.send(token, "GET", "/v1/queries", null).status()).isEqualTo(200);
    fleet.nowMs += 55_000;
    assertThat(a.send(token, "GET", "/v1/queries", null).status()).isEqualTo(503);
    fleet.nowMs += 5_000;
    assertThat(a.send(token, "GET", "/v1/queries", null).status()).isEqualTo(401);

    a.periodicCommands.run();
    assertThat(a.backend.state().backup().getTakenAtMs()).as("a tick").isEqualTo(fleet.nowMs);
  }

  @Test
  void noTokenExpiresOrLivesOnByACoordinatorsOwnClock() {
    String body = "{\"owner\":\"ana\",\"role\":\"viewer\",\"expires_in_seconds\":60}";
    String token = a.send(ADMIN, "POST", "/v1/tokens", body).text("token");
    long trueMs = fleet.nowMs;
    fleet.knowsTime = false;
    fleet.nowMs += 86_400_000;
    assertThat(a.send(token, "GET", "/v1/queries", null).status()).isEqualTo(503);
    assertThat(a.send(ADMIN, "GET", "/v1/queries", null).status()).isEqualTo(200);

    // The cluster's time becomes known while the request waits for it.
    fleet.afterDenyingTime =
        () -> {
          fleet.nowMs = trueMs;
          fleet.knowsTime = true;
        };
    assertThat(a.send(ADMIN, "POST", "/v1/tokens", body).status()).isIn(201, 503);
    assertThat(a.backend.state().tokens().all())
        .allMatch(each -> each.getExpiresAtMs() <= trueMs + 60_000);
    fleet.afterDenyingTime.run();
    assertThat(a.send(token, "GET", "/v1/queries", null).status()).isEqualTo(200);
  }

  @Test
  void revisionsHistoryAndRetention() {
    long epoch = a.submit().number("first_epoch");
    String path = "/v1/queries/q-1/answers";
    a.publish(
        List.of(
            answer(1, epoch, 0, "0-14"),
            answer(1, epoch + 1, 0, "0-15"),
            answer(1, epoch, 1, "0-15")));
    assertThat(b.get(path + "/" + epoch).number("revision")).isZero();
    assertThat(b.get(path + "/" + epoch + "?revision=latest").number("revision")).isOne();
    assertThat(b.get(path + "/" + epoch + "?revision=2").status()).isEqualTo(404);
    assertThat(b.get(path + "/" + epoch + "?revision=-1").text("field")).isEqualTo("revision");
    assertThat(b.get(path + "?revision=latest").json().findValuesAsText("revision"))
        .containsExactly("1", "0");
    assertThat(b.get(path + "?from_epoch=0&to_epoch=" + epoch).json().get("answers")).hasSize(1);

    passEpochs(20);
    b.log().applyAll();
    assertThat(b.get(path + "/" + epoch).status()).isEqualTo(410);
  }

  @Test
  void aCancelThatIsRepeatedPastRetentionSaysSo() {
    a.submit();
    assertThat(a.send(ADMIN, "DELETE", "/v1/queries/q-1", null, "Idempotency-Key", "k").status())
        .isEqualTo(200);
    passEpochs(60);
    assertThat(a.get("/v1/queries/q-1").status()).isEqualTo(410);
    assertThat(a.send(ADMIN, "DELETE", "/v1/queries/q-1", null, "Idempotency-Key", "k").status())
        .isEqualTo(410);
  }

  @Test
  void takesTextAndPointsAtItsMistakes() throws Exception {
    Response plain = a.send(ADMIN, "POST", "/v1/queries", TEXT, "Content-Type", "text/plain");
    assertThat(plain.json().at("/query/measure/distinct/0").asText()).isEqualTo("dst_ip");
    String wrapped = Json.object().put("text", TEXT).put("name", "wide").toString();
    Response explained = a.send(ADMIN, "POST", "/v1/queries/explain", wrapped);
    assertThat(explained.text("verdict")).isEqualTo("fits");
    assertThat(explained.json().at("/query/name").asText()).isEqualTo("wide");
    assertThat(a.get("/v1/queries").json().get("queries")).hasSize(1);

    String typo = TEXT.replace("src_ip", "src_pi");
    Response wrong = a.send(ADMIN, "POST", "/v1/queries", typo, "Content-Type", "text/plain");
    assertThat(wrong.number("column")).isEqualTo(8);
    assertThat(wrong.text("suggestion")).contains("src_ip");
  }

  /** The fleet's time stands still, so no routine refresh of admission's snapshot comes. */
  @Test
  void aSwitchThatBeginsToSampleIsKnownBeforeTheNextRoutineRefresh() throws InterruptedException {
    String text = Json.object().put("text", TEXT).toString();
    assertThat(a.send(ADMIN, "POST", "/v1/queries/explain", text).text("verdict"))
        .isEqualTo("fits");

    fleet.samplingRate = 1_024;
    while (a.send(ADMIN, "POST", "/v1/queries/explain", text).text("verdict").equals("fits")) {
      Thread.sleep(50);
    }
    assertThat(a.send(ADMIN, "POST", "/v1/queries", text).text("detail"))
        .contains("1 packet in 1,024");
  }

  /** The thread that refreshes the snapshot is held up for good, as soon as it reads the plan. */
  @Test
  void aSwitchThatBeginsToSampleIsKnownWithinAnEpochHoweverLongARefreshTakes()
      throws InterruptedException {
    Query query = QueryText.parse(TEXT);
    Catalog catalog = a.backend.state().catalog();
    AtomicBoolean slow = new AtomicBoolean();
    CountDownLatch heldUp = new CountDownLatch(1);
    CompletableFuture<Catalog> later = new CompletableFuture<>();
    Supplier<Catalog> slowly =
        () -> {
          if (!slow.get()) {
            return catalog;
          }
          heldUp.countDown();
          return later.join();
        };
    try (Admission admission =
        Admission.start(a.backend.config().admission(), fleet, slowly, () -> false)) {
      assertThat(admission.awaitSnapshot()).isTrue();
      slow.set(true);
      heldUp.await();
      assertThat(admission.assess(Proposal.of(query), catalog))
          .isInstanceOf(Verdict.Admitted.class);

      fleet.samplingRate = 1_024;
      assertThat(
              withinAnEpoch(
                      Verdict.Refused.class, () -> admission.assess(Proposal.of(query), catalog))
                  .detail())
          .contains("1 packet in 1,024");
      fleet.samplingRate = 1;
      withinAnEpoch(Verdict.Admitted.class, () -> admission.assess(Proposal.of(query), catalog));
    } finally {
      later.complete(catalog);
    }
  }

  private static <V extends Verdict> V withinAnEpoch(Class<V> kind, Supplier<Verdict> verdict)
      throws InterruptedException {
    for (int ms = 0; ms < Epochs.LENGTH_MS && !kind.isInstance(verdict.get()); ms += 50) {
      Thread.sleep(50);
    }
    Verdict last = verdict.get();
    assertThat(last).isInstanceOf(kind);
    return kind.cast(last);
  }

  @Test
  void aRefusalNamesItsBudgetAndItsOffersAreThenAdmitted() {
    String greedy = QUERY.replace("0.05", "1e-7").replace("0.2", "0.01");
    Response refused = a.send(ADMIN, "POST", "/v1/queries", greedy);
    assertThat(refused.status()).isEqualTo(422);
    assertThat(refused.text("budget")).isNotEmpty();
    assertThat(b.send(ADMIN, "POST", "/v1/queries/explain", greedy).text("verdict"))
        .isEqualTo("does_not_fit");
    assertThat(b.get("/v1/queries").json().get("queries")).isEmpty();

    String offered = refused.json().at("/offer/with_threshold/query").toString();
    assertThat(b.send(ADMIN, "POST", "/v1/queries", offered).status()).isEqualTo(201);
  }

  @Test
  void evenWhatIsNotAValidUrlGetsAProblemDocument() throws IOException {
    for (String target :
        List.of("/v1/queries/%zz", "/v1/queries?state=%zz", "/" + "x".repeat(33_000), "*")) {
      try (Socket socket = new Socket("127.0.0.1", a.port())) {
        String request = "GET " + target + " HTTP/1.1\r\nHost: h\r\nConnection: close\r\n\r\n";
        socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
        assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
            .contains(" 400 ", "application/problem+json");
      }
    }
  }

  @Test
  void badRequestsGetProblemDocuments() {
    assertThat(a.send(ADMIN, "POST", "/v1/queries", QUERY.replace("0.2", "1")).text("field"))
        .isEqualTo("epsilon");
    for (String body : List.of("", "{", "[]", "null", "{\"text\": 1}")) {
      assertThat(a.send(ADMIN, "POST", "/v1/queries", body).status()).as(body).isEqualTo(400);
    }
    String form = "application/x-www-form-urlencoded";
    assertThat(a.send(ADMIN, "POST", "/v1/queries", QUERY, "Content-Type", form).status())
        .isEqualTo(201);
    assertThat(a.send(ADMIN, "POST", "/v1/queries", " ".repeat(500_000)).status()).isEqualTo(413);
    assertThat(a.send(ADMIN, "PUT", "/v1/queries", "").header("Allow")).isEqualTo("POST, GET");
    assertThat(a.send(ADMIN, "DELETE", "/v1/queries/nothing", null).status()).isEqualTo(404);
    assertThat(a.get("/v1/nothing").status()).isEqualTo(404);
  }
}
