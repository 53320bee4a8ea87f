package org.highwater.aggregation.tune;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class SortedKeysTest {
  @Test
  void itAgreesWithATreeSetInAnyOrderOfLookups() {
    SplittableRandom random = new SplittableRandom(1);
    SortedKeys keys = new SortedKeys();
    TreeSet<Long> expected = new TreeSet<>();
    long key = 0;
    for (int step = 0; step < 20_000; step++) {
      key = random.nextInt(5) == 0 ? random.nextInt(2_000) : key + random.nextInt(4);
      if (random.nextInt(20) == 0) {
        expected.add(key);
        assertThat(keys.get(keys.add(key))).isEqualTo(key);
      }
      assertThat(keys.indexOf(key))
          .isEqualTo(expected.contains(key) ? expected.headSet(key).size() : -1);
    }
  }
}
