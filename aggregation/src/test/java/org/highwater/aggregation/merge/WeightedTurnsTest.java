package org.highwater.aggregation.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WeightedTurnsTest {
  private static final List<String> FIVE = List.of("a", "b", "c", "d", "e");

  @Test
  void withoutWeightsAllTakeTurnsInOrder() {
    WeightedTurns turns = new WeightedTurns(FIVE, List.of());
    for (int turn = 0; turn < 500; turn++) {
      assertThat(turns.at(turn)).isEqualTo(FIVE.get(turn % 5));
    }
  }

  @Test
  void everyStretchOfTurnsIsSharedByTheWeights() {
    List<Integer> weights = List.of(1200, 1200, 1200, 400, 0);
    WeightedTurns turns = new WeightedTurns(FIVE, weights);
    for (long first = 0; first < 200; first++) {
      List<String> stretch = LongStream.range(first, first + 20).mapToObj(turns::at).toList();
      for (int each = 0; each < FIVE.size(); each++) {
        assertThat(Collections.frequency(stretch, FIVE.get(each)))
            .isEqualTo(weights.get(each) / 200);
      }
    }
  }
}
