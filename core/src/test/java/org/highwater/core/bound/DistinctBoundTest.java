package org.highwater.core.bound;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.DoubleSummaryStatistics;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Holds intervals to exact tails, far beyond what trials can see. {@code -Dtails=N} tries more. */
class DistinctBoundTest {
  private static final double[] DELTAS = {0.99, 0.3, 1e-6, 1e-6, 1e-15, 1e-60};

  /** The figures are from a dynamic program over items and filled cells. */
  @Test
  void theExactTailIsExact() {
    assertThat(new ExactTail(PairSampling.COMPACT, 0, 63 / 64.0).log(40, 37, -1))
        .isCloseTo(-3.647862302, within(1e-6));
    assertThat(new ExactTail(PairSampling.COMPACT, 32, 63 / 64.0).log(40, 33, 1))
        .isCloseTo(-11.191491537, within(1e-6));
    assertThat(new ExactTail(PairSampling.COMPACT, 64, 63 / 64.0).log(40, 2, -1))
        .isCloseTo(-6.722827901, within(1e-6));
  }

  @Test
  void aKeyJustOutsideAnIntervalIsAsUnlikelyAsItsShareOfDeltaRequires() {
    SplittableRandom random = new SplittableRandom(1);
    DoubleSummaryStatistics used = new DoubleSummaryStatistics();
    while (used.getCount() < Integer.getInteger("tails", 200)) {
      PairSampling sampling = PairSampling.of(random.nextInt(4) == 0);
      int least = sampling == PairSampling.EXACT ? 1 : 0;
      int level = least + (int) Math.pow(PairSampling.MAX_LEVEL, random.nextDouble()) - 1;
      int fallen = random.nextInt(4) == 0 ? random.nextInt(level + 1) : 0;
      double delta = DELTAS[random.nextInt(DELTAS.length)];
      double sampled = Math.pow(1e7, random.nextDouble());
      long seen =
          (long) new Cells(sampling, level, 1).expected(sampled / sampling.probability(level));
      double reports = Math.floor(sampled * Math.pow(1e6, Math.max(0, random.nextDouble(-1, 1))));
      DistinctBound bound = new DistinctBound(sampling, level, level - fallen, reports, delta);
      double weight = fallen == 0 ? 7 / 8.0 : 1 / (8.0 * fallen * (fallen + 1));
      double pairs = bound.mostPairs();
      for (int side : new int[] {-1, 1}) {
        double items = side > 0 ? bound.lower(seen) - 1 : bound.upper(seen) + 1;
        if (seen > 0 && items > seen && items <= pairs) {
          double kept = side > 0 ? 1 : 1 - sampling.falseSuppression() - pairs * 0x1p-61;
          double share = Math.log(15 / 16.0 * weight * delta * items / (2 * pairs));
          double part =
              Math.exp(new ExactTail(sampling, level, kept).log(items, seen, side) - share);
          assertThat(part)
              .as("%s at level %d, %d coupons, delta %s", sampling, level, seen, delta)
              .isBetween(0.0, 1.0);
          used.accept(part);
        }
      }
    }
    System.out.println("The part of its share that a tail uses: " + used);
    assertThat(used.getAverage()).isGreaterThan(0.3);
  }
}
