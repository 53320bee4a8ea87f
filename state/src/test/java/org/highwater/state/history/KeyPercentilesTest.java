package org.highwater.state.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyPercentilesTest {
  private static final int POINTS = 300;
  private static final int KEYS = 900;

  /** There are several blocks, keys that begin late or have gaps, and many ties. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 150, 151, 285, 300})
  void eachEndIsThatOfTheSortedValuesWithUnlistedPointsFilledIn(int rank) {
    Random random = new Random(rank);
    KeyPercentiles found = new KeyPercentiles(rank, POINTS);
    double[][] lowers = new double[KEYS][POINTS];
    double[][] uppers = new double[KEYS][POINTS];
    for (int point = 0; point < POINTS; point++) {
      int keys = Math.clamp(5L * (point - 10), 0, KEYS);
      double unlisted = random.nextInt(50);
      found.point(unlisted, keys);
      for (int key = 0; key < KEYS; key++) {
        uppers[key][point] = unlisted;
        if (key < keys && random.nextInt(10) >= key % 10) {
          lowers[key][point] = random.nextInt(key % 3 == 0 ? 3 : 1_000);
          uppers[key][point] = lowers[key][point] + random.nextInt(3);
          found.list(key, lowers[key][point], uppers[key][point]);
        }
      }
    }
    for (int key = 0; key < KEYS; key++) {
      Arrays.sort(lowers[key]);
      Arrays.sort(uppers[key]);
      assertThat(new double[] {found.lower(key), found.upper(key)})
          .as("key %d", key)
          .containsExactly(lowers[key][rank - 1], uppers[key][rank - 1]);
    }
  }
}
