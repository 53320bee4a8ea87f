package org.highwater.lab.accuracy;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;
import org.highwater.core.answer.Answer;
import org.highwater.core.query.Query;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries with an empty key, on real meters and merges. */
class TotalsTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void totalsOfEveryMeasureAndFilterMatchTheExactCounts(long seed) throws UnknownHostException {
    RandomCase scene = new RandomCase(seed, seed == 1 ? 40 : 2, 5_000);
    List<Query> queries = new ArrayList<>();
    for (int i = 0; i < 60; i++) {
      Query any = scene.shape();
      Query total =
          new Query("", List.of(), any.measure(), any.filter(), any.threshold(), 0.1, any.delta());
      queries.add(scene.near(total, new NaiveCount(total, scene.rows)));
    }

    List<Answer> answers = Pipeline.run(queries, scene.switches, seed).answers();

    for (int i = 0; i < queries.size(); i++) {
      DifferentialTest.check(
          queries.get(i), new NaiveCount(queries.get(i), scene.rows), answers.get(i));
    }
    assertThat(answers).filteredOn(answer -> answer.keys().size() == 1).hasSizeGreaterThan(20);
  }
}
