package org.highwater.agent.count.sum;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.highwater.core.flow.Hashing;
import org.junit.jupiter.api.Test;

class CountMinFilterTest {
  @Test
  void noKeyLosesMoreThanTheMaxUndercountHoweverItIsRepacked() {
    for (int seed = 0; seed < 200; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      CountMinFilter countMin = new CountMinFilter();
      long[] lost = new long[1 + random.nextInt(300)];
      for (int pass = 0; pass < 60; pass++) {
        long allowed =
            countMin.maxUndercount()
                + 1
                + random.nextLong(1 + (countMin.maxUndercount() >> random.nextInt(6)));
        long usual = 1 + (allowed >> random.nextInt(20));
        int entries = 1 + random.nextInt(500);
        int most = countMin.counters() + random.nextInt(40);
        boolean ready = countMin.raiseMaxUndercount(allowed, usual * entries, entries, most);
        for (int entry = 0; ready && entry < entries; entry++) {
          int key = random.nextInt(lost.length);
          long count = 1 + random.nextLong(2 * usual);
          lost[key] += count - countMin.absorb(Hashing.scramble(key), count);
        }
        assertThat(countMin.counters()).isLessThanOrEqualTo(most);
        assertThat(Arrays.stream(lost).max().orElseThrow())
            .isLessThanOrEqualTo(countMin.maxUndercount())
            .isLessThanOrEqualTo(allowed);
      }
    }
  }

  /** With cells of one byte, each of these counts took a 255th of the maximum undercount. */
  @Test
  void tinyCountsDoNotFillIt() {
    CountMinFilter countMin = new CountMinFilter();
    int refused = 0;
    for (int pass = 1, key = 0; pass <= 100; pass++) {
      countMin.raiseMaxUndercount(100L * pass, 10_000, 10_000, 1_000);
      for (int entry = 0; entry < 10_000; entry++) {
        refused += (int) countMin.absorb(Hashing.scramble(key++), 1);
      }
    }
    assertThat(refused).isZero();
    assertThat(countMin.counters()).as("a table alone would need 100").isLessThan(65);
  }
}
