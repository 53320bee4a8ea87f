package org.highwater.agent.count.pair;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.highwater.core.bound.PairSampling;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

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
    assertThat(filter.wantsToGrow()).isTrue();
    assertThat((double) heldBack).isBetween(0.9 * limit, limit + 4 * Math.sqrt(limit));
  }

  /** Wiping only the blocks of the trial once never ended, where those held too little. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void makesRoomHoweverUnevenlyItFilled() {
    SplittableRandom random = new SplittableRandom(8);
    BloomPairFilter filter = new BloomPairFilter();
    for (int trial = 0; trial < 50_000; trial++) {
      filter.reset(BloomPairFilter.BLOCK_WORDS * (1 + trial % 4));
      random.longs(300).forEach(filter::add);
      assertThat(filter.wantsToGrow()).isTrue();
    }
  }

  @Test
  void aFullFilterKeepsItsPairsWhileTheyKeepComing() {
    BloomPairFilter filter = new BloomPairFilter();
    filter.reset(8_000);
    long[] pairs = new SplittableRandom(6).longs(100_000).toArray();
    long sent = 0;
    for (int round = 0; round < 4; round++) {
      sent = Arrays.stream(pairs).filter(filter::add).count();
    }
    // It has room for 57,000. One that was wiped in turn would have lost each before its next turn.
    assertThat(sent).isLessThan(50_000);
  }

  @Test
  void aFastFlowThatBeginsAfterTheFilterIsFullIsNotResentForLong() {
    SplittableRandom random = new SplittableRandom(7);
    for (int trial = 0; trial < 20; trial++) {
      BloomPairFilter filter = new BloomPairFilter();
      filter.reset(8_000);
      random.longs(70_000).forEach(filter::add);
      long late = random.nextLong();
      assertThat(IntStream.range(0, 100_000).filter(record -> filter.add(late)).count())
          .isLessThan(2_100);
    }
  }
}
