package org.highwater.lab.micro;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.highwater.agent.plan.CompiledPlan;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.aggregation.merge.LocalMerge;
import org.highwater.aggregation.store.ChunkPool;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.plan.Plan;
import org.highwater.lab.mix.StandardMix;
import org.highwater.lab.traffic.Profile;
import org.highwater.lab.traffic.Workload;
import org.jspecify.annotations.Nullable;
import org.openjdk.jmh.annotations.AuxCounters;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/**
 * Reports a second through one merge core, from the bytes of frames to answers. One operation is
 * one epoch of a profile, with the standard mix and all 4,000 switches. Three coordinators take
 * part, on the one thread.
 */
@State(Scope.Thread)
@Fork(
    value = 1,
    jvmArgsAppend = {"-XX:+UseParallelGC", "-XX:+UseTransparentHugePages", "-Xms8g", "-Xmx8g"})
@Warmup(iterations = 2, time = 2)
@org.openjdk.jmh.annotations.Measurement(iterations = 5, time = 2)
public class MergeBenchmark {
  private static final long EPOCH = 360_000_000;
  private static final int EPOCHS = 2;
  private static final int COORDINATORS = 3;

  private record Sent(int device, byte[] frame) {}

  private final List<List<Sent>> sent = new ArrayList<>();
  private final ChunkPool pool = new ChunkPool(Long.MAX_VALUE);
  private final SplittableRandom random = new SplittableRandom();
  private @Nullable LocalMerge decoded;
  private Catalog catalog;
  private int turn;

  @Param("wide")
  public String profile = "wide";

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
    Workload workload = Workload.of(Profile.named(profile), random.nextInt(1 << 30));
    Plan plan = StandaloneSwitch.planOf(workload, StandardMix.QUERIES);
    for (int i = 0; i < EPOCHS; i++) {
      sent.add(framesOf(workload, plan, EPOCH + i));
    }
    BitSet everyone = new BitSet();
    everyone.set(0, workload.switches());
    catalog = new Catalog(plan, DeviceSet.copyOf(everyone), List.of(), Set.of());
  }

  private static List<Sent> framesOf(Workload workload, Plan plan, long epoch) {
    List<Sent> frames = Collections.synchronizedList(new ArrayList<>());
    CompiledPlan program = new PlanCompiler().compile(plan, epoch);
    IntStream.range(0, workload.switches())
        .parallel()
        .forEach(
            id ->
                new StandaloneSwitch(
                        plan,
                        program,
                        (of, frame, last) -> frames.add(new Sent(id, frame)),
                        workload.nominalRecords() / workload.records(id, epoch))
                    .run(workload.source(id, epoch, epoch), epoch));
    return frames;
  }

  /** From packed frames to answers: all that the coordinators' workers do for an epoch. */
  @Benchmark
  public List<Answer> decodeAndMerge(Work work) {
    turn = (turn + 1) % EPOCHS;
    try (LocalMerge merge = load(turn)) {
      List<Answer> answers = merge.merge();
      work.reports += merge.reports();
      return answers;
    }
  }

  /** From rows to answers: what is left for after the close, or for a second attempt. */
  @Benchmark
  public List<Answer> merge(Work work) {
    decoded = decoded == null ? load(0) : decoded;
    long before = decoded.reports();
    decoded.forgetAnswers();
    List<Answer> answers = decoded.merge();
    work.reports += decoded.reports() - before;
    return answers;
  }

  private LocalMerge load(int index) {
    LocalMerge merge =
        new LocalMerge(
            EPOCH + index, catalog, COORDINATORS, random.nextLong(), pool, Runnable::run, 1);
    sent.get(index).forEach(each -> merge.add(each.device(), each.frame()));
    return merge;
  }
}
