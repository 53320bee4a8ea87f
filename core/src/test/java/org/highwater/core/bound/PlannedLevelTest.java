package org.highwater.core.bound;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.highwater.core.json.QueryJson;
import org.highwater.core.query.Query;
import org.junit.jupiter.api.Test;

/** A window's hashes can affect its planned level, so its bound must hold at all levels at once. */
class PlannedLevelTest {
  @Test
  void aWindowsDistinctCountDividesItsDeltaAmongAllLevelsThatCouldBePlanned() {
    String json =
        "{'key': ['src_ip'], 'measure': {'distinct': ['dst_ip']}, 'window_seconds': 60,"
            + " 'threshold': {'absolute': 2000}, 'epsilon': 0.25}";
    Query query = QueryJson.parse(json.replace('\'', '"').getBytes(UTF_8));
    PairSampling sampling = PairSampling.neededBy(query);
    int level = 40;
    double pairs = 1e6;
    DistinctBound atAnyLevel =
        new DistinctBound(
            sampling,
            level,
            level,
            pairs * query.windowEpochs() * sampling.reportedPart(level),
            0,
            (double) query.windowEpochs() * PaneFloor.ofDistinctCount(query),
            query.delta() / (PairSampling.MAX_LEVEL + 1),
            2000);

    assertThat(DistinctBound.epsilonAt(query, sampling, level, pairs, 0))
        .isGreaterThanOrEqualTo(ListingCutoff.best(atAnyLevel, 2000).epsilon());
  }
}
