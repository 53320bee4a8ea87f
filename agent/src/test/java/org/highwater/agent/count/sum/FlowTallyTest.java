package org.highwater.agent.count.sum;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.highwater.agent.count.account.Totals;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.junit.jupiter.api.Test;

class FlowTallyTest {
  private static final int ROOM = 50_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final FlowTally tally = new FlowTally(random);
  private final Totals totals = new Totals();

  private static void addUp(RecordBatch batch, Map<List<Long>, List<Long>> flows) {
    for (int row = 0; row < batch.size; row++) {
      long header = batch.header[row] & ~(0xffffL << Header.FLAGS_SHIFT);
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
    for (int epoch = 0; epoch < 2; epoch++) {
      tally.open(30);
      Map<List<Long>, List<Long>> given = new HashMap<>();
      for (int i = 0; i < 40; i++) {
        RecordBatch batch = someRecords();
        tally.add(batch, 0, batch.size);
        addUp(batch, given);
      }
      assertThat(tally.counters()).isEqualTo(given.size());

      Map<List<Long>, List<Long>> released = new HashMap<>();
      while (tally.counters() > 0) {
        addUp(tally.release(), released);
      }
      assertThat(released).isEqualTo(given);
    }
  }

  @Test
  void declinesTrafficThatOneWordCouldNotHold() {
    tally.open(30);
    assertThat(tally.accepts(totals, 0, ROOM)).isTrue();
    totals.bytes = 1L << 38;
    assertThat(tally.accepts(totals, 0, ROOM)).isFalse();

    tally.open(30);
    totals.bytes = 0;
    totals.packets = 1L << 25;
    assertThat(tally.accepts(totals, 0, ROOM)).isFalse();
  }

  @Test
  void endsWellBeforeTheCloseAndStaysEnded() {
    tally.open(30);
    assertThat(tally.accepts(totals, 4_400, ROOM)).isFalse();
    assertThat(tally.accepts(totals, 0, ROOM)).isFalse();
  }
}
