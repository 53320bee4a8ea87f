package org.highwater.state.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.highwater.core.answer.StoredKey;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyPercentilesTest {
  private static final int POINTS = 300;
  private static final int KEYS = 900;

  /**
   * There are several blocks, keys that begin late or have gaps, and many ties. Each part numbers
   * the keys in its own way, and the first of several never lists some of them.
   */
  @ParameterizedTest
  @CsvSource({"1,1", "2,1", "150,1", "151,1", "285,1", "300,1", "1,3", "150,4", "285,3", "300,4"})
  void eachEndIsThatOfTheSortedValuesWithUnlistedPointsFilledIn(int rank, int parts) {
    KeyPercentiles found = new KeyPercentiles(rank, POINTS, KEYS);
    double[][] lowers = new double[KEYS][POINTS];
    double[][] uppers = new double[KEYS][POINTS];
    IntStream.range(0, parts)
        .parallel()
        .forEach(part -> give(found, POINTS / parts, part, lowers, uppers));
    assertThat(found.keys(KEYS))
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, KEYS)
                .mapToObj(
                    key ->
                        new KeyPercentiles.Interval(
                            List.of(key), ranked(lowers[key], rank), ranked(uppers[key], rank)))
                .toList());
  }

  @Test
  void theLimitOnKeysHoldsForAllPartsTogether() {
    KeyPercentiles found = new KeyPercentiles(1, 3, 10);
    found.part(1, KeyPercentilesTest::text).point(0, 10);
    found.part(1, KeyPercentilesTest::text).point(0, 10);
    assertThatThrownBy(() -> found.part(1, number -> text(number + 10)).point(0, 1))
        .isInstanceOf(SeriesReader.TooMuchException.class);
  }

  private static void give(
      KeyPercentiles found, int points, int part, double[][] lowers, double[][] uppers) {
    Random random = new Random(part);
    KeyPercentiles.Part given = found.part(points, number -> text((number + 7 * part) % KEYS));
    for (int point = part * points; point < (part + 1) * points; point++) {
      int keys = Math.clamp(5L * (point - 10), 0, KEYS);
      double unlisted = random.nextInt(50);
      given.point(unlisted, keys);
      for (int number = 0; number < KEYS; number++) {
        int key = (number + 7 * part) % KEYS;
        uppers[key][point] = unlisted;
        if (number < keys && random.nextInt(10) >= key % 10) {
          lowers[key][point] = random.nextInt(key % 3 == 0 ? 3 : 1_000);
          uppers[key][point] = lowers[key][point] + random.nextInt(3);
          given.list(number, lowers[key][point], uppers[key][point]);
        }
      }
    }
  }

  private static String text(int key) {
    return StoredKey.write(List.of(key));
  }

  private static double ranked(double[] values, int rank) {
    return Arrays.stream(values).sorted().toArray()[rank - 1];
  }
}
