package org.highwater.agent.count.sum;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.highwater.agent.count.account.TrafficTotals;
import org.highwater.agent.count.table.FlowCache;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.junit.jupiter.api.Test;

class FlowCacheTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final FlowCache cache = new FlowCache(random);
  private final TrafficTotals totals = new TrafficTotals();

  private static void addUp(RecordBatch batch, Map<List<Long>, List<Long>> flows) {
    for (int row = 0; row < batch.size; row++) {
      long header = batch.header[row];
      flows.merge(
          List.of(
              batch.srcHigh[row], batch.srcLow[row], batch.dstHigh[row], batch.dstLow[row], header),
          List.of(batch.packets[row], batch.bytes[row]),
          (a, b) -> List.of(a.get(0) + b.get(0), a.get(1) + b.get(1)));
    }
  }

  private RecordBatch someRecords() {
    RecordBatch batch = new RecordBatch();
    while (!batch.isFull()) {
      boolean v6 = random.nextInt(4) == 0;
      long high = v6 ? -random.nextInt(3) : 0;
      long low = v6 ? -1 : 0xffff_ffffL;
      long header = Header.of(v6, random.nextInt(3), 65_535, 6, random.nextInt(64));
      batch.add(
          0,
          high,
          low - random.nextInt(9),
          high,
          random.nextInt(9),
          header,
          random.nextInt(9),
          random.nextInt(9_000));
    }
    return batch;
  }

  @Test
  void releasesEachFlowOnceWithAllOfItsTraffic() {
    for (int epoch = 0; epoch < 3; epoch++) {
      cache.clear(false);
      Map<List<Long>, List<Long>> given = new HashMap<>();
      for (int i = 0; i < 40; i++) {
        RecordBatch batch = someRecords();
        cache.add(batch, 0, batch.size);
        addUp(batch, given);
      }
      assertThat(cache.size()).isEqualTo(given.size());

      Map<List<Long>, List<Long>> released = new HashMap<>();
      for (int first = 0; first < cache.size(); first += RecordBatch.CAPACITY) {
        addUp(cache.flowsFrom(first), released);
      }
      assertThat(released).isEqualTo(given);
    }
  }

  @Test
  void declinesTrafficThatOneWordCouldNotHold() {
    cache.clear(false);
    assertThat(cache.canAddUp(totals)).isTrue();
    totals.bytes = 1L << 38;
    assertThat(cache.canAddUp(totals)).isFalse();

    cache.clear(false);
    totals.bytes = 0;
    totals.packets = 1L << 25;
    assertThat(cache.canAddUp(totals)).isFalse();
  }
}
