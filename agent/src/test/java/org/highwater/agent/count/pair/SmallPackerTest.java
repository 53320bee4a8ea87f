package org.highwater.agent.count.pair;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.highwater.agent.count.Meter;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.json.QueryJson;
import org.highwater.core.plan.Budgets;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Measurement;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.planner.Planner;
import org.highwater.core.query.Query;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.InputQuality;
import org.highwater.wire.message.StatsMessage;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A fast link whose sums lack a few counters takes them from the pairs that wait to be packed. */
class SmallPackerTest {
  private static final int HEAVY_KEYS = 10_000;
  private static final long PACKETS = 6_000_000;

  /** Leaves the sum about 9,000 beside a whole packer. */
  private static final int COUNTERS = 15_000;

  private static final String SUM =
      """
      {"key": ["src_ip"], "measure": "packets", "threshold": {"absolute": 100}, "epsilon": 0.01}""";
  private static final String COUNT =
      """
      {"key": ["dst_ip"], "measure": {"distinct": ["src_ip"]},
       "threshold": {"absolute": 2000}, "epsilon": 0.5}""";

  @Tag("slow")
  @Test
  void theSumsAreNotDegradedAndDoNotFillTheUplink() {
    StatsMessage tight = secondEpoch(COUNTERS);

    assertThat(tight.getCountersPeak()).isLessThanOrEqualTo(COUNTERS);
    assertThat(tight.getThrottled()).isZero();
    assertThat(tight.getReportBytes()).isLessThan(Budgets.REPORT_BYTES_PER_EPOCH / 5);
  }

  private static StatsMessage secondEpoch(int counters) {
    Meter meter = new Meter((epoch, frame, last) -> {}, new SplittableRandom(1), false);
    Plan plan =
        new Plan(1, 1, 0, 7, 1, List.of(planned(1, SUM, PACKETS), planned(2, COUNT, 12_000)));
    run(meter, plan, 1);
    meter.limitCounters(counters);
    return run(meter, plan, 2);
  }

  private static PlannedQuery planned(long id, String json, double envelope) {
    Query query = QueryJson.parse(json.getBytes(UTF_8));
    Measurement measurement = Planner.measurementFor(query, id, Plan.NONE);
    return new PlannedQuery(id, query, measurement, new Envelope(envelope, envelope), 0, 9, 1, 1);
  }

  private static StatsMessage run(Meter meter, Plan plan, long epoch) {
    meter.open(epoch, plan, new PlanCompiler().compile(plan, epoch));
    RecordBatch batch = new RecordBatch();
    for (long packet = 0; packet < PACKETS; ) {
      meter.observe((int) (Epochs.LENGTH_MS * packet / PACKETS), 0);
      for (batch.size = 0; !batch.isFull(); packet++) {
        batch.add(0, 0, packet % HEAVY_KEYS, 0, 1, Header.of(false, 1, 2, 17, 0), 1, 100);
      }
      meter.measure(batch, 0, batch.size);
    }
    meter.observe(Epochs.LENGTH_MS, 0);
    meter.seal(InputQuality.EXACT);
    return meter.stats().build();
  }
}
