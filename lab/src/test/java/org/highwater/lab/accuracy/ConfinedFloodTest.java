package org.highwater.lab.accuracy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.highwater.admission.AdmissionSettings;
import org.highwater.admission.decision.AdmissionPolicy;
import org.highwater.agent.count.Meter;
import org.highwater.agent.count.PreparedBatch;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.agent.sample.BatchSampler;
import org.highwater.aggregation.merge.LocalMerge;
import org.highwater.aggregation.tune.Tuner;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.budget.Verdict;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.flow.Hashing;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.planner.Planner;
import org.highwater.core.query.Query;
import org.highwater.core.time.Epochs;
import org.highwater.lab.oracle.Oracle;
import org.highwater.language.QueryText;
import org.highwater.traffic.InputQuality;
import org.highwater.wire.codec.TrafficStatsCodec;
import org.highwater.wire.message.Tuning;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Queries are admitted on calm traffic, and a flood then strikes switch 0. Each meter has one
 * virtual thread that takes admission's prices, and is tuned by the clock however far behind it is.
 */
@Tag("slow")
class ConfinedFloodTest {
  private static final int TUNING_MS = 150;
  private static final long WEB = Header.of(false, 40_000, 443, Header.TCP, 0x10);
  private static final long UDP = Header.of(false, 40_000, 53, 17, 0);

  /** So many packets, evenly over an epoch. The function adds the one with this number. */
  private record Traffic(long packets, BiConsumer<Long, RecordBatch> packet) {}

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<PlannedQuery> admitted = new ArrayList<>();
  private final List<Link> links = new ArrayList<>();
  private final Tuner tuner = new Tuner();
  private LocalMerge merge;
  private long epoch = Pipeline.EPOCH;
  private boolean takesTime = true;

  @Test
  void aForgedFloodTakesNeitherTheUplinkNorTheAccuracyOfOtherCounts() {
    // New pairs come all through the epoch, and a full filter would send each of them 60 times.
    Traffic calm =
        new Traffic(
            6_000_000, (number, into) -> calm(number % 10_000 + number / 600_000 * 10_000, into));
    String count = "SELECT src_ip WHERE %s HAVING COUNT(DISTINCT dst_ip) > 1000 WITHIN 30%%";
    admit(1, id -> calm, Stream.of("proto = 6", "proto = 17").map(count::formatted));
    long calmBytes = links.getFirst().meter.reportBytes();
    Traffic flooded = flood(calm, 4);

    List<Answer> answers = run(id -> flooded);

    assertThat(answers)
        .map(Answer::status)
        .containsExactly(Answer.Status.OK, Answer.Status.DEGRADED);
    assertThat(links.getFirst().meter.reportBytes()).isLessThan(3 * calmBytes);
    assertTrue(answers, id -> flooded);
  }

  /** A capture could not wait for that. Each of the four sums would sample every packet. */
  @Test
  void sumsBeyondTheirEnvelopesGiveWayBeforeTheSwitchIsShortOfTime() {
    Traffic calm = new Traffic(100_000, ConfinedFloodTest::calm);
    String sum =
        "SELECT dst_port WHERE proto = 17 AND src_port > %d HAVING SUM(packets) > 1000 WITHIN 10%%";
    admit(1, id -> calm, IntStream.range(0, 4).mapToObj(sum::formatted));
    takesTime = false;

    List<Answer> answers = run(id -> flood(calm, 200));

    assertThat(answers).hasSize(4);
    assertThat(links.getFirst().samples).isLessThan(45_000_000);
  }

  @Test
  void aFloodedSwitchPresumesHalfOfTheTotalBeforeTheFlood() {
    Traffic calm = new Traffic(200_000, ConfinedFloodTest::calm);
    admit(16, id -> calm, Stream.of("SELECT dst_ip HAVING SUM(bytes) > 30% WITHIN 10%"));
    long byOwnTraffic = links.getFirst().meter.rules().thresholds.of(0);
    Traffic flooded = flood(calm, 100);

    for (int floods = 0; floods < 2; floods++) {
      run(id -> id == 0 ? flooded : calm);
      // That is half of the 15 others' traffic, and thresholds are rounded down.
      assertThat((double) links.getFirst().untunedThreshold / byOwnTraffic).isBetween(5.0, 9.0);
    }
  }

  /** The slower flood is just too slow for the switch to presume anything. */
  @ParameterizedTest(name = "{0} packets")
  @ValueSource(longs = {4_900_000, 9_900_000})
  void hundredsOfBroadSharesAreCountedInTimeThroughAFloodInsideTheirEnvelopes(long packets) {
    Traffic calm = new Traffic(200_000, ConfinedFloodTest::calm);
    String share = "SELECT src_ip WHERE src_port > %d HAVING SUM(bytes) > 30%% WITHIN 10%%";
    admit(16, id -> calm, IntStream.range(0, 500).mapToObj(share::formatted));
    Traffic flood = new Traffic(packets, ConfinedFloodTest::forged);

    List<Answer> answers = run(id -> id == 0 ? flood : calm);

    assertThat(answers).map(Answer::status).hasSizeGreaterThan(400).containsOnly(Answer.Status.OK);
    assertThat(links.getFirst().meter.stats().getThrottled()).isZero();
    assertThat(links.getFirst().busyUntilMs).isLessThan(Epochs.LENGTH_MS + 300);
  }

  /** Each of 100,000 address pairs comes again and again. A tenth are UDP. */
  private static void calm(long number, RecordBatch into) {
    long pair = Hashing.draw(1, number % 100_000);
    into.add(0, 0, pair >>> 58, 0, pair & 0xffff_ffffL, number % 10 == 0 ? UDP : WEB, 1, 1_000);
  }

