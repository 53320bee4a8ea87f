package org.highwater.aggregation.merge;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import org.highwater.aggregation.rows.Decoder;
import org.highwater.aggregation.store.ChunkPool;
import org.highwater.aggregation.store.ReportStore;
import org.highwater.aggregation.work.Workers;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.budget.Cost;
import org.highwater.core.catalog.AnswerLog;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.FleetChanges;
import org.highwater.core.json.AnswerJson;
import org.highwater.core.json.QueryJson;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Measurement;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.planner.Planner;
import org.highwater.core.query.Query;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.wire.frame.BlockBuilder;
import org.highwater.wire.frame.EpochTrailer;
import org.highwater.wire.frame.FrameBuilder;
import org.highwater.wire.frame.KeyLayout;
import org.highwater.wire.frame.Summary;

/** Queries of bytes by source that share one measurement, and one switch that reports it. */
final class SharedMeasurement {
  private static final long EPOCH = 20;

  private final List<PlannedQuery> queries = new ArrayList<>();
  private final Map<Long, Cost> reservedKeys = new HashMap<>();
  private final Measurement measurement = Planner.measurementFor(above(1), 1, Plan.NONE);

  /** Of the queries that are added next. */
  Envelope envelope = new Envelope(1e6, 1e6);

  /** What the log tells each merge. */
  long keysOnDisk = Long.MAX_VALUE;

  /** The most that the switch declares to have dropped of any key. */
  long slack;

  void add(double threshold, long reserved) {
    add(threshold, reserved, query -> query);
  }

  void add(double threshold, long reserved, UnaryOperator<Query> change) {
    long number = queries.size() + 1L;
    Query query = change.apply(above(threshold));
    queries.add(new PlannedQuery(number, query, measurement, envelope, EPOCH, EPOCH, 1, 1));
    reservedKeys.put(number, new Cost(0, 0, 0, 0, reserved, 0, 0, 0, 0));
  }

  private static Query above(double threshold) {
    String json =
        "{'key': ['src_ip'], 'measure': 'bytes', 'threshold': {'absolute': %s}, 'epsilon': 0.1}";
    return QueryJson.parse(json.formatted(threshold).replace('\'', '"').getBytes(UTF_8));
  }

  /**
   * The answers as a client reads them, by query.
   *
   * @param keys the n-th has n times {@code step} bytes
   */
  List<Answer> merge(int keys, long step, int samplingRate) {
    return merge(keys, key -> key * step, samplingRate);
  }

  List<Answer> merge(int keys, LongUnaryOperator bytesOf, int samplingRate) {
    LocalMerge merge = new LocalMerge(EPOCH, catalog(), 3, 1);
    merge.setKeysOnDisk(keysOnDisk);
    report(keys, bytesOf, samplingRate, frame -> merge.add(0, frame));
    return merge.merge().stream().map(AnswerJson::write).map(AnswerJson::parse).toList();
  }

  /** As the last resort merges them. The n-th key has n bytes. */
  List<Answer> mergeAlone(int keys) {
    Catalog catalog = catalog();
    AnswerLog log =
        (AnswerLog)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {AnswerLog.class},
                (proxy, method, arguments) ->
                    method.getName().equals("keysOnDisk") ? (Object) keysOnDisk : catalog);
    MeterRegistry metrics = new SimpleMeterRegistry();
    ChunkPool pool = new ChunkPool(Long.MAX_VALUE);
    ReportStore store = new ReportStore(pool, () -> EPOCH, metrics);
    store.setFirstEpoch(EPOCH);
    report(keys, key -> key, 1, frame -> store.add(0, 1, frame, true));
    Clock clock = Clock.of(() -> Epochs.closeMs(EPOCH));
    Workers workers = new Workers(Runnable::run, 1, Runnable::run);
    MergeDispatcher.Host host =
        new MergeDispatcher.Host(
            "a",
            log,
            new Decoder(store, pool, workers, clock::unixMs, metrics),
            workers,
            (to, message) -> true,
            Runnable::run,
            clock,
            clock::unixMs,
            new MergeDispatcher.Meters(metrics));
    SoloMerge solo = new SoloMerge(host, EPOCH, queries, Long.MAX_VALUE, 1);
    solo.scan();
    return queries.stream().map(solo::answerTo).toList();
  }

  private Catalog catalog() {
    Plan plan = new Plan(1, 1, 0, 7, 1, queries);
    return new Catalog(
        plan, DeviceSet.parse("0"), List.of(), Set.of(), FleetChanges.NONE, reservedKeys);
  }

  private void report(int keys, LongUnaryOperator bytesOf, int samplingRate, Consumer<byte[]> to) {
    FrameBuilder frames = new FrameBuilder((epoch, frame, last) -> to.accept(frame));
    frames.open(EPOCH);
    BlockBuilder block = new BlockBuilder();
    KeyLayout layout = new KeyLayout(measurement.key());
    long mass = 0;
    for (long key = 1; key <= keys; key++) {
      block.addV4(layout, key << 32, 0, bytesOf.applyAsLong(key));
      mass += bytesOf.applyAsLong(key);
      if (block.size() > BlockBuilder.FULL_BYTES) {
        frames.add(measurement.id(), block, 1, null);
      }
    }
    frames.add(measurement.id(), block, 1, new Summary(mass + keys * slack, slack, 0, 0, 0));
    frames.seal(new EpochTrailer(1, 1, mass, keys, samplingRate));
  }
}
