package org.highwater.agent.count.sum;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.highwater.agent.count.account.TrafficTotals;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.junit.jupiter.api.Test;

class FlowCacheTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final FlowCache cache = new FlowCache(random);
  private final TrafficTotals totals = new TrafficTotals();

  private static void addUp(RecordBatch batch, long ignored, Map<List<Long>, List<Long>> flows) {
    for (int row = 0; row < batch.size; row++) {
      long header = batch.header[row] & ~ignored;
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
    for (boolean forAll : new boolean[] {false, true, false}) {
      cache.clear(false);
      // Filters see the flags, and nothing is thinned for them.
      cache.follow(forAll ? 1 << 20 : 0, forAll ? 1 << 10 : 0);
      Map<List<Long>, List<Long>> given = new HashMap<>();
      for (int i = 0; i < 40; i++) {
        RecordBatch batch = someRecords();
        cache.add(batch, 0, batch.size, !forAll);
        addUp(batch, forAll ? 0 : 0xffffL << Header.FLAGS_SHIFT, given);
      }
      assertThat(cache.size()).isEqualTo(given.size());

      Map<List<Long>, List<Long>> released = new HashMap<>();
      for (int first = 0; first < cache.size(); first += RecordBatch.CAPACITY) {
        addUp(cache.flowsFrom(first), 0, released);
      }
      assertThat(released).isEqualTo(given);
    }
  }

  /** Each kind of record has a port of its own. */
  @Test
  void thinningHasNoBiasAndErrsNoMoreThanTheLastSamplingThreshold() {
    long[][] kinds = {{1, 40}, {1, 1_500}, {2, 0}, {0, 64}, {6, 2_000}, {40, 60_000}};
    int batches = 60;
    int runs = 600;
    long[] lastThresholds = {0, 0};
    double[] errors = new double[2 * kinds.length];
    double[] squares = new double[errors.length];
    double[] truth = new double[errors.length];
    for (int run = 0; run < runs; run++) {
      cache.clear(false);
      Arrays.fill(truth, 0);
      for (int step = 0; step < batches; step++) {
        lastThresholds = new long[] {step, 900L * step};
        cache.follow(lastThresholds[1], lastThresholds[0]);
        if (cache.isWorthThinning()) {
          cache.thin();
        }
        RecordBatch batch = new RecordBatch();
        for (int kind = 0; !batch.isFull(); kind = (kind + 1) % kinds.length) {
          long flow = random.nextInt(kind == kinds.length - 1 ? 10 : 1_500);
          batch.add(0, 0, flow, 0, 0, kind, kinds[kind][0], kinds[kind][1]);
          truth[2 * kind] += kinds[kind][0];
          truth[2 * kind + 1] += kinds[kind][1];
        }
        cache.add(batch, 0, batch.size, true);
      }
      double[] error = Arrays.stream(truth).map(value -> -value).toArray();
      for (int first = 0; first < cache.size(); first += RecordBatch.CAPACITY) {
        RecordBatch flows = cache.flowsFrom(first);
        for (int row = 0; row < flows.size; row++) {
          error[2 * (int) flows.header[row]] += flows.packets[row];
          error[2 * (int) flows.header[row] + 1] += flows.bytes[row];
        }
      }
      for (int i = 0; i < error.length; i++) {
        errors[i] += error[i];
        squares[i] += error[i] * error[i];
      }
    }
    assertThat(squares[0]).isPositive();
    for (int i = 0; i < errors.length; i++) {
      double variance = squares[i] / runs;
      assertThat(variance).isLessThanOrEqualTo(truth[i] * lastThresholds[i % 2]);
      assertThat(Math.abs(errors[i] / runs)).isLessThanOrEqualTo(4 * Math.sqrt(variance / runs));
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