  private static void forged(long number, RecordBatch into) {
    into.add(0, 0, Hashing.draw(2, number) >>> 32, 0, 7, UDP, 1, 40);
  }

  /** The calm traffic, with so many forged packets for each of its own. */
  private static Traffic flood(Traffic calm, int times) {
    return new Traffic(
        calm.packets * (times + 1),
        (number, into) -> {
          if (number % (times + 1) == 0) {
            calm.packet.accept(number / (times + 1), into);
          } else {
            forged(number % 4_000_000, into);
          }
        });
  }

  private void assertTrue(List<Answer> answers, IntFunction<Traffic> traffic) {
    Oracle oracle =
        new Oracle(
            (id, unused, to) -> {
              RecordBatch batch = new RecordBatch();
              for (long next = 0; next < traffic.apply(id).packets; next += batch.size) {
                fill(batch, traffic.apply(id), next);
                to.accept(batch);
              }
            },
            traffic.apply(0).packets);
    List<Oracle.Claim> claims =
        answers.stream()
            .map(one -> new Oracle.Claim(admitted.get((int) one.query() - 1).query(), one))
            .toList();
    assertThat(answers.getFirst().keys()).isNotEmpty();
    assertThat(oracle.check(claims)).isEmpty();
  }

  private static void fill(RecordBatch batch, Traffic traffic, long first) {
    batch.size = 0;
    for (long number = first; number < traffic.packets && !batch.isFull(); number++) {
      traffic.packet.accept(number, batch);
    }
  }

  /** Offers the queries after one calm epoch, and runs another with those that fit. */
  private void admit(int switches, IntFunction<Traffic> calm, Stream<String> queries) {
    IntStream.range(0, switches).forEach(id -> links.add(new Link(id)));
    run(calm);
    AdmissionPolicy policy = new AdmissionPolicy(AdmissionSettings.withHeadroom(2));
    policy.refresh(
        links.stream()
            .map(link -> link.meter.stats().setSamplingRate(1).setDevice(link.id).build())
            .map(TrafficStatsCodec::decode)
            .toList(),
        catalog());
    for (Query query : queries.map(QueryText::parse).toList()) {
      if (policy.assess(query, catalog()) instanceof Verdict.Admitted verdict) {
        long number = admitted.size() + 1L;
        admitted.add(
            new PlannedQuery(
                number,
                query,
                Planner.measurementFor(query, number, Plan.NONE),
                verdict.envelope(),
                epoch,
                PlannedQuery.STANDING,
                number + 1,
                number + 1));
      }
    }
    run(calm);
  }

  private Catalog catalog() {
    Plan plan = new Plan(admitted.size() + 1L, 1, 0, 7, links.size(), admitted);
    return new Catalog(plan, DeviceSet.parse("0-" + (links.size() - 1)), List.of(), Set.of());
  }

  /**
   * A tuning reflects the progress of one interval before, so the first useful one is at 300 ms.
   */
  private List<Answer> run(IntFunction<Traffic> traffic) {
    Catalog catalog = catalog();
    merge = new LocalMerge(epoch, catalog, 2, 1);
    tuner.setPlan(catalog.plan());
    links.forEach(link -> link.open(catalog.plan(), traffic.apply(link.id)));
    Tuning due = tuner.tuning(Epochs.startMs(epoch));
    for (int ms = TUNING_MS; !links.stream().allMatch(Link::isDone); ms += TUNING_MS) {
      for (Link link : links) {
        link.runUntil(ms);
        link.meter.tune(due);
      }
      due = tuner.tuning(Epochs.startMs(epoch) + Math.min(ms, Epochs.LENGTH_MS - 1));
    }
    links.forEach(link -> link.meter.seal(InputQuality.EXACT));
    epoch++;
    return merge.merge();
  }

  private final class Link {
    final int id;
    final Meter meter;
    double busyUntilMs;
    long samples;

    /** The first sum's sampling threshold, just before the first useful tuning. */
    long untunedThreshold;

    private final PlanCompiler compiler = new PlanCompiler();
    private final BatchSampler sampler = new BatchSampler(random.split());
    private final PreparedBatch prepared = new PreparedBatch();
    private final RecordBatch batch = new RecordBatch();
    private Traffic traffic;
    private long next;

    Link(int id) {
      this.id = id;
      meter = new Meter(id, (unused, frame, last) -> merge.add(id, frame), random.split(), false);
    }

    void open(Plan plan, Traffic ofEpoch) {
      meter.open(epoch, plan, compiler.compile(plan, epoch, id));
      traffic = ofEpoch;
      next = 0;
      busyUntilMs = 0;
      samples = 0;
    }

    boolean isDone() {
      return next == traffic.packets;
    }

    void runUntil(int nowMs) {
      while (!isDone() && Math.max(busyUntilMs, elapsedMs()) < nowMs) {
        fill(batch, traffic, next);
        next += batch.size;
        meter.prepare(batch, sampler, prepared);
        long nanos = takesTime ? 39L * batch.size + 53L * prepared.selection.sumCount : 0;
        samples += prepared.selection.sumCount;
        meter.measure(batch, 0, batch.size, prepared);
        meter.spend(nanos, elapsedMs());
        busyUntilMs = Math.max(busyUntilMs, elapsedMs()) + nanos / 1e6;
      }
      if (nowMs == 2 * TUNING_MS && meter.rules().compiled.sums.length > 0) {
        untunedThreshold = meter.rules().thresholds.of(0);
      }
      meter.observe(elapsedMs(), 0);
      Optional.ofNullable(meter.progress(elapsedMs()))
          .ifPresent(told -> tuner.hearSwitch(id, told));
    }

    private int elapsedMs() {
      return (int) (next * (Epochs.LENGTH_MS - 1) / traffic.packets);
    }
  }
}
