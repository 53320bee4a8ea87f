package org.highwater.lab.accuracy;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.highwater.agent.count.Meter;
import org.highwater.agent.count.PreparedBatch;
import org.highwater.agent.gate.Gate;
import org.highwater.agent.gate.PacketQueue;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.agent.sample.BatchSampler;
import org.highwater.agent.stats.MixSample;
import org.highwater.aggregation.early.EarlyDetector;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.EarlyNotice;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Plan;
import org.highwater.core.query.Query;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.lab.accuracy.Pipeline.Row;
import org.highwater.language.QueryText;
import org.highwater.traffic.InputQuality;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real meters behind real gates, against a naive count. */
class GatedAnswersTest {
  private static final List<String> QUERIES =
      List.of(
          "SELECT dst_ip HAVING SUM(packets) > 100000 WITHIN 50%",
          "SELECT dst_ip/24 HAVING SUM(bytes) > 20% WITHIN 50%",
          "SELECT src_port WHERE proto = udp HAVING SUM(bytes) > 100000000 WITHIN 50%",
          "SELECT dst_port WHERE dst_ip IN (2001:db8::/32, 10.0.0.0/30) HAVING SUM(packets) > 90000 WITHIN 50%",
          "SELECT dst_ip HAVING COUNT(DISTINCT src_ip) > 100000 WITHIN 50%");

  private final Map<Meter, Feeder> feeders = new HashMap<>();
  private int waitingBatches = 400;
  private long passed;

  /** How far into the epoch the meters are told that they are, if they are told at all. */
  private int elapsedMs;

  /** Takes rows through a gate and its queue. */
  private final class Feeder {
    private final Meter meter;
    private final PacketQueue queue = new PacketQueue(1 << 22);
    private final Gate gate;
    private final BatchSampler helper = new BatchSampler(new SplittableRandom(1));
    private final PreparedBatch prepared = new PreparedBatch();
    private final RecordBatch out = new RecordBatch();
    private int batches;

    Feeder(Meter meter) {
      this.meter = meter;
      gate = new Gate(queue, meter::gatedEpoch, new SplittableRandom(feeders.size()));
      meter.makeRoomForHelpers();
      // The rows here are all stamped 0.
      meter.openGate(0, 1, new MixSample());
    }

    void feed(List<Row> rows) {
      Pipeline.inBatches(
          rows,
          batch -> {
            if (!gate.hasRoom() || ++batches % waitingBatches == 0 || batches < 40) {
              count();
            }
            assertThat(gate.hasRoom()).isTrue();
            gate.take(batch);
          });
      gate.caughtUp();
      count();
    }

    private void count() {
      for (queue.read(out, prepared.gated); out.size > 0; queue.read(out, prepared.gated)) {
        meter.prepare(out, helper, prepared);
        meter.measure(out, 0, out.size, prepared);
        if (elapsedMs > 0) {
          meter.spend(0, elapsedMs);
        }
        passed += out.size;
      }
    }
  }

