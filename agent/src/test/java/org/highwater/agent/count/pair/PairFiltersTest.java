package org.highwater.agent.count.pair;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.highwater.agent.count.account.CounterBudget;
import org.highwater.agent.plan.CompiledPlan;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Measurement;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Field;
import org.highwater.core.query.Filter;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Traffic returns to a link, and its filters want to grow before its sums have shown any need. */
class PairFiltersTest {
  private static final int SUMS = 100;
  private static final int RESERVED_BY_SUMS = 40_000;
  private static final int PAIRS = 500_000;

  private final List<PlannedQuery> planned = new ArrayList<>();
  private final CounterBudget budget = new CounterBudget();
  private final PairFilters filters = new PairFilters(budget);

  @ParameterizedTest(name = "after {0} records of {1} pairs")
  @CsvSource({"0, 0", "100, 1", "600000, 10000"})
  void aFastLinksSumsKeepWhatTheyHaveReserved(long records, long pairs) {
    growAfter(records, pairs, compile(true));

    assertThat(budget.entryLimit()).isGreaterThanOrEqualTo(RESERVED_BY_SUMS);
    assertThat(budget.filters()).isGreaterThan(budget.pool() / 5);
  }

  @Test
  void withoutFastLinksTheFiltersMayTakeWhatSumsAreNotUsing() {
    growAfter(600_000, 10_000, compile(false));

    assertThat(budget.entryLimit()).isLessThan(RESERVED_BY_SUMS);
  }

  private void growAfter(long recordsLastEpoch, long pairsLastEpoch, CompiledPlan compiled) {
    budget.open(compiled, 0);
    filters.expect(recordsLastEpoch, pairsLastEpoch);
    filters.open(compiled, new int[] {0}, 0);
    for (long hash : new SplittableRandom(1).longs(PAIRS).toArray()) {
      var unused = filters.of(PairSampling.COMPACT).add(hash);
      filters.grow(() -> 0, limit -> {});
    }
  }

  private CompiledPlan compile(boolean hasFastLinks) {
    for (int sum = 0; sum < SUMS; sum++) {
      plan(
          Measure.PACKETS,
          new Envelope(1e8, 1e8)
              .withCoarseSampling(hasFastLinks)
              .withReservation(RESERVED_BY_SUMS / SUMS, 1_000, 0));
    }
    plan(Measure.distinct(List.of(KeyPart.whole(Field.DST_IP))), new Envelope(1e4, 1e4));
    return new PlanCompiler().compile(new Plan(1, 1, 0, 1, 6, planned), 1);
  }

  private void plan(Measure measure, Envelope envelope) {
    long number = planned.size() + 1L;
    List<KeyPart> key = List.of(KeyPart.whole(Field.SRC_IP));
    Threshold threshold = Threshold.absolute(100_000);
    Query query = new Query("", key, measure, Filter.ALL, threshold, 0.25, 1e-6);
    Measurement measurement = new Measurement(number, Filter.ALL, key, measure, false);
    planned.add(
        new PlannedQuery(number, query, measurement, envelope, 0, PlannedQuery.STANDING, 1, 1));
  }
}
