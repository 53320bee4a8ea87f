package org.highwater.core.bound;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.DoubleSummaryStatistics;
import java.util.SplittableRandom;
import org.highwater.core.query.Query;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds intervals to exact tails, far beyond what trials can see. {@code -Dtails=N} tries more. */
@Tag("slow")
class DistinctBoundTest {
  private static final double[] DELTAS = {0.99, 0.3, 1e-6, 1e-6, 1e-15, 1e-60};

  /** The figures are from a dynamic program over items and filled cells. */
  @Test
  void theExactTailIsExact() {
    assertThat(new ExactTail(PairSampling.COMPACT, 0, 63 / 64.0, 1).log(40, 37, -1))
        .isCloseTo(-3.647862302, within(1e-6));
    assertThat(new ExactTail(PairSampling.COMPACT, 32, 63 / 64.0, 1).log(40, 33, 1))
        .isCloseTo(-11.191491537, within(1e-6));
    assertThat(new ExactTail(PairSampling.COMPACT, 64, 63 / 64.0, 1).log(40, 2, -1))
        .isCloseTo(-6.722827901, within(1e-6));
    // Forty items next to never collide, so this is nearly a binomial's tail, with the chance 3/8.
    assertThat(new ExactTail(PairSampling.LOSSY, 32, 1, 0.75).log(40, 5, -1))
        .isCloseTo(-7.7111, within(0.01));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKeyJustOutsideAnIntervalIsAsUnlikelyAsItsShareOfDeltaRequires(boolean withThreshold) {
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
          (long)
              new CouponCells(sampling, level, 1, 1)
                  .expected(sampled / sampling.probability(level));
      double reports = Math.floor(sampled * Math.pow(1e6, Math.max(0, random.nextDouble(-1, 1))));
      double threshold =
          withThreshold ? near(sampled / sampling.probability(level), random) : Double.NaN;
      DistinctBound bound =
          new DistinctBound(sampling, level, level - fallen, reports, 0, delta, threshold);
      double weight = fallen == 0 ? 7 / 8.0 : 1 / (8.0 * fallen * (fallen + 1));
      double pairs = bound.mostPairs();
      for (int side : new int[] {-1, 1}) {
        double items = side > 0 ? bound.lower(seen) - 1 : bound.upper(seen) + 1;
        if (seen > 0 && items > seen && items <= pairs) {
          double kept = side > 0 ? 1 : 1 - sampling.falseSuppression() - pairs * 0x1p-61;
          double share =
              Math.log(15 / 16.0 * weight * delta * items / pairs * partOf(side, items, threshold));
          double part =
              Math.exp(new ExactTail(sampling, level, kept, 1).log(items, seen, side) - share);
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

  /** The shares are worked out here from the cells themselves, and the total from the reports. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKeyJustOutsideAnIntervalIsAsUnlikelyAsDeltaRequiresBehindALossyFilter(
      boolean withThreshold) {
    PairSampling sampling = PairSampling.LOSSY;
    SplittableRandom random = new SplittableRandom(2);
    DoubleSummaryStatistics used = new DoubleSummaryStatistics();
    while (used.getCount() < Integer.getInteger("tails", 200)) {
      int level = (int) Math.pow(PairSampling.MAX_LEVEL, random.nextDouble()) - 1;
      double delta = DELTAS[random.nextInt(DELTAS.length)];
      double items = Math.pow(1e7, random.nextDouble()) / sampling.probability(level);
      long seen = (long) new ExactTail(sampling, level, 1, 0.75).meanShown(items);
      double reports = Math.floor(seen * Math.pow(1e6, Math.max(0, random.nextDouble(-1, 1))));
      double threshold = withThreshold ? near(items, random) : Double.NaN;
      DistinctBound bound = new DistinctBound(sampling, level, level, reports, 0, delta, threshold);
      double exponent = -Math.log(7 / 8.0 * delta / 16);
      double allCells = reports + exponent + Math.sqrt(exponent * (exponent + 2 * reports));
      ExactTail least = new ExactTail(sampling, level, 1, 0.75 - 0x1p-20);
      ExactTail most = new ExactTail(sampling, level, 1, 0.75 + 0x1p-20);
      for (int side : new int[] {-1, 1}) {
        double outside = side > 0 ? bound.lower(seen) - 1 : bound.upper(seen) + 1;
        if (seen > 0 && outside > seen && outside <= bound.mostPairs()) {
          double share = 15 / 16.0 * 7 / 8 * delta * least.meanShown(outside) / allCells;
          share *= partOf(side, outside, threshold);
          double part = Math.exp((side > 0 ? most : least).log(outside, seen, side)) / share;
          assertThat(part)
              .as("level %d, %d coupons, delta %s", level, seen, delta)
              .isBetween(0.0, 1.0);
          used.accept(part);
        }
      }
    }
    System.out.println("The part of its share that a tail uses, behind a lossy filter: " + used);
    assertThat(used.getAverage()).isGreaterThan(0.3);
  }

  /** Inside a key's interval, or on either side of it. */
  private static double near(double items, SplittableRandom random) {
    return items * Math.exp(random.nextDouble(-1, 1) * Math.pow(1e-3, random.nextDouble()));
  }

  /** Of a key's share, for showing too many coupons (side 1) or too few (side -1). */
  private static double partOf(int side, double items, double threshold) {
    boolean towardsThreshold = (side > 0) == (items < threshold);
    return Double.isNaN(threshold) ? 0.5 : towardsThreshold ? 31 / 32.0 : 1 / 32.0;
  }

  /** So no query is refused or degraded for having been given one. */
  @Test
  void aLossyFilterServesEveryQueryThatIsGivenOne() {
    SplittableRandom random = new SplittableRandom(3);
    for (int trial = 0; trial < 200; trial++) {
      double delta = DELTAS[random.nextInt(DELTAS.length)];
      double threshold = Math.rint(30 * Math.pow(1e6, random.nextDouble()));
      Query query = BoundsTest.distinct(threshold, 0.05, delta);
      while (!PairSampling.suitsLossy(query) && query.epsilon() < 0.9) {
        query = query.withEpsilon(query.epsilon() * 1.02);
      }
      if (!PairSampling.suitsLossy(query)) {
        continue;
      }
      int slack = random.nextInt(2) * random.nextInt(20);
      while (slack > 0 && SingletonSuppression.slack(query, slack) == 0 && query.epsilon() < 0.9) {
        query = query.withEpsilon(query.epsilon() * 1.02);
      }
      slack = SingletonSuppression.slack(query, slack);
      int level = DistinctBound.levelFor(query, PairSampling.LOSSY, 0x1p33, slack);
      double reports = 0x1p33 * PairSampling.LOSSY.reportedPart(level);
      assertThat(DistinctBound.epsilonAt(query, PairSampling.LOSSY, level, 0x1p33, slack))
          .as("%s", query)
          .isLessThanOrEqualTo(query.epsilon());
      DistinctBound bound =
          new DistinctBound(PairSampling.LOSSY, level, level, reports, slack, delta, threshold);
      CouponCells cells = new CouponCells(PairSampling.LOSSY, level, 1, 0.75);
      for (double items = threshold; items < 0x1p33; items *= 3) {
        long seen = (long) cells.expected(items);
        assertThat(
                (bound.upper(seen) - bound.lower(seen)) / Math.max(threshold, bound.estimate(seen)))
            .as("%s, for %s items", query, items)
            .isLessThanOrEqualTo(ListingCutoff.WIDTH_FACTOR * query.epsilon());
      }
    }
  }
}
