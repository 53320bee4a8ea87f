package org.highwater.lab.micro;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.agent.plan.Program;
import org.highwater.coordinator.merge.EpochReports;
import org.highwater.coordinator.merge.ShardMerge;
import org.highwater.core.plan.Measurement;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.lab.mix.StandardMix;
import org.highwater.lab.traffic.Profile;
import org.highwater.lab.traffic.Workload;
import org.highwater.wire.frame.Frame;
import org.openjdk.jmh.annotations.AuxCounters;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/**
 * Reports a second through one merge core, from the bytes of frames to tables by key. One operation
 * is every shard of one epoch of {@code wide}, with the standard mix and all 4,000 switches.
 */
@State(Scope.Thread)
@Fork(
    value = 1,
    jvmArgsAppend = {"-XX:+UseParallelGC", "-XX:+UseTransparentHugePages", "-Xms4g", "-Xmx4g"})
@Warmup(iterations = 2, time = 2)
@org.openjdk.jmh.annotations.Measurement(iterations = 5, time = 2)
public class MergeBenchmark {
  private static final long EPOCH = 360_000_000;

  private record Sent(int device, byte[] message) {}

  private final List<Sent> sent = Collections.synchronizedList(new ArrayList<>());
  private final Map<Integer, Map<Long, Measurement>> shards = new TreeMap<>();
  private final Map<Integer, Map<Long, ShardMerge.Size>> sizes = new HashMap<>();

  /** Reported as a rate. */
  @AuxCounters
  @State(Scope.Thread)
  public static class Work {
    public long reports;

    @Setup(Level.Iteration)
    public void reset() {
      reports = 0;
    }
  }

  @Setup
  public void measureTraffic() {
    Workload workload = Workload.of(Profile.WIDE, new SplittableRandom().nextInt(1 << 30));
    Plan plan = Rehearsal.planOf(workload, StandardMix.QUERIES);
    Program program = new PlanCompiler().compile(plan, EPOCH);
    IntStream.range(0, workload.switches())
        .parallel()
        .forEach(
            id ->
                new Rehearsal(
                        plan,
                        program,
                        (epoch, frame, last) -> sent.add(new Sent(id, frame)),
                        workload.nominalRecords() / workload.records(id, EPOCH))
                    .run(workload.source(id, EPOCH, EPOCH), EPOCH));
    for (PlannedQuery query : plan.queries()) {
      Measurement measurement = query.measurement();
      shards
          .computeIfAbsent(measurement.shard(), shard -> new HashMap<>())
          .put(measurement.id(), measurement);
    }
  }

  @Benchmark
  public void epoch(Work work) {
    EpochReports held = new EpochReports();
    sent.forEach(each -> held.add(Frame.fromSwitch(each.message(), each.device(), 1), true));
    shards.forEach(
        (shard, measurements) -> {
          Map<Long, ShardMerge.Size> expected = sizes.getOrDefault(shard, Map.of());
          ShardMerge merge =
              new ShardMerge(shard, measurements, expected, 1, 0x1234_5678_9abc_def1L);
          merge.advance(held.pieces());
          sizes.put(shard, merge.sizes());
          work.reports += merge.reports();
        });
  }
}
