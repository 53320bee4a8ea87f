package org.highwater.lab.accuracy;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.highwater.agent.count.Meter;
import org.highwater.agent.count.account.ReportWriter;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.aggregation.merge.LocalMerge;
import org.highwater.aggregation.store.ChunkPool;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.flow.Header;
import org.highwater.core.plan.Budgets;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Plan;
import org.highwater.core.query.Query;
import org.highwater.core.time.Epochs;
import org.highwater.lab.accuracy.Pipeline.Row;
import org.highwater.language.QueryText;
import org.highwater.traffic.InputQuality;
import org.highwater.wire.frame.BlockBuilder;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A flood turns to one count after another, so that the switch's last resorts apply. The first
 * query is a bystander with steady traffic, well inside its envelope.
 */
@Tag("slow")
class SheddingTest {
  private static final long EPOCH = Pipeline.EPOCH;
  private static final int BYSTANDER_PAIRS = 3_000;
  private static final int BYSTANDER_PORT = 9_999;

  /** The largest pool that gives a switch no more than the least quota. */
  private static final long POOL_BYTES = 16L * Long.BYTES * Budgets.DECODED_WORDS;

  private final List<Query> queries = new ArrayList<>();
  private final Map<Integer, List<Row>> rowsByMs = new TreeMap<>();
  private Meter meter;
  private int bystanderFromMs;
  private int bystanderPairs = BYSTANDER_PAIRS;

  @ParameterizedTest(name = "{0} counts, IPv6 {1}, from {2} ms for {3} ms")
  @CsvSource({"2, true, 4999, 1", "30, false, 4999, 1", "16, true, 4950, 50"})
  void everyBoundHoldsAndTheBystanderIsAnsweredAsAsked(
      int counts, boolean v6, int fromMs, int lengthMs) throws UnknownHostException {
    List<Answer> answers = flood(counts, v6, 300_000, fromMs, lengthMs);

    assertThat(meter.ownBacklog())
        .as("what waits at the close, against two windows of the pacer")
        .isLessThan(2 * Budgets.CLOSING_BYTES);
    assertThat(answers.get(counts).status()).isEqualTo(Answer.Status.DEGRADED);
    for (int n : List.of(0, 1, counts)) {
      assertTrueToItsBound(queries.get(n), answers.get(n));
    }
    assertThat(answers.get(0).status()).isEqualTo(Answer.Status.OK);
  }

  @Test
  void aBystanderIsAnsweredAsAskedThoughMostOfItsPairsFollowTheBurst() {
    assertThat(flood(16, true, 600_000, 1_000, 1).get(0).status()).isEqualTo(Answer.Status.OK);
  }

  @ParameterizedTest(name = "{0} counts, from {1} ms")
  @CsvSource({"2, 2500", "8, 1000", "16, 10"})
  void aBystanderIsAnsweredAsAskedThoughAllItsPairsFollowTheBurst(int counts, int fromMs) {
    bystanderFromMs = fromMs + 1;

    assertThat(flood(counts, true, 200_000, fromMs, 1).get(0).status()).isEqualTo(Answer.Status.OK);
  }

  @Test
  void aBystanderThatBeginsAfterALateBurstHasTurnedFromCountToCountIsAnsweredAsAsked() {
    aBystanderIsAnsweredAsAskedThoughAllItsPairsFollowTheBurst(16, 3_500);
  }

  @Test
  void aBystanderThatHadSentNothingIsAnsweredAsAskedAfterOneLateBurst() {
    bystanderPairs = 100;
    bystanderFromMs = 4_981;

    assertThat(flood(1, true, 300_000, 4_980, 1).get(0).status()).isEqualTo(Answer.Status.OK);
  }

  /** No source has records then, but a test can. */
  @Test
  void aBurstAfterTheEpochsTimeIsUpIsShedToo() throws UnknownHostException {
    everyBoundHoldsAndTheBystanderIsAnsweredAsAsked(1, true, Epochs.LENGTH_MS, 0);
    assertThat(meter.problem()).isEmpty();
  }

