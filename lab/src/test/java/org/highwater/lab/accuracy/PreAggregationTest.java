package org.highwater.lab.accuracy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.highwater.agent.count.Meter;
import org.highwater.agent.plan.CompiledPlan;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.core.answer.Answer;
import org.highwater.core.flow.Header;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Plan;
import org.highwater.core.query.Field;
import org.highwater.core.query.Filter;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.highwater.lab.accuracy.Pipeline.Row;
import org.highwater.traffic.InputQuality;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** However flows leave the tally, every sum counts every record once. */
class PreAggregationTest {
  private static final int SYN = 2;
  private static final Filter SYNS =
      new Filter(List.of(), List.of(), List.of(), List.of(), List.of(), SYN, SYN);

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "they all fit, 10000, 0.5, false",
    "they overflow and are hardly sampled, 100000, 0.1, false",
    "they overflow and are sampled, 200000, 0.5, false",
    "a filtered sum needs the counters back, 60000, 0.5, true"
  })
  void everyIntervalHoldsTheTruth(String how, int records, double epsilon, boolean crowded) {
    SplittableRandom random = new SplittableRandom(1);
    List<Row> rows = new ArrayList<>();
    for (int flow = 0; flow < records; flow++) {
      boolean v6 = flow % 7 == 0;
      int port = 1 + random.nextInt(2);
      long header = Header.of(v6, port, port, Header.TCP, flow % 10 == 0 ? 0 : SYN);
      rows.add(new Row(0, flow, 0, 1, header, 1, 500 + random.nextInt(500)));
    }
    List<Query> queries = unfilteredSums(epsilon);
    queries.add(query(Field.SRC_PORT, Measure.PACKETS, SYNS, Threshold.absolute(1), 0.1));
    if (crowded) {
      queries.add(query(Field.SRC_IP, Measure.PACKETS, SYNS, Threshold.absolute(2), 0.1));
    }

    List<Answer> answers = Pipeline.run(queries, List.of(rows), 1).answers();

    for (int i = 0; i < 5; i++) {
      Query query = queries.get(i);
      assertThat(answers.get(i).keys()).hasSize(2);
      for (Answer.ListedKey key : answers.get(i).keys()) {
        double truth =
            rows.stream()
                .filter(row -> key.key().get(0).equals(Header.srcPort(row.header())))
                .filter(row -> !query.filter().equals(SYNS) || Header.tcpFlags(row.header()) == SYN)
                .mapToLong(row -> query.measure().equals(Measure.BYTES) ? row.bytes() : 1)
                .sum();
        assertThat(truth).isBetween(key.lower(), key.upper());
        assertThat(key.estimate() / truth).isBetween(0.9, 1.1);
      }
    }
    assertThat(answers.get(4).keys()).allMatch(key -> key.lower() == key.upper());
  }

  /** What still waited at the close would hold up every answer. */
  @Test
  void endsWellBeforeTheCloseAndStaysEnded() {
    Plan plan = Pipeline.planOf(unfilteredSums(0.1), any -> new Envelope(1, 1), 1, 1);
    CompiledPlan program = new PlanCompiler().compile(plan, Pipeline.EPOCH);
    Meter meter = new Meter((epoch, frame, last) -> {}, new SplittableRandom(1), false);
    for (int epoch = 0; epoch < 100; epoch++) {
      meter.open(Pipeline.EPOCH + epoch, plan, program);
      for (int elapsedMs : new int[] {0, 3_800, 4_550, 4_900}) {
        meter.observe(elapsedMs, 0);
        Pipeline.measure(meter, List.of(Row.v4(1, 1, 100)), null);
        assertThat(meter.rules().cached).isEqualTo(elapsedMs < 4_000);
      }
      meter.seal(InputQuality.EXACT);
    }
  }

  /** In a storm's first epoch that happens at every switch, before any threshold has risen. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({"at a light switch, 1000, true", "but not at a busy one, 10, false"})
  void goesOnWhenADuplicateFilterGrows(String where, int elapsedMs, boolean goesOn) {
    List<Query> queries = unfilteredSums(0.1);
    Measure targets = Measure.distinct(List.of(KeyPart.whole(Field.DST_IP)));
    queries.add(query(Field.SRC_IP, targets, Filter.ALL, Threshold.absolute(10), 0.1));
    Plan plan = Pipeline.planOf(queries, any -> new Envelope(1, 1), 1, 1);
    Meter meter = new Meter((epoch, frame, last) -> {}, new SplittableRandom(1), false);
    meter.open(Pipeline.EPOCH, plan, new PlanCompiler().compile(plan, Pipeline.EPOCH));
    List<Row> rows = new ArrayList<>();
    for (int flow = 0; flow < 5_000; flow++) {
      rows.add(Row.v4(flow, flow, 100));
    }

    meter.observe(elapsedMs, 0);
    Pipeline.measure(meter, rows, null);

    assertThat(meter.rules().cached).isEqualTo(goesOn);
  }

  private static List<Query> unfilteredSums(double epsilon) {
    List<Query> queries = new ArrayList<>();
    for (Measure measure : List.of(Measure.BYTES, Measure.PACKETS)) {
      for (Field port : List.of(Field.SRC_PORT, Field.DST_PORT)) {
        Threshold share = Threshold.shareOfTotal(0.3);
        queries.add(query(port, measure, Filter.ALL, share, epsilon));
      }
    }
    return queries;
  }

  private static Query query(
      Field key, Measure measure, Filter filter, Threshold threshold, double epsilon) {
    return new Query("", List.of(KeyPart.whole(key)), measure, filter, threshold, epsilon, 0.01);
  }
}
