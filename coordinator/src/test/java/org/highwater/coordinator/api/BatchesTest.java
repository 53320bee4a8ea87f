package org.highwater.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.coordinator.api.Node.ADMIN;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.highwater.coordinator.api.Node.Response;
import org.highwater.state.message.Command;
import org.junit.jupiter.api.Test;

class BatchesTest extends TwoNodes {
  private static final String PATH = "/v1/queries/batch";

  /** Each takes a good part of a switch, so that only the first few fit. */
  private static final List<String> COSTLY =
      IntStream.range(12, 32)
          .mapToObj(
              length ->
                  Node.QUERY
                      .replace("/24", "/" + length)
                      .replace("0.05", "0.002")
                      .replace("0.2}", "0.05}"))
          .toList();

  @Test
  void eachResultIsWhatTheQueryWouldHaveGotAloneAndOneEntrySavesThemAll() throws IOException {
    List<String> queries =
        new ArrayList<>(
            List.of(
                Node.QUERY,
                Node.QUERY,
                "7",
                "{\"key\": []}",
                "{\"text\": \"SELECT proto HAVING SUM(bytes) > 20 Gbps WITHIN 30%\"}",
                Node.QUERY.replace("dst_ip/24", "dst_ip@absent"),
                Node.QUERY.replace("big", "x".repeat(5_000))));
    queries.addAll(COSTLY);
    queries.add(Node.QUERY);
    List<Response> singly =
        queries.stream().map(query -> a.send(ADMIN, "POST", "/v1/queries", query)).toList();
    List<byte[]> entries = new ArrayList<>();
    try (Node other = new Node(directory, "other", entries, fleet, PLAIN)) {
      JsonNode results = send(other, ADMIN, queries).json().get("results");

      assertThat(statuses(results)).contains(201, 400, 413, 422).hasSameSizeAs(queries);
      for (int i = 0; i < queries.size(); i++) {
        Response alone = singly.get(i);
        assertThat(results.get(i).get("status").asInt()).isEqualTo(alone.status());
        assertThat(results.get(i).get("body")).isEqualTo(alone.json());
      }
      assertThat(other.get("/v1/audit").json()).isEqualTo(a.get("/v1/audit").json());
    }
    List<Command.KindCase> kinds = new ArrayList<>();
    for (byte[] entry : new LinkedHashSet<>(entries)) {
      kinds.add(Command.parseFrom(entry).getKindCase());
    }
    assertThat(kinds)
        .containsExactly(
            Command.KindCase.FORM, Command.KindCase.SUBMIT_BATCH, Command.KindCase.DELIVERED);
  }

  @Test
  void aRetryGetsTheSameResultsAnywhereEvenAfterRoomIsFreed() {
    JsonNode first = send(a, ADMIN, COSTLY, "Idempotency-Key", "k").json().get("results");
    a.send(ADMIN, "DELETE", "/v1/queries/q-1", null);
    a.send(ADMIN, "DELETE", "/v1/queries/q-2", null);
    passEpochs(2);

    JsonNode again = send(b, ADMIN, COSTLY, "Idempotency-Key", "k").json().get("results");

    assertThat(statuses(again)).isEqualTo(statuses(first)).contains(422);
    assertThat(again).isEqualTo(first);
    assertThat(send(b, ADMIN, COSTLY.subList(0, 2), "Idempotency-Key", "k").status())
        .isEqualTo(409);
    assertThat(b.get("/v1/queries").json().get("queries")).hasSize(saved(first));
  }

  @Test
  void anEntryThatIsSentTwiceSavesOnce() {
    a.log().repliesToLose = 1;
    assertThat(send(a, ADMIN, List.of(Node.QUERY, Node.QUERY)).json().findValuesAsText("id"))
        .containsExactly("q-1", "q-2");
    assertThat(b.get("/v1/queries").json().get("queries")).hasSize(2);
  }

  @Test
  void roomThatAnotherTakesMeanwhileIsNotGivenTwice() throws IOException {
    int fit;
    try (Node other = new Node(directory, "other", new ArrayList<>(), fleet, PLAIN)) {
      fit = saved(send(other, ADMIN, COSTLY).json().get("results"));
    }
    a.log().beforeAppend = () -> send(b, ADMIN, COSTLY.subList(0, 2), "Idempotency-Key", "once");

    JsonNode results = send(a, ADMIN, COSTLY.subList(2, COSTLY.size())).json().get("results");

    assertThat(saved(results)).isEqualTo(fit - 2).isPositive();
    assertThat(results.get(0).at("/body/id").asText()).isEqualTo("q-3");
    assertThat(a.get("/v1/queries").json().get("queries")).hasSize(fit);
  }

  @Test
  void aQuotaCountsTheBatchsOwnQueries() {
    String ana =
        a.issue("\"owner\": \"ana\", \"role\": \"operator\", \"max_queries\": 2").text("token");
    assertThat(statuses(send(b, ana, Collections.nCopies(3, Node.QUERY)).json().get("results")))
        .containsExactly(201, 201, 403);
  }

