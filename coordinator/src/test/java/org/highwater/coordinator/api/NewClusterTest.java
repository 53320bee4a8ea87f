package org.highwater.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.coordinator.api.Node.ADMIN;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.highwater.admission.decision.Proposal;
import org.highwater.coordinator.api.Node.Response;
import org.highwater.core.budget.Verdict;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.Query;
import org.highwater.core.time.Epochs;
import org.highwater.state.machine.Samples;
import org.highwater.state.message.Caller;
import org.highwater.state.model.AdmissionCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the API says before and after a forced start's cluster begins. */
class NewClusterTest extends TwoNodes {
  private static final long DAY_MS = 86_400_000;
  private static final String CLUSTER = "Highwater-Cluster";

  @Test
  void everyReplyNamesItsClusterAndARequestForAnotherIsNotLookedAt() {
    String own = a.log().cluster;
    assertThat(a.get("/v1/status").text("cluster")).isEqualTo(own);
    assertThat(
            List.of(a.get("/readyz"), a.get("/v1/absent"), a.send("false", "GET", "/v1/me", null)))
        .allMatch(reply -> own.equals(reply.header(CLUSTER)));

    Response refused =
        a.send(ADMIN, "POST", "/v1/queries", Node.QUERY, CLUSTER, "0123456789abcdef");

    assertThat(refused.status()).isEqualTo(421);
    assertThat(refused.text("cluster")).isEqualTo(own);
    assertThat(a.send(ADMIN, "GET", "/v1/queries", null, CLUSTER, own).json().get("queries"))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {-DAY_MS, -60_000, 0, 300_000, DAY_MS})
  void theFoundersClockNamesNoEpoch(long aheadMs) {
    String cancelled = "/v1/queries/" + a.submit().text("id");
    long kept = a.submit().number("first_epoch");
    a.publish(List.of(Samples.answer(2, kept, 0, "0-15")));
    passEpochs(4);
    fleet.knowsTime = false;
    fleet.nowMs += aheadMs;
    a.found();
    passEpochs(6);
    assertThat(
            List.of(
                a.get("/readyz"),
                a.send(Node.FOUNDER, "GET", "/v1/queries", null),
                a.send(Node.FOUNDER, "POST", "/v1/queries", Node.QUERY),
                a.send(Node.FOUNDER, "PUT", "/v1/lists/new", list("one")),
                a.send(Node.FOUNDER, "DELETE", cancelled, null)))
        .allMatch(reply -> reply.status() == 503 && reply.text("detail").contains("clocks"));

    fleet.nowMs -= aheadMs;
    fleet.knowsTime = true;
    a.periodicCommands.run();
    assertThat(a.get("/readyz").status()).isEqualTo(200);
    a.beginAt(fleet.nowMs);

    long first = a.backend.state().firstUnpublishedEpoch();
    assertThat(
            List.of(
                first,
                a.submit().number("first_epoch"),
                a.send(ADMIN, "PUT", "/v1/lists/new", list("one")).number("first_epoch"),
                a.send(ADMIN, "DELETE", cancelled, null).number("last_epoch")))
        .allSatisfy(this::assertIsSoon);
    assertThat(a.get("/v1/queries/q-2/answers/" + kept).status()).isEqualTo(200);
    assertThat(a.get("/v1/queries/q-2/answers/" + (first - 1)).status()).isEqualTo(410);
    assertThat(a.get("/v1/queries/q-2/answers/" + first).status()).isEqualTo(404);
  }

  /** O-814. */
  @Test
  void theFleetCanBeChangedBeforeTheClusterBegins() {
    fleet.knowsTime = false;
    a.found();
    assertThat(a.send(Node.FOUNDER, "PUT", "/v1/devices/9000", null).status()).isEqualTo(200);
    assertThat(a.send(Node.FOUNDER, "DELETE", "/v1/devices/0-8999", null).text("enrolled"))
        .isEqualTo("9000");
    assertThat(a.get("/readyz").status()).isEqualTo(503);
  }

  /**
   * No node can tell this from a start at that earlier time, so only the id keeps the two apart.
   */
  @Test
  void anEpochThatIsPublishedAgainAfterAllClocksWentBackIsAnotherClusters() throws IOException {
    long epoch = a.submit().number("first_epoch") + 21;
    a.backend.state().saveTo(directory.resolve("survivor"));
    passEpochs(24);
    a.publish(List.of(Samples.answer(1, epoch, 0, "0-15")));
    String path = "/v1/queries/q-1/answers/" + epoch;
    String old = a.get(path).text("cluster");

    a.backend.state().loadFrom(directory.resolve("survivor"));
    fleet.nowMs -= 24 * Epochs.LENGTH_MS;
    a.found();
    a.beginAt(fleet.nowMs);
    passEpochs(24);
    a.publish(List.of(Samples.answer(1, epoch, 0, "3")));

    assertThat(a.get(path).text("cluster")).isEqualTo(a.log().cluster).isNotEqualTo(old);
    assertThat(a.send(ADMIN, "GET", path, null, CLUSTER, old).status()).isEqualTo(421);
  }