  private void feed(Meter meter, List<Row> rows) {
    feeders.computeIfAbsent(meter, Feeder::new).feed(rows);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void answersHoldThoughMostPacketsAreStopped(long seed) throws UnknownHostException {
    Random random = new Random(seed);
    List<Row> calm = Stream.generate(() -> usual(random)).limit(200_000).toList();
    List<Row> flooded =
        Stream.generate(() -> random.nextInt(5) == 0 ? usual(random) : forged(random, seed == 2))
            .limit(600_000)
            .toList();
    List<Query> queries = QUERIES.stream().map(QueryText::parse).toList();
    Plan plan = Pipeline.planOf(queries, query -> new Envelope(1e9, 1e9), 2, seed);

    List<Answer> answers =
        Pipeline.run(
                plan, null, List.of(calm, flooded), 0, new SplittableRandom(seed), seed, this::feed)
            .answers();

    List<Row> all = Stream.concat(calm.stream(), flooded.stream()).toList();
    for (int i = 0; i < queries.size(); i++) {
      assertThat(answers.get(i).contributors()).hasToString("0-1");
      assertThat(answers.get(i).status()).isEqualTo(Answer.Status.OK);
      assertThat(answers.get(i).keys()).isNotEmpty();
      DifferentialTest.check(queries.get(i), new NaiveCount(queries.get(i), all), answers.get(i));
    }
    assertThat(passed).isLessThan(all.size() / 2);
  }

  /** Over 100,000 packets wait, and then no more come, at a switch whose fleet is idle. */
  @Test
  void aShortBurstOnAnIdleNetworkIsSampledFinelyEnough() throws UnknownHostException {
    Random random = new Random(3);
    List<Row> burst = Stream.generate(() -> usual(random)).limit(240_000).toList();
    Query query = QueryText.parse(QUERIES.get(1));
    Plan plan = Pipeline.planOf(List.of(query), unused -> new Envelope(5e12, 1e11), 1, 3);
    waitingBatches = 800;
    elapsedMs = 20;
    BiConsumer<Meter, List<Row>> allAtOnce =
        (meter, due) -> feed(meter, feeders.isEmpty() ? burst : List.of());

    Answer answer =
        Pipeline.run(plan, null, List.of(burst), 0, new SplittableRandom(3), 3, allAtOnce)
            .answers()
            .getFirst();

    assertThat(answer.status()).isEqualTo(Answer.Status.OK);
    DifferentialTest.check(query, new NaiveCount(query, burst), answer);
  }

  @Test
  void anEarlyNoticeProvesAsMuchBehindAGateAsWithoutOne() {
    Query query = QueryText.parse("SELECT dst_ip HAVING SUM(packets) > 200000 WITHIN 50% EARLY");
    Plan plan = Pipeline.planOf(List.of(query), unused -> new Envelope(1e7, 1e7), 1, 1);
    List<Row> rows = Collections.nCopies(600_000, Row.v4(1, 2, 60));
    double[] lowers = new double[2];
    for (int gated = 0; gated < 2; gated++) {
      Meter meter = new Meter((epoch, frame, last) -> {}, new SplittableRandom(5), false);
      meter.open(Pipeline.EPOCH, plan, new PlanCompiler().compile(plan, Pipeline.EPOCH, 0));
      if (gated == 1) {
        feed(meter, rows);
      } else {
        Pipeline.measure(meter, rows, null);
      }
      lowers[gated] = provenBy(meter, plan);
    }

    assertThat(passed).isLessThan(rows.size() / 4);
    assertThat(lowers[1])
        .isLessThanOrEqualTo(rows.size())
        .isBetween(0.9 * lowers[0], 1.1 * lowers[0]);
  }

  private static double provenBy(Meter meter, Plan plan) {
    long nowMs = Epochs.startMs(Pipeline.EPOCH) + 1_000;
    List<EarlyNotice> notices = new ArrayList<>();
    EarlyDetector detector =
        new EarlyDetector(
            Clock.SYSTEM,
            () -> nowMs,
            (tuning, urgent) -> {},
            notices::add,
            new SimpleMeterRegistry());
    detector.setPlan(plan);
    detector.hearSwitch(meter.early().report(nowMs, InputQuality.EXACT));
    return (double) notices.getFirst().lower();
  }

  private static Row usual(Random random) {
    boolean v6 = random.nextInt(3) == 0;
    long host = Integer.numberOfTrailingZeros(random.nextInt());
    long header =
        Header.of(v6, 53 + random.nextInt(2) * random.nextInt(99), 80 + (int) host, 17, 0);
    return row(header, random.nextInt(1 << 16), host, random.nextInt(60, 1_500));
  }

  private static Row forged(Random random, boolean v6) {
    long header = Header.of(v6, random.nextInt(1 << 16), 443, Header.TCP, 2);
    return row(header, random.nextInt() & 0xffff_ffffL, 1, 46);
  }

  private static Row row(long header, long source, long host, long bytes) {
    return Header.isV6(header)
        ? new Row(source << 32, 1, 0x2001_0db8L << 32, host, header, 1, bytes)
        : new Row(0, source, 0, 0x0a00_0000 + host, header, 1, bytes);
  }
}
