package org.highwater.agent.count.account;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.highwater.agent.plan.CompiledPlan;
import org.highwater.agent.sample.SampledBatch;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.json.QueryJson;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.planner.Planner;
import org.highwater.core.query.Query;
import org.junit.jupiter.api.Test;

class TrafficTotalsTest {
  private static PlannedQuery udp(long number, String measure) {
    Query query =
        QueryJson.parse(
            """
            {"key": ["src_ip"], "measure": "%s", "filter": {"proto": [17]},
             "threshold": {"absolute": 1e6}, "epsilon": 0.1}"""
                .formatted(measure)
                .getBytes(UTF_8));
    return new PlannedQuery(
        number,
        query,
        Planner.measurementFor(query, number, Plan.NONE),
        new Envelope(1e9, 1e9),
        0,
        PlannedQuery.STANDING,
        1,
        1);
  }

  @Test
  void singlePacketsAndTrainsOfAnySizeAddUpExactly() {
    CompiledPlan plan =
        new CompiledPlan(List.of(udp(1, "bytes"), udp(2, "packets")), unused -> 0, 1);
    TrafficTotals totals = new TrafficTotals();
    totals.open(plan);
    SampledBatch everyRow = new SampledBatch();
    everyRow.hits = IntStream.range(0, RecordBatch.CAPACITY).toArray();
    SplittableRandom random = new SplittableRandom(1);

    for (int round = 0; round < 5_000; round++) {
      RecordBatch batch = new RecordBatch();
      boolean single = random.nextInt(4) > 0;
      long mostBytes = 1L << random.nextInt(34);
      long bytes = totals.bytes;
      long packets = totals.packets;
      everyRow.hitCount = random.nextInt(RecordBatch.CAPACITY + 1);
      for (int row = 0; row < everyRow.hitCount; row++) {
        batch.add(0, 0, 0, 0, 0, 0, single ? 1 : random.nextInt(3), random.nextLong(mostBytes));
        bytes += batch.bytes[row];
        packets += batch.packets[row];
      }
      BatchTotals all = new BatchTotals();
      all.addUp(batch, 0, batch.size);
      totals.addAll(all.records, all.bytes, all.packets);
      totals.add(batch, all, everyRow);

      assertThat(totals.bytes).isEqualTo(bytes);
      assertThat(totals.packets).isEqualTo(packets);
      assertThat(totals.matched(plan.sums[0])).isEqualTo(totals.bytes);
      assertThat(totals.matched(plan.sums[1])).isEqualTo(totals.packets);
      assertThat(totals.matchedRecords(0)).isEqualTo(totals.records);
      assertThat(totals.matchedRecords(plan.unfiltered)).isEqualTo(totals.records);
    }
  }
}