  @Test
  void whatTheOldClustersFastClockSavedBeginsInTimeAndItsRetryIsTheSame() {
    a.send(ADMIN, "PUT", "/v1/lists/old", list("one"));
    fleet.nowMs += DAY_MS;
    a.send(ADMIN, "PUT", "/v1/lists/old", list("two"));
    a.send(ADMIN, "PUT", "/v1/lists/new", list("one"));
    Response added = submitWithKey();
    a.found();
    fleet.nowMs -= DAY_MS;
    a.beginAt(fleet.nowMs);

    long firstEpoch = a.get("/v1/queries/" + added.text("id")).number("first_epoch");
    assertIsSoon(firstEpoch);
    assertThat(a.backend.state().firstUnpublishedEpoch()).isEqualTo(firstEpoch);
    assertThat(submitWithKey().raw().body()).isEqualTo(added.raw().body());
    assertThat(a.backend.state().catalog().plan().lists())
        .filteredOn(list -> list.isActiveIn(firstEpoch))
        .extracting(list -> list.name() + " " + list.number())
        .containsExactly("old 2", "new 1");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 20_000})
  void aQueryThatWasPendingIsAnsweredFromItsFirstEpoch(long deliveredAfterMs) {
    Query query = QueryJson.parse(Node.QUERY.getBytes(StandardCharsets.UTF_8));
    Verdict verdict =
        a.backend.admissionWithFreshStats().assess(Proposal.of(query), a.backend.state().catalog());
    a.backend
        .submitter()
        .request(
            AdmissionCodec.submit(query, (Verdict.Admitted) verdict, "k", 0)
                .setAwaitsSwitches(true),
            Caller.newBuilder().setToken(a.get("/v1/me").text("id")))
        .join();
    a.found();
    // Late in an epoch, so that the next one is closed too.
    fleet.nowMs = Epochs.closeMs(Epochs.at(fleet.nowMs + 60_000)) + 4_000;
    a.beginAt(fleet.nowMs);
    fleet.nowMs += deliveredAfterMs;
    a.backend.confirmer().run();

    long first = submitWithKey().number("first_epoch");
    assertIsSoon(first);
    assertThat(a.backend.state().firstUnpublishedEpoch()).isEqualTo(first);
    a.publish(List.of(Samples.answer(1, first, 0, "0-15")));
    assertThat(a.get("/v1/queries/q-1/answers/" + first).status()).isEqualTo(200);
  }

  @Test
  void onlyTheClusterThatPublishedAnAnswerRevisesIt() {
    long epoch = a.submit().number("first_epoch");
    fleet.nowMs = Epochs.closeMs(epoch) + 100;
    a.publish(List.of(Samples.answer(1, epoch, 0, "2-15")));
    fleet.nowMs += 3_000;
    a.publish(List.of(Samples.answer(1, epoch, 1, "1-15")));
    String old = a.log().cluster;
    a.found();
    a.beginAt(fleet.nowMs);
    a.publish(List.of(Samples.answer(1, epoch, 2, "0-15")));

    Response latest = a.get("/v1/queries/q-1/answers/" + epoch + "?revision=latest");
    assertThat(latest.number("revision")).isEqualTo(1);
    assertThat(latest.text("cluster")).isEqualTo(old);
  }

  @Test
  void aClusterThatWasFormedAndRanIdleByAFastClockBeginsItsQueriesInTime() throws IOException {
    fleet.nowMs += DAY_MS;
    try (Node fresh = new Node(directory, "fresh", new ArrayList<>(), fleet, PLAIN)) {
      fresh.periodicCommands.run();
      fleet.nowMs -= DAY_MS;
      assertIsSoon(fresh.submit().number("first_epoch"));
    }
  }

  /** L-972. */
  @Test
  void aSoleVoterSaysThatTheFewSwitchesWhichItHearsAreAhead() {
    fleet.fewSwitchesAheadMs = 25_000;
    assertThat(a.get("/v1/status").json().path("troubles")).as("once it has begun").isEmpty();

    fleet.knowsTime = false;
    a.found();
    assertThat(a.get("/readyz").text("detail")).contains("25000 ms ahead of the sole voter");
  }

  /** L-972. */
  @Test
  void theStatusOfARestoredSoleVoterNamesTheFewSwitchesThatAreAhead() throws IOException {
    a.submit();
    String backup = a.get("/v1/backup").raw().body();
    fleet.hasHeardSwitchClocks = false;
    try (Node fresh = new Node(directory, "fresh", new ArrayList<>(), fleet, PLAIN)) {
      fresh.log().leader = "fresh";
      fresh.send(ADMIN, "POST", "/v1/restore", backup);
      fleet.fewSwitchesAheadMs = 25_000;
      assertThat(fresh.get("/v1/status").json().path("troubles").toString())
          .contains("25000 ms ahead of the sole voter");
    }
  }

  /** The restore is what enrols the switches, so until then the sole voter is its own witness. */
  @Test
  void aBackupThatASoleFastClockRestoresThroughTheApiBeginsOnceThatIsPutRight() throws IOException {
    a.submit();
    String backup = a.get("/v1/backup").raw().body();
    fleet.hasHeardSwitchClocks = false;
    try (Node fresh = new Node(directory, "fresh", new ArrayList<>(), fleet, PLAIN)) {
      fresh.log().leader = "fresh";
      fleet.nowMs += DAY_MS;
      fresh.send(ADMIN, "POST", "/v1/restore", backup);
      fleet.nowMs -= DAY_MS;
      fleet.hasHeardSwitchClocks = true;
      for (int second = 0; second < 4; second++, fleet.nowMs += 1_000) {
        fresh.periodicCommands.run();
      }
      assertIsSoon(fresh.backend.state().firstUnpublishedEpoch());
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {-DAY_MS, 0, 300_000, DAY_MS})
  void aRestoreByOneClockFixesNoEpochUntilAnotherIsHeard(long aheadMs) throws IOException {
    a.send(ADMIN, "PUT", "/v1/lists/old", list("one"));
    a.submit();
    String backup = a.get("/v1/backup").raw().body();
    fleet.hasHeardSwitchClocks = false;
    fleet.nowMs += aheadMs;
    try (Node fresh = new Node(directory, "fresh", new ArrayList<>(), fleet, PLAIN)) {
      fresh.log().leader = "fresh";
      Response restored = fresh.send(ADMIN, "POST", "/v1/restore", backup);
      assertThat(restored.text("provisional")).isEqualTo("true");
      long told = restored.number("first_epoch");
      for (int epoch = 0; epoch < 20; epoch++, fleet.nowMs += Epochs.LENGTH_MS) {
        fresh.periodicCommands.run();
      }
      assertThat(
              List.of(
                  fresh.submit(),
                  fresh.send(ADMIN, "DELETE", "/v1/queries/q-1", null),
                  fresh.send(ADMIN, "PUT", "/v1/lists/new", list("one"))))
          .allMatch(reply -> reply.status() == 503 && reply.text("detail").contains("clock"));
      assertThat(fresh.get("/readyz").status()).isEqualTo(200);
      assertThat(fresh.get("/v1/queries").json().get("queries")).hasSize(1);
      assertThat(fresh.issue("\"owner\": \"ann\", \"role\": \"viewer\"").status()).isEqualTo(201);

      fleet.nowMs -= aheadMs;
      fleet.hasHeardSwitchClocks = true;
      fresh.periodicCommands.run();

      long next = fresh.backend.state().firstUnpublishedEpoch();
      if (aheadMs == 0) {
        assertThat(next).isEqualTo(told);
      } else {
        assertIsSoon(next);
      }
      assertThat(fresh.get("/v1/queries/q-1").number("first_epoch")).isLessThanOrEqualTo(next);
      assertThat(fresh.backend.state().catalog().plan().list("old", next)).isPresent();
      assertIsSoon(fresh.submit().number("first_epoch"));
      fresh.publish(List.of(Samples.answer(1, next, 0, "0-15")));
      assertThat(fresh.get("/v1/queries/q-1/answers/" + next).status()).isEqualTo(200);
    }
  }

  @Test
  void aBackupThatRevokesTheFirstTokenNeedsAnotherToRestoreIt() throws IOException {
    String lasting = "\"owner\": \"second\", \"role\": \"administrator\", \"never_expires\": true";
    String first = a.get("/v1/me").text("id");
    String second = a.issue(lasting).text("token");
    a.send(second, "DELETE", "/v1/tokens/" + first, null);
    String backup = a.send(second, "GET", "/v1/backup", null).raw().body();
    try (Node fresh = new Node(directory, "fresh", new ArrayList<>(), fleet, PLAIN)) {
      assertThat(fresh.send(ADMIN, "POST", "/v1/restore", backup).status()).isEqualTo(409);
      String third = fresh.issue(lasting).text("token");
      assertThat(fresh.send(third, "POST", "/v1/restore", backup).status()).isEqualTo(200);
      assertThat(fresh.get("/v1/me").status()).isEqualTo(401);
      assertThat(fresh.send(second, "GET", "/v1/me", null).text("detail")).contains("suspended");
    }
  }

  private void assertIsSoon(long epoch) {
    assertThat(epoch - Epochs.at(fleet.nowMs)).isBetween(0L, 2L);
  }

  private Response submitWithKey() {
    return a.send(ADMIN, "POST", "/v1/queries", Node.QUERY, "Idempotency-Key", "k");
  }

  private static String list(String label) {
    return "{\"entries\": {\"203.0.112.0/22\": \"" + label + "\"}}";
  }
}
