package org.highwater.lab.micro;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.highwater.agent.SwitchHost;
import org.highwater.agent.count.Meter;
import org.highwater.agent.count.PreparedBatch;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.agent.sample.BatchSampler;
import org.highwater.agent.sample.SampledBatch;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.plan.Plan;
import org.highwater.core.time.Epochs;
import org.highwater.lab.mix.StandardMix;
import org.highwater.lab.traffic.Workload;
import org.highwater.traffic.InputQuality;
import org.highwater.traffic.RecordSource;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@Tag("slow")
class LinkPlansTest {
  private static final Workload FULL_LINKS = Workload.parse("dense,seed=77,switches=2");

  /** The most of a full link that a capture's rings hold. */
  private static final int RINGS_MS = 27;

  private static final int RING_RECORDS = 324_000;

  /** The same with a gate's queue. */
  private static final int GATED_MS = 40;

  private static final int GATED_RECORDS = 486_000;

  private static final int UNTUNED_MS = 300;

  private static Plan admitted;
  private static Plan ofCaptures;
  private static Plan ofGatedCaptures;

  @BeforeAll
  static void admitTheMix(@TempDir Path cache) throws IOException {
    admitted = new LinkPlans(FULL_LINKS, cache).admitted();
    ofCaptures = new LinkPlans(FULL_LINKS, cache, RING_RECORDS).admitted();

    // The larger the fleet is, the more a switch gains by presuming. This one repeats the two
    // links.
    Workload many = Workload.parse("dense,seed=77,switches=140");
    byte[] ofTwo = Files.readAllBytes(cache.resolve(FULL_LINKS + ".stats"));
    try (OutputStream out = Files.newOutputStream(cache.resolve(many + ".stats"))) {
      for (int pair = 0; pair < many.switches() / 2; pair++) {
        out.write(ofTwo);
      }
    }
    ofGatedCaptures = new LinkPlans(many, cache, GATED_RECORDS).admitted();
  }

  @Test
  @ExpectedToFail(
      value = "K-49: full links do not have the budgets for the whole standard mix",
      withExceptions = AssertionError.class)
  void fullLinksCarryTheWholeMix() {
    assertThat(admitted.queries().size()).isEqualTo(StandardMix.QUERIES);
  }

  /** The processor is virtual, so the test does not depend on real time. */
  @Test
  void whatWasAdmittedIsCountedBeforeTheRingsOverflow() {
    assertCountedWithin(RINGS_MS, ofCaptures, 2, Epochs.LENGTH_MS);
  }

  @Test
  void aGatedCaptureWithNothingToPresumeFromKeepsUpUntilItsFirstTuning() {
    assertCountedWithin(GATED_MS, ofGatedCaptures, 1, UNTUNED_MS);
  }

  private static void assertCountedWithin(int bufferMs, Plan plan, int epochs, int untilMs) {
    assertThat(plan.queries()).hasSizeGreaterThan(100);
    SplittableRandom random = new SplittableRandom(1);
    Meter meter = new Meter((epoch, frame, last) -> {}, random.split(), false);
    BatchSampler sampler = new BatchSampler(random.split());
    PreparedBatch prepared = new PreparedBatch();
    RecordBatch batch = new RecordBatch();
    for (long epoch = 0; epoch < epochs; epoch++) {
      meter.open(epoch, plan, new PlanCompiler().compile(plan, epoch));
      double busyUntilMs = 0;
      double backlogMs = 0;
      int observedMs = 0;
      try (RecordSource source = FULL_LINKS.source(0, epoch, epoch)) {
        for (source.read(batch); batch.size > 0; source.read(batch)) {
          int elapsedMs = (int) (batch.timeMs[batch.size - 1] - Epochs.startMs(epoch));
          if (elapsedMs >= untilMs) {
            break;
          }
          meter.prepare(batch, sampler, prepared);
          long nanos = pricedNanos(batch.size, prepared.selection);
          meter.measure(batch, 0, batch.size, prepared);
          meter.spend(nanos, elapsedMs);
          busyUntilMs = Math.max(busyUntilMs, elapsedMs) + nanos / 1e6;
          backlogMs = Math.max(backlogMs, busyUntilMs - elapsedMs);
          if (elapsedMs >= observedMs + 25) {
            observedMs = elapsedMs;
            meter.observe(elapsedMs, 0);
          }
        }
      }
      meter.seal(InputQuality.EXACT);
      assertThat(meter.stats().getThrottled()).isZero();
      assertThat(backlogMs).as("the longest backlog of epoch %d", epoch).isLessThan(bufferMs);
    }
  }

  @ParameterizedTest(name = "after {0} epochs without queries")
  @ValueSource(ints = {0, 1})
  void nothingGivesWayInTheFirstEpochOfASwitchOrOfItsQueries(int first) {
    Meter meter = new Meter((epoch, frame, last) -> {}, new SplittableRandom(1), false);
    RecordBatch batch = new RecordBatch();
    for (long epoch = 0; epoch <= first; epoch++) {
      Plan plan = epoch < first ? new Plan(1, 1, 0, 77, 2, List.of()) : admitted;
      meter.open(epoch, plan, new PlanCompiler().compile(plan, epoch));
      int observedMs = 0;
      try (RecordSource source = FULL_LINKS.source(0, epoch, epoch)) {
        for (source.read(batch); batch.size > 0; source.read(batch)) {
          meter.measure(batch, 0, batch.size);
          int elapsedMs = (int) (batch.timeMs[batch.size - 1] - Epochs.startMs(epoch));
          if (elapsedMs >= observedMs + 25) {
            observedMs = elapsedMs;
            meter.observe(elapsedMs, 0);
          }
        }
      }
      meter.seal(InputQuality.EXACT);
    }

    assertThat(meter.stats().getThrottled()).isZero();
  }

  /** A batch's time with every helper, at admission's prices. Labels and reports are left out. */
  private static long pricedNanos(int records, SampledBatch sampled) {
    double serial = 7.0 * records + 13.0 * sampled.sumCount + 10.0 * sampled.pairCount;
    double shared = 32.0 * records + 40.0 * sampled.sumCount + 4.0 * sampled.pairCount;
    double costOfSharing = 2.4;
    return (long)
        (costOfSharing * Math.max(serial, (serial + shared) / (1 + SwitchHost.MAX_HELPERS)));
  }
}
