package org.highwater.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.coordinator.api.Node.ADMIN;
import static org.highwater.coordinator.api.Node.QUERY;

import org.highwater.coordinator.api.Node.Response;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** An idempotency key holds a refusal to its request, as it does a success. */
class RefusedKeysTest extends TwoNodes {
  private static final String TOO_COSTLY =
      QUERY.replace("/24", "").replace("0.05", "0.00001").replace("0.2}", "0.01}");

  @Test
  void anotherQueryWithARefusedKeyIsAConflictButOtherWordsAreARetry() {
    assertThat(submit(a, ADMIN, TOO_COSTLY).status()).isEqualTo(422);

    assertThat(submit(b, ADMIN, QUERY).status()).isEqualTo(409);
    assertThat(submit(b, ADMIN, " " + TOO_COSTLY).status()).isEqualTo(422);
  }

  @Test
  @Tag("slow")
  void aRetryOfARefusedQueryGetsTheSameReply() {
    String scan =
        """
        {"key": ["src_ip"], "measure": {"distinct": ["dst_ip"]}, "epsilon": 0.15,
         "filter": {"dst_port": [[%d, 65535]]}, "threshold": {"absolute": 2000}}""";
    int standing = 0;
    while (a.send(ADMIN, "POST", "/v1/queries", scan.formatted(standing)).status() == 201) {
      standing++;
    }
    Response first = submit(a, ADMIN, scan.formatted(standing));
    Response firstBatch = batch(a, ADMIN, scan.formatted(standing));
    Response firstEdit = tighten(a);
    a.send(ADMIN, "DELETE", "/v1/queries/q-1", null);
    passEpochs(3);

    assertThat(submit(a, ADMIN, scan.formatted(standing)).json()).isEqualTo(first.json());
    assertThat(submit(b, ADMIN, " " + scan.formatted(standing)).json()).isEqualTo(first.json());
    assertThat(batch(b, ADMIN, scan.formatted(standing)).json()).isEqualTo(firstBatch.json());
    assertThat(firstEdit.json().has("offer")).isTrue();
    assertThat(tighten(b).json()).isEqualTo(firstEdit.json());
  }

  @Test
  void anotherBatchWithAWhollyRefusedKeySavesNothing() {
    assertThat(batch(a, ADMIN, TOO_COSTLY).json().at("/results/0/status").asInt()).isEqualTo(422);

    assertThat(batch(b, ADMIN, QUERY + "," + QUERY).status()).isEqualTo(409);
    assertThat(b.get("/v1/queries").json().get("queries")).isEmpty();
  }

  @Test
  void whatWasPastAQuotaIsNotSavedByARetry() {
    String ana =
        a.issue("\"owner\": \"ana\", \"role\": \"operator\", \"max_queries\": 1").text("token");
    a.send(ana, "POST", "/v1/queries", QUERY);
    Response first = submit(a, ana, QUERY);
    assertThat(first.status()).isEqualTo(403);
    assertThat(batch(a, ana, QUERY).json().at("/results/0/status").asInt()).isEqualTo(403);
    a.send(ana, "DELETE", "/v1/queries/q-1", null);

    assertThat(submit(b, ana, QUERY).text("code")).isEqualTo("over_quota");
    assertThat(submit(b, ana, QUERY).json()).isEqualTo(first.json());
    assertThat(batch(b, ana, QUERY).json().at("/results/0/status").asInt()).isEqualTo(403);
    assertThat(b.send(ana, "POST", "/v1/queries", QUERY, "Idempotency-Key", "new").text("id"))
        .isEqualTo("q-2");
  }

  @Test
  void aRefusedListIsNotSavedByARetry() {
    String entries = "{\"entries\": {\"10.0.0.0/8\": \"acme\"}, \"columns\": {%s}}";
    a.send(ADMIN, "PUT", "/v1/lists/c", entries.formatted("\"limit\": {\"acme\": \"40 Gbps\"}"));
    String text =
        "{\"text\": \"SELECT dst_ip@c HAVING SUM(bytes) > dst_ip@c.limit ELSE 40 Gbps WITHIN 20%\"}";
    assertThat(a.send(ADMIN, "POST", "/v1/queries", text).raw().body()).contains("q-1");
    String[] key = {"Idempotency-Key", "k"};
    Response first = a.send(ADMIN, "PUT", "/v1/lists/c", entries.formatted(""), key);
    a.send(ADMIN, "DELETE", "/v1/queries/q-1", null);

    Response again = b.send(ADMIN, "PUT", "/v1/lists/c", entries.formatted(""), key);

    assertThat(first.status()).isEqualTo(422);
    assertThat(again.json()).isEqualTo(first.json());
    assertThat(b.get("/v1/lists/c").number("version")).isEqualTo(1);
  }

  private static Response tighten(Node node) {
    return node.send(
        ADMIN, "PATCH", "/v1/queries/q-2", "{\"epsilon\": 0.02}", "Idempotency-Key", "k");
  }

  private static Response submit(Node node, String token, String query) {
    return node.send(token, "POST", "/v1/queries", query, "Idempotency-Key", "k");
  }

  private static Response batch(Node node, String token, String queries) {
    return node.send(
        token,
        "POST",
        "/v1/queries/batch",
        "{\"queries\": [" + queries + "]}",
        "Idempotency-Key",
        "k");
  }
}
