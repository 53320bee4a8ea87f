package org.highwater.agent.count.pair;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import org.highwater.agent.plan.PairSlot;
import org.highwater.core.bound.PairSampling;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PairCardinalityEstimatorTest {
  private static final int LEVEL = PairSampling.LEVELS_PER_HALVING;

  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @ValueSource(ints = {10, 300, 5_000, 100_000})
  void repeatsDoNotTakeACountBeyondItsEnvelope(int envelope) {
    assertThat(readings(envelope, 0.9)).allMatch(used -> used <= 1);
  }

  @Test
  void aLargeCountIsFoundOutSoonAfterItLeaves() {
    assertThat(readings(100_000, 1.15)).allMatch(used -> used > 1);
    assertThat(readings(5_000, 3)).allMatch(used -> used > 1.5);
  }

  private DoubleStream readings(int envelope, double part) {
    PairSlot slot = new PairSlot(1, 0, null, null, PairSampling.COMPACT, LEVEL, false, envelope, 0);
    return DoubleStream.generate(
            () -> {
              PairCardinalityEstimator gauge = new PairCardinalityEstimator();
              gauge.open(new PairSlot[] {slot});
              for (long hash : random.longs((long) (part * envelope)).toArray()) {
                for (int repeat = 0; repeat < 3 && hash >>> 2 < slot.cut(LEVEL); repeat++) {
                  gauge.see(0, hash);
                }
              }
              return gauge.used(0);
            })
        .limit(100);
  }
}
