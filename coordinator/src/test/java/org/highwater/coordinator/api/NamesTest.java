package org.highwater.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.coordinator.api.Node.ADMIN;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.highwater.coordinator.api.Node.Response;
import org.highwater.core.list.ListLimits;
import org.highwater.core.plan.Plan;
import org.highwater.core.query.Prefix;
import org.highwater.core.time.Epochs;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Prefix lists and the names of switches, through the API and the replicated state. */
class NamesTest extends TwoNodes {
  private static final String LIST = "/v1/lists/customers";
  private static final String BY_CUSTOMER = "SELECT dst_ip@customers HAVING bytes > 5% WITHIN 20%";
  private static final String LOW_THRESHOLD =
      "SELECT dst_ip@customers HAVING bytes > 1000 WITHIN 50%";

  @Test
  void aChangeTakesEffectAtALaterEpochAndTheOldVersionStaysUntilItsAnswersAreFinal() {
    Response first = put(ADMIN, "acme");
    assertThat(first.status()).isEqualTo(201);
    Response query = submit(b, BY_CUSTOMER);
    assertThat(query.number("first_epoch")).isGreaterThanOrEqualTo(first.number("first_epoch"));
    assertThat(put(ADMIN, "acme").number("version")).isEqualTo(1);
    passEpochs(3);
    Response second = put(ADMIN, "globex");
    long from = second.number("first_epoch");
    assertThat(second.status()).isEqualTo(200);
    assertThat(Epochs.startMs(from)).isGreaterThanOrEqualTo(fleet.nowMs + 2_500);
    assertThat(b.get(LIST).json().get("entries").toString())
        .isEqualTo("{\"203.0.112.0/22\":\"globex\"}");
    Plan plan = b.backend.state().catalog().plan();
    assertThat(plan.list("customers", from - 1).orElseThrow().content().labels())
        .containsExactly("acme");
    assertThat(plan.list("customers", from).orElseThrow().number()).isEqualTo(2);

    assertThat(a.send(ADMIN, "DELETE", LIST, null).text("detail")).contains(query.text("id"));
    a.send(ADMIN, "DELETE", "/v1/queries/" + query.text("id"), null);
    assertThat(a.send(ADMIN, "DELETE", LIST, null).status()).isEqualTo(200);
    assertThat(b.get("/v1/lists").json().get("lists")).isEmpty();
    assertThat(submit(b, BY_CUSTOMER).text("field")).isEqualTo("key");
    assertThat(a.backend.state().catalog().plan().list("customers", Epochs.at(fleet.nowMs)))
        .isPresent();
  }

