package org.highwater.agent;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.highwater.agent.count.Meter;
import org.highwater.agent.count.PreparedBatch;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.agent.sample.BatchSampler;
import org.highwater.agent.sample.SampledBatch;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.json.QueryJson;
import org.highwater.core.plan.Budgets;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.planner.Planner;
import org.highwater.core.query.Query;
import org.highwater.traffic.InputQuality;
import org.highwater.traffic.RecordSource;
import org.junit.jupiter.api.Test;

class HelperThreadsTest {
  private static final int BATCHES = 20_000;

  /** Numbers its records, now and then has none, and at last fails. */
  private static final class Stuttering implements RecordSource {
    private final SplittableRandom random = new SplittableRandom(1);
    private long given;

    @Override
    public void read(RecordBatch batch) {
      if (given == BATCHES) {
        throw new IllegalStateException("damaged");
      }
      batch.size = 0;
      if (random.nextInt(100) > 0) {
        batch.add(given++, 0, 0, 0, 0, 0, 1, 1);
      }
    }

    @Override
    public long completeUntilMs(long nowMs) {
      return given;
    }

    @Override
    public void close() {}
  }

  @Test
  void deliversInOrderAndHoldsNothingBackWhenItSaysThereIsNoMore() {
    HelperThreads lookahead = new HelperThreads(new Stuttering());
    lookahead.startHelpers(2, (batch, sampler, into) -> {}, () -> 0, new SplittableRandom(2));
    try {
      for (long expected = 0; expected < BATCHES; ) {
        RecordBatch batch = lookahead.next().batch;
        long found = batch.size == 0 ? lookahead.completeUntilMs(0) : batch.timeMs[0];
        assertThat(found).isEqualTo(expected);
        expected += batch.size;
      }
      assertThatThrownBy(lookahead::next).hasMessage("damaged");
    } finally {
      lookahead.close();
    }
  }

  @Test
  void whatHelpersSelectAheadIsWithinTheCountersSetAsideForIt() throws InterruptedException {
    Meter meter = new Meter((epoch, frame, last) -> {}, new SplittableRandom(1), false);
    Plan plan = planOfDistinctCounts(8);
    meter.open(1, plan, new PlanCompiler().compile(plan, 1, 0));
    meter.seal(InputQuality.EXACT);
    int alone = meter.stats().getCountersNeeded();
    meter.open(2, plan, new PlanCompiler().compile(plan, 2, 0));
    meter.makeRoomForHelpers();
    Endless source = new Endless();
    HelperThreads lookahead = new HelperThreads(source);
    lookahead.startHelpers(2, meter::prepare, meter::helperCounters, new SplittableRandom(2));
    try {
      lookahead.next();
      for (int taken = 1; taken < 200; taken++) {
        // Each such list is larger than all that is set aside, so it stays in its thread's hand.
        assertThat(lookahead.next().prepared.counters()).isGreaterThan(Budgets.HELPER_COUNTERS);
        Thread.sleep(1);
        assertThat(lookahead.waitingCounters()).isZero();
        assertThat(source.batches.get() - 1 - taken).as("read ahead").isLessThanOrEqualTo(3);
      }
    } finally {
      lookahead.close();
    }
    meter.seal(InputQuality.EXACT);
    assertThat(meter.stats().getCountersNeeded())
        .isGreaterThanOrEqualTo(alone + Budgets.HELPER_COUNTERS);
  }

  @Test
  void eachBatchComesWithItsOwnSelectionWhicheverThreadMadeIt() {
    Meter meter = new Meter((epoch, frame, last) -> {}, new SplittableRandom(1), false);
    Plan plan = planOfDistinctCounts(1);
    meter.open(1, plan, new PlanCompiler().compile(plan, 1, 0));
    meter.makeRoomForHelpers();
    HelperThreads threads = new HelperThreads(new Endless());
    threads.startHelpers(3, meter::prepare, meter::helperCounters, new SplittableRandom(2));
    BatchSampler alone = new BatchSampler(new SplittableRandom(3));
    PreparedBatch again = new PreparedBatch();
    SampledBatch expected = again.selection;
    try {
      threads.next();
      for (int number = 2; number < 3_000; number++) {
        HelperThreads.Slot slot = threads.next();
        meter.prepare(slot.batch, alone, again);

        assertThat(slot.batch.srcLow[0]).isEqualTo(number);
        assertThat(Arrays.copyOf(slot.prepared.selection.hashes, slot.prepared.selection.pairCount))
            .isNotEmpty()
            .isEqualTo(Arrays.copyOf(expected.hashes, expected.pairCount));
      }
    } finally {
      threads.close();
    }
  }

  private static Plan planOfDistinctCounts(int counts) {
    String form =
        """
        {"key": ["src_ip/%d"], "measure": {"distinct": ["dst_ip"]}, "threshold": {"absolute": 20},
         "epsilon": 0.02}""";
    List<PlannedQuery> queries = new ArrayList<>();
    for (long number = 1; number <= counts; number++) {
      Query query = QueryJson.parse(form.formatted(16 + number).getBytes(UTF_8));
      queries.add(
          new PlannedQuery(
              number,
              query,
              Planner.measurementFor(query, number, Plan.NONE),
              new Envelope(2e3, 1e3),
              0,
              PlannedQuery.STANDING,
              1,
              1));
    }
    return new Plan(1, 1, 0, 1, 50, queries);
  }

  private static final class Endless implements RecordSource {
    final AtomicInteger batches = new AtomicInteger();

    @Override
    public void read(RecordBatch batch) {
      int number = batches.incrementAndGet();
      for (batch.size = 0; !batch.isFull(); ) {
        batch.add(0, 0, number, 0, batch.size, Header.of(false, 1, 2, 17, 0), 1, 60);
      }
    }

    @Override
    public void close() {}
  }
}
