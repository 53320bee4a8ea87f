package org.highwater.lab.accuracy;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.highwater.core.answer.Answer;
import org.highwater.core.json.QueryJson;
import org.highwater.core.plan.Envelope;
import org.highwater.core.query.Query;
import org.highwater.lab.accuracy.Pipeline.Row;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What answers say when one switch is short of counters or uplink. */
class CrowdedSwitchTest {
  private static final String QUERY =
      "{'key': ['%s'], 'measure': %s, 'threshold': {'absolute': %d}, 'epsilon': 0.3}";
  private static final int RECORDS = 100_000;
  private static final long BACKLOG_BYTES = 2_000_000;

  /** It has an outage's backlog and two like queries. */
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

  /**
   * The switch runs short before either query has left its envelope. The one that stays inside has
   * overrun its reservation, as happens where a storm makes a light switch busy.
   */
  @Test
  void theOneOnItsWayOutOfItsEnvelopeGivesWayFirst() {
    SplittableRandom random = new SplittableRandom(1);
    int records = 6 * RECORDS;
    List<Row> rows =
        Stream.generate(() -> Row.v4(random.nextLong(15_000), random.nextLong(1L << 32), 100))
            .limit(records)
            .toList();
    Query inside = query("src_ip", "'packets'", 100);
    Query beyond = query("dst_ip", "'packets'");
    Envelope overrun = new Envelope(records, records).withReservation(100, 100_000, 0);
    Envelope tooSmall =
        new Envelope(0.8 * records, 0.8 * records).withReservation(64_000, 1_000_000, 0);

    List<Answer> answers =
        Pipeline.run(
                List.of(inside, beyond),
                query -> query == inside ? overrun : tooSmall,
                List.of(rows),
                0,
                1)
            .answers();

    assertThat(answers)
        .extracting(Answer::status)
        .containsExactly(Answer.Status.OK, Answer.Status.DEGRADED);
  }

  /**
   * Small packets with random addresses exhaust a switch's counters while they add few bytes. Its
   * declared error is then as large as a liar's, but leaving it out would hide the flood. Admission
   * refuses an envelope that has room for so many keys ({@link InsideEnvelopeTest}).
   */
  @Test
  void aFloodBeyondTheEnvelopeIsListedAndItsSwitchContributes() {
    assertFloodIsListed(new Envelope(4 * 1_500.0 * RECORDS, 1_500.0 * RECORDS));
  }

  /** A query that an earlier version admitted keeps such an envelope. */
  @Test
  void aFloodInsideTheEnvelopeIsListedAndItsSwitchContributes() {
    assertFloodIsListed(new Envelope(8 * 1_500.0 * RECORDS, 2 * 1_500.0 * RECORDS));
  }

  private static void assertFloodIsListed(Envelope envelope) {
    SplittableRandom random = new SplittableRandom(1);
    long victim = 0x0a000001;
    List<Row> calm =
        Stream.generate(() -> Row.v4(1, random.nextLong(10), 1_500)).limit(RECORDS).toList();
    List<Row> flooded = new ArrayList<>(calm);
    for (int packet = 0; packet < 2 * RECORDS; packet++) {
      long destination = packet % 10 == 0 ? victim : random.nextLong(1L << 32);
      flooded.add(Row.v4(random.nextLong(1L << 32), destination, random.nextInt(40, 160)));
    }
    Query query = query("dst_ip", "'bytes'", 1_000).withEpsilon(0.1);

    Answer answer =
        Pipeline.run(List.of(query), unused -> envelope, List.of(flooded, calm, calm, calm), 0, 1)
            .answers()
            .get(0);

    assertThat(answer.contributors()).hasToString("0-3");
    assertThat(answer.status()).isEqualTo(Answer.Status.DEGRADED);
    assertThat(answer.keys()).extracting(Answer.ListedKey::key).contains(List.of("10.0.0.1"));
  }

  private static Query query(String key, String measure) {
    return query(key, measure, measure.contains("distinct") ? 40 : 2);
  }

  private static Query query(String key, String measure, int threshold) {
    String json = QUERY.formatted(key, measure, threshold).replace('\'', '"');
    return QueryJson.parse(QueryJson.readTree(json.getBytes(StandardCharsets.UTF_8)));
  }
}
