package org.highwater.agent.count.sum;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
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
import org.highwater.traffic.InputQuality;
import org.highwater.wire.codec.ByteSource;
import org.highwater.wire.codec.LogScale;
import org.highwater.wire.frame.Block;
import org.highwater.wire.frame.Frame;
import org.highwater.wire.frame.Summary;
import org.highwater.wire.message.Tuning;
import org.junit.jupiter.api.Test;

/**
 * One switch of very many samples keys again and again, and declares only its last eviction
 * threshold.
 */
class EvictionSamplingTest {
  private static final int WATCHED = 5_000;
  private static final int ROUNDS = 400;
  private static final int BYTES = 100;
  private static final long NETWORK_TIMES = 20_000;

  private final long[] errors = new long[WATCHED];
  private final RecordBatch batch = new RecordBatch();
  private final Meter meter = new Meter(this::read, new SplittableRandom(1), true);
  private Summary summary;

  @Test
  void errorsHaveNoBiasAndNoHeavierTailsThanDeclared() {
    Plan plan = plan();
    meter.open(1, plan, new PlanCompiler().compile(plan, 1));
    long stranger = WATCHED;
    for (long round = 1; round <= ROUNDS; round++) {
      long soFar = round * 2 * WATCHED * BYTES;
      meter.tune(Tuning.newBuilder().setEpoch(1).setBytesAtLeast(NETWORK_TIMES * soFar).build());
      for (int key = 0; key < WATCHED; key++) {
        // The watched come late and light, so that they meet eviction thresholds near the last one.
        boolean watched = round > ROUNDS * 3 / 4;
        int bytes = watched ? 4 * BYTES : BYTES;
        errors[key] -= watched ? bytes : 0;
        send(watched ? key : stranger++, bytes);
        send(stranger++, BYTES);
      }
    }
    meter.measure(batch, 0, batch.size);
    meter.seal(InputQuality.EXACT);

    double evictionThreshold = LogScale.value(summary.evictionThresholdCode());
    assertThat(evictionThreshold).isGreaterThan(20 * BYTES);
    assertThat(summary.slack()).isZero();
    double deviation = Math.sqrt(summary.variance());
    assertThat(Arrays.stream(errors).average().orElseThrow())
        .isBetween(-0.05 * deviation, 0.05 * deviation);
    for (double tilt : new double[] {-0.3 / evictionThreshold, 0.3 / evictionThreshold}) {
      double moment = Arrays.stream(errors).mapToDouble(e -> Math.exp(tilt * e)).sum() / WATCHED;
      double declared = tilt * tilt * summary.variance() / 2;
      assertThat(Math.log(moment)).isBetween(0.2 * declared, declared);
    }
  }

  private static Plan plan() {
    List<KeyPart> key = List.of(KeyPart.whole(Field.SRC_IP));
    Threshold threshold = Threshold.shareOfTotal(0.00002);
    Query query = new Query("", key, Measure.BYTES, Filter.ALL, threshold, 0.2, 1e-6);
    Measurement measurement = new Measurement(0, Filter.ALL, key, Measure.BYTES, false);
    Envelope envelope = new Envelope(NETWORK_TIMES, 1);
    PlannedQuery planned =
        new PlannedQuery(1, query, measurement, envelope, 0, PlannedQuery.STANDING, 1, 1);
    return new Plan(1, 1, 0, 1, (int) NETWORK_TIMES, List.of(planned));
  }

  private void send(long source, int bytes) {
    if (batch.isFull()) {
      meter.measure(batch, 0, batch.size);
      batch.size = 0;
    }
    batch.add(0, 0, source, 0, 1, Header.of(false, 1, 2, 17, 0), 1, bytes);
  }

  private void read(long unusedEpoch, byte[] message, boolean unusedSealed) {
    Block block = new Block();
    for (block.open(Frame.fromSwitch(message), 0); block.next(); ) {
      summary = block.summary();
      ByteSource reports = block.reports();
      for (int report = 0; reports.remaining() > 0; report++) {
        int key = Integer.reverseBytes((int) reports.fixed(4));
        long amount = block.count(report) * block.scale();
        if (key < WATCHED) {
          errors[key] += amount;
        }
      }
    }
  }
}
