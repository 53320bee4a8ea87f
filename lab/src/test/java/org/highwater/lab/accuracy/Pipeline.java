package org.highwater.lab.accuracy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.highwater.agent.count.Meter;
import org.highwater.agent.count.PreparedBatch;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.agent.sample.BatchSampler;
import org.highwater.aggregation.merge.LocalMerge;
import org.highwater.aggregation.tune.Tuner;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Measurement;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.planner.Planner;
import org.highwater.core.query.Field;
import org.highwater.core.query.Query;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.InputQuality;
import org.highwater.wire.frame.FrameBuilder;
import org.highwater.wire.message.Tuning;

/** The real meters, tuner and merge for one epoch, with nothing in between. */
final class Pipeline {
  static final long EPOCH = 360_000_000;

  private static final int STEPS = 5;
  private static final int BATCHES_AHEAD = 3;
  private static final int COORDINATORS = 2;

  /** This one gives up counters to its helpers, in its second step. */
  private static final int THREADED_SWITCH = 1;

  /**
   * What came out, and the most that any switch used of each budget.
   *
   * @param closingBytes of all frames that were made at the close
   * @param revisions merges the epoch again
   */
  record Result(
      List<Answer> answers,
      Supplier<List<Answer>> revisions,
      int countersPeak,
      int reportBytes,
      long closingBytes) {}

  private Pipeline() {}

  /** One record. Addresses are IPv4 unless the header says otherwise. */
  record Row(
      long srcHigh,
      long srcLow,
      long dstHigh,
      long dstLow,
      long header,
      long packets,
      long bytes,
      int inIf,
      Map<Field, Long> routing) {
    Row(
        long srcHigh,
        long srcLow,
        long dstHigh,
        long dstLow,
        long header,
        long packets,
        long bytes) {
      this(srcHigh, srcLow, dstHigh, dstLow, header, packets, bytes, 0, Map.of());
    }

    Row enteringBy(int index) {
      return new Row(srcHigh, srcLow, dstHigh, dstLow, header, packets, bytes, index, routing);
    }

    Row routedBy(Map<Field, Long> fields) {
      return new Row(srcHigh, srcLow, dstHigh, dstLow, header, packets, bytes, inIf, fields);
    }

    static Row v4(long src, long dst, long bytes) {
      return new Row(0, src, 0, dst, Header.of(false, 1, 2, 17, 0), 1, bytes);
    }
  }

  static Result run(List<Query> queries, List<List<Row>> traffic, long seed) {
    return run(queries, query -> new Envelope(1, 1), traffic, 0, seed);
  }

  static Result run(
      List<Query> queries,
      Function<Query, Envelope> envelopes,
      List<List<Row>> traffic,
      long backlogBytes,
      long seed) {
    return run(queries, envelopes, traffic, backlogBytes, traffic.size(), seed);
  }

  /**
   * @param fleet how many switches are enrolled. Those without traffic are silent
   */
  static Result run(
      List<Query> queries,
      Function<Query, Envelope> envelopes,
      List<List<Row>> traffic,
      long backlogBytes,
      int fleet,
      long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    return run(
        planOf(queries, envelopes, fleet, random.nextLong()),
        null,
        traffic,
        backlogBytes,
        random,
        seed);
  }

  /**
   * @param planOfSwitch null if every switch has the coordinators' plan
   */
  static Result run(
      Plan plan,
      IntFunction<Plan> planOfSwitch,
      List<List<Row>> traffic,
      long backlogBytes,
      SplittableRandom random,
      long seed) {
    return run(plan, planOfSwitch, traffic, backlogBytes, random, seed, null);
  }

