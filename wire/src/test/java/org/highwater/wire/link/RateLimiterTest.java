package org.highwater.wire.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class RateLimiterTest {
  /** The model counts thousandths of a token, so that a millisecond adds a whole number. */
  @Property(seed = "1")
  void itIsATokenBucketWhateverTheOriginOfTheClock(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    long perSecond = 1 + random.nextLong(1L << random.nextInt(30));
    long burst = 1 + random.nextLong(10 * perSecond);
    RateLimiter limiter = new RateLimiter(perSecond, burst);
    long thousandths = 1_000 * burst;
    long nowMs = random.nextLong() / 2;
    for (int step = 0; step < 100; step++) {
      long elapsedMs = random.nextInt(1 << random.nextInt(13));
      nowMs += elapsedMs;
      thousandths = Math.min(1_000 * burst, thousandths + elapsedMs * perSecond);
      long tokens = 1 + random.nextLong(burst);
      if (random.nextInt(4) == 0) {
        limiter.charge(tokens, nowMs);
        thousandths -= 1_000 * tokens;
      } else {
        boolean enough = thousandths >= 1_000 * tokens;
        assertThat(limiter.tryTake(tokens, nowMs)).isEqualTo(enough);
        thousandths -= enough ? 1_000 * tokens : 0;
      }
      long expectedWaitMs = Math.max(0, (1_000 - thousandths + perSecond - 1) / perSecond);
      assertThat(limiter.waitMs(nowMs)).isBetween(expectedWaitMs - 1, expectedWaitMs);
    }
  }

  @Test
  void aClockThatStepsBackGivesNothing() {
    RateLimiter limiter = new RateLimiter(1_000, 10);
    assertThat(limiter.tryTake(10, 5_000)).isTrue();

    assertThat(limiter.tryTake(1, 0)).isFalse();
    assertThat(limiter.tryTake(1, 5_000)).isFalse();
    assertThat(limiter.tryTake(1, 5_001)).isTrue();
  }
}
