package org.highwater.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class UnknownLabelsTest extends TwoNodes {
  private static final String WARNING =
      "The list customers has no label 'globex', so that matches nothing. Did you mean 'Globex'?";
  private static final String QUERY =
      """
      {"text": "SELECT dst_ip/24 WHERE dst_ip@customers = 'globex' HAVING bytes > 5% WITHIN 20%"}""";

  @Test
  void aListWhoseLabelsAllLookAlikeIsRefused() {
    ObjectNode body = Node.JSON.createObjectNode();
    for (int at = 0; at < 17; at++) {
      body.withObjectProperty("entries").put("10.0.0." + at, "acme" + "\u200b".repeat(at));
    }

    Node.Response reply = a.send(Node.ADMIN, "PUT", "/v1/lists/alike", body.toString());

    assertThat(reply.status()).isEqualTo(400);
    assertThat(reply.text("detail")).contains("look like \"acme\"");
  }

  @Test
  void aLabelThatItsListLacksIsWarnedOfUntilTheListHasIt() {
    putList("Globex");
    assertThat(warnings("POST", "/v1/queries/explain", QUERY)).containsExactly(WARNING);
    assertThat(warnings("POST", "/v1/queries", QUERY)).containsExactly(WARNING);
    assertThat(warnings("PATCH", "/v1/queries/q-1", "{\"epsilon\": 0.1}")).containsExactly(WARNING);
    assertThat(warnings("GET", "/v1/queries/q-1", null)).containsExactly(WARNING);

    putList("globex");
    assertThat(warnings("GET", "/v1/queries/q-1", null)).isEmpty();
    assertThat(a.get("/v1/queries").json().findValues("warnings")).isEmpty();
  }

  private void putList(String label) {
    String list = "{\"entries\": {\"203.0.113.0/24\": \"%s\"}}".formatted(label);
    assertThat(a.send(Node.ADMIN, "PUT", "/v1/lists/customers", list).status()).isIn(200, 201);
  }

  private List<String> warnings(String method, String path, @Nullable String body) {
    Node.Response reply = a.send(Node.ADMIN, method, path, body);
    assertThat(reply.status()).isIn(200, 201);
    return reply.json().path("warnings").valueStream().map(JsonNode::asText).toList();
  }
}
