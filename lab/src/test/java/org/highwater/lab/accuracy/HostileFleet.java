package org.highwater.lab.accuracy;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import org.highwater.agent.count.Meter;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.agent.sample.BatchSampler;
import org.highwater.aggregation.merge.LocalMerge;
import org.highwater.aggregation.tune.Tuner;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Measurement;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.planner.Planner;
import org.highwater.core.query.Query;
import org.highwater.core.time.Epochs;
import org.highwater.lab.accuracy.Pipeline.Row;
import org.highwater.traffic.InputQuality;
import org.highwater.wire.message.Tuning;

/**
 * The real meters and merge over several epochs, with all that decides cost gone wrong: envelopes
 * are arbitrary, tuning lies, uplinks jam in mid-epoch, plans arrive late, and frames are held up.
 */
final class HostileFleet {
  private static final int STEPS = 12;

  /** Measurements crowd into so many shards. */
  private static final int SHARDS = 3;

  private record Sent(int device, byte[] frame) {}

  private final SplittableRandom random;
  private final BatchSampler helper;
  private final List<Meter> meters = new ArrayList<>();
  private final List<Sent> frames = new ArrayList<>();
  private final PlanCompiler compiler = new PlanCompiler();
  private final Tuner tuner = new Tuner();
  private Plan plan;
  private Plan lastPlan;
  private long epoch = Pipeline.EPOCH;

  /**
   * @param enrolled at least {@code switches}. The others are silent
   */
  HostileFleet(int switches, int enrolled, long seed) {
    random = new SplittableRandom(seed);
    helper = new BatchSampler(random.split());

    plan = new Plan(1, 1, 0, random.nextLong(), enrolled, List.of());
    for (int id = 0; id < switches; id++) {
      int device = id;
      meters.add(
          new Meter(
              (ofEpoch, frame, last) -> frames.add(new Sent(device, frame)),
              random.split(),
              false));
    }
  }

  PlannedQuery query(long number) {
    return plan.queries().stream().filter(each -> each.number() == number).findAny().orElseThrow();
  }

  /**
   * Runs one epoch, in which these queries begin. Each lasts for one or two.
   *
   * @return every revision of every answer
   */
  List<Answer> run(List<Query> arriving, List<List<Row>> traffic) {
    epoch++;
    frames.clear();
    lastPlan = plan;
    arriving.forEach(this::admit);
    tuner.setPlan(plan);
    measure(traffic);
    return merge();
  }

  private void admit(Query query) {
    List<PlannedQuery> queries = new ArrayList<>(plan.queries());
    long number = (long) Measurement.SHARDS * queries.size() + random.nextInt(SHARDS);
    long version = plan.version() + 1;
    long total = 1L << random.nextInt(36);
    queries.add(
        new PlannedQuery(
            number,
            query,
            Planner.measurementFor(query, number, plan),
            new Envelope(total, 1 + (total >> random.nextInt(12))),
            epoch,
            epoch + random.nextInt(2),
            version,
            version));
    plan = new Plan(version, 1, 0, plan.secrets().newest().value(), plan.switches(), queries);
  }

  private void measure(List<List<Row>> traffic) {
    int[] jamsAt = new int[meters.size()];
    for (int id = 0; id < meters.size(); id++) {
      Plan held = random.nextInt(8) == 0 ? lastPlan : plan;
      meters.get(id).open(epoch, held, compiler.compile(held, epoch));
      jamsAt[id] = random.nextInt(3 * STEPS);
    }
    double lie = random.nextBoolean() ? 1 : Math.scalb(1.0, random.nextInt(-4, 7));
    tuner.tuning(Epochs.startMs(epoch));
    for (int step = 0; step < STEPS; step++) {
      int elapsedMs = step * Epochs.LENGTH_MS / STEPS;
      for (int id = 0; id < meters.size(); id++) {
        Meter meter = meters.get(id);
        List<Row> rows = traffic.get(id);
        meter.observe(elapsedMs, step >= jamsAt[id] ? 2_000_000 : 0);
        Pipeline.measure(
            meter,
            rows.subList(step * rows.size() / STEPS, (step + 1) * rows.size() / STEPS),
            random.nextBoolean() ? helper : null);
        int device = id;
        Optional.ofNullable(meter.progress(elapsedMs))
            .ifPresent(told -> tuner.hearSwitch(device, told));
        if (random.nextInt(4) == 0) {
          meter.flush();
        }
      }
      Tuning tuning = times(lie, tuner.tuning(Epochs.startMs(epoch) + elapsedMs));
      meters.forEach(meter -> meter.tune(tuning));
    }
    meters.forEach(meter -> meter.seal(InputQuality.EXACT));
  }

  private static Tuning times(double factor, Tuning tuning) {
    return tuning.toBuilder()
        .setBytesAtLeast((long) (factor * tuning.getBytesAtLeast()))
        .setPacketsAtLeast((long) (factor * tuning.getPacketsAtLeast()))
        .build();
  }

  /** Half the time, some frames come only after revision 0. */
  private List<Answer> merge() {
    DeviceSet all = DeviceSet.parse("0-" + (meters.size() - 1));
    Catalog catalog = new Catalog(plan, all, List.of(), Set.of());
    LocalMerge merge = new LocalMerge(epoch, catalog, 1 + random.nextInt(5), random.nextLong());
    List<Sent> late = new ArrayList<>();
    double lateness = random.nextBoolean() ? 0 : 0.3 * meters.size() / frames.size();
    for (Sent each : frames) {
      if (random.nextDouble() < lateness) {
        late.add(each);
      } else {
        merge.add(each.device(), each.frame());
      }
    }
    List<Answer> answers = new ArrayList<>(merge.merge());
    late.forEach(each -> merge.add(each.device(), each.frame()));
    answers.addAll(merge.merge());
    return answers;
  }
}