  @Test
  void aBatchThatRunsOutOfKeysStillSaysWhatItSaved() {
    String ana =
        a.issue("\"owner\": \"ana\", \"role\": \"operator\", \"max_queries\": 1").text("token");
    String batch =
        "{\"queries\": [" + String.join(",", Collections.nCopies(2_000, Node.QUERY)) + "]}";
    for (int key = 0; key < 5; key++) {
      a.send(ana, "POST", PATH, batch, "Idempotency-Key", "key-" + key);
    }
    a.send(ana, "DELETE", "/v1/queries/q-1", null);

    JsonNode reply = a.send(ana, "POST", PATH, batch, "Idempotency-Key", "last").json();

    assertThat(statuses(reply.path("results"))).hasSize(2_000).startsWith(201).endsWith(429);
  }

  @Test
  void aBodyThatIsNoListOfQueriesIsRefusedWhole() {
    for (String body :
        List.of("{}", "{\"queries\": {}}", "{\"queries\": [" + "1,".repeat(2_000) + "1]}")) {
      assertThat(a.send(ADMIN, "POST", PATH, body).text("field")).isEqualTo("queries");
    }
    assertThat(a.send(ADMIN, "POST", PATH, "{\"queries\": [" + Node.QUERY).status()).isEqualTo(400);
    assertThat(send(a, ADMIN, List.of()).json().get("results")).isEmpty();
    assertThat(a.get("/v1/queries").json().get("queries")).isEmpty();
  }

  @Test
  void aFieldGivenTwiceSpoilsOnlyItsOwnQuery() {
    String twice = Node.QUERY.replace("{\"name\"", "{\"epsilon\": 0.3, \"name\"");
    assertThat(
            statuses(send(a, ADMIN, List.of(Node.QUERY, twice, Node.QUERY)).json().path("results")))
        .containsExactly(201, 400, 201);
    assertThat(a.send(ADMIN, "POST", PATH, "{\"queries\": [], \"queries\": []}").status())
        .isEqualTo(400);
  }

  @Test
  void attemptsPastAQuotaAreAudited() {
    String ana =
        a.issue("\"owner\": \"ana\", \"role\": \"operator\", \"max_queries\": 2").text("token");
    send(b, ana, Collections.nCopies(5, Node.QUERY));

    assertThat(a.get("/v1/audit").json().get("entries"))
        .filteredOn(entry -> entry.get("outcome").asText().equals("over_quota"))
        .extracting(entry -> entry.get("owner").asText() + ": " + entry.get("subject").asText())
        .containsExactly("ana: 3 of its queries");
  }

  @Test
  void batchesThatWaitForTheirTurnDelayNoCancelOrSubmission() throws Exception {
    a.submit();
    List<String> owners =
        IntStream.range(0, 12)
            .mapToObj(
                i -> a.issue("\"owner\": \"o" + i + "\", \"role\": \"operator\"").text("token"))
            .toList();
    CountDownLatch stalled = new CountDownLatch(1);
    CountDownLatch released = new CountDownLatch(1);
    a.log().beforeAppend =
        () -> {
          a.log().beforeAppend = () -> null;
          stalled.countDown();
          released.await();
          return null;
        };
    try (var clients = Executors.newVirtualThreadPerTaskExecutor()) {
      var batches =
          owners.stream()
              .map(token -> clients.submit(() -> send(a, token, List.of(Node.QUERY))))
              .toList();
      try {
        stalled.await();
        Thread.sleep(500); // The others arrive.
        var cancel = clients.submit(() -> a.send(ADMIN, "DELETE", "/v1/queries/q-1", null));
        assertThat(cancel.get(20, TimeUnit.SECONDS).status()).isEqualTo(200);
        assertThat(a.submit().status()).isEqualTo(201);
      } finally {
        released.countDown();
      }
      for (var batch : batches) {
        assertThat(statuses(batch.get().json().path("results"))).containsExactly(201);
      }
    }
  }

  @Test
  void submissionsThatWaitForTheirTurnDelayNoCancel() throws Exception {
    a.submit();
    List<String> owners =
        IntStream.range(0, 12)
            .mapToObj(
                i -> a.issue("\"owner\": \"o" + i + "\", \"role\": \"operator\"").text("token"))
            .toList();
    CountDownLatch stalled = new CountDownLatch(1);
    CountDownLatch released = new CountDownLatch(1);
    a.log().beforeAppend =
        () -> {
          if (Thread.currentThread().getName().startsWith("api-planner")) {
            stalled.countDown();
            released.await();
          }
          return null;
        };
    try (var clients = Executors.newVirtualThreadPerTaskExecutor()) {
      owners.forEach(
          token -> clients.execute(() -> a.send(token, "POST", "/v1/queries", Node.QUERY)));
      try {
        stalled.await();
        var cancel = clients.submit(() -> a.send(ADMIN, "DELETE", "/v1/queries/q-1", null));
        assertThat(cancel.get(20, TimeUnit.SECONDS).status()).isEqualTo(200);
      } finally {
        released.countDown();
      }
    }
  }

  private static Response send(Node node, String token, List<String> queries, String... headers) {
    return node.send(token, "POST", PATH, "{\"queries\": " + queries + "}", headers);
  }

  private static List<Integer> statuses(JsonNode results) {
    return results.valueStream().map(result -> result.get("status").asInt()).toList();
  }

  private static int saved(JsonNode results) {
    return Collections.frequency(statuses(results), 201);
  }
}
