package org.highwater.core.bound;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.highwater.core.plan.Envelope;
import org.highwater.core.query.Field;
import org.highwater.core.query.Filter;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BoundsTest {
  static Query distinct(double threshold, double epsilon, double delta) {
    return new Query(
        "",
        List.of(KeyPart.whole(Field.SRC_IP)),
        Measure.distinct(List.of(KeyPart.whole(Field.DST_IP))),
        Filter.ALL,
        Threshold.absolute(threshold),
        epsilon,
        delta);
  }

  @Test
  void exactCountsAchieveEpsilonZero() {
    ListingCutoff listing =
        ListingCutoff.best(new SumBound(SumNoise.NONE, 1e6, 100.5, 0.1, 1e-6), 100.5);
    assertThat(listing).isEqualTo(new ListingCutoff(101, 0));
  }

  @Test
  void superspreadersNeedAboutAThirdOfThePairs() {
    int level = DistinctBound.levelFor(distinct(2000, 0.25, 1e-6), PairSampling.COMPACT, 0x1p30, 0);
    assertThat(PairSampling.COMPACT.probability(level)).isBetween(0.28, 0.37);
  }

  @Test
  void theChosenSamplingCanMeetEveryOrdinaryQuery() {
    for (double threshold : new double[] {1, 2, 5, 20, 37, 60, 100, 200, 2000, 1e5, 1e7}) {
      for (double epsilon : new double[] {0.02, 0.06, 0.1, 0.2, 0.3, 0.5, 0.9}) {
        for (double delta : new double[] {0.2, 1e-3, 1e-6}) {
          Query query = distinct(threshold, epsilon, delta);
          PairSampling sampling = PairSampling.neededBy(query);
          int level = DistinctBound.levelFor(query, sampling, 0x1p30, 0);
          assertThat(DistinctBound.epsilonAt(query, sampling, level, 1e5, 0))
              .as("%s", query)
              .isLessThanOrEqualTo(epsilon);
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"1, false", "1000, false", "1, true", "1000, true"})
  void switchesThatSpendTheirWholeAllowanceStayWithinEpsilon(int spread, boolean coarse) {
    double mass = 1e12;
    for (double share : new double[] {0.00025, 0.01, 0.5}) {
      for (double epsilon : new double[] {0.01, 0.1, 0.3, 0.5, 0.95}) {
        for (double delta : new double[] {0.5, 1e-6, 1e-15}) {
          for (double onSlack : new double[] {0, 0.5, 1}) {
            Threshold threshold = Threshold.shareOfTotal(share);
            Query query =
                new Query("", List.of(), Measure.BYTES, Filter.ALL, threshold, epsilon, delta);
            ErrorBudgetAllocator allowance =
                new ErrorBudgetAllocator(
                    query, new Envelope(mass, mass / spread).withCoarseSampling(coarse));
            double value = share * mass;
            double credit = allowance.errorBudget(mass, mass, mass, 1);
            SumNoise noise =
                new SumNoise(
                    ErrorBudgetAllocator.slackFor(onSlack * credit),
                    (1 - onSlack) * credit / allowance.variancePrice(value),
                    allowance.recordThreshold(value),
                    ErrorBudgetAllocator.highestEvictionThreshold(allowance.variancePrice(value)));
            SumBound bound = new SumBound(noise, mass, value, epsilon, delta);
            assertThat(ListingCutoff.best(bound, value).epsilon())
                .as("%s, %s on slack", query, onSlack)
                .isLessThanOrEqualTo(epsilon);
          }
        }
      }
    }
  }
}
