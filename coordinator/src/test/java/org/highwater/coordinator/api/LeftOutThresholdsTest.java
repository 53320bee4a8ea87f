package org.highwater.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.coordinator.api.Node.ADMIN;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.highwater.coordinator.api.Node.Response;
import org.junit.jupiter.api.Test;

/** Queries that leave their threshold or their epsilon to admission, through the API. */
class LeftOutThresholdsTest extends TwoNodes {
  private static final String TOP = "{'key': ['dst_ip'], 'measure': 'bytes', 'limit': 20}";

  private static Response send(
      Node node, String method, String path, String json, String... headers) {
    return node.send(ADMIN, method, "/v1/queries" + path, json.replace('\'', '"'), headers);
  }

  @Test
  void theChoiceIsStatedAndSavedAndARetryGetsTheSameReply() {
    Response added = send(a, "POST", "", TOP, "Idempotency-Key", "k");

    assertThat(added.status()).isEqualTo(201);
    assertThat(added.json().get("epsilon").asDouble()).isEqualTo(0.25);
    assertThat(added.json().get("threshold")).isEqualTo(added.json().at("/query/threshold"));
    assertThat(b.get("/v1/queries/q-1").json().get("threshold"))
        .isEqualTo(added.json().get("threshold"));
    send(a, "PATCH", "/q-1", "{'threshold': {'absolute': 5e9}}");
    assertThat(send(b, "POST", "", TOP, "Idempotency-Key", "k").json()).isEqualTo(added.json());
    assertThat(send(b, "POST", "", TOP + " ", "Idempotency-Key", "k").json())
        .isEqualTo(added.json());
    assertThat(send(b, "POST", "", TOP.replace("20", "10"), "Idempotency-Key", "k").status())
        .isEqualTo(409);
  }

  @Test
  void aDryRunAndABatchChooseAsASubmissionDoes() {
    Response explained =
        send(a, "POST", "/explain", "{'text': 'SELECT dst_ip BY SUM(bytes) LIMIT 20'}");
    String batch =
        "{'queries': ["
            + TOP
            + ", {'key': [], 'measure': 'packets', 'epsilon': 0.07}, {'key': ['src_ip'], 'measure': {'distinct': ['dst_ip']}}]}";

    JsonNode results =
        send(a, "POST", "/batch", batch, "Idempotency-Key", "k").json().get("results");

    assertThat(explained.text("verdict")).isEqualTo("fits");
    assertThat(results.at("/0/body/query")).isEqualTo(explained.json().get("query"));
    assertThat(results.at("/1/body/epsilon").asDouble()).isEqualTo(0.07);
    assertThat(results.at("/2/status").asInt()).isEqualTo(400);
    assertThat(results.at("/2/body/field").asText()).isEqualTo("threshold");
    assertThat(send(b, "POST", "/batch", batch, "Idempotency-Key", "k").json().get("results"))
        .isEqualTo(results);
  }

  @Test
  void aNullInAnEditChoosesThatFieldAgainAndNoOther() {
    send(
        a,
        "POST",
        "",
        "{'key': ['dst_ip'], 'measure': 'bytes', 'threshold': {'share': 0.4}, 'epsilon': 0.45}");

    JsonNode first = send(a, "PATCH", "/q-1", "{'epsilon': null}").json();
    JsonNode rehearsed = send(a, "POST", "/q-1/explain", "{'threshold': null}").json();
    JsonNode second = send(b, "PATCH", "/q-1", "{'threshold': null}").json();

    assertThat(first.at("/threshold/share").asDouble()).isEqualTo(0.4);
    assertThat(first.get("epsilon").asDouble()).isLessThanOrEqualTo(0.25);
    assertThat(second.get("epsilon")).isEqualTo(first.get("epsilon"));
    assertThat(second.get("threshold"))
        .isNotEqualTo(first.get("threshold"))
        .isEqualTo(rehearsed.get("threshold"));
    assertThat(second.get("version").asInt()).isEqualTo(3);
  }

  @Test
  void aBodyThatLeavesOutWhatTheFirstStatedIsNoRetry() {
    String stated = "{'text': 'SELECT dst_ip HAVING SUM(bytes) > 50 Gbps WITHIN 40%'}";
    assertThat(send(a, "POST", "", stated, "Idempotency-Key", "k").status()).isEqualTo(201);

    for (String other :
        List.of("{'text': 'SELECT dst_ip BY SUM(bytes)'}", stated.replace(" WITHIN 40%", ""))) {
      assertThat(send(a, "POST", "", other, "Idempotency-Key", "k").status()).isEqualTo(409);
    }
    assertThat(send(b, "POST", "", stated + " ", "Idempotency-Key", "k").status()).isEqualTo(201);
  }

  @Test
  void aNullNameLeavesTheNameInTheText() {
    String body =
        "{\"text\": \"SELECT src_ip HAVING SUM(bytes) > 50 Gbps NAMED 'big'\", \"name\": null}";

    assertThat(a.send(ADMIN, "POST", "/v1/queries", body).text("name")).isEqualTo("big");
  }
}
