package org.highwater.core.bound;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class CouponCellsTest {
  private static final PairSampling SAMPLING = PairSampling.COMPACT;

  @Test
  void couponsKeepTheOrderOfHashesAndCutsFallBetweenThem() {
    for (PairSampling sampling : PairSampling.values()) {
      for (int level = 0; level <= PairSampling.MAX_LEVEL; level++) {
        long cut = sampling.hashCut(level);
        assertThat(sampling.coupon((cut - 1) << 2)).isEqualTo(sampling.cut(level) - 1);
        assertThat(Math.scalb((double) cut, -62)).isEqualTo(sampling.probability(level));
        if (level > 0) {
          assertThat(sampling.coupon(cut << 2)).isEqualTo(sampling.cut(level));
        }
      }
    }
  }

  /** From few collisions to more collisions than cells. */
  @Test
  void tailsAreNeverBelowWhatIsObserved() {
    holdToTrials(300, 20, 20_000, 2.5);
    holdToTrials(2_000, 59, 20_000, 2.5);
    holdToTrials(20_000, 64, 10_000, 2.5);
    holdToTrials(200_000, 40, 1_000, 4);
  }

  private static void holdToTrials(int items, int level, int trials, double mostWaste) {
    SplittableRandom random = new SplittableRandom(items);
    BitSet filled = new BitSet();
    long[] counts = new long[trials];
    for (int trial = 0; trial < trials; trial++) {
      filled.clear();
      for (int item = 0; item < items; item++) {
        filled.set((int) SAMPLING.coupon(random.nextLong()));
      }
      counts[trial] = filled.get(0, (int) SAMPLING.cut(level)).cardinality();
    }
    Arrays.sort(counts);
    CouponCells cells = new CouponCells(SAMPLING, level, 1, 1);
    assertThat(cells.itemsFilling(counts[trials / 2])).isBetween(0.99 * items, 1.01 * items);
    for (int side : new int[] {-1, 1}) {
      long edge = counts[side < 0 ? 50 : trials - 50];
      double seen = Arrays.stream(counts).filter(count -> side * (count - edge) >= 0).count();
      assertThat(trials * Math.exp(-cells.exponent(edge, items, side)))
          .as("%d items, side %d", items, side)
          .isBetween(0.8 * seen, mostWaste * seen);
    }
  }
}
