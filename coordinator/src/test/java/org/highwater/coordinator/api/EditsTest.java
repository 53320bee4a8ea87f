package org.highwater.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.coordinator.api.Node.ADMIN;
import static org.highwater.coordinator.api.Node.QUERY;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.highwater.coordinator.api.Node.Response;
import org.highwater.core.time.Epochs;
import org.highwater.state.machine.Samples;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Edits, names and offers within a quota, through the API. */
class EditsTest extends TwoNodes {
  private static final String PATH = "/v1/queries/q-1";

  @Test
  void anEditIsTheNextVersionOfTheSameQuery() {
    Response added = a.send(ADMIN, "POST", "/v1/queries", QUERY, "Idempotency-Key", "k");
    passEpochs(3);

    Response edited =
        patch(b, ADMIN, "{'threshold': {'absolute': 5e9}, 'filter': {'proto': [17]}}");

    assertThat(edited.status()).isEqualTo(200);
    assertThat(edited.number("version")).isEqualTo(2);
    assertThat(Epochs.startMs(edited.number("from_epoch")))
        .isBetween(fleet.nowMs + 1, fleet.nowMs + 10_000);
    Response shown = a.get(PATH);
    assertThat(shown.text("text")).contains("proto = udp", "8 Gbps", "WITHIN 20%", "'big'");
    assertThat(shown.number("first_epoch")).isEqualTo(added.number("first_epoch"));
    assertThat(shown.json().get("versions").findValuesAsText("text"))
        .containsExactly(added.text("text"), edited.text("text"));
    assertThat(a.get("/v1/queries").json().get("queries")).hasSize(1);
    assertThat(a.send(ADMIN, "POST", "/v1/queries", QUERY, "Idempotency-Key", "k").json())
        .isEqualTo(added.json());
    assertThat(a.submit().text("id")).isEqualTo("q-2");
  }

  @Test
  void eachFieldIsReplacedWholeAndNullRemovesIt() {
    a.submit();
    patch(a, ADMIN, "{'filter': {'proto': [17]}, 'delta': 1e-9}");

    assertThat(patch(a, ADMIN, "{'filter': {'dst_port': [53]}}").text("text"))
        .contains("dst_port", "DELTA")
        .doesNotContain("proto");
    assertThat(patch(a, ADMIN, "{'filter': null, 'name': null, 'delta': null}").text("text"))
        .doesNotContain("WHERE", "NAMED", "DELTA")
        .startsWith("SELECT dst_ip/24");
  }

  @Test
  void aRefusalChangesNothing() {
    a.submit();
    JsonNode before = a.get(PATH).json();

    Map.of(
            "key",
            "['src_ip']",
            "measure",
            "'packets'",
            "colour",
            "1",
            "threshold",
            "{}",
            "epsilon",
            "2",
            "filter",
            "{'dst_ip': ['@absent']}")
        .forEach(
            (field, value) -> {
              Response refused =
                  patch(a, ADMIN, "{'name': 'other', '%s': %s}".formatted(field, value));
              assertThat(refused.status()).as(field).isEqualTo(400);
              assertThat(refused.text("field")).isEqualTo(field);
            });
    assertThat(patch(a, ADMIN, "[]").status()).isEqualTo(400);
    assertThat(patch(a, ADMIN, "").status()).isEqualTo(400);
    Response tooTight = patch(a, ADMIN, "{'name': 'other', 'epsilon': 1e-7}");

    assertThat(tooTight.status()).isEqualTo(422);
    assertThat(b.get(PATH).json()).isEqualTo(before);
    assertThat(
            patch(a, ADMIN, "{'epsilon': " + tooTight.json().at("/offer/epsilon") + "}")
                .number("version"))
        .isEqualTo(2);
  }

  @Test
  void aRetryGetsTheSameReplyAnywhereEvenAfterOtherEditsAndACancel() {
    a.submit();
    Response first = patch(a, ADMIN, "{'epsilon': 0.3}", "Idempotency-Key", "k");
    passEpochs(3);
    patch(a, ADMIN, "{'epsilon': 0.4}");
    a.send(ADMIN, "DELETE", PATH, null);

    assertThat(patch(b, ADMIN, "{'epsilon': 0.3}", "Idempotency-Key", "k").raw().body())
        .isEqualTo(first.raw().body());
    assertThat(patch(b, ADMIN, "{'epsilon': 0.5}", "Idempotency-Key", "k").text("detail"))
        .contains("different request");
    assertThat(patch(b, ADMIN, "{'epsilon': 0.5}").status()).isEqualTo(409);
    assertThat(b.get(PATH).number("version")).isEqualTo(3);
    assertThat(b.send(ADMIN, "PATCH", "/v1/queries/q-2", "{}").status()).isEqualTo(404);
  }

