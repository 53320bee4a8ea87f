package org.highwater.lab.micro;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.highwater.agent.count.Meter;
import org.highwater.agent.plan.Program;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Measurement;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.planner.Planner;
import org.highwater.core.query.Query;
import org.highwater.core.time.Epochs;
import org.highwater.lab.mix.StandardMix;
import org.highwater.lab.traffic.Workload;
import org.highwater.traffic.Fidelity;
import org.highwater.traffic.RecordSource;
import org.highwater.wire.frame.FrameBuilder;
import org.highwater.wire.message.Tuning;

/**
 * One switch's meter in virtual time, as one of a fleet of like switches. It is told the fleet's
 * whole traffic, late as on a real cluster, and nothing about what each filter matches elsewhere,
 * which costs it more work than it would really have.
 */
final class Rehearsal {
  private static final int TUNING_INTERVAL_MS = 250;
  private static final int TUNING_AGE_MS = 200;

  private final Plan plan;
  private final Program program;
  private final Meter meter;
  private final RecordBatch batch = new RecordBatch();

  Rehearsal(Plan plan, Program program, FrameBuilder.Output output, long seed) {
    this.plan = plan;
    this.program = program;
    meter = new Meter(output, new SplittableRandom(seed), false);
  }

  /** The first queries of the standard mix. An absolute threshold's envelope is 200 times it. */
  static Plan planOf(Workload workload, int queries) {
    Plan plan = new Plan(1, 1, 0, 0x5eed_5eed_5eedL, workload.switches(), List.of());
    List<PlannedQuery> planned = new ArrayList<>();
    for (Query query : StandardMix.queries(workload, queries)) {
      long number = planned.size() + 1;
      Measurement measurement = Planner.measurementFor(query, number, plan);
      Envelope envelope = new Envelope(200 * query.threshold().value(), 0);
      planned.add(
          new PlannedQuery(number, query, measurement, envelope, 0, PlannedQuery.STANDING, 1, 1));
      plan = new Plan(1, 1, 0, plan.secret(), plan.switches(), planned);
    }
    return plan;
  }

  /** Measures and seals a source that holds one epoch, and returns how many records it had. */
  long run(RecordSource source, long epoch, double fleetBytes, double fleetPackets) {
    meter.open(epoch, plan, program);
    int tunedMs = 0;
    for (source.read(batch); batch.size > 0; source.read(batch)) {
      int elapsedMs = (int) (batch.timeMs[0] - Epochs.startMs(epoch));
      if (elapsedMs >= tunedMs + TUNING_INTERVAL_MS) {
        tunedMs = elapsedMs;
        double known = (double) (elapsedMs - TUNING_AGE_MS) / Epochs.LENGTH_MS;
        meter.progress(elapsedMs);
        meter.observe(elapsedMs, 0);
        meter.tune(
            Tuning.newBuilder()
                .setEpoch(epoch)
                .setElapsedMs(elapsedMs)
                .setBytesAtLeast((long) (known * fleetBytes))
                .setPacketsAtLeast((long) (known * fleetPackets))
                .build());
      }
      meter.measure(batch, 0, batch.size);
    }
    meter.observe(Epochs.LENGTH_MS, 0);
    meter.seal(Fidelity.EXACT);
    return meter.records();
  }
}
