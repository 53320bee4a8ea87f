package org.highwater.lab.micro;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.plan.Plan;
import org.highwater.lab.traffic.Profile;
import org.highwater.lab.traffic.Workload;
import org.highwater.traffic.RecordSource;
import org.highwater.traffic.Traces;
import org.highwater.traffic.ipfix.IpfixWriter;
import org.openjdk.jmh.annotations.AuxCounters;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;

/**
 * Single-packet records a second through one switch on one core: reading and decoding IPFIX,
 * classifying, counting, evicting, and encoding the reports of the close. One operation is a whole
 * epoch of a {@code kestrel} switch; it goes round several different ones. The coordinators' tuning
 * is worked out beforehand. The traffic is new in each run, unless {@code -Dseed} is set.
 */
@State(Scope.Thread)
@Fork(
    value = 1,
    jvmArgsAppend = {"-XX:+UseSerialGC", "-Xmx256m"})
@Warmup(iterations = 3, time = 1)
@Measurement(iterations = 5, time = 1)
public class PacketPathBenchmark {
  private static final int EPOCHS = 8;
  private static final long FIRST_EPOCH = 360_000_000;

  @Param({"1", "50", "500", "2000"})
  public int queries;

  private final List<Path> traces = new ArrayList<>();
  private StandaloneSwitch measuring;

  private int next;

  /** Reported as a rate. */
  @AuxCounters
  @State(Scope.Thread)
  public static class Work {
    public long records;

    @Setup(Level.Iteration)
    public void reset() {
      records = 0;
    }
  }

  @Setup
  public void writeTraces() throws IOException {
    Workload workload =
        Workload.of(
            Profile.KESTREL, Integer.getInteger("seed", new SplittableRandom().nextInt(1 << 30)));
    double mean = workload.nominalRecords() / workload.switches();
    int typical =
        IntStream.range(0, workload.switches())
            .boxed()
            .min(
                Comparator.comparingDouble(
                    id -> Math.abs(workload.records(id, FIRST_EPOCH) - mean)))
            .orElseThrow();
    RecordBatch batch = new RecordBatch();
    for (long epoch = FIRST_EPOCH; epoch < FIRST_EPOCH + EPOCHS; epoch++) {
      Path trace = Files.createTempFile("highwater-", ".ipfix");
      traces.add(trace);
      try (RecordSource source = workload.source(typical, epoch, epoch);
          IpfixWriter writer = IpfixWriter.create(trace)) {
        for (source.read(batch); batch.size > 0; source.read(batch)) {
          for (int row = 0; row < batch.size; row++) {
            batch.bytes[row] /= batch.packets[row];
            batch.packets[row] = 1;
          }
          writer.write(batch);
        }
      }
    }
    Plan plan = StandaloneSwitch.planOf(workload, queries);
    measuring =
        new StandaloneSwitch(
            plan,
            new PlanCompiler().compile(plan, 0),
            (epoch, frame, last) -> {},
            workload.switches());
    for (int index = 0; index < EPOCHS; index++) {
      try (RecordSource source = Traces.open(traces.get(index), 0)) {
        measuring.run(source, FIRST_EPOCH + index);
      }
    }
  }

  @Benchmark
  public void epoch(Work work) throws IOException {
    int index = next++ % EPOCHS;
    try (RecordSource source = Traces.open(traces.get(index), 0)) {
      work.records += measuring.rerun(source, FIRST_EPOCH + index);
    }
  }

  @TearDown
  public void deleteTraces() throws IOException {
    for (Path trace : traces) {
      Files.delete(trace);
    }
  }
}
