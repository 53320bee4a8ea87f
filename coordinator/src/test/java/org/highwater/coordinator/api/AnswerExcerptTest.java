package org.highwater.coordinator.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.coordinator.api.Node.ADMIN;
import static org.highwater.coordinator.api.Node.JSON;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.json.AnswerJson;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AnswerExcerptTest extends TwoNodes {
  /** Holds all that the cutting looks for. */
  private static final String REASON = "},\"keys\":[{\"key\":[53]}]} é";

  private long query;
  private Answer full;
  private Answer empty;

  @BeforeEach
  void publishTwo() {
    long first = submitBy("dst_ip/24");
    full =
        answer(
            first,
            List.of(key("192.0.2.0/24", 530), key("2001:db8::/48", 53), key("192.0.2.0/24", 53)));
    empty = answer(first + 1, List.of());
    a.publish(List.of(full));
    a.publish(List.of(empty));
  }

  @Test
  void topKeepsTheLargestAndCountsAll() throws IOException {
    assertThat(history("top=0")).containsExactly(with(full), with(empty));
    assertThat(history("top=2")).containsExactly(with(full, 0, 1), with(empty));
    assertThat(history("top=9")).containsExactly(with(full, 0, 1, 2), with(empty));
  }

  @Test
  void keyKeepsOnlyAWholeMatch() throws IOException {
    assertThat(history("key=192.0.2.0/24,53")).containsExactly(with(full, 2), with(empty));
    assertThat(history("key=2001:db8::/48,53&top=1")).containsExactly(with(full, 1), with(empty));
    assertThat(history("key=192.0.2.0/24,5")).containsExactly(with(full), with(empty));
    assertThat(history("key=2001:0DB8::/48%20053")).containsExactly(with(full, 1), with(empty));
    assertThat(a.get("/v1/queries/q-1/answers?key=192.0.2.0/24").text("field")).isEqualTo("key");
  }

  @Test
  void aStreamHasTheSameEventsAndLeavesOtherReadersTheirs() throws IOException {
    String start = "from_epoch=" + full.epoch();
    try (Follower brief = new Follower(a, ADMIN, start + "&top=1", null);
        Follower whole = new Follower(a, ADMIN, start, null)) {
      Follower.Event excerpt = brief.take(1).get(0);
      assertThat(JSON.readTree(excerpt.data())).isEqualTo(with(full, 0));
      assertThat(whole.take(1))
          .containsExactly(
              new Follower.Event(
                  excerpt.id(), new String(AnswerJson.write(full, MemoryLog.CLUSTER), UTF_8)));
    }
  }

  @Test
  void namesABadParameter() {
    assertThat(a.get("/v1/queries/q-1/answers?top=-1").text("field")).isEqualTo("top");
    assertThat(a.get("/v1/answers/stream?key=%22").text("field")).isEqualTo("key");
  }

  @Test
  void aLabelMayHoldAnyCharacter() throws IOException {
    String label = "a}, \"b\\ \u00e9\uD83C\uDF0A";
    a.send(ADMIN, "PUT", "/v1/lists/names", "{\"entries\": {\"192.0.2.0/24\": \"acme\"}}");
    long epoch = submitBy("dst_ip@names");
    String from = "from_epoch=" + epoch + "&";
    Answer answer = answer(epoch, List.of(key(label, 53), key("acme", 53), key("64512", 53)));
    a.publish(List.of(answer));
    assertThat(history(from + "top=1")).containsExactly(with(answer, 0));
    assertThat(history(from + "key=acme,53")).containsExactly(with(answer, 1));
    for (int index : new int[] {0, 2}) {
      String json = JSON.writeValueAsString(answer.keys().get(index).key());
      assertThat(history(from + "key=" + URLEncoder.encode(json, StandardCharsets.UTF_8)))
          .containsExactly(with(answer, index));
    }
  }

  /** Returns its first epoch. */
  private long submitBy(String address) {
    query++;
    String body = Node.QUERY.replace("dst_ip/24", address + "\", \"dst_port");
    return a.send(ADMIN, "POST", "/v1/queries", body).number("first_epoch");
  }

  private JsonNode history(String parameters) {
    return a.get("/v1/queries/q-" + query + "/answers?" + parameters).json().path("answers");
  }

  private static JsonNode with(Answer answer, int... kept) throws IOException {
    ObjectNode json = (ObjectNode) JSON.readTree(AnswerJson.write(answer, MemoryLog.CLUSTER));
    JsonNode keys = json.get("keys");
    json.putArray("keys");
    for (int index : kept) {
      json.withArray("keys").add(keys.get(index));
    }
    return json.put("key_count", keys.size());
  }

  private static Answer.ListedKey key(Object... parts) {
    return new Answer.ListedKey(List.of(parts), 20, 10.5, 30);
  }

  private Answer answer(long epoch, List<Answer.ListedKey> keys) {
    return new Answer(
        query,
        epoch,
        0,
        Answer.Status.DEGRADED,
        REASON,
        1,
        false,
        DeviceSet.parse("0-15"),
        DeviceSet.parse(""),
        200L,
        10,
        0.5,
        1e-6,
        keys);
  }
}
