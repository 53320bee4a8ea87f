package org.highwater.lab.mix;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.Filter;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.highwater.lab.oracle.Oracle;
import org.highwater.lab.oracle.Question;
import org.highwater.lab.oracle.Truth;
import org.highwater.lab.traffic.Workload;
import org.junit.jupiter.api.Test;

class StandardMixTest {
  private static final Workload WIDE = Workload.parse("wide");

  /** Results are comparable only while this holds. Do not update it to let a change through. */
  @Test
  void isFixed() {
    String json = StandardMix.queries(WIDE, 500).stream().map(QueryJson::write).toList().toString();
    assertThat(json.hashCode()).isEqualTo(-891332167);
  }

  @Test
  void keepsItsMakeUpThroughChurn() {
    StandardMix mix = new StandardMix(WIDE, 500);
    List<Query> seats = new ArrayList<>(StandardMix.queries(WIDE, 500));
    assertThat(mix.initial().stream().map(StandardMix.Entry::operator).distinct()).hasSize(200);
    assertThat(seats.stream().map(q -> List.of(q.key(), q.measure(), q.filter(), q.threshold())))
        .doesNotHaveDuplicates();
    for (int step = 0; step <= 3_600; step++) {
      if (step % 300 == 0) {
        assertMakeUp(seats);
      }
      seats.set(mix.arrival(step).seat(), mix.arrival(step).query());
    }
  }

  @Test
  void everyQueryIsValid() {
    for (Query query : StandardMix.queries(Workload.parse("growth"), 2_000)) {
      assertThat(QueryJson.parse(QueryJson.write(query)).threshold()).isEqualTo(query.threshold());
    }
  }

  @Test
  void absoluteThresholdsFire() {
    Workload workload = Workload.parse("demo,seed=1,load=4,markers");
    List<Question> questions =
        StandardMix.queries(workload, 500).stream()
            .filter(query -> query.threshold() instanceof Threshold.Absolute)
            .map(Question::of)
            .toList();
    List<Truth> truths = Oracle.of(workload).truths(2, DeviceSet.parse("0-15"), questions);
    assertThat(truths.stream().filter(truth -> !truth.keysAbove(1).isEmpty()).count())
        .isGreaterThan(questions.size() * 85L / 100);
  }

  private static void assertMakeUp(List<Query> all) {
    assertThat(all).contains(Examples.HEAVY_PREFIXES, Examples.SUPERSPREADERS);
    assertThat(all.stream().map(Query::filter).distinct().count()).isGreaterThanOrEqualTo(300);

    List<Query> distinct = kind(all, q -> q.measure().isDistinct(), 80, 0.2, 0.5);
    assertThat(distinct.stream().map(q -> List.of(q.key(), q.measure())).distinct())
        .hasSizeGreaterThanOrEqualTo(6);
    assertThat(distinct).filteredOn(q -> q.filter().equals(Filter.ALL)).hasSizeBetween(5, 20);

    List<Query> sums = all.stream().filter(q -> !q.measure().isDistinct()).toList();
    List<Query> unfiltered = kind(sums, q -> q.filter().equals(Filter.ALL), 60, 0.05, 0.2);
    assertThat(unfiltered.stream().map(Query::key).distinct()).hasSizeGreaterThanOrEqualTo(12);
    assertShares(unfiltered, 0.001, 0.05);

    List<Query> customers =
        kind(sums, q -> q.threshold() instanceof Threshold.ShareOfMatched, 240, 0.1, 0.3);
    assertThat(customers).filteredOn(q -> q.filter().srcIp().isEmpty()).hasSizeBetween(119, 121);
    assertShares(customers, 0.01, 0.1);

    kind(sums, q -> !q.filter().proto().isEmpty(), 120, 0.1, 0.3);
  }

  private static List<Query> kind(
      List<Query> all, Predicate<Query> test, int count, double tightest, double loosest) {
    List<Query> kind = all.stream().filter(test).toList();
    assertThat(kind).hasSize(count);
    assertThat(kind.stream().map(Query::epsilon))
        .contains(tightest, loosest)
        .allMatch(epsilon -> epsilon >= tightest && epsilon <= loosest);
    return kind;
  }

  private static void assertShares(List<Query> queries, double least, double most) {
    var shares = queries.stream().mapToDouble(q -> q.threshold().value()).summaryStatistics();
    assertThat(shares.getMin()).isBetween(least, least * 1.15);
    assertThat(shares.getMax()).isBetween(most * 0.85, most);
  }
}
