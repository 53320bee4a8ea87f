package org.highwater.core.early;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class EarlyBoundTest {

  /** The margin is cut down until the chance of passing it, e^-3, is large enough to observe. */
  @Test
  void creditPassesTheTruthByTheMarginNoMoreOftenThanStatedHoweverOftenOneLooks() {
    EarlyBound bound = new EarlyBound(0.01, 300);
    SplittableRandom random = new SplittableRandom(1);
    int trials = 2_000;
    int wrong = 0;
    for (int trial = 0; trial < trials; trial++) {
      double excess = 0;
      for (int packet = 0; packet < 10_000 && excess <= bound.margin(); packet++) {
        // The rate follows the past, as an adversary's would.
        int rate = excess > 0 ? 20 : 100;
        excess += (random.nextInt(rate) == 0 ? bound.creditOfSample(rate) : 0) - 1;
      }
      wrong += excess > bound.margin() ? 1 : 0;
    }

    assertThat((double) wrong / trials).isBetween(Math.exp(-3) / 2, Math.exp(-3));
  }

  @Test
  void theChancesOfAllKeysAddUpToDelta() {
    EarlyBound bound = EarlyBound.of(1e9, 0.1, 1e-6);

    assertThat(0x1p62 / 1e9 * Math.exp(-bound.tilt() * bound.margin())).isBetween(0.99e-6, 1.01e-6);
  }

  @Test
  void aRecordOfSeveralSamplesEarnsNoMoreThanTheyWouldApart() {
    EarlyBound bound = EarlyBound.of(1e9, 0.1, 1e-6);

    assertThat(bound.creditOfSamples(7e6, 3e6))
        .isBetween(
            bound.creditOfSample(7e6), 2 * bound.creditOfSample(3e6) + bound.creditOfSample(1e6));
  }
}