  @Test
  void aLostReplySavesOneVersion() {
    a.submit();
    a.log().repliesToLose = 1;

    assertThat(patch(a, ADMIN, "{'epsilon': 0.3}").number("version")).isEqualTo(2);
    assertThat(b.get(PATH).number("version")).isEqualTo(2);
  }

  @Test
  void anEditThatWasGivenUpDoesNotUndoALaterOne() {
    a.submit();
    patch(a, ADMIN, "{'epsilon': 0.4}", "Highwater-Last-Change", "0");

    assertThat(patch(b, ADMIN, "{'epsilon': 0.3}", "Highwater-Last-Change", "0").status())
        .isEqualTo(412);
  }

  @Test
  void concurrentEditsOfDifferentFieldsAllTakeEffect() {
    a.submit();
    List<String> patches =
        List.of(
            "{'epsilon': 0.3}",
            "{'name': 'new'}",
            "{'filter': {'proto': [6]}}",
            "{'threshold': {'share': 0.07}}");

    List<CompletableFuture<Response>> replies =
        IntStream.range(0, 4)
            .mapToObj(
                i ->
                    CompletableFuture.supplyAsync(
                        () -> patch(i % 2 == 0 ? a : b, ADMIN, patches.get(i)),
                        task -> new Thread(task).start()))
            .toList();

    assertThat(replies.stream().map(reply -> reply.join().number("version")))
        .containsExactlyInAnyOrder(2L, 3L, 4L, 5L);
    assertThat(a.get(PATH).text("text")).contains("30%", "'new'", "tcp", "7%");
  }

  @Test
  void onlyTheOwnerOrAnAdministratorMayEditAndEachTryIsAudited() {
    String ana = operator("ana", 1);
    a.send(ana, "POST", "/v1/queries", QUERY);

    assertThat(patch(a, operator("bo", 1), "{'epsilon': 1e-7}").text("code"))
        .isEqualTo("forbidden");
    assertThat(patch(a, ana, "{'epsilon': 0.3}").status()).isEqualTo(200);
    assertThat(patch(a, ADMIN, "{'epsilon': 0.1}").status()).isEqualTo(200);

    assertThat(a.get(PATH).text("owner")).isEqualTo("ana");
    assertThat(usedShare(ana)).isPositive();
    assertThat(
            a.get("/v1/audit").json().findParents("action").stream()
                .filter(entry -> entry.get("action").asText().equals("edit"))
                .map(
                    entry ->
                        entry.get("owner").asText()
                            + " "
                            + entry.get("subject").asText()
                            + " "
                            + entry.get("outcome").asText()))
        .containsExactlyInAnyOrder("bo q-1 forbidden", "ana q-1 done", "admin q-1 done");
  }

  @Test
  void aVersionCountsAgainstTheQuotaInPlaceOfTheLast() {
    double share =
        a.send(operator("bo", 1), "POST", "/v1/queries/explain", QUERY)
            .json()
            .get("quota_share")
            .asDouble();
    String ana = operator("ana", 1.5 * share);
    a.send(ana, "POST", "/v1/queries", QUERY);

    Response tighter = patch(a, ana, "{'epsilon': 0.19}");
    Response tooTight = patch(a, ana, "{'epsilon': 0.02}");

    assertThat(usedShare(ana)).isEqualTo(tighter.json().get("quota_share").asDouble());
    assertThat(tooTight.text("code")).isEqualTo("over_quota");
    assertThat(patch(a, ana, "{'epsilon': " + tooTight.json().at("/offer/epsilon") + "}").status())
        .isEqualTo(200);
  }

  @Test
  @Tag("slow")
  void aQueryCanBeLoosenedOrRenamedWhenTheBudgetsAreFull() {
    String query =
        "{'key': ['src_ip'], 'measure': {'distinct': ['dst_ip']}, 'filter': {'dst_port': [[%d, 65535]]}, 'threshold': {'absolute': 2000}, 'epsilon': %s}";
    List<String> paths = new ArrayList<>();
    for (double epsilon : List.of(0.15, 0.5)) {
      Response saved;
      do {
        saved = a.send(ADMIN, "POST", "/v1/queries", json(query.formatted(paths.size(), epsilon)));
        saved.raw().headers().firstValue("Location").ifPresent(paths::add);
      } while (saved.status() == 201);
      assertThat(saved.status()).isEqualTo(422);
    }

    assertThat(patch(a, ADMIN, "{'epsilon': 0.05}").status()).isEqualTo(422);
    assertThat(List.of(PATH, paths.getLast()))
        .allSatisfy(
            path -> {
              assertThat(
                      a.send(ADMIN, "PATCH", path, json("{'threshold': {'absolute': 2001}}"))
                          .status())
                  .isEqualTo(200);
              assertThat(a.send(ADMIN, "PATCH", path, json("{'name': 'new'}")).status())
                  .isEqualTo(200);
            });
  }

