package org.highwater.state.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.highwater.core.answer.Answer.ListedKey;
import org.highwater.core.history.Point;
import org.junit.jupiter.api.Test;

class StepCodecTest {
  /** Keys begin with one another, a few or nearly all change, and values have every length. */
  @Test
  void eachStepIsReadAsItWasWrittenWhateverKeysTheStepsBeforeItHad() {
    Random random = new Random(1);
    StepCodec codec = new StepCodec();
    Set<List<Object>> seen = new HashSet<>();
    for (int step = 0; step < 400; step++) {
      double absent = new double[] {0, 0, 0.02, 0.02, 0.5, 0.98, 1}[random.nextInt(7)];
      List<ListedKey> keys = new ArrayList<>();
      for (int key = 0; key < 20 + step / 4; key++) {
        double lower = (double) (random.nextLong() >>> random.nextInt(2, 64));
        if (random.nextDouble() >= absent) {
          String label = "a".repeat(key % 5 == 0 ? key * 2 : 0) + Integer.toString(key, 2);
          keys.add(new ListedKey(List.of(label), lower, lower, 2 * lower));
          seen.add(keys.getLast().key());
        }
      }
      PointSum sum = new PointSum();
      codec.read(StepCodec.write(List.of(new Point(0, 12, 0, 0, 0, keys))), sum);
      assertThat(
              IntStream.of(sum.listed())
                  .mapToObj(number -> List.of(codec.key(number), sum.estimate(number)))
                  .sorted(Comparator.comparing(Object::toString)))
          .isEqualTo(
              keys.stream()
                  .map(key -> List.of(key.key(), key.lower()))
                  .sorted(Comparator.comparing(Object::toString))
                  .toList());
      assertThat(codec.keyCount()).isEqualTo(seen.size());
    }
  }
}
