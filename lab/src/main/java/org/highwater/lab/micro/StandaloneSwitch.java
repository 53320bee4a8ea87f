package org.highwater.lab.micro;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.highwater.agent.count.Meter;
import org.highwater.agent.plan.CompiledPlan;
import org.highwater.aggregation.tune.Tuner;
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
import org.highwater.traffic.InputQuality;
import org.highwater.traffic.RecordSource;
import org.highwater.wire.codec.LogScale;
import org.highwater.wire.codec.VolumeList;
import org.highwater.wire.frame.FrameBuilder;
import org.highwater.wire.message.Progress;
import org.highwater.wire.message.Tuning;

/**
 * One switch's meter in virtual time, as one of a fleet of like switches. It is told the fleet's
 * traffic as late as on a real cluster. Traffic from given sources is taken to enter at no other
 * switch, and all other traffic at every switch alike.
 */
final class StandaloneSwitch {
  private static final int TUNING_INTERVAL_MS = 250;
  private static final int FIRST_PROGRESS_MS = 60;

  /** The tuner leaves out the largest switch, so the fleet is told of in this many equal parts. */
  private static final int STAND_INS = 16;

  private final Plan plan;
  private final CompiledPlan program;
  private final Meter meter;
  private final double likeSwitches;
  private final Set<Long> local;
  private final Map<Long, List<Tuning>> tunings = new HashMap<>();
  private final RecordBatch batch = new RecordBatch();

  /**
   * @param likeSwitches the fleet's traffic over this switch's
   */
  StandaloneSwitch(
      Plan plan, CompiledPlan program, FrameBuilder.Output output, double likeSwitches) {
    this.likeSwitches = likeSwitches;
    local = localMeasurements(plan);
    this.plan = plan;
    this.program = program;
    meter = new Meter(output, new SplittableRandom(), false);
  }

  /** The first queries of the standard mix. An absolute threshold's envelope is 200 times it. */
  static Plan planOf(Workload workload, int queries) {
    Plan plan = new Plan(1, 1, 0, 0x5eed_5eed_5eedL, workload.switches(), List.of());
    List<PlannedQuery> planned = new ArrayList<>();
    for (Query query : StandardMix.queries(workload, queries)) {
      long number = planned.size() + 1L;
      Measurement measurement = Planner.measurementFor(query, number, plan);
      Envelope envelope =
          new Envelope(200 * query.threshold().value(), 0).withSpread(workload.switches());
      planned.add(
          new PlannedQuery(number, query, measurement, envelope, 0, PlannedQuery.STANDING, 1, 1));
      plan = new Plan(1, 1, 0, plan.secrets().newest().value(), plan.switches(), planned);
    }
    return plan;
  }

  /** Measures and seals a source that holds one epoch, and returns how many records it had. */
  long run(RecordSource source, long epoch) {
    return run(source, epoch, unused -> {});
  }

  /** As {@link #run(RecordSource, long)}, and shows the meter to an observer after each batch. */
  long run(RecordSource source, long epoch, Consumer<Meter> observer) {
    Tuner tuner = new Tuner();
    tuner.setPlan(plan);
    tuner.tuning(Epochs.startMs(epoch));
    List<Tuning> replies = new ArrayList<>();
    tunings.put(epoch, replies);
    return run(
        source,
        epoch,
        observer,
        (progress, elapsedMs) -> {
          for (int id = 0; progress != null && id < STAND_INS; id++) {
            tuner.hearSwitch(id, ofStandIn(local, progress, id, likeSwitches / STAND_INS));
          }
          Tuning reply = tuner.tuning(Epochs.startMs(epoch) + elapsedMs);
          replies.add(reply.toBuilder().setElapsedMs(elapsedMs + TUNING_INTERVAL_MS).build());
          return replies.get(replies.size() - 1);
        });
  }

  /**
   * Measures an epoch's traffic again, with the tuning that it got the last time. None of the
   * coordinators' work is done, so all the time that it takes is the switch's.
   */
  long rerun(RecordSource source, long epoch) {
    Iterator<Tuning> replies = requireNonNull(tunings.get(epoch)).iterator();
    return run(source, epoch, unused -> {}, (progress, elapsedMs) -> replies.next());
  }

  /**
   * @param coordinators their reply to the progress at so many milliseconds into the epoch
   */
  private long run(
      RecordSource source,
      long epoch,
      Consumer<Meter> observer,
      BiFunction<Progress, Integer, Tuning> coordinators) {
    meter.open(epoch, plan, program);
    Tuning due = null;
    int tunedMs = FIRST_PROGRESS_MS - TUNING_INTERVAL_MS;
    for (source.read(batch); batch.size > 0; source.read(batch)) {
      int elapsedMs = (int) (batch.timeMs[0] - Epochs.startMs(epoch));
      if (elapsedMs >= tunedMs + TUNING_INTERVAL_MS) {
        tunedMs = elapsedMs;
        meter.observe(elapsedMs, 0);
        Optional.ofNullable(due).ifPresent(meter::tune);
        due = coordinators.apply(meter.progress(elapsedMs), elapsedMs);
      }
      meter.measure(batch, 0, batch.size);
      observer.accept(meter);
    }
    meter.observe(Epochs.LENGTH_MS, 0);
    meter.seal(InputQuality.EXACT);
    return meter.records();
  }

  /** The measurements whose traffic is taken to enter at this switch alone. */
  static Set<Long> localMeasurements(Plan plan) {
    return plan.queries().stream()
        .map(PlannedQuery::measurement)
        .filter(measurement -> !measurement.filter().srcIp().isEmpty())
        .map(Measurement::id)
        .collect(Collectors.toSet());
  }

  /** The progress of a stand-in that has {@code part} times this switch's traffic. */
  static Progress ofStandIn(Set<Long> local, Progress own, int standIn, double part) {
    VolumeList list = new VolumeList();
    VolumeList.read(
        own.getMeasurements(),
        (id, more, unused) -> {
          double copies = local.contains(id) ? (standIn == 0 ? 1 : 0) : part;
          list.add(id, LogScale.floor((long) (copies * LogScale.value(more))), 0);
        });
    return Progress.newBuilder()
        .setEpoch(own.getEpoch())
        .setBytes((long) (part * own.getBytes()))
        .setPackets((long) (part * own.getPackets()))
        .setMeasurements(list.build())
        .build();
  }
}
