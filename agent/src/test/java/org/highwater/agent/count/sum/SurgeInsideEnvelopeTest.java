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
import org.junit.jupiter.api.Test;

/**
 * One switch of a large fleet gets a surge, and must fear that all have. That leaves an absolute
 * threshold far less error budget than its envelope allows, and than admission has reserved for.
 */
class SurgeInsideEnvelopeTest {
  private static final int SWITCHES = 4_000;
  private static final int RECORDS = 1_000_000;

  @Test
  void aSumSettlesForItsEnvelopeAndIsNotDegraded() {
    assertThat(degradedInSurge(1.25 * RECORDS)).isZero();
  }

  @Test
  void aSumWhoseEnvelopeLeavesItNoMoreIsDegraded() {
    assertThat(degradedInSurge(1.25 * RECORDS * SWITCHES)).isOne();
  }

  private static int degradedInSurge(double envelopePackets) {
    List<KeyPart> key = List.of(KeyPart.whole(Field.SRC_IP));
    Threshold threshold = Threshold.absolute(2_000);
    Query query = new Query("", key, Measure.PACKETS, Filter.ALL, threshold, 0.1, 1e-6);
    Measurement measurement = new Measurement(0, Filter.ALL, key, Measure.PACKETS, false);
    Envelope envelope =
        new Envelope(envelopePackets, 1.25 * RECORDS).withReservation(10_000, 50_000, 0);
    PlannedQuery planned =
        new PlannedQuery(1, query, measurement, envelope, 0, PlannedQuery.STANDING, 1, 1);
    Plan plan = new Plan(1, 1, 0, 1, SWITCHES, List.of(planned));
    SplittableRandom random = new SplittableRandom(1);
    Meter meter = new Meter((epoch, frame, isLast) -> {}, random.split(), false);
    meter.open(1, plan, new PlanCompiler().compile(plan, 1));
    RecordBatch batch = new RecordBatch();
    for (long sent = 0; sent < RECORDS; sent += batch.size) {
      meter.observe((int) (Epochs.LENGTH_MS * sent / RECORDS), 0);
      for (batch.size = 0; !batch.isFull(); ) {
        batch.add(0, 0, random.nextLong(1L << 32), 0, 1, Header.of(false, 1, 2, 17, 0), 1, 60);
      }
      meter.measure(batch, 0, batch.size);
    }
    meter.seal(InputQuality.EXACT);
    return meter.stats().getThrottled();
  }
}
