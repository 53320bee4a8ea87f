package org.highwater.aggregation.sketch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.highwater.wire.message.Scan;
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
      List<byte[]> sketches = sketchesOfOneKey(cutoff, cutoff, bucket, random);
      assertThat(Sketch.bitsOf(Sketch.candidates(sketches, Long.SIZE)))
          .as("cutoff %d", cutoff)
          .containsExactly(1L << bucket);
    }
  }

  @Test
  void aKeyAtTheCutoffIsACandidateHoweverWrongTheGuessOfThatCutoffWas() {
    SplittableRandom random = new SplittableRandom(2);
    for (int trial = 0; trial < 100_000; trial++) {
      long cutoff = 1 + random.nextLong(1L << random.nextInt(61));
      double factor =
          Math.pow(2, trial % 4 == 0 ? random.nextDouble(-40, 40) : random.nextDouble(-3, 3));
      long guessed = Math.clamp((long) (factor * (double) cutoff), 1, 1L << 61);
      int bucket = random.nextInt(Long.SIZE);
      Scan scan =
          Scan.newBuilder()
              .setBuckets(Long.SIZE)
              .setCutoff(cutoff)
              .setGuessedCutoff(guessed)
              .build();

      assertThat(
              Sketch.bitsOf(
                  Sketch.candidates(sketchesOfOneKey(cutoff, guessed, bucket, random), scan)))
          .as("cutoff %d, guessed as %d", cutoff, guessed)
          .containsExactly(1L << bucket);
    }
  }

  /** Splits the key's total at random over reports and sketches. */
  private static List<byte[]> sketchesOfOneKey(
      long total, long cutoff, int bucket, SplittableRandom random) {
    List<byte[]> sketches = new ArrayList<>();
    for (long left = total; left > 0; ) {
      Sketch sketch = new Sketch(Long.SIZE, cutoff);
      for (int reports = 1 + random.nextInt(4); reports > 0 && left > 0; reports--) {
        long amount = random.nextInt(3) == 0 ? left : 1 + random.nextLong(left);
        sketch.add(bucket, sketch.fractionOf(amount));
        left -= amount;
      }
      sketches.add(sketch.toBytes().toByteArray());
    }
    return sketches;
  }
}
