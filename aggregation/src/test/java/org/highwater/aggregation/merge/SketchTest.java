package org.highwater.aggregation.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SketchTest {
  /** Every rounding must be upwards, for cutoffs from 1 to the highest that an answer can have. */
  @Test
  void aKeyExactlyAtTheCutoffIsACandidateHoweverItIsSplit() {
    SplittableRandom random = new SplittableRandom(1);
    for (int trial = 0; trial < 100_000; trial++) {
      long power = 1L << random.nextInt(61);
      long cutoff =
          Math.max(1, power + (trial % 2 == 0 ? random.nextLong(power) : random.nextInt(-1, 2)));
      int bucket = random.nextInt(Long.SIZE);
      List<byte[]> sketches = new ArrayList<>();
      for (long left = cutoff; left > 0; ) {
        Sketch sketch = new Sketch(Long.SIZE, cutoff);
        for (int reports = 1 + random.nextInt(4); reports > 0 && left > 0; reports--) {
          long amount = random.nextInt(3) == 0 ? left : 1 + random.nextLong(left);
          sketch.add(bucket, sketch.fractionOf(amount));
          left -= amount;
        }
        sketches.add(sketch.toBytes().toByteArray());
      }
      assertThat(Sketch.bitsOf(Sketch.candidates(sketches, Long.SIZE)))
          .as("cutoff %d", cutoff)
          .containsExactly(1L << bucket);
    }
  }
}
