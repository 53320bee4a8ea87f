package org.highwater.aggregation.sketch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.highwater.core.json.QueryJson;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Measurement;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.planner.Planner;
import org.highwater.core.query.Query;
import org.highwater.wire.message.Scan;
import org.highwater.wire.message.Scans;
import org.junit.jupiter.api.Test;

class ScanGuessesTest {
  private static final long EPOCH = 20;
  private static final Measurement SHARED = Planner.measurementFor(above(1), 1, Plan.NONE);

  private final ScanGuesses guesses = new ScanGuesses();

  @Test
  void aSharedScansGuessPassesToTheNextQueryWhenTheFirstHasEnded() {
    List<PlannedQuery> before = List.of(query(1, 5_000), query(2, 1_000), query(3, 9_000));
    learn(1, 900);

    List<PlannedQuery> now = before.subList(1, 3);
    guesses.followPlan(EPOCH, before, now, null);

    assertThat(guesses.guess(0, now).getScansList())
        .singleElement()
        .extracting(Scan::getQuery, Scan::getCutoff, Scan::getBuckets)
        .containsExactly(2L, 900L, 2_048);
  }

  @Test
  void aQueryThatJoinsAScanIsNotSketchedByItself() {
    List<PlannedQuery> before = List.of(query(1, 1_000));
    learn(1, 900);

    List<PlannedQuery> now =
        List.of(before.getFirst(), query(2, 5_000).withEpochs(EPOCH, PlannedQuery.STANDING));
    guesses.followPlan(EPOCH, before, now, null);

    assertThat(guesses.guess(0, now).getScansList()).extracting(Scan::getQuery).containsExactly(1L);
  }

  private void learn(long query, long cutoff) {
    Scan.Builder scan = Scan.newBuilder().setQuery(query).setCutoff(cutoff);
    scan.setBestPartitions(1).setBestBuckets(2_048);
    guesses.learn(EPOCH - 1, 0, Scans.newBuilder().addScans(scan).setBestShards(1).build());
  }

  private static PlannedQuery query(long number, long threshold) {
    return new PlannedQuery(
        number, above(threshold), SHARED, new Envelope(1e6, 1e6), 1, PlannedQuery.STANDING, 1, 1);
  }

  private static Query above(long threshold) {
    String json =
        "{'key': ['src_ip'], 'measure': 'bytes', 'threshold': {'absolute': %d}, 'epsilon': 0.1}";
    return QueryJson.parse(json.formatted(threshold).replace('\'', '"').getBytes(UTF_8));
  }
}
