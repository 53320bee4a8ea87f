package org.highwater.core.answer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.highwater.core.answer.Answer.ListedKey;
import org.junit.jupiter.api.Test;

class RankTest {
  private static ListedKey key(int name, double lower, double upper) {
    return new ListedKey(List.of(name), lower, lower, upper);
  }

  private static List<String> ranks(double unlistedUpper, ListedKey... keys) {
    return Rank.addedTo(List.of(keys), unlistedUpper).stream()
        .map(key -> String.valueOf(key.rank()))
        .toList();
  }

  @Test
  void overlappingIntervalsShareTheirRanks() {
    assertThat(ranks(25, key(1, 90, 99), key(2, 50, 60), key(3, 45, 55), key(4, 20, 30)))
        .containsExactly("1", "2-3", "2-3", "4+");
  }

  @Test
  void exactTiesHaveOneRankEvenWithAnUnlistedKey() {
    assertThat(ranks(5, key(1, 7, 7), key(2, 7, 7), key(3, 5, 5))).containsExactly("1", "1", "3");
  }

  /**
   * A key is best at its upper end with all others at their lower ends, and worst the other way.
   */
  @Test
  void bothEndsOfARankAreReachedBySomeValuesInsideTheIntervals() {
    Random random = new Random(1);
    for (int trial = 0; trial < 500; trial++) {
      List<ListedKey> keys = new ArrayList<>();
      for (int name = random.nextInt(12); name >= 0; name--) {
        int lower = random.nextInt(10);
        keys.add(key(name, lower, lower + random.nextInt(3)));
      }
      int unlistedUpper = random.nextInt(6);
      for (ListedKey key : Rank.addedTo(keys, unlistedUpper)) {
        List<ListedKey> others = keys.stream().filter(one -> !one.key().equals(key.key())).toList();
        int best = 1 + (int) others.stream().filter(one -> one.lower() > key.upper()).count();
        int worst = 1 + (int) others.stream().filter(one -> one.upper() > key.lower()).count();
        assertThat(key.rank())
            .isEqualTo(new Rank(best, unlistedUpper > key.lower() ? null : worst));
      }
    }
  }
}