  /**
   * @param feeder measures each step's rows; null for the usual ways
   */
  static Result run(
      Plan plan,
      IntFunction<Plan> planOfSwitch,
      List<List<Row>> traffic,
      long backlogBytes,
      SplittableRandom random,
      long seed,
      BiConsumer<Meter, List<Row>> feeder) {
    PlanCompiler compiler = new PlanCompiler();
    DeviceSet all = DeviceSet.parse("0-" + (plan.switches() - 1));
    LocalMerge held =
        new LocalMerge(EPOCH, new Catalog(plan, all, List.of(), Set.of()), COORDINATORS, ~seed);
    List<Meter> meters = new ArrayList<>();
    for (int id = 0; id < traffic.size(); id++) {
      int device = id;
      FrameBuilder.Output twice =
          (epoch, frame, last) -> {
            held.add(device, frame);
            held.add(device, frame);
          };
      meters.add(new Meter(id, twice, random.split(), false));
      Plan own = planOfSwitch == null ? plan : planOfSwitch.apply(id);
      meters.get(id).open(EPOCH, own, compiler.compile(own, EPOCH, id));
    }
    BatchSampler helper = new BatchSampler(new SplittableRandom(~seed));
    Tuner tuner = new Tuner();
    tuner.tuning(Epochs.startMs(EPOCH));
    for (int step = 1; step <= STEPS; step++) {
      int elapsedMs = step * (Epochs.LENGTH_MS - 500) / STEPS;
      for (int id = 0; id < meters.size(); id++) {
        List<Row> rows = traffic.get(id);
        meters.get(id).observe(elapsedMs, backlogBytes);
        List<Row> due = rows.subList((step - 1) * rows.size() / STEPS, step * rows.size() / STEPS);
        if (id == THREADED_SWITCH && step == 2) {
          meters.get(id).makeRoomForHelpers();
        }
        if (feeder == null) {
          measure(meters.get(id), due, id % 2 == 1 ? helper : null);
        } else {
          feeder.accept(meters.get(id), due);
        }
        int device = id;
        Optional.ofNullable(meters.get(id).progress(elapsedMs - 300))
            .ifPresent(told -> tuner.hearSwitch(device, told));
      }
      Tuning tuning = tuner.tuning(Epochs.startMs(EPOCH) + elapsedMs);
      meters.forEach(meter -> meter.tune(tuning));
    }
    long bytesBefore = held.bytes();
    meters.forEach(meter -> meter.seal(InputQuality.EXACT));
    return new Result(
        held.merge(),
        held::merge,
        meters.stream().mapToInt(meter -> meter.stats().getCountersPeak()).max().orElseThrow(),
        meters.stream().mapToInt(meter -> meter.stats().getReportBytes()).max().orElseThrow(),
        held.bytes() - bytesBefore);
  }

  static Plan planOf(
      List<Query> queries, Function<Query, Envelope> envelopes, int switches, long secret) {
    List<PlannedQuery> planned = new ArrayList<>();
    for (Query query : queries) {
      long number = planned.size() + 1L;
      Measurement measurement =
          Planner.measurementFor(query, number, new Plan(1, 1, 0, secret, switches, planned));
      planned.add(
          new PlannedQuery(
              number, query, measurement, envelopes.apply(query), 0, PlannedQuery.STANDING, 1, 1));
    }
    return new Plan(1, 1, 0, secret, switches, planned);
  }

  /** Every other switch has a few batches prepared ahead, as its helpers would. */
  static void measure(Meter meter, List<Row> rows, BatchSampler helper) {
    if (helper == null) {
      inBatches(rows, batch -> meter.measure(batch, 0, batch.size));
      return;
    }
    Deque<Runnable> waiting = new ArrayDeque<>();
    inBatches(
        rows,
        batch -> {
          RecordBatch kept = new RecordBatch();
          kept.copyFrom(batch);
          PreparedBatch ahead = new PreparedBatch();
          meter.prepare(kept, helper, ahead);
          waiting.add(() -> meter.measure(kept, 0, kept.size, ahead));
          if (waiting.size() > BATCHES_AHEAD) {
            waiting.remove().run();
          }
        });
    waiting.forEach(Runnable::run);
  }

  static void inBatches(List<Row> rows, Consumer<RecordBatch> consumer) {
    RecordBatch batch = new RecordBatch();
    for (int from = 0; from < rows.size(); from += RecordBatch.CAPACITY) {
      batch.size = 0;
      for (Row row : rows.subList(from, Math.min(rows.size(), from + RecordBatch.CAPACITY))) {
        batch.add(
            0,
            row.srcHigh(),
            row.srcLow(),
            row.dstHigh(),
            row.dstLow(),
            row.header(),
            row.packets(),
            row.bytes());
        batch.setLastInIf(row.inIf());
        row.routing().forEach(batch::setLast);
      }
      consumer.accept(batch);
    }
  }
}
