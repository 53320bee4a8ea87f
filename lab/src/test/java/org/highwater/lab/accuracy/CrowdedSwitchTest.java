package org.highwater.lab.accuracy;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.highwater.core.answer.Answer;
import org.highwater.core.json.QueryJson;
import org.highwater.core.plan.Envelope;
import org.highwater.core.query.Query;
import org.highwater.lab.accuracy.Pipeline.Row;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One switch has an outage's backlog and two like queries, of which one is beyond its envelope. */
class CrowdedSwitchTest {
  private static final String QUERY =
      "{'key': ['%s'], 'measure': %s, 'threshold': {'absolute': %d}, 'epsilon': 0.3}";
  private static final int RECORDS = 100_000;
  private static final long BACKLOG_BYTES = 2_000_000;

  @ParameterizedTest
  @ValueSource(strings = {"'packets'", "{'distinct': ['src_ip', 'dst_ip']}"})
  void onlyTheOneBeyondItsEnvelopeIsDegraded(String measure) {
    SplittableRandom random = new SplittableRandom(1);
    List<Row> rows =
        Stream.generate(() -> Row.v4(random.nextLong(1L << 32), random.nextLong(1L << 32), 100))
            .limit(RECORDS)
            .toList();
    Query inside = query("src_ip", measure.replace("'src_ip', ", ""));
    Query beyond = query("dst_ip", measure.replace(", 'dst_ip'", ""));

    List<Answer> answers =
        Pipeline.run(
                List.of(inside, beyond),
                query -> new Envelope(RECORDS, query == inside ? RECORDS : RECORDS / 10),
                List.of(rows),
                BACKLOG_BYTES,
                1)
            .answers();

    assertThat(answers)
        .extracting(Answer::status)
        .containsExactly(Answer.Status.OK, Answer.Status.DEGRADED);
  }

  private static Query query(String key, String measure) {
    String json =
        QUERY.formatted(key, measure, measure.contains("distinct") ? 40 : 2).replace('\'', '"');
    return QueryJson.parse(QueryJson.readTree(json.getBytes(StandardCharsets.UTF_8)));
  }
}
