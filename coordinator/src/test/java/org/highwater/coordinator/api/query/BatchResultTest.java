package org.highwater.coordinator.api.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Random;
import java.util.stream.Stream;
import org.highwater.coordinator.api.call.ArrayReply;
import org.highwater.coordinator.api.call.Json;
import org.highwater.coordinator.api.call.Problem;
import org.highwater.coordinator.api.call.Reply;
import org.highwater.core.json.QueryJson;
import org.junit.jupiter.api.Test;

class BatchResultTest {
  @Test
  void aRefusalTakesNoMoreThanItsQueryAndCountsUntilItIsSent() {
    ArrayNode ports = Json.object().arrayNode();
    new Random(1).ints(4_000, 0, 65_536).forEach(ports::add);
    ObjectNode offers = Json.object();
    Stream.of("query", "a", "b", "c").forEach(name -> offers.set(name, ports));
    Problem problem = new Problem(Problem.Kind.DOES_NOT_FIT, "no room").with(offers);

    BatchResult.Refused refused = BatchResult.Refused.of(problem);

    assertThat(refused.compressed().length).isLessThan(Json.bytes(ports).length);
    assertThat(QueryJson.readTree(Json.bytes(refused.view())).get("body"))
        .isEqualTo(problem.document());
    Reply piece = ArrayReply.of("results", Stream.generate(refused::view).limit(30).iterator(), 7);
    assertThat(piece.restBytes()).isEqualTo(7);
    piece = piece.rest().get();
    assertThat(piece.restBytes()).isEqualTo(7);
    assertThat(piece.rest().get().restBytes()).isZero();
  }
}