  /** No known traffic reaches the writer's last limit, so this writes to it directly. */
  @Test
  void aSwitchThatHadToDiscardReportsContributesToNoAnswer() throws ReflectiveOperationException {
    Query query = QueryText.parse("SELECT src_ip HAVING SUM(packets) > 500 WITHIN 20%");
    Plan plan = Pipeline.planOf(List.of(query), _ -> new Envelope(2e4, 1e4), 3, 7);
    Catalog catalog = new Catalog(plan, DeviceSet.parse("0"), List.of(), Set.of());
    LocalMerge merge = new LocalMerge(EPOCH, catalog, 1, 1);
    meter = new Meter(0, (_, frame, _) -> merge.add(0, frame), new SplittableRandom(1), false);
    meter.open(EPOCH, plan, new PlanCompiler().compile(plan, EPOCH, 0));
    Field field = Meter.class.getDeclaredField("reporter");
    field.setAccessible(true);
    ReportWriter writer = (ReportWriter) field.get(meter);
    BlockBuilder empty = new BlockBuilder();
    for (int block = 0; block < Budgets.DECODED_WORDS / 4; block++) {
      writer.report(1, empty, 1, null);
    }

    meter.seal(InputQuality.EXACT);

    assertThat(meter.problem()).contains("more reports than coordinators would decode");
    assertThat(merge.merge().getFirst().status()).isEqualTo(Answer.Status.NO_DATA);
  }

  private List<Answer> flood(int counts, boolean v6, int packets, int fromMs, int lengthMs) {
    String form = "SELECT src_ip WHERE dst_port = %d HAVING COUNT(DISTINCT dst_ip) > 500 WITHIN %s";
    queries.add(QueryText.parse(form.formatted(BYSTANDER_PORT, "20%")));
    for (int port = 0; port < counts; port++) {
      queries.add(QueryText.parse(form.formatted(port, "2%")));
    }
    for (int n = 0; n < bystanderPairs; n++) {
      add(
          bystanderFromMs + n * (Epochs.LENGTH_MS - bystanderFromMs) / bystanderPairs,
          v6,
          n % 2,
          n,
          BYSTANDER_PORT);
    }
    SplittableRandom random = new SplittableRandom(1);
    for (long n = 0; n < packets; n++) {
      long source = n % 4 == 0 ? n % 3 : random.nextLong() >>> 32;
      int ms = fromMs + (int) (n * lengthMs / packets);
      add(ms, v6, source, random.nextLong() >>> 32, (int) (n * counts / packets));
    }
    Envelope ofFlooded = new Envelope(1e5 / counts, 5e4 / counts);
    Plan plan =
        Pipeline.planOf(
            queries,
            query -> query.equals(queries.get(0)) ? new Envelope(2e4, 1e4) : ofFlooded,
            3,
            7);
    Catalog catalog = new Catalog(plan, DeviceSet.parse("0"), List.of(), Set.of());
    LocalMerge merge =
        new LocalMerge(EPOCH, catalog, 1, 1, new ChunkPool(POOL_BYTES), Runnable::run, 1);
    meter = new Meter(0, (epoch, frame, last) -> merge.add(0, frame), random, false);
    meter.open(EPOCH, plan, new PlanCompiler().compile(plan, EPOCH, 0));
    rowsByMs.forEach(
        (ms, rows) -> {
          meter.observe(ms, 0);
          Pipeline.measure(meter, rows, null);
        });
    meter.seal(InputQuality.EXACT);
    return merge.merge();
  }

  private void add(int ms, boolean v6, long source, long target, int port) {
    long high = v6 ? 0x20010db8L << 32 : 0;
    rowsByMs
        .computeIfAbsent(ms, unused -> new ArrayList<>())
        .add(new Row(high, source, high, target, Header.of(v6, 53, port, 17, 0), 1, 60));
  }

  private void assertTrueToItsBound(Query query, Answer answer) throws UnknownHostException {
    NaiveCount exact =
        new NaiveCount(query, rowsByMs.values().stream().flatMap(List::stream).toList());
    assertThat(answer.contributors()).hasToString("0");
    Set<List<Object>> listed = new HashSet<>();
    for (Answer.ListedKey each : answer.keys()) {
      List<Object> key = NaiveCount.parse(query.key(), each.key());
      listed.add(key);
      assertThat((double) exact.values.getOrDefault(key, 0L))
          .isBetween(each.lower(), each.upper())
          .isGreaterThanOrEqualTo((1 - answer.epsilon()) * answer.threshold());
    }
    double mustBeListed = (1 + answer.epsilon()) * answer.threshold();
    assertThat(exact.values.keySet().stream().filter(key -> exact.values.get(key) > mustBeListed))
        .isSubsetOf(listed);
  }
}