  @ParameterizedTest
  @CsvSource({"UTF-8, 201", "UTF-16, 201", "ISO-8859-1, 400"})
  void aListIsSavedAsItWasSentOrNotAtAll(String encoding, int status) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + a.port() + LIST))
            .header("Authorization", "Bearer " + ADMIN)
            .PUT(BodyPublishers.ofString(entries("Müller"), Charset.forName(encoding)))
            .build();
    var reply = HttpClient.newHttpClient().send(request, BodyHandlers.ofString());
    assertThat(reply.statusCode()).isEqualTo(status);
    assertThat(a.get(LIST).raw().body().contains("Müller")).isEqualTo(status == 201);
  }

  @ParameterizedTest
  @CsvSource({"UTF-8, 201", "ISO-8859-1, 400"})
  void aLabelInAnotherEncodingIsRefusedAndNotMangled(String encoding, int status) throws Exception {
    put(ADMIN, "Müller");
    String text = "SELECT dst_ip WHERE dst_ip@customers = 'Müller' HAVING bytes > 5% WITHIN 20%";
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + a.port() + "/v1/queries"))
            .header("Authorization", "Bearer " + ADMIN)
            .header("Content-Type", "text/plain; charset=" + encoding)
            .POST(BodyPublishers.ofString(text, Charset.forName(encoding)))
            .build();
    var reply = HttpClient.newHttpClient().send(request, BodyHandlers.ofString());
    assertThat(reply.statusCode()).isEqualTo(status);
    assertThat(reply.body()).contains(status == 201 ? "'Müller'" : "UTF-8");
  }

  @Test
  void onlyItsOwnerOrAnAdministratorChangesAList() {
    String ana = a.issue("\"owner\": \"ana\", \"role\": \"operator\"").text("token");
    String bo = a.issue("\"owner\": \"bo\", \"role\": \"operator\"").text("token");
    assertThat(put(ana, "acme").status()).isEqualTo(201);
    assertThat(put(bo, "globex").status()).isEqualTo(403);
    assertThat(a.send(bo, "DELETE", LIST, null).status()).isEqualTo(403);
    assertThat(put(ADMIN, "globex").text("owner")).isEqualTo("ana");
    assertThat(a.get("/v1/audit").raw().body()).contains("put_list");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[]",
        "{'10.0.0.0/33': 'a'}",
        "{'10.0.0.0/8': 7}",
        "{'10.0.0.0/8': ' '}",
        "{'10.0.0.0/8': 'a\\nb'}",
        "{'10.0.0.0/8': 'a', '10.0.0.1/8': 'b'}"
      })
  void aMalformedListIsRefusedByField(String entries) {
    Response reply =
        a.send(ADMIN, "PUT", LIST, "{\"entries\": " + entries.replace('\'', '"') + "}");
    assertThat(reply.status()).isEqualTo(400);
    assertThat(reply.text("field")).startsWith("entries");
  }

  @Test
  @Tag("slow")
  void aLargeListForALargeFleetGetsTimeToArriveAndListsHaveALimitInAll() {
    a.send(ADMIN, "PUT", "/v1/devices/0-3999", null);
    assertThat(a.send(ADMIN, "PUT", LIST, large(100_001)).status()).isEqualTo(400);
    Response saved = a.send(ADMIN, "PUT", LIST, large(100_000));
    long waitMs = Epochs.startMs(saved.number("first_epoch")) - fleet.nowMs;
    assertThat(waitMs)
        .isGreaterThan(saved.number("bytes") * 4_000 / ListLimits.COORDINATOR_BYTES_PER_MS);
    assertThat(submit(a, BY_CUSTOMER).text("detail")).contains("still being sent");
    passEpochs((int) (waitMs / Epochs.LENGTH_MS));
    assertThat(submit(a, BY_CUSTOMER).status()).isEqualTo(201);

    assertThat(a.send(ADMIN, "PUT", "/v1/lists/peers", large(100_000)).status()).isEqualTo(201);
    assertThat(a.send(ADMIN, "PUT", "/v1/lists/more", large(1)).status()).isEqualTo(422);
  }

  @Test
  void aListIsAssessedAgainIfAQueryThatUsesItGotInFirst() {
    put(ADMIN, "acme");
    overtakeB(() -> submit(a, LOW_THRESHOLD));

    assertThat(b.send(ADMIN, "PUT", LIST, large(100_000), "Idempotency-Key", "k").status())
        .isEqualTo(422);
    assertThat(b.get("/v1/queries").json().get("queries")).hasSize(1);
  }

  @Test
  void aQueryIsAssessedAgainIfAChangeOfItsListGotInFirst() {
    put(ADMIN, "acme");
    overtakeB(() -> a.send(ADMIN, "PUT", LIST, large(100_000)));

    assertThat(submit(b, LOW_THRESHOLD).status()).isEqualTo(422);
  }

  @Test
  void aListThatStillFitsIsThenSavedUnderTheSameKey() {
    put(ADMIN, "acme");
    overtakeB(() -> submit(a, LOW_THRESHOLD));

    assertThat(b.send(ADMIN, "PUT", LIST, large(10), "Idempotency-Key", "k").number("version"))
        .isEqualTo(2);
  }

  /** Makes a request between b's next assessment and its command. */
  private void overtakeB(Callable<Response> request) {
    b.log().applyAll();
    b.log().beforeAppend =
        () -> {
          b.log().beforeAppend = () -> null;
          return request.call();
        };
  }

  @Test
  void switchesAreNamedOnceEachAndQueriesKeepTheirIds() {
    assertThat(name("{'1': 'fra-edge-1', '0': 'ams-1'}").number("named")).isEqualTo(2);
    assertThat(name("{'2': 'ams-1'}").status()).isEqualTo(409);
    assertThat(name("{'2': '12'}").status()).isEqualTo(400);
    Response query =
        submit(b, "SELECT in_if WHERE device IN ('fra-edge-1', 5) HAVING bytes > 5% WITHIN 20%");
    assertThat(query.text("text")).contains("device IN (1, 5)");
    assertThat(b.get("/v1/devices/1").json().findValuesAsText("name"))
        .containsExactly("fra-edge-1");
    name("{'1': null}");
    assertThat(
            submit(b, "SELECT in_if WHERE device = 'fra-edge-1' HAVING bytes > 5% WITHIN 20%")
                .status())
        .isEqualTo(400);
  }

  @Test
  void aBackupCarriesListsAndNames() throws IOException {
    put(ADMIN, "acme");
    name("{'1': 'fra-edge-1'}");
    submit(a, BY_CUSTOMER);
    String backup = b.get("/v1/backup").raw().body();
    passEpochs(10);
    try (Node fresh = new Node(directory, "fresh", new ArrayList<>(), fleet, PLAIN)) {
      long first = fresh.send(ADMIN, "POST", "/v1/restore", backup).number("first_epoch");
      assertThat(fresh.backend.state().catalog().plan().listsUsedIn(first)).hasSize(1);
      assertThat(fresh.get(LIST).raw().body()).contains("acme");
      assertThat(fresh.backend.state().deviceNames()).containsEntry(1, "fra-edge-1");
    }
  }

  @Test
  void aRestoreKeepsWhatTheNewClusterHasAcknowledged() throws IOException {
    put(ADMIN, "acme");
    a.send(ADMIN, "PUT", "/v1/lists/old", entries("former"));
    name("{'1': 'fra-1', '2': 'fra-2', '3': 'fra-3'}");
    a.send(ADMIN, "PUT", "/v1/devices/20", null);
    a.send(ADMIN, "DELETE", "/v1/devices/14-15", null);
    submit(a, BY_CUSTOMER);
    String backup = b.get("/v1/backup").raw().body();
    passEpochs(10);
    try (Node fresh = new Node(directory, "fresh", new ArrayList<>(), fleet, PLAIN)) {
      fresh.send(ADMIN, "PUT", LIST, entries("bolt"));
      fresh.send(ADMIN, "PUT", "/v1/lists/peers", entries("peer"));
      fresh.send(ADMIN, "PATCH", "/v1/devices", "{\"names\": {\"1\": \"fra-2\"}}");
      fresh.send(ADMIN, "PUT", "/v1/devices/15-16", null);
      fresh.send(ADMIN, "DELETE", "/v1/devices/0", null);

      assertThat(fresh.send(ADMIN, "POST", "/v1/restore", backup).status()).isEqualTo(200);

      assertThat(fresh.get(LIST).raw().body()).contains("bolt");
      assertThat(fresh.get("/v1/lists/peers").raw().body()).contains("\"peer\"");
      assertThat(fresh.get("/v1/lists/old").raw().body()).contains("former");
      assertThat(fresh.backend.state().deviceNames()).isEqualTo(Map.of(1, "fra-2", 3, "fra-3"));
      assertThat(fresh.backend.state().catalog().enrolled()).hasToString("1-13,15-16,20");
    }
  }

  @Test
  void aRestoredQueryBeginsOnceItsListCanHaveReachedTheSwitches() throws IOException {
    String entries =
        IntStream.range(0, 20)
            .mapToObj(i -> "\"10.0.%d.0/24\": \"customer-number-%d\"".formatted(i, i))
            .collect(Collectors.joining(", ", "{\"entries\": {", "}}"));
    a.send(ADMIN, "PUT", LIST, entries);
    submit(a, BY_CUSTOMER);
    a.submit();
    a.send(ADMIN, "PUT", "/v1/devices/0-999999", null);
    String backup = b.get("/v1/backup").raw().body();
    try (Node fresh = new Node(directory, "fresh", new ArrayList<>(), fleet, PLAIN)) {
      long first = fresh.send(ADMIN, "POST", "/v1/restore", backup).number("first_epoch");
      Plan plan = fresh.backend.state().catalog().plan();
      long sendingMs = ListLimits.sendingMs(plan.lists().get(0).bytes(), 1_000_000, 1);

      assertThat(sendingMs).isGreaterThan(Epochs.LENGTH_MS);
      assertThat(Epochs.startMs(plan.queries().get(0).firstEpoch()))
          .isGreaterThan(fleet.nowMs + sendingMs);
      assertThat(plan.queries().get(1).firstEpoch()).isEqualTo(first);
    }
  }

  private static String entries(String label) {
    return "{\"entries\": {\"203.0.112.0/22\": \"" + label + "\"}}";
  }

  private Response put(String token, String label) {
    return a.send(token, "PUT", LIST, "{\"entries\": {\"203.0.112.0/22\": \"" + label + "\"}}");
  }

  private Response name(String names) {
    return a.send(ADMIN, "PATCH", "/v1/devices", "{\"names\": " + names.replace('\'', '"') + "}");
  }

  private static Response submit(Node node, String text) {
    return node.send(ADMIN, "POST", "/v1/queries", text, "Content-Type", "text/plain");
  }

  private static String large(int prefixes) {
    Random random = new Random(1);
    ObjectNode body = Node.JSON.createObjectNode();
    ObjectNode entries = body.putObject("entries");
    while (entries.size() < prefixes) {
      entries.put(
          new Prefix(false, 0, random.nextInt(), 24).toString(), "AS" + random.nextInt(30_000));
    }
    return body.toString();
  }
}
