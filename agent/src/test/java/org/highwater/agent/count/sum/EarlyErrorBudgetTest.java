package org.highwater.agent.count.sum;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.highwater.agent.count.Meter;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Measurement;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Field;
import org.highwater.core.query.Filter;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.InputQuality;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * An error budget can be there before the light traffic that it is for: an absolute threshold's has
 * an even share, and a heavy key earns it too. Token buckets cannot store such a lump, and must not
 * be sized as if it would come again.
 */
class EarlyErrorBudgetTest {
  private static final int SWITCHES = 2;
  private static final int RECORDS = 10_000_000;
  private static final int BYTES = 1_000;

  @ParameterizedTest
  @CsvSource({
    "ABSOLUTE, 1e8, 0, 0",
    "ABSOLUTE, 1e8, 2500, 0",
    "ABSOLUTE, 1e8, 0, 0.05",
    "TOTAL, 0.005, 0, 0.05",
    "TOTAL, 0.005, 0, 0.5"
  })
  @Tag("slow")
  void lightKeysTakeFewCounters(String basis, double threshold, int startMs, double heavyPart) {
    Plan plan =
        plan(
            switch (basis) {
              case "TOTAL" -> Threshold.shareOfTotal(threshold);
              case "MATCHED" -> Threshold.shareOfMatched(threshold);
              default -> Threshold.absolute(threshold);
            });
    SplittableRandom random = new SplittableRandom(1);
    Meter meter = new Meter((epoch, frame, isLast) -> {}, random.split(), false);
    meter.open(1, plan, new PlanCompiler().compile(plan, 1));
    RecordBatch batch = new RecordBatch();
    long heavyBytes = (long) (heavyPart * RECORDS * BYTES);
    batch.add(0, 0, 1, 0, 1, Header.of(false, 1, 2, 17, 0), 1, heavyBytes);
    meter.measure(batch, 0, batch.size);
    for (long sent = 0; sent < RECORDS; sent += batch.size) {
      meter.observe(startMs + (int) ((Epochs.LENGTH_MS - startMs) * sent / RECORDS), 0);
      for (batch.size = 0; !batch.isFull(); ) {
        batch.add(0, 0, random.nextInt(1 << 24), 0, 1, Header.of(false, 1, 2, 17, 0), 1, BYTES);
      }
      meter.measure(batch, 0, batch.size);
    }
    meter.seal(InputQuality.EXACT);

    assertThat(meter.stats().getCountersNeeded()).isLessThan(10_000);
    assertThat(meter.stats().getThrottled()).isZero();
    assertThat(meter.reportBytes()).isLessThan(10_000);
  }

  private static Plan plan(Threshold threshold) {
    double own = (double) RECORDS * BYTES;
    List<KeyPart> key = List.of(KeyPart.whole(Field.SRC_IP));
    Query query = new Query("", key, Measure.BYTES, Filter.ALL, threshold, 0.1, 1e-6);
    Measurement measurement = new Measurement(0, Filter.ALL, key, Measure.BYTES, false);
    Envelope envelope = new Envelope(1.25 * SWITCHES * own, 1.25 * own);
    PlannedQuery planned =
        new PlannedQuery(1, query, measurement, envelope, 0, PlannedQuery.STANDING, 1, 1);
    return new Plan(1, 1, 0, 1, SWITCHES, List.of(planned));
  }
}
