package org.highwater.agent.count.pair;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.highwater.core.bound.PairSampling;
import org.junit.jupiter.api.Test;

class BloomPairFilterTest {
  @Test
  void holdsBackNoMoreNewPairsThanTheBoundAllowsHoweverFull() {
    BloomPairFilter filter = new BloomPairFilter();
    filter.reset(1_000);
    SplittableRandom random = new SplittableRandom(5);
    int pairs = 4_000_000;
    int heldBack = 0;
    for (int pair = 0; pair < pairs; pair++) {
      heldBack += filter.add(random.nextLong()) ? 0 : 1;
    }
    double limit = PairSampling.COMPACT.falseSuppression() * pairs;
    assertThat(filter.isCrowded()).isTrue();
    assertThat((double) heldBack).isBetween(0.9 * limit, limit + 4 * Math.sqrt(limit));
  }
}
