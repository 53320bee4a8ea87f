package org.highwater.agent.count.sum;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.highwater.core.flow.Hashing;
import org.junit.jupiter.api.Test;

class CountMinFilterTest {
  @Test
  void noKeyLosesMoreThanTheDepthHoweverItIsRepacked() {
    for (int seed = 0; seed < 200; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      CountMinFilter sieve = new CountMinFilter();
      long[] lost = new long[1 + random.nextInt(300)];
      for (int sweep = 0; sweep < 60; sweep++) {
        long allowed =
            sieve.depth() + 1 + random.nextLong(1 + (sieve.depth() >> random.nextInt(6)));
        long usual = 1 + (allowed >> random.nextInt(20));
        int entries = 1 + random.nextInt(500);
        int most = sieve.counters() + random.nextInt(40);
        boolean ready = sieve.deepen(allowed, usual * entries, entries, most);
        for (int entry = 0; ready && entry < entries; entry++) {
          int key = random.nextInt(lost.length);
          long count = 1 + random.nextLong(2 * usual);
          lost[key] += count - sieve.pour(Hashing.scramble(key), count);
        }
        assertThat(sieve.counters()).isLessThanOrEqualTo(most);
        assertThat(Arrays.stream(lost).max().orElseThrow())
            .isLessThanOrEqualTo(sieve.depth())
            .isLessThanOrEqualTo(allowed);
      }
    }
  }

  /** With cells of one byte, each of these counts took a 255th of the depth. */
  @Test
  void tinyCountsDoNotFillIt() {
    CountMinFilter sieve = new CountMinFilter();
    int refused = 0;
    for (int sweep = 1, key = 0; sweep <= 100; sweep++) {
      sieve.deepen(100L * sweep, 10_000, 10_000, 1_000);
      for (int entry = 0; entry < 10_000; entry++) {
        refused += (int) sieve.pour(Hashing.scramble(key++), 1);
      }
    }
    assertThat(refused).isZero();
    assertThat(sieve.counters()).as("a table alone would need 100").isLessThan(65);
  }
}
