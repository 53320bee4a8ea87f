package org.highwater.lab.accuracy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.highwater.agent.count.Meter;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.aggregation.merge.LocalMerge;
import org.highwater.aggregation.store.ChunkPool;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.plan.Budgets;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Plan;
import org.highwater.core.query.Query;
import org.highwater.language.QueryText;
import org.highwater.traffic.InputQuality;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A switch keeps within what the smallest coordinator decodes, at the cost of the flood alone. */
@Tag("slow")
class DecodingLimitsTest {
  private static final long EPOCH = Pipeline.EPOCH;
  private static final int PACKETS = 300_000;
  private static final int BYSTANDER_ITEMS = 3_000;

  /** The largest pool that gives a switch no more than the least quota. */
  private static final long POOL_BYTES = 16L * Long.BYTES * Budgets.DECODED_WORDS;

  @ParameterizedTest(name = "{0} counts by {1} within {2}%, IPv6 {3}, from {4} ms for {5} ms")
  @CsvSource({
    "16, src_ip, 10, false, 0, 5000",
    "16, src_ip, 10, false, 2500, 1",
    "16, src_ip, 10, false, 4999, 1",
    "8, src_ip, 10, true, 0, 5000",
    "8, src_ip, 10, true, 4950, 50",
    "30, src_ip, 2, false, 0, 5000",
    "30, 'src_ip, src_port, proto, in_if', 2, true, 1000, 4000",
    "300, src_ip, 10, true, 4000, 1000"
  })
  void aFloodDegradesOnlyTheCountsThatItMatches(
      int counts, String key, int percent, boolean v6, int fromMs, int lengthMs) {
    String form = "SELECT %s WHERE %s HAVING COUNT(DISTINCT dst_ip) > 500 WITHIN %d%%";
    List<Query> queries = new ArrayList<>();
    queries.add(QueryText.parse(form.formatted("src_ip", "dst_port = 9999", 20)));
    for (int n = 0; n < counts; n++) {
      queries.add(QueryText.parse(form.formatted(key, "dst_port < " + (100 + n), percent)));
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
    Meter meter =
        new Meter(0, (epoch, frame, last) -> merge.add(0, frame), new SplittableRandom(1), false);
    meter.open(EPOCH, plan, new PlanCompiler().compile(plan, EPOCH, 0));
    RecordBatch batch = new RecordBatch();
    for (int packet = 0; packet < PACKETS; ) {
      meter.observe(fromMs + (int) ((long) lengthMs * packet / PACKETS), 0);
      for (batch.size = 0; packet < PACKETS && !batch.isFull(); packet++) {
        boolean bystander = packet % (PACKETS / BYSTANDER_ITEMS) == 0;
        long header = Header.of(v6, 53, bystander ? 9999 : 22, 17, 0);
        long high = v6 ? 0x20010db8L << 32 : 0;
        batch.add(0, high, packet % 4, high, packet, header, 1, 60);
      }
      meter.measure(batch, 0, batch.size);
    }
    meter.seal(InputQuality.EXACT);

    List<Answer> answers = merge.merge();

    assertThat(answers).allSatisfy(answer -> assertThat(answer.contributors()).hasToString("0"));
    assertThat(answers.get(0).status()).isEqualTo(Answer.Status.OK);
    assertThat(answers.get(0).keys()).hasSize(1);
    assertThat(answers.get(1).keys()).hasSize(4);
  }
}
