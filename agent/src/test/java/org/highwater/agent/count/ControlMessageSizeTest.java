package org.highwater.agent.count;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.json.QueryJson;
import org.highwater.core.plan.Budgets;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Measurement;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Field;
import org.highwater.core.query.Query;
import org.highwater.traffic.InputQuality;
import org.highwater.wire.codec.Messages;
import org.highwater.wire.message.Progress;
import org.highwater.wire.message.StatsMessage;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A coordinator hangs up on a longer message than {@link Messages#MAX_UPSTREAM_BYTES}. */
class ControlMessageSizeTest {
  /** For the switch's events, its problem and its other figures, which take under 4 kB. */
  private static final int ADDED_BYTES = 8_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Meter meter =
      new Meter(
          (epoch, frame, last) ->
              assertThat(frame.length).isLessThanOrEqualTo(Messages.MAX_UPSTREAM_BYTES),
          random,
          false);

  @Test
  void theLargestStatisticsFit() {
    measure(1, 20_000);
    meter.seal(InputQuality.EXACT);
    StatsMessage stats = meter.stats().build();
    assertThat(stats.getSampleColumnsCount())
        .isEqualTo(Field.COLUMNS.size() * Budgets.sampleSize(Long.MAX_VALUE, 1));
    int ofAFastLink = Long.BYTES * Budgets.pairSampleSize(Long.MAX_VALUE, 1);
    assertThat(stats.getSerializedSize() + ofAFastLink)
        .isLessThan(Messages.MAX_UPSTREAM_BYTES - ADDED_BYTES);
  }

  /** A plan that was saved before measurements had a limit has as many as the counters hold. */
  @Tag("slow")
  @Test
  void theProgressOfTheMostDistinctCountsFitsWhenAllAreBeyondTheirEnvelopes() {
    int counts = 2 * Budgets.MEASUREMENTS;
    for (measure(counts, 0); !meter.problem().isEmpty(); measure(counts, 0)) {
      meter.seal(InputQuality.EXACT);
      counts -= 64;
    }
    meter.seal(InputQuality.EXACT);
    measure(counts, 1_000);
    Progress progress = requireNonNull(meter.progress(1_000));
    assertThat(progress.getLevelsCount()).isGreaterThanOrEqualTo(Budgets.MEASUREMENTS);
    assertThat(progress.getSerializedSize()).isLessThan(Messages.MAX_UPSTREAM_BYTES - 100);
    meter.seal(InputQuality.EXACT);
  }

  /** The ids are as large as after a restore, and each field of a record takes its most bytes. */
  private void measure(int counts, int records) {
    String json =
        """
        {"key": ["src_ip"], "measure": {"distinct": ["dst_ip"]},
         "threshold": {"absolute": 10}, "epsilon": 0.25}""";
    Query query = QueryJson.parse(json.getBytes(UTF_8));
    List<PlannedQuery> queries = new ArrayList<>();
    for (long id = 1L << 45; queries.size() < counts; id += 200) {
      Measurement measurement =
          new Measurement(id, query.filter(), query.key(), query.measure(), false);
      queries.add(new PlannedQuery(id, query, measurement, new Envelope(1, 1), 0, 9, 1, 1));
    }
    Plan plan = new Plan(1, 1, 0, 7, 1, queries);
    meter.open(1, plan, new PlanCompiler().compile(plan, 1));
    RecordBatch batch = new RecordBatch();
    for (int record = 0; record < records; ) {
      meter.observe(1_000 * record / records, 0);
      for (batch.size = 0; record < records && !batch.isFull(); record++) {
        long header = Header.of(true, 65_535, 65_535, 6, 65_535);
        batch.add(0, -1, ~record, -1, ~record, header, 1L << 35, 1L << 35);
        batch.setLastInIf(0xffff_ffffL);
        Field.ROUTING.forEach(field -> batch.setLast(field, field.max()));
      }
      meter.measure(batch, 0, batch.size);
    }
  }
}
