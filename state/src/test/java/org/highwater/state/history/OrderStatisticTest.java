package org.highwater.state.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class OrderStatisticTest {
  @Test
  void everyRankIsThatOfTheSortedValuesWithAndWithoutTies() {
    Random random = new Random(1);
    for (int count = 1; count <= 80; count++) {
      double[] values =
          random.ints(count, 0, count % 2 == 0 ? 4 : 1_000).asDoubleStream().toArray();
      double[] sorted = Arrays.stream(values).sorted().toArray();
      for (int rank = 1; rank <= count; rank++) {
        OrderStatistic found = new OrderStatistic(rank, count);
        Arrays.stream(values).forEach(found::add);
        assertThat(found.value()).as("%d of %d", rank, count).isEqualTo(sorted[rank - 1]);
      }
    }
  }
}