  @Test
  void everyOfferFitsTheCallersQuota() {
    int owners = 0;
    for (Map.Entry<String, Integer> refusal : Map.of("1e-7", 422, "0.01", 403).entrySet()) {
      String tight = QUERY.replace("0.2", refusal.getKey()).replace("big", "");
      Response refused = a.send(operator("o" + owners++, 0.02), "POST", "/v1/queries", tight);

      assertThat(refused.status()).isEqualTo(refusal.getValue());
      List<JsonNode> offers = refused.json().get("offer").findValues("query");
      assertThat(offers).isNotEmpty();
      for (JsonNode offer : offers) {
        Response taken =
            a.send(operator("o" + owners++, 0.02), "POST", "/v1/queries", offer.toString());
        assertThat(taken.status()).isEqualTo(201);
        a.send(ADMIN, "DELETE", taken.header("Location"), null);
      }
    }
  }

  @Test
  void aNameStaysWithTheOwnerWhoHadItFirst() {
    String ana = operator("ana", 1);
    String bo = operator("bo", 1);
    a.send(bo, "POST", "/v1/queries", QUERY.replace("big", "q-2"));
    a.send(ana, "POST", "/v1/queries", QUERY);
    assertThat(publicNames()).containsExactly("q-1", "big");

    patch(b, bo, "{'name': 'big'}");
    b.submit();
    assertThat(publicNames()).containsExactly("q-1", "big", "q-3");

    a.send(ana, "DELETE", "/v1/queries/q-2", null);
    long epoch = a.send(ana, "POST", "/v1/queries", QUERY).number("first_epoch");
    assertThat(publicNames()).containsExactly("q-1", "q-3", "big");

    a.publish(Stream.of(1, 3, 4).map(query -> Samples.answer(query, epoch, 0, "0-15")).toList());
    assertThat(
            a.get("/v1/answers/metrics")
                .raw()
                .body()
                .lines()
                .filter(line -> line.contains("name=\"big\"")))
        .isNotEmpty()
        .allMatch(line -> line.contains("query=\"q-4\""));
    assertThat(a.get("/v1/answers/metrics?query=big").raw().body())
        .contains("q-4")
        .doesNotContain("q-1", "q-3");
  }

  @Test
  void aCancelAndItsRetryNameTheRulesThatEndWithIt() {
    a.submit();
    a.send(
        ADMIN,
        "PUT",
        "/v1/alerts/destinations/noc",
        json("{'kind': 'webhook', 'url': 'http://127.0.0.1:" + a.port() + "/'}"));
    a.send(
        operator("bo", 1),
        "POST",
        "/v1/alerts/rules",
        json("{'query': 'q-1', 'destination': 'noc'}"));
    patch(a, ADMIN, "{'epsilon': 0.3}");

    Response cancelled = a.send(ADMIN, "DELETE", PATH, null);
    a.send(ADMIN, "DELETE", "/v1/alerts/rules/a-1", null);

    assertThat(cancelled.json().get("alert_rules"))
        .hasToString(json("[{'id':'a-1','owner':'bo','destination':'noc'}]"));
    assertThat(b.send(ADMIN, "DELETE", PATH, null).json()).isEqualTo(cancelled.json());
  }

  /** A token for one standing query. */
  private String operator(String owner, double maxShare) {
    return a.issue(
            json(
                "'owner': '%s', 'role': 'operator', 'max_queries': 1, 'max_share': %s"
                    .formatted(owner, maxShare)))
        .text("token");
  }

  private double usedShare(String token) {
    return a.send(token, "GET", "/v1/me", null).json().at("/usage/share").asDouble();
  }

  private static Response patch(Node node, String token, String body, String... headers) {
    return node.send(token, "PATCH", PATH, json(body), headers);
  }

  private static String json(String singleQuoted) {
    return singleQuoted.replace('\'', '"');
  }

  private List<String> publicNames() {
    return a.get("/v1/queries?state=standing").json().findValuesAsText("public_name");
  }
}
